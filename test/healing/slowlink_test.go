package healing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/heal"
	"skerry/internal/object"
	"skerry/internal/testutil/testnode"
)

func TestRebuildOverASlowLinkKeepsWhatItReceives(t *testing.T) {
	const bytesPerSecond = 1_250_000
	for name, test := range map[string]struct{ objectCount, objectSize, receivedBytes int }{
		"inline":  {objectCount: 400, objectSize: object.MaxInlineBytes, receivedBytes: object.MaxInlineBytes},
		"extents": {objectCount: 64, objectSize: fileExtentSize, receivedBytes: fileExtentSize / 2},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
				for index := range test.objectCount {
					f.putObject(fmt.Sprint(index), test.objectSize)
				}
				f.cluster.Network.SetIngressBandwidth(f.cluster.Address(damagedServer), bytesPerSecond)
				f.cluster.ReplaceDisk(damagedServer, 0)
				transferTime := time.Duration(test.objectCount*test.receivedBytes) * time.Second / bytesPerSecond
				time.Sleep(transferTime * 5 / 4)
				status := f.getHealStatus(damagedServer)
				require.Equal(f, heal.PhaseIdle, status.Phase, "%+v", status)
				f.cluster.Network.ClearFaults()
				f.requireFullRedundancy()
			})
		})
	}
}

func TestRebuildFinishesOverALinkThatDeliversNoWholeRequestInTime(t *testing.T) {
	const bytesPerSecond = 100_000
	for name, test := range map[string]struct{ objectCount, objectSize int }{
		"batch": {objectCount: 12, objectSize: 2 << 20},
		"step":  {objectCount: 1, objectSize: 24 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
				for index := range test.objectCount {
					f.putObject(fmt.Sprint(index), test.objectSize)
				}
				f.cluster.Network.SetIngressBandwidth(f.cluster.Address(damagedServer), bytesPerSecond)
				f.cluster.ReplaceDisk(damagedServer, 0)
				transferTime := time.Duration(test.objectCount*test.objectSize/2) * time.Second / bytesPerSecond
				// The link first carries the abandoned replies to the oversized requests.
				time.Sleep(10 * transferTime)
				status := f.getHealStatus(damagedServer)
				require.Equal(f, heal.PhaseIdle, status.Phase, "%+v", status)
				f.cluster.Network.ClearFaults()
				f.requireFullRedundancy()
			})
		})
	}
}
