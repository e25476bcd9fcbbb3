// Package virtualtime runs tests on the virtual clock of testing/synctest.
package virtualtime

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Test is synctest.Test on one processor, so t must not be parallel. In Go 1.26 all
// timers of a bubble share one race detector context, and the detector crashes
// when two of them fire at once.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
