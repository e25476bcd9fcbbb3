//go:build !race

package healing

import (
	"fmt"
	"testing"
	"time"
)

// The disk gets only placeholders of these extents, so it stores less than its peers after each outage.
func TestProgressOfCatchUpsWithNarrowExtents(t *testing.T) {
	runServersAtLowestRate(t, 8, func(f *fixture) {
		for _, prefix := range []string{"first/", "second/"} {
			time.Sleep(5 * time.Second)
			f.cluster.Stop(damagedServer)
			f.putSizesUpTo(prefix, 5000, 3<<20)
			for index := range 5 {
				f.putObject(fmt.Sprint(prefix, "last/", index), 16<<20)
			}
			stopLoad := f.startSteadyLoad()
			f.cluster.Restart(damagedServer)
			f.requireTrueProgress()
			stopLoad()
		}
	})
}
