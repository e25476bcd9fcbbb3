package simulation

import (
	"context"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/kv/protocol"
	"skerry/test/history/versions"
)

const (
	// A seed from firstLockSeed on has object lock, and the moves of the seed that is lower by firstLockSeed.
	firstLockSeed = 2 * firstVersionSeed
	// maxRetention lets most retentions end during a run.
	maxRetention = 15 * time.Second
	// clockEstimateError covers a server's estimate of another's clock.
	clockEstimateError = time.Second
)

// lockPlan is the part of a scenario that uses object lock.
type lockPlan struct {
	// enablingDelay is 0 if the lock is enabled before the faults, provided that versioning is.
	enablingDelay time.Duration
	// maxDefaultInterval is the longest time between two changes of the default retention.
	maxDefaultInterval time.Duration
	// protectedShare is the probability that an upload or a copy asks for a protection.
	protectedShare float64
	// modes and defaultModes omit a compliance retention that would outlast a run that ends empty.
	modes, defaultModes []protocol.RetentionMode
	hasSchedule         bool
}

func (s *scenario) addLocks(random generator) {
	// The checker can verify a retention only within the error of a majority of the clocks.
	s.maxClockSkew = drawElement(random, s.maxClockSkew, 0, 0)
	s.wrongClockCount = max(s.wrongClockCount, random.IntN(2))
	s.versions.enablingDelay = min(s.versions.enablingDelay, s.faultDuration/2)
	s.locks = &lockPlan{
		enablingDelay:      drawElement(random, 0, random.drawDuration(time.Second, s.faultDuration/2)),
		maxDefaultInterval: drawElement(random, time.Second, s.faultDuration, time.Hour),
		protectedShare:     drawElement(random, 0.2, 0.7),
		modes:              []protocol.RetentionMode{protocol.Governance},
		defaultModes:       []protocol.RetentionMode{protocol.NoRetention, protocol.NoRetention, protocol.Governance},
		hasSchedule:        *forcedSchedule == lateReleaseSchedule || *forcedSchedule == "" && random.drawBool(0.15) && s.moves == nil,
	}
	if !s.versions.endsEmpty || s.maxClockSkew <= time.Second {
		s.locks.modes = append(s.locks.modes, protocol.Compliance)
	}
	if !s.versions.endsEmpty {
		s.locks.defaultModes = append(s.locks.defaultModes, protocol.Compliance)
	}
}

// prepareLock follows prepareVersions.
func (c *client) prepareLock() {
	if c.plan.locks.enablingDelay == 0 && c.hasChangedMode.Load() {
		_ = c.setLock(protocol.NoRetention) // The verifier reports its failures.
	}
}

// changeLock enables object lock, often against a suspension, and then changes the default retention amid bursts of writes.
func (c *client) changeLock() {
	plan, maxRaceDelay := c.plan.locks, 20*c.plan.link.Delay+4*c.plan.maxFsyncLatency
	for delay := plan.enablingDelay; clock.Sleep(c.lifetime, delay); {
		c.startBurst(*c.latestKey.Load(), c.random.drawDuration(c.plan.link.Delay, maxRaceDelay), true)
		if c.random.drawBool(0.3) {
			rival, rivalDelay := c.newClient(), c.random.drawDuration(c.plan.link.Delay, maxRaceDelay)
			c.clients.Go(func() {
				time.Sleep(rivalDelay)
				_ = rival.setMode(objectKey{}, versions.Suspended)
				_ = rival.setMode(objectKey{}, versions.Enabled)
			})
		}
		if delay = time.Second / 2; c.setLock(drawElement(c.random, plan.defaultModes...)) == nil {
			delay = c.random.drawDuration(plan.maxDefaultInterval/5, plan.maxDefaultInterval)
		}
	}
}

func (c *client) setLock(defaultMode protocol.RetentionMode) error {
	lock := protocol.ObjectLock{IsEnabled: true, DefaultMode: defaultMode}
	if defaultMode != protocol.NoRetention {
		lock.DefaultDays = 1 + c.random.IntN(3)
	}
	op := operation{kind: setLock}
	op.defaultRetention = versions.DefaultRetention{Mode: convertRetentionMode(defaultMode), Period: time.Duration(lock.DefaultDays) * day}
	err := c.sendMutation("SetObjectLock", op, func(ctx context.Context, gateway *process) ([]string, error) {
		return nil, gateway.Buckets.SetObjectLock(ctx, op.key.getBucket(), lock)
	})
	if err == nil {
		c.hasLock.Store(true)
	}
	return err
}

// endProtections releases every legal hold and waits for every compliance retention, after which no removal may be refused.
func (c *client) endProtections() {
	var lastEndTime time.Time
	for _, key := range c.listKeys(0) {
		for _, listed := range c.listAllVersions(key, key.String(), maxPageSize) {
			protection := listed.Version.Protection
			if protection.LegalHold == protocol.LegalHoldOn {
				c.changeProtection(key, versions.Version{ID: listed.VersionID, ETag: listed.ETag}, protocol.Protection{LegalHold: protocol.LegalHoldOff})
			}
			if protection.Mode == protocol.Compliance && protection.GetEndTime().After(lastEndTime) {
				lastEndTime = protection.GetEndTime()
			}
		}
	}
	time.Sleep(time.Until(lastEndTime.Add(c.getMajorityClockError() + clockEstimateError)))
}

const lateReleaseSchedule = "lateRelease"

// renewHoldBeforeLateRelease sets a legal hold again, just before a delayed release of it arrives.
func (in *injector) renewHoldBeforeLateRelease() {
	key, hosts, release := in.reserveKey()
	defer release()
	operator, releaser := in.newDirectClient(hosts[0], time.Second), in.newDirectClient(hosts[1], time.Second)
	_ = operator.setMode(key, versions.Enabled)
	_ = operator.setLock(protocol.NoRetention)
	for range 1 + in.random.IntN(2) {
		operator.putContent(key, 100)
	}
	target := operator.drawVersion(key)
	delay := reorderingLimit + time.Second + min(in.getMajorityClockError(), maxOverwriteDelay)
	in.cutClientLinksFor(hosts[1:2], delay+time.Second)
	releaser.usesProxy = true
	releaser.clients.Go(func() { releaser.changeProtection(key, target, protocol.Protection{LegalHold: protocol.LegalHoldOff}) })
	in.superviseHosts(delay, nil)
	operator.changeProtection(key, target, protocol.Protection{LegalHold: protocol.LegalHoldOn})
	in.superviseHosts(time.Second+maxRetransmissionDelay, nil)
	operator.downloadVersionsOfKey(key)
}
