package clients_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

// withoutStallDetection keeps HAProxy from closing the connections of a server that the test's own clients deprive of CPU time.
var withoutStallDetection = []string{" check inter", " inter"}

func TestProxyPassesTheLargestHeaders(t *testing.T) {
	c := cluster.New(t, cluster.Options{})
	s := newSession(t, c, "headers")
	s.useProxy(c.StartHAProxy(withoutStallDetection...))
	metadata := map[string]string{}
	for index := range int64(680) {
		metadata[strconv.FormatInt(index, 36)] = "v"
	}
	key, disposition := strings.Repeat("é", 512), strings.Repeat("d", 8000)
	_, err := s.sdk.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &s.bucket, Key: &key, Metadata: metadata, ContentDisposition: &disposition})
	require.NoError(t, err)
	head, err := s.sdk.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &s.bucket, Key: &key})
	require.NoError(t, err)
	require.Equal(t, metadata, head.Metadata)
	require.Equal(t, disposition, *head.ContentDisposition)
}
