// Package clients_test runs real S3 clients against a cluster of server
// processes. A client that is not on PATH is skipped, unless
// SKERRY_REQUIRE_CLIENTS is set.
package clients_test

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/prerequisite"
	"skerry/internal/testutil/testbytes"
	"skerry/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

func TestClients(t *testing.T) {
	// The proxy runs without TLS, because samtools cannot write with the test certificate.
	for _, route := range []string{"http", "https", "haproxy"} {
		t.Run(route, func(t *testing.T) {
			c := cluster.New(t, cluster.Options{HTTPS: route == "https"})
			var proxyEndpoint string
			if route == "haproxy" {
				proxyEndpoint = c.StartHAProxy(withoutStallDetection...)
			}
			for _, client := range []struct {
				name string
				run  func(*session)
			}{
				{"aws-cli", testAWSCLI}, {"boto3", testBoto3}, {"go-sdk", testGoSDK}, {"s5cmd", testS5cmd},
				{"rclone", testRclone}, {"samtools", testSamtools}, {"deltalake", testDeltaLake}, {"minio-client", testMinIOClient},
				{"pyarrow", testPyArrow}, {"s3fs-fuse", testS3FS}, {"s3cmd", testS3cmd},
				{"public-bam", testPublicBAM}, {"public-zarr", testPublicZarr},
			} {
				t.Run(client.name, func(t *testing.T) {
					t.Parallel()
					s := newSession(t, c, client.name)
					if proxyEndpoint != "" {
						s.useProxy(proxyEndpoint)
					}
					client.run(s)
				})
			}
		})
	}
}

// session runs clients against server 0, with a bucket and a working directory of its own.
type session struct {
	t         *testing.T
	cluster   *cluster.Cluster
	endpoint  string
	endpoints []string // one for each server, for clients that use several
	bucket    string
	directory string
	sdk       *s3.Client
	// credentials are NAME=value entries that replace the cluster's key in the environment of each client.
	credentials []string
}

func newSession(t *testing.T, c *cluster.Cluster, bucket string) *session {
	s := &session{
		t: t, cluster: c, endpoint: c.Endpoints[0], endpoints: c.Endpoints, bucket: bucket, directory: t.TempDir(),
		sdk: c.NewS3Client(0, c.AccessKey, c.SecretKey),
	}
	_, err := s.sdk.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket})
	require.NoError(t, err)
	return s
}

// useProxy sends all further requests of the session to endpoint.
func (s *session) useProxy(endpoint string) {
	s.endpoint = endpoint
	s.endpoints = slices.Repeat([]string{endpoint}, len(s.endpoints))
	s.sdk = s3.New(s.sdk.Options(), func(options *s3.Options) { options.BaseEndpoint = &endpoint })
}

// buildCommand inherits only PATH, so that no client finds the user's credentials or another endpoint.
func (s *session) buildCommand(program string, arguments ...string) *exec.Cmd {
	scheme, host, _ := strings.Cut(s.endpoint, "://")
	command := exec.CommandContext(s.t.Context(), program, arguments...)
	command.Dir = s.directory
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + s.directory, "LANG=C.UTF-8",
		"AWS_REGION=us-east-1", "AWS_DEFAULT_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ENDPOINT_URL=" + s.endpoint, "S3_ENDPOINT_URL=" + s.endpoint,
		"RCLONE_S3_ENDPOINT=" + s.endpoint, "RCLONE_S3_PROVIDER=Other", "RCLONE_S3_ENV_AUTH=true",
		"HTS_S3_HOST=" + host, "HTS_S3_ADDRESS_STYLE=path", "REF_PATH=" + s.directory + "/%s",
		fmt.Sprintf("MC_HOST_skerry=%s://%s:%s@%s", scheme, s.cluster.AccessKey, s.cluster.SecretKey, host),
	}
	if command.Env = append(command.Env, s.credentials...); s.credentials == nil {
		command.Env = append(command.Env, "AWS_ACCESS_KEY_ID="+s.cluster.AccessKey, "AWS_SECRET_ACCESS_KEY="+s.cluster.SecretKey)
	}
	if s.usesHTTPS() {
		names := []string{"AWS_CA_BUNDLE", "CURL_CA_BUNDLE", "SSL_CERT_FILE"}
		if program == "rclone" { // fails if AWS_CA_BUNDLE is set
			names = []string{"RCLONE_CA_CERT"}
		}
		for _, name := range names {
			command.Env = append(command.Env, name+"="+s.cluster.CertificateFile)
		}
	}
	return command
}

func (s *session) usesHTTPS() bool { return strings.HasPrefix(s.endpoint, "https:") }

// requireClient skips the test if the probe command fails.
func (s *session) requireClient(program string, probeArguments ...string) {
	s.t.Helper()
	probe := s.buildCommand(program, probeArguments...)
	prerequisite.RequireClient(s.t, strings.Join(probe.Args, " "), probe.Run())
}

// captureOutput returns the standard output. The error includes the standard error.
func (s *session) captureOutput(program string, arguments ...string) (string, error) {
	var standardError strings.Builder
	command := s.buildCommand(program, arguments...)
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", command, err, standardError.String())
	}
	return string(output), nil
}

func (s *session) runClient(program string, arguments ...string) string {
	s.t.Helper()
	output, err := s.captureOutput(program, arguments...)
	require.NoError(s.t, err)
	return output
}

func generateData(size int) []byte { return testbytes.Generate(size, size) }

func (s *session) writeFile(name string, data []byte) {
	path := filepath.Join(s.directory, name)
	require.NoError(s.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(s.t, os.WriteFile(path, data, 0o600))
}

// writeSourceTree fills the directory "source" with inline, extent and multipart sizes and with names that need escaping.
func (s *session) writeSourceTree() {
	for name, size := range map[string]int{
		"empty": 0, "medium": 300 << 10, "large": 17<<20 + 1, "a b/plus+sign": 1, "é/100%&<=>'#.txt": 2,
	} {
		s.writeFile("source/"+name, generateData(size))
	}
	for i := range 30 {
		s.writeFile(fmt.Sprintf("source/small/%d/%d", i%3, i), generateData(1000*i+3))
	}
}

func (s *session) hashTree(name string) map[string][sha256.Size]byte {
	digests := map[string][sha256.Size]byte{}
	tree := os.DirFS(filepath.Join(s.directory, name))
	require.NoError(s.t, fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := fs.ReadFile(tree, path)
		digests[path] = sha256.Sum256(data)
		return err
	}))
	return digests
}
