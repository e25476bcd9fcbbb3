package healing

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testnode"
)

// A long multipart layout is stored like an inline object, and every disk reads it in each sweep.
func TestBackgroundReadOfABodyUsesOneDisk(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		replicas := f.cluster.Nodes[damagedServer].Replicas
		for index := range 16 {
			f.putObject(fmt.Sprint(index), inlineSize)
		}
		f.cluster.WaitUntilHealthy()
		for name, data := range f.expected {
			key := f.getGateway().LocateObject(bucket, name)
			if replicas.KeepsBody(key) {
				continue
			}
			revisions, err := f.getStore(damagedServer).Get(key.Name)
			require.NoError(f, err)
			startCount := f.countSourceReads()
			bodies := replicas.FetchBodies(f.Context(), 0, []disk.ShardRef{{Key: key.Name, Record: revisions[0]}})
			require.Contains(f, string(bodies[0]), string(data))
			require.EqualValues(f, 1, f.countSourceReads()-startCount)
		}
	})
}
