package hugepage

import (
	"os"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mapHugePages maps one huge page for each element of residentCounts, and touches that many of its base pages.
func mapHugePages(t *testing.T, residentCounts ...int) addressRange {
	if os.Getpagesize() != basePageSize {
		t.Skipf("page size=%d, expected %d", os.Getpagesize(), basePageSize)
	}
	memory, err := unix.Mmap(-1, 0, (len(residentCounts)+1)*hugePageSize-basePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(memory)) })
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // fails only on a kernel without huge pages
	address := uintptr(unsafe.Pointer(unsafe.SliceData(memory)))
	mapping := alignRange(address, address+uintptr(len(memory)))
	aligned := memory[mapping.start-address:]
	for index, residentCount := range residentCounts {
		for page := range residentCount {
			aligned[index*hugePageSize+page*basePageSize] = 1
		}
	}
	return mapping
}

func TestDenseRangesExcludeSparseMemory(t *testing.T) {
	mapping := mapHugePages(t, 512, minResidentPages, minResidentPages-1, 0, 512)
	expected := []addressRange{
		{start: mapping.start, end: mapping.start + 2*hugePageSize},
		{start: mapping.start + 4*hugePageSize, end: mapping.end},
	}
	require.Equal(t, expected, findDenseRanges(mapping))
}

func TestAnonymousMappingsIncludeNewMemory(t *testing.T) {
	expected := mapHugePages(t, 0, 0)
	mappings, err := listAnonymousMappings()
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(mappings, func(mapping addressRange) bool {
		return mapping.start <= expected.start && expected.end <= mapping.end
	}))
}
