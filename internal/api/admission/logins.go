package admission

import (
	"context"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"skerry/internal/base/fair"
)

const (
	// minUnguessableLength is the length of the secrets that Skerry generates.
	minUnguessableLength = 40
	// failedLoginInterval is the time for which a wrong secret delays further logins from its network.
	failedLoginInterval = 10 * time.Millisecond
	// failedLoginWeight is so far above a success's weight of 1 that all waiting successes of one client precede another's next failure.
	failedLoginWeight = 1 << 20
	// ipv6NetworkBits is the prefix within which one host can choose its address.
	ipv6NetworkBits = 64
)

// loginLimiter bounds the rate at which one network can test secrets. Correct secrets wait in the same
// queue as wrong ones, because a guesser would take the absence of a prompt answer for a failure.
type loginLimiter struct {
	mutex  sync.Mutex
	queues map[netip.Prefix]*loginQueue // of the networks that have a recent failure or a waiting login
}

type loginQueue struct {
	turns     *fair.Semaphore
	userCount int // logins that hold or await turns; loginLimiter.mutex protects it
}

// AdmitLogin waits until the response to r may reveal whether its credentials match secret, which isMatch states.
// Its errors, fair.ErrOverloaded and that of ctx, do not depend on isMatch, and must replace that response.
func (c *Controller) AdmitLogin(ctx context.Context, r *http.Request, secret string, isMatch bool) error {
	if len(secret) >= minUnguessableLength {
		return nil
	}
	network := findClientNetwork(r)
	queue, isNew := c.logins.joinQueue(network, isMatch)
	if queue == nil {
		return nil
	}
	if isNew {
		ctx = context.WithoutCancel(ctx) // A correct secret would have been answered, so this one must take its turn.
	}
	weight := int64(failedLoginWeight)
	if isMatch {
		weight = 1
	}
	// The clients of a proxy get equal shares. One that forges the header affects only the queue of its own network.
	forwardedFor := strings.Join(r.Header["X-Forwarded-For"], ",")
	lastHop := forwardedFor[strings.LastIndexByte(forwardedFor, ',')+1:]
	turn, err := queue.turns.Acquire(fair.WithOwner(ctx, fair.HashAccessKey(lastHop)), weight)
	endTurn := func() {
		turn.Release()
		c.logins.leaveQueue(network)
	}
	if err == nil && !isMatch {
		time.AfterFunc(failedLoginInterval, endTurn)
	} else {
		endTurn()
	}
	return err
}

// findClientNetwork returns the zero Prefix if r has no IP address.
func findClientNetwork(r *http.Request) netip.Prefix {
	remote, _ := netip.ParseAddrPort(r.RemoteAddr)
	address := remote.Addr().Unmap()
	network, _ := address.Prefix(min(address.BitLen(), ipv6NetworkBits))
	return network
}

// joinQueue returns nil for a match from a network that has no queue. Otherwise the caller must call leaveQueue.
func (l *loginLimiter) joinQueue(network netip.Prefix, isMatch bool) (queue *loginQueue, isNew bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue = l.queues[network]
	isNew = queue == nil
	if isNew && isMatch {
		return nil, false
	}
	if isNew {
		queue = &loginQueue{turns: fair.NewSemaphore(fair.SemaphoreOptions{Limit: failedLoginWeight, MaxWait: maxBulkWait})}
		l.queues[network] = queue
	}
	queue.userCount++
	return queue, isNew
}

func (l *loginLimiter) leaveQueue(network netip.Prefix) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queues[network].userCount--; l.queues[network].userCount == 0 {
		delete(l.queues, network)
	}
}
