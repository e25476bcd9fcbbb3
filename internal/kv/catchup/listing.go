package catchup

import (
	"context"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/worker"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/tablestore"
)

// A source lists its keys in log order from its index. Reading the log instead would make one hard disk transfer
// all of it beside its clients, and that limits a copy to 5,000 records a second. See journal/bulk-copy.md.

const (
	// A listing of all keys scans the index scansPerListing times, which costs about as much as one lookup of
	// each key. The two windows of a listing then take about a tenth of the index's size in memory.
	scansPerListing = 32
	// listingTimeout frees the windows of a peer that has stopped asking.
	listingTimeout = time.Minute
	// maxListingWait is how long a request waits for a scan, before it tells the peer that the scan advances.
	maxListingWait = logPageTimeout / 3
)

// keyWindow holds the first keys from the log position start on. The fields after done are valid once that is closed.
type keyWindow struct {
	start        uint64
	scannedCount atomic.Uint64
	done         chan struct{}
	keys         []tablestore.LocatedKey
	end          uint64
	isLast       bool
	err          error
}

// logListing serves the pages of one peer. It scans for the next window while the peer copies the current one.
type logListing struct {
	store   *disk.Store
	workers *worker.Pool
	limits  Limits

	mutex         sync.Mutex
	current, next *keyWindow
	// ctx ends the scans of both windows.
	ctx    context.Context
	cancel context.CancelFunc
	expiry *time.Timer
}

// readPage returns the keys in about size bytes of the log from position on, and the next position.
// It returns no key and position itself while a scan advances.
func (l *logListing) readPage(ctx context.Context, position, size uint64) (keys []tablestore.LocatedKey, next uint64, isLast bool, err error) {
	w := l.findWindow(position)
	for {
		scannedCount := w.scannedCount.Load()
		select {
		case <-w.done:
			return l.takePage(w, position, size)
		case <-ctx.Done():
			return nil, position, false, ctx.Err()
		case <-time.After(maxListingWait):
			if w.scannedCount.Load() > scannedCount {
				return nil, position, false, nil
			}
		}
	}
}

func (l *logListing) findWindow(position uint64) *keyWindow {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.next != nil && position == l.next.start:
		l.current, l.next = l.next, nil
	case l.current == nil || !l.current.containsPosition(position):
		l.resetLocked()
		l.ctx, l.cancel = context.WithCancel(context.Background())
		l.expiry = time.AfterFunc(listingTimeout, l.reset)
		l.current = l.startScanLocked(position)
	}
	l.expiry.Reset(listingTimeout)
	return l.current
}

func (w *keyWindow) containsPosition(position uint64) bool {
	select {
	case <-w.done:
		return position == w.start || position > w.start && position < w.end
	default:
		return position == w.start
	}
}

func (l *logListing) startScanLocked(start uint64) *keyWindow {
	ctx := l.ctx
	w := &keyWindow{start: start, end: start, done: make(chan struct{})}
	l.workers.Go(func() {
		defer close(w.done)
		maxCount := max(l.limits.MinWindowKeyCount, int(l.store.Stats().RecordCount/scansPerListing))
		if w.keys, w.isLast, w.err = l.store.ListInLogOrder(ctx, start, maxCount, &w.scannedCount); len(w.keys) > 0 {
			w.end = w.keys[len(w.keys)-1].Position + 1
		}
	})
	return w
}

func (l *logListing) takePage(w *keyWindow, position, size uint64) (keys []tablestore.LocatedKey, next uint64, isLast bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	keys = w.keys[sort.Search(len(w.keys), func(index int) bool { return w.keys[index].Position >= position }):]
	count := sort.Search(min(len(keys), maxLogPageKeyCount), func(index int) bool { return keys[index].Position-keys[0].Position >= size })
	next = w.end
	if count < len(keys) {
		next = max(keys[count].Position, position+1)
	}
	isLast = w.isLast && count == len(keys)
	switch {
	case w != l.current:
	case isLast || w.err != nil:
		l.resetLocked()
	case l.next == nil && !w.isLast:
		l.next = l.startScanLocked(w.end)
	}
	return keys[:count], next, isLast, w.err
}

func (l *logListing) reset() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.resetLocked()
}

func (l *logListing) resetLocked() {
	if l.current != nil {
		l.cancel()
		l.expiry.Stop()
		l.current, l.next = nil, nil
	}
}
