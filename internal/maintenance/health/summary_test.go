package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
)

// summarizeChanged summarizes 8 healthy servers x 2 disks after change has edited the disks of set 1.
func summarizeChanged(t *testing.T, change func(disks []*DiskStatus)) *ClusterStatus {
	layout, err := topology.New(8, 2, 0, [16]byte{})
	require.NoError(t, err)
	servers := make([]ServerStatus, len(layout.Servers))
	var disks []*DiskStatus
	for index := range servers {
		server := &servers[index]
		*server = ServerStatus{Name: fmt.Sprint("server", index), State: ServerOnline}
		for set := range layout.Sets {
			server.Disks = append(server.Disks, DiskStatus{
				Server: server.Name, Path: fmt.Sprint("/mnt/disk", set), Set: set, Position: index, State: DiskOnline, Voting: true,
			})
		}
		disks = append(disks, &server.Disks[1])
	}
	change(disks)
	return Summarize(layout, servers, time.Now())
}

func failDisks(disks []*DiskStatus) {
	for _, disk := range disks {
		disk.State, disk.Voting = "failed", false
	}
}

func fillDisks(disks []*DiskStatus) {
	for _, disk := range disks {
		disk.Full = true
	}
}

func TestCheckStopCountsFullDisksUntilTheSetIsFull(t *testing.T) {
	for fullCount, expected := range []bool{true, true, false, true} {
		status := summarizeChanged(t, func(disks []*DiskStatus) { fillDisks(disks[:fullCount]) })
		assert.Equal(t, expected, status.CheckStop([]string{"server7"}).Safe, "fullCount=%d", fullCount)
	}
}

func TestStateAndFailureTolerance(t *testing.T) {
	for name, test := range map[string]struct {
		change    func([]*DiskStatus)
		state     State
		tolerance int
	}{
		"no fault":            {func([]*DiskStatus) {}, Healthy, 2},
		"extent backlog":      {func(d []*DiskStatus) { d[0].State = DiskHealing }, Healing, 1},
		"failed disk":         {func(d []*DiskStatus) { failDisks(d[:1]) }, Degraded, 1},
		"no write quorum":     {func(d []*DiskStatus) { failDisks(d[:3]) }, Unavailable, 0},
		"full disk":           {func(d []*DiskStatus) { fillDisks(d[:1]) }, Degraded, 1},
		"too many full disks": {func(d []*DiskStatus) { fillDisks(d[:3]) }, Unavailable, 0},
		"parity disks away during a rebuild of extents": {func(d []*DiskStatus) {
			failDisks(d[:2])
			d[2].State = DiskHealing
			d[2].Heal.IsRebuild = true
		}, Unavailable, 0},
		"parity disks away and a corrupt shard": {func(d []*DiskStatus) {
			failDisks(d[:2])
			d[2].State = DiskHealing
			d[2].Heal.UnrepairableCount = 1
		}, Unavailable, 0},
		"parity disks away during a catch-up": {func(d []*DiskStatus) {
			failDisks(d[:2])
			d[2].State = DiskHealing
		}, Degraded, 0},
		"disk just started": {func(d []*DiskStatus) { d[0].LaggingPositions = 0xfe }, Healing, 2},
		"two disks missed a write": {func(d []*DiskStatus) {
			for _, holder := range d[2:] {
				holder.LaggingPositions = 0b11
			}
		}, Healing, 0},
	} {
		status := summarizeChanged(t, test.change)
		assert.Equal(t, test.state, status.State, name)
		assert.Equal(t, test.tolerance, status.Sets[1].FailureTolerance, name)
		assert.Equal(t, Healthy, status.Sets[0].State, name)
	}
}

func TestCheckStopNamesBlockingSets(t *testing.T) {
	status := summarizeChanged(t, func(disks []*DiskStatus) {
		failDisks(disks[:1])
		disks[1].State = DiskHealing
	})
	assert.True(t, status.CheckStop([]string{"server0", "server1"}).Safe)
	verdict := status.CheckStop([]string{"server2"})
	assert.False(t, verdict.Safe)
	require.Len(t, verdict.BlockingSets, 1)
	assert.Equal(t, 1, verdict.BlockingSets[0].Index)
	assert.Len(t, verdict.BlockingSets[0].ImpairedDisks, 2)

	status.Servers[5].State = ServerDraining
	assert.False(t, status.CheckStop([]string{"server0"}).Safe)
}

func TestSlowDisksAreRelativeToTheirSet(t *testing.T) {
	status := summarizeChanged(t, func(disks []*DiskStatus) {
		for _, disk := range disks {
			disk.FsyncLatency, disk.ReadLatency = 30*time.Millisecond, time.Microsecond
		}
		disks[3].FsyncLatency = 200 * time.Millisecond
		disks[4].ReadLatency = time.Millisecond
	})
	for disk := range status.AllDisks() {
		assert.Equal(t, disk.Set == 1 && disk.Position == 3, disk.Slow, "set=%d, position=%d", disk.Set, disk.Position)
	}
}

func TestSharedFilesystemCountsOnce(t *testing.T) {
	status := summarizeChanged(t, func(disks []*DiskStatus) {
		for index, filesystem := range []string{"host:1", "host:1", "host:2"} {
			disks[index].Filesystem, disks[index].Capacity = filesystem, Capacity{CapacityBytes: 100, UsedBytes: 10, FreeBytes: 70}
		}
	})
	assert.Equal(t, Capacity{CapacityBytes: 200, UsedBytes: 30, FreeBytes: 140}, status.Capacity)
}

func TestETAIsUnknownIfThatOfAnyDiskIs(t *testing.T) {
	for secondETA, expected := range map[time.Duration]time.Duration{time.Hour: time.Hour, 0: 0} {
		status := summarizeChanged(t, func(disks []*DiskStatus) {
			for index, eta := range []time.Duration{time.Minute, secondETA} {
				disks[index].State = DiskHealing
				disks[index].Heal.ETA = eta
			}
		})
		assert.Equal(t, expected, status.Healing.ETA)
	}
}
