package policy

import (
	"math"
	"time"
)

// ObjectLock is what a request asks for one version. A bucket's default retention is no part of it.
type ObjectLock struct {
	// Mode is GOVERNANCE, COMPLIANCE, or empty without a retention.
	Mode        string
	RetainUntil time.Time
	// RequestTime is where the remaining days begin.
	RequestTime time.Time
	// LegalHold is ON, OFF or empty.
	LegalHold string
}

var (
	lockModeKey    = newLockTextKey(func(lock *ObjectLock) string { return lock.Mode })
	legalHoldKey   = newLockTextKey(func(lock *ObjectLock) string { return lock.LegalHold })
	retainUntilKey = newRetentionKey(compareDate, func(lock *ObjectLock) float64 { return float64(lock.RetainUntil.UnixMilli()) })
	// A day that has begun counts, so a date that the client has computed as 30 days from now gives 30.
	remainingDaysKey = newRetentionKey(compareNumber, func(lock *ObjectLock) float64 {
		const millisecondsPerDay = float64(24 * time.Hour / time.Millisecond)
		return math.Ceil(float64(lock.RetainUntil.UnixMilli()-lock.RequestTime.UnixMilli()) / millisecondsPerDay)
	})
)

func newLockTextKey(getText func(*ObjectLock) string) *conditionKey {
	return &conditionKey{isInContext: true, isOfObjectLock: true, getText: func(r *Request) string {
		if r.Context.ObjectLock == nil {
			return ""
		}
		return getText(r.Context.ObjectLock)
	}}
}

func newRetentionKey(kind comparison, getNumber func(*ObjectLock) float64) *conditionKey {
	return &conditionKey{comparison: kind, isInContext: true, isOfObjectLock: true, getNumber: func(r *Request) (float64, bool) {
		if lock := r.Context.ObjectLock; lock != nil && lock.Mode != "" {
			return getNumber(lock), true
		}
		return 0, false
	}}
}
