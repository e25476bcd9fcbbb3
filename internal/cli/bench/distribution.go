package bench

import (
	"math"
	"math/rand/v2"
	"slices"
)

// distribution samples indexes in proportion to their weights. It holds the
// cumulative weights.
type distribution []float64

func newDistribution(count int, getWeight func(index int) float64) distribution {
	cumulative := make(distribution, count)
	sum := 0.0
	for index := range cumulative {
		sum += getWeight(index)
		cumulative[index] = sum
	}
	return cumulative
}

// newZipf accepts exponents up to 1 too, unlike rand.NewZipf.
func newZipf(count int, exponent float64) distribution {
	return newDistribution(count, func(rank int) float64 { return math.Pow(float64(rank+1), -exponent) })
}

func (d distribution) sampleIndex(random *rand.Rand) int {
	index, _ := slices.BinarySearch(d, random.Float64()*d[len(d)-1])
	return index
}

// maxTabulatedRanks bounds the table of a popularity, which would otherwise take 8 bytes for each key.
const maxTabulatedRanks = 1 << 20

// popularity is a Zipf distribution whose exponent is not 1. Beyond its table it uses the integral of the weights.
type popularity struct {
	head     distribution
	count    int
	exponent float64
}

func newPopularity(count int, exponent float64) popularity {
	return popularity{head: newZipf(min(count, maxTabulatedRanks), exponent), count: count, exponent: exponent}
}

func (p popularity) sampleRank(random *rand.Rand) int {
	if len(p.head) == p.count {
		return p.head.sampleIndex(random)
	}
	power := 1 - p.exponent
	low, high := math.Pow(float64(len(p.head)), power), math.Pow(float64(p.count), power)
	headWeight, tailWeight := p.head[len(p.head)-1], (high-low)/power
	if random.Float64()*(headWeight+tailWeight) < headWeight {
		return p.head.sampleIndex(random)
	}
	return min(p.count-1, int(math.Pow(low+random.Float64()*(high-low), 1/power)))
}

// permuteIndex is a bijection on [0, count) that separates adjacent ranks.
func permuteIndex(rank, count int, seed uint64) int {
	const prime = 2654435761 // above maxKeyCount, hence coprime with count
	return int((uint64(rank)*prime + seed%uint64(count)) % uint64(count))
}

// selectSize maps uniformly distributed bits to a log-uniform size.
func (r SizeRange) selectSize(bits uint64) int64 {
	if r.min == r.max {
		return int64(r.min)
	}
	low, high := float64(r.min+1), float64(r.max+1)
	return int64(math.Round(low*math.Pow(high/low, float64(bits>>11)/(1<<53)))) - 1
}
