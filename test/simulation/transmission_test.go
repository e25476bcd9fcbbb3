package simulation

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"skerry/internal/kv/sendtime"
)

// maxSignatureSkew is the largest difference of clocks at which a gateway accepts a signature.
const maxSignatureSkew = 15 * time.Minute

// transmission describes how a request gets from its client to its gateway. Its durations are values of getElapsed.
type transmission struct {
	// The client sends the last byte at sendTime. The gateway's machine receives the header
	// at headerTime, and the last byte at deliveryTime.
	sendTime, headerTime, deliveryTime time.Duration
	// signature has no time if the request is presigned.
	signature sendtime.Signature
	// clockSkew is how far the client's clock is ahead.
	clockSkew time.Duration
}

func (t transmission) isDelayed() bool { return t.deliveryTime > t.sendTime }
func (t transmission) isSigned() bool  { return !t.signature.Time.IsZero() }

// selectGateway returns nil if no server is running.
func (c *client) selectGateway() *process {
	processes := c.listProcesses()
	if len(processes) == 0 {
		return nil
	}
	return cmp.Or(c.gateway, drawElement(c.random, processes...))
}

// newTransmission describes a presigned request that is sent now. It waits for the end of a link outage.
func (c *client) newTransmission(gateway *process) transmission {
	now := c.getElapsed()
	var delay time.Duration
	if gateway != nil {
		delay = max(0, time.Duration(gateway.host.clientOutageEnd.Load())-now)
	}
	if delay > 0 && c.random.drawBool(0.3) {
		delay += c.random.drawDuration(time.Millisecond, maxRetransmissionDelay)
	}
	return transmission{sendTime: now, headerTime: now + delay, deliveryTime: now + delay}
}

// newWriteTransmission is newTransmission for a request that the client signs.
func (c *client) newWriteTransmission(gateway *process, name string, op operation) transmission {
	sent := c.newTransmission(gateway)
	if startsInBody := op.hasBody && sent.isDelayed() && c.random.drawBool(0.4); startsInBody {
		sent.headerTime = sent.sendTime
	}
	// Such a gateway would answer 403. The request counts as presigned instead, so that its clock reaches the code below HTTP.
	if gateway == nil || (gateway.getClockError()-c.clockSkew).Abs() > maxSignatureSkew {
		return sent
	}
	sent.clockSkew = c.clockSkew
	sent.signature = sendtime.Signature{
		Time:        c.startTime.Add(sent.sendTime + c.clockSkew).Truncate(time.Second),
		Fingerprint: xxh3.HashString(fmt.Sprint(name, op.key.getBucket(), op.key, op.etag, op.getCondition()) + strings.Join(op.versionIDs, "") + op.sourceID + op.tag + string(op.mode) + op.formatLock()),
		Client:      "simulation", // All clients share one access key.
	}
	return sent
}

// receiveRequest does what the HTTP server does when it has read the header of a request.
func (c *client) receiveRequest(ctx context.Context, gateway *process, sent transmission) context.Context {
	stalls := gateway.Transport.Clock().Stalls()
	latest := gateway.latestPause.Load()
	wasSentDuringPause := latest != nil && int64(sent.headerTime) <= latest.endTime.Load()
	var sentAfter time.Duration
	if wasSentDuringPause {
		sentAfter = latest.lastClockReading
	} else {
		sentAfter = stalls.Now()
	}
	if wasSentDuringPause && latest.isClockFrozen && hasProcessClocks && c.random.drawBool(0.3) {
		// A frozen machine drops packets, and TCP doubles its retransmission timeout after each loss.
		time.Sleep(time.Duration(c.random.Float64() * float64(c.getElapsed()-sent.headerTime)))
	}
	arrival := stalls.BeginArrival(sentAfter)
	request := sendtime.NewRequest(arrival, sent.signature)
	ctx = sendtime.WithRequest(ctx, request)
	if sent.headerTime == sent.deliveryTime {
		arrival.Complete(0)
		return ctx
	}
	return context.WithValue(ctx, bodyGapKey{}, bodyGap(func() {
		waitStart := stalls.Now()
		runOnGlobalClock(func() { time.Sleep(sent.deliveryTime - c.getElapsed()) })
		request.RecordBodyWait(stalls.Now()-waitStart, 1)
		arrival.Complete(0)
	}))
}

// bodyGap is an empty stream in the middle of a body. Reading it waits for the remaining bytes.
type bodyGap func()

type bodyGapKey struct{}

func (wait bodyGap) Read([]byte) (int, error) {
	wait()
	return 0, io.EOF
}

// findBodyGap takes a context from receiveRequest.
func findBodyGap(ctx context.Context) bodyGap {
	if gap, found := ctx.Value(bodyGapKey{}).(bodyGap); found {
		return gap
	}
	return func() {}
}

// drawClientClockSkew covers both sides of every limit on a request's age.
func drawClientClockSkew(random generator) time.Duration {
	const maxSkew = maxSignatureSkew - time.Second
	skew := drawElement(random, random.drawDuration(500*time.Millisecond, 10*time.Second), random.drawDuration(10*time.Second, maxSkew), maxSkew)
	return drawElement(random, skew, -skew)
}
