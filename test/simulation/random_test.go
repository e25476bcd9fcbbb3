package simulation

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

// generator is a seeded random number generator that is safe for concurrent use.
type generator struct{ *rand.Rand }

type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}

func newGenerator(seed uint64) generator {
	return generator{rand.New(&lockedSource{source: rand.NewPCG(seed, seed)})}
}

// forkGenerator returns a generator whose use does not affect g.
func (g generator) forkGenerator() generator { return newGenerator(g.Uint64()) }

func (g generator) drawBool(probability float64) bool { return g.Float64() < probability }

// drawDuration is log-uniform, so that every order of magnitude is equally likely.
func (g generator) drawDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), g.Float64()))
}

// drawIndex returns an index with a probability proportional to its weight.
func (g generator) drawIndex(weights []int) int {
	total := 0
	for _, weight := range weights {
		total += weight
	}
	index := 0
	for remaining := g.IntN(total); remaining >= weights[index]; index++ {
		remaining -= weights[index]
	}
	return index
}

func drawElement[T any](g generator, elements ...T) T { return elements[g.IntN(len(elements))] }
