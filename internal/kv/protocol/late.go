package protocol

import "time"

// Linearizability lets an unanswered write apply at any later time. Clients expect more: after a
// timeout they retry elsewhere and write newer data, which the first request must not undo.
//
// So a write may replace any revision only while it is fresh. Afterwards it may replace only
// a revision that is about as old as itself, which lets a long copy finish.

const (
	// FreshnessLimit is the age until which a write is fresh. The documented limit is a second
	// higher, which leaves room for a stall that is too short to be detected.
	FreshnessLimit = 4 * time.Second
	// modTimeTolerance covers the resolution of a signing time and the error of a ModTime, 1 s each.
	// Without it, a slow write could be refused because of the write that its own client sent before.
	modTimeTolerance = 2 * time.Second
)

// MayReplaceLate reports whether a write that is no longer fresh may replace a revision with modTime.
func MayReplaceLate(sendTime, modTime time.Time) bool {
	return !modTime.After(sendTime.Add(modTimeTolerance))
}

// EstimateAbsenceTime returns the latest time at which a key without a record may have been deleted.
//
// A tombstone disappears in a purge once it has tombstoneAge, and at any age when its slot
// moves. importedAt is the end of the latest move into the set. Both raise absenceToken above 0.
func EstimateAbsenceTime(absenceToken uint64, now time.Time, tombstoneAge time.Duration, importedAt time.Time) time.Time {
	if absenceToken == 0 {
		return time.Time{}
	}
	if purgedUntil := now.Add(-tombstoneAge); purgedUntil.After(importedAt) {
		return purgedUntil
	}
	return importedAt
}
