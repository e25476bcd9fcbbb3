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
		Phase: heal.PhaseRebuilding, RepairedObjects: 30000, RemainingObjects: 90000, ObjectsPerSecond: 1000,
		Unrepairable: []heal.UnrepairableObject{{Bucket: "bucket", Key: "key", Reason: "too few shards"}},
	}}
	output := FormatHealing(&health.ClusterStatus{
		State: health.Healing, ReportedBy: "server0", Healing: health.HealSummary{DiskCount: 1, UnrepairableCount: 1},
		Servers: []health.ServerStatus{{Name: "server3", Disks: []health.DiskStatus{disk}}},
	})
	assert.Regexp(t, `server3 +/mnt/disk7 .*\[#{5}\.{15}\] 25% +90,000 +1,000/s.* 1m30s`, output)
	assert.Regexp(t, `bucket/key .*too few shards`, output)
}

func TestStatusListsOnlyImpairedDisks(t *testing.T) {
	output := FormatStatus(&health.ClusterStatus{ReportedBy: "server0", Servers: []health.ServerStatus{{Disks: []health.DiskStatus{
		{Path: "/mnt/disk1", State: health.DiskOnline},
		{Path: "/mnt/disk2", State: health.DiskOnline, Slow: true, FsyncLatency: 250 * time.Millisecond},
		{Path: "/mnt/disk3", State: "failed", Cause: "input/output error"},
	}}}})
	assert.NotContains(t, output, "/mnt/disk1")
	assert.Regexp(t, `/mnt/disk2 .*slow: .*fsync 250.0ms`, output)
	assert.Regexp(t, `/mnt/disk3 .*failed +input/output error`, output)
}

func TestStatusCountsHealingDisksAsInService(t *testing.T) {
	output := FormatStatus(&health.ClusterStatus{ReportedBy: "server0", Servers: []health.ServerStatus{{
		Name: "server0", Disks: []health.DiskStatus{{State: health.DiskOnline}, {State: health.DiskHealing}, {State: "failed"}},
	}}})
	assert.Regexp(t, `server0 .*2/3, 1 healing`, output)
}

func TestStatusCountsSetsWithoutQuorum(t *testing.T) {
	output := FormatStatus(&health.ClusterStatus{
		ReportedBy: "server0", WriteQuorum: 6, Sets: []health.SetStatus{{State: health.Unavailable}, {State: health.Degraded}},
	})
	assert.Regexp(t, `Redundancy: +1 set below the write quorum of 6 disks`, output)
}

func TestFormatIndexes(t *testing.T) {
	assert.Equal(t, "0-2,5,7-8", formatIndexes([]int{0, 1, 2, 5, 7, 8}))
}
