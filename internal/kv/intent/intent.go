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

	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/record"
)

// Lifetime bounds the delay that a slow or dead owner causes. It is below protocol.FreshnessLimit, which the wait counts toward.
const Lifetime = 2 * time.Second

// Registry declares the intents of this server's gateway, and keeps its share of the cluster's. It is safe for concurrent use.
type Registry struct {
	transport *transport.Transport

	mutex   sync.Mutex
	intents map[uint64]*heldIntent // by the hash of the key and the condition
}

type heldIntent struct {
	id      uint64
	timer   *time.Timer
	waiters []*transport.Request
}

// NewRegistry registers its methods on t.
func NewRegistry(t *transport.Transport) *Registry {
	r := &Registry{transport: t, intents: map[uint64]*heldIntent{}}
	t.Handle(rpc.DeclareIntent, r.handleDeclare)
	t.Handle(rpc.EndIntent, r.handleEnd)
	return r
}

// Declare returns nil after it has waited for the end of another write of key with condition. Otherwise the
// caller should write, and then call end. That is also the result once ctx has ended, or if the intent's server fails.
func (r *Registry) Declare(ctx context.Context, key record.Key, condition record.Condition) (end func()) {
	hash := xxh3.Hash(wire.AppendString(wire.AppendString([]byte(key.Name), condition.IfMatch), condition.IfNoneMatch))
	message := wire.AppendUint64(wire.AppendUint64(nil, hash), rand.Uint64())
	server := r.transport.SelectResponsiveServer(hash, format.Protocol6)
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
	reply, err := r.transport.Call(ctx, server, transport.Small, rpc.DeclareIntent, message)
	if err == nil && !wire.NewDecoder(reply).Bool() {
		return nil
	}
	return func() { r.transport.Notify(server, transport.Small, rpc.EndIntent, message) }
}

// handleDeclare replies true at once, or false when the earlier intent ends.
func (r *Registry) handleDeclare(request *transport.Request) {
	d := wire.NewDecoder(request.Payload.Bytes)
	hash, id := d.Uint64(), d.Uint64()
	if d.Err() != nil {
		request.Fail(d.Err())
	} else if r.addIntent(hash, id, request) {
		request.Reply(wire.AppendBool(nil, true))
	}
}

func (r *Registry) addIntent(hash, id uint64, request *transport.Request) (isFirst bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if earlier := r.intents[hash]; earlier != nil {
		earlier.waiters = append(earlier.waiters, request)
		return false
	}
	r.intents[hash] = &heldIntent{id: id, timer: time.AfterFunc(Lifetime, func() { r.endIntent(hash, id) })}
	return true
}

func (r *Registry) handleEnd(request *transport.Request) {
	d := wire.NewDecoder(request.Payload.Bytes)
	r.endIntent(d.Uint64(), d.Uint64())
}

func (r *Registry) endIntent(hash, id uint64) {
	for _, waiter := range r.removeIntent(hash, id) {
		waiter.Reply(wire.AppendBool(nil, false))
	}
}

func (r *Registry) removeIntent(hash, id uint64) (waiters []*transport.Request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	held := r.intents[hash]
	if held == nil || held.id != id {
		return nil
	}
	held.timer.Stop()
	delete(r.intents, hash)
	return held.waiters
}
