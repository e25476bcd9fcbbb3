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
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/httpserver"
	"skerry/internal/testutil/testhttp"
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
