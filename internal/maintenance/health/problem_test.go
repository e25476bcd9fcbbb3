package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/sweep"
)

const day = 24 * time.Hour

func listProblems(status *ClusterStatus) (lines []string) {
	for _, problem := range status.Problems {
		lines = append(lines, fmt.Sprintf("%s %s", problem.Kind, problem.Subject))
	}
	return lines
}

func TestServerProblems(t *testing.T) {
	now := time.Now()
	useCertificate := func(age, remaining time.Duration) func(*ServerStatus) {
		return func(s *ServerStatus) {
			s.Certificate = &Certificate{NotBefore: now.Add(-age), NotAfter: now.Add(remaining)}
		}
	}
	for name, test := range map[string]struct {
		change   func(*ServerStatus)
		state    State
		expected []string
	}{
		"other root key":      {func(s *ServerStatus) { s.RootKeyFingerprints = []string{"b"} }, Degraded, []string{"root_key_differs server0"}},
		"rotation":            {func(s *ServerStatus) { s.RootKeyFingerprints = []string{"b", "a"} }, Healthy, nil},
		"expired certificate": {useCertificate(90*day, -time.Second), Degraded, []string{"certificate_invalid server0"}},
		"future certificate":  {useCertificate(-day, 90*day), Degraded, []string{"certificate_invalid server0"}},
		"old certificate":     {useCertificate(80*day, 10*day), Healthy, []string{"certificate_renewal server0"}},
		"one-day certificate": {useCertificate(day/2, day/2), Healthy, nil},
		"slow clock":          {func(s *ServerStatus) { s.Time = now.Add(-5 * time.Minute) }, Healthy, []string{"clock_skew server0"}},
		"draining":            {func(s *ServerStatus) { s.State = ServerDraining }, Healthy, []string{"server_draining server0"}},
		"duplicate name": {
			func(s *ServerStatus) { s.DuplicatePeers = map[string]string{"server5": "two processes"} }, Degraded, []string{"duplicate_server server5"},
		},
	} {
		status := summarizeChanged(t, func([]*DiskStatus) {})
		for index := range status.Servers {
			status.Servers[index].Time = now
			status.Servers[index].RootKeyFingerprints = []string{"a"}
		}
		test.change(&status.Servers[0])
		status.diagnose()
		assert.Equal(t, test.expected, listProblems(status), name)
		assert.Equal(t, test.state, status.State, name)
	}
}

func TestDiskProblemsAreOrderedByUrgency(t *testing.T) {
	status := summarizeChanged(t, func(disks []*DiskStatus) {
		disks[1].SweepOverdue = true
		disks[2].Slow = true
		disks[2].FsyncLatency = 250 * time.Millisecond
		failDisks(disks[3:4])
		disks[3].Cause = "input/output error"
	})
	require.Equal(t, []string{
		"disk_out_of_service server3 /mnt/disk1", "disk_slow server2 /mnt/disk1", "sweep_overdue server1 /mnt/disk1",
	}, listProblems(status))
	assert.Equal(t, "failed: input/output error", status.Problems[0].Detail)
	assert.Contains(t, status.Problems[1].Detail, "fsync 250ms")
}

func TestIndexOfAHardDiskIsAProblemBeforeItOutgrowsItsMemory(t *testing.T) {
	status := summarizeChanged(t, func(disks []*DiskStatus) {
		for index, memoryBytes := range []uint64{0, 120, 130} {
			disks[index].IndexBytes = 100
			disks[index].IndexMemoryBytes = memoryBytes
		}
	})
	require.Equal(t, []string{"index_memory server1 /mnt/disk1"}, listProblems(status))
}

func TestFullFlashIsNamedAsTheCauseOfAFullDisk(t *testing.T) {
	status := summarizeChanged(t, func(disks []*DiskStatus) {
		disks[1].Capacity = Capacity{CapacityBytes: 600 << 20, UsedBytes: 72 << 20}
		disks[1].Full, disks[1].FlashFull = true, true
	})
	require.Equal(t, []string{"disk_full server1 /mnt/disk1"}, listProblems(status))
	assert.Contains(t, status.Problems[0].Detail, "its flash is full, and it uses 72 MiB of 600 MiB")
}

func TestUnlistedProblemsAreCounted(t *testing.T) {
	status := summarizeChanged(t, fillDisks)
	assert.Equal(t, NoSpace, status.Sets[1].Outage)
	assert.Contains(t, listProblems(status), "disk_full and 5 more")
	assert.Equal(t, 8, status.CountProblems()[ProblemDiskFull])
}

func TestClassifyFullness(t *testing.T) {
	for _, test := range []struct {
		capacity, free       uint64
		isFull, isAlmostFull bool
	}{
		{capacity: 0, free: 0},
		{capacity: 20e12, free: 3e12},
		{capacity: 20e12, free: 100e9, isAlmostFull: true},
		{capacity: 20e12, free: 100e6, isAlmostFull: true, isFull: true},
		{capacity: 256 << 20, free: 2 << 20, isAlmostFull: true, isFull: true},
	} {
		disk := DiskStatus{Capacity: Capacity{CapacityBytes: test.capacity, FreeBytes: test.free}}
		disk.Classify(time.Now(), day)
		assert.Equal(t, test.isFull, disk.Full, "%+v", test)
		assert.Equal(t, test.isAlmostFull, disk.AlmostFull, "%+v", test)
	}
}

func TestRestartDoesNotHideAnOverdueSweep(t *testing.T) {
	now := time.Now()
	for age, expected := range map[time.Duration]bool{15 * day: false, 22 * day: true} {
		disk := DiskStatus{Since: now, Heal: heal.Status{Sweep: sweep.Status{LastCompleted: now.Add(-age)}}}
		disk.Classify(now, 14*day)
		assert.Equal(t, expected, disk.SweepOverdue, "age=%v", age)
	}
}
