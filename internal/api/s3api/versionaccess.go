package s3api

import (
	"cmp"
	"errors"

	"skerry/internal/format"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
)

// authorizeVersion checks needed, which names an action on the current version, for the version *versionID instead, unless that is empty.
//
// The only version of an unversioned bucket's object is null. If the caller has no permission for
// versions, or the cluster does not support them yet, this clears such an ID and checks needed itself.
func (r *request) authorizeVersion(needed access.Permission, versionID *string) error {
	if *versionID == "" {
		return r.authorize(needed)
	}
	versioned := needed
	versioned.Action, versioned.DestroysVersions = needed.Action.ForVersion(), needed.Action == policy.DeleteObject
	// A holder of the previous release would ignore the ID.
	versionErr := cmp.Or(r.authorize(versioned), r.buckets.RequireVersionSupport())
	if *versionID != record.NullVersionText || !errors.Is(versionErr, access.ErrDenied) && !errors.Is(versionErr, format.ErrNotFinalized) {
		return versionErr
	}
	if err := r.authorize(needed); err != nil {
		return err
	}
	if isCleared, err := r.clearUnversionedID(needed.Bucket, versionID); isCleared || err != nil {
		return err
	}
	return versionErr
}

// clearUnversionedID clears *versionID if it is null and bucket is unversioned. It reads a bucket once, however many keys the request names.
func (r *request) clearUnversionedID(bucket string, versionID *string) (isCleared bool, err error) {
	if *versionID != record.NullVersionText {
		return false, nil
	}
	if r.knownVersioning.bucket != bucket {
		mode, err := r.buckets.GetVersioning(r.ctx, bucket)
		r.knownVersioning = bucketVersioning{bucket: bucket, mode: mode, err: err}
	}
	if r.knownVersioning.err != nil || r.knownVersioning.mode != protocol.VersioningOff {
		return false, r.knownVersioning.err
	}
	*versionID = ""
	return true, nil
}

type bucketVersioning struct {
	bucket string
	mode   protocol.VersioningMode
	err    error
}

// authorizeActionOnVersion is authorizeVersion for an ID that it has already accepted.
func (r *request) authorizeActionOnVersion(action policy.Action, bucket, key, versionID string) error {
	if versionID != "" {
		action = action.ForVersion()
	}
	return r.authorizeAction(action, bucket, key)
}

// authorizeDeleteEntry restricts entry to a delete marker if the caller may remove versions only as long as that destroys no data.
func (r *request) authorizeDeleteEntry(needed access.Permission, entry *object.DeleteEntry) error {
	err := r.authorizeVersion(needed, &entry.VersionID)
	if entry.VersionID == "" || !errors.Is(err, access.ErrDenied) {
		return err
	}
	if needed.Action = policy.DeleteObjectVersion; cmp.Or(r.authorize(needed), r.buckets.RequireVersionSupport()) != nil {
		return err
	}
	entry.DataDenial = err
	return nil
}
