package pack_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/heal"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/multipart"
	"skerry/internal/object/pack"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

const bucket, memberSize = testobject.Bucket, 200_001

// collectionTime covers the search, the age limit, the proof and the grace period of garbage collection.
const collectionTime = 30 * time.Second

type fixture struct{ *testobject.Fixture }

// runWithCluster has one set of 3+1, in which only the test creates and removes packs.
func runWithCluster(t *testing.T, test func(fixture)) {
	testobject.RunWithOptions(t, testnode.Options{ServerCount: 4, Heal: heal.Settings{GarbageGrace: time.Second}}, func(f *testobject.Fixture) {
		// An audit would remove the test's packs. The first has ended by now, and the next is a day later.
		time.Sleep(5 * time.Second)
		test(fixture{f})
	})
}

func runUnthrottled(work func()) { work() }

func (f fixture) describeMember(key, versionID string) codec.PackMember {
	return codec.NewPackMember(recordname.FormatObject(bucket, key), f.ReadStored(key, versionID))
}

func (f fixture) putMember(key string, size int) ([]byte, codec.PackMember) {
	data := f.GenerateData(size)
	f.PutObject(key, data)
	return data, f.describeMember(key, "")
}

func (f fixture) newRequest(members ...codec.PackMember) pack.CreateRequest {
	return pack.CreateRequest{
		Ref: recordname.PackRef{DataID: extent.NewDataID()}, DataShards: f.Cluster.Topology.Geometry.WriteQuorum(), Members: members, Throttle: runUnthrottled,
	}
}

func (f fixture) readPack(ref recordname.PackRef) (*pack.Pack, error) {
	return f.Writer.Packs.Read(f.Ctx, codec.LocatePack(ref))
}

func (f fixture) createPack(members ...codec.PackMember) *pack.Pack {
	request := f.newRequest(members...)
	result, err := f.Writer.Packs.Create(f.Ctx, request)
	require.NoError(f, err)
	require.NoError(f, result.MemberErr)
	require.Equal(f, len(members), result.SwappedCount)
	created, err := f.readPack(request.Ref)
	require.NoError(f, err)
	return created
}

// createPackWithPause calls beforeSwaps once the pack's record is committed.
func (f fixture) createPackWithPause(beforeSwaps func(*pack.Pack), members ...codec.PackMember) pack.CreateResult {
	request, isCalled := f.newRequest(members...), false
	request.Throttle = func(work func()) {
		if created, err := f.readPack(request.Ref); err == nil && !isCalled {
			isCalled = true
			beforeSwaps(created)
		}
		work()
	}
	result, err := f.Writer.Packs.Create(f.Ctx, request)
	require.NoError(f, err)
	require.True(f, isCalled)
	return result
}

func (f fixture) removePack(p *pack.Pack) {
	require.NoError(f, f.Cluster.Nodes[0].Packs.Remove(f.Ctx, p, runUnthrottled))
	require.ErrorIs(f, testobject.GetError(f.readPack(p.PackRef)), record.ErrNotFound)
}

func (f fixture) requireExtentsAfterCollection(objectCount, packCount int) {
	f.Helper()
	time.Sleep(collectionTime)
	counts := f.CountExtents()
	require.Equal(f, []int{objectCount, packCount, 0}, []int{counts[recordname.KindObject], counts[recordname.KindPack], counts[recordname.KindPart]})
}

func TestClientsSeeNoChange(t *testing.T) {
	runWithCluster(t, func(f fixture) {
		// The shards exceed one unit, so the write interleaves them.
		contents, infos := map[string][]byte{}, map[string]codec.Info{}
		var members []codec.PackMember
		for index, size := range []int{1<<20 + 100_003, 1<<20 + 90_000, 700_000, 140_000} {
			key := fmt.Sprint("key", index)
			contents[key], _ = f.putMember(key, size)
		}
		contents["multipart"] = f.GenerateData(300_000)
		completion := f.UploadParts(multipart.CreateUploadRequest{Key: "multipart", Algorithm: codec.ChecksumSHA256}, contents["multipart"])
		require.NoError(f, f.BindCompletion(f.Writer, completion)())
		for key := range contents {
			require.NoError(f, f.Writer.Objects.SetObjectTags(f.Ctx, bucket, key, []codec.Pair{{Name: "tag", Value: key}}))
			infos[key], members = f.ReadStored(key, "").Info, append(members, f.describeMember(key, ""))
		}
		created := f.createPack(members...)
		require.Greater(f, created.Extent.ShardSize(), extent.DefaultUnitSize)
		f.requireExtentsAfterCollection(0, 1)

		requireAll := func() {
			for key, data := range contents {
				require.Equal(f, infos[key], f.RequireContent(key, data).Info)
				f.RequireSelection(object.GetRequest{Key: key, PartNumber: 1}, data)
				f.RequireSelection(object.GetRequest{Key: key, Range: &object.Range{First: 7, Last: -1}}, data[7:])
				f.RequireSelection(object.GetRequest{Key: key, Range: &object.Range{First: -1, Last: 9}}, data[len(data)-9:])
				f.RequireSelection(object.GetRequest{Key: key, Range: &object.Range{First: 70_000, Last: 9 << 20}}, data[70_000:])
			}
		}
		requireAll()
		for index := range 3 {
			f.Cluster.Network.Pause(f.Cluster.Address(index))
			requireAll()
			f.Cluster.Network.Resume(f.Cluster.Address(index))
			f.Cluster.WaitUntilHealthy()
		}
		f.Cluster.ReplaceDisk(0, 0)
		f.Cluster.WaitUntilHealthy()
		f.Cluster.Stop(1)
		requireAll()
	})
}

func TestPopularMembersOfOnePackKeepTheirOwnBytes(t *testing.T) {
	runWithCluster(t, func(f fixture) {
		firstData, first := f.putMember("first", memberSize)
		secondData, second := f.putMember("second", memberSize)
		f.createPack(first, second)
		for range 30 {
			f.RequireContent("first", firstData)
			f.RequireContent("second", secondData)
		}
	})
}

func TestSwapLosesToWritesAndOutlastsTags(t *testing.T) {
	runWithCluster(t, func(f fixture) {
		_, overwritten := f.putMember("overwritten", memberSize)
		_, deleted := f.putMember("deleted", memberSize)
		taggedData, tagged := f.putMember("tagged", memberSize)
		newData, tags := f.GenerateData(memberSize), []codec.Pair{{Name: "stage", Value: "final"}}
		result := f.createPackWithPause(func(*pack.Pack) {
			f.PutObject("overwritten", newData)
			require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, bucket, "deleted", object.Condition{}))
			require.NoError(f, f.Writer.Objects.SetObjectTags(f.Ctx, bucket, "tagged", tags))
		}, overwritten, deleted, tagged)
		require.Equal(f, pack.CreateResult{SwappedCount: 1, SwappedBytes: memberSize}, result)
		f.requireExtentsAfterCollection(1, 1)
		f.RequireContent("overwritten", newData)
		f.RequireAbsent("deleted")
		require.Equal(f, tags, f.RequireContent("tagged", taggedData).Tags)
	})
}

func TestSwapIntoARemovedPackFails(t *testing.T) {
	runWithCluster(t, func(f fixture) {
		data, member := f.putMember("key", memberSize)
		result := f.createPackWithPause(f.removePack, member)
		require.ErrorIs(f, result.MemberErr, pack.ErrClosed)
		f.requireExtentsAfterCollection(1, 0)
		f.RequireContent("key", data)
	})
}

func TestSwapIntoAClosedPackFails(t *testing.T) {
	runWithCluster(t, func(f fixture) {
		_, member := f.putMember("key", memberSize)
		result := f.createPackWithPause(func(p *pack.Pack) { require.NoError(f, f.Writer.Packs.Close(f.Ctx, p)) }, member)
		require.ErrorIs(f, result.MemberErr, pack.ErrClosed)
	})
}

func TestRemovalFencesASwapThatFoundThePackOpen(t *testing.T) {
	runWithCluster(t, func(f fixture) {
		data, member := f.putMember("key", memberSize)
		f.createPackWithPause(func(p *pack.Pack) {
			isOpen := true
			packed := codec.PackRange{Pack: p.Extent, Length: memberSize}
			isSwapped, err := f.Writer.References.SwapMember(f.Ctx, member, *f.ReadStored("key", ""), packed, func(context.Context) error {
				if !isOpen {
					return pack.ErrClosed
				}
				isOpen = false
				f.removePack(p)
				return nil
			})
			require.False(f, isSwapped)
			require.ErrorIs(f, err, pack.ErrClosed)
		}, member)
		f.requireExtentsAfterCollection(1, 0)
		f.RequireContent("key", data)
	})
}

func TestRemovalUnpacksLiveMembers(t *testing.T) {
	runWithCluster(t, func(f fixture) {
		data, member := f.putMember("key", memberSize)
		created := f.createPack(member)
		require.NoError(f, f.Writer.Objects.SetObjectTags(f.Ctx, bucket, "key", []codec.Pair{{Name: "a", Value: "b"}}))
		stored := f.ReadStored("key", "")
		require.True(f, created.IsReferencedBy(stored))
		f.removePack(created)
		f.requireExtentsAfterCollection(1, 0)
		require.Equal(f, stored.Info, f.RequireContent("key", data).Info)
	})
}

func TestPackOfADeletedBucketIsRemoved(t *testing.T) {
	runWithCluster(t, func(f fixture) {
		_, member := f.putMember("key", memberSize)
		created := f.createPack(member)
		require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, bucket, "key", object.Condition{}))
		require.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, bucket))
		f.removePack(created)
		f.requireExtentsAfterCollection(0, 0)
	})
}

func TestEveryVersionSurvivesPackingAndRemoval(t *testing.T) {
	runWithCluster(t, func(f fixture) {
		nullData, nullMember := f.putMember("key", memberSize)
		firstPack := f.createPack(nullMember)
		require.NoError(f, f.Writer.Buckets.SetVersioning(f.Ctx, bucket, protocol.VersioningEnabled))
		contents := map[string][]byte{record.NullVersionText: nullData}
		var members []codec.PackMember
		for range 3 {
			data, member := f.putMember("key", memberSize)
			contents[recordname.FormatVersionID(member.VersionID)], members = data, append(members, member)
		}
		secondPack := f.createPack(members...)
		f.requireExtentsAfterCollection(0, 2)
		expected, err := f.Reader.Objects.ListVersions(f.Ctx, object.VersionListRequest{Bucket: bucket, Limit: 10})
		require.NoError(f, err)
		require.Len(f, expected.Versions, len(contents))

		// The removal of the current version promotes a packed one.
		currentID := recordname.FormatVersionID(members[2].VersionID)
		require.NoError(f, testobject.GetError(f.Writer.Objects.DeleteVersion(f.Ctx, bucket, object.DeleteEntry{Key: "key", VersionID: currentID})))
		delete(contents, currentID)
		dead, err := f.Writer.Packs.SelectDeadMembers(f.Ctx, secondPack, members, runUnthrottled)
		require.NoError(f, err)
		require.Equal(f, members[2:], dead)
		// Neither manifest lists these versions.
		restored, err := f.Writer.Objects.RestoreVersion(f.Ctx, bucket, "key", record.NullVersionText, record.VersionID{})
		require.NoError(f, err)
		contents[restored.VersionID] = nullData
		require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, bucket, "key", object.Condition{}))

		f.removePack(firstPack)
		f.removePack(secondPack)
		f.requireExtentsAfterCollection(len(contents), 0)
		for versionID, data := range contents {
			f.RequireSelection(object.GetRequest{Key: "key", VersionID: versionID}, data)
		}
		for _, version := range expected.Versions[1:] {
			require.Equal(f, version.ModTime, f.ReadStored("key", version.Version.FormatID()).ModTime)
		}
	})
}

func TestCopyOntoAPackedSourceGetsItsOwnExtent(t *testing.T) {
	runWithCluster(t, func(f fixture) {
		data, member := f.putMember("key", memberSize)
		f.createPack(member)
		for _, key := range []string{"other", "key"} {
			request := object.CopyRequest{Bucket: bucket, Key: key, Source: object.CopySource{Bucket: bucket, Key: "key"}, ReplaceMetadata: true}
			require.NoError(f, testobject.GetError(f.Writer.Objects.CopyObject(f.Ctx, request)))
			require.Nil(f, f.ReadStored(key, "").FindPackRange())
			require.Equal(f, testobject.ComputeETag(data), f.RequireContent(key, data).ETag)
		}
	})
}

func TestNoPackIsWrittenWithoutEveryDisk(t *testing.T) {
	runWithCluster(t, func(f fixture) {
		data, member := f.putMember("key", 4*memberSize)
		f.Cluster.Stop(0)
		_, err := f.Writer.Packs.Create(f.Ctx, f.newRequest(member))
		require.ErrorIs(f, err, extent.ErrUnavailable)
		require.Nil(f, f.ReadStored("key", "").FindPackRange())
		f.RequireContent("key", data)
	})
}

func TestNoPackIsWrittenBeforeTheUpgradeIsFinalized(t *testing.T) {
	testobject.RunWithOptions(t, testnode.Options{ServerCount: 4, FormatVersion: format.Version4}, func(base *testobject.Fixture) {
		f := fixture{base}
		_, member := f.putMember("key", memberSize)
		_, err := f.Writer.Packs.Create(f.Ctx, f.newRequest(member))
		require.ErrorIs(f, err, format.ErrNotFinalized)
	})
}

func TestQuarantinedPackGetsNoMember(t *testing.T) {
	runWithCluster(t, func(f fixture) {
		data, member := f.putMember("key", 4*memberSize)
		request := f.newRequest(member)
		request.Throttle = func(work func()) {
			work()
			var ids []disk.ExtentID
			require.NoError(f, f.Writer.Replicas.Store(0).ScanExtentParents(request.Ref.FormatName(), func(parent string, id disk.ExtentID) bool {
				if parent == request.Ref.FormatName() {
					ids = append(ids, id)
				}
				return false
			}))
			require.NoError(f, testobject.GetError(f.Writer.Extents.Quarantine(f.Ctx, 0, ids)))
		}
		_, err := f.Writer.Packs.Create(f.Ctx, request)
		require.ErrorIs(f, err, extent.ErrQuarantined)
		require.Nil(f, f.ReadStored("key", "").FindPackRange())
		f.RequireContent("key", data)
	})
}

func TestLockedVersionKeepsItsProtection(t *testing.T) {
	runWithCluster(t, func(f fixture) {
		require.NoError(f, f.Writer.Buckets.SetVersioning(f.Ctx, bucket, protocol.VersioningEnabled))
		require.NoError(f, f.Writer.Buckets.SetObjectLock(f.Ctx, bucket, protocol.ObjectLock{IsEnabled: true}))
		data, member := f.putMember("key", memberSize)
		versionID := recordname.FormatVersionID(member.VersionID)
		protect := func(protection protocol.Protection) {
			request := object.ProtectionRequest{Bucket: bucket, Key: "key", VersionID: versionID, Protection: protection}
			require.NoError(f, testobject.GetError(f.Writer.Objects.ChangeProtection(f.Ctx, request)))
		}
		expected := protocol.Protection{Retention: protocol.NewRetention(protocol.Compliance, time.Now().Add(time.Hour)), LegalHold: protocol.LegalHoldOn}
		var created *pack.Pack
		f.createPackWithPause(func(p *pack.Pack) {
			created = p
			protect(protocol.Protection{Retention: expected.Retention})
		}, member)
		f.PutObject("key", []byte("newer"))
		protect(protocol.Protection{LegalHold: expected.LegalHold})
		require.True(f, created.IsReferencedBy(f.ReadStored("key", versionID)))
		require.Equal(f, expected, f.ReadStored("key", versionID).Version.Protection)

		f.removePack(created)
		f.requireExtentsAfterCollection(1, 0)
		require.Equal(f, expected, f.ReadStored("key", versionID).Version.Protection)
		f.RequireSelection(object.GetRequest{Key: "key", VersionID: versionID}, data)
	})
}
