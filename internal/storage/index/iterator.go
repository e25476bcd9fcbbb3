package index

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// idleIteratorLifetime is short, because an iterator keeps the tables that a compaction has replaced.
const idleIteratorLifetime = time.Second

// idleIterator keeps one iterator of a snapshot between scans. A new one opens
// a table of each level, which is a fifth of the cost of a short scan.
type idleIterator struct {
	mutex    sync.Mutex
	iterator *pebble.Iterator
	timer    *time.Timer // nil unless it will call close
}

// AcquireIterator returns an unpositioned iterator over the keys below upperBound.
func (n *Snapshot) AcquireIterator(upperBound []byte) (*pebble.Iterator, error) {
	iterator := n.idle.take()
	if iterator == nil {
		return n.Reader.NewIter(&pebble.IterOptions{UpperBound: upperBound})
	}
	iterator.SetBounds(nil, upperBound)
	return iterator, nil
}

// ReleaseIterator returns the error of iterator. It must precede Release.
func (n *Snapshot) ReleaseIterator(iterator *pebble.Iterator) error {
	if iterator.Error() == nil && n.idle.offer(iterator) {
		return nil
	}
	return iterator.Close()
}

func (i *idleIterator) take() *pebble.Iterator {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	iterator := i.iterator
	i.iterator = nil
	return iterator
}

func (i *idleIterator) offer(iterator *pebble.Iterator) (isKept bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.iterator != nil {
		return false
	}
	i.iterator = iterator
	if i.timer == nil {
		i.timer = time.AfterFunc(idleIteratorLifetime, i.close)
	}
	return true
}

func (i *idleIterator) close() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.timer != nil {
		i.timer.Stop()
		i.timer = nil
	}
	if i.iterator != nil {
		_ = i.iterator.Close() // It had no error when it was released.
		i.iterator = nil
	}
}
