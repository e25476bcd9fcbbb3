package faults

import (
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// addPackAge adds heal.pack_age to healConfig, which ends with a flow mapping, unless age is 0.
func addPackAge(healConfig string, age time.Duration) string {
	if age == 0 {
		return healConfig
	}
	return fmt.Sprintf("%s, pack_age: %v}\n", strings.TrimSuffix(healConfig, "}\n"), age)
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
