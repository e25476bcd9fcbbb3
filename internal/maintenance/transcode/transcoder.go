// Package transcode regains the space of spare shards once a set is getting full.
//
// An upload has one data shard less than its set allows, so that it need not wait for its slowest disk,
// and fewer still during an outage. Transcoding rewrites such an object with the most data shards. That
// reads and writes all of it, so it waits until the space is needed and the object is likely to stay.
package transcode

import (
	"context"
	"slices"
	"strings"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/catchup"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/local"
	"skerry/internal/object/reference"
)

const (
	stateName = "transcode/position"
	// pageSize bounds the records of one index scan.
	pageSize = 1024
	// copiesPerSet is the mean number of running copies in a set without clients. The duty cycle scales it down.
	copiesPerSet = 4
	// idleInterval is how soon transcoding notices that it is needed or possible again.
	idleInterval = time.Minute
	// passInterval separates the passes over the index, each of which reads this disk's share of the extent lists.
	passInterval = 24 * time.Hour
	// collectionDelay exceeds the time that garbage collection takes without Policy.GarbageGrace.
	collectionDelay = 30 * time.Second
	// The margin of free space exceeds that at which a disk counts as full: 2.5% of the capacity, up to maxMarginBytes.
	marginDivisor  = 40
	maxMarginBytes = 2 << 30
)

// Policy selects the objects to transcode.
type Policy struct {
	// MinUsedRatio is the part of a disk's capacity that must be in use.
	MinUsedRatio float64
	// MinAge excludes the temporary files of a pipeline.
	MinAge time.Duration
	// GarbageGrace is the time for which garbage collection keeps an original that it has found.
	GarbageGrace time.Duration
}

// DefaultPolicy starts early enough to finish before a set that fills in a year needs the space.
func DefaultPolicy() Policy { return Policy{MinUsedRatio: 0.7, MinAge: 24 * time.Hour} }

// Transcoder rewrites the objects for whose keys its disk's server is the preferred holder.
type Transcoder struct {
	*local.Disk
	policy Policy
	scan   *local.Traversal
	// uncollectedBytes is the size of the objects copied since the last wait for the collection of their originals.
	uncollectedBytes int64
}

// New returns a Transcoder that resumes the pass of d.
func New(d *local.Disk, policy Policy) *Transcoder {
	return &Transcoder{Disk: d, policy: policy, scan: d.ResumeTraversal(stateName)}
}

// RunStep transcodes the objects of one page of the index. One that fails is left to the next pass.
func (t *Transcoder) RunStep(ctx context.Context) (time.Duration, error) {
	if !t.isSpaceNeeded() || !t.IsSetComplete() {
		return idleInterval, nil
	}
	ctx = fair.WithOwner(ctx, fair.Move)
	step := t.BeginStep(ctx)
	var names []string
	nextName, err := t.Store.ScanPage(t.scan.GetNextName(), pageSize, func(name string, revisions []revisioned.Record) bool {
		if t.isCandidate(name, revisions) {
			names = append(names, strings.Clone(name))
		}
		return len(names) < local.ExtentMapBatchSize
	})
	extentMaps := t.ReadExtentMaps(ctx, names)
	step.Throttle()
	if err != nil {
		return 0, err
	}
	for index, name := range names {
		extents := extentMaps[index].Extents
		if !t.canShrink(extents) || !t.reserveSpace(ctx, extent.SumSizes(extents)) {
			continue
		}
		for !t.IsSetComplete() {
			if !clock.Sleep(ctx, idleInterval) {
				return 0, ctx.Err()
			}
		}
		err := t.References.TranscodeObject(ctx, name, t.newCopyThrottle(ctx))
		if ctx.Err() != nil {
			return 0, ctx.Err()
		}
		if err != nil {
			t.Logger.Warn("transcoding failed and will be retried in the next pass", "name", name, "cause", err)
		}
	}
	// The position follows the copies, so that a restart repeats the page.
	if err := t.scan.VisitPage(ctx, func(string) (string, error) { return nextName, ctx.Err() }); err != nil {
		return 0, err
	}
	if t.scan.IsBetweenPasses() {
		return passInterval, nil
	}
	return 0, nil
}

func (t *Transcoder) isSpaceNeeded() bool {
	stats := t.Store.Stats()
	return float64(stats.CapacityBytes-stats.FreeBytes) >= t.policy.MinUsedRatio*float64(stats.CapacityBytes)
}

func (t *Transcoder) isCandidate(name string, revisions []revisioned.Record) bool {
	newest := revisions[len(revisions)-1]
	if newest.Flags&revisioned.HasExtents == 0 || protocol.FindPartition(t.Set.Index, name, t.Set.AllPositions()) != t.Set.Position {
		return false
	}
	parsed, _ := recordname.Parse(name)
	value, err := record.ParseValue(newest)
	// A wrong clock only changes when the work is done.
	return parsed.Kind == recordname.KindObject && err == nil && time.Since(value.ModTime) >= t.policy.MinAge
}

func (t *Transcoder) canShrink(extents []extent.Extent) bool {
	size := extent.SumSizes(extents)
	return slices.ContainsFunc(extents, func(e extent.Extent) bool { return extentclient.CanShrink(t.Set.Geometry, e, size) })
}

// reserveSpace reports whether an object of size bytes may be copied. If necessary, it waits for the collection of earlier originals.
func (t *Transcoder) reserveSpace(ctx context.Context, size int64) bool {
	if t.uncollectedBytes > 0 && !t.hasSpaceFor(t.uncollectedBytes+size) {
		if !clock.Sleep(ctx, collectionDelay+t.policy.GarbageGrace) {
			return false
		}
		t.uncollectedBytes = 0
	}
	if !t.hasSpaceFor(size) {
		return false
	}
	t.uncollectedBytes += size
	return true
}

// hasSpaceFor reports whether clients keep half of their space if each disk of the set copies objects of size bytes.
func (t *Transcoder) hasSpaceFor(size int64) bool {
	stats := t.Store.Stats()
	requiredBytes := 2 * uint64(size) / uint64(t.Set.WriteQuorum()) * uint64(t.Set.DiskCount)
	hasSpace := func(capacityBytes, freeBytes uint64) bool {
		return requiredBytes+min(capacityBytes/marginDivisor, maxMarginBytes) < freeBytes
	}
	// The disks of a set may differ in size, and each gets a shard of every copy.
	isShort := func(report catchup.DiskReport) bool {
		return report.CapacityBytes > 0 && !hasSpace(report.CapacityBytes, report.FreeBytes)
	}
	return hasSpace(stats.CapacityBytes, stats.FreeBytes) && !slices.ContainsFunc(t.Replicas.ListDiskReports(t.Set.Index), isShort)
}

func (t *Transcoder) newCopyThrottle(ctx context.Context) reference.AdmitCopy {
	step := t.BeginStep(ctx)
	return func(ctx context.Context, _ int64) {
		step.ThrottleToShare(func() float64 { return t.Pacer.DutyCycle(t.Set.Index) * min(1, copiesPerSet/float64(t.Set.DiskCount)) })
		step = t.BeginStep(ctx)
	}
}
