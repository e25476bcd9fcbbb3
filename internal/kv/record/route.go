package record

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/buffer"
	"skerry/internal/base/clock"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
)

const (
	// retryTimeout outlasts a failover and a server restart, because some clients never retry.
	retryTimeout   = 4 * time.Second
	forwardTimeout = 15 * time.Second
	// holderCheckInterval is how often a waiting gateway asks whether its holder still responds.
	holderCheckInterval = 50 * time.Millisecond
	// The first immediateRetryCount retries have no delay, and their holders may decline.
	immediateRetryCount = 2
	retryDelayStep      = 20 * time.Millisecond
	requestBufferSize   = 2048
)

// route tracks the attempts of one gateway call.
type route struct {
	service      *Service
	set          *quorum.Set
	keyHash      uint64
	responsive   quorum.Mask // at the latest selectHolder
	excluded     quorum.Mask
	failureCount int
	firstFailure time.Time
	isRelay      bool
}

func (s *Service) newRoute(key Key) route {
	return route{service: s, set: s.sets[key.Set], keyHash: xxh3.HashStringSeed(key.Name, uint64(key.Set))}
}

// FindHolder returns the server to which this gateway sends the requests for key now.
func (s *Service) FindHolder(key Key) int {
	r := s.newRoute(key)
	return r.set.Servers[r.selectHolder()]
}

// selectHolder returns the position with the highest rendezvous score among the responsive ones.
func (r *route) selectHolder() (holder int) {
	responsive := r.set.ResponsivePositions()
	if responsive == 0 {
		responsive = r.set.AllPositions()
	}
	if r.responsive = responsive; responsive&^r.excluded == 0 {
		r.excluded = 0
	}
	var highestScore uint64
	for position := range (responsive &^ r.excluded).Positions() {
		// One step of the wyrand generator.
		state := r.keyHash + uint64(position)*0xa0761d6478bd642f
		high, low := bits.Mul64(state, state^0xe7037ed1a0b428db)
		if score := high ^ low; score >= highestScore {
			holder, highestScore = position, score
		}
	}
	return holder
}

// prepareRetry waits before another attempt, or returns the error that ends the call.
func (r *route) prepareRetry(ctx context.Context, holder int, cause error) error {
	if r.failureCount++; r.failureCount == 1 {
		r.firstFailure = time.Now()
	}
	// A second holder competes for the lock, so one failure alone does not change the holder.
	if errors.Is(cause, errDeclined) || errors.Is(cause, ErrUnavailable) && r.failureCount > immediateRetryCount {
		r.excluded |= quorum.MaskOf(holder)
	}
	r.service.counters.failovers.Add(1)
	if r.failureCount <= immediateRetryCount {
		return ctx.Err()
	}
	if time.Since(r.firstFailure) > retryTimeout {
		return fmt.Errorf("%w after attemptCount=%d in set=%d: %s", ErrUnavailable, r.failureCount, r.set.Index, cause.Error())
	}
	clock.Sleep(ctx, time.Duration(r.failureCount-immediateRetryCount)*retryDelayStep)
	return ctx.Err()
}

func isRetryable(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.Is(err, errDeclined)
}

// call sends a request that is safe to repeat until some holder answers it.
func (r *route) call(ctx context.Context, request *request) (answer reply, holder int) {
	for {
		holder = r.selectHolder()
		if answer = r.send(ctx, holder, request); !isRetryable(answer.err) {
			return answer, holder
		}
		if err := r.prepareRetry(ctx, holder, answer.err); err != nil {
			return reply{err: err}, holder
		}
	}
}

// send forwards request once. It stops waiting when the holder becomes unresponsive.
func (r *route) send(ctx context.Context, holder int, request *request) reply {
	t, server := r.service.transport, r.set.Servers[holder]
	wasResponsive := server != t.Self() && t.IsResponsive(server)
	answers, isRelay := make(chan *reply, 1), r.isRelay
	request.isForced = r.failureCount > immediateRetryCount
	if request.relayTargets = 0; !request.isForced && !r.isRelay {
		request.relayTargets = r.set.AllPositions() &^ r.responsive &^ r.excluded
	}
	head, data := request.encode(buffer.Get(requestBufferSize)[:0])
	t.Go(server, transport.Small, methodForward, forwardTimeout, func(payload transport.Payload, err error) {
		if err != nil {
			answers <- &reply{err: fmt.Errorf("%w: %w", ErrUnavailable, err), mayBeApplied: !errors.Is(err, transport.ErrNotSent)}
			return
		}
		if isRelay {
			answers <- &reply{encoded: payload.Keep()}
			return
		}
		answers <- new(decodeReply(payload.Bytes))
	}, head, data)
	buffer.Put(head)
	ticker := time.NewTicker(holderCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case answer := <-answers:
			if epoch := &r.service.purgeEpochs[r.set.Index]; answer.ticket.purgeEpoch > epoch.Load() {
				epoch.Store(answer.ticket.purgeEpoch)
			}
			if answer.ticket.token != 0 {
				r.service.tickets.Set(request.key, heldTicket{answer.ticket, holder, r.service.clock.Now()}, 1)
			}
			return *answer
		case <-ctx.Done():
			return reply{err: ctx.Err(), mayBeApplied: true}
		case <-ticker.C:
			if wasResponsive && !t.IsResponsive(server) && len(answers) == 0 {
				return reply{err: fmt.Errorf("%w: holder server=%d is unresponsive", ErrUnavailable, server), mayBeApplied: true}
			}
		}
	}
}

// relayOperation passes op to the preferred holder, and reports true, if that responds to
// this server but not to the gateway. Two holders would revoke each other's lock.
func (s *Service) relayOperation(op *operation) bool {
	r := s.newRoute(op.key)
	holder := r.selectHolder()
	if r.isRelay = true; holder == r.set.Position || !op.relayTargets.Has(holder) {
		return false
	}
	s.workers.Go(func() {
		if answer := r.send(op.caller.Context(), holder, &op.request); answer.err != nil {
			op.answer(answer, nil)
		} else {
			op.caller.ReplyOwned(answer.encoded)
		}
	})
	return true
}
