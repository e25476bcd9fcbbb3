package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/kv/protocol"
	"skerry/internal/storage/disk"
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

func newExampleRecord() disk.Record {
	return disk.Record{Version: disk.Version{Token: 8, Sequence: 1}, Flags: disk.Marked, DataShards: 2, ShardSize: 5, Header: []byte("header")}
}

func appendExampleVersions(b []byte) []byte {
	return appendVersions(b, []disk.Record{newExampleRecord()}, [][]byte{[]byte("shard")})
}

func FuzzGrantRequest(f *testing.F) {
	fuzzRoundTrip(f, GrantRequest{Key: "key", Token: 8, StartTime: 3, Detail: DetailShards}, readGrantRequest, (*GrantRequest).Append)
}

func FuzzRevocation(f *testing.F) {
	fuzzRoundTrip(f, Revocation{Key: "key"}, ReadRevocation, (*Revocation).append)
}

func FuzzWriteRequest(f *testing.F) {
	fuzzRoundTrip(f, WriteRequest{Key: "key", PurgeEpoch: 2, Record: newExampleRecord()}, readWriteRequest, (*WriteRequest).Append)
}

func FuzzMarkRequest(f *testing.F) {
	fuzzRoundTrip(f, MarkRequest{Key: "key", Version: newExampleRecord().Version, Acknowledged: 7}, readMarkRequest, (*MarkRequest).Append)
}

func FuzzValidateRequest(f *testing.F) {
	example := ValidateRequest{Key: "key", Cached: protocol.CachedVersion{Version: newExampleRecord().Version, Token: 16, PurgeEpoch: 2}}
	fuzzRoundTrip(f, example, readValidateRequest, (*ValidateRequest).Append)
}

func FuzzReadRequest(f *testing.F) {
	fuzzRoundTrip(f, ReadRequest{Keys: []string{"a", "b"}, Detail: DetailVersions}, readReadRequest, (*ReadRequest).Append)
}

func FuzzScanRequest(f *testing.F) {
	fuzzRoundTrip(f, ScanRequest{Prefix: "a", StartAt: "ab", Delimiter: "/", LiveKeyLimit: 9, IsListing: true}, readScanRequest, (*ScanRequest).Append)
}

func FuzzPollReply(f *testing.F) {
	decode := func(d *wire.Decoder) pollReply {
		reply, err := decodePollReply(d.Rest())
		if err != nil {
			d.Fail()
		}
		return reply
	}
	example := pollReply{tokenCeiling: 8, next: disk.Cursor{Run: 1, Position: 2}, hasMore: true, changes: []disk.Change{{Key: "key"}}}
	fuzzRoundTrip(f, example, decode, func(reply *pollReply, b []byte) []byte { return reply.append(append(b, byte(sourceVoting))) })
}

// requireValidCandidates checks what recovery and erasure decoding rely on.
func requireValidCandidates(t *testing.T, candidates Candidates) {
	for index, c := range candidates {
		require.True(t, index == 0 || candidates[index-1].Version.Compare(c.Version) > 0, "versions must descend")
		require.NotZero(t, c.Holders)
		require.Zero(t, c.ShardHolders&^c.Holders)
		var senders quorum.Mask
		for position, shard := range c.Shards {
			if shard != nil {
				require.Len(t, shard, int(c.ShardSize))
				senders |= quorum.MaskOf(position)
			}
		}
		require.Equal(t, senders.Count(), c.ShardCount)
	}
}

func FuzzCandidates(f *testing.F) {
	f.Add(appendExampleVersions(nil), appendExampleVersions(nil))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var candidates Candidates
		candidates.Read(0, wire.NewDecoder(first))
		candidates.Read(quorum.MaxDiskCount-1, wire.NewDecoder(second))
		requireValidCandidates(t, candidates)
	})
}

func FuzzScanMerger(f *testing.F) {
	entry := appendExampleVersions(wire.AppendBool(wire.AppendString(wire.AppendBool([]byte{byte(sourceVoting)}, true), "key"), false))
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
