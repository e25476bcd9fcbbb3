package bench

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/cli/bench/seeded"
)

func TestListingOfSeededObjectsIsVerified(t *testing.T) {
	set := seeded.Set{Count: 10 * seeded.RunSize, Seed: 1}
	objects := newObjectSet(&Options{}, 0, SizeRange{}, writerID{}, nil)
	objects.replaceCatalog(seededCatalog{set: set, findObject: seeded.FindSmall}, set.CountSmall())
	for directory := 0; directory < set.Count/seeded.DirectorySize; directory += 99 {
		verifyPage := func(contents []listedObject) error {
			return objects.verifyKeys(&listResult{Contents: contents}, directory, 0)
		}
		loaded := objects.listDirectory(directory)
		require.NoError(t, verifyPage(loaded))
		require.NoError(t, verifyPage(slices.Insert(slices.Clone(loaded), 1, listedObject{Key: loaded[0].Key + ".other-run", Size: loaded[0].Size})))
		require.ErrorContains(t, verifyPage(slices.Delete(slices.Clone(loaded), 4, 5)), "is missing")
		require.ErrorContains(t, verifyPage([]listedObject{{Key: loaded[0].Key, Size: loaded[0].Size + 1}}), "has size")
		require.ErrorContains(t, verifyPage([]listedObject{{Key: loaded[0].Key + "x", Size: loaded[0].Size}}), "never written")
	}
}

func TestPopularityBeyondItsTableFollowsZipf(t *testing.T) {
	const count, sampleCount = 4 * maxTabulatedRanks, 200_000
	exact, sampled, random := newZipf(count, indexExponent), newPopularity(count, indexExponent), rand.New(rand.NewPCG(1, 2))
	ranks := make([]int, sampleCount)
	for index := range ranks {
		ranks[index] = sampled.sampleRank(random)
	}
	slices.Sort(ranks)
	for _, bound := range []int{1, 1000, maxTabulatedRanks, 2 * maxTabulatedRanks, count} {
		lowerCount, _ := slices.BinarySearch(ranks, bound)
		require.InDelta(t, exact[bound-1]/exact[count-1], float64(lowerCount)/sampleCount, 0.005, "bound=%d", bound)
	}
}
