package object

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"skerry/internal/base/growing"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/s3error"
)

// DeleteObject deletes an object. An absent key is an error only with Condition.IfMatch.
func (s *Store) DeleteObject(ctx context.Context, bucket, key string, condition Condition) error {
	write := s.records.BeginWrite(ctx, s.buckets.NewWriteRules(bucket, key))
	// An object proves that its bucket exists, so its deletion needs no other request.
	entry := DeleteEntry{Key: key, Condition: condition}
	if err := s.writeTombstone(ctx, write, bucket, entry, true); !errors.Is(err, record.ErrNotFound) {
		return s.buckets.TranslateObjectError(ctx, bucket, s.layout.Current().LocateSet(bucket, key), err)
	}
	// An absent key gets a tombstone too, which supersedes any unanswered write. A closed
	// scope does not refuse that, so the bucket needs its own check.
	if _, err := s.buckets.FindBucket(ctx, bucket, s.layout.Current().LocateSet(bucket, key)); err != nil {
		return err
	}
	return s.deleteEntry(ctx, write, bucket, entry)
}

// StepRunner calls step, which writes one key of set, when the load of the cluster allows it.
type StepRunner func(ctx context.Context, set int, step func(context.Context) error) error

// DeleteObjects deletes entries concurrently, each through runStep, and returns the result of each.
func (s *Store) DeleteObjects(ctx context.Context, bucket string, entries []DeleteEntry, runStep StepRunner) (results []error, err error) {
	if len(entries) > codec.MaxPageEntries {
		return nil, fmt.Errorf("%w: %d keys, maximum %d", s3error.ErrInvalidRequest, len(entries), codec.MaxPageEntries)
	}
	ctx = s.records.BeginRequest(ctx) // The entries that wait for their turn are as old as the request.
	if _, err := s.buckets.GetBucket(ctx, bucket); err != nil {
		return nil, err
	}
	var outages growing.Array[growing.Array[atomic.Pointer[error]]] // by the sets that a key needs, which differ while it moves
	return recordio.RunConcurrently(len(entries), func(index int) error {
		write := s.records.BeginWrite(ctx, s.buckets.NewWriteRules(bucket, entries[index].Key))
		return runStep(ctx, write.Key.Set, func(ctx context.Context) error {
			// Each further key of an unavailable set would wait for its own timeout.
			sets := codec.ListKeySets(s.layout.Current(), bucket, entries[index].Key)
			outage := outages.At(sets[0]).At(sets[len(sets)-1])
			if cause := outage.Load(); cause != nil {
				return *cause
			}
			err := s.deleteEntry(ctx, write, bucket, entries[index])
			if errors.Is(err, record.ErrUnavailable) && !errors.Is(err, record.ErrTooLate) {
				outage.Store(&err)
			}
			return err
		})
	}), nil
}

func (s *Store) deleteEntry(ctx context.Context, write *client.ClientWrite, bucket string, entry DeleteEntry) error {
	err := s.writeTombstone(ctx, write, bucket, entry, false)
	return s.buckets.TranslateObjectError(ctx, bucket, s.layout.Current().LocateSet(bucket, entry.Key), err)
}

func (s *Store) writeTombstone(ctx context.Context, write *client.ClientWrite, bucket string, entry DeleteEntry, skipsAbsentKey bool) error {
	if err := codec.ValidateObjectName(bucket, entry.Key); err != nil {
		return err
	}
	key := s.LocateObject(bucket, entry.Key)
	return s.buckets.RunInScope(ctx, bucket, entry.Key, func() error {
		_, err := write.Write(ctx, key, record.Write{Delete: true, SkipsAbsentKey: skipsAbsentKey, Condition: entry.Condition.Convert()})
		return err
	})
}
