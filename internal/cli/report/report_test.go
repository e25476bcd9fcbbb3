package report

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/api/admin"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
)

func TestKeyNamesCannotControlTheTerminal(t *testing.T) {
	output := FormatLocation(admin.ObjectLocation{Bucket: "bucket", Key: "é\x1b[2J\nState:\t%s\u202e"})
	firstLine, _, _ := strings.Cut(output, "\n")
	assert.Contains(t, firstLine, `bucket/é\x1b[2J\nState:\t%s\u202e`)
}

func TestHealingShowsProgressRateAndFailures(t *testing.T) {
	disk := health.DiskStatus{Server: "server3", Path: "/mnt/disk7", State: health.DiskHealing, Heal: heal.Status{
		Phase: heal.PhaseRebuilding, Progress: new(0.25), ETA: 90 * time.Second, RemainingObjects: 90000, ObjectsPerSecond: 1000,
		Unrepairable: []heal.UnrepairableObject{{Bucket: "bucket", Key: "key", Reason: "too few shards"}},
	}}
	output := FormatHealing(&health.ClusterStatus{
		State: health.Healing, ReportedBy: "server0", Healing: health.HealSummary{DiskCount: 1, UnrepairableCount: 1},
		Servers: []health.ServerStatus{{Name: "server3", Disks: []health.DiskStatus{disk}}},
	})
	assert.Regexp(t, `server3 +/mnt/disk7 .*\[#{5}\.{15}\] 25% +90,000 +1,000/s.* 1m30s`, output)
	assert.Regexp(t, `bucket/key .*too few shards`, output)
}

func TestHealingShowsUnknownProgressAsSuch(t *testing.T) {
	output := FormatHealing(&health.ClusterStatus{
		State: health.Healing, ReportedBy: "server0", Healing: health.HealSummary{DiskCount: 1, UnknownCount: 1},
		Servers: []health.ServerStatus{{Disks: []health.DiskStatus{{State: health.DiskHealing, Heal: heal.Status{Phase: heal.PhaseJoining}}}}},
	})
	assert.Contains(t, output, "1 disk, remaining work unknown, ETA unknown")
	assert.Regexp(t, `joining +unknown +unknown .* unknown`, output)
}

func TestStatusListsProblemsBeforeServers(t *testing.T) {
	output := FormatStatus(&health.ClusterStatus{ReportedBy: "server0", Problems: []health.Problem{
		{Kind: health.ProblemDiskOutOfService, Subject: "server0 /mnt/disk3", Detail: "failed: input/output error"},
	}})
	assert.Regexp(t, `(?s)disk out of service +server0 /mnt/disk3 +failed: input/output error.*PEER ADDRESS`, output)
}

func TestStatusCountsHealingDisksAsInService(t *testing.T) {
	output := FormatStatus(&health.ClusterStatus{ReportedBy: "server0", Servers: []health.ServerStatus{{
		Name: "server0", Disks: []health.DiskStatus{{State: health.DiskOnline}, {State: health.DiskHealing}, {State: "failed"}},
	}}})
	assert.Regexp(t, `server0 .*2/3, 1 healing`, output)
}

func TestStatusCountsUnavailableSets(t *testing.T) {
	output := FormatStatus(&health.ClusterStatus{
		ReportedBy: "server0", Sets: make([]health.SetStatus, 2), Problems: []health.Problem{{Kind: health.ProblemSetUnavailable, Count: 1}},
	})
	assert.Regexp(t, `Redundancy: +requests fail in 1 of 2 sets`, output)
}

func TestFormatIndexes(t *testing.T) {
	assert.Equal(t, "0-2,5,7-8", formatIndexes([]int{0, 1, 2, 5, 7, 8}))
}

func TestResizeShowsProgressAndSkippedObjects(t *testing.T) {
	status := &health.ClusterStatus{ReportedBy: "server0", Layout: health.LayoutStatus{
		RetiringServers: []string{"server0"}, RemainingSlots: 30, Progress: new(0.25),
		Moves: []health.MoveStatus{{MoveProgress: health.MoveProgress{
			Source: 7, SkippedCount: 3, Skipped: []heal.UnrepairableObject{{Bucket: "bucket", Key: "key\x1b", Reason: "too few shards"}},
		}}},
	}}
	for _, output := range []string{FormatResizeProgress(status), FormatStatus(status)} {
		assert.Regexp(t, `(?s)25% copied, 30 slots left.*bucket/key\\x1b +7 +too few shards\nand 2 more`, output)
	}
	assert.Contains(t, FormatResizeProgress(status), "keep server0 running")
}
