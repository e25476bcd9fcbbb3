package holder

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// maxMarkDelay bounds how long a mark waits for the last acknowledgments. A mark
// that names every disk tells them that no peer needs to copy the write.
const maxMarkDelay = time.Second

// A body above maxLocalBodySize probably belongs to a hot key, and its copies would saturate the holder's disk. A cold read restores it.
const maxLocalBodySize = 128 << 10

// commit writes one revision to all disks, answers its batch, and later marks the revision.
type commit struct {
	round        quorum.Round
	key          *keyState
	lock         *heldLock
	state        *record.State
	batch        []*operation
	appliedCount int
	// V of baseReaders must confirm the base of a speculative revision.
	base        revisioned.Revision
	baseReaders diskset.Mask
	// deferred is submitted again when the commit ends. The key's mutex guards it until then.
	deferred []*operation

	// These fields are valid only while the requests are being sent.
	request   []byte
	shards    [][]byte
	trailer   *message.TrailerEncoder // nil if the disks assume the right one
	localBody []byte                  // all data shards, if this server's disk stores them instead of its own

	markTimer       atomic.Pointer[time.Timer] // set once the revision is current
	isMarked        atomic.Bool
	hasUnmarkedRows atomic.Bool
}

// startCommit writes next under the lock's token, and does not wait for the disks.
// Without applied writes it is a rewrite.
func (k *keyState) startCommit(held *heldLock, next *record.State, batch []*operation, appliedCount int) {
	if held.token == 0 || !next.HasData() {
		panic(fmt.Sprintf("commit of key=%q with token=%d hasData=%v", k.key.Name, held.token, next.HasData()))
	}
	c := &commit{
		key: k, lock: held, state: next, batch: batch, appliedCount: appliedCount, baseReaders: held.baseReaders,
	}
	if isSpeculative := c.baseReaders != 0; isSpeculative {
		c.base = held.latest.Revision
		held.baseReaders = 0
	} else {
		held.sequence++
	}
	next.Revision = revisioned.Revision{Token: held.token, Sequence: held.sequence}
	if next.ModTime.IsZero() {
		next.ModTime = k.set.Now()
	}
	var rows []record.Row
	if next.Head != nil {
		rows = next.TakeRows(k.key.Name, k.findBase(held))
	}
	held.latest = next
	held.needsRewrite = false
	held.contacted = k.set.AllPositions()
	if len(next.Requests.IDs) >= maxListedRequests {
		held.isBroken.Store(true)
	}
	k.mutex.Lock()
	k.commits = append(k.commits, c)
	k.mutex.Unlock()
	c.sendWrites(rows)
}

func (c *commit) sendWrites(rows []record.Row) {
	k := c.key
	dataShards := k.set.InlineDataShards()
	request := message.WriteRequest{
		Key: k.key.Name, Scope: k.key.Scope(), PurgeEpoch: c.lock.purgeEpoch, Record: c.state.Encode(k.key.Name, dataShards),
		Process: k.holder.locks.BootID(), Base: c.base, BaseReaders: c.baseReaders,
	}
	isRewrite := c.appliedCount == 0 // Reads depend on it, also on full disks.
	if isRewrite || !slices.ContainsFunc(c.batch, (*operation).needsFreeSpace) {
		request.Record.Flags |= revisioned.Essential
	}
	c.request = request.Append(buffer.Get(forward.HeadBufferSize)[:0])
	defer buffer.Put(c.request)
	c.hasUnmarkedRows.Store(len(rows) > 0)
	c.trailer = c.newTrailer(rows, request.Scope != "")
	defer c.trailer.Release()
	if data := c.state.JoinData(); len(data) > 0 {
		var backing []byte
		c.shards, backing = k.holder.codec.Encode(data, dataShards)
		defer buffer.Put(backing)
		if c.state.DataSize <= maxLocalBodySize && k.holder.replicas.KeepsBody(k.key) {
			c.localBody = backing[:dataShards*len(c.shards[0])]
		}
	}
	c.startRound(quorum.Plan{
		Class: transport.Small, Method: rpc.WriteRecord, Initial: k.set.DiskCount, Minimum: k.set.WriteQuorum(), OnReply: c.handleReply,
		Fatal: errcode.NewerRevision, FailsOnSilence: !slices.ContainsFunc(c.batch, (*operation).isForced),
	})
	c.request, c.shards, c.localBody, c.trailer = nil, nil, nil, nil
}

func (c *commit) AppendRequest(b []byte, position, _ int) (head, tail []byte) {
	isBody := c.localBody != nil && position == c.key.set.Position
	if isBody {
		tail = c.localBody
	} else if c.shards != nil {
		tail = c.shards[position]
	}
	head = message.AppendPayloadHead(append(b, c.request...), isBody, len(tail))
	if c.trailer != nil {
		return c.trailer.Append(append(head, tail...), position), nil
	}
	return head, tail
}

func (c *commit) ReadReply(int, *wire.Decoder) {}

func (c *commit) IsComplete(accepted diskset.Mask) bool {
	return c.baseReaders == 0 || (accepted&c.baseReaders).Count() >= c.key.set.ValidationQuorum()
}

func (c *commit) finish(result quorum.Result) {
	if result.Err == nil {
		c.succeed()
	} else if c.removeFailed() {
		c.fail(result.Err)
	}
}

// succeed also completes the earlier commits in flight, whose writes this revision contains.
func (c *commit) succeed() {
	k := c.key
	covered, unmarked := c.makeCurrent()
	if len(covered) == 0 {
		return
	}
	for _, ended := range covered {
		k.holder.counters.commits.Add(1)
		k.holder.counters.committedWrites.Add(uint64(ended.appliedCount))
		k.answerOperations(ended.lock, ended.state, ended.batch)
		ended.resubmitDeferred()
	}
	k.chargeCache(c.state)
	k.scheduleFlush(c.state)
	if unmarked != nil {
		unmarked.sendMark() // bounds the revisions that a disk keeps of a busy key
	}
	c.markIfComplete()
}

// makeCurrent removes and returns the commits up to c, and the previous commit if its mark is due.
// It returns none if a later revision has committed first, so the current revision never decreases.
func (c *commit) makeCurrent() (covered []*commit, unmarked *commit) {
	k := c.key
	k.mutex.Lock()
	defer k.mutex.Unlock()
	end := slices.Index(k.commits, c) + 1
	if end == 0 {
		return nil, nil
	}
	covered = k.commits[:end]
	k.commits = append([]*commit(nil), k.commits[end:]...)
	k.commitEnded.Signal()
	unmarked = c.lock.lastCommit
	c.lock.lastCommit = c
	// The revision must be current before any mark lets another server read it.
	c.lock.current = c.state
	c.markTimer.Store(time.AfterFunc(maxMarkDelay, c.sendMark))
	return covered, unmarked
}

// removeFailed reports false if a later revision has committed the writes of c.
func (c *commit) removeFailed() bool {
	k := c.key
	k.mutex.Lock()
	defer k.mutex.Unlock()
	index := slices.Index(k.commits, c)
	if index < 0 {
		return false
	}
	c.lock.isBroken.Store(true)
	k.commits = slices.Delete(k.commits, index, index+1)
	k.commitEnded.Signal()
	return true
}

// fail leaves the writes to be resolved: some disks may have the revision, and a later one contains it.
func (c *commit) fail(cause error) {
	k := c.key
	for _, op := range c.batch {
		reply := k.newReply(c.lock, wrapUnavailable(fmt.Errorf("write key=%q: %w", k.key.Name, cause)))
		isApplied := op.Kind == forward.Write && op.conditionErr == nil
		if isApplied {
			reply.Outcome = protocol.Unknown
		}
		// A full disk or a closed scope may concern only another operation of the batch.
		isCause := len(c.batch) == 1 || isApplied && !op.isDeletion()
		switch {
		case isCause && isApplied && quorum.CountCauses(cause, errcode.DiskFull) > k.set.ParityCount:
			reply.Err = record.ErrFull // The outcome is unknown, so the client does not get this error.
		case op.dependsOnVersioning() && quorum.CountCauses(cause, errcode.VersioningOutdated) > 0:
			reply.Err = record.ErrVersioningOutdated
		case isCause && quorum.CountCauses(cause, errcode.ScopeClosed) > 0:
			reply.Err = record.ErrScopeClosed // The caller reads the bucket, and opens the scope again if it exists.
		}
		op.answer(reply, nil)
	}
	c.resubmitDeferred()
}

func (c *commit) resubmitDeferred() {
	for _, op := range c.deferred {
		c.key.submit(op)
	}
}

func (c *commit) handleReply(position int, err error) {
	if errors.Is(err, errcode.Fenced) {
		c.lock.isBroken.Store(true)
	}
	if errors.Is(err, errcode.DiskFull) {
		c.key.set.Health[position].RecordFull() // Its report may be on the way.
	}
	if err == nil && c.isMarked.Load() {
		c.notifyMark(diskset.MaskOf(position), message.MarksRevision) // the first mark may have overtaken the write
	} else {
		c.markIfComplete()
	}
	if c.takeRowMark() {
		c.notifyMark(c.key.set.AllPositions(), message.MarksOnlyRows)
	}
}

func (c *commit) hasAllReplies() bool {
	_, outstanding := c.round.GetProgress()
	return outstanding == 0 || outstanding&c.key.set.ResponsivePositions() == 0
}

// takeRowMark reports true once, when the disks that have the rows of c are known.
func (c *commit) takeRowMark() bool {
	return c.hasUnmarkedRows.Load() && c.hasAllReplies() && c.hasUnmarkedRows.Swap(false)
}

func (c *commit) markIfComplete() {
	if c.markTimer.Load() != nil && c.hasAllReplies() {
		c.sendMark()
	}
}

func (c *commit) sendMark() {
	if c.isMarked.Swap(true) {
		return
	}
	subject := message.MarksRevision
	if c.takeRowMark() {
		subject = message.MarksRevisionAndRows
	}
	c.notifyMark(c.key.set.AllPositions(), subject)
	c.key.mutex.Lock()
	defer c.key.mutex.Unlock()
	c.markTimer.Load().Stop()
	if c.lock.lastCommit == c {
		c.lock.lastCommit = nil
	}
}

func (c *commit) notifyMark(targets diskset.Mask, subject message.MarkSubject) {
	set := c.key.set
	mark := message.MarkRequest{Subject: subject, Key: c.key.key.Name, Revision: c.state.Revision}
	mark.Acknowledged, _ = c.round.GetProgress()
	encoded := mark.Append(set.AppendPrefix(buffer.Get(forward.HeadBufferSize)[:0]))
	set.Notify(targets, rpc.MarkRecord, encoded, false)
	buffer.Put(encoded)
}
