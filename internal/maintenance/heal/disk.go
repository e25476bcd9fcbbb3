package heal

import (
	"context"
	"errors"
	"slices"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/storage/disk"
)

const stateFormatVersion = 1

// localDisk is what all tasks of one disk share.
type localDisk struct {
	Options
	store         *disk.Store
	set, position int
}

func (d *localDisk) isVoting() bool { return d.Replicas.Status(d.set).Voting }

func (d *localDisk) throttleSince(ctx context.Context, startTime time.Time) {
	d.Pacer.Throttle(ctx, time.Since(startTime))
}

func (d *localDisk) makeKey(name string) record.Key { return record.Key{Set: d.set, Name: name} }

// loadState decodes a value written by saveState. It returns the zero T for an
// absent or unreadable value, which makes every task start from the beginning.
func loadState[T any](store *disk.Store, name string, decode func(*wire.Decoder) T) (value T) {
	d := wire.NewDecoder(store.State(name))
	if d.Byte() != stateFormatVersion {
		return value
	}
	if decoded := decode(d); d.Err() == nil {
		value = decoded
	}
	return value
}

// saveState stores value behind all earlier writes to the disk, so that it
// never survives a crash or rollback that they do not.
func (d *localDisk) saveState(name string, value []byte) error {
	return d.store.SetState(name, append([]byte{stateFormatVersion}, value...))
}

// listExtents returns the extents that any local version of a record references.
// With an error, the result lacks those of the unreadable versions.
func (d *localDisk) listExtents(ctx context.Context, name string) (extents []extent.Extent, err error) {
	versions, err := d.store.Get(name)
	for _, version := range versions {
		if version.Flags&disk.HasExtents == 0 {
			continue
		}
		listed, versionErr := d.listVersionExtents(ctx, name, version)
		extents, err = append(extents, listed...), errors.Join(err, versionErr)
	}
	if len(versions) > 1 {
		extents = removeDuplicates(extents)
	}
	return extents, err
}

func (d *localDisk) listVersionExtents(ctx context.Context, name string, version disk.Record) ([]extent.Extent, error) {
	value, err := record.ParseValue(version)
	if err == nil && object.NeedsData(value) {
		value, err = d.Records.ReadVersion(ctx, d.makeKey(name), version)
	}
	if err != nil {
		return nil, err
	}
	return object.ListExtents(name, value)
}

// findObjectName returns the name of the object record that a part record or an
// extent's owner belongs to. That record inherits the extents of completed parts.
func (d *localDisk) findObjectName(name string) (objectName string, canOwnExtents bool) {
	parsed, isValid := object.ParseName(name)
	if isValid && parsed.Kind == object.KindPart {
		return d.Objects.LocateObject(parsed.Bucket, parsed.Key).Name, true
	}
	return name, isValid && parsed.Kind == object.KindObject
}

func hasExtents(versions []disk.Record) bool {
	return slices.ContainsFunc(versions, func(r disk.Record) bool { return r.Flags&disk.HasExtents != 0 })
}

// removeDuplicates keeps the first occurrence of each value, in place.
func removeDuplicates[T comparable](values []T) []T {
	seen := make(map[T]bool, len(values))
	return slices.DeleteFunc(values, func(value T) bool {
		isDuplicate := seen[value]
		seen[value] = true
		return isDuplicate
	})
}
