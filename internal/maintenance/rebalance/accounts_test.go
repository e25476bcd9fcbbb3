package rebalance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/server"
	"skerry/internal/testutil/knownbug"
	"skerry/internal/testutil/memnet"
)

// putKeysOfFirstSet stores count objects of size bytes in set 0.
func (f *fixture) putKeysOfFirstSet(count, size int) (keys []string) {
	for index := 0; len(keys) < count; index++ {
		if key := fmt.Sprint(index); f.getObjects().LocateObject(bucket, key).Set == 0 {
			keys = append(keys, key)
			f.putObject(key, make([]byte, size))
		}
	}
	f.WaitUntilHealthy()
	return keys
}

func TestMovingObjectsCountOnce(t *testing.T) {
	const objectCount, objectSize, partSize = 20, 1000, 300
	runWithoutMovers(t, func(f *fixture) {
		keys := f.putKeysOfFirstSet(objectCount, objectSize)
		f.uploadParts(keys[0], make([]byte, partSize))
		f.WaitUntilHealthy()
		expected := codec.Usage{ObjectCount: objectCount, ObjectBytes: objectCount * objectSize, UploadBytes: partSize}
		// The destination is read first, so that an import between the two reads cannot count twice.
		measureUsage := func() (usage codec.Usage) {
			node := f.Nodes[0]
			for _, set := range []int{1, 0} {
				accounts, err := node.Mover.ReadAccounts(f.ctx, node.Replicas.Store(set))
				require.NoError(f, err)
				usage = usage.Add(codec.SumAccounts(accounts)[bucket])
			}
			return usage
		}
		f.Network.SetDefaultLink(memnet.Link{Delay: 5 * time.Millisecond})
		f.startMove(keys...)
		f.startMovers()
		for isDropped := false; !isDropped; time.Sleep(time.Millisecond) {
			stored, err := f.Nodes[0].Replicas.Store(0).ReadAccounts(f.ctx)
			require.NoError(f, err)
			isDropped = len(stored) == 0
			usage := measureUsage()
			require.LessOrEqual(f, usage.ObjectBytes, expected.ObjectBytes)
			require.LessOrEqual(f, usage.UploadBytes, expected.UploadBytes)
		}
		f.WaitUntilSettled()
		f.WaitUntilHealthy()
		usage, err := f.Nodes[0].Admin.MeasureUsage(f.ctx, nil, false)
		require.NoError(f, err)
		require.Equal(f, expected, usage[bucket])
	})
}

func TestImportedUploadCountsOnce(t *testing.T) {
	runWithoutMovers(t, func(f *fixture) {
		f.uploadParts("key", []byte("part"))
		move := f.startMove("key")
		entries, _, err := f.Nodes[0].Records.ScanMove(f.ctx, &move, "", 10)
		require.NoError(f, err)
		for _, entry := range entries {
			_, err := f.GetRunningNode().References.ImportRecord(f.ctx, entry.Key.Name, record.KnownData{})
			require.NoError(f, err)
		}
		uploads, err := f.GetRunningNode().Uploads.MeasureUploads(f.ctx)
		require.NoError(f, err)
		require.Equal(f, 1, uploads[bucket].UploadCount)
		require.EqualValues(f, len("part"), uploads[bucket].Bytes)
	})
}

// replaceObjectsInMove stores four objects of 1,000 bytes and starts to move three. It then deletes one, and
// overwrites one with 10 bytes. Only the server that reports the source's usage has a mover, which is not elected.
func (f *fixture) replaceObjectsInMove() (reporter *server.Node) {
	keys := f.putKeysOfFirstSet(4, 1000)
	reporter = f.Nodes[f.Nodes[0].Sets.Get(0).Servers[0]]
	reporter.Mover.Attach(reporter.Replicas.Store(0))
	f.startMove(keys[:3]...)
	time.Sleep(time.Second)
	require.NoError(f, f.getObjects().DeleteObject(f.ctx, bucket, keys[0], object.Condition{}))
	f.putObject(keys[1], make([]byte, 20))
	f.putObject(keys[1], make([]byte, 10))
	return reporter
}

func (f *fixture) measureObjectBytes() int64 {
	usage, err := f.Nodes[0].Admin.MeasureUsage(f.ctx, nil, true)
	require.NoError(f, err)
	return usage[bucket].ObjectBytes
}

func TestObjectDeletedInARunningMoveDoesNotCount(t *testing.T) {
	runWithoutMovers(t, func(f *fixture) {
		reporter := f.replaceObjectsInMove()
		time.Sleep(100 * time.Millisecond)
		require.EqualValues(f, 2010, f.measureObjectBytes())

		for index, node := range f.Nodes {
			for _, set := range node.Layout.Current().ListServerSets(index) {
				if node != reporter || set != 0 {
					node.Mover.Attach(node.Replicas.Store(set))
				}
			}
		}
		for layout := reporter.Layout; len(layout.Current().Moves) > 0; time.Sleep(10 * time.Millisecond) {
			require.GreaterOrEqual(f, f.measureObjectBytes(), int64(1010), "only the object that is being copied may be missing")
		}
		f.WaitUntilSettled()
		f.WaitUntilHealthy()
		require.EqualValues(f, 2010, f.measureObjectBytes())
	})
}

func TestObjectDeletedInARunningMoveDoesNotCountAfterARestart(t *testing.T) {
	runWithoutMovers(t, func(f *fixture) {
		reporter := f.replaceObjectsInMove()
		time.Sleep(time.Second)
		reporter.Mover.Detach(0)
		reporter.Mover.Attach(reporter.Replicas.Store(0))
		var violation error
		if objectBytes := f.measureObjectBytes(); objectBytes != 2010 {
			violation = fmt.Errorf("the bucket has objectBytes=%d, expected 2010", objectBytes)
		}
		knownbug.Expect(f, "after a restart, an object that was deleted in a running move counts until the move reaches it", violation)
	})
}
