package object_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/kv/protocol"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/lifecycle"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

const expireMarkers = "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"

func formatNoncurrentAction(days, newerCount int) string {
	action := "<NoncurrentVersionExpiration>"
	if days > 0 {
		action += fmt.Sprint("<NoncurrentDays>", days, "</NoncurrentDays>")
	}
	if newerCount > 0 {
		action += fmt.Sprint("<NewerNoncurrentVersions>", newerCount, "</NewerNoncurrentVersions>")
	}
	return action + "</NoncurrentVersionExpiration>"
}

// runVersioned runs test in a versioned bucket of one set. advanceDays moves all wall clocks ahead.
func runVersioned(t *testing.T, test func(f *testobject.Fixture, advanceDays func(int))) {
	var offset atomic.Int64
	options := testnode.Options{ServerCount: 4, Configure: func(node *server.NodeOptions) {
		node.ReadWallClock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	}}
	testobject.RunWithOptions(t, options, func(f *testobject.Fixture) {
		require.NoError(f, f.Writer.Buckets.SetVersioning(f.Ctx, testobject.Bucket, protocol.VersioningEnabled))
		test(f, func(days int) {
			offset.Add(int64(days) * int64(24*time.Hour))
			time.Sleep(5 * time.Second)
		})
	})
}

func putVersions(f *testobject.Fixture, key string, count int) {
	for remaining := count; remaining > 0; remaining -= 100 {
		var writers sync.WaitGroup
		for range min(remaining, 100) {
			writers.Go(func() { assert.NoError(f, f.TryPut(key, []byte("data"))) })
		}
		writers.Wait()
	}
}

// applyRules runs one pass. The rules exist only during it, so that the servers' own passes do not interfere.
func applyRules(f *testobject.Fixture, actions string) (pageCount, writeCount int) {
	time.Sleep(2 * time.Second) // The majority's time must reach that of the last write.
	setRules(f, formatRules("", actions))
	defer setRules(f, nil)
	for pass := beginPass(f, "key"); !pass.IsDone(); pageCount++ {
		deleted, err := pass.ExpirePage(f.Ctx)
		require.NoError(f, err)
		writeCount += len(deleted)
		if len(deleted) == 1 {
			require.Equal(f, len(deleted[0].RemovedVersionIDs) >= 500, pass.HasRemovedInBulk())
		}
	}
	return pageCount, writeCount
}

func listVersionIDs(f *testobject.Fixture) map[string][]string {
	ids := map[string][]string{}
	for _, version := range listAllVersions(f, codec.MaxPageEntries) {
		ids[version.Key] = append(ids[version.Key], version.VersionID)
	}
	return ids
}

func TestRulesRemoveExactlyTheExpiredVersions(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runVersioned(t, func(f *testobject.Fixture, advanceDays func(int)) {
				random := rand.New(rand.NewPCG(seed, 0))
				days, newerCount := []int{2, 2, 0, 2}[seed], []int{0, 3, 100, 100}[seed]
				// The counts put the ends of pages within keys and between them.
				counts := []int{0, 0, 1, 2, 5, 300, 700, 1000}
				keys := []string{"a", "a/b", "b", "c", "d"}
				for _, key := range keys {
					require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, key, object.Condition{}))
					putVersions(f, key, 1+counts[random.IntN(len(counts))])
				}
				oldIDs := listVersionIDs(f)
				advanceDays(3)
				for _, key := range keys {
					putVersions(f, key, counts[random.IntN(len(counts))])
					if random.IntN(2) == 0 {
						require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, key, object.Condition{}))
					}
				}
				expected := listVersionIDs(f)
				for key, ids := range expected {
					keptCount := 1 + newerCount
					if days > 0 { // The newest old version has become noncurrent only now, if at all.
						keptCount = max(keptCount, len(ids)-len(oldIDs[key])+1)
					}
					expected[key] = ids[:min(keptCount, len(ids))]
				}
				applyRules(f, formatNoncurrentAction(days, newerCount))
				require.Equal(f, expected, listVersionIDs(f))
			})
		})
	}
}

func TestPassSkipsTheRecentVersionsOfAHotKey(t *testing.T) {
	runVersioned(t, func(f *testobject.Fixture, advanceDays func(int)) {
		putVersions(f, "key", 1501)
		advanceDays(2)
		putVersions(f, "key", 5000)
		pageCount, writeCount := applyRules(f, formatNoncurrentAction(1, 0))
		assert.Equal(f, []int{3, 2}, []int{pageCount, writeCount})
		assert.Len(f, listVersionIDs(f)["key"], 5001)
	})
}

func TestExpirationAddsAMarkerThatOutlastsTheVersions(t *testing.T) {
	runVersioned(t, func(f *testobject.Fixture, advanceDays func(int)) {
		f.PutObject("key", []byte("data"))
		for range 2 {
			advanceDays(2)
			applyRules(f, "<Expiration><Days>1</Days></Expiration>")
			f.RequireAbsent("key")
			require.Len(f, listVersionIDs(f)["key"], 2)
		}
		for _, expectedCount := range []int{1, 0} {
			applyRules(f, expireMarkers+formatNoncurrentAction(1, 0))
			f.RequireAbsent("key")
			require.Len(f, listVersionIDs(f)["key"], expectedCount)
		}
	})
}

func TestRulesKeepAVersionThatChangesAfterTheListing(t *testing.T) {
	for name, change := range map[string]func(f *testobject.Fixture, ids []string) error{
		"no change": nil,
		"loses its tag": func(f *testobject.Fixture, ids []string) error {
			return testobject.GetError(f.Writer.Objects.SetVersionTags(f.Ctx, testobject.Bucket, "key", ids[2], nil))
		},
		"becomes current": func(f *testobject.Fixture, ids []string) error {
			entries := []object.DeleteEntry{{Key: "key", VersionID: ids[0]}, {Key: "key", VersionID: ids[1]}}
			results, err := f.Writer.Objects.DeleteObjects(f.Ctx, testobject.Bucket, entries, runImmediately)
			return errors.Join(append(results, err)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runVersioned(t, func(f *testobject.Fixture, _ func(int)) {
				f.PutObject("key", []byte("oldest"))
				require.NoError(f, f.Writer.Objects.SetObjectTags(f.Ctx, testobject.Bucket, "key", temporaryTags))
				putVersions(f, "key", 2)
				time.Sleep(2 * time.Second)
				ids := listVersionIDs(f)["key"]
				setRules(f, lifecycle.AppendAuthor(formatRules(temporaryFilter, formatNoncurrentAction(0, 1)), "author"))
				pass := beginPass(f, "key")
				if change != nil { // The check runs between the listing and the removal.
					pass.CheckAuthor = func(context.Context, string, string, *lifecycle.Configuration) error { return change(f, ids) }
				}
				deleted, err := pass.ExpirePage(f.Ctx)
				require.NoError(f, err)
				assert.Equal(f, change == nil, len(deleted) == 1)
				assert.Equal(f, change != nil, slices.Contains(listVersionIDs(f)["key"], ids[2]))
			})
		})
	}
}
