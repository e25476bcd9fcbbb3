package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"skerry/internal/base/worker"
	"skerry/internal/format/diskset"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// maxConcurrentResolutions bounds the lock rounds that the failure of one bundle causes at once.
const maxConcurrentResolutions = 64

// BundleResult is the outcome of one write of WriteBundle.
type BundleResult struct {
	// After protocol.NotApplied the caller makes the write with ClientWrite.Write, which has the retries and the errors.
	Outcome protocol.Outcome
	// Value is the revision of an applied write, and Err the cause of an unknown outcome.
	Value record.Value
	Err   error
}

// bundledWrite is the first attempt of a ClientWrite.
type bundledWrite struct {
	route   route
	request forward.Request
	reply   forward.Reply
	result  *BundleResult
	// wasResolved means that reply is that of a resolution.
	wasResolved bool
}

// WriteBundle makes one attempt of write, which has no condition and no Confirm step, for the key of each of writes.
// Those are in one set. Each holder gets one message, and each write has its own ticket and is resolved like any other.
// It does not attempt a write that would first have to read its key.
func (c *Client) WriteBundle(ctx context.Context, writes []*ClientWrite, write record.Write) []BundleResult {
	results := slices.Repeat([]BundleResult{{Outcome: protocol.NotApplied}}, len(writes))
	set := c.sets.Get(writes[0].Key.Set)
	if !set.HasBundleMethods() || set.ResponsivePositions().Count() < set.WriteQuorum() {
		return results
	}
	attempts := make([]bundledWrite, 0, len(writes))
	var byHolder [diskset.MaxDiskCount][]*bundledWrite
	for index, clientWrite := range writes {
		if !clientWrite.isPrompt() {
			break // The writes belong to one request, so the others are as old.
		}
		tracker := c.TrackWrite(clientWrite.Key)
		defer tracker.End(false)
		attempts = append(attempts, bundledWrite{route: c.newRoute(clientWrite.Key), result: &results[index]})
		attempt := &attempts[index]
		attempt.route.write, attempt.route.needsWriteQuorum = clientWrite, true
		attempt.request = forward.Request{Kind: forward.Write, Key: clientWrite.Key, Identity: tracker.identity, Write: &write}
		if attempt.route.authorizeWrite(ctx, &attempt.request) != nil || attempt.route.set != set {
			break
		}
		attempt.route.addressRequest(&attempt.request)
		byHolder[attempt.route.holder] = append(byHolder[attempt.route.holder], attempt)
	}
	sent := sendBundles(ctx, byHolder[:set.DiskCount])
	resolveBundledWrites(ctx, sent)
	for _, attempt := range sent {
		*attempt.result = BundleResult{Outcome: attempt.reply.Outcome, Value: attempt.reply.Value, Err: attempt.reply.Err}
		if attempt.reply.Outcome == protocol.Applied {
			attempt.route.write.setOrder(findOrder(&attempt.request, &attempt.reply, attempt.wasResolved))
			c.announceOverwrite(ctx, attempt.route.key)
		}
	}
	return results
}

// isPrompt reports whether w may be sent without a read of its key.
func (w *ClientWrite) isPrompt() bool {
	_, mayBeAbandoned := w.client.refusals.FindPossibleAge(w.request, w.request.GetHeaderAge(), w.getSetTime())
	return !mayBeAbandoned && w.isFresh()
}

// sendBundles sets the reply of each attempt, and returns all of them.
func sendBundles(ctx context.Context, byHolder [][]*bundledWrite) []*bundledWrite {
	bundles := make([]*forward.Bundle, len(byHolder))
	var requests []*forward.Request
	for holder, attempts := range byHolder {
		requests = requests[:0]
		for _, attempt := range attempts {
			requests = append(requests, &attempt.request)
		}
		if len(attempts) > 0 {
			bundles[holder] = forward.StartBundle(ctx, attempts[0].route.set, holder, requests)
		}
	}
	for holder, bundle := range bundles {
		if bundle == nil {
			continue
		}
		for index, reply := range bundle.Wait(ctx) {
			attempt := byHolder[holder][index]
			attempt.reply = reply
			attempt.route.observeReply(reply)
		}
	}
	return slices.Concat(byHolder...)
}

// resolveBundledWrites replaces each reply with an unknown outcome by the result of its resolution.
func resolveBundledWrites(ctx context.Context, sent []*bundledWrite) {
	unanswered := slices.DeleteFunc(slices.Clone(sent), func(attempt *bundledWrite) bool { return attempt.reply.Outcome != protocol.Unknown })
	var outage atomic.Pointer[forward.Reply]
	worker.RunConcurrently(unanswered, maxConcurrentResolutions, func(_ int, attempt *bundledWrite) {
		// Each further key of an unavailable set would wait for its own timeout.
		if failure := outage.Load(); failure != nil {
			attempt.reply = *failure
			return
		}
		attempt.reply, attempt.wasResolved = attempt.route.resolveWrite(ctx, attempt.request, attempt.reply), true
		if attempt.reply.Outcome == protocol.Unknown && errors.Is(attempt.reply.Err, record.ErrUnavailable) {
			outage.Store(&attempt.reply)
		}
	})
}
