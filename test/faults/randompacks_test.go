package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/clock"
	"skerry/test/history"
)

// addPackAge adds heal.pack_age to healConfig, which ends with a flow mapping, unless age is 0.
func addPackAge(healConfig string, age time.Duration) string {
	if age == 0 {
		return healConfig
	}
	return fmt.Sprintf("%s, pack_age: %v}\n", strings.TrimSuffix(healConfig, "}\n"), age)
}

// addMediumClients adds enough objects above the inline limit to fill packs, and changes each about once in five pack ages.
func (in *injector) addMediumClients() {
	const clientCount, keyCount, minSize, maxSize = 8, 300, 129 << 10, 400 << 10
	keys, seed, stopOthers := formatKeys("medium/", keyCount), in.random.Uint64(), in.stopClients
	stop := startTasks(in.T, clientCount, func(ctx context.Context, index int) {
		for random := rand.New(rand.NewPCG(seed, uint64(index))); clock.Sleep(ctx, *packAge*5*clientCount/keyCount/2); {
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
