package httpserver_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/httpserver"
	"skerry/internal/testutil/virtualtime"
	"skerry/test/cluster"
)

func TestExpiredCertificateDoesNotReplaceAValidOne(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		// The certificates are valid for one day.
		expired, current := t.TempDir(), t.TempDir()
		cluster.WriteCertificate(t, filepath.Join(expired, "certificate"), filepath.Join(expired, "key"))
		time.Sleep(48 * time.Hour)
		options := httpserver.Options{
			CertificateFile: filepath.Join(current, "certificate"), KeyFile: filepath.Join(current, "key"), Logger: slog.New(slog.DiscardHandler),
		}
		cluster.WriteCertificate(t, options.CertificateFile, options.KeyFile)
		server, err := httpserver.New(options)
		require.NoError(t, err)

		for _, name := range []string{"certificate", "key"} {
			require.NoError(t, os.Rename(filepath.Join(expired, name), filepath.Join(current, name)))
		}
		time.Sleep(time.Minute)
		certificate := server.DescribeCertificate()
		assert.NoError(t, certificate.CheckValidity(time.Now()))
		assert.Contains(t, certificate.ReloadError, "expired at")

		restarted, err := httpserver.New(options)
		require.NoError(t, err, "the server's disks must return to service")
		assert.ErrorContains(t, restarted.DescribeCertificate().CheckValidity(time.Now()), "expired at")
	})
}

func TestHungCertificateFileKeepsThePreviousCertificate(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	options := httpserver.Options{
		CertificateFile: filepath.Join(directory, "certificate"), KeyFile: filepath.Join(directory, "key"), Logger: slog.New(slog.DiscardHandler),
	}
	cluster.WriteCertificate(t, options.CertificateFile, options.KeyFile)
	server, err := httpserver.New(options)
	require.NoError(t, err)

	// A read of a FIFO blocks until its writer closes it.
	require.NoError(t, os.Remove(options.CertificateFile))
	require.NoError(t, syscall.Mkfifo(options.CertificateFile, 0o600))
	writer, err := os.OpenFile(options.CertificateFile, os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()
	require.Eventually(t, func() bool { return server.DescribeCertificate().ReloadError != "" }, time.Minute, 10*time.Millisecond)
	certificate := server.DescribeCertificate()
	assert.Contains(t, certificate.ReloadError, "did not respond")
	assert.NoError(t, certificate.CheckValidity(time.Now()))

	_, err = httpserver.New(options)
	assert.ErrorContains(t, err, "no response within", "a start must fail instead of blocking")
}
