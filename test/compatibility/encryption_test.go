package compatibility_test

import (
	"bytes"
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

// findPlaintext returns the extensions of the files in a stopped cluster that reveal a name, a
// metadata value or a part of a body from writeContents, or the encryption key.
func findPlaintext(t *testing.T, c *cluster.Cluster) (extensions []string) {
	patterns := [][]byte{[]byte(indexedBucket), []byte("extent/file"), []byte(attributeName)}
	patterns = append(patterns, loadConfig(t, c).ListEncryptionKeys()...)
	for _, object := range liveObjects[1:] {
		patterns = append(patterns, object.generateData()[:32])
	}
	for _, server := range c.ListServers() {
		require.NoError(t, filepath.WalkDir(c.DiskPath(server, 0), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			if slices.ContainsFunc(patterns, func(pattern []byte) bool { return bytes.Contains(content, pattern) }) {
				extensions = append(extensions, filepath.Ext(path))
			}
			return err
		}))
	}
	return extensions
}

func TestConversionToEncryptedDisks(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Environment: []string{"SKERRY_ENCRYPTION=false"}})
	b := openBucket(t, c, indexedBucket)
	b.writeContents()
	c.Stop(c.ListServers()...)
	require.Subset(t, findPlaintext(t, c), []string{".log", ".sst", ".container"})
	startAllServers(c)
	l := startLoad(t, c, createKey(t, c, "read-write"), "")
	putEncrypted := func() error {
		_, err := b.client.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: new(loadBucket), Key: new("encrypted"), ServerSideEncryption: types.ServerSideEncryptionAes256,
		})
		return err
	}

	runCommand(t, c, "secret", "rotate", "encryption-key")
	l.restartServers(c.ListServers()...)
	require.ErrorContains(t, putEncrypted(), "NotImplemented")
	for _, server := range c.ListServers() {
		require.Contains(t, runCommand(t, c, "status", "--disks"), "not encrypted")
		c.ReplaceDisk(server, 0)
		runCommand(t, c, "status", "--wait-healthy", "50s")
	}
	require.NotContains(t, runCommand(t, c, "status", "--disks"), "not encrypted")
	editConfig(t, c, "\ncluster_id:", "\nrequire_encryption: true\ncluster_id:")
	l.restartServers(c.ListServers()...)
	require.NoError(t, putEncrypted())
	l.verifyHistory()
	b.verifyContents()
	c.Stop(c.ListServers()...)
	require.Empty(t, findPlaintext(t, c))
}

func TestEncryptionKeyRotation(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	b := openBucket(t, c, indexedBucket)
	b.writeContents()
	l := startLoad(t, c, createKey(t, c, "read-write"), "")
	previous := hex.EncodeToString(loadConfig(t, c).EncryptionKey)

	runCommand(t, c, "secret", "rotate", "encryption-key")
	l.restartServers(0, 1, 2)
	l.restartServer(3, func() {
		requireRefusal(t, c, "may still need the previous encryption key", "secret", "retire", "--stopped", "server3")
	})
	runCommand(t, c, "secret", "retire")
	l.restartServers(c.ListServers()...)
	l.verifyHistory()
	b.verifyContents()
	c.Stop(c.ListServers()...)
	require.Empty(t, findPlaintext(t, c))

	// A wrong key must not look like damage, which a server would repair.
	expected := describeFiles(t, c.DiskPath(0, 0))
	editConfig(t, c, hex.EncodeToString(loadConfig(t, c).EncryptionKey), previous)
	c.Start(0)
	require.Eventually(t, func() bool { return strings.Contains(readLog(t, c, 0), "restore secrets.encryption_key") }, time.Minute, 50*time.Millisecond)
	c.Stop(0)
	require.Equal(t, expected, describeFiles(t, c.DiskPath(0, 0)))
}
