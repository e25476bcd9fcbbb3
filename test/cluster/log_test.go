package cluster_test

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

func TestServerRunsAndStopsWhileItsLogIsBlocked(t *testing.T) {
	t.Parallel()
	c := cluster.Initialize(t, cluster.Options{})
	require.NoError(t, syscall.Mkfifo(c.LogPath(0), 0o600))
	pipe, err := syscall.Open(c.LogPath(0), syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer syscall.Close(pipe)
	for err == nil {
		_, err = syscall.Write(pipe, []byte{'\n'})
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
	c.Start(c.ListServers()...)
	require.NoError(t, os.Remove(c.LogPath(0))) // The cleanup after a failure would block on it.

	c.WaitUntilReady()
	c.Restart(3)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = c.NewS3Client(0, c.AccessKey, c.SecretKey).CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("bucket")})
	require.NoError(t, err)
	c.Stop(0)
}
