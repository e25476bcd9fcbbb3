package healing

import (
	"bytes"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/maintenance/heal"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/teststore"
)

// corruptFirstLogOccurrence flips a byte of the first occurrence of text in the log of a stopped server.
func (f *fixture) corruptFirstLogOccurrence(index int, text string) {
	fs := f.cluster.FS(index)
	for _, segment := range f.listFiles(index, "log") {
		content, err := teststore.ReadPlaintext(fs, testnode.DiskPath(0), f.cluster.Config.ListEncryptionKeys(), segment.path)
		require.NoError(f, err)
		if offset := bytes.Index(content, []byte(text)); offset >= 0 && strings.HasSuffix(segment.path, ".log") {
			require.NoError(f, faultfs.FlipByte(fs, segment.path, int64(offset)))
			return
		}
	}
	f.Fatalf("no segment contains text=%q", text)
}

func TestDamagedLogHeaderAfterPurgeKeepsOtherRecords(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		for index := range 50 {
			f.putObject(strconv.Itoa(index), inlineSize)
		}
		f.deleteObject("0")
		time.Sleep(2 * time.Second)
		purgedCount, err := f.cluster.Nodes[0].Replicas.Purge(f.Context(), 0, func(revisioned.Record) bool { return true })
		require.NoError(f, err)
		require.Equal(f, 1, purgedCount)
		f.putObject("after-purge", inlineSize)
		time.Sleep(time.Second)

		f.cluster.Crash(damagedServer)
		f.corruptFirstLogOccurrence(damagedServer, "after-purge")
		f.cluster.Restart(damagedServer)
		f.cluster.WaitUntilHealthy()
		require.EqualValues(f, 1, f.cluster.Nodes[damagedServer].Replicas.Status(0).RepairedCount)
		f.requireFullRedundancy()
	})
}

func TestDamagedHeaderOfLoggedExtentIsRepaired(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putObject("key", loggedExtentSize)
		f.cluster.WaitUntilHealthy()
		store := f.getStore(damagedServer)
		damaged := store.Log.FindSegment(0)
		f.corruptFirstLogOccurrence(damagedServer, string(f.listExtents(damagedServer)[0].ID[:]))
		f.runSweep(damagedServer, heal.SweepRequest{})
		f.waitUntil(time.Minute, "the segment is deleted", func() bool { return store.Log.FindSegment(0).Start > damaged.Start })
		f.requireFullRedundancy()
	})
}
