package heal

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/format"
	"skerry/internal/kv/replica"
	"skerry/internal/storage/disk"
)

func openLocalDisk(t *testing.T) *localDisk {
	fs := vfs.NewMem()
	require.NoError(t, disk.Format(fs, "/disk", disk.Identity{ClusterID: "test"}, format.Newest))
	store, err := disk.Open(disk.Options{FS: fs, Directory: "/disk"})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, store.Close()) })
	return &localDisk{store: store}
}

func TestTraversalResumesAndSeesWritesBehindItsScan(t *testing.T) {
	local := openLocalDisk(t)
	var expected, actual []string
	putRecord := func(name string, flags disk.Flags) {
		_, err := local.store.Put(name, disk.Record{Version: disk.Version{Token: 1}, Flags: flags}, nil, nil)
		require.NoError(t, err)
		if flags == disk.HasExtents {
			expected = append(expected, name)
		}
	}
	for index := range 3 * traversalPageSize {
		putRecord(fmt.Sprintf("key%05d", index), disk.HasExtents*disk.Flags(index%2))
	}
	for page := (traversalPage{}); !page.isLast; {
		var err error
		page, err = loadState(local.store, followerStateName, decodeTraversal).readPage(local.store)
		require.NoError(t, err)
		require.NoError(t, local.saveState(followerStateName, page.next.encode()))
		if actual = append(actual, page.names...); page.next.nextName != "" {
			putRecord("behind-"+page.next.nextName, disk.HasExtents)
		}
	}
	assert.Equal(t, expected, actual)
}

func TestQueueKeepsEntryReportedDuringItsRepair(t *testing.T) {
	queue := loadRepairQueue(openLocalDisk(t))
	queue.addSuspects("key", suspects{ids: []disk.ExtentID{{1}}})
	job := queue.listDueJobs()[0]
	queue.addSuspects("key", suspects{ids: []disk.ExtentID{{2}}})
	queue.removeRepaired(job)

	job = queue.listDueJobs()[0]
	assert.True(t, job.entry.suspects.contains(disk.ExtentID{2}))
	assert.False(t, job.entry.suspects.contains(disk.ExtentID{3}))
	queue.removeRepaired(job)
	assert.Zero(t, queue.countPending())
}

func TestQueueStoresSuspectsAndOverflow(t *testing.T) {
	local := openLocalDisk(t)
	queue := loadRepairQueue(local)
	for index := range byte(maxSuspectIDs + 1) {
		require.True(t, queue.addSuspects("many", suspects{ids: []disk.ExtentID{{index}}}))
	}
	for index := range maxQueuedRecords {
		queue.addFailure(fmt.Sprint(index), errors.New("no sources"))
	}
	assert.False(t, queue.addSuspects("refused", suspects{}))
	assert.Len(t, queue.listFailures(), maxQueuedRecords-1)
	require.NoError(t, queue.save())

	queue = loadRepairQueue(local)
	assert.Equal(t, maxQueuedRecords+1, queue.countPending())
	assert.WithinDuration(t, time.Now(), queue.getOverflowTime(), time.Minute)
	assert.Equal(t, suspects{includesAll: true}, queue.entries["many"].suspects)
}

func TestPhaseIsIdleOnlyAfterCopiedRecordsAreInspected(t *testing.T) {
	records := replica.Status{Attached: true, Joined: true, Voting: true, RepairedCount: 7}
	assert.Equal(t, PhaseIdle, selectPhase(records, backlog{isEmpty: true, copiedCount: 7}, 0))
	assert.Equal(t, PhaseExtents, selectPhase(records, backlog{isEmpty: true, copiedCount: 6}, 0))
	assert.Equal(t, PhaseExtents, selectPhase(records, backlog{isEmpty: true, copiedCount: 7}, 1))
	records.RepairedCount = 0
	assert.Equal(t, PhaseExtents, selectPhase(records, backlog{}, 0))
}

func TestExactlyOneHolderCollects(t *testing.T) {
	layout, err := topology.New(8, 1, 0, [16]byte{})
	require.NoError(t, err)
	for holders := quorum.Mask(1); holders < 1<<8; holders++ {
		collectorCount := 0
		for position := range holders.Positions() {
			finder := garbageFinder{localDisk: &localDisk{Options: Options{Topology: layout}, position: position}}
			if finder.isCollector(fmt.Sprint("object", holders), holders) {
				collectorCount++
			}
		}
		assert.Equal(t, 1, collectorCount, "holders=%b", holders)
	}
}

func checkRoundTrip[T interface{ encode() []byte }](t *testing.T, input []byte, decode func(*wire.Decoder) T) {
	d := wire.NewDecoder(input)
	if decoded := decode(d); d.Err() == nil {
		assert.Equal(t, decoded, decode(wire.NewDecoder(decoded.encode())))
	}
}

func FuzzStateDecoders(f *testing.F) {
	f.Add(traversal{disk.Cursor{Run: 1, Position: 2}, true, "key"}.encode())
	f.Add(sweepSchedule{pass: sweepPass{stageExtents, 1, "a", "b", "c", 2}, logEnd: 3}.encode())
	f.Add(storedQueue{true, map[string]queueEntry{"key": {suspects: suspects{ids: []disk.ExtentID{{1}}}}}}.encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		checkRoundTrip(t, input, decodeTraversal)
		checkRoundTrip(t, input, decodeSchedule)
		checkRoundTrip(t, input, decodeQueue)
	})
}
