package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"skerry/internal/storage/localdisk"
)

// ProblemKind classifies a Problem. Its values are stable, because alerts select by them.
type ProblemKind string

// The kinds of problems.
const (
	ProblemMinorityView       ProblemKind = "minority_view"
	ProblemSetUnavailable     ProblemKind = "set_unavailable"
	ProblemUnrepairable       ProblemKind = "unrepairable_objects"
	ProblemDuplicateServer    ProblemKind = "duplicate_server"
	ProblemRootKeyDiffers     ProblemKind = "root_key_differs"
	ProblemCertificateInvalid ProblemKind = "certificate_invalid"
	ProblemServerUnreachable  ProblemKind = "server_unreachable"
	ProblemDiskOutOfService   ProblemKind = "disk_out_of_service"
	ProblemLinkDown           ProblemKind = "link_down"
	ProblemHealingStalled     ProblemKind = "healing_stalled"
	ProblemDiskFull           ProblemKind = "disk_full"
	ProblemDiskAlmostFull     ProblemKind = "disk_almost_full"
	ProblemDiskSlow           ProblemKind = "disk_slow"
	ProblemIndexMemory        ProblemKind = "index_memory"
	ProblemDiskErrors         ProblemKind = "disk_errors"
	ProblemSweepOverdue       ProblemKind = "sweep_overdue"
	ProblemCertificateRenewal ProblemKind = "certificate_renewal"
	ProblemClockSkew          ProblemKind = "clock_skew"
	ProblemUnfinishedChange   ProblemKind = "unfinished_change"
	ProblemServerDraining     ProblemKind = "server_draining"
	ProblemQuotaExceeded      ProblemKind = "quota_exceeded"
	ProblemLifecycleFailing   ProblemKind = "lifecycle_failing"
	ProblemEventsDelayed      ProblemKind = "events_delayed"
	ProblemClientClockSkew    ProblemKind = "client_clock_skew"
)

// Severity says how soon a Problem needs attention.
type Severity string

// The severities. Critical means that requests fail or that redundancy is lost until an operator acts.
const (
	Critical Severity = "critical"
	Warning  Severity = "warning"
)

// Problem is a condition that an operator should know about.
type Problem struct {
	Kind     ProblemKind `json:"kind"`
	Severity Severity    `json:"severity"`
	// Subject names the set, server, disk, bucket or client.
	Subject string `json:"subject"`
	Detail  string `json:"detail"`
	// Count is 1, except in the entry that stands for the unlisted problems of a kind.
	Count int `json:"count"`
}

// problemClass describes how the problems of one kind are reported.
type problemClass struct {
	kind     ProblemKind
	severity Severity
	// listLimit is low for the conditions that usually affect all disks or servers at once.
	listLimit int
	// degradesCluster marks a server that cannot serve its clients although its sets are intact.
	degradesCluster bool
}

// problemClasses is in the order of display.
var problemClasses = []problemClass{
	{kind: ProblemMinorityView, severity: Critical, listLimit: 1},
	{kind: ProblemSetUnavailable, severity: Critical, listLimit: 3},
	{kind: ProblemUnrepairable, severity: Critical, listLimit: 3},
	{kind: ProblemDuplicateServer, severity: Critical, listLimit: 3, degradesCluster: true},
	{kind: ProblemRootKeyDiffers, severity: Critical, listLimit: 12, degradesCluster: true},
	{kind: ProblemCertificateInvalid, severity: Critical, listLimit: 3, degradesCluster: true},
	{kind: ProblemServerUnreachable, severity: Critical, listLimit: 12},
	{kind: ProblemDiskOutOfService, severity: Critical, listLimit: 24},
	{kind: ProblemDiskFull, severity: Critical, listLimit: 3},
	{kind: ProblemLinkDown, severity: Warning, listLimit: 12},
	{kind: ProblemHealingStalled, severity: Warning, listLimit: 3},
	{kind: ProblemDiskAlmostFull, severity: Warning, listLimit: 3},
	{kind: ProblemDiskSlow, severity: Warning, listLimit: 12},
	{kind: ProblemIndexMemory, severity: Warning, listLimit: 3},
	{kind: ProblemDiskErrors, severity: Warning, listLimit: 12},
	{kind: ProblemSweepOverdue, severity: Warning, listLimit: 3},
	{kind: ProblemCertificateRenewal, severity: Warning, listLimit: 3},
	{kind: ProblemClockSkew, severity: Warning, listLimit: 12},
	{kind: ProblemUnfinishedChange, severity: Warning, listLimit: 3},
	{kind: ProblemServerDraining, severity: Warning, listLimit: 12},
	{kind: ProblemQuotaExceeded, severity: Warning, listLimit: 12},
	{kind: ProblemLifecycleFailing, severity: Warning, listLimit: 3},
	{kind: ProblemEventsDelayed, severity: Warning, listLimit: 12},
	{kind: ProblemClientClockSkew, severity: Warning, listLimit: 12},
}

// CountProblems returns the number of problems of every kind, including the kinds that have none.
func (c *ClusterStatus) CountProblems() map[ProblemKind]int {
	counts := map[ProblemKind]int{}
	for _, class := range problemClasses {
		counts[class.kind] = 0
	}
	for _, problem := range c.Problems {
		counts[problem.Kind] += problem.Count
	}
	return counts
}

// diagnosis collects problems by kind.
type diagnosis map[ProblemKind][]Problem

func (d diagnosis) add(kind ProblemKind, subject, detail string) {
	d[kind] = append(d[kind], Problem{Kind: kind, Subject: subject, Detail: detail, Count: 1})
}

// diagnose fills in Problems, and lowers State for those that no set reflects.
func (c *ClusterStatus) diagnose() {
	d := diagnosis{}
	for _, set := range c.Sets {
		d.examineSet(set, c.WriteQuorum)
	}
	d.examineServers(c.Servers, c.Layout.JoiningServers)
	for disk := range c.AllDisks() {
		d.examineDisk(disk)
	}
	d.mergeObservedProblems(c.Servers)
	d.examineEventBacklogs(c.ListEventBacklogs())
	c.Problems = []Problem{}
	for _, class := range problemClasses {
		if class.degradesCluster && len(d[class.kind]) > 0 {
			c.State = selectWorseState(c.State, Degraded)
		}
		for _, problem := range class.abbreviate(d[class.kind]) {
			problem.Severity = class.severity
			c.Problems = append(c.Problems, problem)
		}
	}
}

func (class problemClass) abbreviate(problems []Problem) []Problem {
	unlistedCount := len(problems) - class.listLimit
	if unlistedCount <= 1 {
		return problems
	}
	return append(slices.Clip(problems[:class.listLimit]),
		Problem{Kind: class.kind, Subject: fmt.Sprintf("and %d more", unlistedCount), Count: unlistedCount})
}

func (d diagnosis) examineSet(set SetStatus, writeQuorum int) {
	subject := fmt.Sprint("set ", set.Index)
	switch set.Outage {
	case NoQuorum:
		d.add(ProblemSetUnavailable, subject,
			fmt.Sprintf("writes fail and reads may: %d disks vote, and the write quorum is %d", set.VotingCount, writeQuorum))
	case TooFewShards:
		d.add(ProblemSetUnavailable, subject, "reads of large objects fail: too many disks are out of service or not yet rebuilt")
	case NoSpace:
		d.add(ProblemSetUnavailable, subject, "writes fail, except deletions: too many disks are full")
	}
}

func (d diagnosis) examineDisk(disk *DiskStatus) {
	subject := disk.Server + " " + disk.Path
	switch {
	case disk.State == DiskUnreachable:
	case disk.State == DiskState(localdisk.Unformatted):
		d.add(ProblemDiskOutOfService, subject, "unformatted: mount the disk, or adopt an empty one with `skerry disk replace`")
	case !disk.State.IsInService():
		d.add(ProblemDiskOutOfService, subject, fmt.Sprintf("%s: %s", disk.State, cmp.Or(disk.Cause, "reading the log and index")))
	default:
		d.examineOpenDisk(subject, disk)
	}
}

func (d diagnosis) examineOpenDisk(subject string, disk *DiskStatus) {
	space := fmt.Sprintf("%s free of %s", humanize.IBytes(disk.FreeBytes), humanize.IBytes(disk.CapacityBytes))
	if disk.FlashFull {
		space = fmt.Sprintf("its flash is full, and it uses %s of %s", humanize.IBytes(disk.UsedBytes), humanize.IBytes(disk.CapacityBytes))
	}
	if disk.Full {
		d.add(ProblemDiskFull, subject, space+"; it refuses new data and accepts deletions")
	} else if disk.AlmostFull {
		d.add(ProblemDiskAlmostFull, subject, space)
	}
	if count := disk.Heal.UnrepairableCount; count > 0 {
		d.add(ProblemUnrepairable, subject, english.Plural(count, "object", "")+"; `skerry heal` lists the keys and causes")
	}
	if disk.Heal.StallCause != "" {
		d.add(ProblemHealingStalled, subject, disk.Heal.StallCause)
	}
	if disk.Slow {
		const precision = 100 * time.Microsecond
		d.add(ProblemDiskSlow, subject, fmt.Sprintf("read %v, fsync %v", disk.ReadLatency.Round(precision), disk.FsyncLatency.Round(precision)))
	}
	if disk.LacksIndexMemory() {
		d.add(ProblemIndexMemory, subject, fmt.Sprintf("its index has %s, and beyond %s lookups cost seeks; add memory or flash",
			humanize.IBytes(disk.IndexBytes), humanize.IBytes(disk.IndexMemoryBytes)))
	}
	if disk.FailureCount > 0 || disk.CorruptCount > 0 {
		d.add(ProblemDiskErrors, subject, fmt.Sprintf("has had %s and %s",
			english.Plural(int(disk.FailureCount), "failure", ""), english.Plural(int(disk.CorruptCount), "checksum error", "")))
	}
	if disk.SweepOverdue {
		d.add(ProblemSweepOverdue, subject, "no checksum sweep has completed since "+formatTime(disk.getUnverifiedSince()))
	}
}

func formatTime(t time.Time) string { return t.UTC().Format("2006-01-02 15:04 MST") }
