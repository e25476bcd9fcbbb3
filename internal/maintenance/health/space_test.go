package health

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutageAndRebuildDoNotChangeTheSpaceRatio(t *testing.T) {
	complete := DiskStatus{State: DiskOnline, Voting: true, StoredBytes: 1000, DeadLogBytes: 7, Capacity: Capacity{UsedBytes: 400}}
	rebuilding := DiskStatus{State: DiskHealing, Voting: true, StoredBytes: 1000, Capacity: Capacity{UsedBytes: 10}}
	space := summarizeSpace(map[int]setDisks{
		0: {&complete, &complete, &complete, &complete},
		1: {&complete, &complete, &rebuilding, {State: DiskUnreachable}},
	})
	require.Equal(t, SpaceSummary{StoredBytes: 2000, RawBytesPerByte: 1.6, DeadLogBytes: 42}, space)
	require.Zero(t, summarizeSpace(map[int]setDisks{0: {{State: DiskUnreachable}}}))
}
