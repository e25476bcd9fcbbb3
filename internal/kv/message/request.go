package message

import (
	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/protocol"
)

// Detail selects how much of a key's state a reply carries.
type Detail uint8

// Each Detail includes the one before it.
const (
	DetailNone Detail = iota
	DetailRevisions
	DetailShards
	// DetailBodies returns all data shards of a revision whose body the disk stores.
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

// ReadGrantRequest decodes a value written by GrantRequest.Append.
func ReadGrantRequest(d *wire.Decoder) (r GrantRequest) {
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

// Append appends the encoding of r to b.
func (r Revocation) Append(b []byte) []byte {
	b = wire.AppendUint64(wire.AppendString(b, r.Key), r.Requester.StartTime)
	return wire.AppendInt(b, r.Requester.Position)
}

// ReadRevocation decodes the body of an rpc.RevokeLock message.
func ReadRevocation(d *wire.Decoder) Revocation {
	return Revocation{Key: d.Text(), Requester: lock.Priority{StartTime: d.Uint64(), Position: d.Int(diskset.MaxDiskCount - 1)}}
}

// WriteRequest stores a new revision under the token of its write lock.
type WriteRequest struct {
	Key        string
	Scope      string // must be open to accept a live revision; "" for none
	PurgeEpoch uint64 // of the lock
	Process    uint64 // of the holder
	Record     revisioned.Record

	// If Record is speculative, the disks in BaseReaders must confirm that it continues Base.
	Base        revisioned.Revision
	BaseReaders diskset.Mask
}

// Append appends the encoding of r to b.
func (r *WriteRequest) Append(b []byte) []byte {
	b = wire.AppendString(b, r.Key)
	b = wire.AppendString(b, r.Scope)
	b = wire.AppendUvarint(b, r.PurgeEpoch)
	b = wire.AppendUint64(b, r.Process)
	b = appendRecord(b, &r.Record)
	if protocol.IsSpeculative(r.Record.Revision) {
		b = AppendRevision(b, r.Base)
		b = r.BaseReaders.Append(b)
	}
	return b
}

// AppendPayloadHead announces size bytes, which are the disk's shard or, if isBody, all data shards.
func AppendPayloadHead(b []byte, isBody bool, size int) []byte {
	return wire.AppendInt(wire.AppendBool(b, isBody), size)
}

// ReadWriteRequest decodes a value written by WriteRequest.Append.
func ReadWriteRequest(d *wire.Decoder) (r WriteRequest) {
	r.Key = d.Text()
	r.Scope = d.Text()
	r.PurgeEpoch = d.Uvarint()
	r.Process = d.Uint64()
	r.Record = readRecord(d)
	if protocol.IsSpeculative(r.Record.Revision) {
		r.Base = ReadRevision(d)
		r.BaseReaders = diskset.ReadMask(d)
	}
	return r
}

// MarkSubject selects what a MarkRequest is about.
type MarkSubject uint8

// A later revision supersedes one that a disk has missed, but not its rows. So a mark is about them only once the disks have replied.
const (
	MarksRevision MarkSubject = iota
	MarksRevisionAndRows
	// MarksOnlyRows does not say that the revision is committed.
	MarksOnlyRows
)

// MarkRequest announces that a revision is committed.
type MarkRequest struct {
	Subject      MarkSubject
	Key          string
	Revision     revisioned.Revision
	Acknowledged diskset.Mask // disks known to hold the revision durably
}

// Append appends the encoding of r to b.
func (r MarkRequest) Append(b []byte) []byte {
	b = r.Acknowledged.Append(AppendRevision(wire.AppendString(b, r.Key), r.Revision))
	if r.Subject != MarksRevision {
		b = append(b, byte(r.Subject))
	}
	return b
}

// ReadMarkRequest decodes a value written by MarkRequest.Append.
func ReadMarkRequest(d *wire.Decoder) MarkRequest {
	r := MarkRequest{Key: d.Text(), Revision: ReadRevision(d), Acknowledged: diskset.ReadMask(d)}
	if d.Len() > 0 {
		r.Subject = MarkSubject(d.Int(int(MarksOnlyRows)))
	}
	return r
}

// ValidateRequest asks whether a holder's cached revision is still the newest.
type ValidateRequest struct {
	Key    string
	Cached protocol.CachedRevision
}

// Append appends the encoding of r to b.
func (r *ValidateRequest) Append(b []byte) []byte {
	b = wire.AppendString(b, r.Key)
	b = AppendRevision(b, r.Cached.Revision)
	b = wire.AppendUvarint(b, r.Cached.Token)
	return wire.AppendUvarint(b, r.Cached.PurgeEpoch)
}

// ReadValidateRequest decodes a value written by ValidateRequest.Append.
func ReadValidateRequest(d *wire.Decoder) ValidateRequest {
	return ValidateRequest{Key: d.Text(), Cached: protocol.CachedRevision{Revision: ReadRevision(d), Token: d.Uvarint(), PurgeEpoch: d.Uvarint()}}
}

// ReadRequest asks for the stored revisions of keys, without a lock. Non-voting disks answer it too.
type ReadRequest struct {
	Keys   []string
	Detail Detail
}

// Append appends the encoding of r to b.
func (r ReadRequest) Append(b []byte) []byte { return append(appendKeys(b, r.Keys), byte(r.Detail)) }

// ReadReadRequest decodes a value written by ReadRequest.Append.
func ReadReadRequest(d *wire.Decoder) ReadRequest {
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

// PartitionRequest asks for the lock on the range of the sender's position.
type PartitionRequest struct {
	Process               uint64
	FirstToken, LastToken uint64
}

// Append appends the encoding of r to b.
func (r PartitionRequest) Append(b []byte) []byte {
	b = wire.AppendUint64(b, r.Process)
	b = wire.AppendUvarint(b, r.FirstToken)
	return wire.AppendUvarint(b, r.LastToken)
}

// ReadPartitionRequest decodes a value written by PartitionRequest.Append.
func ReadPartitionRequest(d *wire.Decoder) PartitionRequest {
	return PartitionRequest{Process: d.Uint64(), FirstToken: d.Uvarint(), LastToken: d.Uvarint()}
}

// ExportRequest asks a disk of a move's source for the revisions of a key.
type ExportRequest struct {
	Key        string
	MoveNumber uint64
	Detail     Detail
}

// Append appends the encoding of r to b.
func (r ExportRequest) Append(b []byte) []byte {
	b = wire.AppendString(b, r.Key)
	b = wire.AppendUvarint(b, r.MoveNumber)
	return append(b, byte(r.Detail))
}

// ReadExportRequest decodes a value written by ExportRequest.Append.
func ReadExportRequest(d *wire.Decoder) ExportRequest {
	return ExportRequest{Key: d.Text(), MoveNumber: d.Uvarint(), Detail: Detail(d.Byte())}
}
