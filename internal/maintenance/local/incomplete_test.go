package local

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/diskset"
	"skerry/internal/kv/catchup"
)

func TestDiskWithFewerExtentBytesIsIncompleteOnlyIfItMayHaveABacklog(t *testing.T) {
	const setBytes = 1 << 30
	reports := catchup.DiskReports{
		{Time: time.Now(), ExtentBytes: setBytes - minRebuildBytes},
		{Time: time.Now(), ExtentBytes: setBytes / 2},
		{Time: time.Now(), ExtentBytes: setBytes / 2},
		{}, // has never reported
	}
	require.Equal(t, diskset.MaskOf(2), findIncompleteDisks(reports, setBytes, diskset.MaskOf(1)))
}
