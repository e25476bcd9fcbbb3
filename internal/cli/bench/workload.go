package bench

import (
	"fmt"
	"strings"
)

// dataSet names the keys that a workload needs, and the role of
// Options.KeyCount and Options.Sizes.
type dataSet uint8

const (
	pipelineKeys  dataSet = iota // indexes, with manifests and files beside them
	objectsOnly                  // loaded immutable objects
	filesOnly                    // the same, for range reads
	manifestsOnly                // mutable keys
	newKeysOnly                  // no loaded keys; the names from which new keys derive
	deletableKeys                // keys that each run creates before it starts
)

// operation is one entry of a workload's mix.
type operation struct {
	name    string
	weight  float64
	perform func(r *runner, c *client) error
}

type workload struct {
	name        string
	dataSet     dataSet
	keyCount    int
	sizes       SizeRange
	clientCount int
	// isFinite is set if the operations end with errExhausted.
	isFinite bool
	// hasCounter is set if all writes are increments.
	hasCounter bool
	operations []operation
}

// Zipf exponents of the pipeline workload.
const (
	indexExponent    = 0.99
	manifestExponent = 1.1
)

func listPipelineOperations() []operation {
	return []operation{
		{"index-get", 45, getPopularObject},
		{"index-head", 10, func(r *runner, c *client) error { return r.objects.headObject(c, r.selectPopularObject(c)) }},
		{"index-head-absent", 2, func(r *runner, c *client) error { return r.objects.headAbsent(c) }},
		{"index-put", 5, putNewKey},
		{"index-delete", 0.8, func(r *runner, c *client) error { return r.objects.deleteObject(c) }},
		{"index-list", 0.2, listFullPage},
		{"manifest-get", 15, getManifest},
		{"manifest-put", 12, putManifest},
		{"manifest-cas", 3, swapManifest},
		{"file-range", 7, getClosedRange},
	}
}

func listWorkloads() []workload {
	small := workload{dataSet: objectsOnly, keyCount: 100_000, sizes: NewSizeRange(4<<10, 4<<10), clientCount: 300}
	large := workload{dataSet: objectsOnly, keyCount: 16, sizes: NewSizeRange(256<<20, 256<<20), clientCount: 16}
	pipeline, singleKey, finite, ranged := small, small, small, large
	pipeline.name, pipeline.dataSet = "pipeline", pipelineKeys
	pipeline.sizes, pipeline.operations = NewSizeRange(1<<10, 64<<10), listPipelineOperations()
	singleKey.keyCount = 1
	finite.isFinite = true
	ranged.clientCount = small.clientCount
	counter, batched := singleKey, finite
	counter.hasCounter = true
	batched.clientCount = large.clientCount

	define := func(name string, w workload, keys dataSet, perform func(*runner, *client) error) workload {
		w.name, w.dataSet, w.operations = name, keys, []operation{{name, 1, perform}}
		return w
	}
	return []workload{
		pipeline,
		define("put", small, newKeysOnly, putNewKey),
		define("get", small, objectsOnly, getRandomObject),
		define("get-popular", pipeline, objectsOnly, getPopularObject),
		define("get-once", finite, objectsOnly, getNextObject),
		define("head", small, objectsOnly, func(r *runner, c *client) error { return r.objects.headObject(c, c.random.IntN(r.objects.count)) }),
		define("hot-key", singleKey, manifestsOnly, putManifest),
		define("counter", counter, manifestsOnly, swapManifest),
		define("range", ranged, filesOnly, getClosedRange),
		define("range-abandon", large, filesOnly, func(r *runner, c *client) error { return r.files.getRange(c, true) }),
		define("list", small, objectsOnly, listFullPage),
		define("list-one", small, objectsOnly, listOneKey),
		define("list-delimiter", small, objectsOnly, func(r *runner, c *client) error { return r.objects.listDirectories(c) }),
		define("bulk-delete", batched, deletableKeys, func(r *runner, c *client) error { return r.objects.deleteBatch(c) }),
		define("copy", small, objectsOnly, func(r *runner, c *client) error { return r.objects.createObject(c, createByCopy) }),
		define("multipart", large, newKeysOnly, func(r *runner, c *client) error { return r.objects.createObject(c, createByMultipart) }),
		define("download", large, objectsOnly, getRandomObject),
		define("assume-role", small, newKeysOnly, func(_ *runner, c *client) error { return assumeRole(c) }),
	}
}

// ListWorkloadNames returns the values of Options.Workload.
func ListWorkloadNames() (names []string) {
	for _, w := range listWorkloads() {
		names = append(names, w.name)
	}
	return names
}

func findWorkload(name string) (*workload, error) {
	for _, w := range listWorkloads() {
		if w.name == name {
			return &w, nil
		}
	}
	return nil, fmt.Errorf("unknown workload %q: expected one of %s", name, strings.Join(ListWorkloadNames(), ", "))
}

// EstimateThreadCount returns a GOMAXPROCS value, up to availableCount, with
// enough headroom for the load. Surplus threads cost CPU for wake-ups, which
// servers on the same host then lack (journal/bench-generator.md).
func EstimateThreadCount(options Options, availableCount int) int {
	const (
		operationsPerThread   = 8000
		spareThreadCount      = 3
		closedLoopThreadCount = 10
	)
	w, err := findWorkload(options.Workload)
	if err != nil {
		return availableCount // Run reports the error.
	}
	options.applyDefaults(w)
	switch {
	case options.Sizes.max > maxCoalescedBytes || strings.HasPrefix(w.name, "list"):
		return availableCount // Copying or XML decoding dominates.
	case options.Rate > 0:
		return min(availableCount, spareThreadCount+int(options.Rate)/max(1, options.ProcessCount)/operationsPerThread)
	}
	return min(availableCount, closedLoopThreadCount)
}

func (r *runner) selectPopularObject(c *client) int {
	return permuteIndex(r.objectPopularity.sampleRank(c.random), r.objects.count, r.options.Seed)
}

func putNewKey(r *runner, c *client) error {
	return r.objects.createObject(c, createByPut)
}

func getPopularObject(r *runner, c *client) error {
	return r.objects.getObject(c, r.selectPopularObject(c))
}

func getRandomObject(r *runner, c *client) error {
	return r.objects.getObject(c, c.random.IntN(r.objects.count))
}

// getNextObject reads each object once, so that no read finds a cached lock.
func getNextObject(r *runner, c *client) error {
	rank := int(r.readCount.Add(1)-1)*r.options.ProcessCount + r.options.ProcessIndex
	if rank >= r.objects.count {
		return errExhausted
	}
	return r.objects.getObject(c, permuteIndex(rank, r.objects.count, r.options.Seed))
}

func getClosedRange(r *runner, c *client) error {
	return r.files.getRange(c, false)
}

func listFullPage(r *runner, c *client) error {
	return r.objects.listKeys(c, listPageSize)
}

func listOneKey(r *runner, c *client) error {
	if c.random.IntN(2) == 0 {
		return r.objects.listAbsentPrefix(c)
	}
	return r.objects.listKeys(c, 1)
}

func getManifest(r *runner, c *client) error {
	_, err := r.manifests.readManifest(c, r.manifestPopularity.sampleIndex(c.random))
	return err
}

func putManifest(r *runner, c *client) error {
	return r.manifests.overwriteManifest(c, r.manifestPopularity.sampleIndex(c.random))
}

func swapManifest(r *runner, c *client) error {
	return r.manifests.incrementManifest(c, r.manifestPopularity.sampleIndex(c.random))
}
