package compatibility_test

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/format"
	"skerry/internal/storage/volume"
	"skerry/test/cluster"
)

var migratedVersions = []format.Versions{{Disk: format.OldestWritable, Cluster: format.OldestWritable}}

func listDistinctVersions(t *testing.T, c *cluster.Cluster) (distinct []format.Versions) {
	for _, server := range c.ListServers() {
		versions, err := volume.ReadVersions(vfs.Default, c.DiskPath(server, 0))
		require.NoError(t, err)
		if !slices.Contains(distinct, versions) {
			distinct = append(distinct, versions)
		}
	}
	return distinct
}

func describeDisks(t *testing.T, c *cluster.Cluster, servers ...int) (descriptions []map[string]string) {
	for _, server := range servers {
		descriptions = append(descriptions, describeFiles(t, c.DiskPath(server, 0)))
	}
	return descriptions
}

// requireStartRefused starts servers together, so that they can reach each other.
func requireStartRefused(t *testing.T, c *cluster.Cluster, servers ...int) {
	expected := describeDisks(t, c, servers...)
	c.Start(servers...)
	for _, server := range servers {
		require.Equal(t, 1, c.WaitForExit(server))
		require.Contains(t, readLog(t, c, server), "run `skerry upgrade migrate` on each host")
	}
	require.Equal(t, expected, describeDisks(t, c, servers...))
}

// unmountDisk leaves nothing at the path of server's disk until mount is called.
func unmountDisk(t *testing.T, c *cluster.Cluster, server int) (mount func()) {
	path := c.DiskPath(server, 0)
	require.NoError(t, os.Rename(path, path+"-unmounted"))
	return func() { require.NoError(t, os.Rename(path+"-unmounted", path)) }
}

func TestServersRefuseAnOlderClusterUntilItIsMigrated(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"586ee3e", "format2", "071869f", "encrypted/071869f"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := extractCluster(t, filepath.Join("testdata", name+archiveSuffix))
			requireStartRefused(t, c, c.ListServers()...)

			expected := describeDisks(t, c, c.ListServers()...)
			requireRefusal(t, c, "not confirmed", "upgrade", "migrate")
			runningServer, err := net.Listen("tcp", loadConfig(t, c).Servers[5].PeerAddress)
			require.NoError(t, err)
			requireRefusal(t, c, "stop these servers first: server5;", "upgrade", "migrate", "--yes")
			require.NoError(t, runningServer.Close())
			require.Equal(t, expected, describeDisks(t, c, c.ListServers()...))

			require.Equal(t, serverCount, strings.Count(runCommand(t, c, "upgrade", "migrate", "--yes"), "Migrated "))
			require.Equal(t, migratedVersions, listDistinctVersions(t, c))
			expected = describeDisks(t, c, c.ListServers()...)
			runCommand(t, c, "upgrade", "migrate")
			require.Equal(t, expected, describeDisks(t, c, c.ListServers()...), "a repetition changes nothing")
		})
	}
}

// Package volume tests a power loss at each call of one disk's migration.
func TestDisksThatMissedTheMigrationAreRaised(t *testing.T) {
	t.Parallel()
	c := extractCluster(t, firstReleaseArchive)
	mounts := []func(){unmountDisk(t, c, 3), unmountDisk(t, c, 4), unmountDisk(t, c, 5)}
	runCommand(t, c, "upgrade", "migrate", "--yes")
	mounts[0]()
	require.Equal(t, 1, strings.Count(runCommand(t, c, "upgrade", "migrate", "--yes"), "Migrated "), "the migration resumes")

	// Server 4 starts with an older disk, and that of server 5 returns later. Only their peers know the version.
	mounts[1]()
	c.Start(0, 1, 2, 3, 5, 6, 7)
	c.WaitUntil(time.Minute, func() error {
		_, err := c.RunCommand("upgrade", "--config", c.ConfigFile)
		return err
	})
	c.Start(4)
	mounts[2]()
	c.WaitUntilReady()
	c.WaitForState("healthy", time.Minute)
	require.Equal(t, migratedVersions, listDistinctVersions(t, c))
	verifyHealedDisks(t, c, allBuckets)
	verifyAndModifyContents(t, c, allBuckets)
}

func TestDiskThatIsFormattedBeforeTheMigrationDoesNotReplaceIt(t *testing.T) {
	t.Parallel()
	c := extractCluster(t, firstReleaseArchive)
	c.WipeDisk(offlineServer, 0)
	runCommand(t, c, "disk", "format", "--name", "server7")
	c.Start(offlineServer)
	requireStartRefused(t, c, c.ListServers()[:offlineServer]...)
	c.Stop(offlineServer)

	runCommand(t, c, "upgrade", "migrate", "--yes")
	startAllServers(c)
	verifyHealedDisks(t, c, allBuckets)
}

func TestMigrationRefusesWhileAnAbsentDiskPreventsTheConfirmationOfEncryption(t *testing.T) {
	t.Parallel()
	c := cluster.Initialize(t, cluster.Options{DisksPerServer: 2})
	editConfig(t, c, fmt.Sprint("initial_format_version: ", format.Newest), "initial_format_version: 3")
	for _, server := range c.ListServers() {
		c.WipeDisk(server, 0)
		c.WipeDisk(server, 1)
		runCommand(t, c, "disk", "format", "--name", fmt.Sprint("server", server))
	}
	editConfig(t, c, "disks: ['server3/", "flash: flash3, disks: ['server3/")
	mount := unmountDisk(t, c, 3)
	requireRefusal(t, c, "mount or replace "+c.DiskPath(3, 0), "upgrade", "migrate", "--yes")
	mount()
	require.Equal(t, []format.Versions{{Disk: format.Version4, Cluster: format.Version3}}, listDistinctVersions(t, c))
	runCommand(t, c, "upgrade", "migrate", "--yes")
	require.Equal(t, migratedVersions, listDistinctVersions(t, c))
}

func TestMigratedClusterCountsUsageAndConfirmsEncryption(t *testing.T) {
	t.Parallel()
	c := restoreCluster(t, firstReleaseArchive)
	startAllServers(c)
	expectedBytes := 0
	for _, object := range liveObjects {
		expectedBytes += object.size
	}
	c.WaitUntil(time.Minute, func() error {
		_, err := c.RunCommand("bucket", "usage", "--config", c.ConfigFile)
		return err
	})
	var report admin.UsageReport
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, c, "bucket", "usage", "--json")), &report))
	require.Len(t, report.Buckets, len(allBuckets))
	for _, usage := range report.Buckets {
		require.EqualValues(t, len(liveObjects), usage.ObjectCount)
		require.EqualValues(t, expectedBytes, usage.ObjectBytes)
	}

	c = restoreCluster(t, filepath.Join(encryptedDirectory, "format2"+archiveSuffix))
	startAllServers(c)
	b := openBucket(t, c, indexedBucket)
	_, err := b.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: b.name, Key: new("new"), ServerSideEncryption: types.ServerSideEncryptionAes256})
	require.NoError(t, err)
}
