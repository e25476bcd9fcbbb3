package faults

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
	"skerry/test/history"
)

// queueingClient holds a signed request until released is closed, like a proxy that cannot connect to its server.
type queueingClient struct{ released chan struct{} }

func (c queueingClient) Do(request *http.Request) (*http.Response, error) {
	<-c.released
	return (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
}

// The request arrives on a new connection after the stall, so only its signature shows its age.
func TestWriteQueuedInAProxyDuringAStallIsRefused(t *testing.T) {
	for name, stall := range map[string]func(*fixture, int){"paused": (*fixture).pauseAndWait, "frozen": (*fixture).Freeze} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, cluster.Options{InjectsFaults: name == "frozen"}, recoveryTimeout)
			queue := queueingClient{released: make(chan struct{})}
			direct := f.NewS3Client(1, f.AccessKey, f.SecretKey)
			proxied := s3.New(f.NewS3Client(0, f.AccessKey, f.SecretKey).Options(), func(options *s3.Options) { options.HTTPClient = queue })
			stall(f, 0)
			time.Sleep(time.Second)
			result := make(chan error, 1)
			go func() { result <- putText(t.Context(), proxied, "key", staleContent) }()
			time.Sleep(history.ReorderingLimit + time.Second)
			require.NoError(t, putText(t.Context(), direct, "key", currentContent))
			f.Resume(0)
			time.Sleep(2 * time.Second)
			close(queue.released)
			assert.ErrorContains(t, <-result, "StatusCode: 503")
			assert.Equal(t, currentContent, f.getText(direct, "key"))
		})
	}
}

func TestIfModifiedSinceSeesTheWriteOfAHolderWhoseClockIsBehind(t *testing.T) {
	f := startFixture(t, cluster.Options{InjectsFaults: true}, recoveryTimeout)
	key := f.findKeyOfHolder("key", 0)
	direct := f.NewS3Client(1, f.AccessKey, f.SecretKey)
	require.NoError(t, putText(t.Context(), direct, key, staleContent))
	first, err := direct.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: &key})
	require.NoError(t, err)
	f.SetClockOffset(0, -8*time.Second)
	time.Sleep(3 * time.Second)
	require.NoError(t, putText(t.Context(), direct, key, currentContent))
	_, err = direct.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: &key, IfModifiedSince: first.LastModified})
	assert.NoError(t, err)
}

// The gateway is paused after it has checked the age of the requests, and before it has read the bucket records.
func TestBucketWritesOfAPausedGatewayDoNotApplyLate(t *testing.T) {
	f := startFixture(t, cluster.Options{}, recoveryTimeout)
	paused := f.NewS3Client(0, f.AccessKey, f.SecretKey)
	direct := f.NewS3Client(1, f.AccessKey, f.SecretKey)
	name := new("recreated")
	putTag := func(client *s3.Client, value string) error {
		tagging := &types.Tagging{TagSet: []types.Tag{{Key: new("tag"), Value: &value}}}
		_, err := client.PutBucketTagging(t.Context(), &s3.PutBucketTaggingInput{Bucket: new(bucket), Tagging: tagging})
		return err
	}
	_, err := direct.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: name})
	require.NoError(t, err)
	peers := f.listServersExcept(0)
	for _, server := range peers {
		f.pauseAndWait(server)
	}
	var requests sync.WaitGroup
	requests.Go(func() { _, _ = paused.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: name}) })
	requests.Go(func() { _ = putTag(paused, staleContent) })
	time.Sleep(100 * time.Millisecond)
	f.pauseAndWait(0)
	f.Resume(peers...)
	time.Sleep(history.ReorderingLimit + 3*time.Second)
	_, err = direct.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: name})
	require.NoError(t, err)
	_, err = direct.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: name})
	require.NoError(t, err)
	require.NoError(t, putTag(direct, currentContent))
	f.Resume(0)
	requests.Wait()
	_, err = direct.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: name})
	assert.NoError(t, err)
	tags, err := direct.GetBucketTagging(t.Context(), &s3.GetBucketTaggingInput{Bucket: new(bucket)})
	require.NoError(t, err)
	assert.Equal(t, currentContent, *tags.TagSet[0].Value)
}
