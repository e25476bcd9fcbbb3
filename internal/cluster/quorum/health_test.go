package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/virtualtime"
)

func TestDiskIsSlowAfterConsecutiveLostRaces(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var health DiskHealth
		health.RecordLostRace()
		health.RecordTimelyRead()
		health.RecordLostRace()
		require.False(t, health.IsSlow())
		health.RecordLostRace()
		require.True(t, health.IsSlow())

		time.Sleep(stallPenalty)
		require.False(t, health.IsSlow(), "an avoided disk must get another read")
		health.RecordLostRace()
		require.True(t, health.IsSlow())
		health.RecordTimelyRead()
		require.False(t, health.IsSlow())
	})
}

func TestStallAffectsWritesLongerThanReads(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var health DiskHealth
		health.RecordStall()
		require.True(t, health.stalled.isActive())
		time.Sleep(stallPenalty)
		require.False(t, health.stalled.isActive())
		require.True(t, health.failed.isActive())
		health.RecordDurableWrite()
		require.False(t, health.failed.isActive())
	})
}
