package wal_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

func TestCommitsArePacedByTheRoundTrip(t *testing.T) {
	for name, test := range map[string]struct{ roundTrip, syncTime, expectedInterval time.Duration }{
		"fast network":   {roundTrip: 300 * time.Microsecond, syncTime: 500 * time.Microsecond, expectedInterval: 500 * time.Microsecond},
		"busy network":   {roundTrip: 5500 * time.Microsecond, syncTime: 500 * time.Microsecond, expectedInterval: 6 * time.Millisecond},
		"slow network":   {roundTrip: time.Second, syncTime: 500 * time.Microsecond, expectedInterval: 8 * time.Millisecond},
		"slow device":    {roundTrip: 6 * time.Millisecond, syncTime: 7 * time.Millisecond, expectedInterval: 12 * time.Millisecond},
		"without device": {roundTrip: 6 * time.Millisecond, syncTime: time.Microsecond, expectedInterval: time.Microsecond},
	} {
		t.Run(name, func(t *testing.T) {
			testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
				defer f.Faults.Inject(faultfs.Fault{Operations: hookfs.Sync, Delay: test.syncTime})()
				for index := range 3 {
					require.NoError(t, f.PutKey(index, 1))
				}
				startTime := time.Now()
				require.NoError(t, f.PutKey(3, 1))
				require.Equal(t, test.expectedInterval, time.Since(startTime))
			}, func(options *disk.Options) { options.GetRoundTrip = func() time.Duration { return test.roundTrip } })
		})
	}
}

func TestSmallCommitsShareTheirPadding(t *testing.T) {
	for name, test := range map[string]struct {
		shardSize, maxCommitCount int
		maxLatency                time.Duration
	}{
		"tiny":  {shardSize: 20, maxCommitCount: 400, maxLatency: time.Millisecond},
		"large": {shardSize: 65 << 10, maxCommitCount: 1000, maxLatency: 0},
	} {
		t.Run(name, func(t *testing.T) {
			testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
				const writeCount, arrivalInterval = 1000, 100 * time.Microsecond
				commitTimes := map[time.Time]bool{}
				var writes sync.WaitGroup
				for index := range writeCount {
					startTime := time.Now()
					writes.Add(1)
					_, err := f.Put(testdisk.FormatKey(index), revisioned.Record{}, make([]byte, test.shardSize), func(err error) {
						defer writes.Done()
						assert.NoError(t, err)
						assert.LessOrEqual(t, time.Since(startTime), test.maxLatency)
						commitTimes[time.Now()] = true
					})
					require.NoError(t, err)
					time.Sleep(arrivalInterval)
				}
				writes.Wait()
				require.LessOrEqual(t, len(commitTimes), test.maxCommitCount)
			}, func(options *disk.Options) {
				options.GetRoundTrip = func() time.Duration { return 0 }
				options.SegmentSize, options.CheckpointKeyCount, options.CheckpointBytes = 128<<20, 0, 0
			})
		})
	}
}
