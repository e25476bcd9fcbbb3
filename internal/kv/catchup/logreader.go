package catchup

import (
	"context"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/catchup/catchuppb"
)

const (
	// prefetchedLogPageCount keeps the peer looking up keys while this one waits for the pacer or polls.
	prefetchedLogPageCount = 4
	// A reader ends after logAttemptCount failed or late reads of one page.
	logAttemptCount = 2
	logPageTimeout  = 3 * time.Second

	// A page is one batch, and thus about one read of each source. Its size in the peer's log aims
	// at logPageRecordCount records, and at a third of logPageTimeout at most.
	logPageRecordCount = 1792
	maxLogPageKeyCount = 2048
	minLogPageBytes    = 256 << 10
	firstLogPageBytes  = 1 << 20
	maxLogPageBytes    = 8 << 20
)

// logReader reads the pages of one peer's log ahead of their copy.
type logReader struct {
	peer   int
	pages  chan logPage
	cancel context.CancelFunc
	// err is valid once pages is closed.
	err error
}

// startLogReader reads from position until the end of the log, an error or the reader's cancellation.
func (f *Follower) startLogReader(ctx context.Context, peer int, position uint64) *logReader {
	ctx, cancel := context.WithCancel(ctx)
	reader := &logReader{peer: peer, pages: make(chan logPage, prefetchedLogPageCount), cancel: cancel}
	// Each abandoned peer extends the timeout, so that a set whose disks are all slow keeps its log order.
	timeout := logPageTimeout << f.logCopy.failedPeers.Count()
	f.workers.Go(func() {
		defer close(reader.pages)
		request := &catchuppb.ScanLogRequest{Position: position, ScanBytes: firstLogPageBytes}
		for {
			startTime := time.Now()
			page, err := f.readLogPage(ctx, peer, request, timeout)
			if reader.err = err; err != nil {
				return
			}
			if page.NextPosition != request.Position { // Otherwise the peer is still scanning.
				request.ScanBytes = selectLogPageBytes(request.ScanBytes, len(page.marked), time.Since(startTime))
			}
			request.Position = page.NextPosition
			select {
			case reader.pages <- page:
			case <-ctx.Done():
				reader.err = ctx.Err()
				return
			}
			if page.IsLast {
				return
			}
		}
	})
	return reader
}

// selectLogPageBytes returns the size of the page after one of previousBytes.
func selectLogPageBytes(previousBytes uint64, recordCount int, duration time.Duration) uint64 {
	factor := min(2, logPageRecordCount/float64(max(1, recordCount)), float64(logPageTimeout/3)/float64(max(1, duration)))
	return min(max(uint64(factor*float64(previousBytes)), minLogPageBytes), maxLogPageBytes)
}

func (f *Follower) readLogPage(ctx context.Context, peer int, request *catchuppb.ScanLogRequest, timeout time.Duration) (_ logPage, err error) {
	for range logAttemptCount {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		var replies *quorum.Replies
		replies, err = f.callPeer(attemptContext, peer, rpc.ScanLog, wire.AppendMessage(nil, request))
		cancel()
		if err == nil {
			return decodeLogPage(replies.Bodies[peer], peer, replies.LowestPurgeEpoch())
		}
		request.ScanBytes = min(request.ScanBytes, firstLogPageBytes)
	}
	return logPage{}, err
}
