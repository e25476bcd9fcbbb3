// Package compatibility_test checks upgrades and the other rolling procedures on real processes.
// It opens the data directories in testdata, which earlier releases wrote. To add one that the
// current tree writes, or the binary in $SKERRY_TEST_BINARY, run
//
//	go test ./test/compatibility -run TestCreate -archive NAME
package compatibility_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"skerry/internal/maintenance/health"
	"skerry/test/cluster"
)

const (
	serverCount         = 8
	firstReleaseArchive = "testdata/586ee3e" + archiveSuffix
	// indexedBucket is written before a clean shutdown, and tailBucket before a crash.
	indexedBucket = "indexed"
	tailBucket    = "tail"
	// degradedBucket is written without offlineServer. The rebuild of rebuildingServer is unfinished.
	degradedBucket   = "degraded"
	rebuildingServer = serverCount - 2
	offlineServer    = serverCount - 1
	// slowHealing lets interruptRebuild observe the rebuild of a few objects.
	slowHealing = "heal: {max_duty_cycle: 0.01}\n"
	// storedKeyFile holds the output of `skerry key create`.
	storedKeyFile = "stored-key.json"
)

var allBuckets = []string{indexedBucket, tailBucket, degradedBucket}

var archiveName = flag.String("archive", "", "create testdata/`NAME`"+archiveSuffix)

func TestMain(m *testing.M) { cluster.Main(m) }

func TestOpenArchives(t *testing.T) {
	t.Parallel()
	for _, path := range listArchives(t, "testdata") {
		buckets := allBuckets
		if filepath.Base(path) == "v1"+archiveSuffix {
			buckets = buckets[:2] // This archive predates degradedBucket.
		}
		t.Run(filepath.Base(path)+"/all servers", func(t *testing.T) {
			t.Parallel()
			c := restoreCluster(t, path)
			startAllServers(c)
			verifyHealedDisks(t, c, buckets)
			verifyAndModifyContents(t, c, buckets)
		})
		t.Run(filepath.Base(path)+"/one server down", func(t *testing.T) {
			t.Parallel()
			c := restoreCluster(t, path)
			c.Start(c.ListServers()[:offlineServer]...)
			c.WaitUntilReady()
			verifyAndModifyContents(t, c, buckets)
			c.Start(offlineServer)
			c.WaitForState("healthy", time.Minute)
		})
		t.Run(filepath.Base(path)+"/finalized", func(t *testing.T) {
			t.Parallel()
			c := restoreCluster(t, path)
			c.Start(c.ListServers()...)
			c.WaitUntilReady()
			c.WaitUntil(time.Minute, func() error {
				_, err := c.RunCommand("upgrade", "finalize", "--yes", "--config", c.ConfigFile)
				return err
			})
			c.WaitForState("healthy", time.Minute)
			verifyHealedDisks(t, c, buckets)
			// The rebuild stores old data in the new format.
			c.ReplaceDisk(3, 0)
			c.WaitForState("healthy", time.Minute)
			c.Kill(c.ListServers()...)
			startAllServers(c)
			verifyHealedDisks(t, c, buckets)
			createKey(t, c, "monitor")
			verifyAndModifyContents(t, c, buckets)
		})
	}
}

// verifyHealedDisks reads everything without two intact disks, which needs every other disk's shards.
func verifyHealedDisks(t *testing.T, c *cluster.Cluster, buckets []string) {
	c.Stop(1, 2)
	for _, name := range buckets {
		openBucket(t, c, name).verifyContents()
	}
	c.Start(1, 2)
	c.WaitForState("healthy", time.Minute)
}

func listArchives(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*"+archiveSuffix))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func removeLogs(t *testing.T, c *cluster.Cluster) {
	for server := range serverCount {
		require.NoError(t, os.Remove(c.LogPath(server)))
	}
}

// chooseArchivePath skips the test unless -archive is set.
func chooseArchivePath(t *testing.T, directory string) string {
	if *archiveName == "" {
		t.Skip("generator; set -archive to run it")
	}
	path := filepath.Join(directory, *archiveName+archiveSuffix)
	require.NoFileExists(t, path, "an archive is never replaced")
	return path
}

func TestCreateArchive(t *testing.T) {
	path := chooseArchivePath(t, "testdata")
	// Encrypted shards do not compress, so TestCreateEncryptedArchive stores less data.
	c := cluster.New(t, cluster.Options{ServerCount: serverCount, ExtraConfig: slowHealing, Environment: []string{"SKERRY_ENCRYPTION=false"}})
	indexed := openBucket(t, c, indexedBucket)
	indexed.writeContents()
	indexed.putObject(deletedInTailObject)
	createStoredKey(t, c, "--role", "read-only", "--bucket", indexedBucket)
	c.Stop(c.ListServers()...)

	startAllServers(c)
	tailStart := time.Now()
	indexed.deleteObject(deletedInTailObject.key)
	openBucket(t, c, tailBucket).writeContents()
	interruptRebuild(t, c)
	removeLogs(t, c)
	for server := range rebuildingServer {
		catalog, err := os.Stat(filepath.Join(c.DiskPath(server, 0), "log", "catalog"))
		require.NoError(t, err)
		require.Less(t, catalog.ModTime(), tailStart, "a checkpoint of server=%d indexed the log tail; run again", server)
	}
	writeArchive(t, path, c.Directory)
}

// interruptRebuild kills all servers while one disk lacks shards and another has missed writes.
func interruptRebuild(t *testing.T, c *cluster.Cluster) {
	c.Kill(offlineServer)
	openBucket(t, c, degradedBucket).writeContents()
	c.ReplaceDisk(rebuildingServer, 0)
	c.WaitUntil(10*time.Second, func() error {
		var status health.ClusterStatus
		require.NoError(t, json.Unmarshal([]byte(runCommand(t, c, "status", "--json")), &status))
		if disk := status.Servers[rebuildingServer].Disks[0]; !disk.Voting || disk.State != health.DiskHealing {
			return fmt.Errorf("voting=%t, state=%s, expected a voting disk that is healing; run again", disk.Voting, disk.State)
		}
		return nil
	})
	c.Kill(c.ListServers()[:offlineServer]...)
}

func startAllServers(c *cluster.Cluster) {
	c.Start(c.ListServers()...)
	c.WaitUntilReady()
	c.WaitForState("healthy", time.Minute)
}

// restoreCluster is extractCluster followed by the migration, which changes nothing from format version 4 on.
func restoreCluster(t *testing.T, archivePath string) *cluster.Cluster {
	c := extractCluster(t, archivePath)
	runCommand(t, c, "upgrade", "migrate", "--yes")
	return c
}

// extractCluster returns a stopped cluster with the archive's disks and configuration, on free ports.
func extractCluster(t *testing.T, archivePath string) *cluster.Cluster {
	c := cluster.Initialize(t, cluster.Options{ServerCount: serverCount})
	servers := readConfigSections(t, c)["servers"]
	for server := range serverCount {
		c.WipeDisk(server, 0)
	}
	extractArchive(t, archivePath, c.Directory)

	sections := readConfigSections(t, c)
	sections["servers"] = servers
	delete(sections, "heal")
	content, err := yaml.Marshal(sections)
	require.NoError(t, err)
	// With the default, the open uploads would expire a week after the archive was created.
	content = append(content, "heal: {upload_expiry: 876000h}\n"...)
	require.NoError(t, os.WriteFile(c.ConfigFile, content, 0o600))
	var secrets map[string]yaml.Node
	require.NoError(t, new(sections["secrets"]).Decode(&secrets))
	c.AccessKey, c.SecretKey = secrets["access_key"].Value, secrets["secret_key"].Value
	return c
}

func readConfigSections(t *testing.T, c *cluster.Cluster) (sections map[string]yaml.Node) {
	content, err := os.ReadFile(c.ConfigFile)
	require.NoError(t, err)
	require.NoError(t, yaml.Unmarshal(content, &sections))
	return sections
}

func verifyAndModifyContents(t *testing.T, c *cluster.Cluster, buckets []string) {
	verifyStoredKey(t, c)
	for _, name := range buckets {
		b := openBucket(t, c, name)
		b.verifyContents()
		b.modifyContents()
	}
}

func createStoredKey(t *testing.T, c *cluster.Cluster, flags ...string) {
	output := runCommand(t, c, append([]string{"key", "create", "--json"}, flags...)...)
	require.NoError(t, os.WriteFile(filepath.Join(c.Directory, storedKeyFile), []byte(output), 0o600))
}

func verifyStoredKey(t *testing.T, c *cluster.Cluster) {
	content, err := os.ReadFile(filepath.Join(c.Directory, storedKeyFile))
	require.NoError(t, err)
	var key struct {
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	require.NoError(t, json.Unmarshal(content, &key))
	client := c.NewS3Client(0, key.AccessKey, key.SecretKey)

	_, err = client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new(indexedBucket)})
	require.NoError(t, err)
	_, err = client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new(tailBucket)})
	require.ErrorContains(t, err, "AccessDenied", "the key is restricted to one bucket")
	_, err = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(indexedBucket), Key: new("denied")})
	require.ErrorContains(t, err, "AccessDenied", "the key is read-only")
}
