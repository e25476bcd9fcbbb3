package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/base/clock"
	"skerry/internal/base/histogram"
	"skerry/internal/format/errcode"
	"skerry/internal/object"
	"skerry/internal/server"
)

// Of a set's 1,111 requests per second at the peak, these need its disks.
const (
	coldReadRate = 175
	rangeRate    = 78
	writeRate    = 230
	rangeSize    = 64 << 10
)

// A request that gets status 503 is retried as by "skerry bench".
const (
	maxAttempts = 3
	retryDelay  = 100 * time.Millisecond
)

// peakLoad is an open loop.
type peakLoad struct {
	*cluster
	gateways  []*server.Node
	latencies map[string]*histogram.Recorder // by operation
	requests  sync.WaitGroup

	refusalCount, failureCount atomic.Int64
}

// startPeakLoad returns after a warm-up.
func (c *cluster) startPeakLoad(gateways []*server.Node, sets []dataSet) (load *peakLoad, stop func()) {
	l := &peakLoad{cluster: c, gateways: gateways, latencies: map[string]*histogram.Recorder{"GET": {}, "range": {}, "PUT": {}}}
	ctx, cancel := context.WithCancel(c.t.Context())
	if *isIdle {
		sets = nil
	}
	for _, data := range sets {
		l.startOperation(ctx, "GET", coldReadRate, func(gateway *server.Node, random *rand.Rand) error {
			return c.verifyObject(gateway, data.smallKeys[random.IntN(len(data.smallKeys))], nil)
		})
		l.startOperation(ctx, "range", rangeRate, func(gateway *server.Node, random *rand.Rand) error {
			first := random.Int64N(partsPerFile*partSize - rangeSize)
			return c.verifyObject(gateway, data.fileKeys[random.IntN(len(data.fileKeys))], &object.Range{First: first, Last: first + rangeSize - 1})
		})
		l.startOperation(ctx, "PUT", writeRate, func(gateway *server.Node, random *rand.Rand) error {
			return c.putObject(gateway, data.manifestKeys[random.IntN(len(data.manifestKeys))], drawLogUniform(random, 1<<10, 16<<10))
		})
	}
	time.Sleep(6 * time.Second)
	return l, func() {
		cancel()
		l.requests.Wait()
	}
}

func (l *peakLoad) startOperation(ctx context.Context, name string, rate float64, execute func(*server.Node, *rand.Rand) error) {
	arrivals := rand.New(rand.NewPCG(l.random.Uint64(), 0))
	l.requests.Go(func() {
		for clock.Sleep(ctx, time.Duration(arrivals.ExpFloat64()/rate*float64(time.Second))) {
			random := rand.New(rand.NewPCG(arrivals.Uint64(), 0))
			l.requests.Go(func() {
				gateway := selectBalancedGateway(l.gateways, random)
				startTime := time.Now()
				err := execute(gateway, random)
				for attempt := 1; attempt < maxAttempts && isRetryable(err); attempt++ {
					l.refusalCount.Add(1)
					time.Sleep(retryDelay)
					err = execute(gateway, random)
				}
				if isRetryable(err) {
					l.failureCount.Add(1)
				} else {
					assert.NoError(l.t, err, name)
				}
				gateway.Pacer.ObserveClientLatency(time.Since(startTime))
				l.latencies[name].Add(time.Since(startTime))
			})
		}
	})
}

func (c *cluster) verifyObject(gateway *server.Node, key string, byteRange *object.Range) error {
	found, err := gateway.Objects.GetObject(c.t.Context(), object.GetRequest{Bucket: bucket, Key: key, Range: byteRange})
	if err != nil {
		return err
	}
	var body bytes.Buffer
	if err := found.WriteBody(c.t.Context(), &body); err != nil {
		return err
	}
	if body.Len() == 0 || !bytes.HasPrefix(zeros, body.Bytes()) {
		return fmt.Errorf("key=%q has the wrong content", key)
	}
	return nil
}

// takeLatencies describes the p99 of each operation since its last call.
func (l *peakLoad) takeLatencies() (description string) {
	for _, name := range slices.Sorted(maps.Keys(l.latencies)) {
		description += fmt.Sprintf(" %s=%v", name, l.latencies[name].Drain().Quantile(0.99).Round(time.Millisecond))
	}
	return fmt.Sprintf("p99:%s, %d retries, %d failures", description, l.refusalCount.Swap(0), l.failureCount.Swap(0))
}

func isRetryable(err error) bool {
	return errors.Is(err, errcode.Overloaded) || errors.Is(err, errcode.SetUnavailable)
}
