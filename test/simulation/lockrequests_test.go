package simulation

import (
	"context"
	"fmt"
	"time"

	"skerry/internal/kv/protocol"
	"skerry/internal/object"
	"skerry/test/history/versions"
)

// lockedPrefix precedes the ID of a version that a successful request has failed to remove.
const lockedPrefix = "locked:"

// lockFields is the part of an operation that only the checker of locks uses.
type lockFields struct {
	// protection is what a change has asked for, or what a read has found.
	protection         versions.Protection
	bypassesGovernance bool
	defaultRetention   versions.DefaultRetention
}

func (f lockFields) formatLock() string {
	if f == (lockFields{}) {
		return ""
	}
	return fmt.Sprintf(" protection=%+v bypass=%t default=%+v", f.protection, f.bypassesGovernance, f.defaultRetention)
}

func convertRetentionMode(mode protocol.RetentionMode) versions.RetentionMode {
	return map[protocol.RetentionMode]versions.RetentionMode{protocol.Governance: versions.Governance, protocol.Compliance: versions.Compliance}[mode]
}

func (t *trace) convertProtection(protection protocol.Protection) versions.Protection {
	converted := versions.Protection{HasLegalHold: protection.LegalHold == protocol.LegalHoldOn}
	if protection.Mode != protocol.NoRetention {
		converted.Retention = versions.Retention{Mode: convertRetentionMode(protection.Mode), Until: protection.GetEndTime().Sub(t.startTime)}
	}
	return converted
}

func (c *client) drawRetention() protocol.Retention {
	return protocol.NewRetention(drawElement(c.random, c.plan.locks.modes...), time.Now().Add(c.random.drawDuration(time.Second, maxRetention)))
}

// drawProtection returns the protection of a new version of key. Some are requested before the bucket has object lock.
func (c *client) drawProtection(key objectKey) (protection protocol.Protection) {
	if c.plan.locks == nil || key.group == temporaryGroup || c.mustSucceed || !c.hasLock.Load() && c.random.drawBool(0.9) || !c.random.drawBool(c.plan.locks.protectedShare) {
		return protection
	}
	protection.LegalHold = drawElement(c.random, protocol.NoLegalHold, protocol.NoLegalHold, protocol.LegalHoldOn)
	if protection.LegalHold == protocol.NoLegalHold || c.random.drawBool(0.5) {
		protection.Retention = c.drawRetention()
	}
	return protection
}

func (c *client) drawBypass() bool {
	return c.plan.locks != nil && (c.mustSucceed || c.random.drawBool(0.3))
}

// protectVersion sets, extends, shortens or removes a retention, or sets or releases a legal hold.
func (c *client) protectVersion(key objectKey) {
	target := c.drawVersion(key)
	if key.group == temporaryGroup || target.ID == versions.NullID && !c.hasLock.Load() || target.ID != versions.NullID && target.ETag == absent {
		return
	}
	retention := protocol.Protection{Retention: c.drawRetention()}
	c.changeProtection(key, target, drawElement(c.random, retention, retention, retention, protocol.Protection{},
		protocol.Protection{LegalHold: protocol.LegalHoldOn}, protocol.Protection{LegalHold: protocol.LegalHoldOff}))
}

func (c *client) changeProtection(key objectKey, target versions.Version, protection protocol.Protection) {
	op := operation{kind: setLegalHold, key: key, etag: target.ETag}
	op.versionIDs, op.protection = []string{target.ID}, c.convertProtection(protection)
	if protection.LegalHold == protocol.NoLegalHold {
		op.kind, op.bypassesGovernance = setRetention, c.drawBypass()
	}
	_ = c.sendMutation(string(op.kind), op, func(ctx context.Context, gateway *process) ([]string, error) {
		info, err := gateway.Objects.ChangeProtection(ctx, object.ProtectionRequest{
			Bucket: key.getBucket(), Key: key.String(), VersionID: target.ID, Protection: protection, BypassesGovernance: op.bypassesGovernance,
		})
		if err == nil && info.VersionID != target.ID {
			c.reportViolation("locks: %v has changed id=%q", op, info.VersionID)
		}
		return op.versionIDs, err
	})
}

// describeBucketLock returns the history of the permanent bucket's object lock.
func (h *history) describeBucketLock() versions.BucketLock {
	lock := versions.BucketLock{ClockError: h.serverClockError + clockEstimateError}
	for index, op := range h.operations[0] {
		if op.kind == setLock && (op.outcome == succeeded || op.outcome == unknown) {
			lock.Changes = append(lock.Changes, newAssignment(h, 0, index, op.defaultRetention))
		}
	}
	return lock
}
