package cluster_test

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/test/cluster"
)

func TestServerWhoseClockIsBehindRefusesExpiredCredentials(t *testing.T) {
	t.Parallel()
	const lifetime = 5 * time.Second
	c := cluster.New(t, cluster.Options{InjectsFaults: true})
	output, err := c.RunCommand("key", "create", "--config", c.ConfigFile, "--json", "--expires-in", lifetime.String())
	require.NoError(t, err)
	var key admin.Key
	require.NoError(t, json.Unmarshal(output, &key))
	root := c.NewS3Client(3, c.AccessKey, c.SecretKey)
	presigned, err := s3.NewPresignClient(root).PresignPutObject(t.Context(),
		&s3.PutObjectInput{Bucket: new("bucket"), Key: new("key")}, s3.WithPresignExpires(lifetime))
	require.NoError(t, err)
	c.SetClockOffset(3, -10*time.Minute)
	time.Sleep(lifetime + time.Second)

	_, err = c.NewS3Client(3, key.AccessKey, key.SecretKey).ListBuckets(t.Context(), &s3.ListBucketsInput{})
	assert.ErrorContains(t, err, "it has expired")
	request, err := http.NewRequestWithContext(t.Context(), presigned.Method, presigned.URL, nil)
	require.NoError(t, err)
	response, err := c.HTTPClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	assert.Equal(t, http.StatusForbidden, response.StatusCode)
}

func TestServerWhoseClockIsAheadReportsTheTimeByWhichSignaturesExpire(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{InjectsFaults: true})
	client := c.NewS3Client(3, c.AccessKey, c.SecretKey)
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("bucket")})
	require.NoError(t, err)
	_, err = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("bucket"), Key: new("lease")})
	require.NoError(t, err)
	c.SetClockOffset(3, 10*time.Minute)

	output, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new("bucket"), Key: new("lease")})
	require.NoError(t, err)
	date, _ := middleware.GetServerTime(output.ResultMetadata)
	assert.WithinDuration(t, time.Now(), date, time.Minute)
}
