package clients_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

func TestServerSideEncryptionWithAServerDown(t *testing.T) {
	c := cluster.New(t, cluster.Options{})
	s := newSession(t, c, "genomes")
	s.requireClient("aws", "--version")
	c.Kill(3)
	s.writeFile("source/small", generateData(100))
	s.writeFile("source/multipart", generateData(9<<20))
	s.runClient("aws", "s3", "sync", "--sse", "AES256", "source", "s3://genomes")
	s.runClient("aws", "s3", "sync", "s3://genomes", "copy")
	require.Equal(t, s.hashTree("source"), s.hashTree("copy"))
	require.Contains(t, s.runClient("aws", "s3api", "head-object", "--bucket", "genomes", "--key", "multipart"), `"ServerSideEncryption": "AES256"`)
	require.Contains(t, s.runClient("aws", "s3api", "get-bucket-encryption", "--bucket", "genomes"), `"SSEAlgorithm": "AES256"`)
	_, err := s.captureOutput("aws", "s3", "cp", "--sse", "aws:kms", "source/small", "s3://genomes")
	require.ErrorContains(t, err, "NotImplemented")
}
