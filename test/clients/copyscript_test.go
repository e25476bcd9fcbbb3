package clients_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// portableKeys are valid in MinIO too. Two differ only in their Unicode normalization.
var portableKeys = []string{
	unusualKey, "users/Jos\u00e9/a", "users/Jose\u0301/b", "users/Joshua/c", "a", "a.b", "a-b/c", "dir/", "dir/file", "dir.txt", "empty/",
	"100%25", "b\x1b/sample", "line\nbreak", "f-v2023-01-01-120000-000.txt", "\uff0e", "\U0001f9ec",
}

// putDescribedObject stores the key as the content, with every kind of metadata. options can override them.
func (s *session) putDescribedObject(key string, options ...func(*s3.PutObjectInput)) *s3.PutObjectOutput {
	input := &s3.PutObjectInput{
		Bucket: &s.bucket, Key: &key, Body: strings.NewReader(key), Tagging: new("consent=research+only&run=7"),
		ContentType: new("application/x-bam"), ContentDisposition: new(`attachment; filename="Tromsø"`), CacheControl: new("no-cache"),
		ContentEncoding: new("gzip"), ContentLanguage: new("nb"), Expires: new(time.Date(2040, 1, 1, 0, 0, 0, 0, time.UTC)),
		Metadata: map[string]string{"tier": "gold", "mtime": "yesterday", "md5chksum": "none", "site": "Ålesund à Tromsø"},
	}
	if strings.HasSuffix(key, "/") {
		input.Body = nil
	}
	for _, option := range options {
		option(input)
	}
	output, err := s.sdk.PutObject(s.t.Context(), input)
	assert.NoError(s.t, err, "key=%q", key)
	return output
}

func withBody(body []byte) func(*s3.PutObjectInput) {
	return func(input *s3.PutObjectInput) { input.Body = bytes.NewReader(body) }
}

func (s *session) replaceTags(key string) {
	_, err := s.sdk.PutObjectTagging(s.t.Context(), &s3.PutObjectTaggingInput{
		Bucket: &s.bucket, Key: &key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("consent"), Value: new("withdrawn")}}},
	})
	require.NoError(s.t, err)
}

func (s *session) listKeys() (keys []string) {
	pages := s3.NewListObjectsV2Paginator(s.sdk, &s3.ListObjectsV2Input{Bucket: &s.bucket, EncodingType: types.EncodingTypeUrl})
	for pages.HasMorePages() {
		page, err := pages.NextPage(s.t.Context())
		require.NoError(s.t, err)
		for _, entry := range page.Contents {
			key, err := url.QueryUnescape(*entry.Key)
			require.NoError(s.t, err)
			keys = append(keys, key)
		}
	}
	return keys
}

// describeBucket returns the content, headers and tags of each object in the named bucket.
func (s *session) describeBucket(bucket string) map[string]map[string]string {
	reader := *s
	reader.bucket = bucket
	descriptions := map[string]map[string]string{}
	for _, key := range reader.listKeys() {
		head, err := s.sdk.HeadObject(s.t.Context(), &s3.HeadObjectInput{Bucket: &bucket, Key: &key})
		require.NoError(s.t, err)
		descriptions[key] = reader.describeObject(key)
		descriptions[key]["other headers"] = fmt.Sprint(aws.ToStringSlice([]*string{head.ContentEncoding, head.ContentLanguage, head.ExpiresString}))
	}
	return descriptions
}

// interceptOnce returns the URL of a proxy to s that passes the first response for which isSelected holds to intercept.
func (s *session) interceptOnce(isSelected func(*http.Request) bool, intercept func(*http.Response)) string {
	target, err := url.Parse(s.endpoint)
	require.NoError(s.t, err)
	var hasIntercepted atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if isSelected(response.Request) && !hasIntercepted.Swap(true) {
			intercept(response)
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	s.t.Cleanup(func() {
		server.Close()
		assert.True(s.t, hasIntercepted.Load(), "no request was selected")
	})
	return server.URL
}

func matchDownload(key string) func(*http.Request) bool {
	return func(r *http.Request) bool {
		return r.Method == http.MethodGet && r.URL.Path == "/genomes/"+key && r.URL.RawQuery == ""
	}
}

func TestBackupRestoresEveryKeyHeaderAndTag(t *testing.T) {
	t.Parallel()
	skerry, _ := startBothStores(t, "backup")
	keys := append([]string{
		"/a", "a//b", "a/../b", "./a", "p", "p/q", "p/xl.meta", `a\..\b`, " ", ".skerry-backup/manifest.jsonl.gz", strings.Repeat("k", 1024),
	}, portableKeys...)
	for _, key := range keys {
		skerry.putDescribedObject(key)
	}
	skerry.putDescribedObject("content/", withBody([]byte("data")))
	skerry.putDescribedObject("large", withBody(generateData(17<<20)))
	skerry.putDescribedObject("refused metadata", func(input *s3.PutObjectInput) {
		input.Metadata = map[string]string{"notes": strings.Repeat("ø", 1000)}
		input.Tagging = new("site=Troms%C3%B8")
	})
	manyEntries := map[string]string{}
	for index := range 150 {
		manyEntries[fmt.Sprint(index)] = "1"
	}
	_, err := skerry.sdk.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &skerry.bucket, Key: new("unusual headers"), Metadata: manyEntries},
		s3.WithAPIOptions(smithyhttp.SetHeaderValue("Expires", "never")))
	require.NoError(t, err)
	first := skerry.describeBucket("genomes")
	require.Len(t, first, len(keys)+4)
	skerry.runProcedure(backupPage, "Back up")
	firstTime := time.Now().UTC().Format(time.RFC3339Nano)

	skerry.replaceTags("a")
	skerry.putDescribedObject("a.b", func(input *s3.PutObjectInput) { input.Metadata["tier"] = "cold" })
	for _, key := range []string{"p", "/a", "dir/"} {
		skerry.deleteObject(key)
	}
	assert.Contains(t, skerry.runProcedure(backupPage, "Back up"), fmt.Sprintf("2 copied, 3 deleted, %d unchanged", len(first)-5))

	_, err = skerry.runShell("skerry-copy restore backup:genomes skerry:second --time latest; skerry-copy restore backup:genomes skerry:first --time " + firstTime)
	require.NoError(t, err)
	assert.Equal(t, first, skerry.describeBucket("first"))
	assert.Equal(t, skerry.describeBucket("genomes"), skerry.describeBucket("second"))
}

func TestBackupCopiesOneVersionBesideWriters(t *testing.T) {
	t.Parallel()
	const size = 20 << 20
	skerry, backup := startBothStores(t, "backup")
	withoutTags := func(input *s3.PutObjectInput) { input.Tagging = nil }
	skerry.putDescribedObject("sample.bam", withBody(bytes.Repeat([]byte("A"), size)), withoutTags)
	skerry.putDescribedObject("temporary")
	skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{
		// The download breaks in its second part, after an overwrite of the same size.
		"skerry": skerry.interceptOnce(matchDownload("sample.bam"), func(response *http.Response) {
			received, err := io.ReadAll(io.LimitReader(response.Body, 18<<20))
			assert.NoError(t, err)
			assert.NoError(t, response.Body.Close())
			skerry.putDescribedObject("sample.bam", withBody(bytes.Repeat([]byte("B"), size)), withoutTags)
			response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(received), iotest.ErrReader(io.ErrUnexpectedEOF)))
		}),
		// The manifest is read after the source's listing, and before any object.
		"backup": backup.interceptOnce(matchDownload(".skerry-backup/manifest.jsonl.gz"), func(*http.Response) { skerry.deleteObject("temporary") }),
	})
	assert.Contains(t, skerry.runProcedure(backupPage, "Back up"), "1 copied, 1 deleted")
	expected := skerry.describeBucket("genomes")
	skerry.deleteObject("sample.bam")
	skerry.runProcedure(backupPage, "Restore", latestBackup)
	assert.Equal(t, expected, skerry.describeBucket("genomes"))
}

func TestBackupNeedsNoSecondRequestForTheTagsOfAHotKey(t *testing.T) {
	t.Parallel()
	skerry, backup := startBothStores(t, "backup")
	skerry.putDescribedObject("hot")
	expected := skerry.describeObject("hot")
	overwrite := func(*http.Response) {
		skerry.putDescribedObject("hot", withBody([]byte("newer")), func(input *s3.PutObjectInput) { input.Tagging = new("run=8") })
	}
	skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{"skerry": skerry.interceptOnce(matchDownload("hot"), overwrite), "backup": backup.endpoint})
	skerry.runProcedure(backupPage, "Back up")
	assert.Equal(t, expected, backup.describeObject("hot"))
}

func TestBackupFailsForAKeyThatIsNotUTF8(t *testing.T) {
	t.Parallel()
	skerry, backup := startBothStores(t, "backup")
	skerry.putInParts("donn---es", "content")
	skerry.putInParts("valid", "content")
	isListing := func(r *http.Request) bool { return r.URL.Query().Has("list-type") }
	// Only an earlier release could store such a key.
	insertLatin1Key := func(response *http.Response) {
		response.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(skerry.readBody(response.Body), []byte("donn---es"), []byte("donn%E9es"))))
	}
	skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{"skerry": skerry.interceptOnce(isListing, insertLatin1Key), "backup": backup.endpoint})
	_, err := skerry.tryProcedure(backupPage, "Back up")
	require.ErrorContains(t, err, "'donn%E9es' is not UTF-8")
	assert.Contains(t, backup.listKeys(), "valid")
}

func TestVersionLostFromBackupFailsRestoreAndIsCopiedAgain(t *testing.T) {
	t.Parallel()
	skerry, backup := startBothStores(t, "backup")
	skerry.putInParts("lost", "content")
	skerry.runProcedure(backupPage, "Back up")
	deleteVersion := func(key string) {
		head, err := backup.sdk.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &backup.bucket, Key: &key})
		require.NoError(t, err)
		_, err = backup.sdk.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &backup.bucket, Key: &key, VersionId: head.VersionId})
		require.NoError(t, err)
	}
	deleteVersion("lost")
	_, err := skerry.tryProcedure(backupPage, "Restore", latestBackup)
	require.ErrorContains(t, err, "'lost': backup:genomes no longer has version")
	_, err = skerry.tryProcedure(backupPage, "Restore", "RESTORE_TIME=2001-01-01T00:00:00Z")
	require.ErrorContains(t, err, "has no object")
	assert.Contains(t, skerry.runProcedure(backupPage, "Back up"), "1 copied")

	for range 2 {
		deleteVersion(".skerry-backup/manifest.jsonl.gz")
	}
	_, err = skerry.tryProcedure(backupPage, "Restore", latestBackup)
	require.ErrorContains(t, err, "has no manifest")
}

func TestBackupByRcloneIsRestoredAndContinued(t *testing.T) {
	t.Parallel()
	skerry, backup := startBothStores(t, "backup")
	skerry.requireClient("rclone", "version")
	for name, endpoint := range map[string]string{"skerry": skerry.endpoint, "backup": backup.endpoint} {
		skerry.runClient("rclone", "config", "create", name, "s3", "provider=Other", "env_auth=true", "endpoint="+endpoint)
	}
	// These are the commands in the manual of commit 071869f.
	runRcloneBackup := func() (endTime string) {
		_, err := skerry.runShell(`unset RCLONE_S3_ENDPOINT
			rclone backend versioning backup:genomes Enabled
			rclone copy --metadata --no-check-dest --use-server-modtime --max-age off skerry:genomes backup:genomes
			rclone sync --metadata --size-only skerry:genomes backup:genomes`)
		require.NoError(t, err)
		return time.Now().UTC().Format(time.RFC3339Nano)
	}
	skerry.putInParts("deleted", "first")
	skerry.putInParts(unusualKey, "first")
	firstTime := runRcloneBackup()
	skerry.deleteObject("deleted")
	skerry.putInParts(unusualKey, "second")
	secondTime := runRcloneBackup()
	skerry.deleteObject(unusualKey)
	skerry.putInParts("added", "third")
	assert.Contains(t, skerry.runProcedure(backupPage, "Back up"), "1 copied, 1 deleted")

	skerry.runProcedure(backupPage, "Restore", "RESTORE_TIME="+secondTime)
	assert.Equal(t, map[string]string{unusualKey: "second", "added": "third"}, skerry.readBucket())
	skerry.runProcedure(backupPage, "Restore", "RESTORE_TIME="+firstTime)
	assert.Equal(t, map[string]string{"deleted": "first", unusualKey: "first", "added": "third"}, skerry.readBucket())
}

func TestMigrationFollowsEveryChangeAfterTheVerification(t *testing.T) {
	t.Parallel()
	skerry, minio := startBothStores(t, "minio")
	skerry.runClient("mc", "version", "enable", "minio/genomes")
	for _, key := range portableKeys {
		minio.putDescribedObject(key)
	}
	minio.putDescribedObject("large", withBody(generateData(17<<20)))
	undone := minio.putDescribedObject("a", withBody([]byte("b")))
	skerry.runProcedure(migrationPage, "Copy")
	assert.Contains(t, skerry.runProcedure(migrationPage, "Verify"), fmt.Sprintf("Objects: %d equal\n", len(portableKeys)+1))

	minio.deleteObject("users/Jose\u0301/b")
	minio.replaceTags("a.b")
	_, err := minio.sdk.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &minio.bucket, Key: new("a"), VersionId: undone.VersionId})
	require.NoError(t, err)
	skerry.deleteObject("dir/file")
	skerry.replaceTags("dir.txt")
	skerry.listMinIODisks()
	assert.Contains(t, skerry.runProcedure(migrationPage, "Switch"), fmt.Sprintf("4 copied, 1 deleted, %d unchanged", len(portableKeys)-4))
	require.Equal(t, minio.describeBucket("genomes"), skerry.describeBucket("genomes"))

	skerry.putDescribedObject("written after the switch")
	skerry.putDescribedObject("a", withBody([]byte("newer")))
	expected := skerry.describeBucket("genomes")
	for heading, message := range map[string]string{"Copy": "pass --overwrite", "Switch": "has no migration"} {
		_, err := skerry.tryProcedure(migrationPage, heading)
		assert.ErrorContains(t, err, message)
	}
	assert.Equal(t, expected, skerry.describeBucket("genomes"))
}

func TestMigrationOfAMetadataNameThatIsNoXMLName(t *testing.T) {
	t.Parallel()
	skerry, minio := startBothStores(t, "minio")
	minio.putDescribedObject("plain")
	minio.putDescribedObject("annotated", func(input *s3.PutObjectInput) { input.Metadata["gc%"] = "41" })
	skerry.runProcedure(migrationPage, "Copy")
	assert.Contains(t, skerry.runProcedure(migrationPage, "Verify"), "Objects: 2 equal\n")
	minio.replaceTags("plain")
	skerry.listMinIODisks()
	skerry.runProcedure(migrationPage, "Switch")
	require.Equal(t, minio.describeBucket("genomes"), skerry.describeBucket("genomes"))
}

func TestMigrationCopiesEveryPageAndNoticesWriters(t *testing.T) {
	t.Parallel()
	skerry, minio := startBothStores(t, "minio")
	var uploads errgroup.Group
	uploads.SetLimit(8)
	for index := range 1010 {
		uploads.Go(func() error {
			_, err := minio.sdk.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &minio.bucket, Key: new(fmt.Sprint("a\x1b+", index))})
			return err
		})
	}
	require.NoError(t, uploads.Wait())
	skerry.runProcedure(migrationPage, "Copy")
	skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{
		"skerry": skerry.endpoint,
		"minio":  minio.interceptOnce(matchDownload("a\x1b+999"), func(*http.Response) { minio.replaceTags("a\x1b+0") }),
	})
	skerry.listMinIODisks()
	_, err := skerry.tryProcedure(migrationPage, "Switch")
	require.ErrorContains(t, err, "changed during the switch")
	assert.Equal(t, minio.listKeys(), skerry.listKeys()[2:], "the first keys are the migration's marker and token")
}

func TestSwitchFailsForKeysThatTheDestinationChanges(t *testing.T) {
	t.Parallel()
	skerry, _ := startBothStores(t, "minio")
	for _, key := range []string{"/a", "p", "p/q"} {
		skerry.putInParts(key, "content")
	}
	_, err := skerry.runShell("skerry-copy copy skerry:genomes minio:genomes")
	require.NoError(t, err)
	for _, key := range []string{"/a", "p/q"} {
		skerry.listMinIODisks()
		_, err := skerry.runShell("skerry-copy switch skerry:genomes minio:genomes --inventory genomes.*.keys")
		require.ErrorContains(t, err, "'"+key+"'")
		skerry.deleteObject(key)
	}
}

func TestMigrationOfKeysThatMinIODoesNotList(t *testing.T) {
	t.Parallel()
	skerry, minio := startBothStores(t, "minio")
	skerry.runClient("mc", "version", "enable", "minio/genomes")
	expected := map[string]string{"p": "old", "p.txt": "old", "p/q": "old", "p/r/s": "old", "pq/r": "old", "deleted/child": "old"}
	for key, content := range expected {
		minio.putInParts(key, content)
	}
	minio.putInParts("deleted", "old")
	minio.deleteObject("deleted") // The delete marker still hides its child.
	skerry.runProcedure(migrationPage, "Copy")
	skerry.runProcedure(migrationPage, "Verify")
	skerry.listMinIODisks()
	skerry.runProcedure(migrationPage, "Switch")
	assert.Equal(t, expected, skerry.readBucket())
}

func TestSwitchFromMinIORequiresACompleteInventory(t *testing.T) {
	t.Parallel()
	skerry, minio := startBothStores(t, "minio")
	for _, key := range []string{"a", "b", "b/c"} {
		minio.putInParts(key, "content")
	}
	skerry.runProcedure(migrationPage, "Copy")
	const command = "skerry-copy switch minio:genomes skerry:genomes --workers 1"
	for inventory, message := range map[string]string{
		`genomes/a\0`:             "lacks 'b'",
		`genomes/a\0genomes/b\0g`: "is truncated",
		`other/a\0`:               "expected genomes/KEY",
	} {
		_, err := skerry.runShell("printf '" + inventory + "' > first; " + command + " --inventory first")
		require.ErrorContains(t, err, message, "inventory=%s", inventory)
	}
	_, err := skerry.runShell(command)
	require.ErrorContains(t, err, "pass --inventory")

	isBucketListing := func(r *http.Request) bool { return r.URL.Query().Has("fetch-owner") }
	skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{
		"skerry": skerry.endpoint, "minio": minio.interceptOnce(isBucketListing, func(response *http.Response) { response.Header.Set("Server", "nginx") }),
	})
	_, err = skerry.runShell(command)
	require.ErrorContains(t, err, "pass --inventory", "behind a proxy")
	_, err = skerry.runShell(`printf 'genomes/a\0genomes/b/c\0' > first; printf 'genomes/a\0genomes/b\0' > second; ` + command + " --inventory first second")
	require.NoError(t, err)
	assert.Equal(t, []string{"a", "b", "b/c"}, skerry.listKeys())
}

func TestBackupKeepsTheManifestOfAnOverlappingRun(t *testing.T) {
	t.Parallel()
	skerry, backup := startBothStores(t, "backup")
	skerry.putInParts("sample", "old")
	runLaterBackup := func(*http.Response) {
		skerry.putInParts("sample", "new")
		_, err := skerry.tryProcedure(backupPage, "Back up")
		assert.NoError(t, err)
	}
	skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{
		"skerry": skerry.interceptOnce(matchDownload("sample"), runLaterBackup), "backup": backup.endpoint,
	})
	_, err := skerry.tryProcedure(backupPage, "Back up")
	require.ErrorContains(t, err, "another backup")
	skerry.deleteObject("sample")
	skerry.runProcedure(backupPage, "Restore", latestBackup)
	assert.Equal(t, map[string]string{"sample": "new"}, skerry.readBucket())
}

func TestKilledBackupContinuesFromItsCheckpoint(t *testing.T) {
	for content, expectedOutput := range map[string]string{"old": "Objects: 1 copied, 1 unchanged\n", "new": "Objects: 2 copied\n"} {
		t.Run(content, func(t *testing.T) {
			t.Parallel()
			skerry, backup := startBothStores(t, "backup")
			skerry.putInParts("first", "old")
			skerry.putInParts("second", "old")
			hasCheckpoint := func() bool {
				return slices.ContainsFunc(backup.listKeys(), func(key string) bool { return strings.HasPrefix(key, ".skerry-backup/checkpoints/") })
			}
			killAfterCheckpoint := func(*http.Response) {
				assert.Eventually(t, hasCheckpoint, 2*time.Minute, 100*time.Millisecond)
				_, err := skerry.runShell(`kill -KILL -- "-$(cat process-group)"`)
				assert.NoError(t, err)
			}
			skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{
				"skerry": skerry.interceptOnce(matchDownload("second"), killAfterCheckpoint), "backup": backup.endpoint,
			})
			_, err := skerry.runShell("set -m; (echo $BASHPID > process-group; skerry-copy backup skerry:genomes backup:genomes --workers 1) & wait $!")
			require.Error(t, err)
			if content == "new" {
				skerry.putInParts("first", content)
			}

			assert.Contains(t, skerry.runProcedure(backupPage, "Back up"), expectedOutput)
			assert.False(t, hasCheckpoint())
			skerry.deleteObject("first")
			skerry.runProcedure(backupPage, "Restore", latestBackup)
			assert.Equal(t, map[string]string{"first": content, "second": "old"}, skerry.readBucket())
		})
	}
}

func TestBackupRetriesAListing(t *testing.T) {
	t.Parallel()
	skerry, backup := startBothStores(t, "backup")
	skerry.putInParts("sample", "content")
	isListing := func(r *http.Request) bool { return r.URL.Query().Has("list-type") }
	// botocore itself does not retry this status.
	failListing := func(response *http.Response) {
		assert.NoError(t, response.Body.Close())
		response.StatusCode, response.Header = http.StatusInsufficientStorage, http.Header{}
		response.Body = io.NopCloser(strings.NewReader("<Error><Code>InsufficientStorage</Code></Error>"))
	}
	skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{"skerry": skerry.interceptOnce(isListing, failListing), "backup": backup.endpoint})
	assert.Contains(t, skerry.runProcedure(backupPage, "Back up"), "1 copied")
}

func TestSwitchNoticesAKeyThatItsDeletionReveals(t *testing.T) {
	t.Parallel()
	skerry, minio := startBothStores(t, "minio")
	minio.putInParts("p", "deleted")
	minio.putInParts("p/q", "deleted")
	_, err := skerry.runShell("skerry-copy copy --overwrite skerry:genomes minio:genomes")
	require.NoError(t, err)
	skerry.listMinIODisks()
	const switchCommand = "skerry-copy switch skerry:genomes minio:genomes --inventory "
	_, err = skerry.runShell("grep -zv p/q genomes.*.keys > incomplete; " + switchCommand + "incomplete")
	require.ErrorContains(t, err, "now lists 'p/q'")
	_, err = skerry.runShell(switchCommand + "genomes.*.keys")
	require.NoError(t, err)
	assert.Empty(t, minio.listKeys())
}

func TestSwitchAcceptsNormalizedHeaders(t *testing.T) {
	t.Parallel()
	skerry, minio := startBothStores(t, "minio")
	minio.putDescribedObject("sample", func(input *s3.PutObjectInput) {
		input.ContentEncoding, input.CacheControl = new("gzip, aws-chunked"), new("")
	})
	skerry.runProcedure(migrationPage, "Copy")
	skerry.listMinIODisks()
	assert.Contains(t, skerry.runProcedure(migrationPage, "Switch"), "All objects are equal.")
}

func TestSwitchToMinIODeletesAKeyThatItDoesNotList(t *testing.T) {
	t.Parallel()
	skerry, minio := startBothStores(t, "minio")
	skerry.putInParts("p", "kept")
	minio.putInParts("p", "kept")
	minio.putInParts("p/q", "deleted")
	const switchCommand = "skerry-copy switch skerry:genomes minio:genomes"
	_, err := skerry.runShell("skerry-copy copy --overwrite skerry:genomes minio:genomes; " + switchCommand)
	require.ErrorContains(t, err, "pass --inventory")
	skerry.listMinIODisks()
	_, err = skerry.runShell(switchCommand + " --inventory genomes.*.keys")
	require.NoError(t, err)
	minio.deleteObject("p")
	assert.Empty(t, minio.listKeys())
}

func TestBackupDeletesARenamedObjectThatNoManifestHas(t *testing.T) {
	t.Parallel()
	skerry, backup := startBothStores(t, "backup")
	skerry.putInParts("kept//sample", "content")
	skerry.runProcedure(backupPage, "Back up")
	expected := backup.listKeys()
	backup.putInParts(".skerry-backup/objects/"+strings.Repeat("0", 64), "copied by an interrupted run")
	skerry.runProcedure(backupPage, "Back up")
	assert.Equal(t, expected, backup.listKeys())
}

func TestSwitchToMinIORequiresACurrentInventory(t *testing.T) {
	const copyCommand = "skerry-copy copy --workers 1 skerry:genomes minio:genomes"
	const switchCommand = "skerry-copy switch --workers 1 skerry:genomes minio:genomes --inventory genomes.*.keys"
	for name, testCase := range map[string]struct{ command, expectedError string }{
		"empty":                {copyCommand + `; truncate -s 0 genomes.*.keys`, "lacks the token"},
		"before a copy":        {copyCommand, "lacks the token"},
		"before a switch":      {"! " + switchCommand, "lacks the token"},
		"without a listed key": {`sed -zi '\,^genomes/p$,d' genomes.*.keys`, "lacks 'p'"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			skerry, minio := startBothStores(t, "minio")
			skerry.putInParts("p", "kept")
			_, err := skerry.runShell(copyCommand)
			require.NoError(t, err)
			skerry.listMinIODisks()
			skerry.putInParts("p/q", "deleted")
			_, err = skerry.runShell(testCase.command)
			require.NoError(t, err)
			skerry.deleteObject("p/q")

			_, err = skerry.runShell(switchCommand)
			require.ErrorContains(t, err, testCase.expectedError)
			skerry.listMinIODisks()
			_, err = skerry.runShell(switchCommand)
			require.NoError(t, err)
			minio.deleteObject("p")
			assert.Empty(t, minio.listKeys())
		})
	}
}

func TestBackupDeletesAnUnlistedKeyOfAKilledRun(t *testing.T) {
	t.Parallel()
	skerry, backup := startBothStores(t, "backup")
	skerry.putInParts("p", "kept")
	skerry.runProcedure(backupPage, "Back up")
	skerry.putInParts("p/q", "deleted")
	isUpload := func(r *http.Request) bool { return r.Method == http.MethodPut && r.URL.Path == "/genomes/p/q" }
	killBackup := func(*http.Response) {
		_, err := skerry.runShell(`kill -KILL -- "-$(cat process-group)"`)
		assert.NoError(t, err)
	}
	skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{"skerry": skerry.endpoint, "backup": backup.interceptOnce(isUpload, killBackup)})
	_, err := skerry.runShell("set -m; (echo $BASHPID > process-group; skerry-copy backup skerry:genomes backup:genomes --workers 1) & wait $!")
	require.Error(t, err)
	skerry.deleteObject("p/q")

	skerry.runProcedure(backupPage, "Back up")
	_, err = backup.sdk.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &backup.bucket, Key: new("p/q")})
	require.ErrorAs(t, err, new(*types.NotFound))
}

func TestBackupKeepsARenamedObjectOfTheNextRun(t *testing.T) {
	t.Parallel()
	skerry, backup := startBothStores(t, "backup")
	isManifestUpload := func(r *http.Request) bool {
		return r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/manifest.jsonl.gz")
	}
	runNextBackup := func(*http.Response) {
		skerry.putInParts("new//sample", "content")
		_, err := skerry.tryProcedure(backupPage, "Back up")
		assert.NoError(t, err)
	}
	skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{
		"skerry": skerry.endpoint, "backup": backup.interceptOnce(isManifestUpload, runNextBackup),
	})
	skerry.runProcedure(backupPage, "Back up")
	assert.Contains(t, skerry.runProcedure(backupPage, "Back up"), "Objects: 1 unchanged\n")
}

func TestMigrationOfAKeyThatEndsInMinIOsDirectorySuffix(t *testing.T) {
	t.Parallel()
	skerry, minio := startBothStores(t, "minio")
	minio.putInParts("u/__XLDIR__", "content")
	skerry.runProcedure(migrationPage, "Copy")
	skerry.listMinIODisks()
	skerry.runProcedure(migrationPage, "Switch")
	assert.Equal(t, map[string]string{"u/__XLDIR__": "content"}, skerry.readBucket())
}

func TestSwitchToVersionedMinIOEndsAfterTheDeletionOfHidingVersions(t *testing.T) {
	t.Parallel()
	skerry, minio := startBothStores(t, "minio")
	skerry.runClient("mc", "version", "enable", "minio/genomes")
	minio.putInParts("p", "deleted")
	skerry.putInParts("p/q", "content")
	_, err := skerry.runShell("skerry-copy copy --overwrite skerry:genomes minio:genomes")
	require.NoError(t, err)
	const switchCommand = "skerry-copy switch skerry:genomes minio:genomes --inventory genomes.*.keys"
	skerry.listMinIODisks()
	_, err = skerry.runShell(switchCommand)
	require.ErrorContains(t, err, "any version or delete marker")

	skerry.runClient("mc", "rm", "--versions", "--force", "minio/genomes/p")
	skerry.listMinIODisks()
	_, err = skerry.runShell(switchCommand)
	require.NoError(t, err)
	assert.Equal(t, []string{"p/q"}, minio.listKeys())
}
