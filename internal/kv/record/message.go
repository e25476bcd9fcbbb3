package record

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/kv/replica"
	"skerry/internal/storage/disk"
)

// methodForward carries a request from a gateway to a key's holder.
const methodForward transport.Method = 40

type operationKind uint8

const (
	readOperation    operationKind = iota
	prepareOperation               // take the write lock and return a ticket
	writeOperation
	settleOperation  // decide whether an unanswered write was applied
	rewriteOperation // rewrite the record under a new token
)

// ticket lets a gateway authorize a write under one token, for a limited time.
//
// Without a token it authorizes a creation: the write applies only to a key that
// has no record, not even a tombstone, and only before the next purge. That cannot
// replace newer data, so a new key needs no round trip for its ticket.
type ticket struct {
	token      uint64
	issuedAt   time.Duration // since the start of the holder's process
	purgeEpoch uint64
}

func (t ticket) append(b []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(b, t.token), uint64(t.issuedAt)), t.purgeEpoch)
}

func readTicket(d *wire.Decoder) ticket {
	return ticket{d.Uvarint(), time.Duration(d.Uvarint()), d.Uvarint()}
}

type request struct {
	kind     operationKind
	key      Key
	isForced bool // other holders have failed, so this one must not decline
	// relayTargets are the holders that the gateway would prefer if they responded to it.
	relayTargets quorum.Mask

	withData       bool         // read, rewrite
	cachedVersion  disk.Version // read: the gateway has this version's Data
	identity       writeIdentity
	ticket         ticket // write, settle
	write          *Write
	ticketLifetime time.Duration // write
	predecessor    *disk.Version // write: if set, the only version that it may replace
}

// encode appends the request to b, except for the Data of a write, which follows it.
func (r *request) encode(b []byte) (head, data []byte) {
	b = wire.AppendString(wire.AppendInt(append(b, byte(r.kind)), r.key.Set), r.key.Name)
	b = r.relayTargets.Append(b)
	b = replica.AppendVersion(wire.AppendBool(wire.AppendBool(b, r.isForced), r.withData), r.cachedVersion)
	if r.kind == writeOperation || r.kind == settleOperation {
		b = wire.AppendUvarint(r.identity.append(r.ticket.append(b)), r.identity.oldestPending)
		b = wire.AppendUvarint(b, r.identity.oldestPendingOfKey)
	}
	if r.kind != writeOperation {
		return b, nil
	}
	b = wire.AppendUvarint(b, uint64(r.ticketLifetime))
	b = wire.AppendBool(b, r.predecessor != nil)
	if r.predecessor != nil {
		b = replica.AppendVersion(b, *r.predecessor)
	}
	w := r.write
	b = wire.AppendBool(wire.AppendBool(wire.AppendBool(b, w.Delete), w.HasExtents), w.KeepModTime)
	b = wire.AppendString(wire.AppendString(b, w.Condition.IfMatch), w.Condition.IfNoneMatch)
	b = wire.AppendString(replica.AppendVersion(b, w.Condition.IfVersion), w.ETag)
	return wire.AppendBytes(b, w.Meta), w.Data
}

func decodeRequest(payload []byte, setCount int) (request, error) {
	d := wire.NewDecoder(payload)
	r := request{
		kind: operationKind(d.Int(int(rewriteOperation))), key: Key{d.Int(setCount - 1), d.Text()},
		relayTargets: quorum.ReadMask(d), isForced: d.Bool(), withData: d.Bool(), cachedVersion: replica.ReadVersion(d),
	}
	if r.kind == writeOperation || r.kind == settleOperation {
		r.ticket, r.identity = readTicket(d), writeIdentity{readRequestID(d), d.Uvarint(), d.Uvarint()}
	}
	if r.kind == writeOperation {
		r.ticketLifetime = time.Duration(d.Uvarint())
		if d.Bool() {
			r.predecessor = new(replica.ReadVersion(d))
		}
		r.write = &Write{
			Delete: d.Bool(), HasExtents: d.Bool(), KeepModTime: d.Bool(),
			Condition: Condition{d.Text(), d.Text(), replica.ReadVersion(d)},
			ETag:      d.Text(), Meta: bytes.Clone(d.Bytes()), Data: append([]byte(nil), d.Rest()...),
		}
	}
	return r, d.Err()
}

var (
	errDeclined       = errors.New("holder is draining or reaches too few disks")
	errNotAuthorized  = errors.New("write was not applied because its ticket is no longer valid")
	errReplaced       = errors.New("write was not applied because its predecessor was replaced")
	errNotApplied     = errors.New("write was not applied")
	errUnknownOutcome = errors.New("record no longer lists the requests of the write's token")
)

// replyErrors maps the first byte of a reply to its error. The order is part of the wire format.
var replyErrors = [...]error{
	nil, ErrNotFound, ErrPreconditionFailed, ErrScopeClosed, ErrOverloaded, ErrFull,
	errDeclined, errNotAuthorized, errNotApplied, errUnknownOutcome, errReplaced, ErrUnavailable,
}

type reply struct {
	err          error
	mayBeApplied bool // a write failed after it may have reached a disk
	ticket       ticket
	value        Value  // only ModTime for a write
	encoded      []byte // set instead of the other fields for a relay
}

// isVersionKnown reports whether the reply to a read has the key's version, which may be a tombstone or zero.
func (r *reply) isVersionKnown() bool { return r.err == nil || errors.Is(r.err, ErrNotFound) }

// appendReplyHead encodes a reply up to its value. An error outside replyErrors becomes ErrUnavailable.
func appendReplyHead(b []byte, r reply) []byte {
	code := slices.IndexFunc(replyErrors[:], func(known error) bool { return errors.Is(r.err, known) })
	cause := ""
	if code < 0 {
		code, cause = len(replyErrors)-1, r.err.Error()
	}
	return r.ticket.append(wire.AppendBool(wire.AppendString(wire.AppendInt(b, code), cause), r.mayBeApplied))
}

func decodeReply(payload []byte) reply {
	d := wire.NewDecoder(payload)
	r := reply{err: replyErrors[d.Int(len(replyErrors)-1)]}
	if cause := d.Text(); cause != "" && r.err == nil {
		d.Fail()
	} else if cause != "" {
		r.err = fmt.Errorf("%w: %s", r.err, cause)
	}
	if r.mayBeApplied, r.ticket = d.Bool(), readTicket(d); d.Len() > 0 {
		r.value = readValue(d, replica.ReadVersion(d), disk.Flags(d.Byte()))
		r.value.Meta, r.value.Data = bytes.Clone(r.value.Meta), append([]byte(nil), d.Rest()...)
	}
	if d.Err() != nil {
		return reply{err: fmt.Errorf("%w: %w", ErrUnavailable, d.Err()), mayBeApplied: true}
	}
	return r
}
