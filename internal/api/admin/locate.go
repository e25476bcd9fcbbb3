package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"skerry/internal/api/s3header"
	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/format/diskset"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/kv/replica"
	"skerry/internal/maintenance/health"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
	"skerry/internal/storage/disk"
)

// inspectConcurrency bounds the extents of one object that are inspected at a time.
const inspectConcurrency = 4

// ShardState is the state of one disk's shard.
type ShardState string

// The states of a shard.
const (
	ShardIntact  ShardState = "ok"
	ShardMissing ShardState = "missing"
	// ShardStale means that the disk holds only an older version.
	ShardStale   ShardState = "stale"
	ShardCorrupt ShardState = "corrupt"
	// ShardUnknown means that the disk did not answer.
	ShardUnknown ShardState = "unknown"
)

// LocateRequest names an object.
type LocateRequest struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	// VersionID is empty for the current version.
	VersionID string `json:"version_id,omitempty"`
	// Verify reads every extent shard and checks its checksums. Inline shards are always checked.
	Verify bool `json:"verify"`
}

// ObjectLocation describes the newest version of an object that any reachable disk holds.
type ObjectLocation struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	Set    int    `json:"set"`
	// Holder is the server to which requests for the key are routed.
	Holder    string `json:"holder"`
	Found     bool   `json:"found"`
	Deleted   bool   `json:"deleted"`
	Committed bool   `json:"committed"`
	Version   string `json:"version,omitempty"`
	// VersionID is the ID that S3 clients see. Version is the revision of the record that holds it.
	VersionID      string    `json:"version_id,omitempty"`
	IsDeleteMarker bool      `json:"delete_marker,omitempty"`
	ETag           string    `json:"etag,omitempty"`
	Modified       time.Time `json:"modified,omitzero"`
	// These describe the version's object lock.
	RetentionMode string    `json:"retention_mode,omitempty"`
	RetainUntil   time.Time `json:"retain_until,omitzero"`
	HasLegalHold  bool      `json:"legal_hold,omitempty"`
	// InlineBytes and InlineDataShards describe the data stored with the record.
	InlineBytes      int              `json:"inline_bytes"`
	InlineDataShards int              `json:"inline_data_shards"`
	Disks            []RecordCopy     `json:"disks"`
	Extents          []ExtentLocation `json:"extents,omitempty"`
	// ExtentsError states why the extents could not be listed.
	ExtentsError string `json:"extents_error,omitempty"`
	// SizeError is set if the extents lack bytes of the object. It is then unreadable, whatever the state of its shards.
	SizeError string `json:"size_error,omitempty"`
}

// RecordCopy is one disk's copy of the record and its inline shard.
type RecordCopy struct {
	Position  int              `json:"position"`
	Server    string           `json:"server"`
	Path      string           `json:"path"`
	DiskState health.DiskState `json:"disk_state"`
	State     ShardState       `json:"state"`
}

// ExtentLocation has the state of an extent's shards, by position.
type ExtentLocation struct {
	ID         string       `json:"id"`
	Size       int64        `json:"size"`
	DataShards int          `json:"data_shards"`
	Shards     []ShardState `json:"shards"`
	// PackedBytes is the size of the object if the extent is a pack, which it shares with others.
	PackedBytes int64 `json:"packed_bytes,omitempty"`
	// PlaceholderPositions lists the disks whose element of Shards describes an empty placeholder.
	PlaceholderPositions []int `json:"placeholder_positions,omitempty"`
	// FormerSet is the set that Shards describes, if a move has yet to copy the extent.
	FormerSet *int `json:"former_set,omitempty"`
}

// LocateObject reports where an object's shards are, and queues the damaged ones for repair. It takes
// no lock and needs no quorum, unless request names a version.
func (s *CommandServer) LocateObject(ctx context.Context, request LocateRequest) (ObjectLocation, error) {
	if codec.ValidateBucketName(request.Bucket) != nil || request.Key == "" || len(request.Key) > codec.MaxKeyBytes {
		return ObjectLocation{}, fmt.Errorf("%w: expected a bucket name and a key of 1 to %d bytes",
			ErrInvalidRequest, codec.MaxKeyBytes)
	}
	key := s.options.References.LocateObject(request.Bucket, request.Key)
	version, err := s.readRequestedVersion(ctx, request)
	if err != nil {
		return ObjectLocation{}, err
	}
	headKey := key
	key, copies := s.inspectVersion(ctx, key, version)
	location := ObjectLocation{
		Bucket: request.Bucket, Key: request.Key, Set: key.Set,
		Holder: s.getServerName(s.options.Records.FindHolder(record.Key{Set: key.Set, Name: headKey.Name})),
		Disks:  make([]RecordCopy, s.options.Layout.Current().Geometry.DiskCount),
	}
	for member := range s.GetStatus(ctx).AllDisks() {
		if member.Set == key.Set {
			location.Disks[member.Position] = RecordCopy{
				Position: member.Position, Server: member.Server, Path: member.Path, DiskState: member.State,
			}
		}
	}
	newest := findNewestRecord(copies)
	for _, diskCopy := range copies {
		location.Disks[diskCopy.Position].State = classifyCopy(diskCopy, newest.Revision)
	}
	location.Found = !newest.Revision.IsZero()
	if !location.Found {
		return location, nil
	}
	location.Version = fmt.Sprintf("%d.%d", newest.Revision.Token, newest.Revision.Sequence)
	location.Committed = newest.Flags&revisioned.Marked != 0
	if location.Committed {
		s.reportDamagedCopies(key, location.Disks)
	}
	location.Deleted = newest.Flags&revisioned.Tombstone != 0
	if location.Deleted {
		return location, nil
	}
	value, err := record.ParseValue(newest)
	if err != nil {
		return location, err
	}
	if version != nil {
		value = *version
	}
	location.VersionID, location.IsDeleteMarker = value.Version.FormatID(), value.Version.IsDeleteMarker
	if location.Deleted = value.Head != nil && value.Version.ID.IsZero() || location.IsDeleteMarker; location.Deleted {
		return location, nil
	}
	location.ETag, location.Modified = value.ETag, value.ModTime
	protection := value.Version.Protection
	if location.HasLegalHold = protection.LegalHold == protocol.LegalHoldOn; protection.Mode != protocol.NoRetention {
		location.RetentionMode, location.RetainUntil = s3header.FormatRetentionMode(protection.Mode), protection.GetEndTime()
	}
	location.InlineBytes, location.InlineDataShards = value.DataSize, int(newest.DataShards)
	if version == nil && codec.NeedsData(value) {
		value, err = s.options.Records.ReadRevision(ctx, key, newest)
	}
	if err == nil {
		location.Extents, err = s.inspectExtents(ctx, record.Key{Set: key.Set, Name: headKey.Name}, value, request.Verify)
	}
	if err != nil {
		location.ExtentsError = err.Error()
	} else if err := codec.CheckExtentSizes(value); err != nil {
		location.SizeError = err.Error()
	}
	return location, nil
}

// reportDamagedCopies has each disk that lacks the committed version or its shard repair the record.
func (s *CommandServer) reportDamagedCopies(key record.Key, copies []RecordCopy) {
	var damaged diskset.Mask
	for position, diskCopy := range copies {
		if diskCopy.State != ShardIntact && diskCopy.State != ShardUnknown {
			damaged |= diskset.MaskOf(position)
		}
	}
	s.options.Replicas.RequestRepair(key.Set, damaged, key.Name)
}

func findNewestRecord(copies []replica.Copy) (newest revisioned.Record) {
	for _, diskCopy := range copies {
		for _, candidate := range diskCopy.Records {
			if order := candidate.Revision.Compare(newest.Revision); order > 0 || order == 0 && candidate.Flags&revisioned.Marked != 0 {
				newest = candidate
			}
		}
	}
	return newest
}

// readRequestedVersion returns nil if request names no version.
func (s *CommandServer) readRequestedVersion(ctx context.Context, request LocateRequest) (*record.Value, error) {
	if request.VersionID == "" {
		return nil, nil
	}
	version, err := s.options.Objects.ReadVersion(ctx, request.Bucket, request.Key, request.VersionID, true)
	switch {
	case err == nil, version.Version.IsDeleteMarker:
		return &version, nil
	case errors.Is(err, record.ErrNotFound), errors.Is(err, s3error.ErrInvalidArgument):
		return nil, fmt.Errorf("%w: %s/%s has no version %.64q", ErrInvalidRequest, request.Bucket, request.Key, request.VersionID)
	}
	return nil, err
}

// inspectVersion is inspectRecord for the record that holds version: the head, or else the version's row. A nil version selects the head.
func (s *CommandServer) inspectVersion(ctx context.Context, headKey record.Key, version *record.Value) (record.Key, []replica.Copy) {
	key, copies := s.inspectRecord(ctx, headKey)
	if version == nil || version.Version.ID.IsZero() {
		return key, copies
	}
	if head, err := record.ParseValue(findNewestRecord(copies)); err == nil {
		if _, location := (&record.State{Value: head}).LocateVersion(version.Version.ID); location == record.VersionIsInHead {
			return key, copies
		}
	}
	return s.inspectRecord(ctx, record.Key{Set: headKey.Set, Name: recordname.FormatVersion(headKey.Name, version.Version.ID)})
}

// inspectRecord returns the copies of key, which are in its former set until a move has imported it.
func (s *CommandServer) inspectRecord(ctx context.Context, key record.Key) (record.Key, []replica.Copy) {
	inspectSet := func(set int) []replica.Copy {
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		return s.options.Replicas.Inspect(ctx, set, key.Name)
	}
	copies := inspectSet(key.Set)
	role, move := key.FindRole(s.options.Layout.Current())
	if role != protocol.Importer || !findNewestRecord(copies).Revision.IsZero() {
		return key, copies
	}
	return record.Key{Set: move.Source, Name: key.Name}, inspectSet(move.Source)
}

func classifyCopy(diskCopy replica.Copy, version revisioned.Revision) ShardState {
	index := slices.IndexFunc(diskCopy.Records, func(r revisioned.Record) bool { return r.Revision == version })
	switch {
	case diskCopy.Err != nil:
		return ShardUnknown
	case len(diskCopy.Records) == 0:
		return ShardMissing
	case index < 0:
		return ShardStale
	case diskCopy.ShardValid[index]:
		return ShardIntact
	default:
		return ShardCorrupt
	}
}

func (s *CommandServer) inspectExtents(ctx context.Context, key record.Key, value record.Value, verify bool) ([]ExtentLocation, error) {
	extents, err := codec.ListExtents(key.Name, value)
	if err != nil {
		return nil, err
	}
	var packedBytes int64
	if stored, err := codec.DecodeObject(value); err == nil && stored.FindPackRange() != nil {
		extents, packedBytes = []extent.Extent{stored.FindPackRange().Pack}, stored.Size
	}
	locations := make([]ExtentLocation, len(extents))
	var inspections errgroup.Group
	inspections.SetLimit(inspectConcurrency)
	for index, e := range extents {
		inspections.Go(func() error {
			location := ExtentLocation{ID: fmt.Sprintf("%x", e.ID[:]), Size: e.Size, DataShards: e.DataShards, PackedBytes: packedBytes}
			set := e.ResolveSet(s.options.References.LocateInitialSet(key.Name))
			if set != key.Set {
				location.FormerSet = &set
			}
			for position, shard := range s.options.Extents.Inspect(ctx, set, e, verify) {
				location.Shards = append(location.Shards, classifyExtentShard(shard))
				if !e.HasShardAt(position) {
					location.PlaceholderPositions = append(location.PlaceholderPositions, position)
				}
			}
			locations[index] = location
			return ctx.Err()
		})
	}
	return locations, inspections.Wait()
}

func classifyExtentShard(shard extentclient.ShardState) ShardState {
	switch {
	case shard.Err == nil:
		return ShardIntact
	case errors.Is(shard.Err, disk.ErrNotFound):
		return ShardMissing
	case errors.Is(shard.Err, disk.ErrCorrupt):
		return ShardCorrupt
	default:
		return ShardUnknown
	}
}
