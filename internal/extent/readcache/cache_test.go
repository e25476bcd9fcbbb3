package readcache

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/buffer"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/virtualtime"
)

const (
	seekTime = 10 * time.Millisecond
	// shardSize ends with a short block.
	shardSize = 5*extent.BlockSize + 1000
)

// fakeDisk has a different shard for each extent and shard index.
type fakeDisk struct {
	shards      sync.Map
	loadedBytes atomic.Int64
	loadCount   atomic.Int64
	// findError, if set, returns the error of a read.
	findError func(message.RangeRead) error
}

func newRead(extentIndex, shardIndex, offset, length int) message.RangeRead {
	e := extent.Extent{ID: disk.ExtentID{byte(extentIndex), byte(extentIndex >> 8)}, Size: 2 * shardSize, DataShards: 2}
	return message.RangeRead{Extent: e, ShardRange: extent.ShardRange{Index: shardIndex, Offset: offset, Length: length}}
}

func (d *fakeDisk) getRange(read message.RangeRead) []byte {
	seed := [32]byte{read.Extent.ID[0], read.Extent.ID[1], byte(read.Index)}
	shard, found := d.shards.Load(seed)
	if !found {
		data := make([]byte, shardSize)
		_, _ = rand.NewChaCha8(seed).Read(data)
		shard, _ = d.shards.LoadOrStore(seed, data)
	}
	return shard.([]byte)[read.Offset:read.End()]
}

func (d *fakeDisk) loadRanges(reads []message.RangeRead) []byte {
	time.Sleep(seekTime)
	d.loadCount.Add(1)
	data := buffer.Get(0)
	for index, read := range reads {
		if d.findError != nil {
			reads[index].Err = d.findError(read)
		}
		if reads[index].Err == nil {
			data = append(data, d.getRange(read)...)
		}
	}
	d.loadedBytes.Add(int64(len(data)))
	return data
}

// readAndVerify checks the bytes of the reads that succeed.
func (d *fakeDisk) readAndVerify(ctx context.Context, t *testing.T, c *Cache, priority disk.Priority, reads ...message.RangeRead) []message.RangeRead {
	actual := c.ReadRanges(ctx, reads, priority, d.loadRanges)
	defer buffer.Put(actual)
	var expected []byte
	for _, read := range reads {
		if read.Err == nil {
			expected = append(expected, d.getRange(read)...)
		}
	}
	assert.True(t, string(expected) == string(actual), "reads=%+v returned wrong bytes", reads)
	return reads
}

func runWithCache(t *testing.T, slotCount int, test func(*testing.T, *Cache, *fakeDisk)) {
	virtualtime.Test(t, func(t *testing.T) {
		c := New(int64(slotCount) * extent.BlockSize)
		defer c.Close()
		test(t, c, &fakeDisk{})
		require.Empty(t, c.loads)
		require.LessOrEqual(t, c.GetStats().UsedBytes, int64(slotCount)*extent.BlockSize)
	})
}

func TestConcurrentReadsShareOneLoad(t *testing.T) {
	runWithCache(t, 64, func(t *testing.T, c *Cache, d *fakeDisk) {
		var readers sync.WaitGroup
		for index := range 300 {
			readers.Go(func() { d.readAndVerify(t.Context(), t, c, disk.Bulk, newRead(0, 0, index, shardSize-2*index)) })
		}
		readers.Wait()
		require.EqualValues(t, 1, d.loadCount.Load())
	})
}

func TestScanDisplacesNoPopularBlock(t *testing.T) {
	runWithCache(t, 64, func(t *testing.T, c *Cache, d *fakeDisk) {
		for range 3 {
			d.readAndVerify(t.Context(), t, c, disk.Bulk, newRead(0, 0, 0, shardSize))
		}
		require.EqualValues(t, 2, d.loadCount.Load())
		usedBytes := c.GetStats().UsedBytes
		for extentIndex := 1; extentIndex <= 100; extentIndex++ {
			d.readAndVerify(t.Context(), t, c, disk.Bulk, newRead(extentIndex, 0, 0, shardSize))
		}
		require.Equal(t, usedBytes, c.GetStats().UsedBytes)
		d.readAndVerify(t.Context(), t, c, disk.Client, newRead(0, 0, 70_000, 10))
		require.EqualValues(t, 102, d.loadCount.Load())
	})
}

func TestEveryRangeEntersAtItsSecondRead(t *testing.T) {
	for extentIndex := range 50 {
		// Most of these ranges have blocks that collide in so small a cache.
		runWithCache(t, 8, func(t *testing.T, c *Cache, d *fakeDisk) {
			for range 5 {
				d.readAndVerify(t.Context(), t, c, disk.Bulk, newRead(extentIndex, 0, 0, shardSize))
			}
			require.EqualValues(t, 2, d.loadCount.Load(), "extentIndex=%d", extentIndex)
		})
	}
}

func TestBlockWithRecentHitsOutlastsOthers(t *testing.T) {
	runWithCache(t, 8, func(t *testing.T, c *Cache, d *fakeDisk) {
		for extentIndex := range 100 {
			for _, readIndex := range []int{0, extentIndex, extentIndex} {
				d.readAndVerify(t.Context(), t, c, disk.Client, newRead(readIndex, 0, 0, 1))
			}
		}
		require.EqualValues(t, 2*100, d.loadCount.Load())
	})
}

func TestSmallReadDoesNotWaitForADownload(t *testing.T) {
	runWithCache(t, 64, func(t *testing.T, c *Cache, d *fakeDisk) {
		var download sync.WaitGroup
		defer download.Wait()
		download.Go(func() {
			c.ReadRanges(t.Context(), []message.RangeRead{newRead(0, 0, 0, shardSize)}, disk.Bulk, func(reads []message.RangeRead) []byte {
				time.Sleep(time.Minute)
				return d.loadRanges(reads)
			})
		})
		time.Sleep(time.Millisecond)
		startTime := time.Now()
		d.readAndVerify(t.Context(), t, c, disk.Client, newRead(0, 0, 0, 1))
		require.Equal(t, seekTime, time.Since(startTime))
	})
}

func TestFailureOfALoadDoesNotFailTheReadsThatAwaitIt(t *testing.T) {
	runWithCache(t, 64, func(t *testing.T, c *Cache, d *fakeDisk) {
		d.findError = func(message.RangeRead) error {
			if d.loadCount.Load() == 1 {
				return context.Canceled
			}
			return nil
		}
		var failureCount atomic.Int64
		var readers sync.WaitGroup
		for range 10 {
			readers.Go(func() {
				if d.readAndVerify(t.Context(), t, c, disk.Bulk, newRead(0, 0, 0, shardSize))[0].Err != nil {
					failureCount.Add(1)
				}
			})
		}
		readers.Wait()
		require.EqualValues(t, 1, failureCount.Load())
		require.EqualValues(t, 2, d.loadCount.Load())
	})
}

func TestRandomReadsReturnTheBytesOfTheDisk(t *testing.T) {
	for seed, slotCount := range []int{0, 1, 7, 30, 600} {
		runWithCache(t, slotCount, func(t *testing.T, c *Cache, d *fakeDisk) {
			const corruptExtentIndex = 3
			d.findError = func(read message.RangeRead) error {
				if read.Extent.ID[0] == corruptExtentIndex {
					return disk.ErrCorrupt
				}
				return nil
			}
			var readers sync.WaitGroup
			for reader := range 16 {
				random := rand.New(rand.NewPCG(uint64(seed), uint64(reader)))
				readers.Go(func() {
					for range 40 {
						ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(10*seekTime))))
						for _, read := range d.readAndVerify(ctx, t, c, []disk.Priority{disk.Client, disk.Bulk}[random.IntN(2)], generateReads(random)...) {
							if ctx.Err() == nil {
								assert.Equal(t, read.Extent.ID[0] == corruptExtentIndex, read.Err != nil, "seed=%d read=%+v", seed, read)
							}
						}
						cancel()
					}
				})
			}
			readers.Wait()
			require.Equal(t, slotCount > 0, c.GetStats().HitBytes > 0)
		})
	}
}

func generateReads(random *rand.Rand) []message.RangeRead {
	reads := make([]message.RangeRead, 1+random.IntN(4))
	for index := range reads {
		offset := random.IntN(shardSize)
		length := 1 + random.IntN(shardSize-offset)
		if random.IntN(2) == 0 {
			offset -= offset % extent.BlockSize
			length = shardSize - offset
		}
		reads[index] = newRead(random.IntN(4), random.IntN(2), offset, length)
	}
	return reads
}
