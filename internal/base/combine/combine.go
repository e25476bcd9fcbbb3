// Package combine lets one call answer several concurrent requests for the same key.
//
// Unlike with singleflight, a request never takes the result of a call that was already running
// when it arrived. The call therefore lies within the request, as linearizability requires.
package combine

import (
	"context"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/fair"
)

// Group limits the concurrent calls of each key. It is safe for concurrent use.
type Group[Key comparable, Result any] struct {
	maxCalls int
	maxDelay time.Duration

	mutex sync.Mutex
	keys  map[Key]keyCalls[Result] // those with a running call
}

type keyCalls[Result any] struct {
	runningCount int
	waiters      []waiter[Result] // oldest first
}

// waiter receives exactly one notification, and has room for it.
type waiter[Result any] chan notification[Result]

// notification tells a waiter to make the call for followers, to use result, or else to start again.
type notification[Result any] struct {
	isLeader  bool
	followers []waiter[Result]
	hasResult bool
	result    Result
}

// NewGroup returns a Group in which a request waits, for at most maxDelay, while its key has maxCalls running calls.
func NewGroup[Key comparable, Result any](maxCalls int, maxDelay time.Duration) *Group[Key, Result] {
	return &Group[Key, Result]{maxCalls: maxCalls, maxDelay: maxDelay, keys: map[Key]keyCalls[Result]{}}
}

// Do returns the result of call, or that of another request's call for key which began after Do did.
// Of the requests that wait together, the newest makes its call. If that reports its result as
// not shareable, the others start again. The error is that of ctx, if it ended during a wait.
func (g *Group[Key, Result]) Do(ctx context.Context, key Key, call func() (result Result, isShareable bool)) (Result, error) {
	for {
		received := g.waitForTurn(ctx, key)
		switch {
		case received.isLeader:
			return g.runCall(key, call, received.followers), nil
		case received.hasResult:
			return received.result, nil
		case ctx.Err() != nil:
			var zero Result
			return zero, ctx.Err()
		}
	}
}

func (g *Group[Key, Result]) waitForTurn(ctx context.Context, key Key) notification[Result] {
	self := g.startOrEnqueue(key)
	if self == nil {
		return notification[Result]{isLeader: true}
	}
	timeout := time.After(g.maxDelay)
	for {
		select {
		case received := <-self:
			return received
		case <-timeout:
			fair.ReleasePermit(ctx) // The calls are stuck, so the one that answers this request may be too.
			g.promoteIfQueued(key, self)
		case <-ctx.Done():
			g.dequeue(key, self)
			// A leader is notified under the mutex. It must make its call, because others wait for it.
			if len(self) > 0 {
				return <-self
			}
			return notification[Result]{}
		}
	}
}

// startOrEnqueue returns nil if the request may make its call at once.
func (g *Group[Key, Result]) startOrEnqueue(key Key) (queued waiter[Result]) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	calls := g.keys[key]
	if calls.runningCount < g.maxCalls {
		calls.runningCount++
	} else {
		queued = make(waiter[Result], 1)
		calls.waiters = append(calls.waiters, queued)
	}
	g.keys[key] = calls
	return queued
}

func (g *Group[Key, Result]) dequeue(key Key, queued waiter[Result]) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	calls := g.keys[key]
	if index := slices.Index(calls.waiters, queued); index >= 0 {
		calls.waiters = slices.Delete(calls.waiters, index, index+1)
		g.keys[key] = calls
	}
}

func (g *Group[Key, Result]) promoteIfQueued(key Key, queued waiter[Result]) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	calls := g.keys[key]
	if slices.Contains(calls.waiters, queued) {
		calls.promoteNewest()
		g.keys[key] = calls
	}
}

// promoteNewest has the newest waiter make one call for all.
func (c *keyCalls[Result]) promoteNewest() {
	newest := len(c.waiters) - 1
	c.waiters[newest] <- notification[Result]{isLeader: true, followers: c.waiters[:newest]}
	c.waiters = nil
	c.runningCount++
}

func (g *Group[Key, Result]) runCall(key Key, call func() (Result, bool), followers []waiter[Result]) Result {
	var outcome notification[Result]
	// The HTTP server recovers from a panic, which must not block the key.
	defer func() {
		g.endCall(key)
		for _, follower := range followers {
			follower <- outcome
		}
	}()
	outcome.result, outcome.hasResult = call()
	return outcome.result
}

func (g *Group[Key, Result]) endCall(key Key) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	calls := g.keys[key]
	calls.runningCount--
	if len(calls.waiters) > 0 && calls.runningCount < g.maxCalls {
		calls.promoteNewest()
	}
	if calls.runningCount == 0 {
		delete(g.keys, key)
	} else {
		g.keys[key] = calls
	}
}
