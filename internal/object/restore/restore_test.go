package restore_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/kv/protocol"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/restore"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/testobject"
)

type fixture struct {
	*testobject.Fixture
	// beforeWrite, if set, runs between the listing of a key and its write.
	beforeWrite func()
}

func runVersioned(t *testing.T, test func(f *fixture)) {
	testobject.Run(t, func(base *testobject.Fixture) {
		f := &fixture{Fixture: base}
		f.PutObject("unversioned", []byte("null version"))
		f.setVersioning(protocol.VersioningEnabled)
		test(f)
	})
}

func (f *fixture) setVersioning(mode protocol.VersioningMode) {
	require.NoError(f, f.Writer.Buckets.SetVersioning(f.Ctx, testobject.Bucket, mode))
}

func (f *fixture) deleteObject(key string) {
	require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, key, object.Condition{}))
}

func (f *fixture) putVersions(key string, count int) {
	for remaining := count; remaining > 0; remaining -= 100 {
		var writers sync.WaitGroup
		for index := range min(remaining, 100) {
			writers.Go(func() { assert.NoError(f, f.TryPut(key, fmt.Append(nil, time.Now(), index))) })
		}
		writers.Wait()
	}
}

// markTime returns a time that separates the earlier writes from the later ones.
func markTime() time.Time {
	time.Sleep(2 * time.Millisecond)
	defer time.Sleep(2 * time.Millisecond)
	return time.Now()
}

// tryRestore lists one page in each batch.
func (f *fixture) tryRestore(request restore.Request) (total restore.Counts, err error) {
	options := restore.Options{Objects: f.Reader.Objects, Buckets: f.Reader.Buckets, RunStep: func(ctx context.Context, _, _ int, step func(context.Context) error) error {
		if f.beforeWrite != nil {
			f.beforeWrite()
		}
		return step(ctx)
	}}
	for request.Bucket = testobject.Bucket; ; {
		result, err := restore.RunBatch(f.Ctx, options, request)
		if total, request.After = total.Add(result.Counts), result.Next; err != nil || len(result.Next) == 0 {
			return total, err
		}
	}
}

func (f *fixture) restore(request restore.Request) restore.Counts {
	counts, err := f.tryRestore(request)
	require.NoError(f, err)
	return counts
}

// describeObjects returns the ETag and the metadata of each current object.
func (f *fixture) describeObjects() map[string]string {
	listing, err := f.Reader.Objects.ListObjects(f.Ctx, object.ListRequest{Bucket: testobject.Bucket, Limit: codec.MaxPageEntries, IncludesMetadata: true})
	require.NoError(f, err)
	descriptions := map[string]string{}
	for _, summary := range listing.Objects {
		descriptions[summary.Key] = fmt.Sprint(summary.ETag, *summary.Metadata)
	}
	return descriptions
}

func (f *fixture) listVersions() map[[2]string]bool {
	versions := map[[2]string]bool{}
	for request := (object.VersionListRequest{Bucket: testobject.Bucket, Limit: codec.MaxPageEntries}); ; {
		listing, err := f.Reader.Objects.ListVersions(f.Ctx, request)
		require.NoError(f, err)
		for _, version := range listing.Versions {
			versions[[2]string{version.Key, version.VersionID}] = true
		}
		if request.KeyMarker, request.VersionMarker = listing.NextKeyMarker, listing.NextVersionMarker; !listing.Truncated {
			return versions
		}
	}
}

func TestRestoreReturnsToEveryEarlierState(t *testing.T) {
	keys := []string{"a", "a\x00", "a/b", "b", "c\xff", "unversioned"}
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runVersioned(t, func(f *fixture) {
				random := rand.New(rand.NewPCG(seed, 0))
				times, states := []time.Time{markTime()}, []map[string]string{f.describeObjects()}
				for range 14 {
					switch key := keys[random.IntN(len(keys))]; random.IntN(5) {
					case 0:
						f.deleteObject(key)
					case 1: // The ends of pages then fall within keys.
						f.putVersions(key, []int{600, 999, 1100}[random.IntN(3)])
					case 2:
						metadata := codec.Metadata{User: []codec.Pair{{Name: "run", Value: fmt.Sprint(len(times))}}}
						_, err := f.Writer.Objects.PutObject(f.Ctx, object.PutRequest{Bucket: testobject.Bucket, Key: key, Body: testobject.NewBody(nil), Metadata: metadata})
						require.NoError(f, err)
					default:
						f.PutObject(key, f.GenerateData([]int{10, testobject.ExtentSize}[random.IntN(2)]))
					}
					times, states = append(times, markTime()), append(states, f.describeObjects())
				}
				for _, index := range random.Perm(len(times)) {
					previous := f.listVersions()
					planned := f.restore(restore.Request{Time: times[index], IsDryRun: true})
					require.Equal(f, planned, f.restore(restore.Request{Time: times[index]}))
					require.Equal(f, states[index], f.describeObjects())
					require.Equal(f, restore.Counts{Unchanged: planned.Restored + planned.Deleted + planned.Unchanged}, f.restore(restore.Request{Time: times[index]}))
					current := f.listVersions()
					require.Len(f, current, len(previous)+planned.Restored+planned.Deleted)
					maps.DeleteFunc(previous, func(version [2]string, _ bool) bool { return current[version] })
					require.Empty(f, previous, "these versions are gone")
				}
			})
		})
	}
}

func TestRestoreChangesOnlyItsPrefix(t *testing.T) {
	runVersioned(t, func(f *fixture) {
		data := f.GenerateData(testobject.ExtentSize)
		f.PutObject("raw/a", data)
		moment := markTime()
		f.deleteObject("raw/a")
		f.PutObject("raw/b", nil)
		f.PutObject("results", nil)
		assert.Equal(f, restore.Counts{Restored: 1, Deleted: 1}, f.restore(restore.Request{Prefix: "raw/", Time: moment}))
		f.RequireContent("raw/a", data)
		f.RequireAbsent("raw/b")
		f.RequireContent("results", []byte{})
	})
}

func TestChangeAfterTheListing(t *testing.T) {
	for _, key := range []string{"unversioned", "added"} {
		runCase := func(name string, change func(f *fixture), isApplied bool) {
			t.Run(key+"/"+name, func(t *testing.T) {
				runVersioned(t, func(f *fixture) {
					moment, expected := markTime(), f.describeObjects()
					f.PutObject(key, []byte("damage"))
					f.beforeWrite = func() {
						if change(f); !isApplied {
							expected = f.describeObjects()
						}
					}
					assert.Equal(f, isApplied, f.restore(restore.Request{Time: moment}).Failed == 0)
					assert.Equal(f, expected, f.describeObjects())
				})
			})
		}
		runCase("newer write", func(f *fixture) { f.PutObject(key, []byte("newer")) }, false)
		runCase("suspension", func(f *fixture) { f.setVersioning(protocol.VersioningSuspended) }, false)
		runCase("new revision of the same version", func(f *fixture) {
			require.NoError(f, f.Writer.Objects.SetObjectTags(f.Ctx, testobject.Bucket, key, nil))
		}, true)
	}
}

func TestRestoreRefusesABucketThatWouldLoseObjects(t *testing.T) {
	testobject.Run(t, func(base *testobject.Fixture) {
		f, moment := &fixture{Fixture: base}, markTime()
		f.PutObject("key", []byte("only copy"))
		for range 2 {
			_, err := f.tryRestore(restore.Request{Time: moment})
			assert.ErrorIs(f, err, s3error.ErrInvalidRequest)
			f.setVersioning(protocol.VersioningSuspended)
		}
		f.RequireContent("key", []byte("only copy"))
	})
}
