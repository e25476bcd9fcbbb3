package record

import (
	"fmt"
	"time"

	"skerry/internal/kv/protocol"
)

// ProtectionChange changes the object lock of an existing version, and nothing else.
type ProtectionChange struct {
	// VersionID is zero for the current version, and may be NullVersionID.
	VersionID VersionID
	// SetsRetention replaces the version's retention by Write.Protection.Retention, which may be zero.
	// The legal hold is replaced unless Write.Protection.LegalHold is protocol.NoLegalHold.
	SetsRetention bool
}

// SetClock bounds the true time, provided that the wrong clocks of a set are a minority.
type SetClock interface {
	// MajorityTime is at most the true time, so nothing expires early by it.
	MajorityTime() (time.Time, error)
	// LatestTime is at least the true time, so no period starts early by it.
	LatestTime() (time.Time, error)
}

// CheckObjectLock returns ErrVersioningOutdated if w sets a protection that its Versioning does not admit.
func (w *Write) CheckObjectLock() error {
	setsProtection := w.ProtectionChange != nil || w.Protection != protocol.Protection{}
	if setsProtection && (!w.Versioning.Lock.IsEnabled || w.Versioning.Mode != protocol.VersioningEnabled) {
		return fmt.Errorf("%w: versioning=%+v, expected an enabled object lock", ErrVersioningOutdated, w.Versioning)
	}
	return nil
}

// checkRetention returns ErrProtected if retention is enforced against c.
func (c *Change) checkRetention(retention protocol.Retention) error {
	if !retention.Applies(c.BypassesGovernance) {
		return nil
	}
	now, err := c.Clock.MajorityTime()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	if retention.IsEnforced(now, c.BypassesGovernance) {
		return ErrProtected
	}
	return nil
}

// checkRemoval returns ErrProtected unless c may remove version.
func (c *Change) checkRemoval(version Version) error {
	if version.Protection.LegalHold == protocol.LegalHoldOn {
		return ErrProtected
	}
	return c.checkRetention(version.Protection.Retention)
}

// chooseProtection returns the protection of the version that c adds.
func (c *Change) chooseProtection() (protection protocol.Protection, err error) {
	if c.Delete {
		return protection, nil
	}
	protection = c.Protection
	if protection.Mode != protocol.NoRetention || c.Versioning.Lock.DefaultMode == protocol.NoRetention {
		return protection, nil
	}
	start, err := c.Clock.LatestTime()
	if err != nil {
		return protection, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	protection.Retention = c.Versioning.Lock.ComputeDefaultRetention(start)
	return protection, nil
}

// changeProtection applies the ProtectionChange of the editor's write.
func (e *headEditor) changeProtection() (Version, error) {
	target, err := e.findProtectionTarget()
	if err != nil {
		return Version{}, err
	}
	protection, requested := target.Version.Protection, e.change.Protection
	if e.change.ProtectionChange.SetsRetention {
		if !requested.Extends(protection.Retention) {
			if err := e.change.checkRetention(protection.Retention); err != nil {
				return Version{}, err
			}
		}
		protection.Retention = requested.Retention
	}
	if requested.LegalHold != protocol.NoLegalHold {
		protection.LegalHold = requested.LegalHold
	}
	value := newEntry(target).Value
	if !value.HasData() {
		if value, err = e.rows.LoadRow(target); err != nil {
			return Version{}, err
		}
	}
	value.Version.Protection = protection
	return e.storeChangedVersion(target, value), nil
}

func (e *headEditor) findProtectionTarget() (Value, error) {
	target := e.Value
	if id := e.change.ProtectionChange.VersionID; !id.IsZero() {
		found, err := e.findVersions([]VersionID{id})
		if err != nil {
			return Value{}, err
		}
		target = found[0]
	}
	if target.Version.ID.IsZero() || target.Version.IsDeleteMarker {
		return Value{}, ErrNotFound
	}
	return target, nil
}
