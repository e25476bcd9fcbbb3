package index

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Snapshot is the reference-counted state of the index after one checkpoint.
type Snapshot struct {
	Index          *Index
	Reader         *pebble.Snapshot
	referenceCount atomic.Int32
	idle           idleIterator
	idleLookup     idleIterator
}

// NewSnapshot returns the current state, with one reference.
func (x *Index) NewSnapshot() *Snapshot {
	x.openSnapshots.Add(1)
	created := &Snapshot{Index: x, Reader: x.DB.NewSnapshot()}
	created.referenceCount.Store(1)
	return created
}

// Acquire adds a reference.
func (n *Snapshot) Acquire() { n.referenceCount.Add(1) }

// Release drops a reference. It accepts nil.
func (n *Snapshot) Release() {
	if n != nil && n.referenceCount.Add(-1) == 0 {
		n.idle.close()
		n.idleLookup.close()
		_ = n.Reader.Close() // always nil
		n.Index.openSnapshots.Done()
	}
}
