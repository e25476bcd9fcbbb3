package disk

import (
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
)

func TestFormatAndIdentity(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		identity, err := ReadIdentity(f.memory, f.options.Directory)
		require.NoError(t, err)
		require.Equal(t, Identity{ClusterID: "test", Set: 2, Position: 3}, identity)
		require.Equal(t, identity, f.Identity())
		require.ErrorIs(t, Format(f.memory, f.options.Directory, Identity{}, format.Newest), os.ErrExist)
		_, err = Open(f.options)
		require.ErrorContains(t, err, "lock directory")

		empty := vfs.NewMem()
		_, err = Open(Options{FS: empty, Directory: "/"})
		require.ErrorIs(t, err, ErrUnformatted)
		names, err := empty.List("/")
		require.NoError(t, err)
		require.Empty(t, names)

		writeTestFile(t, empty, "/notes.txt", nil)
		require.ErrorContains(t, Format(empty, "/", identity, format.Newest), "notes.txt")
		require.NoError(t, empty.Rename("/notes.txt", "/lost+found"))
		require.NoError(t, Format(empty, "/", identity, format.Newest))
	})
}

func TestSizeLimits(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		put := func(keySize, headerSize, shardSize int) error {
			_, err := f.Put(strings.Repeat("k", keySize), Record{Header: make([]byte, headerSize)}, make([]byte, shardSize), nil)
			return err
		}
		require.ErrorContains(t, put(MaxKeySize+1, 0, 0), "keySize=")
		require.ErrorContains(t, put(1, MaxHeaderSize+1, 0), "headerSize=")
		require.ErrorContains(t, put(1, 0, MaxShardSize+1), "shardSize=")
		require.ErrorContains(t, f.SetState("name", make([]byte, MaxStateSize+1)), "valueSize=")
		require.ErrorContains(t, f.PutExtent(ExtentID{1}, make([]byte, MaxOwnerSize+1), nil, Client), "ownerSize=")

		require.NoError(t, put(MaxKeySize, MaxHeaderSize, MaxShardSize))
		require.NoError(t, f.SetState("name", make([]byte, MaxStateSize)))
		require.NoError(t, f.Sync(t.Context()))
		f.openImage(f.cloneDurableFiles())
		require.Len(t, f.State("name"), MaxStateSize)
		require.EqualValues(t, 1, f.Stats().RecordCount)
	})
}

func TestGroupCommit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(1, 1)
		before := f.Stats()
		clearFault := f.faults.Inject(faultfs.Fault{Operations: hookfs.Sync, Hang: true})
		acknowledgedCount := 0
		for index := range 20 {
			_, err := f.Put(formatKey(index), Record{Version: Version{Token: 2}, Flags: Marked}, generateShard(index, 2), func(err error) {
				assert.NoError(t, err)
				acknowledgedCount++
			})
			require.NoError(t, err)
			synctest.Wait()
		}
		f.requireKeys(20, 2)
		require.Zero(t, acknowledgedCount)
		require.ErrorIs(t, f.putKey(20, 2), ErrBusy)
		clearFault()
		synctest.Wait()
		require.Equal(t, 20, acknowledgedCount)

		require.NoError(t, f.SetState("name", []byte("value")))
		synctest.Wait()
		require.Equal(t, before.Fsyncs+2, f.Stats().Fsyncs)
		require.Equal(t, before.Writes+2, f.Stats().Writes)
		time.Sleep(lazyCommitDelay)
		synctest.Wait()
		f.openImage(f.cloneDurableFiles())
		require.Equal(t, "value", string(f.State("name")))
	}, func(options *Options) { options.MaxPendingBytes = 23_500 }) // one padded entry, and 19 that share a group
}

func TestScanMergesIndexAndOverlay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, keys := range []string{"a b/1 b/3 c e g", "b/2 b/4 c d f h"} {
			f.reopen()
			for key := range strings.FieldsSeq(keys) {
				_, err := f.Put(key, Record{}, nil, nil)
				require.NoError(t, err)
			}
		}
		require.NoError(t, f.Remove("e", Version{}))
		listKeys := func(start, end, last string) string {
			var keys []string
			require.NoError(t, f.Scan(start, end, func(key string, _ []Record) (string, bool) {
				keys = append(keys, key)
				return map[string]string{"b/1": "b0", "d": "a"}[key], key != last
			}))
			return strings.Join(keys, " ")
		}
		require.Equal(t, "a b/1 c d f g h", listKeys("", "", ""))
		require.Equal(t, "b/2 b/3 b/4 c d", listKeys("b/2", "f", ""))
		require.Equal(t, "d f", listKeys("c0", "g", ""))
		require.Equal(t, "c d", listKeys("c", "", "d"))
		require.Empty(t, listKeys("g", "a", ""))
	})
}

func TestSequentialReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putAdjacentKeys(100, 1)
		var refs []ShardRef
		for position, done := uint64(0), false; !done; {
			var keys []string
			var err error
			keys, position, done, err = f.ScanLog(f.t.Context(), position, 7, Heal)
			require.NoError(t, err)
			for _, key := range keys {
				require.Equal(t, formatKey(len(refs)), key)
				refs = append(refs, ShardRef{key, f.getRecord(len(refs))})
			}
		}
		readCount, visitedCount := f.Stats().Reads, 0
		f.ReadShards(f.t.Context(), refs, Heal, func(index int, shard []byte, err error) {
			require.NoError(t, err)
			require.Equal(t, generateShard(index, 1), shard)
			visitedCount++
		})
		require.Equal(t, 100, visitedCount)
		require.Equal(t, readCount+4, f.Stats().Reads, "expected one read per segment")
	})
}

func TestDiscardRecords(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(100, 5)
		require.NoError(t, f.SetState("name", []byte("value")))
		require.NoError(t, f.PutExtent(ExtentID{1}, nil, []byte("shard"), Client))
		require.NoError(t, f.DiscardRecords())
		f.putKeys(10, 1)
		for range 2 {
			waitForMaintenance()
			f.requireKeys(10, 1)
			f.requireExtent(ExtentID{1}, []byte("shard"))
			require.EqualValues(t, 10, f.Stats().RecordCount)
			require.Equal(t, "value", string(f.State("name")))
			f.openImageWithout(f.resolvePath(indexDirectory))
		}
	})
}

func TestResolveCursor(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(3, 1)
		image, imageEnd, earlyCursor := f.cloneDurableFiles(), f.findSegment(0).End, f.Head()
		f.putKeys(10, 2)
		lostCursor := f.Head()
		f.reopen()
		unknownCursor := f.Head()
		f.openImage(image)
		f.putKeys(20, 3)

		for cursor, expected := range map[Cursor]uint64{earlyCursor: earlyCursor.Position, lostCursor: imageEnd} {
			position, ok := f.Resolve(cursor)
			require.True(t, ok)
			require.Equal(t, expected, position)
			changes, next, err := f.ReadChanges(f.t.Context(), position, 100)
			require.NoError(t, err)
			require.Len(t, changes, 20)
			require.Equal(t, f.Head().Position, next)
		}
		for _, cursor := range []Cursor{{}, unknownCursor} {
			_, ok := f.Resolve(cursor)
			require.False(t, ok)
		}
	})
}
