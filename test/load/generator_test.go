package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/clock"
)

// sample is the outcome of one operation, retries included.
type sample struct {
	startTime time.Time
	latency   time.Duration
	isSuccess bool
}

// generator is an open loop: it starts operations at a rate that does not depend on their latency.
type generator struct {
	cancel     context.CancelFunc
	operations sync.WaitGroup

	mutex   sync.Mutex
	samples []sample
}

// startGenerator calls execute for uniformly chosen keys, rate times per second on average.
func (c *cluster) startGenerator(rate int, keys []string, execute func(key string) (isSuccess bool)) *generator {
	ctx, cancel := context.WithCancel(context.Background())
	g := &generator{cancel: cancel}
	c.t.Cleanup(g.stop)
	g.operations.Go(func() {
		random := rand.New(rand.NewPCG(1, uint64(rate)))
		for clock.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(time.Second))/time.Duration(rate)) {
			key := keys[random.IntN(len(keys))]
			g.operations.Go(func() { g.measureOperation(key, execute) })
		}
	})
	return g
}

func (g *generator) measureOperation(key string, execute func(key string) bool) {
	startTime := time.Now()
	isSuccess := execute(key)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.samples = append(g.samples, sample{startTime: startTime, latency: time.Since(startTime), isSuccess: isSuccess})
}

// stop waits for the operations that have started.
func (g *generator) stop() {
	g.cancel()
	g.operations.Wait()
}

// interval is a named period of a test.
type interval struct {
	name       string
	start, end time.Time
}

// measureInterval returns the interval in which run ran.
func measureInterval(name string, run func()) interval {
	start := time.Now()
	run()
	return interval{name: name, start: start, end: time.Now()}
}

func sleepInterval(name string, duration time.Duration) interval {
	return measureInterval(name, func() { time.Sleep(duration) })
}

// summary describes the operations that started in an interval. The percentile includes failures.
type summary struct {
	p50, p99     time.Duration
	failureCount int
	successRate  float64 // per second
}

// summarizeInterval requires that the generator has stopped.
func (g *generator) summarizeInterval(period interval) (result summary) {
	var latencies []time.Duration
	for _, s := range g.samples {
		if s.startTime.Before(period.start) || !s.startTime.Before(period.end) {
			continue
		}
		latencies = append(latencies, s.latency)
		if !s.isSuccess {
			result.failureCount++
		}
	}
	slices.Sort(latencies)
	result.p50, result.p99 = latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	result.successRate = float64(len(latencies)-result.failureCount) / period.end.Sub(period.start).Seconds()
	return result
}
