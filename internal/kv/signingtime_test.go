package kv_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/kv/sendtime"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// signedWrite is a client's write that reaches a gateway now.
type signedWrite struct {
	client.WriteRules
	text string
	// lag is the delay of the request, plus the amount by which the client's clock is behind.
	lag       time.Duration
	bodyPause time.Duration
}

func newSignedWrite(key record.Key, text string, lag time.Duration) signedWrite {
	return signedWrite{WriteRules: client.WriteRules{Key: key}, text: text, lag: lag}
}

func (w signedWrite) send(ctx context.Context, gateway *server.Node) error {
	stalls := gateway.Transport.Clock().Stalls()
	arrival := stalls.BeginArrival(stalls.Now())
	signature := sendtime.Signature{Time: time.Now().Add(-w.lag).Truncate(time.Second), Fingerprint: 1, Client: "worker"}
	request := sendtime.NewRequest(arrival, signature)
	time.Sleep(w.bodyPause)
	request.RecordBodyWait(w.bodyPause, len(w.text))
	arrival.Complete(0)
	write := gateway.Records.BeginWrite(sendtime.WithRequest(ctx, request), w.WriteRules)
	_, err := write.Write(ctx, w.Key, record.Write{ETag: w.text, Data: []byte(w.text)})
	return err
}

func TestDelayedRequestReplacesOnlyOlderRevisions(t *testing.T) {
	const delay = 20 * time.Second
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		older, newer := record.Key{Name: "Older"}, record.Key{Name: "Newer"}
		writeText(t, c.Nodes[0].Records, older, "initial")
		time.Sleep(record.ReorderingLimit)
		writeText(t, c.Nodes[0].Records, newer, "newer")
		time.Sleep(delay - record.ReorderingLimit)

		require.NoError(t, newSignedWrite(older, "delayed", delay).send(t.Context(), c.Nodes[1]))
		requireText(t, c, older, "delayed")
		require.ErrorIs(t, newSignedWrite(newer, "delayed", delay).send(t.Context(), c.Nodes[1]), record.ErrTooLate)
		const clockLead = 10 * time.Minute
		require.ErrorIs(t, newSignedWrite(newer, "ahead", delay-clockLead).send(t.Context(), c.Nodes[1]), record.ErrTooLate)
		requireText(t, c, newer, "newer")
	})
}

func TestOutageDuringABodyAgesItsRequest(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		write := newSignedWrite(key, "interrupted", 0)
		write.bodyPause = 20 * time.Second
		result := make(chan error)
		go func() { result <- write.send(t.Context(), c.Nodes[0]) }()
		time.Sleep(10 * time.Second)
		writeText(t, c.Nodes[1].Records, key, "newer")
		require.ErrorIs(t, <-result, record.ErrTooLate)
		requireText(t, c, key, "newer")
	})
}

func TestClientWithAWrongClockSucceedsOnItsRetry(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		for _, offset := range []time.Duration{-14 * time.Minute, -6 * time.Second, 6 * time.Second, 14 * time.Minute} {
			writeText(t, c.Nodes[0].Records, key, "recent")
			write := newSignedWrite(key, offset.String(), -offset)
			var refusal *sendtime.LagError
			require.ErrorAs(t, write.send(t.Context(), c.Nodes[1]), &refusal)
			require.InDelta(t, -offset, refusal.Lag, float64(time.Second))
			time.Sleep(time.Second)
			require.NoError(t, write.send(t.Context(), c.Nodes[2]))
			requireText(t, c, key, write.text)
			skewed := c.Nodes[2].Records.ListSkewedClients()
			require.Len(t, skewed, 1)
			require.InDelta(t, offset, skewed[0].Offset, float64(time.Second))
		}
		status := c.Nodes[0].Admin.GetStatus(t.Context())
		require.Equal(t, health.Healthy, status.State)
		require.Equal(t, 1, status.CountProblems()[health.ProblemClientClockSkew])
		require.Equal(t, "worker", status.Problems[0].Subject)
		require.Regexp(t, "(13m59s|14m0s) ahead", status.Problems[0].Detail)
	})
}

func TestClientsWithDifferentWrongClocksRetryTheSameRequest(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		writeText(t, c.Nodes[0].Records, key, "recent")
		writes := []signedWrite{newSignedWrite(key, "same", time.Minute), newSignedWrite(key, "same", -5*time.Minute)}
		for _, write := range writes {
			require.ErrorIs(t, write.send(t.Context(), c.Nodes[1]), record.ErrTooLate)
		}
		for _, write := range writes {
			require.NoError(t, write.send(t.Context(), c.Nodes[2]))
		}
	})
}

func TestAnotherClientsRefusalDoesNotInvalidateARetry(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		writeText(t, c.Nodes[0].Records, key, "recent")
		write := newSignedWrite(key, "same", time.Minute)
		var clients sync.WaitGroup
		for index := range 8 {
			clients.Go(func() {
				time.Sleep(time.Duration(index) * 30 * time.Millisecond)
				assert.ErrorIs(t, write.send(t.Context(), c.Nodes[1]), record.ErrTooLate, "client=%d", index)
				assert.NoError(t, write.send(t.Context(), c.Nodes[1]), "client=%d", index)
			})
		}
		clients.Wait()
	})
}

func TestAbandonedAttemptsDoNotCountAsARetry(t *testing.T) {
	const delay, clientTimeout = 20 * time.Second, 5 * time.Second
	for name, test := range map[string]struct {
		interval, lag  time.Duration
		text           string
		isDisconnected bool
	}{
		"both arrive when the outage ends": {interval: time.Second, lag: delay - clientTimeout + time.Second, text: "first"},
		"both have the same delay":         {interval: clientTimeout, lag: delay, text: "first"},
		"the second has another content":   {interval: time.Second, lag: delay, text: "second"},
		"both have the same signature":     {interval: time.Second, lag: delay + time.Second, text: "first", isDisconnected: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
				key := record.Key{Name: "Key"}
				writeText(t, c.Nodes[0].Records, key, "newer")
				require.ErrorIs(t, newSignedWrite(key, "first", delay).send(t.Context(), c.Nodes[1]), record.ErrTooLate)
				time.Sleep(test.interval)
				ctx, disconnect := context.WithCancel(t.Context())
				defer disconnect()
				if test.isDisconnected {
					time.AfterFunc(200*time.Millisecond, disconnect)
				}
				require.Error(t, newSignedWrite(key, test.text, test.lag).send(ctx, c.Nodes[1]))
				requireText(t, c, key, "newer")
			})
		})
	}
}

func TestWriteThatNamesANewerUploadNeedsNoRetry(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		writeText(t, c.Nodes[0].Records, key, "recent")
		write := newSignedWrite(key, "completed", 10*time.Minute)
		write.SentAfter = time.Now()
		time.Sleep(time.Minute)
		require.NoError(t, write.send(t.Context(), c.Nodes[1]))
		requireText(t, c, key, "completed")
	})
}

func TestDelayedWriteThatMustBeFreshIsRefused(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		write := newSignedWrite(record.Key{Name: "Key"}, "tags", 20*time.Second)
		write.MustBeFresh = true
		require.ErrorIs(t, write.send(t.Context(), c.Nodes[1]), record.ErrTooLate)
	})
}

func TestDelayedRequestDoesNotUndoAPurgedDeletion(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4, Heal: heal.Settings{TombstoneAge: 10 * time.Second}})
		key := record.Key{Name: "Key"}
		_, err := c.Nodes[0].Records.Write(t.Context(), key, record.Write{Delete: true})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		require.Zero(t, purgeTombstones(t, c), "the servers have purged the tombstone")

		require.ErrorIs(t, newSignedWrite(key, "before", 40*time.Second).send(t.Context(), c.Nodes[1]), record.ErrTooLate)
		require.NoError(t, newSignedWrite(key, "after", 8*time.Second).send(t.Context(), c.Nodes[1]))
	})
}

func TestDelayedRequestDoesNotUndoADeletionThatAMoveLeftBehind(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		_, err := m.Nodes[0].Records.Write(t.Context(), m.key, record.Write{Delete: true})
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		m.startMove(0, 1)
		m.finishMove()
		require.ErrorIs(t, newSignedWrite(m.key, "delayed", 20*time.Second).send(t.Context(), m.Nodes[0]), record.ErrTooLate)
	})
}

// The header of the second request arrives before the first is refused, so it cannot be a reaction to that.
func TestConcurrentDelayedRequestsDoNotCountAsARetry(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		writeText(t, c.Nodes[0].Records, key, "newer")
		first := newSignedWrite(key, "delayed", 20*time.Second)
		second := first
		second.bodyPause = time.Second
		result := make(chan error)
		go func() { result <- second.send(t.Context(), c.Nodes[2]) }()
		time.Sleep(second.bodyPause / 2)
		require.ErrorIs(t, first.send(t.Context(), c.Nodes[1]), record.ErrTooLate)
		require.ErrorIs(t, <-result, record.ErrTooLate)
		requireText(t, c, key, "newer")
	})
}

func TestRewriteOfAnAbsentKeyIsNoDeletion(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		for range 2 {
			_, err := c.Nodes[0].Records.Rewrite(t.Context(), key)
			require.ErrorIs(t, err, record.ErrNotFound)
		}
		require.NoError(t, newSignedWrite(key, "slow", 20*time.Second).send(t.Context(), c.Nodes[1]))
	})
}

func TestRewriteDoesNotHideADeletionThatAMoveLeftBehind(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		records := m.Nodes[0].Records
		_, err := records.Write(t.Context(), m.key, record.Write{Delete: true})
		require.NoError(t, err)
		m.startMove(0, 1)
		m.finishMove()
		_, err = records.Rewrite(t.Context(), m.key)
		require.ErrorIs(t, err, record.ErrNotFound)
		require.ErrorIs(t, newSignedWrite(m.key, "delayed", time.Minute).send(t.Context(), m.Nodes[0]), record.ErrTooLate)
	})
}

// lockingContext takes the lock of a new key at each call of Err, which precedes each step of a write.
type lockingContext struct {
	context.Context
	takeLock func()
}

func (c lockingContext) Err() error {
	c.takeLock()
	return c.Context.Err()
}

func TestLateWriteSucceedsWhileOtherLocksOvertakeItsToken(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4, Configure: func(options *server.NodeOptions) { options.Config.Heal.TombstoneAge = time.Millisecond }})
		records, key := c.Nodes[0].Records, record.Key{Name: "Key"}
		writeText(t, records, key, "old")
		time.Sleep(time.Minute)
		lockCount := 0
		write := records.BeginWrite(t.Context(), client.WriteRules{Key: key})
		time.Sleep(2 * record.ReorderingLimit)
		_, err := write.Write(lockingContext{Context: t.Context(), takeLock: func() {
			lockCount++
			writeText(t, records, record.Key{Name: fmt.Sprint("Key", lockCount)}, "other")
			time.Sleep(10 * time.Millisecond)
		}}, key, record.Write{})
		require.NoError(t, err)
	})
}
