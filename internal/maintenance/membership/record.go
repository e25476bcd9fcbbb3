// Package membership changes the layout of a running cluster. Record is the authoritative copy,
// Gossip spreads it, and Controller takes the steps that need no operator. docs/layout.md describes them.
package membership

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/recordname"
	"skerry/internal/kv"
	"skerry/internal/kv/record"
)

const (
	minConflictDelay = 5 * time.Millisecond
	maxConflictDelay = 500 * time.Millisecond
)

// Record implements topology.Updater with one record in the set that the layout itself names.
//
// An update that names another RecordSet is the last write to the previous set, where it stays as a
// forwarding pointer. The next update creates the record in the new set. Only such an update can
// retire the previous set, so the newest layout is always in a set that serves.
type Record struct {
	Layout  *topology.Tracker
	Records *kv.Store
}

// Refresh implements topology.Updater.
func (r *Record) Refresh(ctx context.Context) (*topology.Topology, error) {
	layout, _, err := r.readNewest(ctx)
	return layout, err
}

// readNewest also returns the condition under which the record in layout.RecordSet is unchanged.
func (r *Record) readNewest(ctx context.Context) (layout *topology.Topology, unchanged record.Condition, err error) {
	for {
		known := r.Layout.Current()
		value, err := r.Records.Get(ctx, record.Key{Set: known.RecordSet, Name: recordname.Layout}, true)
		switch {
		case errors.Is(err, record.ErrNotFound):
			// No update has followed the one that named this set, so that one is known.
			return known, record.Condition{IfNoneMatch: "*"}, nil
		case err != nil && r.Layout.Current().RecordSet != known.RecordSet:
			continue // The set may have been switched off.
		case err != nil:
			return nil, unchanged, fmt.Errorf("read the layout record in set %d: %w", known.RecordSet, err)
		}
		stored, err := topology.Decode(value.Data, known)
		if err != nil {
			return nil, unchanged, err
		}
		r.Layout.Install(stored)
		switch {
		case stored.Epoch < known.Epoch:
			// The whole set was restored from a backup. Continuing from its record would reuse epochs.
			return known, record.Condition{IfMatch: value.ETag}, nil
		case stored.RecordSet == known.RecordSet:
			return stored, record.Condition{IfMatch: value.ETag}, nil
		}
	}
}

// Update implements topology.Updater.
func (r *Record) Update(ctx context.Context, edit func(draft *topology.Topology) error) (*topology.Topology, error) {
	backoff := clock.Backoff{Min: minConflictDelay, Max: maxConflictDelay, HasJitter: true}
	for {
		newest, unchanged, err := r.readNewest(ctx)
		if err != nil {
			return nil, err
		}
		draft := newest.NewDraft()
		if err := edit(draft); errors.Is(err, topology.ErrUnchanged) {
			return newest, nil
		} else if err != nil {
			return nil, err
		}
		draft.UpdateResizeSlotCount()
		published, err := r.writeDraft(ctx, newest.RecordSet, draft, unchanged)
		if err == nil {
			r.Layout.Install(published)
			return published, nil
		}
		if !errors.Is(err, record.ErrPreconditionFailed) || !backoff.Sleep(ctx) {
			return nil, fmt.Errorf("publish layout epoch=%d: %w", draft.Epoch, err)
		}
	}
}

func (r *Record) writeDraft(ctx context.Context, set int, draft *topology.Topology, condition record.Condition) (*topology.Topology, error) {
	encoded, err := draft.Encode()
	if err != nil {
		return nil, err
	}
	// A record that fails validation could never be read or replaced.
	layout, err := topology.Decode(encoded, draft)
	if err != nil {
		return nil, err
	}
	_, err = r.Records.Write(ctx, record.Key{Set: set, Name: recordname.Layout}, record.Write{ETag: rand.Text(), Data: encoded, Condition: condition})
	return layout, err
}
