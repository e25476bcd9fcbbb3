package clients_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"skerry/internal/base/clock"
	"skerry/test/cluster"
)

// slowConsumer counts the output of a program, and accepts it at a limited rate.
type slowConsumer struct {
	limiter   *rate.Limiter
	byteCount int
}

func (c *slowConsumer) Write(data []byte) (int, error) {
	c.byteCount += len(data)
	return len(data), c.limiter.WaitN(context.Background(), len(data))
}

// streamBAM reads sample.bam in at least duration. samtools verifies the checksum of each block.
func (s *session) streamBAM(expectedSize int, duration time.Duration) error {
	consumer := &slowConsumer{limiter: rate.NewLimiter(rate.Limit(float64(expectedSize)/duration.Seconds()), 1<<20)}
	var standardError strings.Builder
	command := s.buildCommand("samtools", "view", s.getBAMURL())
	command.Stdout = consumer
	command.Stderr = &standardError
	if err := command.Run(); err != nil || consumer.byteCount != expectedSize {
		return fmt.Errorf("samtools wrote %d bytes, expected %d: %v: %s", consumer.byteCount, expectedSize, err, &standardError)
	}
	return nil
}

func (s *session) overwriteWithoutRetries(ctx context.Context) (err error) {
	client := s3.New(s.sdk.Options(), func(options *s3.Options) { options.BaseEndpoint = &s.endpoint })
	for err == nil && clock.Sleep(ctx, 5*time.Millisecond) {
		_, err = client.PutObject(s.t.Context(), &s3.PutObjectInput{Bucket: &s.bucket, Key: new("manifest"), Body: strings.NewReader("text")})
	}
	return err
}

func TestRollingRestartInterruptsNoSamtoolsStream(t *testing.T) {
	// The file exceeds all socket buffers, and a stream outlasts what SIGTERM alone would wait for.
	const copyCount, streamDuration = 6, 8 * time.Second
	c := cluster.Initialize(t, cluster.Options{HTTPS: true, Environment: []string{"SKERRY_SKIP_DEFAULT_DRAIN_DELAY=false"}})
	c.SetS3Options("drain_timeout: 100ms")
	c.Start(c.ListServers()...)
	c.WaitUntilReady()
	s := newSession(t, c, "restart")
	s.endpoint = c.StartHAProxy()
	s.writeBAM()
	s.runClient("samtools", append([]string{"cat", "-o", "large.bam"}, slices.Repeat([]string{"local.bam"}, copyCount)...)...)
	data, err := os.ReadFile(filepath.Join(s.directory, "large.bam"))
	require.NoError(t, err)
	s.putObject("sample.bam", data, "")
	expectedSize := copyCount * len(s.runClient("samtools", "view", "local.bam"))

	ctx, stopStreams := context.WithCancel(t.Context())
	defer stopStreams()
	var streams errgroup.Group
	for range c.ListServers() {
		streams.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = s.streamBAM(expectedSize, streamDuration)
			}
			return err
		})
	}
	streams.Go(func() error { return s.overwriteWithoutRetries(ctx) })
	output := c.RunProcedure(cluster.Procedure{
		Page: "docs/operations.md", Heading: "Restart servers", Replacements: []string{"node{01..48}", "server{0..3}"},
	})
	stopStreams()
	require.NoError(t, streams.Wait())
	require.Equal(t, 4, strings.Count(output, "systemctl restart"), output)
}
