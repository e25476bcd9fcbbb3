//go:build !race

package healing

import "testing"

func TestProgressOfCatchUpsWithNarrowExtents(t *testing.T) {
	runServersAtLowestRate(t, 8, func(f *fixture) {
		f.runCatchUpWithNarrowExtents("first/", 6000, 5, f.requireTrueProgress)
		f.runCatchUpWithNarrowExtents("second/", 6000, 5, f.requireTrueProgress)
	})
}
