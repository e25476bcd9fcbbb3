package clients_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

func TestUsageAndQuotaWithAServerDown(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	s := newSession(t, c, "scratch")
	s.requireClient("aws", "--version")
	runBucketCommand := func(arguments ...string) string {
		output, err := c.RunCommand(slices.Concat([]string{"bucket"}, arguments, []string{"--config", c.ConfigFile})...)
		require.NoError(t, err)
		return string(output)
	}
	expectRefusal := func() {
		_, err := s.captureOutput("aws", "s3", "cp", "data", "s3://scratch/second")
		assert.ErrorContains(t, err, "QuotaExceeded")
	}
	c.Kill(0)
	s.endpoint = c.Endpoints[1]
	s.writeFile("data", generateData(9<<20))
	s.runClient("aws", "s3", "cp", "data", "s3://scratch/first")

	for expected, arguments := range map[string][2]string{
		"does not exist": {"absent", "1GiB"}, "not positive": {"scratch", "0"}, "expected a size": {"scratch", "1,5GiB"},
	} {
		_, err := c.RunCommand("bucket", "quota", arguments[0], arguments[1], "--config", c.ConfigFile)
		assert.ErrorContains(t, err, expected)
	}
	assert.Contains(t, runBucketCommand("quota", "scratch", "10MiB"), "(90% used)")
	assert.JSONEq(t, `{"buckets": [{"bucket": "scratch", "objects": 1, "bytes": 9437184, "upload_bytes": 0, "quota_bytes": 10485760}]}`,
		runBucketCommand("usage", "--json"))
	expectRefusal()

	c.Start(0)
	c.WaitUntilReady()
	s.endpoint = c.Endpoints[0]
	expectRefusal()
	s.runClient("aws", "s3", "rm", "s3://scratch/first")
	s.runClient("aws", "s3", "cp", "data", "s3://scratch/second")
	assert.Contains(t, runBucketCommand("quota", "scratch", "none"), "none")
	s.runClient("aws", "s3", "cp", "data", "s3://scratch/third")
}
