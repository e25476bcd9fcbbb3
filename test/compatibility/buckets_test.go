package compatibility_test

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

const recreatedBucket = "recreated"

// bucketChanger repeatedly deletes and creates one bucket, so that each release meets the bucket records of the other.
type bucketChanger struct {
	t       *testing.T
	cluster *cluster.Cluster
	// changeCount identifies the current generation of the bucket.
	changeCount int
}

func (b *bucketChanger) newClient(server int) *s3.Client {
	return b.cluster.NewS3Client(server%len(b.cluster.Endpoints), b.cluster.AccessKey, b.cluster.SecretKey)
}

func (b *bucketChanger) buildCORSRules() []types.CORSRule {
	return []types.CORSRule{{AllowedOrigins: []string{fmt.Sprintf("https://%d.example.org", b.changeCount)}, AllowedMethods: []string{"GET"}}}
}

// changeThroughEachServer verifies what the previous call has left, and then each of its own changes.
func (b *bucketChanger) changeThroughEachServer() {
	for _, server := range b.cluster.ListServers() {
		if b.changeCount > 0 {
			b.verifyBucket()
			b.deleteBucket(server)
		}
		b.createBucket(server + 1)
	}
	b.verifyBucket()
}

func (b *bucketChanger) deleteBucket(server int) {
	ctx, client, name := b.t.Context(), b.newClient(server), new(recreatedBucket)
	_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: name, Key: new("key")})
	require.NoError(b.t, err)
	// These keys reach every holder.
	deletion := &types.Delete{}
	for index := range 50 {
		deletion.Objects = append(deletion.Objects, types.ObjectIdentifier{Key: new(fmt.Sprint("absent", index))})
	}
	deleted, err := client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: name, Delete: deletion})
	require.NoError(b.t, err)
	require.Len(b.t, deleted.Deleted, len(deletion.Objects))
	_, err = client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: name})
	require.NoError(b.t, err)
	b.requireListedBuckets(loadBucket)
}

func (b *bucketChanger) createBucket(server int) {
	ctx, client, name := b.t.Context(), b.newClient(server), new(recreatedBucket)
	b.changeCount++
	_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: name})
	require.NoError(b.t, err)
	_, err = b.newClient(server+1).GetBucketCors(ctx, &s3.GetBucketCorsInput{Bucket: name})
	require.ErrorContains(b.t, err, "NoSuchCORSConfiguration", "the rules of the deleted bucket must not return")
	_, err = client.PutBucketCors(ctx, &s3.PutBucketCorsInput{Bucket: name, CORSConfiguration: &types.CORSConfiguration{CORSRules: b.buildCORSRules()}})
	require.NoError(b.t, err)
	_, err = client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: name, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: lifecycleRules},
	})
	require.NoError(b.t, err)
	_, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: name, Key: new("key")})
	require.NoError(b.t, err)
}

func (b *bucketChanger) verifyBucket() {
	b.requireListedBuckets(loadBucket, recreatedBucket)
	for _, server := range b.cluster.ListServers() {
		ctx, client, name := b.t.Context(), b.newClient(server), new(recreatedBucket)
		cors, err := client.GetBucketCors(ctx, &s3.GetBucketCorsInput{Bucket: name})
		require.NoError(b.t, err)
		require.Equal(b.t, b.buildCORSRules(), cors.CORSRules, "server=%d", server)
		lifecycle, err := client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: name})
		require.NoError(b.t, err)
		require.Equal(b.t, lifecycleRules, lifecycle.Rules, "server=%d", server)
		_, err = client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: name, Key: new("key")})
		require.NoError(b.t, err)
	}
}

func (b *bucketChanger) requireListedBuckets(expected ...string) {
	for _, server := range b.cluster.ListServers() {
		listing, err := b.newClient(server).ListBuckets(b.t.Context(), &s3.ListBucketsInput{})
		require.NoError(b.t, err)
		var actual []string
		for _, listed := range listing.Buckets {
			actual = append(actual, *listed.Name)
		}
		require.Equal(b.t, expected, actual, "server=%d", server)
	}
}
