package reference_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/testobject"
)

func TestPausedPutSurvivesARollingRestart(t *testing.T) {
	for _, startsDuringRestart := range []bool{false, true} {
		t.Run(fmt.Sprint("startsDuringRestart=", startsDuringRestart), func(t *testing.T) {
			testobject.Run(t, func(f *testobject.Fixture) {
				if startsDuringRestart {
					f.Cluster.Stop(1)
					time.Sleep(time.Second)
				}
				data := f.GenerateData(8 << 20)
				finishPut := startPausedPut(f, "key", data, 5<<20)
				for index := 1; index < len(f.Cluster.Nodes); index++ {
					f.Cluster.Restart(index)
					f.Cluster.WaitUntilHealthy()
					time.Sleep(time.Second)
				}
				require.NoError(f, finishPut())
				f.Reader = f.Cluster.Nodes[1]
				f.RequireContent("key", data)
			})
		})
	}
}
