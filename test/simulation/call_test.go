package simulation

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"skerry/internal/kv/sendtime"
)

var (
	errNoServer     = errors.New("no server is running")
	errDisconnected = errors.New("the connection was closed")
	errLeftOpen     = errors.New("the client timed out, and its proxy keeps the connection open")
)

// pause describes a period in which a process does not run.
type pause struct {
	lastClockReading time.Duration // of the process's stall.Monitor
	isClockFrozen    bool
	endTime          atomic.Int64 // a value of getElapsed; the maximum until the process resumes
}

// receiveRequest does what the HTTP server does for a request whose last byte was sent at sendTime.
func (c *client) receiveRequest(ctx context.Context, gateway *process, sendTime time.Duration) context.Context {
	stalls := gateway.Transport.Clock().Stalls()
	latest := gateway.latestPause.Load()
	wasSentDuringPause := latest != nil && int64(sendTime) <= latest.endTime.Load()
	var sentAfter time.Duration
	if wasSentDuringPause {
		sentAfter = latest.lastClockReading
	} else {
		sentAfter = stalls.Now()
	}
	if wasSentDuringPause && latest.isClockFrozen && hasProcessClocks && c.random.drawBool(0.3) {
		// A frozen machine drops packets, and TCP doubles its retransmission timeout after each loss.
		time.Sleep(time.Duration(c.random.Float64() * float64(c.getElapsed()-sendTime)))
	}
	arrival := stalls.BeginArrival(sentAfter)
	arrival.Complete(0)
	return sendtime.WithRequest(ctx, sendtime.NewRequest(arrival, sendtime.Signature{}))
}

// callServer runs request on a server, and waits until it returns, the client times out or the server crashes.
// A timeout cancels the request's context, unless the client uses a proxy.
func callServer[T any](c *client, name string, request func(context.Context, *process) (T, error)) (result T, err error) {
	processes := c.listProcesses()
	if len(processes) == 0 {
		return result, errNoServer
	}
	gateway := cmp.Or(c.gateway, drawElement(c.random, processes...))
	ctx, disconnect := context.WithCancel(gateway.lifetime)
	type response struct {
		result T
		err    error
	}
	responses := make(chan response, 1)
	sendTime := c.getElapsed()
	c.runInBackground(gateway, func() {
		defer disconnect()
		result, err := request(c.receiveRequest(ctx, gateway, sendTime), gateway)
		if ctx.Err() == nil {
			responses <- response{result: result, err: err}
		}
	})
	select {
	case received := <-responses:
		result, err = received.result, received.err
	case <-gateway.lifetime.Done():
		err = errDisconnected
	case <-time.After(c.drawTimeout()):
		err = errLeftOpen
		if !c.usesProxy {
			disconnect()
			err = errDisconnected
		}
	}
	c.logEvent("request %s gateway=%d start=%.6f error=%v", name, gateway.host.index, sendTime.Seconds(), err)
	if err == nil {
		c.addCount("succeeded."+name, 1)
	}
	classified := classifyError(err)
	c.addCount("outcome."+string(classified), 1)
	if c.mustSucceed && (classified == unknown || classified == notApplied) {
		c.reportViolation("availability: %s on server=%d failed: %v", name, gateway.host.index, err)
	}
	return result, err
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
