package wal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
