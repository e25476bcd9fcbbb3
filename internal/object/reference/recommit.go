package reference

import (
	"context"
	"errors"
	"slices"

	"skerry/internal/extent"
	"skerry/internal/object/codec"
)

// Recommit writes an existing object as a new upload. Its re-encoded extents outlast a conflict,
// because new tags change the revision and keep the extents. It is not safe for concurrent use.
type Recommit struct {
	writer *Writer
	// replacements have the bytes of originals. Garbage collection removes those that are never committed.
	originals, replacements []extent.Extent
	pins                    uploadPins
}

// BeginRecommit returns a Recommit for all attempts of one request. The caller must call End.
func (w *Writer) BeginRecommit() *Recommit { return &Recommit{writer: w, pins: uploadPins{}} }

// End releases the pins of the re-encoded extents.
func (r *Recommit) End() { r.pins.release() }

// WriteObject writes stored, which has the content of the revision in target.Condition, and sets
// its ModTime. It confirms the extents, and replaces those that have lost too many disks. It copies the bytes of a packed object.
func (r *Recommit) WriteObject(ctx context.Context, target Target, stored *codec.ObjectRecord) error {
	w := r.writer
	if stored.FindPackRange() != nil {
		// A pack is kept only for the versions in its manifest.
		return w.commitUnpacked(ctx, target, stored)
	}
	extents, err := stored.ListExtents()
	if err != nil {
		return err
	}
	if len(extents) == 0 {
		stored.ModTime, err = w.WriteObject(ctx, target, stored, nil)
		return err
	}
	if !slices.Equal(extents, r.originals) {
		// The record references the extents without interruption, so those that a move has yet to copy may stay in their set.
		stored.ModTime, err = w.WriteObject(ctx, target, stored, func(ctx context.Context) error { return w.ConfirmInOwnSets(ctx, target, extents) })
		if !errors.Is(err, extent.ErrNotDurable) {
			return err
		}
		r.originals, r.replacements = extents, extents
		for _, e := range extents {
			r.pins.protect(w.extents, target.Key.Set, extent.GetDataID(e.ID))
		}
	}
	commitErr := w.CommitExtents(ctx, target, stored, r.replacements)
	if r.replacements, err = stored.ListExtents(); err != nil {
		return err
	}
	return commitErr
}
