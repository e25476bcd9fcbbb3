package topology

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// ErrUnchanged is how the edit function of Updater.Update declines to change the layout.
var ErrUnchanged = errors.New("the layout needs no change")

// Updater reads and changes the authoritative layout. Both methods install their result in the server's Tracker.
type Updater interface {
	// Refresh returns a layout that includes every update that completed before the call.
	Refresh(ctx context.Context) (*Topology, error)
	// Update applies edit to a draft of the newest layout and publishes it by compare-and-swap. After
	// a conflict it calls edit again. If edit returns ErrUnchanged, Update returns the newest layout.
	// After an error other than edit's, the update may or may not have been published.
	Update(ctx context.Context, edit func(draft *Topology) error) (*Topology, error)
}

// Tracker holds the newest layout that one server has seen. It may be outdated, so it serves only
// for routing: disks enforce ownership. It is safe for concurrent use.
type Tracker struct {
	current      atomic.Pointer[trackedLayout]
	awaitedEpoch atomic.Uint64

	// mutex guards preparers and serializes Install.
	mutex     sync.Mutex
	preparers []func(*Topology)
}

type trackedLayout struct {
	layout      *Topology
	installedAt time.Time
	superseded  chan struct{}
}

func newTrackedLayout(layout *Topology) *trackedLayout {
	return &trackedLayout{layout: layout, installedAt: time.Now(), superseded: make(chan struct{})}
}

// NewTracker returns a Tracker that holds layout.
func NewTracker(layout *Topology) *Tracker {
	t := &Tracker{}
	t.current.Store(newTrackedLayout(layout))
	return t
}

// Current returns the layout. It costs one atomic load.
func (t *Tracker) Current() *Topology { return t.current.Load().layout }

// GetAge returns how long this server has had the current layout.
func (t *Tracker) GetAge() time.Duration { return time.Since(t.current.Load().installedAt) }

// Watch returns the layout, and a channel that is closed once a later one is installed.
func (t *Tracker) Watch() (layout *Topology, superseded <-chan struct{}) {
	current := t.current.Load()
	return current.layout, current.superseded
}

// ExpectEpoch states that epoch has been published. If no peer supplies it, the server reads the layout record.
func (t *Tracker) ExpectEpoch(epoch uint64) {
	for awaited := t.awaitedEpoch.Load(); epoch > awaited; awaited = t.awaitedEpoch.Load() {
		t.awaitedEpoch.CompareAndSwap(awaited, epoch)
	}
}

// GetAwaitedEpoch returns the highest argument of ExpectEpoch.
func (t *Tracker) GetAwaitedEpoch() uint64 { return t.awaitedEpoch.Load() }

// WaitForEpoch returns the layout once it has at least epoch, which must have been published.
func (t *Tracker) WaitForEpoch(ctx context.Context, epoch uint64, timeout time.Duration) (*Topology, error) {
	if layout := t.Current(); layout.Epoch >= epoch {
		return layout, nil
	}
	t.ExpectEpoch(epoch)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return t.WaitForSuccessor(ctx, epoch-1)
}

// WaitForSuccessor returns the layout once its epoch exceeds the given one, which may never happen.
func (t *Tracker) WaitForSuccessor(ctx context.Context, epoch uint64) (*Topology, error) {
	for {
		layout, superseded := t.Watch()
		if layout.Epoch > epoch {
			return layout, nil
		}
		select {
		case <-superseded:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// AddPreparer calls prepare with the current layout, and with each later one before Current returns
// it. Whoever reads a layout can therefore rely on the peers and sets that prepare has created for it.
// Preparers run in the order of their addition, and must neither block nor call Install.
func (t *Tracker) AddPreparer(prepare func(*Topology)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.preparers = append(t.preparers, prepare)
	prepare(t.Current())
}

// Install makes a published layout current, and reports whether it was newer.
func (t *Tracker) Install(layout *Topology) (isNewer bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if layout.Epoch <= t.Current().Epoch {
		return false
	}
	for _, prepare := range t.preparers {
		prepare(layout)
	}
	previous := t.current.Swap(newTrackedLayout(layout))
	close(previous.superseded)
	return true
}
