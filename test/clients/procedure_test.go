package clients_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

// unusualKey needs quoting in a shell, in a URL and in a list of rclone.
const unusualKey = "# a b/é+*'[1].csv "

// startBothStores defines the mc aliases "skerry" and "minio", and the rclone remotes "skerry" and minioRemote.
func startBothStores(t *testing.T, minioRemote string) (skerry, minio *session) {
	skerry = newSession(t, cluster.New(t, cluster.Options{}), "genomes")
	skerry.requireMinIOClient()
	skerry.requireClient("rclone", "version")
	minio = skerry.startMinIO()
	for name, s := range map[string]*session{"skerry": skerry, minioRemote: minio} {
		s.runClient("rclone", "config", "create", name, "s3", "provider=Other", "env_auth=true", "endpoint="+s.endpoint)
	}
	return skerry, minio
}

// runProcedure runs the commands under a heading of the manual, unchanged.
func (s *session) runProcedure(page, heading string, variables ...string) {
	s.t.Helper()
	script := cluster.ReadProcedures(s.t, page)[heading]
	require.NotEmpty(s.t, script)
	// RCLONE_S3_ENDPOINT would override the endpoint of every remote.
	arguments := append([]string{"--unset=RCLONE_S3_ENDPOINT"}, variables...)
	s.runClient("env", append(arguments, "bash", "-ec", script)...)
}

// putInParts stores an object whose ETag is no MD5 of its content.
func (s *session) putInParts(key, content string) {
	upload, err := s.sdk.CreateMultipartUpload(s.t.Context(), &s3.CreateMultipartUploadInput{Bucket: &s.bucket, Key: &key, ContentType: new("text/csv")})
	require.NoError(s.t, err)
	part, err := s.sdk.UploadPart(s.t.Context(), &s3.UploadPartInput{
		Bucket: &s.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader(content),
	})
	require.NoError(s.t, err)
	_, err = s.sdk.CompleteMultipartUpload(s.t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: &s.bucket, Key: &key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: new(int32(1))}}},
	})
	require.NoError(s.t, err)
}

func (s *session) deleteObject(key string) {
	_, err := s.sdk.DeleteObject(s.t.Context(), &s3.DeleteObjectInput{Bucket: &s.bucket, Key: &key})
	require.NoError(s.t, err)
}

// readBucket returns the content of each object.
func (s *session) readBucket() map[string]string {
	listing, err := s.sdk.ListObjectsV2(s.t.Context(), &s3.ListObjectsV2Input{Bucket: &s.bucket})
	require.NoError(s.t, err)
	contents := map[string]string{}
	for _, entry := range listing.Contents {
		output, err := s.sdk.GetObject(s.t.Context(), &s3.GetObjectInput{Bucket: &s.bucket, Key: entry.Key})
		require.NoError(s.t, err)
		contents[*entry.Key] = string(s.readBody(output.Body))
	}
	return contents
}

func TestDocumentedMigrationLeavesNoStaleObject(t *testing.T) {
	t.Parallel()
	const page = "docs/migration.md"
	skerry, minio := startBothStores(t, "minio")
	for _, key := range []string{"unchanged", "deleted", "late", unusualKey} {
		minio.putInParts(key, "old")
	}
	// A copy that overlaps an overwrite leaves the old content with the newer time.
	overwriteDuringCopy := func(key string) {
		minio.putInParts(key, "new")
		skerry.putInParts(key, "old")
	}
	skerry.runProcedure(page, "Copy")
	overwriteDuringCopy(unusualKey)
	verificationStart := time.Now().UTC().Format(time.RFC3339Nano)
	skerry.runProcedure(page, "Verify")
	// This replaces a wait of 20 minutes before the verification.
	skerry.writeFile("genomes.cutoff", []byte(verificationStart))
	overwriteDuringCopy("late")
	minio.deleteObject("deleted")
	minio.putInParts("added", "new")

	skerry.runProcedure(page, "Switch")
	assert.Equal(t, map[string]string{"unchanged": "old", "late": "new", unusualKey: "new", "added": "new"}, skerry.readBucket())
	skippedKeys, err := os.ReadFile(filepath.Join(skerry.directory, "genomes.verified"))
	require.NoError(t, err)
	assert.Equal(t, "unchanged\n", string(skippedKeys))
}

func TestDocumentedRestoreReturnsToTheChosenTime(t *testing.T) {
	t.Parallel()
	const page = "docs/backup.md"
	skerry, backup := startBothStores(t, "backup")
	for _, key := range []string{"overwritten", "deleted", unusualKey} {
		skerry.putInParts(key, "original")
	}
	skerry.runProcedure(page, "Back up")
	restoreTime := time.Now().UTC().Format(time.RFC3339Nano)

	for _, key := range []string{"overwritten", unusualKey, "added"} {
		skerry.putInParts(key, "modified")
	}
	skerry.deleteObject("deleted")
	skerry.runProcedure(page, "Back up")
	require.Equal(t, skerry.readBucket(), backup.readBucket())

	skerry.runProcedure(page, "Restore", "RESTORE_TIME="+restoreTime)
	assert.Equal(t, map[string]string{"overwritten": "original", "deleted": "original", unusualKey: "original", "added": "modified"}, skerry.readBucket())
	skerry.runProcedure(page, "Restore")
	assert.Equal(t, "modified", skerry.readBucket()["overwritten"])
}
