package clients_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func testAWSCLI(s *session) {
	s.requireClient("aws", "--version")
	s.writeSourceTree()
	s.runClient("aws", "s3", "sync", "source", "s3://aws-cli/tree")
	s.runClient("aws", "s3", "mb", "s3://aws-cli-moved")
	s.runClient("aws", "s3", "mv", "--recursive", "s3://aws-cli/tree", "s3://aws-cli-moved")
	s.runClient("aws", "s3", "sync", "--page-size=7", "s3://aws-cli-moved", "downloaded")
	assert.Equal(s.t, s.hashTree("source"), s.hashTree("downloaded"))
	presigned := s.runClient("aws", "s3", "presign", "s3://aws-cli-moved/a b/plus+sign")
	assert.Equal(s.t, generateData(1), s.downloadURL(strings.TrimSpace(presigned)))
	_, err := s.sdk.PutObject(s.t.Context(), &s3.PutObjectInput{
		Bucket: &s.bucket, Key: new("annotated"), Body: bytes.NewReader(generateData(9 << 20)), Metadata: map[string]string{"site": "Tromsø"},
	})
	require.NoError(s.t, err)
	s.runClient("aws", "s3", "mv", "s3://aws-cli/annotated", "s3://aws-cli-moved")
	// The AWS Common Runtime derives its requests from the headers of one PutObject. It takes the scheme only from the flag.
	if !s.usesHTTPS() {
		s.runClient("aws", "configure", "set", "s3.preferred_transfer_client", "crt")
		s.runClient("aws", "--endpoint-url", s.endpoint, "s3", "cp", "--metadata", "a=b", "--acl", "private", "source/large", "s3://aws-cli-moved/crt")
		s.runClient("aws", "configure", "set", "s3.preferred_transfer_client", "classic")
	}
	s.runClient("aws", "s3", "rb", "--force", "s3://aws-cli-moved")
	s.runClient("aws", "s3", "rb", "s3://aws-cli")
	assert.NotContains(s.t, s.runClient("aws", "s3", "ls"), "aws-cli")
}

func testS5cmd(s *session) {
	s.requireClient("s5cmd", "version")
	runS5cmd := func(arguments ...string) {
		s.runClient("s5cmd", append([]string{"--endpoint-url", s.endpoint}, arguments...)...)
	}
	s.writeSourceTree()
	runS5cmd("sync", "--part-size=5", "source/", "s3://s5cmd/tree/")
	runS5cmd("cp", "s3://s5cmd/tree/*", "s3://s5cmd/copy/")
	runS5cmd("cp", "--part-size=5", "s3://s5cmd/copy/*", "downloaded/")
	assert.Equal(s.t, s.hashTree("source"), s.hashTree("downloaded"))
	runS5cmd("rm", "s3://s5cmd/*")
	runS5cmd("rb", "s3://s5cmd")
}

func testRclone(s *session) {
	s.requireClient("rclone", "version")
	const remote = ":s3:rclone/tree"
	s.writeSourceTree()
	s.runClient("rclone", "sync", "--s3-upload-cutoff=8M", "source", remote)

	// rclone stores a changed modification time by copying the object onto itself.
	modified := time.Date(2020, time.June, 15, 12, 0, 0, 0, time.UTC)
	require.NoError(s.t, os.Chtimes(filepath.Join(s.directory, "source/medium"), modified, modified))
	require.NoError(s.t, os.RemoveAll(filepath.Join(s.directory, "source/small/0")))
	s.writeFile("source/small/1/1", []byte("changed"))
	s.runClient("rclone", "sync", "--s3-list-chunk=3", "source", remote)
	assert.Contains(s.t, s.runClient("rclone", "lsl", remote+"/medium"), "2020-06-1")
	s.runClient("rclone", "check", "source", remote)
	s.runClient("rclone", "copy", remote, "downloaded")
	assert.Equal(s.t, s.hashTree("source"), s.hashTree("downloaded"))
	s.runClient("rclone", "purge", ":s3:rclone")
}

func testBoto3(s *session) { s.runScript("boto3_operations.py", "boto3") }

func testDeltaLake(s *session) { s.runScript("deltalake_appends.py", "deltalake, pyarrow") }

// testPyArrow covers the AWS SDK for C++.
func testPyArrow(s *session) { s.runScript("pyarrow_files.py", "pyarrow.fs") }

// runScript passes the bucket and every server's endpoint to a script in testdata.
func (s *session) runScript(name, requiredModules string) {
	s.requireClient("python3", "-c", "import "+requiredModules)
	path, err := filepath.Abs(filepath.Join("testdata", name))
	require.NoError(s.t, err)
	s.runClient("python3", append([]string{path, s.bucket}, s.endpoints...)...)
}
