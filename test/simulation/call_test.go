package simulation

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/kv/record"
)

var (
	errNoServer     = errors.New("no server is running")
	errDisconnected = errors.New("the connection was closed")
	errLeftOpen     = errors.New("the client timed out, but its gateway sees an open connection")
)

// pause describes a period in which a process does not run.
type pause struct {
	lastClockReading time.Duration // of the process's stall.Monitor
	isClockFrozen    bool
	endTime          atomic.Int64 // a value of getElapsed; the maximum until the process resumes
}

// callServer is sendRequest for a presigned request to any gateway.
func callServer[T any](c *client, name string, request func(context.Context, *process) (T, error)) (T, error) {
	gateway := c.selectGateway()
	return sendRequest(c, gateway, c.newTransmission(gateway), name, request)
}

// sendRequest runs request on gateway, and waits until it returns, the client times out or the server crashes.
// A timeout cancels the request's context, unless the client uses a proxy.
func sendRequest[T any](c *client, gateway *process, sent transmission, name string, request func(context.Context, *process) (T, error)) (result T, err error) {
	if gateway == nil {
		return result, errNoServer
	}
	ctx, disconnect := context.WithCancel(gateway.lifetime)
	type response struct {
		result T
		err    error
	}
	responses := make(chan response, 1)
	c.background.Go(func() {
		defer disconnect()
		if sent.isDelayed() && !clock.Sleep(ctx, sent.headerTime-sent.sendTime) {
			return
		}
		gateway.runInProcess(func() {
			result, err := request(c.receiveRequest(ctx, gateway, sent), gateway)
			if ctx.Err() == nil {
				responses <- response{result: result, err: err}
			}
		})
	})
	select {
	case received := <-responses:
		result, err = received.result, received.err
	case <-gateway.lifetime.Done():
		err = errDisconnected
	case <-time.After(c.drawTimeout()):
		err = c.abandonRequest(sent, disconnect)
	}
	c.logEvent("request %s gateway=%d start=%.6f header=%.6f delivery=%.6f signed=%t clockSkew=%v error=%v", name, gateway.host.index,
		sent.sendTime.Seconds(), sent.headerTime.Seconds(), sent.deliveryTime.Seconds(), sent.isSigned(), sent.clockSkew, err)
	c.countResponse(name, sent, err)
	classified := classifyError(err)
	mayBeRetried := sent.isSigned() && errors.Is(err, record.ErrTooLate)
	if c.mustSucceed && (classified == unknown || classified == notApplied) && !mayBeRetried {
		c.reportViolation("availability: %s on server=%d failed: %v", name, gateway.host.index, err)
	}
	return result, err
}

// abandonRequest closes the connection of a client that has timed out, and returns the request's error.
func (c *client) abandonRequest(sent transmission, disconnect func()) error {
	remainingDelay := sent.deliveryTime - c.getElapsed()
	switch {
	case c.usesProxy:
		return errLeftOpen
	case remainingDelay > 0:
		// The FIN follows the request, and may need a retransmission of its own.
		finDelay := remainingDelay + c.random.drawDuration(10*time.Microsecond, time.Second)
		c.background.Go(func() {
			time.Sleep(finDelay)
			disconnect()
		})
		return errLeftOpen
	default:
		disconnect()
		return errDisconnected
	}
}

func (c *client) countResponse(name string, sent transmission, err error) {
	c.addCount("outcome."+string(classifyError(err)), 1)
	if sent.isDelayed() {
		c.addCount("delayedRequests", 1)
	}
	switch {
	case err == nil:
		c.addCount("succeeded."+name, 1)
	case errors.Is(err, record.ErrTooLate):
		c.addCount("refused.late", 1)
	case isInsufficientStorage(err):
		c.addCount("refused.full", 1)
	}
}

func classifyEnding(err error) ending {
	switch {
	case errors.Is(err, errDisconnected):
		return disconnected
	case errors.Is(err, errLeftOpen):
		return leftOpen
	default:
		return answered
	}
}
