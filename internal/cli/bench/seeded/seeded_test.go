package seeded

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeysAscendWithinTheirDirectories(t *testing.T) {
	for _, set := range []Set{{Count: RunSize, Seed: 1}, {Count: 33 * RunSize, Seed: 2}, {Count: 50_000_000, Seed: 3}, {Count: MaxCount, Seed: 4}} {
		require.NoError(t, set.Validate())
		stride := 1 + set.Count/100_000/DirectorySize*DirectorySize
		for index := 1; index < set.Count; index += stride {
			previous, key := set.FormatKey(index-1), set.FormatKey(index)
			prefix := set.FormatDirectory(index / DirectorySize)
			isValid := previous < key && !strings.HasPrefix(key, previous) && strings.HasPrefix(key, prefix)
			if !isValid || strings.HasPrefix(previous, prefix) != (index%DirectorySize != 0) {
				t.Fatalf("set=%v, index=%d: previous=%q, key=%q, prefix=%q", set, index, previous, key, prefix)
			}
		}
	}
}

func TestClassesAndSizes(t *testing.T) {
	set := Set{Count: 10 * RunSize, Seed: 5}
	bounds := map[Class][2]int64{Small: {1 << 10, 64<<10 + 8}, Medium: {128<<10 + 1, 7680 << 10}, Large: {PartCount * PartSize, PartCount * PartSize}}
	counts, keyBytes := map[Class]int{}, 0
	for index := range set.Count {
		class, size := GetClass(index), set.ComputeSize(index)
		require.True(t, bounds[class][0] <= size && size <= bounds[class][1], "index=%d, size=%d", index, size)
		switch class {
		case Small:
			require.Equal(t, index, FindSmall(counts[class]))
		case Large:
			require.Equal(t, index, FindLarge(counts[class]))
		}
		counts[class]++
		keyBytes += len(set.FormatKey(index))
	}
	require.Equal(t, set.CountSmall(), counts[Small])
	require.Equal(t, set.CountLarge(), counts[Large])
	require.InDelta(t, 115, keyBytes/set.Count, 5)
}

func TestValidateRefusesPartialRuns(t *testing.T) {
	for _, count := range []int{-RunSize, 0, RunSize + 1, MaxCount + RunSize} {
		require.ErrorContains(t, Set{Count: count}.Validate(), "must be a positive multiple")
	}
}
