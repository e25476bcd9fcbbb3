package clients_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/test/cluster"
)

// locateSharingClient returns a file of the conda environment SKERRY_SHARING_CLIENTS, which .ci/run installs.
func locateSharingClient(name string) string {
	return filepath.Join(os.Getenv("SKERRY_SHARING_CLIENTS"), name)
}

func (s *session) withoutCredentials() *session {
	anonymous := *s
	anonymous.credentials = []string{}
	return &anonymous
}

// publishWithMinIOClient takes a prefix, which may be empty.
func (s *session) publishWithMinIOClient(prefix string) {
	s.requireMinIOClient()
	target := "skerry/" + s.bucket + "/" + prefix
	_, err := s.captureOutput("mc", "anonymous", "set", "download", target)
	require.ErrorContains(s.t, err, "delete-public-access-block")
	_, err = s.sdk.DeletePublicAccessBlock(s.t.Context(), &s3.DeletePublicAccessBlockInput{Bucket: &s.bucket})
	require.NoError(s.t, err)
	s.runClient("mc", "anonymous", "set", "download", target)
	assert.Contains(s.t, s.runClient("mc", "anonymous", "get", target), "`download`")
}

func (s *session) isReportedPublic() bool {
	output, err := s.cluster.RunCommand("bucket", "usage", "--json", "--config", s.cluster.ConfigFile)
	require.NoError(s.t, err)
	var report admin.UsageReport
	require.NoError(s.t, json.Unmarshal(output, &report))
	for _, entry := range report.Buckets {
		if entry.Bucket == s.bucket {
			return entry.IsPublic
		}
	}
	require.Fail(s.t, "the usage omits the bucket")
	return false
}

func testPublicBAM(s *session) {
	s.writeBAM()
	anonymous := s.withoutCredentials()
	require.ErrorContains(s.t, anonymous.compareRegion(0), "Permission denied")
	assert.False(s.t, s.isReportedPublic())

	s.publishWithMinIOClient("")
	assert.True(s.t, s.isReportedPublic())
	for queryIndex := range 3 {
		require.NoError(s.t, anonymous.compareRegion(queryIndex))
	}
	require.Equal(s.t, fmt.Sprintln(alignmentCount), anonymous.runClient("samtools", "view", "--count", s.endpoint+"/"+s.bucket+"/sample.bam"))

	s.runClient("mc", "anonymous", "set", "none", "skerry/"+s.bucket)
	require.ErrorContains(s.t, anonymous.compareRegion(0), "Permission denied")
	assert.False(s.t, s.isReportedPublic())
}

func testPublicZarr(s *session) {
	python := locateSharingClient("bin/python")
	s.requireClient(python, "-c", "import s3fs, zarr")
	script, err := filepath.Abs("testdata/zarr_store.py")
	require.NoError(s.t, err)
	for _, prefix := range []string{"public/", "private/"} {
		s.runClient(python, script, "write", "s3://"+s.bucket+"/"+prefix+"calls.zarr")
	}
	_, err = s.sdk.DeletePublicAccessBlock(s.t.Context(), &s3.DeletePublicAccessBlockInput{Bucket: &s.bucket})
	require.NoError(s.t, err)
	document := fmt.Sprintf(`{"Version": "2012-10-17", "Statement": [
		{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::%[1]s/public/*"},
		{"Effect": "Allow", "Principal": "*", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::%[1]s",
			"Condition": {"StringLike": {"s3:prefix": "public/*"}}}]}`, s.bucket)
	_, err = s.sdk.PutBucketPolicy(s.t.Context(), &s3.PutBucketPolicyInput{Bucket: &s.bucket, Policy: &document})
	require.NoError(s.t, err)

	s.withoutCredentials().runClient(python, script, "read", "s3://"+s.bucket+"/public/calls.zarr")
	_, err = s.withoutCredentials().captureOutput(python, script, "read", "s3://"+s.bucket+"/private/calls.zarr")
	require.ErrorContains(s.t, err, "PermissionError")
}

func TestOpenTofuPublishesABucketAndDestroysIt(t *testing.T) {
	s := newSession(t, cluster.New(t, cluster.Options{}), "unmanaged")
	tofu := locateSharingClient("bin/tofu")
	s.requireClient(tofu, "version")
	configuration, err := os.ReadFile("testdata/dataset.tf")
	require.NoError(t, err)
	s.writeFile("main.tf", configuration)
	runTofu := func(arguments ...string) {
		command := s.buildCommand(tofu, append(arguments, "-no-color", "-input=false")...)
		// Loopback addresses bypass a proxy, so a request for any other host ends at the cluster.
		command.Env = append(command.Env, "HTTP_PROXY="+s.endpoint, "HTTPS_PROXY="+s.endpoint)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "tofu %v: %s", arguments, output)
	}
	runTofu("init", "-plugin-dir="+locateSharingClient("plugins"))
	runTofu("apply", "-auto-approve")
	runTofu("plan", "-detailed-exitcode") // It fails if anything reads back differently.
	s.bucket = "dataset"
	assert.True(t, s.isReportedPublic())
	runTofu("destroy", "-auto-approve")
	_, err = s.sdk.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: &s.bucket})
	require.ErrorContains(t, err, "NotFound")
}
