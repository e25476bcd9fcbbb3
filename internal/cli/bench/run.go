package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

const (
	// Untimed phases use as many clients as fit untimedBytesInFlight, within these bounds.
	minUntimedClients    = 8
	maxUntimedClients    = 128
	untimedBytesInFlight = 256 << 20
	// The audit stops after maxAuditFailures, because each may take all its timeouts.
	maxAuditFailures = 100
)

// runner holds the state of one run. Key sets that the workload does not use
// are empty.
type runner struct {
	*target
	workload *workload
	progress io.Writer
	runID    uint32

	objects, files     *objectSet
	manifests          *manifestSet
	objectPopularity   popularity
	manifestPopularity distribution
	mix                distribution

	createdClientCount atomic.Uint64
	readCount          atomic.Int64
	recorder           *recorder
}

// Run loads the data set and runs the workload, as options.Phase selects, and
// writes a line to progress for each step. It returns no report for PhaseLoad.
// Wrong answers are in the report: see Report.Err. If ctx ends during the
// measurement, the report covers the time until then.
func Run(ctx context.Context, options Options, progress io.Writer) (*Report, error) {
	r, err := newRunner(&options, progress)
	if err != nil {
		return nil, err
	}
	return r.runPhases(ctx)
}

func (r *runner) runPhases(ctx context.Context) (*Report, error) {
	defer r.balancer.close()
	if r.options.Phase != PhaseRun {
		if err := r.loadDataSet(ctx); err != nil {
			return nil, fmt.Errorf("load the data set: %w", err)
		}
	}
	if r.options.Phase == PhaseLoad {
		return nil, nil
	}
	initialCounter, err := r.prepareRun(ctx)
	if err != nil {
		return nil, fmt.Errorf("prepare the run: %w", err)
	}
	report, err := r.measureWorkload(ctx)
	if err != nil {
		return nil, err
	}
	if finalCounter, isComplete := r.auditKeys(ctx); isComplete && r.workload.hasCounter {
		report.Counter = &r.manifests.counter
		report.Counter.Initial, report.Counter.Final = initialCounter, finalCounter
		report.checkCounter()
	}
	report.computeSummaries()
	return report, nil
}

func newRunner(options *Options, progress io.Writer) (*runner, error) {
	w, err := findWorkload(options.Workload)
	if err != nil {
		return nil, err
	}
	options.applyDefaults(w)
	if err := options.validate(w); err != nil {
		return nil, err
	}
	if err := options.limitConnections(progress); err != nil {
		return nil, err
	}
	// The processes of one run share StartTime, and hence the run ID and the
	// default seed. A repeated seed still gives new key names and versions.
	runID := xxh3.HashSeed(nil, uint64(cmp.Or(options.StartTime, time.Now()).UnixNano()))
	options.Seed = cmp.Or(options.Seed, runID>>32)
	writer := writerID{run: uint32(runID), process: uint32(options.ProcessIndex)}

	var objectCount, fileCount, manifestCount int
	fileSizes, manifestSizes := options.Sizes, options.Sizes
	r := &runner{workload: w, progress: progress, runID: writer.run}
	switch w.dataSet {
	case pipelineKeys:
		objectCount, fileCount, manifestCount = options.KeyCount, options.FileCount, options.ManifestCount
		fileSizes, manifestSizes = NewSizeRange(options.FileSize, options.FileSize), NewSizeRange(1<<10, 16<<10)
	case filesOnly:
		fileCount = options.KeyCount
	case manifestsOnly:
		manifestCount = options.KeyCount
	default:
		objectCount = options.KeyCount
	}
	pool := newContentPool()
	r.objects = newObjectSet(options, objectCount, options.Sizes, writer, pool)
	r.files = newObjectSet(options, fileCount, fileSizes, writer, pool)
	if options.Seeded.Count != 0 {
		r.selectSeededObjects(options.Seeded)
	}
	r.objectPopularity = newPopularity(r.objects.count, cmp.Or(options.ZipfExponent, indexExponent))
	r.manifests = newManifestSet(options, manifestCount, manifestSizes, writer, pool)
	r.manifestPopularity = newZipf(manifestCount, manifestExponent)
	r.mix = newDistribution(len(w.operations), func(index int) float64 { return w.operations[index].weight })
	if r.target, err = newTarget(options); err != nil {
		return nil, err
	}
	if key := r.findHottestManifest(); key != "" {
		fmt.Fprintf(progress, "hottest manifest: bucket=%s key=%s\n", options.Bucket, key)
	}
	return r, nil
}

func (r *runner) findHottestManifest() string {
	if len(r.manifests.manifests) == 0 {
		return ""
	}
	return r.manifests.manifests[0].key
}

func (r *runner) createClient() *client {
	return r.newClient(r.createdClientCount.Add(1))
}

// loadedKeys describes one part of the data set.
type loadedKeys struct {
	name        string
	count       int
	sizes       SizeRange
	write, read func(c *client, index int) error
	formatKey   func(index int) string
	// isSeeded is set if PhaseLoad does not write the keys.
	isSeeded bool
}

func (s *objectSet) describeKeys(name string) loadedKeys {
	_, isSeeded := s.catalog.(seededCatalog)
	return loadedKeys{name: name, count: s.count, sizes: s.sizes, write: s.loadObject, read: s.headObject, formatKey: s.formatKey, isSeeded: isSeeded}
}

func (r *runner) listLoadedKeys() (parts []loadedKeys) {
	if r.workload.dataSet == newKeysOnly || r.workload.dataSet == deletableKeys {
		return nil
	}
	readManifest := func(c *client, index int) error {
		_, err := r.manifests.readManifest(c, index)
		return err
	}
	for _, part := range []loadedKeys{
		r.files.describeKeys("files"),
		r.objects.describeKeys("objects"),
		{
			name: "manifests", count: len(r.manifests.manifests), sizes: r.manifests.sizes,
			write: r.manifests.overwriteManifest, read: readManifest,
			formatKey: func(index int) string { return r.manifests.manifests[index].key },
		},
	} {
		if part.count > 0 {
			parts = append(parts, part)
		}
	}
	return parts
}

// loadDataSet writes this process's share of the keys.
func (r *runner) loadDataSet(ctx context.Context) error {
	if err := r.createClient().createBucket(); err != nil {
		return err
	}
	stride, first := r.options.ProcessCount, r.options.ProcessIndex
	for _, part := range r.listLoadedKeys() {
		if part.isSeeded {
			continue
		}
		startTime := time.Now()
		count := (part.count - first + stride - 1) / stride
		var writtenCount atomic.Int64
		err := r.runUntimed(ctx, count, part.sizes, func(c *client, offset int) error {
			index := first + offset*stride
			if only := r.options.OnlySet; only != nil && r.options.LocateSet(r.options.Bucket, part.formatKey(index)) != *only {
				return nil
			}
			writtenCount.Add(1)
			return part.write(c, index)
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(r.progress, "loaded %d %s in %.1f s\n", writtenCount.Load(), part.name, time.Since(startTime).Seconds())
	}
	return nil
}

// prepareRun checks that the data set exists and creates the run's own keys.
func (r *runner) prepareRun(ctx context.Context) (initialCounter int64, err error) {
	for _, part := range r.listLoadedKeys() {
		if err := part.read(r.createClient(), part.count-1); err != nil {
			return 0, fmt.Errorf("read the last of the %s, which --phase load writes given the same counts and sizes: %w", part.name, err)
		}
	}
	switch {
	case r.workload.dataSet == deletableKeys:
		return 0, r.runUntimed(ctx, r.objects.count, r.objects.sizes, func(c *client, _ int) error { return putNewKey(r, c) })
	case r.workload.hasCounter:
		return r.sumCounters(ctx, func(err error) error { return err })
	}
	return 0, nil
}

// sumCounters reads every manifest, and stops if filterError returns an error.
func (r *runner) sumCounters(ctx context.Context, filterError func(error) error) (int64, error) {
	var sum atomic.Int64
	err := r.runUntimed(ctx, len(r.manifests.manifests), r.manifests.sizes, func(c *client, index int) error {
		value, err := r.manifests.readManifest(c, index)
		sum.Add(int64(value.stamp.counter))
		return filterError(err)
	})
	return sum.Load(), err
}

// auditKeys reads every manifest and an evenly spaced sample of created keys.
// isComplete is false if counter omits a manifest.
func (r *runner) auditKeys(ctx context.Context) (counter int64, isComplete bool) {
	var failureCount atomic.Int64
	recordResult := func(err error) error {
		r.recorder.recordAudit(err)
		if err != nil && failureCount.Add(1) >= maxAuditFailures {
			return err
		}
		return nil
	}
	counter, manifestErr := r.sumCounters(ctx, recordResult)
	isComplete = manifestErr == nil && failureCount.Load() == 0
	createdCount := r.objects.ledger.countEntries()
	sampleCount := min(createdCount, r.options.AuditKeyCount)
	objectErr := r.runUntimed(ctx, sampleCount, r.objects.sizes, func(c *client, index int) error {
		return recordResult(r.objects.auditCreatedKey(c, index*createdCount/sampleCount))
	})
	if err := cmp.Or(manifestErr, objectErr); err != nil {
		fmt.Fprintf(r.progress, "audit stopped early: %v\n", err)
	}
	return counter, isComplete
}

// runUntimed calls perform for each index below count, until the first error.
func (r *runner) runUntimed(ctx context.Context, count int, sizes SizeRange, perform func(c *client, index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range min(count, maxUntimedClients, max(minUntimedClients, int(untimedBytesInFlight/(sizes.max+1)))) {
		c := r.createClient()
		group.Go(func() error {
			for groupCtx.Err() == nil {
				index := int(nextIndex.Add(1) - 1)
				if index >= count {
					break
				}
				c.outcome = outcome{}
				if err := perform(c, index); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}
