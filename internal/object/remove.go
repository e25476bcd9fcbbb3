package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/s3error"
)

// RemoveVersions removes versions of one key for good, in one commit. A version that is absent, is locked or fails its conditions is no error.
func (s *Store) RemoveVersions(ctx context.Context, write *client.ClientWrite, bucket, key string, removals []record.Removal) ([]record.RemovalOutcome, error) {
	return s.writeRemovals(ctx, write, bucket, key, record.Write{Removals: removals})
}

func (s *Store) writeRemovals(ctx context.Context, write *client.ClientWrite, bucket, key string, removal record.Write) ([]record.RemovalOutcome, error) {
	if count := len(removal.Removals); count == 0 || count > record.MaxRemovalCount {
		return nil, fmt.Errorf("%w: removalCount=%d, expected 1 to %d", s3error.ErrInvalidRequest, count, record.MaxRemovalCount)
	}
	removal.Result = &record.Result{Outcomes: make([]record.RemovalOutcome, len(removal.Removals))}
	recordKey := s.LocateObject(bucket, key)
	err := s.buckets.RunInScope(ctx, bucket, key, func() error {
		_, err := s.outbox.NewWriter(write, 0).Write(ctx, recordKey, removal)
		return err
	})
	if recordio.IsConditionFailure(err) {
		_, err = s.buckets.FindBucket(ctx, bucket, recordKey.Set)
	}
	return removal.Result.Outcomes, err
}

// removeEntries removes the versions of entries, which have one key. Only a single entry may have a condition.
func (s *Store) removeEntries(ctx context.Context, write *client.ClientWrite, bucket string, entries []*DeleteEntry) (err error) {
	removals := make([]record.Removal, len(entries))
	for index, entry := range entries {
		if removals[index].ID, err = parseVersionID(bucket, entry.Key, entry.VersionID); err != nil {
			return err
		}
	}
	var outcomes []record.RemovalOutcome
	if !entries[0].needsRead() {
		outcomes, err = s.writeRemovals(ctx, write, bucket, entries[0].Key, record.Write{Removals: removals, BypassesGovernance: entries[0].BypassesGovernance})
	} else {
		outcomes, err = s.removeIfMatching(ctx, write, bucket, entries[0])
	}
	if err != nil {
		return err
	}
	for index, entry := range entries {
		entry.Deleted = Deletion{VersionID: entry.VersionID, IsDeleteMarker: outcomes[index] == record.RemovedDeleteMarker}
		entry.isLocked = outcomes[index] == record.RemovalRefused
	}
	return nil
}

// checkUnlocked follows removeEntries, whose error applies to all entries of the key.
func (e *DeleteEntry) checkUnlocked() error {
	if e.isLocked {
		return s3error.ErrObjectLocked
	}
	return nil
}

func (e *DeleteEntry) needsRead() bool { return e.Condition != (Condition{}) || e.DataDenial != nil }

// removeIfMatching evaluates the condition of entry against the version that it names.
func (s *Store) removeIfMatching(ctx context.Context, write *client.ClientWrite, bucket string, entry *DeleteEntry) (outcomes []record.RemovalOutcome, err error) {
	err = recordio.RetryOnConflict(ctx, func() error {
		stored, err := s.getObject(ctx, bucket, entry.Key, entry.VersionID, false)
		switch {
		case errors.Is(err, s3error.ErrNoSuchVersion) && entry.Condition == (Condition{}):
			outcomes = []record.RemovalOutcome{record.NotRemoved}
			return nil
		case err == nil && entry.DataDenial != nil:
			return entry.DataDenial
		case err != nil && !errors.Is(err, s3error.ErrDeleteMarker):
			return err
		}
		condition := record.Condition{IfMatch: codec.UnquoteETag(entry.Condition.IfMatch), IfNoneMatch: codec.UnquoteETag(entry.Condition.IfNoneMatch)}
		if condition.Check(&record.State{Value: record.Value{ETag: stored.ETag}, Exists: !stored.IsDeleteMarker}) != nil {
			return s3error.ErrPreconditionFailed
		}
		// The ETag of an ID never changes.
		removal := record.Write{Removals: []record.Removal{{ID: stored.Version.ID, IsNull: stored.Version.IsNull}}, BypassesGovernance: entry.BypassesGovernance}
		if stored.Version.ID.IsZero() {
			removal = record.Write{Removals: []record.Removal{{ID: record.NullVersionID}}, Condition: stored.RequireUnchanged()}
		}
		if outcomes, err = s.writeRemovals(ctx, write, bucket, entry.Key, removal); err == nil && outcomes[0] == record.NotRemoved {
			return recordio.ErrConflict
		}
		return err
	})
	return outcomes, err
}

// removalGroups lets the first entry of a DeleteObjects that names a version of a key remove the further ones too.
type removalGroups struct {
	entries []DeleteEntry
	// leaders has the index of that first entry for each further one.
	leaders   map[int]int
	followers map[int][]*DeleteEntry
}

func groupRemovals(bucket string, entries []DeleteEntry) *removalGroups {
	groups := &removalGroups{entries: entries, leaders: map[int]int{}, followers: map[int][]*DeleteEntry{}}
	leaderOfKey := map[string]int{}
	for index := range entries {
		entry := &entries[index]
		if _, err := parseVersionID(bucket, entry.Key, entry.VersionID); err != nil || entry.VersionID == "" || entry.needsRead() {
			continue
		}
		if leader, hasLeader := leaderOfKey[entry.Key]; hasLeader {
			groups.leaders[index], groups.followers[leader] = leader, append(groups.followers[leader], entry)
		} else {
			leaderOfKey[entry.Key] = index
		}
	}
	return groups
}

func (g *removalGroups) isFollower(index int) bool {
	_, hasLeader := g.leaders[index]
	return hasLeader
}

func (g *removalGroups) listMembers(leader int) []*DeleteEntry {
	return append([]*DeleteEntry{&g.entries[leader]}, g.followers[leader]...)
}

func (g *removalGroups) shareResults(results []error) {
	for follower, leader := range g.leaders {
		results[follower] = results[leader]
	}
	for index := range results {
		results[index] = cmp.Or(results[index], g.entries[index].checkUnlocked())
	}
}
