package dataset

import (
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/cli/bench/seeded"
	"skerry/internal/extent"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/log"
	"skerry/internal/storage/media"
	"skerry/internal/storage/tablestore"
)

var testSet = seeded.Set{Count: seeded.RunSize, Seed: 7}

func TestLogOrderIsPermutation(t *testing.T) {
	for _, runCount := range []int{1, concurrentRunCount + 3} {
		set := seeded.Set{Count: runCount * seeded.RunSize, Seed: 1}
		isFound := make([]bool, set.Count)
		for logIndex := range set.Count {
			isFound[findObjectIndex(set, logIndex)] = true
		}
		require.NotContains(t, isFound, false)
	}
}

func TestSeededDiskOpensWithAllRows(t *testing.T) {
	directory := t.TempDir()
	var warnings strings.Builder
	options := disk.Options{Directory: directory, Media: media.HDD, MeasureRecord: codec.MeasureRecord}
	require.NoError(t, disk.Format(vfs.Default, directory, disk.Identity{ClusterID: "test", Position: 9}, format.Newest))
	require.NoError(t, tablestore.ReserveLogPositions(directory, ComputeLogEnd(testSet)))
	store, err := disk.Open(options)
	require.NoError(t, err)
	require.NoError(t, store.SetState("earlier", []byte("value")))
	d := NewDisk(testSet, 9, store.Volume.Salt())
	require.NoError(t, store.Close())

	require.NoError(t, d.WriteIndex(directory, format.Newest, NewIndexOptions(true)))
	segment := d.ListFiles()[0]
	content := make([]byte, segment.Size)
	const readSize = 100_003 // Most reads begin within an entry.
	for offset := int64(0); offset < segment.Size; offset += readSize {
		d.ReadFile(content[offset:min(segment.Size, offset+readSize)], segment, offset)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, segment.Path), content, 0o600))

	options.Logger = slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
	store, err = disk.Open(options)
	require.NoError(t, err)
	defer func() {
		require.NoError(t, store.Close())
		require.Empty(t, warnings.String())
	}()
	require.Equal(t, "value", string(store.State("earlier")))
	require.EqualValues(t, testSet.Count, store.Stats().RecordCount)
	require.Less(t, store.Stats().IndexBytes/uint64(testSet.Count), uint64(120), "bytes of the index per object, with its extents")
	var objectBytes int64
	for index := range testSet.Count {
		name := recordname.FormatObject(Bucket, testSet.FormatKey(index))
		records, err := store.Get(name)
		require.NoError(t, err)
		require.Len(t, records, 1)
		_, err = store.ReadShard(t.Context(), name, records[0], disk.Maintenance)
		require.NoError(t, err)
		objectBytes += testSet.ComputeSize(index)
	}
	accounts, err := store.ReadAccounts(t.Context())
	require.NoError(t, err)
	require.Equal(t, codec.Usage{ObjectCount: int64(testSet.Count), ObjectBytes: objectBytes}, codec.SumAccounts(accounts)[Bucket])

	extentCount := testSet.Count - testSet.CountSmall() + testSet.CountLarge()*(seeded.PartCount-1)
	byID, err := store.ScanExtents(disk.ExtentID{}, math.MaxInt)
	require.NoError(t, err)
	require.Len(t, byID, extentCount)
	parentCount := 0
	require.NoError(t, store.ScanExtentParents("", func(string, disk.ExtentID) bool { parentCount++; return true }))
	require.Equal(t, extentCount, parentCount)
}

// readEntry decodes e from the files of d. The shard of an extent is in its stored form.
func readEntry(t *testing.T, d *Disk, e entry) (stored revisioned.Record, shard []byte) {
	encoded := make([]byte, e.Location.Size)
	d.ReadFile(encoded, File{Container: -1}, int64(e.Location.Position%segmentStride))
	decoded, isValid := log.DecodeEntry(encoded, e.Location.Position, d.Salt)
	require.True(t, isValid && decoded.IsShardValid())
	if r := e.containerRange; r.Size > 0 {
		decoded.Shard = make([]byte, r.Size)
		d.ReadFile(decoded.Shard, File{Container: int(r.Container % segmentStride)}, r.Offset)
	}
	return decoded.Record, decoded.Shard
}

func TestParityDecodesToTheExpectedBodies(t *testing.T) {
	var disks []*Disk
	for position := range diskCount {
		disks = append(disks, NewDisk(testSet, position, uint64(position)))
	}
	requireBody := func(o *object, actual []byte, offset int64) {
		expected := make([]byte, len(actual))
		getBodies().ReadAt(expected, o.key, o.size, offset)
		require.Equal(t, expected, actual, "key=%q", o.key)
	}
	checkedCounts := map[seeded.Class]int{}
	for logIndex := range testSet.Count {
		o := newObject(testSet, logIndex)
		class := seeded.GetClass(o.index)
		if checkedCounts[class] == map[seeded.Class]int{seeded.Small: 50, seeded.Medium: 20, seeded.Large: 1}[class] {
			continue
		}
		checkedCounts[class]++

		var value record.Value
		shards := make([][]byte, diskCount)
		for position := inlineDataShards; position < diskCount; position++ {
			stored, shard := readEntry(t, disks[position], disks[position].getEntries(o)[len(o.extents)])
			var err error
			value, err = record.ParseValue(stored)
			require.NoError(t, err)
			hasBody := stored.Flags&revisioned.HasBody != 0
			require.Equal(t, value.DataSize > 0 && position == FindHolder(o.key), hasBody)
			if !hasBody {
				shards[position] = shard
			}
		}
		if value.DataSize > 0 {
			var err error
			value.Data, err = codecs.Get(extent.Extent{}).Decode(shards, inlineDataShards, value.DataSize)
			require.NoError(t, err)
		}
		if class == seeded.Small {
			requireBody(o, value.Data, 0)
			continue
		}
		require.NoError(t, codec.CheckExtentSizes(value))
		extents, err := codec.ListExtents(o.name, value)
		require.NoError(t, err)
		part := len(extents) - 1
		e := extents[part]
		shards = make([][]byte, e.GetMembers(diskCount).Count())
		for shardIndex := parityCount + 1; shardIndex < len(shards); shardIndex++ {
			d := disks[e.FindPosition(shardIndex, diskCount)]
			_, stored := readEntry(t, d, d.getEntries(o)[part])
			shards[shardIndex], err = extent.AppendVerifiedRange(nil, e.ID, extent.ShardRange{Index: shardIndex, Length: e.ShardSize()}, stored)
			require.NoError(t, err)
		}
		body, err := codecs.Get(e).Decode(shards, e.DataShards, int(e.Size))
		require.NoError(t, err)
		requireBody(o, body, int64(part)*seeded.PartSize)
	}
	require.Len(t, checkedCounts, 3)
}
