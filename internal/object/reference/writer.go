// Package reference maintains the references from object and part records to extents.
//
// Only the records of a set keep its extents repaired and safe from garbage collection. A Writer
// therefore adds a reference only to confirmed extents, and a Tracker lets background tasks check
// references and move the extents after their key has moved to another set.
package reference

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"skerry/internal/cluster/topology"
	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/format/recordname"
	"skerry/internal/kv"
	"skerry/internal/kv/client"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object/bucket"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/outbox"
	"skerry/internal/object/s3error"
)

// Options are the dependencies of a Writer.
type Options struct {
	Layout  *topology.Tracker
	Records *kv.Store
	Extents *extentclient.Client
	Buckets *bucket.Catalog
	Outbox  *outbox.Outbox
}

// Writer commits object and part records. It has no state and no background goroutines.
type Writer struct {
	layout  *topology.Tracker
	records *kv.Store
	extents *extentclient.Client
	buckets *bucket.Catalog
	outbox  *outbox.Outbox
}

// NewWriter returns a Writer that is safe for concurrent use.
func NewWriter(options Options) *Writer {
	return &Writer{layout: options.Layout, records: options.Records, extents: options.Extents, buckets: options.Buckets, outbox: options.Outbox}
}

// Target is the object or part record that a write replaces.
type Target struct {
	Bucket string
	Key    record.Key
	// ClientWrite is nil for a background task, which must then use ObjectRecord.RequireUnchanged.
	ClientWrite *client.ClientWrite
	Condition   record.Condition
	KeepModTime bool
	DataID      extent.DataID // for new extents
	PartNumber  int           // 0 for an object
	// RequiresVersioning refuses a write that would replace a null version.
	RequiresVersioning bool
	// Protection is that of a new version.
	Protection protocol.Protection
	// ConfirmedToken is as in record.Write.
	ConfirmedToken uint64
}

// GetKind returns KindObject or KindPart.
func (t *Target) GetKind() recordname.Kind { return recordname.GetKind(t.Key.Name) }

// GetObjectKey returns the S3 key of the object, or of the part's upload.
func (t *Target) GetObjectKey() string {
	name, _ := recordname.Parse(t.Key.Name)
	return name.Key
}

// IsRefused reports whether err proves that a record write was not applied.
func IsRefused(err error) bool {
	return recordio.IsConditionFailure(err) || errors.Is(err, record.ErrOverloaded) || errors.Is(err, s3error.ErrNoSuchBucket) ||
		errors.Is(err, extent.ErrNotDurable) || errors.Is(err, codec.ErrSizeMismatch)
}

// CommitExtents writes stored with a layout of extents and sets its ModTime. Only the records of a set
// keep its extents healed, so the extents are copied first if their slot has moved since they were written.
// Even after an error, stored has the extents of the last attempt.
func (w *Writer) CommitExtents(ctx context.Context, target Target, stored *codec.ObjectRecord, extents []extent.Extent) error {
	err := w.commitInSet(ctx, target, stored, extents)
	if !errors.Is(err, ErrForeignExtents) {
		return err
	}
	relocation := w.beginRelocation(target, func(context.Context, int64) {})
	defer relocation.end()
	var batch []numberedExtent
	for _, e := range extents {
		batch = append(batch, numberedExtent{Extent: e, partNumber: target.PartNumber})
	}
	relocation.copyExtents(ctx, batch)
	if err := relocation.findFailure(extents); err != nil {
		return err
	}
	return w.CommitExtents(ctx, relocation.target, stored, relocation.substituteCopies(extents))
}

// commitInSet is CommitExtents for extents in target.Key.Set. If a disk has
// left since an extent was written, the extent is re-encoded first.
func (w *Writer) commitInSet(ctx context.Context, target Target, stored *codec.ObjectRecord, extents []extent.Extent) (err error) {
	set := target.Key.Set
	var extentMap codec.ExtentMap
	if stored.PartCount > 0 {
		if extentMap, err = stored.ParseExtentMap(); err != nil {
			return err
		}
	}
	for reencodeCount := 0; ; reencodeCount++ {
		committed := extents
		stored.Content = extentMap.ReplaceExtents(committed)
		stored.ModTime, err = w.WriteObject(ctx, target, stored, func(ctx context.Context) error {
			return w.ConfirmInServingSet(ctx, target, committed)
		})
		if !errors.Is(err, extent.ErrNotDurable) || reencodeCount == w.layout.Current().Geometry.ParityCount {
			return err
		}
		target.ConfirmedToken = 0
		if extents, err = w.extents.Reencode(ctx, set, extents, []byte(target.Key.Name)); err != nil {
			return err
		}
	}
}

// WriteObject writes stored to target, sets its version, and opens the bucket's scope if necessary. confirm is
// the record.Write.Confirm step. It may be nil if the write adds no reference to an extent.
func (w *Writer) WriteObject(ctx context.Context, target Target, stored *codec.ObjectRecord, confirm func(context.Context) error) (modTime time.Time, err error) {
	if err := stored.CheckExtentSizes(); err != nil {
		return time.Time{}, fmt.Errorf("write record %q: %w", target.Key.Name, err)
	}
	if !target.KeepModTime && stored.FindPackRange() != nil {
		panic(fmt.Sprintf("write of key=%q would pass a pack reference to a new version, which the pack's manifest does not list", target.Key.Name))
	}
	var records recordio.Writer = w.records
	if target.ClientWrite != nil {
		records = w.outbox.NewWriter(target.ClientWrite, stored.Size)
	} else if target.Condition.IfRevision.IsZero() && target.Condition.IfVersion.ID.IsZero() {
		panic(fmt.Sprintf("write of key=%q has neither a ClientWrite nor a required revision, and could undo a newer write", target.Key.Name))
	}
	write := stored.Encode(target.GetKind())
	write.Condition, write.KeepModTime, write.Confirm = target.Condition, target.KeepModTime, confirm
	write.ConfirmedToken = target.ConfirmedToken
	write.OpenScope = w.buckets.NewScopeOpener(target.Bucket, target.GetObjectKey())
	write.Result = &record.Result{}
	err = w.buckets.RunVersioned(ctx, target.Bucket, target.GetObjectKey(), func(versioning protocol.Versioning) (err error) {
		if target.RequiresVersioning {
			if err := bucket.RequireEnabled(versioning); err != nil {
				return err
			}
		}
		if err := w.buckets.AdmitProtection(ctx, target.Bucket, target.GetObjectKey(), target.Protection); err != nil {
			return err
		}
		if target.GetKind() == recordname.KindObject {
			write.Versioning, write.Protection = versioning, target.Protection
		}
		if write.Versioning.KeepsVersions() || !stored.Version.ID.IsZero() {
			if write.DataIDs, err = stored.EncodeDataIDs(); err != nil {
				return err
			}
		}
		modTime, err = records.Write(ctx, target.Key, write)
		return err
	})
	if err == nil {
		stored.SetVersion(write.Result.Version)
	}
	return modTime, err
}

// ErrForeignExtents reports that a key's slot has moved since its extents were written.
var ErrForeignExtents = errors.New("an extent is not in the set that owns its key")

// LocateServingSet returns the set that owns the key of target now.
func (w *Writer) LocateServingSet(target Target) int {
	return w.layout.Current().LocateSet(target.Bucket, target.GetObjectKey())
}

// hasForeignExtents reports whether any of extents is outside the set parent.
func (w *Writer) hasForeignExtents(target Target, parent int, extents []extent.Extent) bool {
	initialSet := w.layout.Current().LocateInitialSet(target.Bucket, target.GetObjectKey())
	return slices.ContainsFunc(extents, func(e extent.Extent) bool { return e.ResolveSet(initialSet) != parent })
}

// ConfirmInServingSet is the Confirm step of a write that adds extents to target. It may return ErrForeignExtents.
func (w *Writer) ConfirmInServingSet(ctx context.Context, target Target, extents []extent.Extent) error {
	parent := w.LocateServingSet(target)
	if w.hasForeignExtents(target, parent, extents) {
		return ErrForeignExtents
	}
	return w.extents.Confirm(ctx, parent, extents)
}

// ConfirmInOwnSets confirms each of the extents of target in the set that stores it.
func (w *Writer) ConfirmInOwnSets(ctx context.Context, target Target, extents []extent.Extent) error {
	initialSet := w.layout.Current().LocateInitialSet(target.Bucket, target.GetObjectKey())
	extentsBySet := map[int][]extent.Extent{}
	for _, e := range extents {
		set := e.ResolveSet(initialSet)
		extentsBySet[set] = append(extentsBySet[set], e)
	}
	for _, set := range slices.Sorted(maps.Keys(extentsBySet)) {
		if err := w.extents.Confirm(ctx, set, extentsBySet[set]); err != nil {
			return err
		}
	}
	return nil
}

// rewriteRecord is kv.Store.Rewrite, and opens the scope of key if that is necessary.
func (w *Writer) rewriteRecord(ctx context.Context, key record.Key, known record.KnownData) (value record.Value, err error) {
	name, _ := recordname.Parse(key.Name)
	err = w.buckets.RunInScope(ctx, name.Bucket, name.Key, func() (err error) {
		value, err = w.records.RewriteWithData(ctx, key, known)
		return err
	})
	return value, err
}
