package operations_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/prerequisite"
	"skerry/test/cluster"
)

var sizesByKey = map[string]int{"empty": 0, "run 1/é+manifest.json": 3000, "run 1/sample.bam": 6 << 20}

// startMinIO starts a MinIO server that has the fixture's root key and bucket.
func (f *fixture) startMinIO() *s3.Client {
	address := fmt.Sprintf("127.0.0.1:%d", cluster.ReservePorts(f.t, 1))
	command := exec.CommandContext(f.t.Context(), "minio", "server", "--quiet", "--address", address, filepath.Join(f.Directory, "minio-data"))
	command.Env = []string{
		"HOME=" + f.t.TempDir(), "MINIO_ROOT_USER=" + f.AccessKey, "MINIO_ROOT_PASSWORD=" + f.SecretKey,
		"MINIO_CI_CD=1", "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off",
	}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
	client := s3.New(f.sdk.Options(), func(options *s3.Options) { options.BaseEndpoint = new("http://" + address) })
	f.WaitUntil(stateTimeout, func() error {
		_, err := client.CreateBucket(f.t.Context(), &s3.CreateBucketInput{Bucket: new(bucket)})
		return err
	})
	return client
}

// defineRemotes returns shell code that defines skerry-copy with the profiles skerry and otherName.
func (f *fixture) defineRemotes(otherName string, other *s3.Client) (script string) {
	prerequisite.RequireClient(f.t, "boto3", exec.CommandContext(f.t.Context(), "python3", "-c", "import boto3").Run())
	return f.DefineCopyScript(map[string]string{"skerry": f.Endpoints[0], otherName: *other.Options().BaseEndpoint})
}

func (f *fixture) putObjects(client *s3.Client) {
	for key, size := range sizesByKey {
		require.NoError(f.t, putObject(f.t.Context(), client, key, size))
	}
}

func (f *fixture) deleteObject(client *s3.Client, key string) {
	_, err := client.DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key})
	require.NoError(f.t, err)
}

func (f *fixture) countObjects(client *s3.Client, prefix string) int {
	listing, err := client.ListObjectsV2(f.t.Context(), &s3.ListObjectsV2Input{Bucket: new(bucket), Prefix: &prefix})
	require.NoError(f.t, err)
	return len(listing.Contents)
}

func (f *fixture) requireObjects() {
	assert.Equal(f.t, len(sizesByKey), f.countObjects(f.sdk, ""))
	for key, size := range sizesByKey {
		head, err := f.sdk.HeadObject(f.t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: &key})
		require.NoError(f.t, err, key)
		assert.EqualValues(f.t, size, *head.ContentLength, key)
		assert.Equal(f.t, "application/x-bam", *head.ContentType, key)
		assert.Equal(f.t, "42", head.Metadata["sample"], key)
	}
}

func TestMigrationPage(t *testing.T) {
	requirePrograms(t, "minio")
	f := newFixture(t, cluster.New(t, cluster.Options{}))
	defer f.startLoad()()
	minio := f.startMinIO()
	remotes := f.defineRemotes("minio", minio)
	require.NoError(t, putObject(t.Context(), minio, "deleted", 10))
	require.NoError(t, putObject(t.Context(), minio, "empty", 10))
	f.RunProcedure(cluster.Procedure{Page: "docs/migration.md", Heading: "Copy", Prelude: remotes})
	assert.Equal(t, 2, f.countObjects(f.sdk, "")-f.countObjects(f.sdk, ".skerry-migration/"))

	f.deleteObject(minio, "deleted")
	f.putObjects(minio)
	f.RunProcedure(cluster.Procedure{Page: "docs/migration.md", Heading: "List MinIO's disks", Prelude: "cd minio-data"})
	f.RunProcedure(cluster.Procedure{Page: "docs/migration.md", Heading: "Switch", Prelude: remotes})
	f.requireObjects()
}

func TestBackupPage(t *testing.T) {
	requirePrograms(t, "minio")
	f := newFixture(t, cluster.New(t, cluster.Options{}))
	defer f.startLoad()()
	backup := f.startMinIO()
	backUp := cluster.Procedure{Page: "docs/backup.md", Heading: "Back up", Prelude: f.defineRemotes("backup", backup)}
	f.putObjects(f.sdk)
	require.NoError(t, putObject(t.Context(), f.sdk, "deleted", 10))
	f.RunProcedure(backUp)
	f.deleteObject(f.sdk, "deleted")
	f.RunProcedure(backUp)
	assert.Zero(t, f.countObjects(backup, "deleted"))
	history, err := backup.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: new(bucket), Prefix: new("deleted")})
	require.NoError(t, err)
	assert.Len(t, history.Versions, 1)

	for key := range sizesByKey {
		f.deleteObject(f.sdk, key)
	}
	_, err = f.sdk.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: new(bucket)})
	require.NoError(t, err)
	f.RunProcedure(cluster.Procedure{Page: backUp.Page, Heading: "Restore", Prelude: backUp.Prelude + "RESTORE_TIME=latest"})
	f.requireObjects()
}
