package cluster_test

import (
	"bufio"
	"encoding/xml"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/sigv4"
	"skerry/test/cluster"
)

// assumeNewRole returns a signer for a session that the root key has obtained from endpoint.
func assumeNewRole(t *testing.T, c *cluster.Cluster, endpoint, name string, lifetime time.Duration) *sigv4.Signer {
	arguments := []string{"role", "create", "--config", c.ConfigFile, name, "--max-duration", lifetime.String()}
	for flag, elements := range map[string]string{"--policy": `"Action": "s3:*", "Resource": "*"`, "--trust": `"Action": "sts:AssumeRole", "Principal": "*"`} {
		path := filepath.Join(t.TempDir(), "policy.json")
		require.NoError(t, os.WriteFile(path, []byte(`{"Version": "2012-10-17", "Statement": {"Effect": "Allow", `+elements+`}}`), 0o600))
		arguments = append(arguments, flag, path)
	}
	_, err := c.RunCommand(arguments...)
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
		endpoint+"/?Action=AssumeRole&RoleSessionName=test&RoleArn=arn:aws:iam::000000000000:role/"+name, nil)
	require.NoError(t, err)
	sigv4.NewSigner(c.AccessKey, c.SecretKey, sigv4.DefaultRegion).ForSTS().Sign(request, sigv4.EmptyPayloadHash)
	response, err := c.HTTPClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	var issued struct {
		AccessKeyID string `xml:"AssumeRoleResult>Credentials>AccessKeyId"`
		SecretKey   string `xml:"AssumeRoleResult>Credentials>SecretAccessKey"`
		Token       string `xml:"AssumeRoleResult>Credentials>SessionToken"`
	}
	require.NoError(t, xml.NewDecoder(response.Body).Decode(&issued))
	return sigv4.NewSigner(issued.AccessKeyID, issued.SecretKey, sigv4.DefaultRegion).WithSessionToken(issued.Token)
}

// The freeze is shorter than the 10 s after which any write is refused. The requests wait in the server's sockets.
func TestFrozenServerAppliesNoWriteOfAnEndedSession(t *testing.T) {
	t.Parallel()
	const server, lifetime = 3, 3 * time.Second
	c := cluster.New(t, cluster.Options{InjectsFaults: true})
	root := c.NewS3Client(0, c.AccessKey, c.SecretKey)
	_, err := root.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("bucket")})
	require.NoError(t, err)
	// These writes fill the server's caches, and give it the locks with which a write needs no earlier round.
	for index := range 200 {
		_, err := c.NewS3Client(server, c.AccessKey, c.SecretKey).PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("bucket"), Key: new(fmt.Sprint("older/", index))})
		require.NoError(t, err)
	}
	sessions := map[string]*sigv4.Signer{"deleted": assumeNewRole(t, c, c.Endpoints[server], "deleted", time.Hour)}
	sessions["expired"] = assumeNewRole(t, c, c.Endpoints[server], "expired", lifetime)
	c.Freeze(server)
	_, err = c.RunCommand("role", "delete", "--config", c.ConfigFile, "deleted")
	require.NoError(t, err)
	time.Sleep(time.Second) // The command has taken as long as lifetime.

	var responses []*bufio.Reader
	for name, signer := range sessions {
		for index := range 20 {
			request, err := http.NewRequest(http.MethodPut, fmt.Sprintf("%s/bucket/newer/%s%d", c.Endpoints[server], name, index), nil)
			require.NoError(t, err)
			signer.Presign(request, 10*time.Minute) // A signing time in the header would be in the server's future.
			conn, err := net.Dial("tcp", strings.TrimPrefix(c.Endpoints[server], "http://"))
			require.NoError(t, err)
			defer conn.Close()
			require.NoError(t, request.Write(conn))
			responses = append(responses, bufio.NewReader(conn))
		}
	}
	c.Resume(server)
	for _, reader := range responses {
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		assert.Contains(t, []int{http.StatusBadRequest, http.StatusForbidden, http.StatusServiceUnavailable}, response.StatusCode)
	}
	listing, err := root.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new("bucket"), Prefix: new("newer/")})
	require.NoError(t, err)
	for _, object := range listing.Contents {
		t.Errorf("key=%s was written", *object.Key)
	}
}
