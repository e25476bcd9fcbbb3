package kv_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"skerry/internal/base/stall"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/kv/sendtime"
	"skerry/internal/testutil/knownbug"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

// expiringAuthorizer stands for a cached key that has been revoked.
type expiringAuthorizer struct {
	stalls     *stall.Monitor
	validUntil time.Duration
}

func (a expiringAuthorizer) RenewAuthorization(context.Context) (time.Duration, error) {
	if a.stalls.Now() >= a.validUntil {
		return 0, errors.New("the key is revoked")
	}
	return a.validUntil, nil
}

// beginAuthorizedRequest returns the context of a request through c.Nodes[gateway] whose authorization ends after validFor.
func beginAuthorizedRequest(t *testing.T, c *testnode.Cluster, gateway int, validFor time.Duration) context.Context {
	ctx, stalls := c.Nodes[gateway].Records.BeginRequest(t.Context()), c.Nodes[gateway].Transport.Clock().Stalls()
	sendtime.FindRequest(ctx).Authorizer = expiringAuthorizer{stalls: stalls, validUntil: stalls.Now() + validFor}
	return ctx
}

// The write leaves its gateway while it is authorized, and is delayed on its way to the holder.
func TestHolderEnforcesTheExpiryOfAnAuthorization(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		holder := c.Nodes[0].Records.FindHolder(key)
		gateway := (holder + 1) % 4
		records := c.Nodes[gateway].Records
		writeText(t, records, key, "older")
		c.Network.SetLink(c.Address(gateway), c.Address(holder), memnet.Link{Delay: 150 * time.Millisecond})

		write := records.BeginWrite(beginAuthorizedRequest(t, c, gateway, 100*time.Millisecond), client.WriteRules{Key: key})
		_, err := write.Write(t.Context(), key, record.Write{Delete: true})
		require.ErrorIs(t, err, sendtime.ErrUnauthorized)
		_, err = records.Write(beginAuthorizedRequest(t, c, gateway, 100*time.Millisecond), key, record.Write{Delete: true})
		require.ErrorIs(t, err, sendtime.ErrUnauthorized, "a write without rules, such as that of a bucket's record")
		requireText(t, c, key, "older")
	})
}

// The write reaches its holder while it is authorized, and is delayed on its way to the disks.
func TestWriteThatIsDelayedBehindItsHolderNeedsAnAuthorization(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		holder := c.Nodes[0].Records.FindHolder(key)
		gateway := (holder + 1) % 4
		writeText(t, c.Nodes[gateway].Records, key, "older")
		for peer := range c.Nodes {
			c.Network.SetLink(c.Address(holder), c.Address(peer), memnet.Link{Delay: 150 * time.Millisecond})
		}

		_, err := c.Nodes[gateway].Records.Write(beginAuthorizedRequest(t, c, gateway, 100*time.Millisecond), key, record.Write{Delete: true})
		var violation error
		if err == nil {
			violation = errors.New("the deletion reached the disks after its authorization had ended, and applied")
		}
		knownbug.Expect(t, "disks do not check the expiry of an authorization", violation)
	})
}

func TestWriteThatMeetsAFreezeNeedsANewAuthorization(t *testing.T) {
	for validFor, expectedErr := range map[time.Duration]error{3 * time.Second: sendtime.ErrUnauthorized, time.Hour: nil} {
		runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
			key, gateway := record.Key{Name: "Key"}, c.Nodes[0]
			writeText(t, c.Nodes[1].Records, key, "older")
			time.Sleep(time.Minute)
			write := gateway.Records.BeginWrite(beginAuthorizedRequest(t, c, 0, validFor), client.WriteRules{Key: key})
			stalls := gateway.Transport.Clock().Stalls()
			stalls.AdvanceTo(stalls.Now() + 3500*time.Millisecond) // The write stays fresh, so only its authorization can refuse it.
			_, err := write.Write(t.Context(), key, record.Write{Delete: true})
			require.ErrorIs(t, err, expectedErr)
			if expectedErr != nil {
				requireText(t, c, key, "older")
			}
		})
	}
}

func TestUnauthorizedOverwriteFailsNoOtherWriteOfItsKey(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		gateway := (c.Nodes[0].Records.FindHolder(key) + 1) % 4
		var writes errgroup.Group
		for index := range 100 {
			isRevoked := index%2 == 1
			ctx := beginAuthorizedRequest(t, c, gateway, map[bool]time.Duration{false: time.Hour, true: 0}[isRevoked])
			writes.Go(func() error {
				_, err := c.Nodes[gateway].Records.BeginWrite(ctx, client.WriteRules{Key: key}).Write(ctx, key, record.Write{ETag: "etag"})
				if isRevoked {
					return nil
				}
				return err
			})
		}
		require.NoError(t, writes.Wait())
	})
}

// A freeze that preceded the request would be unknown until a peer has answered a later message.
func TestGatewayThatHoldsTheKeyHearsFromAPeerBeforeItTrustsAnAuthorization(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		holder := c.Nodes[0].Records.FindHolder(key)
		records := c.Nodes[holder].Records
		writeText(t, records, key, "older")
		for peer := range c.Nodes {
			c.Network.SetLink(c.Address(peer), c.Address(holder), memnet.Link{Delay: 20 * time.Millisecond})
		}
		time.Sleep(time.Millisecond)
		_, err := records.Write(beginAuthorizedRequest(t, c, holder, 10*time.Millisecond), key, record.Write{Delete: true})
		require.ErrorIs(t, err, sendtime.ErrUnauthorized)
		requireText(t, c, key, "older")

		c.Network.Pause(c.Address((holder + 1) % 4))
		startTime := time.Now()
		_, err = records.Write(beginAuthorizedRequest(t, c, holder, time.Hour), key, record.Write{Delete: true})
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 100*time.Millisecond)
	})
}
