package disk_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"skerry/internal/format/revisioned"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testdisk"
)

var (
	benchmarkIngestRate  = flag.Int("disk.rate", 40_000, "records per second that BenchmarkIngest offers")
	benchmarkStreamCount = flag.Int("disk.streams", 0, "sequences of ascending keys in BenchmarkIngest, as in a migration; 0 scatters the keys")
)

func formatIngestedKey(index int) string {
	if *benchmarkStreamCount == 0 {
		return testdisk.FormatScatteredKey(index)
	}
	return fmt.Sprintf("ogenomes\x00index/%04d/%011d/part.bai", index%*benchmarkStreamCount, index)
}

// BenchmarkIngest gives one disk its part of a bulk load of objects of 80 bytes: a write that
// awaits its commit, the lookup of a base reader for 9 of 16 keys, and a mark. Select the count with -benchtime=Nx.
// Stored bytes are the records' log entries and the index, without garbage.
func BenchmarkIngest(b *testing.B) {
	const markLag = 256
	f, shard, header := newBenchmarkFixture(b), testbytes.Generate(0, 20), testbytes.Generate(1, 72)
	formatRevision := func(index int) revisioned.Revision { return revisioned.Revision{Token: 1<<32 + uint64(index)<<12} }
	random := rand.NewChaCha8([32]byte{})
	startTime, startCPUTime := time.Now(), getProcessCPUTime(b)
	for index := range b.N + markLag {
		if index >= markLag {
			retryWhileBusy(b, func() error {
				return f.Mark(formatIngestedKey(index-markLag), formatRevision(index-markLag))
			})
		}
		if index >= b.N {
			continue
		}
		// A sleep of the runtime would last a millisecond, and form groups that the network does not.
		sleepUntil(startTime.Add(time.Duration(index) * time.Second / time.Duration(*benchmarkIngestRate)))
		key := formatIngestedKey(index)
		_, _ = random.Read(header[:24]) // the ETag, and the low bytes of the time and the request
		retryWhileBusy(b, func() error {
			_, err := f.Put(key, revisioned.Record{Revision: formatRevision(index), Header: header}, shard, func(error) {})
			return err
		})
		if index%16 < 9 {
			_, err := f.Get(key)
			require.NoError(b, err)
		}
	}
	require.NoError(b, f.Checkpoint())
	count, stats := float64(b.N), f.Stats()
	b.ReportMetric(count/time.Since(startTime).Seconds(), "records/s")
	b.ReportMetric(float64(getProcessCPUTime(b)-startCPUTime)/count, "cpu-ns/op")
	records, err := f.Get(formatIngestedKey(0))
	require.NoError(b, err)
	storedBytes := float64(records[0].Location.Size) + float64(stats.IndexBytes)/count
	b.ReportMetric(storedBytes, "stored-B/op")
	b.ReportMetric(float64(f.Log.GetEnd())/count, "logged-B/op")
	b.ReportMetric(float64(stats.WrittenBytes)/count, "written-B/op")
	b.ReportMetric(float64(stats.WrittenBytes)/count/storedBytes, "write-amplification")
	b.ReportMetric(count/float64(stats.Fsyncs), "records/fsync")
}

// sleepUntil ignores a deadline that is nearer than the kernel's timer slack.
func sleepUntil(deadline time.Time) {
	if delay := time.Until(deadline); delay > 50*time.Microsecond {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(delay))), nil) // A signal only shortens the delay.
	}
}
