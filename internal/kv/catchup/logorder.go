package catchup

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/catchup/catchuppb"
)

// A blank disk first copies keys in the order of one peer's log. All disks received their shards in
// about that order, so the sources read sequentially. This is only an optimization: the pass in key
// order that follows copies whatever it missed. Any peer's log will do, and so will none.
const (
	// maxLogPagesPerStep bounds the memory of one step.
	maxLogPagesPerStep = 256
	// logStepDuration is how long the next poll waits. The batches in flight drain before each poll,
	// and the pacer ignores the disks' reports once they are 5 s old.
	logStepDuration = 3 * time.Second
	// prefetchedLogPageCount lets the reads of the log overlap the waits for the pacer.
	prefetchedLogPageCount = 2
	// A peer is abandoned after logAttemptCount failed or late reads of one page. One failure is
	// tolerated, because the next peer's log must be read from its start.
	logAttemptCount = 2
	logPageTimeout  = 3 * time.Second
)

// selectLogPeer keeps the pass's peer if it is usable, and otherwise restarts in the next usable one's log.
func (f *Follower) selectLogPeer() (found bool) {
	pass := &f.comparison
	usable := f.votingPeers &^ f.failedLogPeers
	for usable != 0 && !usable.Has(pass.logPeer) {
		pass.logPeer = (pass.logPeer + 1) % f.set.DiskCount
		pass.logPosition = 0
	}
	return usable != 0
}

// copyInLogOrder copies the keys of some pages of a peer's log, except those that this disk holds.
func (f *Follower) copyInLogOrder(ctx context.Context) error {
	pass := &f.comparison
	if !f.selectLogPeer() {
		pass.isInLogOrder = false
		return nil
	}
	pages := make(chan *catchuppb.ScanLogReply, prefetchedLogPageCount)
	var reader errgroup.Group
	reader.Go(func() error {
		defer close(pages)
		return f.readLogPages(ctx, pages)
	})
	copier := f.copier.newPacedCopier()
	last := &catchuppb.ScanLogReply{NextPosition: pass.logPosition}
	seen := map[string]bool{}
	for last = range pages {
		keys := f.listAbsentKeys(last.Keys, seen)
		copier.startCopies(ctx, keys, len(last.Keys)-len(keys))
	}
	if err := reader.Wait(); err != nil {
		f.logger.Debug("rebuild continues with another peer's log", "position", pass.logPeer, "cause", err)
		f.failedLogPeers |= diskset.MaskOf(pass.logPeer)
	}
	if err := copier.wait(); err != nil {
		return err
	}
	pass.logPosition = last.NextPosition
	pass.isInLogOrder = !last.IsLast
	return nil
}

// readLogPages sends the pages of one step.
func (f *Follower) readLogPages(ctx context.Context, pages chan<- *catchuppb.ScanLogReply) error {
	startTime := time.Now()
	position := f.comparison.logPosition
	for range maxLogPagesPerStep {
		page, err := f.readLogPage(ctx, f.comparison.logPeer, position)
		if err != nil {
			return err
		}
		pages <- page
		if page.IsLast || time.Since(startTime) >= logStepDuration {
			break
		}
		position = page.NextPosition
	}
	return nil
}

func (f *Follower) readLogPage(ctx context.Context, peer int, position uint64) (page *catchuppb.ScanLogReply, err error) {
	request := wire.AppendMessage(nil, &catchuppb.ScanLogRequest{Position: position})
	// Each abandoned peer extends the timeout, so that a set whose disks are all slow keeps its log order.
	timeout := logPageTimeout << f.failedLogPeers.Count()
	for range logAttemptCount {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		var body []byte
		body, err = f.callPeer(attemptContext, peer, rpc.ScanLog, request)
		cancel()
		if err == nil {
			page = &catchuppb.ScanLogReply{}
			return page, proto.Unmarshal(body, page)
		}
	}
	return nil, err
}
