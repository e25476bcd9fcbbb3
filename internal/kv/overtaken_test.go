package kv_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/kv/sendtime"
	"skerry/internal/testutil/knownbug"
	"skerry/internal/testutil/testnode"
)

// hiddenDelay is a delay of a request that leaves it fresh.
type hiddenDelay struct {
	beforeHeader, duringBody, clockLead time.Duration
	isPresigned, isProxied              bool
}

var hiddenDelays = map[string]hiddenDelay{
	"presigned URL":                 {beforeHeader: 8 * time.Second, isPresigned: true},
	"presigned URL behind a proxy":  {beforeHeader: 8 * time.Second, isPresigned: true, isProxied: true},
	"clock is ahead behind a proxy": {beforeHeader: 8 * time.Second, clockLead: 8 * time.Second, isProxied: true},
	"congested link":                {duringBody: 8 * time.Second},
	"clock is ahead":                {beforeHeader: 8 * time.Second, clockLead: 8 * time.Second},
	"short timeout":                 {beforeHeader: 2 * time.Second},
}

// sendOvertakenWrite delivers a write just after a newer one. If disconnects, its connection ends 100 ms later.
func (d hiddenDelay) sendOvertakenWrite(t *testing.T, c *testnode.Cluster, disconnects bool) error {
	const readInterval = 500 * time.Millisecond
	key, gateway := record.Key{Name: "Key"}, c.Nodes[0]
	require.NoError(t, newSignedWrite(record.Key{Name: "Earlier"}, "prompt", -d.clockLead).send(t.Context(), gateway))
	stalls := gateway.Transport.Clock().Stalls()
	connectedAt := stalls.Now()
	signature := sendtime.Signature{IsProxied: d.isProxied}
	if !d.isPresigned {
		signature.Time = time.Now().Add(d.clockLead).Truncate(time.Second)
	}
	time.Sleep(d.beforeHeader)
	if d.isProxied {
		connectedAt = stalls.Now()
	}
	arrival := stalls.BeginArrival(connectedAt)
	request := sendtime.NewRequest(arrival, signature)
	for range d.duringBody / readInterval {
		time.Sleep(readInterval)
		request.RecordBodyWait(readInterval, 1024)
	}
	writeText(t, c.Nodes[1].Records, key, "newer")
	arrival.Complete(0)
	ctx, disconnect := context.WithCancel(sendtime.WithRequest(t.Context(), request))
	defer disconnect()
	if disconnects {
		time.AfterFunc(100*time.Millisecond, disconnect)
	}
	_, err := gateway.Records.BeginWrite(ctx, client.WriteRules{Key: key}).Write(ctx, key, record.Write{Delete: true})
	return err
}

func runWithHiddenDelays(t *testing.T, test func(*testing.T, *testnode.Cluster, hiddenDelay)) {
	for name, delay := range hiddenDelays {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) { test(t, c, delay) })
		})
	}
}

func TestOvertakenWriteAppliesOnlyIfItsClientStillWaits(t *testing.T) {
	for disconnects, expected := range map[bool]error{false: nil, true: context.Canceled} {
		runWithHiddenDelays(t, func(t *testing.T, c *testnode.Cluster, delay hiddenDelay) {
			require.ErrorIs(t, delay.sendOvertakenWrite(t, c, disconnects), expected)
		})
	}
}

func TestOvertakenWriteWhoseProxyHidesTheDisconnectionIsRefused(t *testing.T) {
	runWithHiddenDelays(t, func(t *testing.T, c *testnode.Cluster, delay hiddenDelay) {
		var violation error
		if delay.sendOvertakenWrite(t, c, false) == nil {
			violation = errors.New("it replaced the newer write")
		}
		knownbug.Expect(t, "a write whose delay and disconnection are both hidden", violation)
	})
}

func TestCorrectedClockDoesNotDelayOverwrites(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		require.NoError(t, newSignedWrite(key, "ahead", -5*time.Second).send(t.Context(), c.Nodes[0]))
		startTime := time.Now()
		require.NoError(t, newSignedWrite(key, "corrected", 0).send(t.Context(), c.Nodes[0]))
		require.Less(t, time.Since(startTime), sendtime.DisconnectDelay)
	})
}

func TestFreezeIsNotTakenForTheLeadOfAClientsClock(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key, gateway := record.Key{Name: "Key"}, c.Nodes[0]
		stalls := gateway.Transport.Clock().Stalls()
		overwrite := func(freezeDuration time.Duration) error {
			arrival := stalls.BeginArrival(stalls.Now())
			ctx := sendtime.WithRequest(t.Context(), sendtime.NewRequest(arrival, sendtime.Signature{Time: time.Now(), IsProxied: true}))
			stalls.AdvanceTo(stalls.Now() + freezeDuration)
			arrival.Complete(0)
			_, err := gateway.Records.BeginWrite(ctx, client.WriteRules{Key: key}).Write(ctx, key, record.Write{})
			return err
		}
		require.ErrorIs(t, overwrite(5*time.Second), record.ErrTooLate)
		time.Sleep(time.Minute)
		require.NoError(t, overwrite(0))
		startTime := time.Now()
		require.NoError(t, overwrite(0))
		require.Less(t, time.Since(startTime), sendtime.DisconnectDelay)
	})
}
