package object

import (
	"cmp"
	"context"
	"errors"

	"skerry/internal/kv/client"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
)

// DeleteObject deletes an object. An absent key is an error only with Condition.IfMatch.
func (s *Store) DeleteObject(ctx context.Context, bucket, key string, condition Condition) error {
	_, err := s.DeleteVersion(ctx, bucket, DeleteEntry{Key: key, Condition: condition})
	return err
}

// DeleteVersion removes the version of entry. Without a VersionID it is DeleteObject, which adds a delete marker in a versioned bucket.
func (s *Store) DeleteVersion(ctx context.Context, bucket string, entry DeleteEntry) (Deletion, error) {
	write := s.records.BeginWrite(ctx, s.buckets.NewWriteRules(bucket, entry.Key))
	if entry.VersionID != "" {
		err := s.removeEntries(ctx, write, bucket, []*DeleteEntry{&entry})
		return entry.Deleted, cmp.Or(err, entry.checkUnlocked())
	}
	// An object proves that its bucket exists, so its deletion needs no other request.
	if err := s.writeTombstone(ctx, write, bucket, &entry, true); !errors.Is(err, record.ErrNotFound) {
		return entry.Deleted, s.buckets.TranslateObjectError(ctx, bucket, s.layout.Current().LocateSet(bucket, entry.Key), err)
	}
	// An absent key gets a tombstone too, which supersedes any unanswered write. A closed
	// scope does not refuse that, so the bucket needs its own check.
	if _, err := s.buckets.FindBucket(ctx, bucket, s.layout.Current().LocateSet(bucket, entry.Key)); err != nil {
		return Deletion{}, err
	}
	err := s.deleteEntry(ctx, write, bucket, &entry)
	return entry.Deleted, err
}

func (s *Store) deleteEntry(ctx context.Context, write *client.ClientWrite, bucket string, entry *DeleteEntry) error {
	err := s.writeTombstone(ctx, write, bucket, entry, false)
	return s.buckets.TranslateObjectError(ctx, bucket, s.layout.Current().LocateSet(bucket, entry.Key), err)
}

func (s *Store) writeTombstone(ctx context.Context, write *client.ClientWrite, bucket string, entry *DeleteEntry, skipsAbsentKey bool) (err error) {
	if err := codec.ValidateObjectName(bucket, entry.Key); err != nil {
		return err
	}
	entry.Deleted, err = s.writeDeletion(ctx, write, bucket, entry.Key, record.Write{Delete: true, SkipsAbsentKey: skipsAbsentKey, Condition: entry.Condition.Convert()})
	return err
}

// writeDeletion applies deletion, which adds a delete marker if the bucket is versioned.
func (s *Store) writeDeletion(ctx context.Context, write *client.ClientWrite, bucket, key string, deletion record.Write) (Deletion, error) {
	var result record.Result
	err := s.buckets.RunVersioned(ctx, bucket, key, func(versioning protocol.Versioning) error {
		attempt := deletion
		attempt.Versioning, attempt.Result = versioning, &result
		attempt.SkipsAbsentKey = attempt.SkipsAbsentKey && !versioning.KeepsVersions()
		_, err := s.outbox.NewWriter(write, 0).Write(ctx, s.LocateObject(bucket, key), attempt)
		return err
	})
	return Deletion{VersionID: result.Version.FormatID(), IsDeleteMarker: result.Version.IsDeleteMarker}, err
}
