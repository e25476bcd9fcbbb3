package message

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
)

// fuzzRoundTrip checks that whatever decode accepts survives encoding and decoding unchanged.
func fuzzRoundTrip[T any](f *testing.F, example T, decode func(*wire.Decoder) T, encode func(*T, []byte) []byte) {
	require.Equal(f, example, decode(wire.NewDecoder(encode(&example, nil))))
	f.Add(encode(&example, nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		d := wire.NewDecoder(input)
		expected := decode(d)
		if d.Err() != nil {
			return
		}
		d = wire.NewDecoder(encode(&expected, nil))
		require.Equal(t, expected, decode(d))
		require.NoError(t, d.Err())
		require.Zero(t, d.Len())
	})
}

func newExampleRecord() revisioned.Record {
	return revisioned.Record{Revision: revisioned.Revision{Token: 8, Sequence: 1}, Flags: revisioned.Marked, DataShards: 2, ShardSize: 5, Header: []byte("header")}
}

func appendExampleRevisions(b []byte) []byte {
	return AppendRevisions(b, []revisioned.Record{newExampleRecord()}, [][]byte{[]byte("shard")})
}

func FuzzGrantRequest(f *testing.F) {
	fuzzRoundTrip(f, GrantRequest{Key: "key", Token: 8, StartTime: 3, Detail: DetailShards}, ReadGrantRequest, (*GrantRequest).Append)
}

func FuzzRevocation(f *testing.F) {
	fuzzRoundTrip(f, Revocation{Key: "key"}, ReadRevocation, (*Revocation).Append)
}

func FuzzWriteRequest(f *testing.F) {
	fuzzRoundTrip(f, WriteRequest{Key: "key", PurgeEpoch: 2, Record: newExampleRecord()}, ReadWriteRequest, (*WriteRequest).Append)
}

func FuzzMarkRequest(f *testing.F) {
	fuzzRoundTrip(f, MarkRequest{Key: "key", Revision: newExampleRecord().Revision, Acknowledged: 7}, ReadMarkRequest, (*MarkRequest).Append)
}

func FuzzValidateRequest(f *testing.F) {
	example := ValidateRequest{Key: "key", Cached: protocol.CachedRevision{Revision: newExampleRecord().Revision, Token: 16, PurgeEpoch: 2}}
	fuzzRoundTrip(f, example, ReadValidateRequest, (*ValidateRequest).Append)
}

func FuzzReadRequest(f *testing.F) {
	fuzzRoundTrip(f, ReadRequest{Keys: []string{"a", "b"}, Detail: DetailRevisions}, ReadReadRequest, (*ReadRequest).Append)
}

func FuzzScanRequest(f *testing.F) {
	fuzzRoundTrip(f, ScanRequest{Prefix: "a", StartAt: "ab", Delimiter: "/", LiveKeyLimit: 9, IsListing: true}, ReadScanRequest, (*ScanRequest).Append)
}

func FuzzPartitionRequest(f *testing.F) {
	fuzzRoundTrip(f, PartitionRequest{Process: 1, FirstToken: 8, LastToken: 16}, ReadPartitionRequest, (*PartitionRequest).Append)
}

func FuzzExportRequest(f *testing.F) {
	fuzzRoundTrip(f, ExportRequest{Key: "key", MoveNumber: 3, Detail: DetailShards}, ReadExportRequest, (*ExportRequest).Append)
}

// requireValidCandidates checks what recovery and erasure decoding rely on.
func requireValidCandidates(t *testing.T, candidates Candidates) {
	for index, c := range candidates {
		require.True(t, index == 0 || candidates[index-1].Revision.Compare(c.Revision) > 0, "revisions must descend")
		require.NotZero(t, c.Disks)
		require.Zero(t, c.ShardDisks&^c.Disks)
		var senders diskset.Mask
		for position, shard := range c.Shards {
			if shard != nil {
				require.Len(t, shard, int(c.ShardSize))
				senders |= diskset.MaskOf(position)
			}
		}
		require.Equal(t, senders.Count(), c.ShardCount)
	}
}

func FuzzCandidates(f *testing.F) {
	f.Add(appendExampleRevisions(nil), appendExampleRevisions(nil))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var candidates Candidates
		candidates.Read(0, wire.NewDecoder(first))
		candidates.Read(diskset.MaxDiskCount-1, wire.NewDecoder(second))
		requireValidCandidates(t, candidates)
	})
}

func FuzzScanMerger(f *testing.F) {
	entry := appendExampleRevisions(wire.AppendBool(wire.AppendString(wire.AppendBool([]byte{byte(SourceVoting)}, true), "key"), false))
	entry = slices.Clip(wire.AppendBool(entry, false))
	f.Add(wire.AppendBool(wire.AppendString(entry, ""), true), wire.AppendBool(wire.AppendString(entry, "next"), false))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var merger ScanMerger
		merger.Add(0, wire.NewDecoder(first))
		merger.Add(1, wire.NewDecoder(second))
		keys := merger.ListKeys()
		for index, key := range keys {
			require.True(t, index == 0 || keys[index-1].Key < key.Key, "keys must ascend")
			require.True(t, merger.NextKey == "" || key.Key < merger.NextKey, "every reply must cover the key")
			require.NotEmpty(t, key.Candidates)
			requireValidCandidates(t, key.Candidates)
		}
	})
}
