// Package testhttp starts the HTTP server of the S3 port for tests.
package testhttp

import (
	"cmp"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/httpserver"
	"skerry/internal/base/stall"
)

// StartServer serves on a loopback port until the test ends.
func StartServer(t testing.TB, options httpserver.Options) (address string) {
	options.Logger = slog.New(slog.DiscardHandler)
	options.Stalls = cmp.Or(options.Stalls, stall.NewMonitor())
	server, err := httpserver.New(options)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		assert.NoError(t, server.Close())
		assert.NoError(t, <-served)
	})
	return listener.Addr().String()
}
