package object_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/multipart"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/testobject"
)

// expectedVersion has nil data for a delete marker.
type expectedVersion struct {
	id   string
	data []byte
	tags []codec.Pair
}

// versionModel applies each operation to a cluster and to a list of versions for each key, newest first.
type versionModel struct {
	*testobject.Fixture
	random *rand.Rand
	mode   protocol.VersioningMode
	keys   map[string][]expectedVersion
}

func (m *versionModel) addVersion(key, reportedID string, added expectedVersion) {
	if m.mode == protocol.VersioningEnabled {
		require.Len(m, reportedID, 32)
		added.id = reportedID
	} else {
		require.Equal(m, map[bool]string{true: "null"}[m.mode == protocol.VersioningSuspended], reportedID)
		added.id = "null"
		m.removeVersion(key, "null")
	}
	if added.data != nil || m.mode != protocol.VersioningOff {
		m.keys[key] = slices.Insert(m.keys[key], 0, added)
	}
}

func (m *versionModel) removeVersion(key, id string) {
	m.keys[key] = slices.DeleteFunc(m.keys[key], func(v expectedVersion) bool { return v.id == id })
}

func (m *versionModel) runOperation(key string) {
	objects := m.Cluster.Nodes[m.random.IntN(len(m.Cluster.Nodes))].Objects
	versions := m.keys[key]
	var target *expectedVersion
	if len(versions) > 0 {
		target = &versions[m.random.IntN(min(len(versions), 1<<m.random.IntN(4)))]
	}
	switch choice := m.random.IntN(100); {
	case choice < 35:
		data := m.GenerateData([]int{0, 10, 5000, object.MaxInlineBytes, testobject.ExtentSize}[m.random.IntN(5)])
		info, err := objects.PutObject(m.Ctx, object.PutRequest{Bucket: testobject.Bucket, Key: key, Body: testobject.NewBody(data)})
		require.NoError(m, err)
		m.addVersion(key, info.VersionID, expectedVersion{data: data})
	case choice < 40:
		data := m.GenerateData(1000)
		info, err := m.Writer.Uploads.CompleteUpload(m.Ctx, m.UploadParts(multipart.CreateUploadRequest{Bucket: testobject.Bucket, Key: key}, data))
		require.NoError(m, err)
		m.addVersion(key, info.VersionID, expectedVersion{data: data})
	case choice < 50:
		deletion, err := objects.DeleteVersion(m.Ctx, testobject.Bucket, object.DeleteEntry{Key: key})
		require.NoError(m, err)
		require.Equal(m, m.mode != protocol.VersioningOff, deletion.IsDeleteMarker)
		m.addVersion(key, deletion.VersionID, expectedVersion{})
	case choice < 55:
		time.Sleep(2 * time.Second)
		m.Cluster.Nodes[m.random.IntN(len(m.Cluster.Nodes))].Records.ReleaseIdleLocks()
	case target == nil:
	case choice < 80:
		deletion, err := objects.DeleteVersion(m.Ctx, testobject.Bucket, object.DeleteEntry{Key: key, VersionID: target.id})
		require.NoError(m, err)
		require.Equal(m, object.Deletion{VersionID: target.id, IsDeleteMarker: target.data == nil}, deletion)
		m.removeVersion(key, target.id)
	case target.data == nil:
	case choice < 90:
		target.tags = []codec.Pair{{Name: "n", Value: fmt.Sprint(m.random.Int())}}
		require.NoError(m, testobject.GetError(objects.SetVersionTags(m.Ctx, testobject.Bucket, key, target.id, target.tags)))
	default:
		source := object.CopySource{Bucket: testobject.Bucket, Key: key, VersionID: target.id}
		info, err := objects.CopyObject(m.Ctx, object.CopyRequest{Bucket: testobject.Bucket, Key: key, Source: source})
		require.NoError(m, err)
		require.Equal(m, target.id, info.SourceVersionID)
		m.addVersion(key, info.VersionID, *target)
	}
}

func (m *versionModel) checkKey(key string) {
	versions := m.keys[key]
	if len(versions) > 0 && versions[0].data != nil {
		m.RequireContent(key, versions[0].data)
	} else {
		m.RequireAbsent(key)
	}
	for _, version := range versions {
		if version.data == nil {
			require.ErrorIs(m, testobject.GetError(m.Reader.Objects.StatVersion(m.Ctx, testobject.Bucket, key, version.id)), s3error.ErrDeleteMarker)
		} else {
			require.Equal(m, version.tags, m.RequireSelection(object.GetRequest{Key: key, VersionID: version.id}, version.data).Tags)
		}
	}
}

func listAllVersions(f *testobject.Fixture, limit int) (listed []object.VersionSummary) {
	for request := (object.VersionListRequest{Bucket: testobject.Bucket, Limit: limit}); ; {
		listing, err := f.Reader.Objects.ListVersions(f.Ctx, request)
		require.NoError(f, err)
		if listed = append(listed, listing.Versions...); !listing.Truncated {
			return listed
		}
		require.Len(f, listing.Versions, limit)
		request.KeyMarker, request.VersionMarker = listing.NextKeyMarker, listing.NextVersionMarker
	}
}

func (m *versionModel) checkListings() {
	var expected, actual, expectedKeys, actualKeys []string
	for _, key := range slices.Sorted(maps.Keys(m.keys)) {
		for index, version := range m.keys[key] {
			expected = append(expected, fmt.Sprint(key, version.id, index == 0, version.data == nil, len(version.data)))
			if index == 0 && version.data != nil {
				expectedKeys = append(expectedKeys, key)
			}
		}
	}
	for _, version := range listAllVersions(m.Fixture, 1+m.random.IntN(8)) {
		actual = append(actual, fmt.Sprint(version.Key, version.VersionID, version.IsLatest, version.IsDeleteMarker, version.Size))
	}
	require.Equal(m, expected, actual)
	listing, err := m.Reader.Objects.ListObjects(m.Ctx, object.ListRequest{Bucket: testobject.Bucket, Limit: codec.MaxPageEntries})
	require.NoError(m, err)
	for _, summary := range listing.Objects {
		actualKeys = append(actualKeys, summary.Key)
	}
	require.Equal(m, expectedKeys, actualKeys)
}

// removeAllVersions also requires that no row remains, and that the bucket can be deleted at once.
func removeAllVersions(f *testobject.Fixture) {
	var entries []object.DeleteEntry
	for _, version := range listAllVersions(f, codec.MaxPageEntries) {
		entries = append(entries, object.DeleteEntry{Key: version.Key, VersionID: version.VersionID})
	}
	if len(entries) > 0 {
		require.ErrorIs(f, f.Writer.Buckets.DeleteBucket(f.Ctx, testobject.Bucket), s3error.ErrBucketNotEmpty)
	}
	for page := range slices.Chunk(entries, codec.MaxPageEntries) {
		results, err := f.Writer.Objects.DeleteObjects(f.Ctx, testobject.Bucket, page, runImmediately)
		require.NoError(f, err)
		require.Equal(f, make([]error, len(page)), results)
	}
	require.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, testobject.Bucket))
	require.Empty(f, f.ScanRecords(recordname.KindVersion))
	require.Empty(f, f.ScanRecords(recordname.KindDataReference))
}

func TestRandomOperationsAgreeWithAListOfVersions(t *testing.T) {
	keys := []string{"a", "a\x00", "a/b", "b"}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			testobject.Run(t, func(f *testobject.Fixture) {
				m := &versionModel{Fixture: f, random: rand.New(rand.NewPCG(seed, 0)), keys: map[string][]expectedVersion{}}
				for step := range 200 {
					if step%20 == 19 {
						m.mode = []protocol.VersioningMode{protocol.VersioningEnabled, protocol.VersioningEnabled, protocol.VersioningSuspended}[m.random.IntN(3)]
						require.NoError(f, f.Reader.Buckets.SetVersioning(f.Ctx, testobject.Bucket, m.mode))
					}
					key := keys[m.random.IntN(len(keys))]
					if m.runOperation(key); step%3 == 0 {
						m.checkKey(key)
						m.checkListings()
					}
				}
				removeAllVersions(f)
				require.NoError(f, f.Writer.Buckets.CreateBucket(f.Ctx, testobject.Bucket))
				m.mode, m.keys = protocol.VersioningOff, map[string][]expectedVersion{}
				for range 20 {
					m.runOperation(keys[m.random.IntN(len(keys))])
					m.checkListings()
				}
			})
		})
	}
}

func TestEveryConcurrentWriteOfAKeyIsAVersion(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		require.NoError(t, f.Reader.Buckets.SetVersioning(f.Ctx, testobject.Bucket, protocol.VersioningEnabled))
		const writerCount, writeCount = 300, 5
		var mutex sync.Mutex
		var group sync.WaitGroup
		written := map[string][]byte{}
		for writer := range writerCount {
			data := f.GenerateData([]int{100, 4000, object.MaxInlineBytes}[min(writer%16/7, 2)])
			group.Go(func() {
				previousID := ""
				for range writeCount {
					request := object.PutRequest{Bucket: testobject.Bucket, Key: "manifest", Body: testobject.NewBody(data)}
					info, err := f.Cluster.Nodes[writer%len(f.Cluster.Nodes)].Objects.PutObject(f.Ctx, request)
					if err != nil || info.VersionID <= previousID {
						t.Errorf("versionID=%q follows %q, error=%v", info.VersionID, previousID, err)
					}
					previousID = info.VersionID
					mutex.Lock()
					written[info.VersionID] = data
					mutex.Unlock()
				}
			})
		}
		group.Wait()
		require.Len(t, written, writerCount*writeCount)
		listed := listAllVersions(f, codec.MaxPageEntries)
		require.Len(t, listed, len(written))
		for _, version := range listed {
			f.RequireSelection(object.GetRequest{Key: "manifest", VersionID: version.VersionID}, written[version.VersionID])
		}
		removeAllVersions(f)
	})
}

func runImmediately(ctx context.Context, _, _ int, step func(context.Context) error) error {
	return step(ctx)
}
