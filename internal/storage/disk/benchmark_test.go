package disk_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testdisk"
)

var (
	benchmarkRecordCount = flag.Int("disk.records", 500_000, "number of records of BenchmarkLargeDisk")
	benchmarkHeaderSize  = flag.Int("disk.header-size", 80, "bytes of metadata in each record of BenchmarkLargeDisk")
	benchmarkStoreCount  = flag.Int("disk.stores", 48, "number of stores of BenchmarkIdle")
)

// newBenchmarkFixture uses the default options and a directory under $TMPDIR.
func newBenchmarkFixture(b *testing.B) *testdisk.Fixture {
	cache := pebble.NewCache(64 << 20)
	b.Cleanup(cache.Unref)
	return testdisk.New(b, func(options *disk.Options) {
		// Close waits for the running compaction, which covers gigabytes after a bulk load.
		*options = disk.Options{FS: vfs.Default, Directory: b.TempDir(), Cache: cache, IOTimeout: 10 * time.Minute}
		options.GetRoundTrip = func() time.Duration { return 0 }
	})
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureLiveHeapMiB() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}

func retryWhileBusy(b *testing.B, mutate func() error) {
	for err := mutate(); err != nil; err = mutate() {
		require.ErrorIs(b, err, disk.ErrBusy)
		time.Sleep(time.Millisecond)
	}
}

// putAndMark waits for fsync at every 16th token.
func putAndMark(f *testdisk.Fixture, b *testing.B, key string, record revisioned.Record, shard []byte) {
	retryWhileBusy(b, func() error {
		_, err := f.Put(key, record, shard, func(error) {})
		return errors.Join(err, f.Mark(key, record.Revision))
	})
	if record.Revision.Token%16 == 0 {
		require.NoError(b, f.Sync(b.Context()))
	}
}

// BenchmarkPutAndMark reports the CPU time of all goroutines, for groups of 16 writes.
func BenchmarkPutAndMark(b *testing.B) {
	for _, shardSize := range []int{1 << 10, 4 << 10} {
		for _, newKeyPercent := range []int{0, 25, 100} {
			b.Run(fmt.Sprintf("shard=%d/newKeys=%d%%", shardSize, newKeyPercent), func(b *testing.B) {
				f, shard, record := newBenchmarkFixture(b), testbytes.Generate(0, shardSize), revisioned.Record{Header: testbytes.Generate(1, 80)}
				keys := make([]string, b.N)
				for index := range keys {
					if keys[index] = testdisk.FormatScatteredKey(index); index%100 >= newKeyPercent {
						keys[index] = testdisk.FormatScatteredKey(rand.IntN(250))
					}
				}
				b.ReportAllocs()
				b.ResetTimer()
				start := getProcessCPUTime(b)
				for _, key := range keys {
					record.Revision.Token++
					putAndMark(f, b, key, record, shard)
				}
				require.NoError(b, f.Close())
				b.ReportMetric(float64(getProcessCPUTime(b)-start)/float64(b.N), "cpu-ns/op")
				b.ReportMetric(float64(f.Stats().WrittenBytes)/float64(b.N*shardSize), "write-amplification")
			})
		}
	}
}

func loadRecords(f *testdisk.Fixture, b *testing.B, firstIndex, count, shardSize int) {
	shard, record := testbytes.Generate(0, shardSize), revisioned.Record{Revision: revisioned.Revision{Token: 1 << 40}, Flags: revisioned.Marked, Header: testbytes.Generate(1, *benchmarkHeaderSize)}
	for index := range count {
		retryWhileBusy(b, func() error {
			_, err := f.Put(testdisk.FormatScatteredKey(firstIndex+index), record, shard, nil)
			return err
		})
	}
	require.NoError(b, f.Sync(b.Context()))
}

// newRecoveredFixture loads records, crashes just below both checkpoint thresholds, and restarts.
func newRecoveredFixture(b *testing.B, recordCount int) *testdisk.Fixture {
	f := newBenchmarkFixture(b)
	tailCount := min(recordCount, 30_000)
	start, startCPUTime := time.Now(), getProcessCPUTime(b)
	loadRecords(f, b, tailCount, recordCount-tailCount, 16)
	b.Logf("load: %v, %v CPU per record, heap %.0f MiB, %+v", time.Since(start),
		(getProcessCPUTime(b)-startCPUTime)/time.Duration(recordCount), measureLiveHeapMiB(), f.Stats())
	require.NoError(b, f.Checkpoint())
	loadRecords(f, b, 0, tailCount, 4<<10)
	_ = f.Volume.Device.Stop(errors.New("simulated crash"))
	require.NoError(b, f.Close())
	start = time.Now()
	f.Open()
	b.Logf("open after crash: %v, heap %.0f MiB", time.Since(start), measureLiveHeapMiB())
	return f
}

func measureScan(f *testdisk.Fixture, pageSize int) time.Duration {
	firstKey, start := testdisk.FormatScatteredKey(rand.Int()), time.Now()
	require.NoError(f.T, f.Scan(firstKey, "", func(string, []revisioned.Record) (string, bool) {
		pageSize--
		return "", pageSize > 0
	}))
	return time.Since(start)
}

// BenchmarkLargeDisk measures the restart of a disk with -disk.records records, and reads at
// uniformly random keys. Scans alternate with those of a disk with 50,000 records.
func BenchmarkLargeDisk(b *testing.B) {
	recordCount := *benchmarkRecordCount
	f, baseline := newRecoveredFixture(b, recordCount), newRecoveredFixture(b, 50_000)
	for _, pageSize := range []int{20, 100, 1000} {
		b.Run(fmt.Sprint("scan=", pageSize), func(b *testing.B) {
			var elapsed, baselineElapsed time.Duration
			for b.Loop() {
				elapsed += measureScan(f, pageSize)
				baselineElapsed += measureScan(baseline, pageSize)
			}
			b.ReportMetric(float64(elapsed)/float64(b.N), "ns/op")
			b.ReportMetric(float64(elapsed)/float64(baselineElapsed), "ratio-to-baseline")
		})
	}
	for offset, name := range []string{"get=present", "get=absent"} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if records, err := f.Get(testdisk.FormatScatteredKey(offset*recordCount + rand.IntN(recordCount))); err != nil || len(records) != 1-offset {
					b.Fatalf("recordCount=%d, expected %d: %v", len(records), 1-offset, err)
				}
			}
			b.ReportMetric(measureLiveHeapMiB(), "heap-MiB")
		})
	}
}

// BenchmarkIdle reports the cost of an idle store for one second.
func BenchmarkIdle(b *testing.B) {
	storeCount := float64(*benchmarkStoreCount)
	for range *benchmarkStoreCount {
		newBenchmarkFixture(b).PutKeys(1, 1)
	}
	heapMiB, start := measureLiveHeapMiB(), getProcessCPUTime(b)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(float64(getProcessCPUTime(b)-start)/float64(b.N)/storeCount, "cpu-ns/store")
	b.ReportMetric(heapMiB/storeCount, "heap-MiB/store")
}

// BenchmarkSpaceAfterChurn overwrites (80%) and deletes (20%) random keys out of 100,000, and
// reports the directory's size after 30 idle seconds.
func BenchmarkSpaceAfterChurn(b *testing.B) {
	f, data, liveSizes := newBenchmarkFixture(b), testbytes.Generate(0, 8<<10), make([]int, 100_000)
	liveSize, record := 0, revisioned.Record{Header: data[:80]}
	for b.Loop() {
		index, shard := rand.IntN(len(liveSizes)), data[:1<<10+rand.IntN(7<<10)]
		if record.Flags = 0; rand.IntN(5) == 0 {
			record.Flags, shard = revisioned.Tombstone, nil
		}
		record.Revision.Token++
		putAndMark(f, b, testdisk.FormatScatteredKey(index), record, shard)
		liveSize, liveSizes[index] = liveSize+len(shard)-liveSizes[index], len(shard)
	}
	time.Sleep(30 * time.Second)
	require.NoError(b, f.Close())
	_, totalSize := testdisk.ListFiles(b, vfs.Default, f.Options.Directory)
	b.ReportMetric(float64(totalSize)/float64(liveSize), "bytes/live-shard-byte")
	b.ReportMetric(float64(f.GetUsage().IndexBytes)/(1<<20), "index-MiB")
}
