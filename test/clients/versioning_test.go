package clients_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/test/cluster"
)

const versioningPage = "docs/versioning.md"

func (s *session) enableVersioning() {
	_, err := s.sdk.PutBucketVersioning(s.t.Context(), &s3.PutBucketVersioningInput{
		Bucket: &s.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(s.t, err)
}

func (s *session) listVersions(prefix string) *s3.ListObjectVersionsOutput {
	listing, err := s.sdk.ListObjectVersions(s.t.Context(), &s3.ListObjectVersionsInput{Bucket: &s.bucket, Prefix: &prefix})
	require.NoError(s.t, err)
	return listing
}

// markTime returns a time that separates the earlier writes from the later ones.
func markTime() string {
	time.Sleep(5 * time.Millisecond)
	defer time.Sleep(5 * time.Millisecond)
	return time.Now().UTC().Format(time.RFC3339Nano)
}

// damageBucket enables versioning, and changes the objects after the time that it returns with their former contents.
func (s *session) damageBucket() (moment string, original map[string]string) {
	s.putObject("raw/unversioned", []byte("null version"), "")
	s.enableVersioning()
	s.putInParts("raw/overwritten", "superseded")
	s.putInParts("raw/overwritten", "original")
	s.putObject("raw/large", generateData(1<<20), "")
	moment, original = markTime(), s.readBucket()
	s.putInParts("raw/overwritten", "damaged")
	s.putInParts("raw/added", "damaged")
	s.deleteObject("raw/unversioned")
	s.deleteObject("raw/large")
	return moment, original
}

func TestClientsUseVersions(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	for name, run := range map[string]func(*session){
		"genomes": testDocumentedVersionCommands, "mc-undo": testMinIOClientUndo, "rclone": testRcloneVersionAt, "locate": testLocateVersion,
		"boto3": func(s *session) { s.runScript("boto3_versions.py", "boto3") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(newSession(t, c, name))
		})
	}
}

func testDocumentedVersionCommands(s *session) {
	s.requireClient("aws", "--version")
	shell := copySession{s, fmt.Sprintf("skerry() { %q \"$@\" --config %q; }\n", s.cluster.Binary, s.cluster.ConfigFile)}
	s.putObject("raw/a.bam", []byte("reads"), "")
	shell.runProcedure(versioningPage, "Enable versioning")
	moment, original := s.damageBucket()
	s.runClient("aws", "s3", "rm", "--recursive", "s3://genomes")
	require.Empty(s.t, s.readBucket())

	assert.Contains(s.t, shell.runProcedure(versioningPage, "Recover one object", "VERSION_ID=null"), "DeleteMarkers")
	require.Equal(s.t, map[string]string{"raw/a.bam": "reads"}, s.readBucket())

	s.putInParts("raw/added", "damaged")
	output := shell.runProcedure(versioningPage, "Restore a bucket or a prefix", "RESTORE_TIME="+moment)
	assert.Contains(s.t, output, "delete  \"raw/added\"\nrestore \"raw/large\" from version ")
	assert.Contains(s.t, output, "\n3 to restore, 1 to delete, 1 unchanged\n3 restored, 1 deleted, 1 unchanged, 0 failed\n")
	assert.Equal(s.t, original, s.readBucket())
	assert.Contains(s.t, shell.runProcedure(versioningPage, "Restore a bucket or a prefix", "RESTORE_TIME="+moment), "0 restored, 0 deleted, 5 unchanged")
	for moment, expected := range map[string]string{"2999-01-01T00:00:00Z": "before the cluster's time", "2020-01-01T00:00:00": "with a zone"} {
		_, err := shell.runShell("skerry bucket restore genomes --time " + moment)
		assert.ErrorContains(s.t, err, expected)
	}

	for range 12 {
		s.putObject("manifests/run", nil, "")
	}
	shell.runProcedure(versioningPage, "Expire old versions")
	s.cluster.WaitUntil(2*time.Minute, func() error {
		if count := len(s.listVersions("manifests/").Versions); count != 11 {
			return fmt.Errorf("versionCount=%d, expected 11", count)
		}
		return nil
	})
}

func testMinIOClientUndo(s *session) {
	s.requireMinIOClient()
	remote := "skerry/" + s.bucket
	s.runClient("mc", "version", "enable", remote)
	s.runClient("mc", "ilm", "rule", "add", "--noncurrent-expire-days=7", "--noncurrent-expire-newer=3", "--expire-delete-marker", remote)
	s.putObject("a", []byte("first"), "")
	s.putObject("a", []byte("second"), "")
	s.putInParts("dir/b", "parts")
	s.runClient("mc", "rm", "--recursive", "--force", remote)
	require.Empty(s.t, s.readBucket())
	s.runClient("mc", "undo", "--recursive", "--force", remote)
	require.Equal(s.t, map[string]string{"a": "second", "dir/b": "parts"}, s.readBucket())
	s.runClient("mc", "undo", remote+"/a")
	assert.Equal(s.t, "first", s.runClient("mc", "cat", remote+"/a"))
	s.runClient("mc", "rb", "--force", remote)
}

func testRcloneVersionAt(s *session) {
	s.requireClient("rclone", "version")
	moment, original := s.damageBucket()
	s.runClient("rclone", "copy", "--s3-version-at", moment, ":s3:"+s.bucket, "downloaded")
	for key, content := range original {
		s.writeFile("expected/"+key, []byte(content))
	}
	assert.Equal(s.t, s.hashTree("expected"), s.hashTree("downloaded"))
	s.runClient("rclone", "backend", "cleanup-hidden", ":s3:"+s.bucket)
	assert.Len(s.t, s.listVersions("").Versions, 2)
}

func testLocateVersion(s *session) {
	s.damageBucket()
	locate := func(arguments ...string) (location admin.ObjectLocation, err error) {
		output, err := s.cluster.RunCommand(append([]string{"locate", "--config", s.cluster.ConfigFile, "--json", "--verify", s.bucket + "/raw/large"}, arguments...)...)
		if err == nil {
			err = json.Unmarshal(output, &location)
		}
		return location, err
	}
	listing := s.listVersions("raw/large")
	current, err := locate()
	require.NoError(s.t, err)
	assert.Equal(s.t, *listing.DeleteMarkers[0].VersionId, current.VersionID)
	assert.True(s.t, current.IsDeleteMarker)

	s.cluster.WaitUntil(time.Minute, func() error {
		noncurrent, err := locate("--version-id", *listing.Versions[0].VersionId)
		if err != nil || noncurrent.Version == current.Version || noncurrent.Disks[0].State != admin.ShardIntact {
			return fmt.Errorf("location=%+v, error=%w; expected an intact row", noncurrent, err)
		}
		assert.Equal(s.t, strings.Trim(*listing.Versions[0].ETag, `"`), noncurrent.ETag)
		assert.Len(s.t, noncurrent.Extents, 1)
		return nil
	})
	_, err = locate("--version-id", "null")
	assert.Error(s.t, err)
}

func TestBackupToAnotherSkerryRestoresTheChosenTime(t *testing.T) {
	t.Parallel()
	skerry := &copySession{session: newSession(t, cluster.New(t, cluster.Options{}), "genomes")}
	skerry.requireClient("python3", "-c", "import boto3")
	backupCluster := cluster.New(t, cluster.Options{})
	output, err := backupCluster.RunCommand("key", "create", "--config", backupCluster.ConfigFile, "--json", "--role", "read-write")
	require.NoError(t, err)
	var key admin.Key
	require.NoError(t, json.Unmarshal(output, &key))
	// The response lacks the header if a completion takes long.
	proxyURL := newSession(t, backupCluster, "other").interceptOnce(matchRequest(http.MethodPost, "parts", "uploadId"), func(response *http.Response) {
		response.Header.Del("X-Amz-Version-Id")
	})
	skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{"skerry": skerry.endpoint})
	_, err = skerry.runShell(fmt.Sprintf(`printf '[profile backup]\nendpoint_url = %s\naws_access_key_id = %s\naws_secret_access_key = %s\n' >> "$AWS_CONFIG_FILE"`,
		proxyURL, key.AccessKey, key.SecretKey))
	require.NoError(t, err)

	// The source has versions too, of which a backup copies the current ones.
	skerry.damageBucket()
	for _, key := range []string{unusualKey, "a//b", "p", "p/q"} {
		skerry.putDescribedObject(key)
	}
	skerry.putDescribedObject("parts", withBody(generateData(17<<20)))
	skerry.runProcedure(backupPage, "Back up")
	moment, original := markTime(), skerry.describeBucket(skerry.bucket)
	skerry.putInParts("p", "modified")
	skerry.deleteObject("parts")
	skerry.replaceTags(unusualKey)
	assert.Contains(t, skerry.runProcedure(backupPage, "Back up"), "2 copied, 1 deleted, 4 unchanged")

	skerry.runProcedure(backupPage, "Restore", "RESTORE_TIME="+moment)
	assert.Equal(t, original, skerry.describeBucket(skerry.bucket))
}
