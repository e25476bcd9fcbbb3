package record

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/replica"
	"skerry/internal/storage/disk"
)

// maxMarkDelay bounds how long a mark waits for the last acknowledgments. A mark
// that names every disk tells them that no peer needs to copy the write.
const maxMarkDelay = time.Second

// commit writes one version to all disks, and later marks it.
type commit struct {
	round   quorum.Round
	state   *keyState
	lock    *heldLock
	version disk.Version
	request []byte
	shards  [][]byte

	mutex     sync.Mutex
	markTimer *time.Timer // set once the version is committed
	isMarked  atomic.Bool
}

func (c *commit) AppendRequest(b []byte, position, _ int) (head, tail []byte) {
	if c.shards != nil {
		tail = c.shards[position]
	}
	return append(b, c.request...), tail
}

func (c *commit) ReadReply(int, *wire.Decoder) {}
func (c *commit) IsComplete(quorum.Mask) bool  { return true }

// commitVersion returns once next is durable on a write quorum and current.
func (k *keyState) commitVersion(held *heldLock, next *snapshot, isRewrite bool) error {
	dataShards := k.set.InlineDataShards()
	request := replica.WriteRequest{Key: k.key.Name, PurgeEpoch: held.purgeEpoch, Record: next.encodeRecord(k.key.Name, dataShards)}
	if isRewrite {
		request.Record.Flags |= disk.Essential
	}
	c := &commit{state: k, lock: held, version: next.Version, request: request.Append(buffer.Get(requestBufferSize)[:0])}
	var backing []byte
	if len(next.Data) > 0 {
		c.shards, backing = k.service.codec.Encode(next.Data, dataShards)
	}
	held.contacted = k.set.AllPositions()
	err := c.round.Run(k.set, quorum.Plan{
		Class: transport.Small, Method: replica.MethodWrite, Initial: k.set.DiskCount, Minimum: k.set.WriteQuorum(), OnReply: c.handleReply,
	}, c).Err
	buffer.Put(backing)
	buffer.Put(c.request)
	c.request, c.shards = nil, nil
	switch {
	case quorum.CountCauses(err, errcode.ScopeClosed) > 0:
		return ErrScopeClosed
	case quorum.CountCauses(err, errcode.DiskFull) > k.set.ParityCount:
		return ErrFull
	case err != nil:
		return fmt.Errorf("write key=%q: %w", k.key.Name, err)
	}
	k.service.counters.commits.Add(1)
	// The version must be current before any mark lets another server read it.
	held.recovered = nil
	k.setCurrent(held, next)
	if previous := held.unmarked.Swap(c); previous != nil {
		previous.sendMark()
	}
	c.mutex.Lock()
	c.markTimer = time.AfterFunc(maxMarkDelay, c.sendMark)
	c.mutex.Unlock()
	c.markIfComplete()
	return nil
}

func (c *commit) handleReply(position int, err error) {
	if errors.Is(err, errcode.Fenced) {
		c.lock.isBroken.Store(true)
	}
	if err == nil && c.isMarked.Load() {
		c.notifyMark(quorum.MaskOf(position)) // the first mark may have overtaken the write
	} else {
		c.markIfComplete()
	}
}

func (c *commit) getMarkTimer() *time.Timer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.markTimer
}

func (c *commit) markIfComplete() {
	if c.getMarkTimer() == nil {
		return
	}
	if _, outstanding := c.round.GetProgress(); outstanding == 0 || outstanding&c.state.set.ResponsivePositions() == 0 {
		c.sendMark()
	}
}

func (c *commit) sendMark() {
	if !c.isMarked.Swap(true) {
		c.getMarkTimer().Stop()
		c.lock.unmarked.CompareAndSwap(c, nil)
		c.notifyMark(c.state.set.AllPositions())
	}
}

func (c *commit) notifyMark(targets quorum.Mask) {
	set := c.state.set
	mark := replica.MarkRequest{Key: c.state.key.Name, Version: c.version}
	mark.Acknowledged, _ = c.round.GetProgress()
	message := mark.Append(set.AppendPrefix(buffer.Get(requestBufferSize)[:0]))
	set.Notify(targets, replica.MethodMark, message, false)
	buffer.Put(message)
}
