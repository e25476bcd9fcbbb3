package compatibility_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

// The archives in encryptedDirectory contain the values below, so these must not change.
const (
	encryptedDirectory = "testdata/encrypted"
	quotaBytes         = "123456789"
	listingPolicy      = `{"Version": "2012-10-17", "Statement": [
		{"Effect": "Allow", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::` + indexedBucket + `"}]}`
)

var (
	// The first object is written before a clean shutdown, and the second before a crash.
	encryptedObjects = []objectSpec{
		{key: "extent", size: 131_073, contentType: "application/json"},
		{key: "inline", size: 4099, contentType: "text/plain"},
	}
	corsRules      = []types.CORSRule{{AllowedOrigins: []string{"https://igv.example.org"}, AllowedMethods: []string{"GET"}}}
	lifecycleRules = []types.LifecycleRule{{
		ID: new("scratch"), Status: types.ExpirationStatusEnabled,
		Filter: &types.LifecycleRuleFilter{Prefix: new("scratch/")}, Expiration: &types.LifecycleExpiration{Days: new(int32(14))},
	}}
)

func TestCreateEncryptedArchive(t *testing.T) {
	path := chooseArchivePath(t, encryptedDirectory)
	c := cluster.New(t, cluster.Options{ServerCount: serverCount})
	b := openBucket(t, c, indexedBucket)
	_, err := b.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: b.name})
	require.NoError(t, err)
	_, err = b.client.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{
		Bucket: b.name, CORSConfiguration: &types.CORSConfiguration{CORSRules: corsRules},
	})
	require.NoError(t, err)
	_, err = b.client.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: b.name, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: lifecycleRules},
	})
	require.NoError(t, err)
	runCommand(t, c, "bucket", "quota", indexedBucket, quotaBytes+"B")
	policyPath := filepath.Join(t.TempDir(), "policy.json")
	require.NoError(t, os.WriteFile(policyPath, []byte(listingPolicy), 0o600))
	createStoredKey(t, c, "--policy", policyPath)
	b.putObject(encryptedObjects[0])
	// From format version 3, the files of the next start then have a second data key.
	runCommand(t, c, "secret", "rotate", "encryption-key")
	c.Stop(c.ListServers()...)

	startAllServers(c)
	b.putObject(encryptedObjects[1])
	c.Kill(c.ListServers()...)
	removeLogs(t, c)
	writeArchive(t, path, c.Directory)
}

func TestOpenEncryptedArchives(t *testing.T) {
	t.Parallel()
	for _, path := range listArchives(t, encryptedDirectory) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			c := restoreCluster(t, path)
			startAllServers(c)
			b := openBucket(t, c, indexedBucket)
			for _, object := range encryptedObjects {
				b.verifyObject(object)
			}
			cors, err := b.client.GetBucketCors(t.Context(), &s3.GetBucketCorsInput{Bucket: b.name})
			require.NoError(t, err)
			require.Equal(t, corsRules, cors.CORSRules)
			lifecycle, err := b.client.GetBucketLifecycleConfiguration(t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: b.name})
			require.NoError(t, err)
			require.Equal(t, lifecycleRules, lifecycle.Rules)
			require.Contains(t, runCommand(t, c, "bucket", "usage", "--json"), quotaBytes)
			verifyStoredKey(t, c)
		})
	}
}
