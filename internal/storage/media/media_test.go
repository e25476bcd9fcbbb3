package media

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/modeldisk"
	"skerry/internal/testutil/virtualtime"
)

func requireMeasurement(t *testing.T, expected Type, fs vfs.FS) {
	require.NoError(t, fs.MkdirAll("/disk", 0o700))
	actual, err := Measure(fs, "/disk/probe", ComputeProbeSize(1<<30))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	names, err := fs.List("/disk")
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestModelledHardDiskIsRecognizedAtAnyRotationalPhase(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		for range 8 {
			time.Sleep(time.Millisecond)
			requireMeasurement(t, HDD, modeldisk.Mount(vfs.NewMem(), map[string]*modeldisk.Disk{"/disk": modeldisk.New()}))
		}
	})
}

func TestSSDIsRecognizedWhileHalfOfItsReadsWaitForAProcessor(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		readCount := 0
		requireMeasurement(t, SSD, hookfs.Wrap(vfs.NewMem(), func(call hookfs.Call) (int, error) {
			if call.Operation == hookfs.Read {
				readCount++
				time.Sleep(time.Millisecond + time.Duration(readCount%2)*50*time.Millisecond)
			}
			return call.Run()
		}))
	})
}

func TestProbeExceedsTheCacheOfADrive(t *testing.T) {
	const capacityBytes, cacheBytes = 20e12, 512 << 20
	require.GreaterOrEqual(t, ComputeProbeSize(capacityBytes), int64(2*cacheBytes))
}
