package healing

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/heal"
	"skerry/internal/object"
	"skerry/internal/testutil/testnode"
)

// versionContents has the bytes of each version of each key.
type versionContents map[object.CopySource][]byte

func (f *fixture) enableVersioning() {
	require.NoError(f, f.cluster.Nodes[0].Buckets.SetVersioning(f.Context(), bucket, protocol.VersioningEnabled))
}

// addCurrentVersion notes the version that the fixture has just written to key.
func (v versionContents) addCurrentVersion(f *fixture, key string) {
	listing, err := f.getGateway().ListVersions(f.Context(), object.VersionListRequest{Bucket: bucket, Prefix: key, Limit: 1})
	require.NoError(f, err)
	v[object.CopySource{Key: key, VersionID: listing.Versions[0].VersionID}] = f.expected[key]
}

func (v versionContents) requireAll(f *fixture) {
	f.Helper()
	for version, expected := range v {
		found, err := f.getGateway().GetObject(f.Context(), object.GetRequest{Bucket: bucket, Key: version.Key, VersionID: version.VersionID})
		require.NoError(f, err, "version=%+v", version)
		var body bytes.Buffer
		require.NoError(f, found.WriteBody(f.Context(), &body), "version=%+v", version)
		require.True(f, bytes.Equal(expected, body.Bytes()), "version=%+v has the wrong content", version)
	}
}

func (f *fixture) replaceAllDisks() {
	for index := range f.cluster.Nodes {
		f.cluster.ReplaceDisk(index, 0)
		f.cluster.WaitUntilHealthy()
	}
}

func TestOlderVersionsAreHealedAndCollectedOnlyAfterTheirRemoval(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 4, Heal: heal.Settings{GarbageGrace: time.Second}}, func(f *fixture) {
		versions := versionContents{}
		f.completeUpload(f.uploadParts("key", 2))
		versions.addCurrentVersion(f, "key")
		f.enableVersioning()
		for _, size := range []int{1000, loggedExtentSize, fileExtentSize, 0} {
			f.putObject("key", size)
			versions.addCurrentVersion(f, "key")
		}
		f.completeUpload(f.uploadParts("key", 2))
		versions.addCurrentVersion(f, "key")
		f.deleteObject("key")
		time.Sleep(3 * time.Minute) // The collector scans all extents.
		f.replaceAllDisks()
		f.destroyLastServers()
		versions.requireAll(f)

		f.cluster.Restart(len(f.cluster.Nodes) - 1)
		f.cluster.WaitUntilHealthy()
		for version := range versions {
			_, err := f.getGateway().DeleteVersion(f.Context(), bucket, object.DeleteEntry{Key: version.Key, VersionID: version.VersionID})
			require.NoError(f, err)
		}
		f.waitUntil(90*time.Second, "the extents are collected", func() bool { return f.hasExtentCount(0) })
	})
}

func TestVersionInTheHeadOfACrashedHolderIsHealedAndStoredAsARow(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 4, Heal: heal.Settings{GarbageGrace: time.Second}}, func(f *fixture) {
		versions := versionContents{}
		f.completeUpload(f.uploadParts("key", longLayoutPartCount))
		versions.addCurrentVersion(f, "key")
		f.enableVersioning()
		f.putObject("key", 1000)
		time.Sleep(100 * time.Millisecond) // for the marks
		key := f.getGateway().LocateObject(bucket, "key")
		holder := f.cluster.Nodes[0].Records.FindHolder(key)
		f.cluster.Crash(holder)
		f.cluster.Restart(holder)
		f.cluster.WaitUntilHealthy()
		countEntries := func() int {
			head, err := f.cluster.Nodes[0].Records.GetHead(f.Context(), key)
			require.NoError(f, err)
			return len(head.Head.Entries)
		}
		f.replaceAllDisks()
		require.Equal(f, 1, countEntries())
		versions.requireAll(f)

		time.Sleep(2 * time.Minute)
		for index := range f.cluster.Nodes {
			f.runSweep(index, heal.SweepRequest{})
		}
		require.Zero(f, countEntries())
		versions.requireAll(f)
	})
}

func TestRowOfAFailedCommitIsStoredAgain(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 8}, func(f *fixture) {
		versions := versionContents{}
		f.enableVersioning()
		f.putObject("key", 1000)
		versions.addCurrentVersion(f, "key")
		key := f.getGateway().LocateObject(bucket, "key")
		current, err := f.cluster.Nodes[0].Records.Get(f.Context(), key, true)
		require.NoError(f, err)

		// One disk has stored the row with which a commit would have displaced the version.
		name := recordname.FormatVersion(key.Name, current.Version.ID)
		current.Revision = current.Version.Stamp
		dataShards := f.cluster.Topology.Geometry.InlineDataShards()
		row := (&record.State{Value: current, Exists: true}).Encode(name, dataShards)
		row.Flags |= revisioned.Marked
		_, err = f.getStore(0).Put(name, row, current.Data[:len(current.Data)/dataShards], nil)
		require.NoError(f, err)
		f.cluster.ReplaceDisk(1, 0)
		time.Sleep(time.Minute)

		f.cluster.WaitUntilHealthy()
		for index := range f.cluster.Nodes {
			stored, err := f.getStore(index).Get(name)
			require.NoError(f, err)
			require.Len(f, stored, 1)
			require.Zero(f, stored[0].Flags&revisioned.NoShard, "server=%d", index)
		}
		versions.requireAll(f)
	})
}
