package main

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/clock"
	"skerry/internal/base/histogram"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
)

const (
	methodReadShard rpc.Method = iota + 1
	methodReadRecord
	methodRefresh
)

const (
	recordSize = 4 << 10
	// callInterval spaces the Small calls of a receiver, and also its Control calls.
	callInterval = 2 * time.Millisecond
)

// receiver generates the load of one process.
type receiver struct {
	transport    *transport.Transport
	peers        []int
	failureCount atomic.Int64
}

func (c *command) measureTransport(ctx context.Context) error {
	t, err := transport.New(transport.Options{Self: c.Index, Addresses: c.Addresses, Secret: []byte("linkload")})
	if err != nil {
		return err
	}
	defer t.Close()
	record := make([]byte, recordSize)
	t.Handle(methodReadShard, func(r *transport.Request) { r.ReplyOwned(buffer.Get(c.ShardSize)) })
	t.Handle(methodReadRecord, func(r *transport.Request) { r.Reply(record) })
	t.Handle(methodRefresh, func(r *transport.Request) { r.Reply() })
	t.Start()
	if c.isReceiver() {
		c.runReceiver(ctx, &receiver{transport: t, peers: c.listPeers()})
	}
	<-ctx.Done()
	return nil
}

func (c *command) runReceiver(ctx context.Context, r *receiver) {
	c.waitUntilWarmUp()
	for range c.StreamCount {
		go r.readShards(ctx, c.ReadInterval)
	}
	time.Sleep(time.Until(c.getMeasurementStart()))
	var small, control histogram.Histogram
	var measurements sync.WaitGroup
	measurements.Go(func() { small = r.measureCalls(transport.Small, methodReadRecord, c.Duration) })
	measurements.Go(func() { control = r.measureCalls(transport.Control, methodRefresh, c.Duration) })
	rate := c.measureRate(r.countReceivedBytes)
	measurements.Wait()
	fmt.Printf("%.0f MB/s, Small p99 %.1f ms, Control p99.9 %.1f ms, %d failed\n",
		rate, small.Quantile(0.99).Seconds()*1e3, control.Quantile(0.999).Seconds()*1e3, r.failureCount.Load())
}

func (r *receiver) countReceivedBytes() (byteCount uint64) {
	for _, peer := range r.peers {
		byteCount += r.transport.CountReceivedBytes(peer)
	}
	return byteCount
}

// startCall calls done when the call has ended.
func (r *receiver) startCall(peer int, class transport.Class, method rpc.Method, done func()) {
	r.transport.Go(peer, class, method, 0, func(_ transport.Payload, err error) {
		if err != nil {
			r.failureCount.Add(1)
		}
		done()
	})
}

// readShards is one stream.
func (r *receiver) readShards(ctx context.Context, readInterval time.Duration) {
	for clock.Sleep(ctx, readInterval) {
		var pending sync.WaitGroup
		pending.Add(len(r.peers))
		for _, peer := range r.peers {
			r.startCall(peer, transport.Bulk, methodReadShard, pending.Done)
		}
		pending.Wait()
	}
}

// measureCalls calls the peers in rotation, in an open loop, and returns the latencies.
func (r *receiver) measureCalls(class transport.Class, method rpc.Method, duration time.Duration) histogram.Histogram {
	var latencies histogram.Recorder
	var pending sync.WaitGroup
	start := time.Now()
	for callIndex := range int(duration / callInterval) {
		time.Sleep(time.Until(start.Add(time.Duration(callIndex) * callInterval)))
		sentAt := time.Now()
		pending.Add(1)
		r.startCall(r.peers[callIndex%len(r.peers)], class, method, func() {
			latencies.Add(time.Since(sentAt))
			pending.Done()
		})
	}
	pending.Wait()
	return latencies.Drain()
}
