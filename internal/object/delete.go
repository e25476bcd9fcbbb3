package object

import (
	"context"
	"errors"

	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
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
