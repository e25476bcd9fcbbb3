package healing

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/sweep"
	"skerry/internal/object"
	"skerry/internal/server"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/teststore"
)

func listDamages() map[string]func(*fixture, int, []storedFile) {
	return map[string]func(*fixture, int, []storedFile){"corrupt": (*fixture).corruptFiles, "remove": (*fixture).removeFiles}
}

func TestSweepRepairsDamageToAnyFile(t *testing.T) {
	t.Parallel()
	for damageName, damage := range listDamages() {
		for _, pattern := range []string{"extents", ".log", "catalog", ".sst", "MANIFEST", "index"} {
			for state, isStopped := range map[string]bool{"running": false, "stopped": true} {
				t.Run(damageName+"/"+pattern+"/"+state, func(t *testing.T) {
					runSimulation(t, testnode.Options{}, func(f *fixture) {
						f.putAllSizes("a")
						time.Sleep(15 * time.Second) // The index reaches the disk.
						if isStopped {
							f.cluster.Stop(damagedServer)
						}
						damage(f, damagedServer, slices.DeleteFunc(f.listFiles(damagedServer, ""), func(file storedFile) bool {
							return !strings.Contains(file.path, pattern)
						}))
						if !isStopped {
							f.runSweep(damagedServer, heal.SweepRequest{})
							f.requireExpectedObjects()
						}
						// Files that are cached or read only at startup show their damage now.
						f.cluster.Restart(damagedServer)
						f.cluster.WaitUntilHealthy()
						f.runSweep(damagedServer, heal.SweepRequest{})
						f.requireFullRedundancy()
					})
				})
			}
		}
	}
}

// corruptInlineShard damages the first data shard of an object, which server 0 holds.
func (f *fixture) corruptInlineShard(key string) {
	for _, segment := range f.listFiles(0, "log") {
		content, err := teststore.ReadPlaintext(f.cluster.FS(0), testnode.DiskPath(0), f.cluster.Config.ListEncryptionKeys(), segment.path)
		require.NoError(f, err)
		if offset := bytes.Index(content, f.expected[key][:32]); offset >= 0 {
			require.NoError(f, faultfs.FlipByte(f.cluster.FS(0), segment.path, int64(offset)))
			return
		}
	}
	f.Fatalf("no log segment contains the first shard of key=%q", key)
}

func TestScheduledSweepRepairsWithoutReadsOrRequests(t *testing.T) {
	const cycle = time.Minute
	runSimulation(t, testnode.Options{Heal: heal.Settings{SweepCycle: cycle}}, func(f *fixture) {
		f.putAllSizes("a")
		// A compaction would find the damage before the sweep does. The deleted object causes one, and
		// later ones spare this shard, because it fills a segment.
		time.Sleep(2 * cycle)
		f.corruptInlineShard(fmt.Sprint("a/", object.MaxInlineBytes))
		files := f.listFiles(0, "extents")
		f.corruptFiles(0, files)
		time.Sleep(19 * cycle / 10) // after the end of a pass, and before the start of the next
		status := f.getHealStatus(0).Sweep
		assert.EqualValues(f, len(files)+1, status.DamagedShards)
		assert.WithinDuration(f, time.Now(), status.LastCompleted, cycle)
		f.requireFullRedundancy()
	})
}

// The log fits into one segment, so no compaction finds the damage before the sweep does.
func TestScheduledSweepRepairsASmallInlineShard(t *testing.T) {
	const cycle = time.Minute
	configure := func(options *server.NodeOptions) { options.Store.SegmentSize = 2 << 20 }
	runSimulation(t, testnode.Options{Heal: heal.Settings{SweepCycle: cycle}, Configure: configure}, func(f *fixture) {
		f.putAllSizes("a")
		time.Sleep(2 * cycle)
		f.corruptInlineShard("a/10000")
		files := f.listFiles(0, "extents")
		f.corruptFiles(0, files)
		time.Sleep(2 * cycle)
		status := f.getHealStatus(0).Sweep
		assert.EqualValues(f, len(files)+1, status.DamagedShards)
		assert.WithinDuration(f, time.Now(), status.LastCompleted, cycle)
		f.requireFullRedundancy()
	})
}

func TestScheduledSweepIsSpreadOverCycleAndResumesAfterCrash(t *testing.T) {
	const cycle, objectCount = 2 * time.Minute, 4000
	runSimulation(t, testnode.Options{ServerCount: 4, Heal: heal.Settings{SweepCycle: cycle}}, func(f *fixture) {
		f.waitUntil(cycle, "the empty disk is swept", func() bool { return !f.getHealStatus(damagedServer).Sweep.LastCompleted.IsZero() })
		for index := range objectCount {
			f.putObject(strconv.Itoa(index), 1)
		}
		f.waitUntil(2*cycle, "half of the records are verified", func() bool {
			return f.getHealStatus(damagedServer).Sweep.VerifiedObjects > objectCount/2
		})
		time.Sleep(3 * time.Second)
		f.cluster.Crash(damagedServer)
		f.cluster.Restart(damagedServer)
		restartTime := time.Now()
		f.waitUntil(cycle, "the pass ends", func() bool { return f.getHealStatus(damagedServer).Sweep.LastCompleted.After(restartTime) })
		assert.InEpsilon(f, objectCount/2, f.getHealStatus(damagedServer).Sweep.VerifiedObjects, 0.1)
	})
}

func TestOnDemandSweepCoversOnlyItsKeys(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putObject("inline", inlineSize)
		f.putObject("large", fileExtentSize)
		time.Sleep(2 * time.Second)
		f.corruptInlineShard("inline")
		f.corruptFiles(0, f.listFiles(0, "extents"))
		for expectedCount, request := range []heal.SweepRequest{{Bucket: "other"}, {Bucket: bucket, Key: "inline"}, {Bucket: bucket}} {
			f.runSweep(0, request)
			assert.EqualValues(f, expectedCount, f.getHealStatus(0).Sweep.DamagedShards)
		}
		_, err := f.cluster.Nodes[0].Healer.StartSweep(heal.SweepRequest{Key: "without-bucket"})
		require.Error(f, err)
		f.requireFullRedundancy()
	})
}

func TestReadRepairsDamagedExtentShard(t *testing.T) {
	t.Parallel()
	for name, damage := range listDamages() {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, testnode.Options{}, func(f *fixture) {
				f.completeUpload(f.uploadParts("key", 2))
				time.Sleep(2 * time.Second)
				dataServer := f.readLayout("key")[0].Rotation
				damage(f, dataServer, f.listFiles(dataServer, "extents"))
				f.requireExpectedObjects()
				f.requireFullRedundancy()
			})
		})
	}
}

func TestQueuedInlineRepairIsReportedAsBacklog(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putObject("key", inlineSize)
		time.Sleep(2 * time.Second)
		f.corruptInlineShard("key")
		require.Len(f, f.listDamagedShards(), 1) // The read queues the repair.
		status := f.getHealStatus(0)
		assert.Equal(f, heal.PhaseCatchingUp, status.Phase)
		assert.EqualValues(f, 1, status.RemainingObjects)
		assert.Zero(f, status.UnrepairableCount)
		f.requireFullRedundancy()
	})
}

func TestUndecodableInlineObjectIsReportedAsUnrepairable(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putObject("key", inlineSize)
		time.Sleep(2 * time.Second)
		name, store := f.getGateway().LocateObject(bucket, "key").Name, f.getStore(damagedServer)
		revisions, err := store.Get(name)
		require.NoError(f, err)
		// No other disk has a shard of this committed record.
		_, err = store.Put(name+"-copy", revisions[0], f.generateData(int(revisions[0].ShardSize)), nil)
		require.NoError(f, err)
		f.runSweep(0, heal.SweepRequest{})
		time.Sleep(3 * time.Second)
		listed := f.getHealStatus(0).Unrepairable
		require.Len(f, listed, 1)
		assert.Equal(f, "key-copy", listed[0].Key)
	})
}

func TestSweepResolvesAbandonedWrite(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putObject("key", inlineSize)
		time.Sleep(time.Minute)
		name, store := f.getGateway().LocateObject(bucket, "key").Name, f.getStore(damagedServer)
		revisions, err := store.Get(name)
		require.NoError(f, err)
		abandoned := revisions[0]
		abandoned.Revision.Sequence++
		abandoned.Flags &^= revisioned.Marked
		_, err = store.Put(name, abandoned, f.generateData(int(abandoned.ShardSize)), nil)
		require.NoError(f, err)

		f.runSweep(damagedServer, heal.SweepRequest{})
		f.waitUntil(10*time.Second, "one marked version remains", func() bool {
			revisions, err := store.Get(name)
			return err == nil && len(revisions) == 1 && revisions[0].Flags&revisioned.Marked != 0
		})
		f.requireFullRedundancy()
	})
}

func TestRequestedSweepsResumeAfterACrash(t *testing.T) {
	// The rest of the test fits between two periodic sweeps.
	const cycle, objectCount = 5 * time.Minute, 2000
	runSimulation(t, testnode.Options{ServerCount: 4, Heal: heal.Settings{SweepCycle: cycle}}, func(f *fixture) {
		f.waitUntil(cycle, "the empty disk is swept", func() bool { return !f.getHealStatus(damagedServer).Sweep.LastCompleted.IsZero() })
		for index := range objectCount {
			f.putObject(strconv.Itoa(index), 1)
		}
		f.putObject("sample.bam", fileExtentSize)
		f.corruptFiles(damagedServer, f.listFiles(damagedServer, "extents"))
		healer := f.cluster.Nodes[damagedServer].Healer
		resumeReads := f.faults[damagedServer].Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: "extents", Hang: true})
		for _, request := range []heal.SweepRequest{{}, {Bucket: bucket, Key: "sample"}} {
			_, err := healer.StartSweep(request)
			require.NoError(f, err)
		}
		time.Sleep(10 * time.Second) // The sweep has verified the records, and has stored its position.
		require.GreaterOrEqual(f, healer.Status(0).Sweep.VerifiedObjects, uint64(objectCount))
		image := f.cluster.FS(damagedServer).CrashClone(vfs.CrashCloneCfg{})
		f.cluster.Nodes[damagedServer].Transport.Close()
		resumeReads()
		f.cluster.Stop(damagedServer)
		f.cluster.SetFS(damagedServer, image)

		f.cluster.Restart(damagedServer)
		f.waitUntil(time.Minute, "the sweeps find the shard and end", func() bool {
			status := f.getHealStatus(damagedServer).Sweep
			return status.DamagedShards > 0 && status.PendingRequests == 0
		})
		assert.Less(f, f.getHealStatus(damagedServer).Sweep.VerifiedObjects, uint64(objectCount/2))
		f.cluster.Restart(damagedServer)
		f.cluster.WaitUntilHealthy()
		assert.Zero(f, f.getHealStatus(damagedServer).Sweep.VerifiedObjects, "a finished sweep is not repeated")
		f.requireFullRedundancy()
	})
}

func TestRequestedSweepSurvivesTheLossOfStateValues(t *testing.T) {
	const cycle = 5 * time.Minute
	runSimulation(t, testnode.Options{ServerCount: 4, Heal: heal.Settings{SweepCycle: cycle}}, func(f *fixture) {
		f.putObject("sample.bam", fileExtentSize)
		node := f.cluster.Nodes[damagedServer]
		resumeReads := f.faults[damagedServer].Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: "extents", Hang: true})
		_, err := node.Healer.StartSweep(heal.SweepRequest{})
		require.NoError(f, err)
		node.Transport.Close()
		store := node.Replicas.Store(0)
		require.NoError(f, store.Checkpoint())
		end := store.Log.SealGroup()
		require.NoError(f, errors.Join(store.SetState("interrupted", []byte("value")), store.Sync(f.Context())))
		segment, image := store.Log.FindSegment(end), f.cluster.FS(damagedServer).CrashClone(vfs.CrashCloneCfg{})
		path, err := store.Volume.FindStoredPath(segment.Path)
		require.NoError(f, errors.Join(err, faultfs.FlipByte(image, path, int64(end-segment.Start))))
		resumeReads()
		f.cluster.Stop(damagedServer)
		f.cluster.SetFS(damagedServer, image)

		// The disk cannot vote without its peers, so the sweep stays pending.
		for index := range f.cluster.Nodes {
			f.cluster.Stop(index)
		}
		f.cluster.Restart(damagedServer)
		time.Sleep(5 * time.Second)
		require.NotZero(f, f.cluster.Nodes[damagedServer].Replicas.Store(0).Stats().CorruptCount)
		require.EqualValues(f, 1, f.getHealStatus(damagedServer).Sweep.PendingRequests)
	})
}

func TestScheduledSweepOfHardDiskWaitsForARebuildOnlyWithinItsCycle(t *testing.T) {
	const cycle, objectCount = 2 * time.Minute, 2000
	runSimulation(t, testnode.Options{ServerCount: 4, HasHardDisks: true, Heal: heal.Settings{SweepCycle: cycle}}, func(f *fixture) {
		getSweep := func() sweep.Status { return f.getHealStatus(damagedServer).Sweep }
		f.cluster.SetDisksInstant(true)
		f.waitUntil(cycle, "the empty disk is swept", func() bool { return !getSweep().LastCompleted.IsZero() })
		for index := range objectCount {
			f.putObject(strconv.Itoa(index), 1)
		}
		f.waitUntil(2*cycle, "the next pass has begun", func() bool { return getSweep().VerifiedObjects > 0 })
		set := f.cluster.Nodes[damagedServer].Sets.Get(0)
		reportRebuildUntil := func(endTime time.Time) {
			for ; time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
				set.Health[(set.Position+1)%set.DiskCount].RecordRebuilding()
			}
		}
		reportRebuildUntil(time.Now().Add(time.Second))
		paused := getSweep()
		reportRebuildUntil(paused.PassStarted.Add(cycle - time.Second))
		assert.Equal(f, paused, getSweep())
		reportRebuildUntil(paused.PassStarted.Add(cycle * 5 / 4))
		assert.True(f, getSweep().LastCompleted.After(paused.PassStarted))
	})
}
