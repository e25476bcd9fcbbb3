//go:build !race

package healing

import (
	"testing"
	"time"
)

func TestDiskUseReturnsAfterTenMinutesOfOverwritesAndDeletes(t *testing.T) {
	checkDiskUseAfterOverwritesAndDeletes(t, 10*time.Minute)
}
