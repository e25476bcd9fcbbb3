package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/clock"
	"skerry/internal/maintenance/erase"
	"skerry/internal/maintenance/pack"
	"skerry/test/cluster"
	"skerry/test/history"
	"skerry/test/history/versions"
)

// rapidPacking has the fields of the section heal that pack an object after a second, and replace a pack or a log segment soon after a deletion.
const rapidPacking = "pack_age: 1s, erasure_limit: 6s"

// waitForPacks polls the sums over all disks, whose counters restart with each disk.
func (f *fixture) waitForPacks(isExpected func(pack.Stats) bool) {
	f.Helper()
	f.WaitUntil(recoveryTimeout, func() error {
		status, err := f.admin.GetStatus(f.Context())
		if err == nil && !isExpected(status.Space.Packs) {
			return fmt.Errorf("packs=%+v", status.Space.Packs)
		}
		return err
	})
}

// Each fault starts while the servers have objects to pack, and packs to replace.
func TestPacksAndVersionsUnderFaults(t *testing.T) {
	const keyCount, memberSize = 32, 160 << 10
	f := startFixture(t, cluster.Options{ServerCount: 4, ExtraConfig: "heal: {garbage_grace: 2s, " + rapidPacking + "}\n"}, recoveryTimeout)
	in := &injector{fixture: f, random: rand.New(rand.NewPCG(*faultSeed, 0)), parityCount: 1}
	keys := formatKeys("cold/", keyCount)
	for _, key := range keys {
		f.putObject(0, key, memberSize)
	}
	f.waitForPacks(func(packs pack.Stats) bool { return packs.PackedBytes >= keyCount*memberSize/2 })
	for _, key := range keys[:keyCount/4] {
		f.putObject(1, key, inlineSize)
	}
	f.waitForPacks(func(packs pack.Stats) bool { return packs.RemovedCount > 0 })

	require.NoError(t, f.recorder.SetVersioning(newRecoveryContext(t), versions.Enabled))
	stopWorkload := f.startWorkload(history.Workload{Seed: *faultSeed, ClientCount: 4, KeyCount: 16, Rate: 40, UsesVersions: true})
	for round, injected := range []fault{
		{"kill", 1, false, in.killServers},
		{"pause", 1, false, in.pauseServers},
		{"kill", 4, false, in.killServers},
		{"replace disks", 1, true, in.replaceDisks},
	} {
		for _, key := range keys[round*keyCount/8:][:keyCount/2] {
			f.putObject(round, key, memberSize)
		}
		time.Sleep(time.Second)
		in.sleepUpTo(time.Second)
		servers := in.random.Perm(4)[:injected.serverCount]
		in.logEvent(injected.name, servers...)
		endFault := injected.start(servers)
		in.sleepUpTo(2 * time.Second)
		endFault()
		f.WaitUntilReady()
		f.waitUntilHealthy()
	}
	stopWorkload()

	// The command also waits until the extents that the packs have replaced are gone.
	result, err := erase.Command{
		Bucket: bucket, Advance: f.admin.AdvanceErasure, UnreachableTimeout: recoveryTimeout, OnProgress: func(erase.PhaseProgress) {},
	}.Run(t.Context())
	require.NoError(t, err)
	require.True(t, result.IsComplete(), "result=%+v", result)
	for _, key := range keys {
		f.WaitUntil(recoveryTimeout, func() error { return f.checkShards(key) }) // The packing continues.
	}
	f.Kill(in.random.IntN(4))
	f.readBack()
}

// addMediumClients adds enough objects above the inline limit to fill packs. Most stay unchanged for several seconds.
func (in *injector) addMediumClients() {
	const clientCount, keyCount, minSize, maxSize = 8, 300, 129 << 10, 400 << 10
	keys, seed, stopOthers := formatKeys("medium/", keyCount), in.random.Uint64(), in.stopClients
	stop := startTasks(in.T, clientCount, func(ctx context.Context, index int) {
		for random := rand.New(rand.NewPCG(seed, uint64(index))); clock.Sleep(ctx, 100*time.Millisecond); {
			server, key := random.IntN(*serverCount), keys[random.IntN(keyCount)]
			switch choice := random.IntN(10); {
			case choice < 4:
				in.recorder.Put(server, history.Write{Key: key, Size: minSize + random.IntN(maxSize-minSize)})
			case choice < 5:
				in.recorder.Delete(server, key, 0)
			default:
				in.recorder.Get(server, key)
			}
		}
	})
	in.stopClients = func() {
		stop()
		stopOthers()
	}
}

// requirePackedObjects fails a run whose history says nothing about packs.
func (f *fixture) requirePackedObjects() {
	packedCount, packIDs := 0, map[string]bool{}
	for _, key := range f.recorder.ListKeys() {
		if extents := f.locateObject(key).Extents; len(extents) > 0 && extents[0].PackedBytes > 0 {
			packedCount++
			packIDs[extents[0].ID] = true
		}
	}
	f.Logf("%d current objects are in %d packs", packedCount, len(packIDs))
	require.Positive(f, packedCount)
}
