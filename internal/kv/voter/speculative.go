package voter

import (
	"cmp"
	"sync/atomic"
	"time"

	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// baseReadTimeout allows for a few seeks. A slower disk is left to a lock round, which can hedge it.
const baseReadTimeout = 30 * time.Millisecond

// ReadBase returns the revision of key on which a speculative write builds: the newest on this server's
// disk. It returns nil if the disk does not vote, cannot read the key promptly, or that revision is unmarked or versioned.
func (v *Voter) ReadBase(key record.Key, purgeFloor, absenceToken uint64) *record.State {
	if !v.isVoting.Load() || v.purgeEpoch.Load() < purgeFloor {
		return nil
	}
	result := make(chan *record.State, 1)
	v.options.Workers.Go(func() { result <- v.readBase(key.Name, absenceToken) })
	select {
	case base := <-result:
		return base
	case <-time.After(baseReadTimeout):
		return nil
	}
}

func (v *Voter) readBase(key string, absenceToken uint64) *record.State {
	records, err := v.store.Get(key)
	if err != nil {
		return nil
	}
	if len(records) == 0 {
		return record.NewAbsentState(absenceToken)
	}
	newest := records[len(records)-1]
	base, err := record.DecodeState(newest)
	if err != nil || newest.Flags&(revisioned.Marked|revisioned.Versioned) != revisioned.Marked {
		return nil
	}
	return base
}

// baseCheck replies to a speculative write once it is durable and its key has been read. The two overlap.
type baseCheck struct {
	call              Call
	writeErr, readErr error
	hasOtherPartEnded atomic.Bool
}

func (b *baseCheck) endWrite(err error) {
	b.writeErr = err
	b.replyIfComplete()
}

func (b *baseCheck) endRead(err error) {
	b.readErr = err
	b.replyIfComplete()
}

func (b *baseCheck) replyIfComplete() {
	if b.hasOtherPartEnded.Swap(true) {
		b.call.Reply(nil, cmp.Or(b.writeErr, b.readErr))
	}
}

func (v *Voter) startBaseRead(request *message.WriteRequest, check *baseCheck) {
	key, revision := request.Key, request.Record.Revision
	base := protocol.CachedRevision{Revision: request.Base, PurgeEpoch: request.PurgeEpoch}
	read := func() { check.endRead(v.confirmBase(key, revision, base)) }
	if !check.call.Request.ShareTask(read) {
		v.options.Workers.Go(read)
	}
}

// confirmBase applies protocol.ConfirmsBase to a write that the disk has accepted.
func (v *Voter) confirmBase(key string, speculative revisioned.Revision, base protocol.CachedRevision) error {
	if !v.isVoting.Load() {
		return errcode.NotVoting
	}
	records, err := v.store.Get(key)
	if err != nil {
		return err
	}
	if !protocol.ConfirmsBase(records, speculative, base, v.set.View.State().PurgeFloor) {
		return errcode.NewerRevision
	}
	return nil
}
