package protocol

import (
	"time"

	"skerry/internal/base/wire"
)

// RetentionMode says who may end a retention early. The values are part of the stored format.
type RetentionMode uint8

const (
	// NoRetention is the mode of a version without a retention.
	NoRetention RetentionMode = iota
	// Governance yields to a write that bypasses it.
	Governance
	// Compliance yields to no write.
	Compliance
)

// Retention keeps a version from being removed before a time.
type Retention struct {
	Mode RetentionMode
	// UntilMilliseconds is a Unix time. It is 0 with NoRetention.
	UntilMilliseconds int64
}

// NewRetention rounds until up, so that the retention is never shorter than requested.
func NewRetention(mode RetentionMode, until time.Time) Retention {
	return Retention{Mode: mode, UntilMilliseconds: max(until.Add(time.Millisecond-1).UnixMilli(), 0)}
}

// GetEndTime returns the time at which r expires.
func (r Retention) GetEndTime() time.Time { return time.UnixMilli(r.UntilMilliseconds).UTC() }

// IsEnforced reports whether r prevents a removal, or its own shortening, at a time that is at most the true one.
func (r Retention) IsEnforced(earliestNow time.Time, bypassesGovernance bool) bool {
	return r.Applies(bypassesGovernance) && earliestNow.Before(r.GetEndTime())
}

// Applies reports whether IsEnforced depends on the time.
func (r Retention) Applies(bypassesGovernance bool) bool {
	return r.Mode == Compliance || r.Mode == Governance && !bypassesGovernance
}

// Extends reports whether r may replace former while that is enforced. As in Amazon S3, the mode cannot change then.
func (r Retention) Extends(former Retention) bool {
	return r.Mode == former.Mode && r.UntilMilliseconds >= former.UntilMilliseconds
}

// Protection is the object lock of one version. The zero value permits its removal.
type Protection struct {
	Retention
	LegalHold LegalHold
}

// LegalHold keeps a version from being removed while it is on. The values are part of the stored format.
type LegalHold uint8

// Clients can tell a hold that was never set from one that is off.
const (
	NoLegalHold LegalHold = iota
	LegalHoldOff
	LegalHoldOn
)

// Append appends the encoding of p to b.
func (p Protection) Append(b []byte) []byte {
	return wire.AppendUvarint(append(b, byte(p.LegalHold), byte(p.Mode)), uint64(p.UntilMilliseconds))
}

// ReadProtection decodes a value written by Protection.Append.
func ReadProtection(d *wire.Decoder) (p Protection) {
	p.LegalHold, p.Mode = LegalHold(d.Int(int(LegalHoldOn))), RetentionMode(d.Int(int(Compliance)))
	p.UntilMilliseconds = int64(d.Uvarint())
	return p
}

// MaxDefaultRetentionDays bounds both periods of an ObjectLock.
const MaxDefaultRetentionDays = 36500

// ObjectLock is a bucket's configuration of protections. Once enabled, it stays so.
type ObjectLock struct {
	IsEnabled bool
	// Unless DefaultMode is NoRetention, each new version without a retention of its own gets one of DefaultDays or DefaultYears.
	DefaultMode               RetentionMode
	DefaultDays, DefaultYears int
}

// ComputeDefaultRetention returns the retention of a version that is written at start. DefaultMode must be set.
func (l ObjectLock) ComputeDefaultRetention(start time.Time) Retention {
	return NewRetention(l.DefaultMode, start.UTC().AddDate(l.DefaultYears, 0, l.DefaultDays))
}

// Append appends the encoding of l to b.
func (l ObjectLock) Append(b []byte) []byte {
	if b = wire.AppendBool(b, l.IsEnabled); !l.IsEnabled {
		return b
	}
	return wire.AppendInt(wire.AppendInt(append(b, byte(l.DefaultMode)), l.DefaultDays), l.DefaultYears)
}

// ReadObjectLock decodes a value written by ObjectLock.Append.
func ReadObjectLock(d *wire.Decoder) (l ObjectLock) {
	if l.IsEnabled = d.Bool(); l.IsEnabled {
		l.DefaultMode = RetentionMode(d.Int(int(Compliance)))
		l.DefaultDays, l.DefaultYears = d.Int(MaxDefaultRetentionDays), d.Int(MaxDefaultRetentionDays)
	}
	return l
}
