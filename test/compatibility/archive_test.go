package compatibility_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

const (
	archiveSuffix = ".tar.zst"
	// maxArchiveBytes keeps the repository small. Most of an encrypted archive is the log's sector padding, which does not compress.
	maxArchiveBytes = 1_250_000
)

func writeArchive(t *testing.T, path, sourceDirectory string) {
	var compressed bytes.Buffer
	encoder, err := zstd.NewWriter(&compressed, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	require.NoError(t, err)
	writer := tar.NewWriter(encoder)
	require.NoError(t, errors.Join(writer.AddFS(os.DirFS(sourceDirectory)), writer.Close(), encoder.Close()))
	require.Less(t, compressed.Len(), maxArchiveBytes)
	require.NoError(t, os.WriteFile(path, compressed.Bytes(), 0o644))
}

func extractArchive(t *testing.T, path, outputDirectory string) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	decoder, err := zstd.NewReader(file)
	require.NoError(t, err)
	defer decoder.Close()
	root, err := os.OpenRoot(outputDirectory)
	require.NoError(t, err)
	defer root.Close()

	for reader := tar.NewReader(decoder); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		require.NoError(t, err)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, root.MkdirAll(header.Name, 0o700))
			continue
		}
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.NoError(t, root.WriteFile(header.Name, content, 0o600))
	}
}
