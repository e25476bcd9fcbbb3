package operations_test

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/clock"
	"skerry/internal/maintenance/health"
	"skerry/test/cluster"
)

// startOverwrites overwrites key from clientCount clients until stop is called.
func (f *fixture) startOverwrites(key string, clientCount int) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var clients sync.WaitGroup
	for index := range clientCount {
		sdk := f.NewS3Client(index%len(f.Endpoints), f.AccessKey, f.SecretKey)
		clients.Go(func() {
			for clock.Sleep(ctx, rand.N(20*time.Millisecond)) {
				assert.NoError(f.t, putObject(f.t.Context(), sdk, key, 4096))
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func TestStatusStaysHealthyUnderOverwrites(t *testing.T) {
	f := newFixture(t, cluster.New(t, cluster.Options{ServerCount: 8}))
	defer f.startOverwrites("manifest", 16)()
	for start := time.Now(); time.Since(start) < 5*time.Second; {
		require.Regexp(t, `^State: +healthy`, f.requireCommand("status"))
	}
}

// server0 is the one that commands try first.
func TestStatusNamesTheServerWithAnotherRootKey(t *testing.T) {
	f := newFixture(t, cluster.New(t, cluster.Options{}))
	content, err := os.ReadFile(f.ConfigFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(f.ConfigFile, []byte(strings.Replace(string(content), f.SecretKey, "another-secret", 1)), 0o600))
	f.Restart(0)
	require.NoError(t, os.WriteFile(f.ConfigFile, content, 0o600))
	assert.Equal(t, health.Degraded, f.waitForProblems(health.ProblemRootKeyDiffers, 1).State)
	assert.Regexp(t, `root key differs +server0 `, f.requireCommand("status"))
	assert.NotContains(t, f.requireCommand("status", "--json"), "fingerprint")
}

func (f *fixture) isReady(server int) bool {
	response, err := f.HTTPClient.Head(f.Endpoints[server] + "/-/health/ready")
	require.NoError(f.t, err)
	return response.StatusCode == http.StatusOK
}

func TestDrainWaitsForTransfersAndCanBeCanceled(t *testing.T) {
	const size = 64 << 20
	f := newFixture(t, cluster.New(t, cluster.Options{}))
	require.NoError(t, putObject(t.Context(), f.sdk, "sample.bam", size))
	download, err := f.sdk.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: new("sample.bam")})
	require.NoError(t, err)
	defer download.Body.Close()
	f.WaitForState("healthy", stateTimeout)
	defer f.startOverwrites("manifest", 2)()

	output, err := f.runCommand("drain", "server0", "--wait", "1ms")
	require.ErrorContains(t, err, "server0 is not drained")
	assert.Contains(t, output, "waiting for 1 transfer")
	assert.False(t, f.isReady(0))
	assert.NotRegexp(t, `server0\b`, f.requireCommand("locks"))
	_, err = f.runCommand("drain", "server1")
	require.ErrorContains(t, err, "server0 (draining)")
	assert.True(t, f.isReady(1))

	receivedSize, err := io.Copy(io.Discard, download.Body)
	require.NoError(t, err)
	assert.EqualValues(t, size, receivedSize)
	assert.Regexp(t, `(?s)is drained.*clients that ignore its readiness`, f.requireCommand("drain", "server0"))
	f.requireCommand("drain", "server0", "--cancel")
	assert.True(t, f.isReady(0))
}
