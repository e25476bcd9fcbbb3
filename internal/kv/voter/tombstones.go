package voter

import (
	"slices"
	"sort"
	"strings"
	"sync"
)

const (
	// A shorter run of tombstones is read about as fast as it is skipped.
	minTombstoneRunLength = 32
	// maxTombstoneRuns bounds memory. Beyond it, the run that was cheapest to find is dropped.
	maxTombstoneRuns = 1024
)

// tombstoneRun is the key interval [start, end), in which every key had a committed tombstone as its newest revision.
type tombstoneRun struct {
	start, end string
	length     int // approximate number of keys
	// hasDeleteMarkers means that some of the keys had a delete marker instead, so only a scan that omits those may skip the run.
	hasDeleteMarkers bool
}

// tombstoneRuns lets listings skip deleted keys, which stay in the index until all disks of the
// set can purge them. A scan records the runs that it crosses, and a write splits the run of its key.
type tombstoneRuns struct {
	// mutex is held across each write, so that a scan either sees the write or is told about it.
	mutex sync.Mutex
	runs  []tombstoneRun // ordered and disjoint
	scans []*runScan
}

// runScan is a scan in progress.
type runScan struct {
	writtenKeys        []string // since the scan began; guarded by tombstoneRuns.mutex
	omitsDeleteMarkers bool
	found              []tombstoneRun
	open               tombstoneRun // the run that ends at the scan's position, if its length is not 0
}

// recordWrite calls write, which stores a revision of key.
func (t *tombstoneRuns) recordWrite(key string, write func() error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.runs = splitRun(t.runs, key)
	for _, scan := range t.scans {
		scan.writtenKeys = append(scan.writtenKeys, key)
	}
	return write()
}

// searchRuns returns the index of the first run that ends after key.
func searchRuns(runs []tombstoneRun, key string) (index int, containsKey bool) {
	index = sort.Search(len(runs), func(index int) bool { return runs[index].end > key })
	return index, index < len(runs) && runs[index].start <= key
}

// splitRun removes key from runs.
func splitRun(runs []tombstoneRun, key string) []tombstoneRun {
	index, containsKey := searchRuns(runs, key)
	if !containsKey {
		return runs
	}
	whole := runs[index]
	halves := []tombstoneRun{
		{start: whole.start, end: strings.Clone(key), length: whole.length / 2, hasDeleteMarkers: whole.hasDeleteMarkers},
		{start: key + "\x00", end: whole.end, length: whole.length / 2, hasDeleteMarkers: whole.hasDeleteMarkers},
	}
	halves = slices.DeleteFunc(halves, func(run tombstoneRun) bool { return run.start >= run.end })
	return trimRuns(slices.Replace(runs, index, index+1, halves...))
}

func trimRuns(runs []tombstoneRun) []tombstoneRun {
	if len(runs) <= maxTombstoneRuns {
		return runs
	}
	shortest := slices.Index(runs, slices.MinFunc(runs, func(a, b tombstoneRun) int { return a.length - b.length }))
	return slices.Delete(runs, shortest, shortest+1)
}

// beginScan must precede the scan's view of the index.
func (t *tombstoneRuns) beginScan(omitsDeleteMarkers bool) *runScan {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	scan := &runScan{omitsDeleteMarkers: omitsDeleteMarkers}
	t.scans = append(t.scans, scan)
	return scan
}

// addTombstone extends the scan's open run over key. It returns the end of a known run that contains key, or "".
func (t *tombstoneRuns) addTombstone(scan *runScan, key string, isDeleteMarker bool) (seekTo string) {
	if scan.open.length == 0 {
		scan.open.start = strings.Clone(key)
	}
	scan.open.length++
	scan.open.hasDeleteMarkers = scan.open.hasDeleteMarkers || isDeleteMarker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, containsKey := searchRuns(t.runs, key)
	if !containsKey || t.runs[index].hasDeleteMarkers && !scan.omitsDeleteMarkers {
		scan.open.end = key + "\x00"
		return ""
	}
	scan.open.end = t.runs[index].end
	scan.open.length += t.runs[index].length
	scan.open.hasDeleteMarkers = scan.open.hasDeleteMarkers || t.runs[index].hasDeleteMarkers
	return scan.open.end
}

// closeRun is called at a key that is no committed tombstone.
func (scan *runScan) closeRun() {
	if scan.open.length >= minTombstoneRunLength {
		scan.found = append(scan.found, scan.open)
	}
	scan.open = tombstoneRun{}
}

// endScan publishes the runs that scan has found, without the keys that were written meanwhile.
func (t *tombstoneRuns) endScan(scan *runScan) {
	scan.closeRun()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.scans = slices.DeleteFunc(t.scans, func(other *runScan) bool { return other == scan })
	for _, key := range scan.writtenKeys {
		scan.found = splitRun(scan.found, key)
	}
	for _, run := range scan.found {
		first, _ := searchRuns(t.runs, run.start)
		last := first
		for last < len(t.runs) && t.runs[last].start < run.end {
			run.start = min(run.start, t.runs[last].start)
			run.end = max(run.end, t.runs[last].end)
			run.hasDeleteMarkers = run.hasDeleteMarkers || t.runs[last].hasDeleteMarkers
			last++
		}
		t.runs = trimRuns(slices.Replace(t.runs, first, last, run))
	}
}
