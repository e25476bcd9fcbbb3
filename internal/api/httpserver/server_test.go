package httpserver_test

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/httpserver"
	"skerry/internal/base/stall"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testhttp"
	"skerry/internal/testutil/virtualtime"
	"skerry/test/cluster"
)

func TestCertificateReload(t *testing.T) {
	t.Parallel()
	options := httpserver.Options{
		Handler:         http.NotFoundHandler(),
		CertificateFile: filepath.Join(t.TempDir(), "certificate.pem"),
		KeyFile:         filepath.Join(t.TempDir(), "key.pem"),
	}
	_, err := httpserver.New(options)
	require.ErrorIs(t, err, os.ErrNotExist)

	first := cluster.WriteCertificate(t, options.CertificateFile, options.KeyFile)
	address := testhttp.StartServer(t, options)
	isTrustedBy := func(roots *x509.CertPool) bool {
		conn, err := tls.Dial("tcp", address, &tls.Config{RootCAs: roots})
		return err == nil && conn.Close() == nil
	}
	require.NoError(t, os.WriteFile(options.KeyFile, []byte("incomplete"), 0o600))
	time.Sleep(1100 * time.Millisecond)
	assert.True(t, isTrustedBy(first), "an invalid key file replaced the certificate")

	second := cluster.WriteCertificate(t, options.CertificateFile, options.KeyFile)
	assert.Eventually(t, func() bool { return isTrustedBy(second) }, 20*time.Second, 10*time.Millisecond)
}

func TestHeaderLimit(t *testing.T) {
	conn, err := net.Dial("tcp", testhttp.StartServer(t, httpserver.Options{Handler: http.NotFoundHandler()}))
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: "+strings.Repeat("a", 40<<10)+"\r\n\r\n")
	require.NoError(t, err)
	statusLine, err := bufio.NewReader(conn).ReadString('\n')
	require.NoError(t, err)
	assert.Contains(t, statusLine, " 431 ")
}

func TestCloseWaitsForAbortedHandlers(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var hasEnded atomic.Bool
		server, err := httpserver.New(httpserver.Options{Stalls: stall.NewMonitor(), Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			time.Sleep(100 * time.Millisecond)
			hasEnded.Store(true)
		})})
		require.NoError(t, err)
		network := memnet.New(1)
		listener, err := network.Listen("server")
		require.NoError(t, err)
		go func() { assert.NoError(t, server.Serve(listener)) }()
		conn, err := network.Dialer("client")(t.Context(), "server")
		require.NoError(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, "PUT / HTTP/1.1\r\nHost: server\r\nContent-Length: 1\r\n\r\n")
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.NoError(t, server.Close())
		assert.True(t, hasEnded.Load())
	})
}
