// Package testhttp starts the HTTP server of the S3 port for tests.
package testhttp

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/httpserver"
	"skerry/internal/base/stall"
	"skerry/internal/testutil/memnet"
)

// StartServer serves on a loopback port until the test ends.
func StartServer(t testing.TB, options httpserver.Options) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	serveListener(t, listener, options)
	return listener.Addr().String()
}

// DialFunc has the signature of http.Transport.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// StartServerInMemory is StartServer for virtual time. Only dial reaches the server, which sees a client on 127.0.0.1.
func StartServerInMemory(t testing.TB, options httpserver.Options) (address string, dial DialFunc) {
	network := memnet.New(1)
	// Without a delay, consecutive requests would have the same virtual time.
	network.SetDefaultLink(memnet.Link{Delay: time.Millisecond})
	listener, err := network.Listen("127.0.0.1:9000")
	require.NoError(t, err)
	serveListener(t, listener, options)
	return listener.Addr().String(), func(ctx context.Context, _, address string) (net.Conn, error) {
		return network.Dialer("127.0.0.1:50000")(ctx, address)
	}
}

func serveListener(t testing.TB, listener net.Listener, options httpserver.Options) {
	options.Logger = slog.New(slog.DiscardHandler)
	options.Stalls = cmp.Or(options.Stalls, stall.NewMonitor())
	server, err := httpserver.New(options)
	require.NoError(t, err)
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		assert.NoError(t, server.Close())
		assert.NoError(t, <-served)
	})
}
