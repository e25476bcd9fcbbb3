package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"skerry/internal/extent/localshard"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/object/codec"
	"skerry/internal/storage/disk"
)

const (
	recoveryTimeout = 2 * time.Minute
	statusInterval  = 100 * time.Millisecond
)

// waitForStatus polls the status of a cluster without active faults, and reports whether isExpected accepted it in time.
func (c *cluster) waitForStatus(isExpected func(*health.ClusterStatus) bool) bool {
	var status *health.ClusterStatus
	for startTime := time.Now(); time.Since(startTime) < recoveryTimeout; time.Sleep(statusInterval + time.Since(startTime)/8) {
		p := drawElement(c.random, c.listProcesses()...)
		p.runInProcess(func() { status = p.Admin.GetStatus(context.Background()) })
		if isExpected(status) {
			c.logEvent("status state=%s", status.State)
			return true
		}
	}
	for member := range status.AllDisks() {
		c.logEvent("%s %s: state=%s cause=%q laggingPositions=%v heal=%+v",
			member.Server, member.Path, member.State, member.Cause, slices.Collect(member.LaggingPositions.Positions()), member.Heal)
	}
	c.logEvent("layout %+v", status.Layout)
	c.reportViolation("recovery: state=%s after timeout=%v without faults", status.State, recoveryTimeout)
	return false
}

func isHealthy(status *health.ClusterStatus) bool { return status.State == health.Healthy }

// checkHealthy waits for the state healthy, and then checks that the revisions
// committed before the wait would survive the loss of any ParityCount disks.
func (in *injector) checkHealthy() bool {
	epoch, revisions := in.getLayout().Epoch, in.listCommittedRevisions()
	isRecovered := func(status *health.ClusterStatus) bool {
		in.replaceUnreadableDisks(status)
		return isHealthy(status)
	}
	if !in.waitForStatus(isRecovered) {
		return false
	}
	in.checkShards(revisions, epoch, in.isDurable)
	return true
}

// isDurable reports whether a stripe survives the loss of any ParityCount disks besides those lacking it.
func (in *injector) isDurable(dataShards int, lacking []int) bool {
	// No server can know of bit rot before it reads the damaged bytes.
	lacking = slices.DeleteFunc(slices.Clone(lacking), func(index int) bool { return in.faults[index].hasBitRot })
	return in.plan.DiskCount-len(lacking) >= max(dataShards+in.plan.ParityCount, in.plan.WriteQuorum())
}

// checkFullRedundancy sweeps an idle cluster, after which every disk must hold an intact shard of everything.
func (c *cluster) checkFullRedundancy() {
	epoch, revisions := c.getLayout().Epoch, c.listCommittedRevisions()
	for _, p := range c.listProcesses() {
		p.runInProcess(func() {
			if _, err := p.Healer.StartSweep(heal.SweepRequest{}); err != nil {
				c.reportViolation("recovery: sweep on server=%d: %v", p.host.index, err)
			}
		})
	}
	if c.waitForStatus(func(status *health.ClusterStatus) bool { return isHealthy(status) && status.Healing.PendingSweeps == 0 }) {
		c.checkShards(revisions, epoch, func(_ int, lacking []int) bool { return len(lacking) == 0 })
	}
}

// listCommittedRevisions returns the newest marked revision of every record on the open disks.
func (c *cluster) listCommittedRevisions() map[record.Key]revisioned.Record {
	revisions := map[record.Key]revisioned.Record{}
	for _, p := range c.listProcesses() {
		for _, set := range c.listSets(p.host) {
			store := p.Replicas.Store(set)
			if store == nil {
				continue
			}
			// The other disks supply the revisions of one that fails.
			_ = store.Scan("", "", func(name string, records []revisioned.Record) (string, bool) {
				key := record.Key{Set: set, Name: name}
				if role, _ := key.FindRole(c.getLayout()); role == protocol.Foreign {
					return "", true
				}
				for _, stored := range records {
					if stored.Flags&revisioned.Marked != 0 && stored.Revision.Compare(revisions[key].Revision) > 0 {
						stored.Header = slices.Clone(stored.Header)
						revisions[key] = stored
					}
				}
				return "", true
			})
		}
	}
	return revisions
}

// auditShards reads the inline and extent shards of the live revisions directly from
// the disks. isSufficient receives the servers that lack an intact shard.
func (c *cluster) auditShards(revisions map[record.Key]revisioned.Record, isSufficient func(dataShards int, lacking []int) bool) map[record.Key]string {
	findings := map[record.Key]string{}
	for key, revision := range revisions {
		if revision.Flags&revisioned.Tombstone != 0 {
			continue
		}
		checkHolders := func(name string, set, dataShards int, hasShard func(*process) bool) {
			var lacking []int
			for _, p := range c.listProcesses() {
				if slices.Contains(c.listSets(p.host), set) && !hasShard(p) {
					lacking = append(lacking, p.host.index)
				}
			}
			if c.addCount("auditedStripes", 1); !isSufficient(dataShards, lacking) {
				findings[key] = fmt.Sprintf("servers=%v lack the %s with dataShards=%d", lacking, name, dataShards)
			}
		}
		checkHolders("record", key.Set, int(revision.DataShards), func(p *process) bool { return p.hasRevision(key, revision.Revision) })
		value, err := record.ParseValue(revision)
		if err == nil && codec.NeedsData(value) {
			p := c.listProcesses()[0]
			p.runInProcess(func() { value, err = p.Records.ReadRevision(context.Background(), key, revision) })
		}
		extents, listErr := codec.ListExtents(key.Name, value)
		if err != nil || listErr != nil {
			findings[key] = fmt.Sprintf("the layout is unreadable: %v, %v", err, listErr)
		}
		for _, e := range extents {
			set := e.ResolveSet(c.listProcesses()[0].References.LocateInitialSet(key.Name))
			checkHolders(e.String(), set, e.DataShards, func(p *process) bool {
				p.runInProcess(func() {
					_, err = localshard.Disk{Store: p.Replicas.Store(set), Set: p.Replicas.Sets().Get(set)}.VerifyShard(context.Background(), e, func(context.Context, time.Duration) {})
				})
				return err == nil
			})
		}
	}
	return findings
}

// checkShards reports the findings of auditShards in a cluster whose state is healthy. revisions were listed at the layout with epoch.
func (c *cluster) checkShards(revisions map[record.Key]revisioned.Record, epoch uint64, isSufficient func(dataShards int, lacking []int) bool) {
	findings := c.auditShards(revisions, isSufficient)
	if len(findings) == 0 {
		return
	}
	// The shards of a revision that was replaced in the meantime may be gone.
	current := c.listCommittedRevisions()
	maps.DeleteFunc(findings, func(key record.Key, _ string) bool { return current[key].Revision != revisions[key].Revision })
	// A row keeps its revision when its slot leaves and returns, so the one that is being imported now is not the listed one.
	maps.DeleteFunc(findings, func(key record.Key, _ string) bool { return recordname.IsRow(key.Name) && c.hasLeftSet(key, epoch) })
	for key, finding := range findings {
		c.reportViolation("redundancy: state is healthy, but for set=%d key=%q revision=%v %s", key.Set, key.Name, revisions[key].Revision, finding)
	}
}

func (p *process) hasRevision(key record.Key, revision revisioned.Revision) (isIntact bool) {
	p.runInProcess(func() {
		store := p.Replicas.Store(key.Set)
		if store == nil {
			return
		}
		records, _ := store.Get(key.Name) // A disk that fails has no intact shard.
		for _, stored := range records {
			if stored.Revision == revision {
				_, err := store.ReadShard(context.Background(), key.Name, stored, disk.Sweep)
				isIntact = err == nil
			}
		}
	})
	return isIntact
}
