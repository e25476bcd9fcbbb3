package object

import (
	"context"
	"errors"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/client"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object/bucket"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/reference"
)

// objectUpdate writes a version again with other metadata, and moves no data.
type objectUpdate struct {
	bucket, key, versionID string
	// keepModTime changes the version in place. Otherwise the result counts as a new upload, whose data must have full redundancy.
	keepModTime bool
	// requiresVersioning and protection are as in reference.Target.
	requiresVersioning bool
	protection         protocol.Protection
	// condition guards the current version, if versionID names the source.
	condition record.Condition
	// mayPrecedeOverwrite, if set, says whether record.ErrOverwritten is a success for the version that was read.
	mayPrecedeOverwrite func(codec.Info) bool
	modify              func(*codec.Info) error
}

// updateObject applies update by compare-and-swap.
func (s *Store) updateObject(ctx context.Context, write *client.ClientWrite, update objectUpdate) (info codec.Info, err error) {
	recommit := s.writer.BeginRecommit()
	defer recommit.End()
	err = recordio.RetryOnConflict(ctx, func() error {
		stored, err := s.getObject(ctx, update.bucket, update.key, update.versionID, true)
		if info = stored.Info; err != nil {
			return err
		}
		original := stored.Info
		if err := update.modify(&stored.Info); err != nil {
			return err
		}
		target := reference.Target{Bucket: update.bucket, Key: s.LocateObject(update.bucket, update.key), ClientWrite: write, KeepModTime: update.keepModTime}
		target.RequiresVersioning, target.Protection = update.requiresVersioning, update.protection
		if target.Condition, err = s.buildUpdateCondition(ctx, &update, target, &stored); err != nil {
			return err
		}
		if update.keepModTime {
			_, err = s.writer.WriteObject(ctx, target, &stored, nil)
			stored.VersionID = original.VersionID
		} else {
			err = recommit.WriteObject(ctx, target, &stored)
			stored.SourceVersionID = original.VersionID
		}
		if info = stored.Info; errors.Is(err, record.ErrOverwritten) && update.mayPrecedeOverwrite != nil && update.mayPrecedeOverwrite(original) {
			return nil
		}
		return recordio.ConvertToConflict(err)
	})
	return info, err
}

// buildUpdateCondition returns the condition of the write of stored. It fails if a read contradicts update.condition,
// because the write cannot tell which part of its condition has failed.
func (s *Store) buildUpdateCondition(ctx context.Context, update *objectUpdate, target reference.Target, stored *codec.ObjectRecord) (record.Condition, error) {
	if !update.keepModTime && update.versionID == "" {
		// Reading and writing the current version must be atomic, or the new version would undo a concurrent write.
		return record.Condition{IfRevision: stored.Revision}, nil
	}
	condition := stored.RequireUnchanged()
	if update.condition == (record.Condition{}) {
		return condition, nil
	}
	target.Condition = update.condition
	if err := s.checkCondition(ctx, target); err != nil {
		return condition, s.buckets.TranslateObjectError(ctx, update.bucket, target.Key.Set, err)
	}
	if target.Condition.IfVersion = condition.IfVersion; target.Condition.IfRevision.IsZero() {
		target.Condition.IfRevision = condition.IfRevision
	}
	return target.Condition, nil
}

// SetObjectTags replaces an object's tags and keeps its ETag and modification time.
func (s *Store) SetObjectTags(ctx context.Context, bucket, key string, tags []codec.Pair) error {
	_, err := s.SetVersionTags(ctx, bucket, key, "", tags)
	return err
}

// SetVersionTags is SetObjectTags for one version. An empty versionID selects one that is current at some time during the call.
func (s *Store) SetVersionTags(ctx context.Context, bucket, key, versionID string, tags []codec.Pair) (codec.Info, error) {
	if err := codec.ValidateTags(tags, codec.MaxObjectTagCount); err != nil {
		return codec.Info{}, err
	}
	rules := s.buckets.NewWriteRules(bucket, key)
	rules.ChangedAt = s.findUntimedChangeLimit(rules.Key.Set)
	return s.updateObject(ctx, s.records.BeginWrite(ctx, rules), objectUpdate{
		bucket: bucket, key: key, versionID: versionID, keepModTime: true, mayPrecedeOverwrite: func(codec.Info) bool { return true },
		modify: func(info *codec.Info) error {
			info.Tags = tags
			return nil
		},
	})
}

// RestoreVersion adds a version with the bytes and the metadata of the version versionID, with which it shares its
// extents. Unless ifRevision is zero, the key must still have that VersionSummary.Revision of its latest version.
// It fails unless versioning is enabled.
func (s *Store) RestoreVersion(ctx context.Context, bucket, key, versionID string, ifRevision revisioned.Revision) (codec.Info, error) {
	return s.updateObject(ctx, s.records.BeginWrite(ctx, s.buckets.NewWriteRules(bucket, key)), objectUpdate{
		bucket: bucket, key: key, versionID: versionID, condition: record.Condition{IfRevision: ifRevision}, requiresVersioning: true,
		modify: func(*codec.Info) error { return nil },
	})
}

// RestoreAbsence is RestoreVersion for a time at which the key had no object. It adds a delete marker.
func (s *Store) RestoreAbsence(ctx context.Context, bucketName, key string, ifRevision revisioned.Revision) error {
	write := s.records.BeginWrite(ctx, s.buckets.NewWriteRules(bucketName, key))
	err := s.buckets.RunVersioned(ctx, bucketName, key, func(versioning protocol.Versioning) error {
		if err := bucket.RequireEnabled(versioning); err != nil {
			return err
		}
		marker := record.Write{Delete: true, Versioning: versioning, Condition: record.Condition{IfRevision: ifRevision}, Result: &record.Result{}}
		_, err := s.outbox.NewWriter(write, 0).Write(ctx, s.LocateObject(bucketName, key), marker)
		return err
	})
	return s.buckets.TranslateObjectError(ctx, bucketName, write.Key.Set, err)
}
