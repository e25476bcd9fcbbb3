package clients_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"mime"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

// startMinIO returns a copy of s whose SDK client uses a new MinIO server with the same key and bucket name.
// It defines the alias "minio" for mc.
func (s *session) startMinIO() *session {
	s.requireClient("minio", "--version")
	address := fmt.Sprint("127.0.0.1:", cluster.ReservePorts(s.t, 1))
	server := s.buildCommand("minio", "server", "--address", address, "minio-data")
	server.Env = append(server.Env, "MINIO_ROOT_USER="+s.cluster.AccessKey, "MINIO_ROOT_PASSWORD="+s.cluster.SecretKey,
		"MINIO_CI_CD=1", "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off")
	require.NoError(s.t, server.Start())
	s.t.Cleanup(func() { _ = server.Wait() }) // the test's context has killed it

	minio := *s
	minio.endpoint = "http://" + address
	minio.sdk = s3.New(s.sdk.Options(), func(options *s3.Options) { options.BaseEndpoint = &minio.endpoint })
	s.cluster.WaitUntil(time.Minute, func() error {
		_, err := minio.sdk.CreateBucket(s.t.Context(), &s3.CreateBucketInput{Bucket: &s.bucket})
		return err
	})
	s.runClient("mc", "alias", "set", "--api", "S3v4", "--", "minio", minio.endpoint, s.cluster.AccessKey, s.cluster.SecretKey)
	return &minio
}

// describeObject returns everything about an object that a migration must keep.
func (s *session) describeObject(key string) map[string]string {
	output, err := s.sdk.GetObject(s.t.Context(), &s3.GetObjectInput{Bucket: &s.bucket, Key: &key})
	require.NoError(s.t, err)
	description := map[string]string{
		"sha256":              fmt.Sprintf("%x", sha256.Sum256(s.readBody(output.Body))),
		"content-type":        aws.ToString(output.ContentType),
		"content-disposition": aws.ToString(output.ContentDisposition),
		"cache-control":       aws.ToString(output.CacheControl),
	}
	for name, value := range output.Metadata {
		description["metadata "+name], err = new(mime.WordDecoder).DecodeHeader(value)
		require.NoError(s.t, err)
	}
	tagging, err := s.sdk.GetObjectTagging(s.t.Context(), &s3.GetObjectTaggingInput{Bucket: &s.bucket, Key: &key})
	require.NoError(s.t, err)
	for _, tag := range tagging.TagSet {
		description["tag "+*tag.Key] = *tag.Value
	}
	return description
}

func TestMirrorFromMinIOAndBack(t *testing.T) {
	skerry := newSession(t, cluster.New(t, cluster.Options{}), "genomes")
	skerry.requireMinIOClient()
	minio := skerry.startMinIO()
	sizes := map[string]int{"empty": 0, "a b/é+.csv": 1000, "medium": 300 << 10, "multipart": 17 << 20}
	for key, size := range sizes {
		_, err := minio.sdk.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: &minio.bucket, Key: new("original/" + key), Body: bytes.NewReader(generateData(size)),
			ContentType: new("application/x-bam"), ContentDisposition: new("attachment"), CacheControl: new("no-cache"),
			Metadata: map[string]string{"sample": "NA12878", "site": "Tromsø"}, Tagging: new("consent=research+only&run=7"),
		})
		require.NoError(t, err)
	}
	skerry.cluster.Kill(3)
	// "mc diff" compares MinIO's milliseconds with S3's whole seconds, so a copy within the same second looks older.
	time.Sleep(time.Second)
	skerry.runClient("mc", "mirror", "-a", "minio/genomes/original", "skerry/genomes")
	skerry.runClient("mc", "mirror", "-a", "skerry/genomes", "minio/genomes/returned")
	for key := range sizes {
		expected := minio.describeObject("original/" + key)
		require.Equal(t, "research only", expected["tag consent"])
		assert.Equal(t, expected, skerry.describeObject(key), "%s in Skerry", key)
		assert.Equal(t, expected, minio.describeObject("returned/"+key), "%s back in MinIO", key)
	}
	assert.Empty(t, skerry.runClient("mc", "diff", "minio/genomes/original", "skerry/genomes"))
	assert.NotContains(t, skerry.runClient("mc", "mirror", "-a", "--overwrite", "--remove", "minio/genomes/original", "skerry/genomes"), "medium",
		"a second run copied an unchanged object")
}
