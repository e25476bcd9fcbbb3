package tablestore_test

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/storage/tablestore"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

// drawObjectRecord returns a record as the layers above write it, with numbers of any magnitude.
func drawObjectRecord(random *rand.Rand) revisioned.Record {
	drawNumber := func() uint64 { return random.Uint64() >> (1 + random.IntN(64)) }
	object := codec.ObjectRecord{Info: codec.Info{Size: int64(drawNumber()), ETag: hex.EncodeToString(testbytes.Generate(random.Int(), 16))}}
	object.ContentType = "text/plain"[:random.IntN(10)]
	write := object.Encode(recordname.KindObject)
	state := record.State{Exists: true, Value: record.Value{
		Revision: revisioned.Revision{Token: drawNumber(), Sequence: drawNumber()}, ModTime: time.UnixMilli(int64(drawNumber() >> 10)),
		ETag: write.ETag, Meta: write.Meta, DataSize: []int{int(object.Size), random.IntN(1000)}[random.IntN(2)],
	}}
	if random.IntN(2) == 0 {
		state.StartTime = time.UnixMilli(max(1, state.ModTime.UnixMilli()-random.Int64N(1000)))
	}
	state.Requests.FirstToken = []uint64{state.Revision.Token, drawNumber()}[random.IntN(2)]
	for range 1 + random.IntN(3) {
		state.Requests.IDs = append(state.Requests.IDs, protocol.RequestID{Origin: random.Uint64(), Sequence: drawNumber()})
	}
	stored := state.Encode("name", random.IntN(5))
	stored.Flags, stored.ShardSize = revisioned.Flags(random.Uint32()), uint32(drawNumber())
	stored.Location = revisioned.Location{Position: drawNumber(), Size: uint32(drawNumber()), HasMark: random.IntN(2) == 0}
	return stored
}

func TestRowsOfObjectsArePackedAndEveryRowIsRestored(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	requireRoundTrip := func(records ...revisioned.Record) (row []byte) {
		row = tablestore.AppendPackedValue(nil, records)
		actual, err := tablestore.DecodeIndexValue(nil, row)
		require.NoError(t, err)
		require.Equal(t, tablestore.AppendIndexValue(nil, records), tablestore.AppendIndexValue(nil, actual))
		return row
	}
	for range 20_000 {
		stored := drawObjectRecord(random)
		require.True(t, tablestore.IsPackedRow(requireRoundTrip(stored)), "record=%+v", stored)
		requireRoundTrip(stored, drawObjectRecord(random))
		stored.Header[random.IntN(len(stored.Header))] = byte(random.Uint32())
		requireRoundTrip(stored)
		stored.Header = stored.Header[:random.IntN(len(stored.Header))]
		requireRoundTrip(stored)
	}
}

func TestRowsArePackedOnlyFromVersion5AndThenAll(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const keyCount = 1000
		f, random := testdisk.NewWithFormat(t, format.Version4), rand.New(rand.NewPCG(3, 4))
		headers := map[int][]byte{}
		var token uint64
		putObject := func(index int) {
			token++
			stored := revisioned.Record{Revision: revisioned.Revision{Token: token}, Flags: revisioned.Marked, Header: drawObjectRecord(random).Header}
			require.NoError(t, retryMutation(f, func() error {
				_, err := f.Put(testdisk.FormatKey(index), stored, nil, nil)
				return err
			}))
			headers[index] = stored.Header
		}
		for index := range keyCount {
			putObject(index)
		}
		testdisk.WaitForMaintenance()
		require.Zero(t, f.CountPackedRows())

		require.NoError(t, f.Volume.RaiseVersions(format.Versions{Disk: format.Version5, Cluster: format.Version5}))
		// Each checkpoint packs 64 rows, and also replaces one of them.
		for round := range 5 {
			putObject(64*round + 1)
			require.NoError(t, f.Checkpoint())
			f.OpenImage(f.CloneDurableFiles())
		}
		require.Less(t, f.CountPackedRows(), keyCount)
		time.Sleep(time.Minute)
		require.Equal(t, keyCount, f.CountPackedRows())
		for index, expected := range headers {
			require.Equal(t, expected, f.GetRecord(index).Header, "key index=%d", index)
		}
		f.Reopen()
		testdisk.WaitForMaintenance()
		writeCount := f.Stats().Writes
		time.Sleep(time.Minute)
		require.Equal(t, writeCount, f.Stats().Writes, "expected no further checkpoint")
	})
}
