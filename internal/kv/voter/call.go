package voter

import (
	"errors"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/lock"
	"skerry/internal/storage/disk"
)

// ReplyPrefixCapacity is the buffer size for Call.AppendReplyPrefix.
const ReplyPrefixCapacity = 256

// ListHandlers returns the methods that a Voter serves. A handler either returns an error or is responsible for the reply.
func ListHandlers() map[rpc.Method]func(*Voter, Call, []byte) error {
	return map[rpc.Method]func(*Voter, Call, []byte) error{
		rpc.GrantLock:      (*Voter).handleGrant,
		rpc.GrantPartition: (*Voter).handleGrantPartition,
		rpc.FenceEpoch:     (*Voter).handleFenceEpoch,
		rpc.ExportRecord:   (*Voter).handleExport,
		rpc.ReleaseLock:    (*Voter).handleRelease,
		rpc.WriteRecord:    (*Voter).handleWrite,
		rpc.ImportRow:      (*Voter).handleImportRow,
		rpc.MarkRecord:     (*Voter).handleMark,
		rpc.ValidateRecord: (*Voter).handleValidate,
		rpc.ReadRecords:    (*Voter).handleRead,
		rpc.ScanRecords:    (*Voter).handleScan,
		rpc.RepairRecord:   (*Voter).handleRepair,

		rpc.FenceVersioning:    (*Voter).handleFenceVersioning,
		rpc.ScanFromMemory:     forbidSeeks((*Voter).handleScan),
		rpc.GrantFromMemory:    forbidSeeks((*Voter).handleGrant),
		rpc.ValidateFromMemory: forbidSeeks((*Voter).handleValidate),
	}
}

func forbidSeeks(handler func(*Voter, Call, []byte) error) func(*Voter, Call, []byte) error {
	return func(v *Voter, c Call, body []byte) error {
		c.forbidsSeeks = true
		return handler(v, c, body)
	}
}

// Call is a request that has been routed to a disk.
type Call struct {
	Request *transport.Request
	Set     *quorum.Set
	Digest  uint64
	Epochs  diskset.DiskEpochs // taken before the request is executed
	Sender  int                // position of the sender's disk, or -1
	// forbidsSeeks makes a lookup or a scan return errcode.IndexNotCached instead of seeking.
	forbidsSeeks bool
}

// Reply sends body, or the refusal that corresponds to err. For a one-way message it does nothing.
func (c Call) Reply(body []byte, err error) {
	prefix := c.AppendReplyPrefix(buffer.Get(ReplyPrefixCapacity)[:0], err)
	c.Request.Reply(prefix, body)
	buffer.Put(prefix)
}

// AppendReplyPrefix appends what precedes the body of a reply.
func (c Call) AppendReplyPrefix(b []byte, err error) []byte {
	return c.Set.AppendReplyPrefix(b, c.Digest, c.Epochs, toRefusal(err))
}

func toRefusal(err error) errcode.Code {
	switch {
	case errors.Is(err, disk.ErrFull):
		return errcode.DiskFull
	case errors.Is(err, disk.ErrBusy):
		return errcode.DiskBusy
	}
	return errcode.Classify(err, errcode.DiskFailed)
}

// Serve runs a handler that may block, and replies with its result, which it recycles.
func (v *Voter) Serve(c Call, handler func() ([]byte, error)) {
	v.options.Workers.Go(func() {
		body, err := handler()
		c.Reply(body, err)
		buffer.Put(body)
	})
}

// getTable returns the lock table for a well-formed request from a member of the set.
func (v *Voter) getTable(c Call, d *wire.Decoder, mustVote bool) (*lock.Table, error) {
	if c.Sender < 0 {
		return nil, errcode.Malformed
	}
	return v.getTableForAnySender(d, mustVote)
}

func (v *Voter) getTableForAnySender(d *wire.Decoder, mustVote bool) (*lock.Table, error) {
	table := v.table.Load()
	switch {
	case d.Err() != nil:
		return nil, errcode.Malformed
	case table == nil || mustVote && !v.isVoting.Load():
		return nil, errcode.NotVoting
	}
	return table, nil
}

// CheckRequest refuses a request that d could not decode or that comes from outside the set.
// It also refuses every request before the disk has joined or, if mustVote, before it votes.
func (v *Voter) CheckRequest(c Call, d *wire.Decoder, mustVote bool) error {
	_, err := v.getTable(c, d, mustVote)
	return err
}
