// Package healing tests rebuilds, sweeps, space reclamation and disk faults on
// whole servers: in virtual time with in-memory disks, and as real processes.
package healing

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/extent"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/multipart"
	"skerry/internal/object/s3error"
	"skerry/internal/server"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

const (
	bucket = "genomes"
	// Object sizes whose shards are stored with the record, in the log and in files.
	inlineSize       = 10_000
	loggedExtentSize = object.MaxInlineBytes + 1
	fileExtentSize   = 4 << 20
	// longLayoutPartCount makes a layout too long for the record's header.
	longLayoutPartCount = 8
	// Server 0 is the gateway of all requests. With one disk per server there is
	// one set, and positions equal server indexes.
	damagedServer = 3
)

// model generates object contents and remembers the acknowledged ones.
type model struct {
	random   *rand.ChaCha8
	expected map[string][]byte // nil for a deleted key
}

func newModel() *model { return &model{rand.NewChaCha8([32]byte{1}), map[string][]byte{}} }

func (m *model) generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = m.random.Read(data) // ChaCha8.Read never fails.
	return data
}

// fixture is a simulated cluster and the objects that it has acknowledged.
type fixture struct {
	*testing.T
	*model
	cluster *testnode.Cluster
	faults  map[int]*faultfs.FS // by server; replaced at each start
}

func runSimulation(t *testing.T, options testnode.Options, test func(*fixture)) {
	runInSubprocess(t, func() { runInVirtualTime(t, options, test) })
}

func runInVirtualTime(t *testing.T, options testnode.Options, test func(*fixture)) {
	virtualtime.Test(t, func(t *testing.T) {
		f := &fixture{T: t, faults: map[int]*faultfs.FS{}, model: newModel()}
		configure := options.Configure
		options.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelError}))
		options.Configure = func(node *server.NodeOptions) {
			f.faults[node.Self] = faultfs.New(node.Store.FS)
			if node.Store.FS = f.faults[node.Self]; configure != nil {
				configure(node)
			}
		}
		f.cluster = testnode.Start(t, options)
		require.NoError(t, f.cluster.Nodes[0].Buckets.CreateBucket(t.Context(), bucket))
		test(f)
	})
}

func (f *fixture) getGateway() *object.Store { return f.cluster.Nodes[0].Objects }

func newBody(data []byte) object.Body {
	return object.Body{Reader: bytes.NewReader(data), Size: int64(len(data))}
}

func (f *fixture) tryPutObject(key string, size int) error {
	data := f.generateData(size)
	_, err := f.getGateway().PutObject(f.Context(), object.PutRequest{Bucket: bucket, Key: key, Body: newBody(data)})
	if err == nil {
		f.expected[key] = data
	}
	return err
}

func (f *fixture) putObject(key string, size int) {
	require.NoError(f, f.tryPutObject(key, size), "key=%q", key)
}

func (f *fixture) deleteObject(key string) {
	require.NoError(f, f.getGateway().DeleteObject(f.Context(), bucket, key, object.Condition{}))
	f.expected[key] = nil
}

// openUpload is a multipart upload with all of its parts.
type openUpload struct {
	multipart.CompleteRequest
	data []byte
}

func (f *fixture) uploadParts(key string, partCount int) (upload openUpload) {
	created, err := f.cluster.Nodes[0].Uploads.CreateUpload(f.Context(), multipart.CreateUploadRequest{Bucket: bucket, Key: key})
	require.NoError(f, err)
	upload.UploadRef, upload.data = created.UploadRef, f.generateData((partCount-1)*codec.MinPartBytes+loggedExtentSize)
	for data := range slices.Chunk(upload.data, codec.MinPartBytes) {
		part, err := f.cluster.Nodes[0].Uploads.PutPart(f.Context(), upload.UploadRef, len(upload.Parts)+1, newBody(data))
		require.NoError(f, err)
		upload.Parts = append(upload.Parts, multipart.CompletedPart{Number: part.Number, ETag: part.ETag})
	}
	return upload
}

func (f *fixture) completeUpload(upload openUpload) {
	_, err := f.cluster.Nodes[0].Uploads.CompleteUpload(f.Context(), upload.CompleteRequest)
	require.NoError(f, err)
	f.expected[upload.Key] = upload.data
}

// putAllSizes writes one object of each storage format, and one tombstone.
func (f *fixture) putAllSizes(prefix string) {
	for _, size := range []int{0, 1, inlineSize, object.MaxInlineBytes, loggedExtentSize, fileExtentSize} {
		f.putObject(fmt.Sprint(prefix, "/", size), size)
	}
	f.completeUpload(f.uploadParts(prefix+"/multipart", 2))
	f.putObject(prefix+"/deleted", loggedExtentSize)
	f.deleteObject(prefix + "/deleted")
}

func (f *fixture) readObject(key string) ([]byte, error) {
	found, err := f.getGateway().GetObject(f.Context(), object.GetRequest{Bucket: bucket, Key: key})
	if err != nil {
		return nil, err
	}
	var body bytes.Buffer
	err = found.WriteBody(f.Context(), &body)
	return body.Bytes(), err
}

func (f *fixture) readLayout(key string) []extent.Extent {
	recordKey := f.getGateway().LocateObject(bucket, key)
	value, err := f.cluster.Nodes[0].Records.Get(f.Context(), recordKey, true)
	require.NoError(f, err)
	extents, err := codec.ListExtents(recordKey.Name, value)
	require.NoError(f, err)
	return extents
}

func (f *fixture) requireExpectedObjects() {
	f.Helper()
	for _, key := range slices.Sorted(maps.Keys(f.expected)) {
		actual, err := f.readObject(key)
		if f.expected[key] == nil {
			require.ErrorIs(f, err, s3error.ErrNoSuchKey, "key=%q", key)
			continue
		}
		require.NoError(f, err, "key=%q", key)
		require.True(f, bytes.Equal(f.expected[key], actual), "key=%q has the wrong content", key)
	}
}

// listDamagedShards verifies every shard of every object on every disk.
func (f *fixture) listDamagedShards() (damaged []string) {
	for key, data := range f.expected {
		if data == nil {
			continue
		}
		location, err := f.cluster.Nodes[0].Admin.LocateObject(f.Context(), admin.LocateRequest{Bucket: bucket, Key: key, Verify: true})
		require.NoError(f, err)
		require.Empty(f, location.ExtentsError)
		for position, stored := range location.Disks {
			states := []admin.ShardState{stored.State}
			for _, located := range location.Extents {
				states = append(states, located.Shards[position])
			}
			if slices.ContainsFunc(states, func(state admin.ShardState) bool { return state != admin.ShardIntact }) {
				damaged = append(damaged, fmt.Sprintf("key=%q position=%d states=%v", key, position, states))
			}
		}
	}
	return damaged
}

// requireFullRedundancy checks the first report of the state healthy: every shard
// must be intact, and every object must survive a power cut in which the last
// ParityCount servers are destroyed. The power cut also empties all caches.
func (f *fixture) requireFullRedundancy() {
	f.Helper()
	f.cluster.WaitUntilHealthy()
	require.Empty(f, f.listDamagedShards())
	f.destroyLastServers()
	f.requireExpectedObjects()
}

func (f *fixture) destroyLastServers() {
	for index := range f.cluster.Nodes {
		f.cluster.Crash(index)
	}
	survivorCount := f.cluster.Topology.Geometry.WriteQuorum()
	for index := range survivorCount {
		f.cluster.Restart(index)
	}
	f.waitForVotingDisks(survivorCount * len(f.cluster.Topology.Servers[0].Disks))
}

func (f *fixture) waitForVotingDisks(expectedCount int) {
	f.cluster.WaitForStatus(func(status *health.ClusterStatus) bool {
		votingCount := 0
		for member := range status.AllDisks() {
			if member.Voting {
				votingCount++
			}
		}
		return votingCount == expectedCount
	})
}

func (f *fixture) getHealStatus(index int) heal.Status {
	return f.cluster.Nodes[index].Healer.Status(0)
}

func (f *fixture) getStore(index int) *disk.Store { return f.cluster.Nodes[index].Replicas.Store(0) }

func (f *fixture) waitUntil(timeout time.Duration, description string, isReached func() bool) {
	f.Helper()
	for deadline := time.Now().Add(timeout); !isReached(); time.Sleep(50 * time.Millisecond) {
		require.True(f, time.Now().Before(deadline), "timeout=%v waiting until %s", timeout, description)
	}
}

func (f *fixture) runSweep(index int, request heal.SweepRequest) {
	f.waitUntil(time.Minute, "the sweep starts", func() bool {
		startedCount, err := f.cluster.Nodes[index].Healer.StartSweep(request)
		require.NoError(f, err)
		return startedCount > 0
	})
	f.waitUntil(time.Minute, "the sweep ends", func() bool { return f.getHealStatus(index).Sweep.PendingRequests == 0 })
}

func (f *fixture) listExtents(index int) []disk.ExtentInfo {
	infos, err := f.getStore(index).ScanExtents(disk.ExtentID{}, math.MaxInt)
	require.NoError(f, err)
	return infos
}

// hasExtentCount reports whether every running server holds expectedCount extent shards.
func (f *fixture) hasExtentCount(expectedCount int) bool {
	for index, node := range f.cluster.Nodes {
		if node != nil && len(f.listExtents(index)) != expectedCount {
			return false
		}
	}
	return true
}

type storedFile struct {
	path string
	size int64
}

// listFiles returns the files below a directory of a server's first disk.
func (f *fixture) listFiles(index int, directory string) []storedFile {
	files := listFilesBelow(f.cluster.FS(index), testnode.DiskPath(0)+"/"+directory)
	slices.SortFunc(files, func(a, b storedFile) int { return cmp.Compare(a.path, b.path) })
	return files
}

// listFilesBelow skips the files that a running server deletes concurrently.
func listFilesBelow(fs vfs.FS, directory string) (files []storedFile) {
	names, _ := fs.List(directory)
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		if info, err := fs.Stat(path); err == nil && info.IsDir() {
			files = append(files, listFilesBelow(fs, path)...)
		} else if err == nil {
			files = append(files, storedFile{path, info.Size()})
		}
	}
	return files
}

// corruptFiles inverts the middle byte of each file.
func (f *fixture) corruptFiles(index int, files []storedFile) {
	require.NotEmpty(f, files)
	for _, file := range files {
		if file.size > 0 {
			require.NoError(f, faultfs.FlipByte(f.cluster.FS(index), file.path, file.size/2))
		}
	}
}

func (f *fixture) removeFiles(index int, files []storedFile) {
	require.NotEmpty(f, files)
	for _, file := range files {
		require.NoError(f, f.cluster.FS(index).Remove(file.path))
	}
}
