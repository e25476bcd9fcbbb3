// Package hugepage moves the memory of this process to transparent huge pages. A request touches
// many scattered objects, and in a virtual machine each TLB miss walks two levels of page tables.
//
// It uses MADV_COLLAPSE on a background goroutine. With MADV_HUGEPAGE, the page faults of requests
// would wait for memory compaction. See journal/huge-pages.md.
package hugepage

import (
	"bytes"
	"context"
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"skerry/internal/base/clock"
)

const (
	hugePageSize = 2 << 20
	basePageSize = 4 << 10
	// minResidentPages of a huge page's base pages must be in use, which bounds the added memory to 1/7.
	minResidentPages = hugePageSize / basePageSize * 7 / 8
	// minFaultCount is the number of page faults after which another pass is worthwhile.
	minFaultCount = 4 * hugePageSize / basePageSize
	checkInterval = time.Second
	// pauseFactor limits the copying to 5% of a core, in calls of at most maxRangeSize.
	pauseFactor  = 19
	maxRangeSize = 16 * hugePageSize

	settingPath = "/sys/kernel/mm/transparent_hugepage/enabled"
)

// addressRange is a part of the address space that is aligned to hugePageSize.
type addressRange struct{ start, end uintptr }

// Run collapses newly touched memory until ctx ends. It acts only if the kernel leaves
// the choice to each program: "always" needs no help, and MADV_COLLAPSE would override "never".
func Run(ctx context.Context) {
	setting, err := os.ReadFile(settingPath)
	if err != nil || !bytes.Contains(setting, []byte("[madvise]")) || os.Getpagesize() != basePageSize {
		return
	}
	var previousFaultCount int64
	for clock.Sleep(ctx, checkInterval) {
		faultCount := countPageFaults()
		if faultCount-previousFaultCount >= minFaultCount {
			previousFaultCount = faultCount
			collapseMemory(ctx)
		}
	}
}

func countPageFaults() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return usage.Minflt
}

// collapseMemory ignores errors, which only leave base pages in use: Linux before 6.1 lacks
// MADV_COLLAPSE, GODEBUG=disablethp=1 forbids it, and free memory can be too fragmented.
func collapseMemory(ctx context.Context) {
	mappings, _ := listAnonymousMappings()
	for _, mapping := range mappings {
		for _, dense := range findDenseRanges(mapping) {
			startedAt := time.Now()
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, dense.start, dense.end-dense.start, unix.MADV_COLLAPSE)
			if !clock.Sleep(ctx, pauseFactor*time.Since(startedAt)) {
				return
			}
		}
	}
}

func listAnonymousMappings() ([]addressRange, error) {
	process, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	mappings, err := process.ProcMaps()
	var ranges []addressRange
	for _, mapping := range mappings {
		if mapping.Inode == 0 && mapping.Perms.Write {
			ranges = append(ranges, alignRange(mapping.StartAddr, mapping.EndAddr))
		}
	}
	return ranges, err
}

// alignRange returns the whole huge pages between start and end.
func alignRange(start, end uintptr) addressRange {
	return addressRange{start: (start + hugePageSize - 1) &^ (hugePageSize - 1), end: end &^ (hugePageSize - 1)}
}

// findDenseRanges merges adjacent huge pages, because each MADV_COLLAPSE interrupts other CPUs.
func findDenseRanges(mapping addressRange) []addressRange {
	var ranges []addressRange
	for start := mapping.start; start < mapping.end; start += hugePageSize {
		if countResidentPages(start) < minResidentPages {
			continue
		}
		last := len(ranges) - 1
		extendsLast := last >= 0 && ranges[last].end == start && start-ranges[last].start < maxRangeSize
		if !extendsLast {
			ranges = append(ranges, addressRange{start: start})
		}
		ranges[len(ranges)-1].end = start + hugePageSize
	}
	return ranges
}

// countResidentPages returns 0 if the huge page at start is no longer mapped.
func countResidentPages(start uintptr) int {
	var isResident [hugePageSize / basePageSize]byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, start, hugePageSize, uintptr(unsafe.Pointer(&isResident)))
	if errno != 0 {
		return 0
	}
	return len(isResident) - bytes.Count(isResident[:], []byte{0})
}
