package clients_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

const (
	backupPage    = "docs/backup.md"
	migrationPage = "docs/migration.md"
	latestBackup  = "RESTORE_TIME=latest"
	// unusualKey needs quoting in a shell and in a URL.
	unusualKey = "# a b/é+*'[1].csv "
)

// copySession is a session on Skerry in which skerry-copy also reaches a MinIO server.
type copySession struct {
	*session
	prelude string
}

// startBothStores defines the profiles "skerry" and minioProfile.
func startBothStores(t *testing.T, minioProfile string) (skerry *copySession, minio *session) {
	skerry = &copySession{session: newSession(t, cluster.New(t, cluster.Options{}), "genomes")}
	skerry.requireMinIOClient()
	skerry.requireClient("python3", "-c", "import boto3")
	minio = skerry.startMinIO()
	skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{"skerry": skerry.endpoint, minioProfile: minio.endpoint})
	return skerry, minio
}

func (s *copySession) runShell(script string, variables ...string) (string, error) {
	return s.captureOutput("env", append(variables, "bash", "-ec", s.prelude+script)...)
}

// listMinIODisks replaces the inventory that the step Switch reads.
func (s *copySession) listMinIODisks() {
	_, err := s.runShell("rm -f genomes.*.keys; export HOME=$PWD; cd minio-data\n" + cluster.ReadProcedures(s.t, migrationPage)["List MinIO's disks"])
	require.NoError(s.t, err)
}

// tryProcedure runs the commands under a heading of the manual, unchanged.
func (s *copySession) tryProcedure(page, heading string, variables ...string) (string, error) {
	s.t.Helper()
	script := cluster.ReadProcedures(s.t, page)[heading]
	require.NotEmpty(s.t, script)
	return s.runShell(script, variables...)
}

func (s *copySession) runProcedure(page, heading string, variables ...string) string {
	s.t.Helper()
	output, err := s.tryProcedure(page, heading, variables...)
	require.NoError(s.t, err)
	return output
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
	skerry, minio := startBothStores(t, "minio")
	for _, key := range []string{"unchanged", "deleted", "late", unusualKey} {
		minio.putInParts(key, "old")
	}
	// A copy that overlaps an overwrite leaves the old content with the newer time.
	overwriteDuringCopy := func(key string) {
		minio.putInParts(key, "new")
		skerry.putInParts(key, "old")
	}
	skerry.runProcedure(migrationPage, "Copy")
	overwriteDuringCopy(unusualKey)
	skerry.runProcedure(migrationPage, "Verify")
	overwriteDuringCopy("late")
	minio.deleteObject("deleted")
	minio.putInParts("added", "new")

	skerry.listMinIODisks()
	output := skerry.runProcedure(migrationPage, "Switch")
	assert.Equal(t, map[string]string{"unchanged": "old", "late": "new", unusualKey: "new", "added": "new"}, skerry.readBucket())
	assert.Contains(t, output, "3 copied, 1 deleted, 1 unchanged since the verification")
}

func TestDocumentedRestoreReturnsToTheChosenTime(t *testing.T) {
	t.Parallel()
	skerry, backup := startBothStores(t, "backup")
	for _, key := range []string{"overwritten", "deleted", unusualKey} {
		skerry.putInParts(key, "original")
	}
	skerry.runProcedure(backupPage, "Back up")
	restoreTime := time.Now().UTC().Format(time.RFC3339Nano)

	for _, key := range []string{"overwritten", unusualKey, "added"} {
		skerry.putInParts(key, "modified")
	}
	skerry.deleteObject("deleted")
	skerry.runProcedure(backupPage, "Back up")
	stored := backup.readBucket()
	maps.DeleteFunc(stored, func(key, _ string) bool { return strings.HasPrefix(key, ".skerry-backup/") })
	require.Equal(t, skerry.readBucket(), stored)

	skerry.runProcedure(backupPage, "Restore", "RESTORE_TIME="+restoreTime)
	assert.Equal(t, map[string]string{"overwritten": "original", "deleted": "original", unusualKey: "original", "added": "modified"}, skerry.readBucket())
	skerry.runProcedure(backupPage, "Restore", latestBackup)
	assert.Equal(t, "modified", skerry.readBucket()["overwritten"])
}
