package client

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"skerry/internal/base/buffer"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
)

const (
	// slowStripeDuration separates slow uploads from fast ones by the time to receive one stripe.
	slowStripeDuration = 3 * time.Second
	// maxStripeDuration keeps the writes of a shard well within message.UploadIdleTimeout of each other.
	maxStripeDuration = message.UploadIdleTimeout / 5
	// After maxFullRunWait, an upload asks for only shortRunLength stripes. The uploads of a long backlog
	// then take turns often enough that their clients do not time out.
	maxFullRunWait = 8 * time.Second
	shortRunLength = 2
	// receivedStripeBytes bounds the short stripes that are on their way to the disks.
	receivedStripeBytes = 128 << 20
	// initialPrefixSize is the buffer of an upload that has sent nothing of its next stripe.
	initialPrefixSize = 3 * extent.BlockSize
)

// uploadMemory bounds the stripe buffers of a gateway, such that no upload waits for another's client.
//
// An upload first receives a prefix of its stripe, one block for each data shard, which shows its rate.
// Only then does it ask for the buffer of a full stripe. If slow uploads hold too much of that memory,
// it sends the prefix as a short stripe instead, from memory that only the disks can delay.
// A writer releases its stripes in flight before it waits for memory, and while it waits for its client.
type uploadMemory struct {
	capacity    int64
	fullStripes *semaphore.Weighted
	// slowBytes is the part of fullStripes that slow or idle uploads are filling.
	slowBytes       atomic.Int64
	receivedStripes *semaphore.Weighted
}

func newUploadMemory(capacity int64) *uploadMemory {
	return &uploadMemory{
		capacity:        capacity,
		fullStripes:     semaphore.NewWeighted(capacity),
		receivedStripes: semaphore.NewWeighted(receivedStripeBytes),
	}
}

// hasRoomForSlow reports whether size further bytes stay within the quarter of fullStripes that slow uploads may ask for.
func (m *uploadMemory) hasRoomForSlow(size int64) bool {
	return m.slowBytes.Load()+size <= m.capacity/4
}

// acquireRun waits for runSize bytes of fullStripes, or for less but at least stripeSize, and returns their count. That is 0
// if ctx ends, or if uploads that began fast and then slowed down hold most of the memory, or leave less than stripeSize bytes.
func (m *uploadMemory) acquireRun(ctx context.Context, stripeSize, runSize int64) int64 {
	for startTime := time.Now(); ctx.Err() == nil && m.slowBytes.Load() <= min(m.capacity/2, m.capacity-stripeSize); {
		if time.Since(startTime) > maxFullRunWait {
			runSize = min(runSize, shortRunLength*stripeSize)
		}
		attemptContext, cancel := context.WithTimeout(ctx, slowStripeDuration)
		err := m.fullStripes.Acquire(attemptContext, runSize)
		cancel()
		if err == nil {
			return runSize
		}
	}
	return 0
}

// trackFilling counts size bytes as slow, at once or after slowStripeDuration, until stop is called.
func (m *uploadMemory) trackFilling(size int64, isSlow bool) (stop func()) {
	if isSlow {
		m.slowBytes.Add(size)
		return func() { m.slowBytes.Add(-size) }
	}
	timer := time.AfterFunc(slowStripeDuration, func() { m.slowBytes.Add(size) })
	return func() {
		if !timer.Stop() {
			m.slowBytes.Add(-size)
		}
	}
}

// stripeData is the received part of the body that forms one stripe.
type stripeData struct {
	// bytes starts with size bytes of the body, and has room for all shards. It is charged to budget.
	bytes  []byte
	budget *semaphore.Weighted
	size   int
	isLast bool // of its extent
}

func (d stripeData) release() {
	buffer.Put(d.bytes)
	d.budget.Release(int64(len(d.bytes)))
}

// receiveStripe reads the next stripe from source. The first call also decides the shape of the extent.
func (w *stripeWriter) receiveStripe(ctx context.Context, source *bodySource) (stripeData, error) {
	sizeLimit := min(w.maxDataShards*w.extent.GetUnitSize(), w.maxSize-int(w.extent.Size))
	var prefix []byte
	var prefixDuration time.Duration
	err := w.awaitBody(ctx, source, func() (err error) {
		startedAt := time.Now()
		prefix, err = receivePrefix(source, min(sizeLimit, w.maxDataShards*extent.BlockSize))
		prefixDuration = time.Since(startedAt)
		return err
	}, func() {
		source.unread(prefix)
		buffer.Put(prefix)
	})
	if err != nil {
		return stripeData{}, err
	}
	defer buffer.Put(prefix)
	if source.atEnd || len(prefix) == sizeLimit {
		return w.copyShortStripe(ctx, source, prefix)
	}

	// A body of unknown size may end early, and get fewer data shards than planned here.
	encodedSize := w.client.geometry.DiskCount * w.extent.GetUnitSize()
	if source.expectedSize >= 0 {
		endsBody := source.readSize+int64(sizeLimit-len(prefix)) == source.expectedSize
		encodedSize = w.planExtent(sizeLimit, endsBody).ComputeEncodedSize(sizeLimit, w.client.geometry.DiskCount)
	}
	expectedDuration := prefixDuration * time.Duration(sizeLimit/len(prefix))
	isSlow := expectedDuration > slowStripeDuration
	isAcquired := false
	if expectedDuration <= maxStripeDuration {
		isAcquired, err = w.acquireFullStripe(ctx, int64(encodedSize), isSlow)
		if err != nil {
			source.unread(prefix) // for errRestartExtent
			return stripeData{}, err
		}
	}
	if !isAcquired {
		if w.extent.Size == 0 {
			w.extent.UnitSize = extent.BlockSize // makes prefix a full stripe
		}
		return w.copyShortStripe(ctx, source, prefix)
	}

	memory := w.client.writeMemory
	stopTracking := memory.trackFilling(int64(encodedSize), isSlow)
	data := stripeData{bytes: buffer.Get(encodedSize), budget: memory.fullStripes}
	data.size = copy(data.bytes, prefix)
	err = w.awaitBody(ctx, source, func() error {
		suffixSize, err := source.fill(data.bytes[data.size:sizeLimit])
		data.size += suffixSize
		return err
	}, func() {
		source.unread(data.bytes[:data.size])
		stopTracking()
		data.release()
	})
	if err != nil {
		return stripeData{}, err
	}
	stopTracking()
	w.extent = w.planExtent(data.size, source.atEnd)
	data.isLast = w.endsExtent(data.size, source)
	return data, nil
}

// receivePrefix reads up to size bytes into a buffer from buffer.Get, which grows as they arrive.
func receivePrefix(source *bodySource, size int) ([]byte, error) {
	var prefix []byte
	for len(prefix) < size && !source.atEnd {
		grown := buffer.Get(min(size, max(initialPrefixSize, 2*len(prefix))))
		receivedSize := copy(grown, prefix)
		buffer.Put(prefix)
		readSize, err := source.fill(grown[receivedSize:])
		if err != nil {
			return grown, err
		}
		prefix = grown[:receivedSize+readSize]
	}
	return prefix, nil
}

func (w *stripeWriter) acquireFullStripe(ctx context.Context, size int64, isSlow bool) (isAcquired bool, err error) {
	memory := w.client.writeMemory
	if !isSlow && w.reservation.takeBytes(size) {
		return true, nil
	}
	w.reservation.release()
	acquiredSize := size
	if !isSlow {
		acquiredSize = w.chooseRunSize(size)
	} else if !memory.hasRoomForSlow(size) {
		return false, nil
	}
	// A slow upload waits like the others. A busy gateway takes fast clients for slow, and short stripes would multiply their seeks.
	if !memory.fullStripes.TryAcquire(acquiredSize) {
		// A lagging disk holds this writer's own stripes until it is detected.
		if err := w.waitForStripes(ctx, 0); err != nil {
			return false, err
		}
		if acquiredSize = memory.acquireRun(ctx, size, acquiredSize); acquiredSize == 0 {
			return false, ctx.Err()
		}
		if isSlow && !memory.hasRoomForSlow(size) {
			memory.fullStripes.Release(acquiredSize)
			return false, nil
		}
	}
	w.reservation = newStripeReservation(memory.fullStripes, acquiredSize-size, w.isBacklogged)
	return true, nil
}

// chooseRunSize returns how much memory to acquire for a next stripe of encodedSize bytes. While the disks limit the uploads, that
// includes the stripes which can follow it to the disks in one run. A first stripe cannot know that yet: in a burst, none has been sent.
func (w *stripeWriter) chooseRunSize(encodedSize int64) int64 {
	stripeCount := int64(extent.DivideRoundingUp(w.maxSize-int(w.extent.Size), w.maxDataShards*w.extent.GetUnitSize()))
	if stripeCount == 1 || w.extent.Size > 0 && !w.isBacklogged() {
		return encodedSize
	}
	// With a third of the memory at most, some runs are received while others are written.
	return encodedSize * max(1, min(stripeCount, maxStripesInFlight, w.client.writeMemory.capacity/3/encodedSize))
}

// copyShortStripe makes a stripe of bytes that have all been received.
func (w *stripeWriter) copyShortStripe(ctx context.Context, source *bodySource, received []byte) (stripeData, error) {
	w.extent = w.planExtent(len(received), source.atEnd)
	budget := w.client.writeMemory.receivedStripes
	encodedSize := w.extent.ComputeEncodedSize(len(received), w.client.geometry.DiskCount)
	w.reservation.release()
	if !budget.TryAcquire(int64(encodedSize)) {
		// Writers that wait for the budget while they hold stripes of it would deadlock.
		err := w.waitForStripes(ctx, 0)
		if err == nil {
			err = budget.Acquire(ctx, int64(encodedSize))
		}
		if err != nil {
			source.unread(received) // for errRestartExtent
			return stripeData{}, err
		}
	}
	data := stripeData{bytes: buffer.Get(encodedSize), budget: budget, size: len(received), isLast: w.endsExtent(len(received), source)}
	copy(data.bytes, received)
	return data, nil
}

// endsExtent reports whether a next stripe of size bytes is the last. Only that one may be incomplete.
func (w *stripeWriter) endsExtent(size int, source *bodySource) bool {
	isFull := size == w.extent.DataShards*w.extent.GetUnitSize()
	return source.atEnd || !isFull || int(w.extent.Size)+size == w.maxSize
}
