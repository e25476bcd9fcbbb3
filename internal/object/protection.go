package object

import (
	"context"
	"errors"
	"fmt"

	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

// ProtectionRequest is the input of Store.ChangeProtection.
type ProtectionRequest struct {
	Bucket, Key string
	VersionID   string // "" for the current version
	// Protection replaces the legal hold if it has one, and otherwise the retention, which may be zero.
	Protection         protocol.Protection
	BypassesGovernance bool
}

// ChangeProtection changes the object lock of one version, in one commit that moves no data. The result only identifies that version.
func (s *Store) ChangeProtection(ctx context.Context, request ProtectionRequest) (codec.Info, error) {
	bucket, key := request.Bucket, request.Key
	id, err := parseVersionID(bucket, key, request.VersionID)
	if err != nil {
		return codec.Info{}, err
	}
	clientWrite := s.records.BeginWrite(ctx, s.buckets.NewWriteRules(bucket, key))
	write := record.Write{
		KeepModTime: true, Protection: request.Protection, BypassesGovernance: request.BypassesGovernance, Result: &record.Result{},
		ProtectionChange: &record.ProtectionChange{VersionID: id, SetsRetention: request.Protection.LegalHold == protocol.NoLegalHold},
		OpenScope:        s.buckets.NewScopeOpener(bucket, key),
	}
	err = s.buckets.RunVersioned(ctx, bucket, key, func(versioning protocol.Versioning) error {
		if write.Versioning = versioning; !versioning.Lock.IsEnabled {
			// If the bucket has object lock, the write is refused as outdated, and repeated.
			if err := s.buckets.RequireObjectLock(ctx, bucket, key); err != nil {
				return err
			}
		}
		_, err := clientWrite.Write(ctx, s.LocateObject(bucket, key), write)
		return err
	})
	switch {
	case errors.Is(err, record.ErrProtected):
		return codec.Info{}, fmt.Errorf("%w, so its retention can only be extended in the same mode", s3error.ErrObjectLocked)
	case errors.Is(err, record.ErrNotFound):
		// The read distinguishes a delete marker and an absent bucket.
		if info, err := s.StatVersion(ctx, bucket, key, request.VersionID); err != nil {
			return info, err
		}
		return codec.Info{}, selectAbsenceError(request.VersionID)
	}
	return codec.Info{VersionID: write.Result.Version.FormatID()}, err
}
