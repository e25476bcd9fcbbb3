// Package forward carries a key's requests from a gateway to the key's lock holder.
package forward

import (
	"bytes"
	"fmt"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/clock"
	"skerry/internal/cluster/quorum"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// rpc.Forward takes a Request and returns a Reply.

// Kind selects the operation of a Request.
type Kind uint8

const (
	// Read returns the newest revision.
	Read Kind = iota
	// ReadPredecessor is Read under the write lock.
	ReadPredecessor
	// Prepare takes the write lock and returns its token.
	Prepare
	// Write applies Request.Write.
	Write
	// Resolve decides whether an unanswered Write was applied.
	Resolve
	// Rewrite commits the newest revision again under a new token.
	Rewrite
	// Flush commits a head again if it has entries, which stores them as rows.
	Flush
)

// Identity tells a holder which write this is, and which earlier ones of its gateway
// have ended, so that request lists stay short.
type Identity struct {
	protocol.RequestID
	OldestPending      uint64
	OldestPendingOfKey uint64
}

// Request is one operation on a key.
type Request struct {
	Kind Kind
	Key  record.Key
	// IsForced means that other holders have failed, so this one must not decline.
	IsForced bool
	// RelayTargets are the holders that the gateway would prefer if they responded to it.
	RelayTargets diskset.Mask

	// These fields belong to Read and Rewrite.
	WithData       bool
	CachedRevision revisioned.Revision // the gateway has this revision's Data
	// SilentHolder, unless it is empty, makes a Read the hedge of one that was sent to this position.
	SilentHolder diskset.Mask

	// WithHead asks for Value.Head.
	WithHead bool
	// VersionID, unless it is zero, selects the version that a Read returns. A Rewrite stores its row again if it is current.
	VersionID record.VersionID

	// Known belongs to Rewrite. It spares the holder a read if that revision is the newest.
	Known record.KnownData

	// These fields belong to Write and Resolve.
	Identity Identity
	Ticket   protocol.Ticket

	// These fields belong to Write.
	Write *record.Write
	// ExpiresAt is a time of the stall.Monitor of the server that has this value.
	ExpiresAt time.Duration
	// Predecessor, if set, is the only revision that the write may replace.
	Predecessor *protocol.Predecessor
	// MinAge, if set, is a lower bound of the time since the client began the write.
	MinAge *time.Duration
}

// These flags announce the optional fields of a Write request.
const (
	predecessorFlag = 1 << iota
	minAgeFlag
	versionsFlag
)

// These flags share a byte. A release that knows only the first takes any other for it.
const (
	withDataFlag = 1 << iota
	withHeadFlag
	versionIDFlag
)

func (r *Request) appendReadOptions(b []byte) []byte {
	var flags byte
	for flag, isSet := range [...]bool{r.WithData, r.WithHead, !r.VersionID.IsZero()} {
		if isSet {
			flags |= 1 << flag
		}
	}
	if b = append(b, flags); flags&versionIDFlag != 0 {
		b = message.AppendRevision(b, r.VersionID)
	}
	return b
}

func (r *Request) readReadOptions(d *wire.Decoder) {
	flags := d.Byte()
	r.WithData, r.WithHead = flags&withDataFlag != 0, flags&withHeadFlag != 0
	if flags&versionIDFlag != 0 {
		r.VersionID = message.ReadRevision(d)
	}
}

// encode appends the request to b, except for the Data of a write, which follows it.
func (r *Request) encode(b []byte, expiry clock.PeerTime) (head, data []byte) {
	b = append(b, byte(r.Kind))
	b = wire.AppendString(b, r.Key.Name)
	b = r.RelayTargets.Append(b)
	b = wire.AppendBool(b, r.IsForced)
	b = r.appendReadOptions(b)
	b = message.AppendRevision(b, r.CachedRevision)
	b = r.SilentHolder.Append(b)
	if r.Kind == Write || r.Kind == Resolve {
		b = wire.AppendUvarint(b, r.Ticket.MinToken)
		b = wire.AppendUvarint(b, r.Ticket.MaxToken)
		b = record.AppendRequestID(b, r.Identity.RequestID)
		b = wire.AppendUvarint(b, r.Identity.OldestPending)
		b = wire.AppendUvarint(b, r.Identity.OldestPendingOfKey)
	}
	if r.Kind == Rewrite {
		b = message.AppendRevision(b, r.Known.Revision)
		return wire.AppendInt(b, len(r.Known.Data)), r.Known.Data
	}
	if r.Kind != Write {
		return b, nil
	}
	b = expiry.Append(b)
	flagsIndex := len(b)
	b = append(b, 0)
	if r.Predecessor != nil {
		b[flagsIndex] |= predecessorFlag
		b = message.AppendRevision(b, r.Predecessor.Revision)
		b = wire.AppendUvarint(b, r.Predecessor.Token)
	}
	if r.MinAge != nil {
		b[flagsIndex] |= minAgeFlag
		b = wire.AppendUvarint(b, uint64(*r.MinAge))
	}
	if hasVersionFields(r.Write) {
		b[flagsIndex] |= versionsFlag
		b = appendVersionFields(b, r.Write)
	}
	return appendWriteHead(b, r.Write), r.Write.Data
}

func appendWriteHead(b []byte, w *record.Write) []byte {
	b = wire.AppendBool(b, w.Delete)
	b = wire.AppendBool(b, w.HasExtents)
	b = wire.AppendBool(b, w.KeepModTime)
	b = wire.AppendBool(b, w.SkipsAbsentKey)
	b = wire.AppendBool(b, w.ResetsScope)
	b = wire.AppendString(b, w.Condition.IfMatch)
	b = wire.AppendString(b, w.Condition.IfNoneMatch)
	b = message.AppendRevision(b, w.Condition.IfRevision)
	b = wire.AppendString(b, w.ETag)
	b = wire.AppendBytes(b, w.Meta)
	return wire.AppendInt(b, len(w.Data))
}

func readWrite(d *wire.Decoder, flags byte) *record.Write {
	w := &record.Write{}
	if flags&versionsFlag != 0 {
		readVersionFields(d, w)
	}
	w.Delete = d.Bool()
	w.HasExtents = d.Bool()
	w.KeepModTime = d.Bool()
	w.SkipsAbsentKey = d.Bool()
	w.ResetsScope = d.Bool()
	w.Condition.IfMatch = d.Text()
	w.Condition.IfNoneMatch = d.Text()
	w.Condition.IfRevision = message.ReadRevision(d)
	w.ETag = d.Text()
	w.Meta = bytes.Clone(d.Bytes())
	w.Data = append([]byte(nil), d.Bytes()...)
	return w
}

// DecodeRequest decodes the payload of rpc.Forward. The result does not alias it.
func DecodeRequest(payload []byte, sets *quorum.Sets) (Request, error) {
	d := wire.NewDecoder(payload)
	set, _, err := quorum.ReadPrefix(d, sets)
	if err != nil {
		return Request{}, err
	}
	r, expiry := readRequest(d)
	r.Key.Set = set.Index
	r.ExpiresAt = set.Transport.Clock().ConvertFromPeerTime(expiry)
	return r, d.Err()
}

func readRequest(d *wire.Decoder) (r Request, expiry clock.PeerTime) {
	r.Kind = Kind(d.Int(int(Flush)))
	r.Key.Name = d.Text()
	r.RelayTargets = diskset.ReadMask(d)
	r.IsForced = d.Bool()
	r.readReadOptions(d)
	r.CachedRevision = message.ReadRevision(d)
	r.SilentHolder = diskset.ReadMask(d)
	if r.Kind == Write || r.Kind == Resolve {
		r.Ticket.MinToken = d.Uvarint()
		r.Ticket.MaxToken = d.Uvarint()
		r.Identity.RequestID = record.ReadRequestID(d)
		r.Identity.OldestPending = d.Uvarint()
		r.Identity.OldestPendingOfKey = d.Uvarint()
	}
	if r.Kind == Rewrite && d.Len() > 0 {
		r.Known = record.KnownData{Revision: message.ReadRevision(d), Data: append([]byte(nil), d.Bytes()...)}
	}
	if r.Kind != Write {
		return r, expiry
	}
	expiry = clock.ReadPeerTime(d)
	flags := d.Byte()
	if flags&predecessorFlag != 0 {
		r.Predecessor = &protocol.Predecessor{Revision: message.ReadRevision(d), Token: d.Uvarint()}
	}
	if flags&minAgeFlag != 0 {
		r.MinAge = new(time.Duration(d.Uvarint()))
	}
	r.Write = readWrite(d, flags)
	return r, expiry
}

// Reply answers a Request.
type Reply struct {
	Err error
	// Outcome is the effect of a Write, or of the write that a successful Resolve examined.
	Outcome protocol.Outcome

	// These fields let the gateway choose its next ticket.
	Token            uint64 // of the holder's write lock, or 0
	HighestToken     uint64 // in the set
	AbsenceToken     uint64 // see protocol.ComputeAbsenceToken
	FirstListedToken uint64 // of the key's request list

	// ImportedAt is set only for a key without a record. It is the topology.Set.ImportedAt of the holder's layout.
	ImportedAt int64

	// Value has no Data unless it was requested, and then no StartTime. It is a tombstone together with record.ErrNotFound.
	Value record.Value
	// Result belongs to a write that has applied.
	Result record.Result
}

// Encode appends the reply to b with state, which may be nil, in place of Value. data follows it.
func (r *Reply) Encode(b []byte, state *record.State, withHead bool, data []byte) []byte {
	code := errcode.Classify(r.Err, errcode.SetUnavailable)
	b = append(b, byte(code), byte(r.Outcome))
	cause := ""
	if code == errcode.SetUnavailable {
		cause = r.Err.Error()
	}
	b = wire.AppendString(b, cause)
	b = wire.AppendUvarint(b, r.Token)
	b = wire.AppendUvarint(b, r.HighestToken)
	b = wire.AppendUvarint(b, r.AbsenceToken)
	b = wire.AppendUvarint(b, r.FirstListedToken)
	hasValue := state != nil && !state.Revision.IsZero()
	b = wire.AppendBool(b, hasValue)
	if !hasValue && r.ImportedAt != 0 {
		b = wire.AppendUvarint(b, uint64(r.ImportedAt))
	}
	if !hasValue {
		return b
	}
	b = message.AppendRevision(b, state.Revision)
	flags := state.Flags()
	b = append(append(b, byte(flags)), state.EncodedValue...)
	if flags&revisioned.Versioned != 0 {
		b = r.appendVersionFields(b, state, withHead)
	}
	b = wire.AppendInt(b, len(data))
	if len(data) == 0 && !state.StartTime.IsZero() {
		b = record.AppendStartTime(b, state.StartTime)
	}
	return b
}

func decodeReply(payload []byte) Reply {
	d := wire.NewDecoder(payload)
	var r Reply
	r.Err = errcode.Code(d.Byte()).Err()
	r.Outcome = protocol.Outcome(d.Int(int(protocol.Unknown)))
	if cause := d.Text(); cause != "" {
		r.Err = unavailableError(cause)
	}
	r.Token = d.Uvarint()
	r.HighestToken = d.Uvarint()
	r.AbsenceToken = d.Uvarint()
	r.FirstListedToken = d.Uvarint()
	if d.Bool() {
		revision := message.ReadRevision(d)
		flags := revisioned.Flags(d.Byte())
		r.Value = record.ReadValue(d, revision, flags)
		if flags&revisioned.Versioned != 0 {
			r.readVersionFields(d)
		}
		r.Value.Meta = bytes.Clone(r.Value.Meta)
		r.Value.Data = append([]byte(nil), d.Bytes()...)
		r.Value.StartTime = record.ReadStartTime(d)
	} else if d.Len() > 0 {
		r.ImportedAt = int64(d.Uvarint())
	}
	if d.Err() != nil {
		return newLostReply(d.Err())
	}
	return r
}

// unavailableError is a holder's text for record.ErrUnavailable.
type unavailableError string

func (e unavailableError) Error() string { return string(e) }
func (e unavailableError) Unwrap() error { return record.ErrUnavailable }

// newLostReply stands for a reply that did not arrive.
func newLostReply(cause error) Reply {
	return Reply{Err: fmt.Errorf("%w: %v", record.ErrUnavailable, cause), Outcome: protocol.Unknown}
}
