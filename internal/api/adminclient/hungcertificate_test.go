package adminclient

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/config"
)

func TestHungCertificateFileFailsTheCommand(t *testing.T) {
	t.Parallel()
	var cluster config.Config
	cluster.S3.TLSCertificate = filepath.Join(t.TempDir(), "certificate.pem")
	require.NoError(t, syscall.Mkfifo(cluster.S3.TLSCertificate, 0o600))
	writer, err := os.OpenFile(cluster.S3.TLSCertificate, os.O_RDWR, 0) // Reads block until it is closed.
	require.NoError(t, err)
	_, err = NewClient(&cluster)
	require.NoError(t, writer.Close())
	require.ErrorContains(t, err, "s3.tls_certificate")
}
