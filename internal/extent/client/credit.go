package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/credit"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

// baseCreditBytes lets one upload read, encode and send at once without a grant.
var baseCreditBytes = int64(3 * extent.ComputeStoredSize(extent.DefaultUnitSize))

// fallbackCreditBytes lets 16 senders together stay within the queue of a disk.
const fallbackCreditBytes = 15 << 20

// diskWindows has the credits of one set's disks, by position.
type diskWindows struct {
	creation sync.Once
	windows  []*credit.Window
}

// getWindow returns the credits of one disk. Each disk has its own, and a write that holds some waits for no other
// disk. So uploads cannot deadlock, and a disk that the extent can do without delays only its own shard.
func (c *Client) getWindow(set, position int) *credit.Window {
	disks := c.credits.At(set)
	disks.creation.Do(func() {
		for position := range c.geometry.DiskCount {
			disks.windows = append(disks.windows, credit.NewWindow(credit.WindowOptions{
				Transport: c.transport, Method: rpc.GrantShardCredit, Set: c.sets.Get(set),
				Disks: diskset.MaskOf(position), QuorumSize: 1, BaseBytes: baseCreditBytes, FallbackBytes: fallbackCreditBytes,
			}))
		}
	})
	return disks.windows[position]
}

// isBacklogged reports whether writes wait for the credits of more disks of the set than an extent can do without.
func (w *stripeWriter) isBacklogged() bool {
	backloggedCount := 0
	for position := range w.client.geometry.DiskCount {
		if w.client.getWindow(w.set, position).HasWaiters() {
			backloggedCount++
		}
	}
	return backloggedCount > spareShardCount
}

// unitRun is consecutive units of a shard that share one permit. They leave the gateway together, and so cost the disk one seek.
type unitRun struct {
	// acquire waits for permit. All calls return the result of the first.
	acquire func() error
	permit  credit.Permit

	// shardStream.mutex protects the following fields.
	freeBytes int
	userCount int
}

// joinRun returns the run of a unit of storedSize bytes. A new one is for remainingSize bytes at most.
// The caller must call acquire, and then leaveRun.
func (s *shardStream) joinRun(storedSize, remainingSize int) *unitRun {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.run == nil || s.run.userCount == 0 || s.run.freeBytes < storedSize {
		byteCount := max(storedSize, min(maxStripesInFlight*storedSize, remainingSize))
		run := &unitRun{freeBytes: byteCount}
		run.acquire = worker.Once(func() (err error) {
			run.permit, err = s.window.Acquire(s.ctx, int64(byteCount))
			return err
		})
		s.run = run
	}
	s.run.freeBytes -= storedSize
	s.run.userCount++
	return s.run
}

// leaveRun returns the credit once no unit of run is in flight, so that it never waits for the client.
func (s *shardStream) leaveRun(run *unitRun) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if run.userCount--; run.userCount == 0 {
		run.permit.Release()
	}
}

// retryWhileBusy repeats a write that the disk's queue has refused. Credits prevent that, unless very many
// senders use their base at once. The writer ends ctx if the disk does not advance.
func retryWhileBusy(ctx context.Context, write func() error) error {
	for delay := message.PollInterval; ; delay = min(2*delay, time.Second) {
		if err := write(); !errors.Is(err, disk.ErrBusy) || !clock.Sleep(ctx, delay) {
			return err
		}
	}
}
