package replica

import (
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/format/diskset"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/protocol"
	"skerry/internal/storage/disk"
)

// Every request starts with quorum.Set.AppendPrefix, and every reply with AppendReplyPrefix.
//
//   - rpc.GrantLock takes a GrantRequest and returns its scope's MinToken and the versions, unless DetailNone was requested.
//   - rpc.ReleaseLock is one-way and takes a key.
//   - rpc.RevokeLock is one-way, from a disk to a holder, and takes a Revocation.
//   - rpc.WriteRecord takes a WriteRequest followed by AppendPayloadHead and the payload.
//   - rpc.MarkRecord is one-way and takes a MarkRequest.
//   - rpc.ValidateRecord takes a ValidateRequest.
//   - rpc.ReadRecords takes a ReadRequest and returns a source state byte and each key's versions.
//   - rpc.ScanRecords takes a ScanRequest and returns what ScanMerger.Add reads.
//   - rpc.RepairRecord is one-way and takes a key that the disk should repair.
//   - rpc.GrantRange takes a RangeRequest.
//   - rpc.ExportRecord takes an ExportRequest, and returns whether the scope is open and then what rpc.GrantLock does.
//   - rpc.ScanBatch takes a quorum.Batch of rpc.ScanRecords requests.

// Detail selects how much of a key's state a reply carries.
type Detail uint8

// Each Detail includes the one before it.
const (
	DetailNone Detail = iota
	DetailVersions
	DetailShards
	// DetailBodies returns all data shards of a version whose body the disk stores.
	DetailBodies
)

// GrantRequest asks for a key lock.
type GrantRequest struct {
	Key       string
	Token     uint64 // 0 requests a read lock
	Process   uint64 // of the holder; sent only with a Token
	StartTime uint64 // see lock.Priority
	Detail    Detail
	Scope     string // of Key, if the reply needs its MinToken
}

// Append appends the encoding of r to b.
func (r GrantRequest) Append(b []byte) []byte {
	b = wire.AppendString(b, r.Key)
	b = wire.AppendUvarint(b, r.Token)
	if r.Token != 0 {
		b = wire.AppendUint64(b, r.Process)
	}
	b = wire.AppendUint64(b, r.StartTime)
	b = append(b, byte(r.Detail))
	return wire.AppendString(b, r.Scope)
}

func readGrantRequest(d *wire.Decoder) (r GrantRequest) {
	r.Key = d.Text()
	r.Token = d.Uvarint()
	if r.Token != 0 {
		r.Process = d.Uint64()
	}
	r.StartTime = d.Uint64()
	r.Detail = Detail(d.Byte())
	r.Scope = d.Text()
	return r
}

// Revocation asks a holder to release a key for Requester.
type Revocation struct {
	Key       string
	Requester lock.Priority
}

func (r Revocation) append(b []byte) []byte {
	b = wire.AppendUint64(wire.AppendString(b, r.Key), r.Requester.StartTime)
	return wire.AppendInt(b, r.Requester.Position)
}

// ReadRevocation decodes the body of an rpc.RevokeLock message.
func ReadRevocation(d *wire.Decoder) Revocation {
	return Revocation{Key: d.Text(), Requester: lock.Priority{StartTime: d.Uint64(), Position: d.Int(quorum.MaxDiskCount - 1)}}
}

// WriteRequest stores a new version under the token of its write lock.
type WriteRequest struct {
	Key        string
	Scope      string // must be open to accept a live version; "" for none
	PurgeEpoch uint64 // of the lock
	Process    uint64 // of the holder
	Record     disk.Record

	// If Record is speculative, the disks in BaseReaders must confirm that it continues Base.
	Base        disk.Version
	BaseReaders quorum.Mask
}

// Append appends the encoding of r to b.
func (r *WriteRequest) Append(b []byte) []byte {
	b = wire.AppendString(b, r.Key)
	b = wire.AppendString(b, r.Scope)
	b = wire.AppendUvarint(b, r.PurgeEpoch)
	b = wire.AppendUint64(b, r.Process)
	b = appendRecord(b, &r.Record)
	if protocol.IsSpeculative(r.Record.Version) {
		b = AppendVersion(b, r.Base)
		b = r.BaseReaders.Append(b)
	}
	return b
}

// AppendPayloadHead announces size bytes, which are the disk's shard or, if isBody, all data shards.
func AppendPayloadHead(b []byte, isBody bool, size int) []byte {
	return wire.AppendInt(wire.AppendBool(b, isBody), size)
}

func readWriteRequest(d *wire.Decoder) (r WriteRequest) {
	r.Key = d.Text()
	r.Scope = d.Text()
	r.PurgeEpoch = d.Uvarint()
	r.Process = d.Uint64()
	r.Record = readRecord(d)
	if protocol.IsSpeculative(r.Record.Version) {
		r.Base = ReadVersion(d)
		r.BaseReaders = diskset.ReadMask(d)
	}
	return r
}

// MarkRequest announces that a version is committed.
type MarkRequest struct {
	Key          string
	Version      disk.Version
	Acknowledged quorum.Mask // disks known to hold the version durably
}

// Append appends the encoding of r to b.
func (r MarkRequest) Append(b []byte) []byte {
	return r.Acknowledged.Append(AppendVersion(wire.AppendString(b, r.Key), r.Version))
}

func readMarkRequest(d *wire.Decoder) MarkRequest {
	return MarkRequest{Key: d.Text(), Version: ReadVersion(d), Acknowledged: diskset.ReadMask(d)}
}

// ValidateRequest asks whether a holder's cached version is still the newest.
type ValidateRequest struct {
	Key    string
	Cached protocol.CachedVersion
}

// Append appends the encoding of r to b.
func (r *ValidateRequest) Append(b []byte) []byte {
	b = wire.AppendString(b, r.Key)
	b = AppendVersion(b, r.Cached.Version)
	b = wire.AppendUvarint(b, r.Cached.Token)
	return wire.AppendUvarint(b, r.Cached.PurgeEpoch)
}

func readValidateRequest(d *wire.Decoder) ValidateRequest {
	return ValidateRequest{Key: d.Text(), Cached: protocol.CachedVersion{Version: ReadVersion(d), Token: d.Uvarint(), PurgeEpoch: d.Uvarint()}}
}

// ReadRequest asks for the stored versions of keys, without a lock. Non-voting disks answer it too.
type ReadRequest struct {
	Keys   []string
	Detail Detail
}

// Append appends the encoding of r to b.
func (r ReadRequest) Append(b []byte) []byte { return append(appendKeys(b, r.Keys), byte(r.Detail)) }

func readReadRequest(d *wire.Decoder) ReadRequest {
	return ReadRequest{Keys: readKeys(d), Detail: Detail(d.Byte())}
}

func appendKeys(b []byte, keys []string) []byte {
	b = wire.AppendInt(b, len(keys))
	for _, key := range keys {
		b = wire.AppendString(b, key)
	}
	return b
}

func readKeys(d *wire.Decoder) []string {
	keys := make([]string, d.Count())
	for index := range keys {
		keys[index] = d.Text()
	}
	return keys
}

// AppendVersion appends the encoding of v to b.
func AppendVersion(b []byte, v disk.Version) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(b, v.Token), v.Sequence)
}

// ReadVersion decodes a value written by AppendVersion.
func ReadVersion(d *wire.Decoder) disk.Version {
	return disk.Version{Token: d.Uvarint(), Sequence: d.Uvarint()}
}

// maxShardSize bounds an inline shard on the wire.
const maxShardSize = 4 << 20

func appendRecord(b []byte, r *disk.Record) []byte {
	b = append(AppendVersion(b, r.Version), byte(r.Flags), r.DataShards)
	return wire.AppendBytes(wire.AppendInt(b, int(r.ShardSize)), r.Header)
}

func readRecord(d *wire.Decoder) disk.Record {
	return disk.Record{
		Version: ReadVersion(d), Flags: disk.Flags(d.Byte()), DataShards: d.Byte(),
		ShardSize: uint32(d.Int(maxShardSize)), Header: d.Bytes(),
	}
}

func appendChanges(b []byte, changes []disk.Change) []byte {
	b = wire.AppendInt(b, len(changes))
	for _, change := range changes {
		b = append(AppendVersion(wire.AppendString(b, change.Key), change.Version), byte(change.Flags))
	}
	return b
}

func readChanges(d *wire.Decoder) (changes []disk.Change) {
	for count := d.Count(); count > 0 && d.Err() == nil; count-- {
		changes = append(changes, disk.Change{Key: d.Text(), Version: ReadVersion(d), Flags: disk.Flags(d.Byte())})
	}
	return changes
}

func appendCursor(b []byte, c disk.Cursor) []byte {
	return wire.AppendUvarint(wire.AppendUint64(b, c.Run), c.Position)
}

func readCursor(d *wire.Decoder) disk.Cursor {
	return disk.Cursor{Run: d.Uint64(), Position: d.Uvarint()}
}
