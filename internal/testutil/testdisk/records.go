package testdisk

import (
	"errors"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testbytes"
)

func FormatKey(index int) string { return fmt.Sprintf("key/%06d", index) }

func GenerateShard(index, token int) []byte { return testbytes.Generate(index*100+token, 1000) }

// PutKey durably writes a version of key number index, and then marks it.
func (f *Fixture) PutKey(index, token int) error {
	record, result := revisioned.Record{Revision: revisioned.Revision{Token: uint64(token)}, Header: []byte("header")}, make(chan error, 1)
	if _, err := f.Put(FormatKey(index), record, GenerateShard(index, token), func(err error) { result <- err }); err != nil {
		return err
	}
	if err := <-result; err != nil {
		return err
	}
	return f.Mark(FormatKey(index), record.Revision)
}

func (f *Fixture) PutKeys(keyCount, token int) {
	for index := range keyCount {
		require.NoError(f.T, f.PutKey(index, token))
		time.Sleep(time.Microsecond) // lets checkpoints finish in a synctest bubble
	}
	require.NoError(f.T, f.Sync(f.T.Context()))
}

// PutAdjacentKeys is PutKeys with one group per segment, so that no padding separates the entries.
func (f *Fixture) PutAdjacentKeys(keyCount, token int) {
	for index := range keyCount {
		record := revisioned.Record{Revision: revisioned.Revision{Token: uint64(token)}, Header: []byte("header")}
		_, err := f.Put(FormatKey(index), record, GenerateShard(index, token), nil)
		require.NoError(f.T, errors.Join(err, f.Mark(FormatKey(index), record.Revision)))
	}
	require.NoError(f.T, f.Sync(f.T.Context()))
}

func (f *Fixture) PutTombstone(index, token int) error {
	_, err := f.Put(FormatKey(index), revisioned.Record{Revision: revisioned.Revision{Token: uint64(token)}, Flags: revisioned.Tombstone | revisioned.Marked}, nil, nil)
	return errors.Join(err, f.Sync(f.T.Context()))
}

func (f *Fixture) GetRecord(index int) revisioned.Record {
	records, err := f.Get(FormatKey(index))
	require.NoError(f.T, err)
	require.Len(f.T, records, 1, "key index=%d", index)
	return records[0]
}

// RequireKey checks the shard that PutKey has written.
func (f *Fixture) RequireKey(index, token int) {
	shard, err := f.ReadShard(f.T.Context(), FormatKey(index), f.GetRecord(index), disk.Client)
	require.NoError(f.T, err)
	require.Equal(f.T, GenerateShard(index, token), shard)
}

// RequireKeys checks the shards that PutKeys has written.
func (f *Fixture) RequireKeys(keyCount, token int) {
	for index := range keyCount {
		f.RequireKey(index, token)
	}
}

// FormatScatteredKey maps consecutive indexes to 40-byte keys in pseudorandom order.
func FormatScatteredKey(index int) string {
	return fmt.Sprintf("ogenomes\x00index/%016x/part.bai", uint64(index)*0x9e3779b97f4a7c15)
}
