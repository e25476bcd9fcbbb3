package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/transport/transportpb"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testbytes"
)

func TestRestartedServerReconnects(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		results := c.startCall(1, Small, methodHold, 0, nil)
		request := <-c.held
		c.servers[1].Close()
		require.ErrorIs(t, (<-results).err, ErrDisconnected)
		require.Error(t, request.Context().Err())
		require.False(t, c.servers[0].Health().IsResponsive(1))
		require.ErrorIs(t, (<-c.startCall(1, Small, methodEcho, 0, nil)).err, ErrNotSent)

		time.Sleep(time.Minute)
		c.startServer(1)
		time.Sleep(60 * time.Millisecond)
		for _, stats := range c.servers[1].PeerStats() {
			require.True(t, stats.Responsive, "peer=%d", stats.Peer)
		}
		require.NoError(t, (<-c.startCall(1, Small, methodEcho, 0, nil)).err)
		require.EqualValues(t, 1, c.servers[0].PeerStats()[2].ConnectCount)
	})
}

func TestReplyDoesNotCrossConnections(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		c.startCall(1, Small, methodHold, 0, nil)
		stale := <-c.held
		c.network.ResetConnections(c.addresses[0], c.addresses[1])
		time.Sleep(100 * time.Millisecond)

		results := c.startCall(1, Small, methodHold, 0, nil)
		current := <-c.held
		stale.Reply([]byte("stale"))
		current.Reply([]byte("current"))
		require.Equal(t, "current", string((<-results).reply))
	})
}

func TestHandshakeRejectsMismatch(t *testing.T) {
	for expectedError, modify := range map[string]func(*Options){
		"cluster secret":  func(o *Options) { o.Secret = []byte("other") },
		"cluster ID":      func(o *Options) { o.ClusterID = "other" },
		"topology digest": func(o *Options) { o.TopologyDigest[0] = 1 },
		"server index":    func(o *Options) { o.Self = 2 },
	} {
		t.Run(expectedError, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				c.servers[1].Close()
				c.startServer(1, modify)
				time.Sleep(time.Second)
				require.Contains(t, c.servers[0].PeerStats()[1].LastError, expectedError)
				require.False(t, c.servers[0].Health().IsResponsive(1))
				require.Zero(t, c.servers[1].PeerStats()[0].ConnectCount)
			})
		})
	}
}

func TestHandshakeRequiresClusterCertificateFromDialer(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		foreign, err := deriveCertificate([]byte("other"))
		require.NoError(t, err)
		for _, certificates := range [][]tls.Certificate{nil, {*foreign}} {
			config := c.servers[0].authenticator.template.Clone()
			config.Certificates = certificates
			conn, err := c.network.Dialer("client")(t.Context(), c.addresses[1])
			require.NoError(t, err)
			err = readHandshakeMessage(tls.Client(conn, config), &transportpb.Hello{})
			require.ErrorContains(t, err, "certificate")
		}
	})
}

func TestEveryCallCompletesOnceUnderFaults(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.network.SetDefaultLink(memnet.Link{Jitter: time.Millisecond, BytesPerSecond: 50 << 20})
		var startedCount, succeededCount, failedCount atomic.Int64
		callRandomPeer := func(server *Transport, random *rand.Rand) {
			body := testbytes.Generate(int(byte(random.Uint32())), random.IntN(1<<random.IntN(20)))
			peer, class := random.IntN(len(c.servers)), Class(random.IntN(ClassCount))
			timeout := time.Duration(1+random.IntN(20)) * time.Millisecond
			done := func(reply Payload, err error) {
				if err != nil {
					failedCount.Add(1)
					return
				}
				succeededCount.Add(1)
				assert.True(t, bytes.Equal(body, reply.Bytes))
			}
			startedCount.Add(2)
			server.Go(peer, class, methodEcho, timeout, done, body)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			reply, err := server.Call(ctx, peer, class, methodEcho, body)
			done(Payload{Bytes: reply}, err)
		}

		var workers sync.WaitGroup
		for index := range 9 {
			workers.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(index)))
				for range 300 {
					callRandomPeer(c.servers[index%3], random)
					time.Sleep(5 * time.Millisecond)
				}
			})
		}
		random := rand.New(rand.NewPCG(2, 0))
		for range 10 {
			c.network.ResetConnections(c.addresses[random.IntN(3)], c.addresses[random.IntN(3)])
			c.network.SetBlackhole(c.addresses[random.IntN(3)], c.addresses[random.IntN(3)], true)
			c.network.Pause(c.addresses[random.IntN(3)])
			time.Sleep(30 * time.Millisecond)
			c.network.ClearFaults()
			time.Sleep(150 * time.Millisecond)
		}
		workers.Wait()
		time.Sleep(time.Second)
		require.Equal(t, startedCount.Load(), succeededCount.Load()+failedCount.Load())
		require.Positive(t, failedCount.Load())
		require.Greater(t, succeededCount.Load(), failedCount.Load())
	})
}
