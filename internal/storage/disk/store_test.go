package disk_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testdisk"
)

func TestSizeLimits(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		put := func(keySize, headerSize, shardSize int) error {
			_, err := f.Put(strings.Repeat("k", keySize), revisioned.Record{Header: make([]byte, headerSize)}, make([]byte, shardSize), nil)
			return err
		}
		require.ErrorContains(t, put(disk.MaxKeySize+1, 0, 0), "keySize=")
		require.ErrorContains(t, put(1, disk.MaxHeaderSize+1, 0), "headerSize=")
		require.ErrorContains(t, put(1, 0, disk.MaxShardSize+1), "shardSize=")
		require.ErrorContains(t, f.SetState("name", make([]byte, disk.MaxStateSize+1)), "valueSize=")
		require.ErrorContains(t, f.PutExtent(disk.ExtentID{1}, make([]byte, disk.MaxParentSize+1), nil, disk.Client), "parentSize=")

		require.NoError(t, put(disk.MaxKeySize, disk.MaxHeaderSize, disk.MaxShardSize))
		require.NoError(t, f.SetState("name", make([]byte, disk.MaxStateSize)))
		require.NoError(t, f.Sync(t.Context()))
		f.OpenImage(f.CloneDurableFiles())
		require.Len(t, f.State("name"), disk.MaxStateSize)
		require.EqualValues(t, 1, f.Stats().RecordCount)
	})
}
