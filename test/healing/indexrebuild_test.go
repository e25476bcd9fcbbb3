package healing

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/teststore"
)

// The rebuilt index has the deleted object, and no disk has its tombstone.
func TestIndexRebuiltFromDamagedLogDoesNotRestorePurgedObject(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		const purgedKey = "purged-object"
		f.putObject("kept", inlineSize)
		f.putObject(purgedKey, inlineSize)
		f.deleteObject(purgedKey)
		time.Sleep(2 * time.Second)
		purgedCount, err := f.cluster.Nodes[0].Replicas.Purge(f.Context(), 0, func(revisioned.Record) bool { return true })
		require.NoError(f, err)
		require.Equal(f, 1, purgedCount)
		time.Sleep(time.Second)

		f.cluster.Crash(damagedServer)
		fs := f.cluster.FS(damagedServer)
		entryCount := 0
		for _, segment := range f.listFiles(damagedServer, "log") {
			content, err := teststore.ReadPlaintext(fs, testnode.DiskPath(0), f.cluster.Config.ListEncryptionKeys(), segment.path)
			require.NoError(f, err)
			for offset := range content {
				if !bytes.HasPrefix(content[offset:], []byte(purgedKey)) {
					continue
				}
				if entryCount > 0 {
					require.NoError(f, faultfs.FlipByte(fs, segment.path, int64(offset)))
				}
				entryCount++
			}
		}
		require.GreaterOrEqual(f, entryCount, 3, "expected a put, a tombstone and a removal")
		require.NoError(f, fs.RemoveAll(testnode.DiskPath(0)+"/index"))
		f.cluster.Restart(damagedServer)
		f.cluster.WaitUntilHealthy()

		for _, node := range f.cluster.Nodes {
			require.NoError(f, node.Disks.ListDisks()[0].Store.Scan("", "", func(key string, _ []revisioned.Record) (string, bool) {
				require.NotContains(f, key, purgedKey)
				return "", true
			}))
		}
		f.requireFullRedundancy()
	})
}
