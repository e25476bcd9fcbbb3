// Package intent lets the gateways of a contended key find out which of them should write its data.
//
// Of all writes with the same condition on one key, only one can apply. Each that stores its extents
// before it learns that costs the disks a whole upload, and delays the one that wins. So a gateway first
// declares its intent, and the others wait for its outcome.
//
// An intent is advisory: it is kept in the memory of one server, and the commit still checks the condition.
package intent

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/lru"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/record"
)

// Lifetime bounds the delay that a slow or dead owner causes. It is below protocol.FreshnessLimit, which the wait counts toward.
const Lifetime = 2 * time.Second

// A client that loses reads the key and uploads again at once. So the waiting writes of a key resume at
// a limited rate: that at which a holder answers the failed conditions of the largest inline objects.
const (
	maxResumedBytesPerSecond = 256 << 20
	maxResumeDelay           = 250 * time.Millisecond
	// pacedKeyCount exceeds the number of keys that are contended at once.
	pacedKeyCount = 1024
)

// Registry declares the intents of this server's gateway, and keeps its share of the cluster's. It is safe for concurrent use.
type Registry struct {
	transport *transport.Transport

	mutex   sync.Mutex
	intents map[intentKey]*heldIntent
	// nextResumeTimes has, by keyHash, the time until which the earlier waiters have used up the rate.
	nextResumeTimes *lru.Cache[uint64, time.Time]
}

type intentKey struct{ keyHash, conditionHash uint64 }

type waiter struct {
	request   *transport.Request
	sizeBytes int
	delay     time.Duration
}

type heldIntent struct {
	id      uint64
	timer   *time.Timer
	waiters []waiter
}

// NewRegistry registers its methods on t.
func NewRegistry(t *transport.Transport) *Registry {
	r := &Registry{transport: t, intents: map[intentKey]*heldIntent{}, nextResumeTimes: lru.New[uint64, time.Time](pacedKeyCount, nil)}
	t.Handle(rpc.DeclareIntent, r.handleDeclare)
	t.Handle(rpc.EndIntent, r.handleEnd)
	return r
}

// Declare returns nil after it has waited for the end of another write of key with condition. Otherwise the caller
// should write its sizeBytes, and then call end. That is also the result once ctx has ended, or if the intent's server fails.
func (r *Registry) Declare(ctx context.Context, key record.Key, condition record.Condition, sizeBytes int64) (end func()) {
	keyHash := xxh3.HashString(key.Name)
	conditionHash := xxh3.Hash(wire.AppendString([]byte(condition.IfMatch), condition.IfNoneMatch))
	message := wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(nil, keyHash), conditionHash), rand.Uint64())
	server := r.transport.SelectResponsiveServer(keyHash, format.Protocol6)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if server != r.transport.Self() {
		unresponsive := r.transport.Health().WatchUnresponsive(server)
		go func() {
			select {
			case <-unresponsive:
				cancel()
			case <-ctx.Done():
			}
		}()
	}
	reply, err := r.transport.Call(ctx, server, transport.Small, rpc.DeclareIntent, message, wire.AppendInt(nil, int(min(sizeBytes, maxResumedBytesPerSecond))))
	if err == nil && !wire.NewDecoder(reply).Bool() {
		return nil
	}
	return func() { r.transport.Notify(server, transport.Small, rpc.EndIntent, message) }
}

func readIntent(d *wire.Decoder) (key intentKey, id uint64) {
	return intentKey{keyHash: d.Uint64(), conditionHash: d.Uint64()}, d.Uint64()
}

// handleDeclare replies true at once, or false after the end of the earlier intent.
func (r *Registry) handleDeclare(request *transport.Request) {
	d := wire.NewDecoder(request.Payload.Bytes)
	key, id := readIntent(d)
	caller := waiter{request: request, sizeBytes: d.Int(maxResumedBytesPerSecond)}
	if d.Err() != nil {
		request.Fail(d.Err())
	} else if r.addIntent(key, id, caller) {
		request.Reply(wire.AppendBool(nil, true))
	}
}

func (r *Registry) addIntent(key intentKey, id uint64, caller waiter) (isFirst bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if earlier := r.intents[key]; earlier != nil {
		earlier.waiters = append(earlier.waiters, caller)
		return false
	}
	r.intents[key] = &heldIntent{id: id, timer: time.AfterFunc(Lifetime, func() { r.endIntent(key, id) })}
	return true
}

func (r *Registry) handleEnd(request *transport.Request) {
	r.endIntent(readIntent(wire.NewDecoder(request.Payload.Bytes)))
}

func (r *Registry) endIntent(key intentKey, id uint64) {
	for _, resumed := range r.removeIntent(key, id) {
		time.AfterFunc(resumed.delay, func() { resumed.request.Reply(wire.AppendBool(nil, false)) })
	}
}

// removeIntent returns the waiters of the intent with their delays.
func (r *Registry) removeIntent(key intentKey, id uint64) []waiter {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	held := r.intents[key]
	if held == nil || held.id != id {
		return nil
	}
	held.timer.Stop()
	delete(r.intents, key)
	if len(held.waiters) == 0 {
		return nil
	}
	now := time.Now()
	nextResumeTime, _ := r.nextResumeTimes.Get(key.keyHash)
	delay := max(nextResumeTime.Sub(now), 0)
	for index := range held.waiters {
		held.waiters[index].delay = delay
		delay = min(delay+time.Duration(held.waiters[index].sizeBytes)*time.Second/maxResumedBytesPerSecond, maxResumeDelay)
	}
	r.nextResumeTimes.Set(key.keyHash, now.Add(delay), 1)
	return held.waiters
}
