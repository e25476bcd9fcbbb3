// Package operations_test runs the procedures of the manual as they are written, on
// server processes under load, and checks what `skerry status` says about real faults.
package operations_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/prerequisite"
	"skerry/internal/testutil/testbytes"
	"skerry/test/cluster"
)

const (
	bucket       = "genomes"
	stateTimeout = time.Minute
)

func TestMain(m *testing.M) { cluster.Main(m) }

// fixture is a running cluster with one bucket.
type fixture struct {
	*cluster.Cluster
	t   *testing.T
	sdk *s3.Client
}

func newFixture(t *testing.T, c *cluster.Cluster) *fixture {
	f := &fixture{Cluster: c, t: t, sdk: c.NewS3Client(0, c.AccessKey, c.SecretKey)}
	_, err := f.sdk.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(bucket)})
	require.NoError(t, err)
	return f
}

func requirePrograms(t *testing.T, names ...string) {
	for _, name := range names {
		_, err := exec.LookPath(name)
		prerequisite.RequireClient(t, name, err)
	}
}

func putObject(ctx context.Context, client *s3.Client, key string, size int) error {
	_, err := client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: new(bucket), Key: &key, Body: bytes.NewReader(testbytes.Generate(size, size)),
		ContentType: new("application/x-bam"), Metadata: map[string]string{"sample": "42"},
	})
	return err
}

func (f *fixture) runCommand(arguments ...string) (string, error) {
	output, err := f.RunCommand(append(arguments, "--config", f.ConfigFile)...)
	return string(output), err
}

func (f *fixture) requireCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.runCommand(arguments...)
	require.NoError(f.t, err)
	return output
}

func (f *fixture) getStatus() (status *health.ClusterStatus) {
	f.t.Helper()
	require.NoError(f.t, json.Unmarshal([]byte(f.requireCommand("status", "--json")), &status))
	return status
}

func (f *fixture) waitForProblems(kind health.ProblemKind, expectedCount int) (status *health.ClusterStatus) {
	f.t.Helper()
	f.WaitUntil(stateTimeout, func() error {
		status = f.getStatus()
		if count := status.CountProblems()[kind]; count != expectedCount {
			return fmt.Errorf("kind=%s has count=%d, expected %d", kind, count, expectedCount)
		}
		return nil
	})
	return status
}
