package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"skerry/test/history/versions"
)

// versionFields is the part of an operation that only the checker of versions uses.
type versionFields struct {
	// versionIDs holds the version that was written, read or tagged, or those that were removed.
	versionIDs []string
	// namesVersion is set for a read whose response has the ID of the version that it finds.
	namesVersion bool
	entries      []versions.Entry
	// sourceID is set for a copy within a key.
	sourceID     string
	tag          string
	keepsCurrent bool
	mode         versions.Mode
}

func (f versionFields) formatVersions() (text string) {
	if len(f.versionIDs) > 0 && f.versionIDs[0] != "" {
		text = fmt.Sprintf(" ids=%v", f.versionIDs)
	}
	if f.sourceID != "" || f.tag != "" || f.mode != "" {
		text += fmt.Sprintf(" source=%q tag=%q mode=%q", f.sourceID, f.tag, f.mode)
	}
	for _, entry := range f.entries {
		text += fmt.Sprintf(" %s:%.8s", entry.ID, entry.ETag)
	}
	return text
}

// getTime keeps the order of instants that share a virtual time. It is late by one nanosecond for each earlier instant.
func (i instant) getTime() time.Duration { return i.elapsed + time.Duration(i.sequence) }

// newAssignment describes the change of a bucket's setting at index in the operations of group.
func newAssignment[Value comparable](h *history, group, index int, value Value) versions.Assignment[Value] {
	op := h.operations[group][index]
	change := versions.Assignment[Value]{Value: value, Call: op.call.getTime(), Return: op.response.getTime(), IsAcknowledged: op.outcome == succeeded}
	if op.outcome == unknown {
		change.Return = h.computeWriteLimits(h.operations[group], index).deadline
	}
	return change
}

// checkVersions returns one violation per key whose history is wrong.
func (h *history) checkVersions() (violations []string) {
	if !h.isComplete {
		return nil // The failure of that listing is a violation.
	}
	modeChanges, byKey := map[string][]versions.ModeChange{}, map[objectKey][]versions.Operation{}
	bucketDeletions := map[string][]operation{}
	groups := slices.Sorted(maps.Keys(h.operations))
	for _, group := range groups {
		for index, op := range h.operations[group] {
			if op.kind != setVersioning && op.kind != deleteBucket || op.outcome != succeeded && op.outcome != unknown {
				continue
			}
			change, bucket := newAssignment(h, group, index, op.mode), op.key.getBucket()
			if op.kind == deleteBucket {
				change.Value = versions.Off
				bucketDeletions[bucket] = append(bucketDeletions[bucket], op)
			}
			modeChanges[bucket] = append(modeChanges[bucket], change)
		}
	}
	lockedBucket, lock := objectKey{}.getBucket(), h.describeBucketLock()
	var err error
	if modeChanges[lockedBucket], err = lock.RestrictModes(modeChanges[lockedBucket]); err != nil {
		violations = append(violations, err.Error())
	}
	for _, group := range groups {
		for index, op := range h.operations[group] {
			if slices.Contains([]operationKind{writeObject, removeVersions, tagVersion, setRetention, setLegalHold}, op.kind) {
				op.writeLimits = h.computeWriteLimits(h.operations[group], index)
				op.limitToBucket(bucketDeletions[op.key.getBucket()])
			}
			byKey[op.key] = append(byKey[op.key], op.convertToVersions()...)
		}
	}
	for _, group := range groups {
		for index := range keysPerGroup {
			key := objectKey{group, index}
			operations := byKey[key]
			for _, deletion := range bucketDeletions[key.getBucket()] {
				if deletion.outcome == succeeded {
					operations = append(operations, deletion.newEmptyListing())
				}
			}
			err := versions.Check(operations, modeChanges[key.getBucket()])
			if err == nil && key.getBucket() == lockedBucket {
				err = versions.CheckLocks(operations, lock)
			}
			if err != nil {
				violations = append(violations, fmt.Sprintf("%v\n   in key=%v", err, key))
			}
		}
	}
	return violations
}

// limitToBucket makes the outcome of op final at the first deletion of its bucket that it may not outlast.
func (op *operation) limitToBucket(deletions []operation) {
	for _, deletion := range deletions {
		if deletion.outcome == succeeded && deletion.call.elapsed > op.bucketDeadline {
			op.finalityTime = min(op.finalityTime, deletion.response.getTime())
		}
	}
}

func (op operation) newEmptyListing() versions.Operation {
	return versions.Operation{Kind: versions.List, Outcome: versions.Succeeded, Call: op.call.getTime(), Return: op.response.getTime()}
}

// convertToVersions returns nothing for an operation that has neither changed nor observed its key.
func (op operation) convertToVersions() (converted []versions.Operation) {
	isRead := op.kind == readObject || op.kind == readVersion || op.kind == listVersions
	switch {
	case op.outcome == noSuchBucket && (op.kind == listVersions || op.kind == readObject):
		return append(converted, op.newEmptyListing())
	case op.outcome == noSuchBucket, op.outcome == notApplied, op.outcome == unknown && isRead:
		return nil
	}
	base := versions.Operation{
		Version: versions.Version{ETag: op.etag}, Entries: op.entries, Tag: op.tag, IfMatch: op.ifMatch, IfAbsent: op.ifAbsent, KeepsCurrent: op.keepsCurrent,
		Protection: op.protection, HasProtection: op.namesVersion, BypassesGovernance: op.bypassesGovernance,
		Call: op.call.getTime(), Return: op.response.getTime(), Deadline: op.deadline, Finality: op.finalityTime,
		Outcome: map[outcome]versions.Outcome{
			succeeded: versions.Succeeded, noSuchKey: versions.NotFound, preconditionFailed: versions.PreconditionFailed, unknown: versions.Unknown, locked: versions.Locked,
		}[op.outcome],
	}
	if len(op.versionIDs) > 0 {
		base.ID = op.versionIDs[0]
	}
	addOperation := func(kind versions.Kind, id string) {
		added := base
		added.Kind, added.ID = kind, strings.TrimPrefix(id, lockedPrefix)
		if added.ID != id {
			added.Outcome = versions.Locked
		}
		converted = append(converted, added)
	}
	switch op.kind {
	case readObject:
		base.Outcome = versions.Succeeded
		addOperation(map[bool]versions.Kind{true: versions.ReadCurrent, false: versions.ReadETag}[op.namesVersion], base.ID)
	case readVersion:
		base.HasTag = op.outcome == succeeded
		addOperation(versions.ReadVersion, base.ID)
	case listVersions:
		addOperation(versions.List, "")
	case tagVersion:
		addOperation(versions.SetTag, base.ID)
	case setRetention:
		addOperation(versions.SetRetention, base.ID)
	case setLegalHold:
		addOperation(versions.SetLegalHold, base.ID)
	case removeVersions:
		for _, id := range op.versionIDs {
			addOperation(versions.Remove, id)
		}
	case writeObject:
		if op.isCompletion() {
			base.Upload = fmt.Sprint(op.uploadCreation.sequence)
		}
		isRefusedCopy := op.sourceID != "" && op.outcome != succeeded && op.outcome != unknown
		if op.sourceID != "" && (op.outcome == succeeded || op.outcome == noSuchKey && op.sourceID != versions.NullID) {
			addOperation(versions.ReadVersion, op.sourceID)
		}
		if !isRefusedCopy {
			addOperation(versions.Write, base.ID)
		}
	default:
	}
	return converted
}
