package transport

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/clock"
	"skerry/internal/cluster/transport/transportpb"
	"skerry/internal/format"
	"skerry/internal/format/errcode"
)

func (c *testCluster) restartServer(index int, modifiers ...func(*Options)) {
	c.servers[index].Close()
	c.startServer(index, modifiers...)
}

func (c *testCluster) requireConnectedAfter(delay time.Duration) {
	c.t.Helper()
	time.Sleep(delay)
	for index, server := range c.servers {
		for _, stats := range server.PeerStats() {
			require.True(c.t, stats.Connected, "server=%d, peer=%d: %s", index, stats.Peer, stats.LastError)
		}
	}
}

func TestPeersRefuseEachOtherUntilOneKnowsOfTheMigration(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		older := format.Versions{Disk: format.Version3, Cluster: format.Version3}
		interrupted := format.Versions{Disk: format.Version4, Cluster: format.Version3}
		migrated := format.Versions{Disk: format.Version4, Cluster: format.Version4}
		for versions, expected := range map[[2]format.Versions]error{
			{older, older}: format.ErrNotMigrated, {older, interrupted}: format.ErrNotMigrated, {older, migrated}: nil, {migrated, older}: nil,
		} {
			var hellos [2]*transportpb.Hello
			for index := range hellos {
				hellos[index] = c.servers[index].newHello(1)
				hellos[index].DiskFormat, hellos[index].ClusterFormat = uint32(versions[index].Disk), uint32(versions[index].Cluster)
			}
			_, err := c.servers[0].checkHello(hellos[0], hellos[1])
			assert.ErrorIs(t, err, expected, "versions=%v", versions)
		}
	})
}

func TestHelloNegotiatesVersions(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		checkHello := func(modify func(*transportpb.Hello)) (format.Protocol, error) {
			received := c.servers[1].newHello(1)
			modify(received)
			return c.servers[0].checkHello(c.servers[0].newHello(1), received)
		}
		for peerNewest, expected := range map[format.Protocol]format.Protocol{
			format.OldestProtocol: format.OldestProtocol, format.NewestProtocol + 1: format.NewestProtocol,
		} {
			actual, err := checkHello(func(h *transportpb.Hello) { h.NewestProtocol = uint32(peerNewest) })
			require.NoError(t, err)
			assert.Equal(t, expected, actual)
		}
		for expected, modify := range map[string]func(*transportpb.Hello){
			"peer supports protocol versions 98 to 99": func(h *transportpb.Hello) { h.OldestProtocol, h.NewestProtocol = 98, 99 },
			"peer uses unsupported format version 99":  func(h *transportpb.Hello) { h.DiskFormat = 99 },
			"peer supports format versions up to 1":    func(h *transportpb.Hello) { h.NewestFormat = 1 },
		} {
			_, err := checkHello(modify)
			assert.ErrorContains(t, err, expected)
		}

		c.startCall(1, Small, methodHold, 0, nil)
		assert.Equal(t, format.NewestProtocol, (<-c.held).Protocol())
		assert.Equal(t, format.NewestProtocol, c.servers[0].Protocol(1))
		assert.ErrorIs(t, (<-c.startCall(1, Small, methodUnknown, 0, nil)).err, errcode.UnknownMethod)
	})
}

func TestReleaseWithoutNegotiationIsNamed(t *testing.T) {
	err := readHandshakeMessage(bytes.NewReader([]byte{2, 0, 2, 0}), &transportpb.Hello{})
	require.ErrorContains(t, err, "protocol version 2, which cannot negotiate")
}

func TestNotificationCannotCarryACallID(t *testing.T) {
	for _, h := range []header{{kind: kindNotification, id: 7}, {kind: kindRequest}} {
		_, err := parseHeader(appendHeader(nil, h))
		assert.ErrorIs(t, err, errProtocol)
	}
}

func TestSlowOrFailingDNSDoesNotPreventConnections(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		const lookupDuration = 5 * time.Second
		var isDNSDown atomic.Bool
		c.restartServer(0, func(o *Options) {
			dial := o.Dial
			o.Addresses = []string{c.addresses[0], "peer.invalid:1"}
			o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				return dial(ctx, strings.TrimSuffix(address, ":1"))
			}
			o.LookupHost = func(ctx context.Context, _ string) ([]string, error) {
				if !clock.Sleep(ctx, lookupDuration) || isDNSDown.Load() {
					return nil, errors.New("lookup failed")
				}
				return c.addresses[1:], nil
			}
		})
		c.requireConnectedAfter(lookupDuration + 2*redialInterval)

		isDNSDown.Store(true)
		c.servers[1].Close()
		time.Sleep(time.Minute)
		c.startServer(1)
		c.requireConnectedAfter(2 * redialInterval)
	})
}

func TestServersChangeTheirAddressesOneAtATime(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		for _, index := range []int{1, 2, 0} {
			// The running servers keep the addresses with which they started.
			c.addresses = slices.Clone(c.addresses)
			c.addresses[index] += "-moved"
			c.restartServer(index)
			c.requireConnectedAfter(2 * announcementInterval)
		}
	})
}

func TestSecretRotatesOneServerAtATime(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}} {
		runCluster(t, 3, func(t *testing.T, c *testCluster) {
			for _, previous := range [][]byte{c.servers[0].options.Secret, nil} {
				for _, index := range order {
					c.restartServer(index, func(o *Options) {
						o.Secret = []byte("rotated")
						o.PreviousSecret = previous
					})
					c.requireConnectedAfter(2 * redialInterval)
				}
			}
			c.restartServer(1)
			time.Sleep(time.Second)
			assert.Contains(t, c.servers[0].PeerStats()[1].LastError, "different cluster secret")
			assert.Contains(t, c.servers[2].PeerStats()[1].LastError, "different cluster secret")
		})
	}
}

func TestSecondProcessWithOneNameIsRefusedAndReported(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		options := c.servers[1].options
		var err error
		options.Listener, err = c.network.Listen("clone")
		require.NoError(t, err)
		options.Dial = c.network.Dialer("clone")
		duplicate := newEchoServer(t, options)
		duplicate.Start()
		c.requireConnectedAfter(10 * time.Second)
		for _, index := range []int{0, 2} {
			stats := c.servers[index].PeerStats()[1]
			assert.EqualValues(t, 1, stats.ConnectCount)
			assert.Contains(t, stats.DuplicateProcess, "one is connected from server1, and one from clone was refused")
			assert.Contains(t, duplicate.PeerStats()[index].LastError, "two processes run as server1")
		}
		duplicate.Close()
		time.Sleep(2 * duplicateReportDuration)
		assert.Empty(t, c.servers[2].PeerStats()[1].DuplicateProcess)
	})
}

func TestTCPHealthCheckLogsNothing(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *testCluster) {
		for request, isLogged := range map[string]bool{"": false, "GET / HTTP/1.0\r\n\r\n": true} {
			var log bytes.Buffer
			c.restartServer(0, func(o *Options) { o.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
			conn, err := c.network.Dialer("balancer")(t.Context(), c.addresses[0])
			require.NoError(t, err)
			_, err = conn.Write([]byte(request))
			time.Sleep(time.Second)
			require.NoError(t, errors.Join(err, conn.Close()))
			time.Sleep(time.Second)
			c.servers[0].Close()
			assert.Equal(t, isLogged, log.Len() > 0, "request=%q, log=%q", request, &log)
		}
	})
}
