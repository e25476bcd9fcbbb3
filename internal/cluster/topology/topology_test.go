package topology

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDefaultQuorums(t *testing.T) {
	for serverCount, expected := range map[int][6]int{
		4: {4, 1, 3, 3, 2, 1}, 8: {8, 2, 5, 6, 3, 2}, 15: {15, 3, 8, 12, 4, 4}, 48: {16, 4, 9, 12, 5, 4},
	} {
		g, err := ChooseGeometry(serverCount, 12, 0)
		require.NoError(t, err)
		actual := [6]int{g.DiskCount, g.ParityCount, g.LockQuorum(), g.WriteQuorum(), g.ValidationQuorum(), g.InlineDataShards()}
		assert.Equal(t, expected, actual, "serverCount=%d", serverCount)
	}
}

func TestSetsUseEachDiskOnceOnDistinctServers(t *testing.T) {
	for _, size := range [][2]int{{4, 1}, {7, 3}, {16, 4}, {17, 16}, {20, 4}, {48, 12}} {
		layout, err := New(size[0], size[1], 0, [16]byte{})
		require.NoError(t, err)
		disks := map[DiskRef]bool{}
		for _, set := range layout.Sets {
			require.Len(t, set.Disks, layout.Geometry.DiskCount)
			for position, disk := range set.Disks {
				disks[disk] = true
				firstPosition, _ := set.FindPosition(disk.Server)
				require.Equal(t, position, firstPosition, "size=%v: a server appears twice in set=%d", size, set.Index)
				require.Equal(t, set.Index, layout.ListServerSets(disk.Server)[disk.Disk])
			}
		}
		assert.Len(t, disks, size[0]*size[1])
	}
}

func TestSetsShareServerGroups(t *testing.T) {
	layout, err := New(48, 12, 0, [16]byte{})
	require.NoError(t, err)
	for _, set := range layout.Sets {
		for _, disk := range set.Disks {
			require.Equal(t, set.Index%3, disk.Server/16)
		}
	}
}

func TestRefusalNamesNearestTopology(t *testing.T) {
	for arguments, expected := range map[[3]int]string{
		{3, 2, 0}:   "4 servers x 2 disks",
		{20, 3, 0}:  "16 servers x 3 disks or 20 servers x 4 disks",
		{17, 1, 0}:  "16 servers x 1 disk or 17 servers x 16 disks",
		{8, 0, 0}:   "between 1 and 256",
		{8, 1, 4}:   "nearest valid parity is 3",
		{16, 1, -1}: "nearest valid parity is 1",
	} {
		_, err := New(arguments[0], arguments[1], arguments[2], [16]byte{})
		assert.ErrorContains(t, err, expected)
	}
}

func TestKeysSpreadEvenly(t *testing.T) {
	const keysPerSet = 5000
	layout, err := New(48, 12, 0, [16]byte{1})
	require.NoError(t, err)
	counts := make([]int, len(layout.Sets))
	for index := range keysPerSet * len(counts) {
		counts[layout.LocateSet("bucket", fmt.Sprint("sample/", index))]++
	}
	for _, count := range counts {
		assert.InEpsilon(t, keysPerSet, count, 0.06)
	}
}

// A change of these values makes existing clusters unreadable.
func TestPlacementIsStable(t *testing.T) {
	layout, err := New(48, 12, 0, [16]byte{1, 2, 3})
	require.NoError(t, err)
	digest := layout.Digest()
	actual := fmt.Sprintf("%d %d %d %x", layout.LocateSet("a", "bc"), layout.LocateSet("ab", "c"), layout.LocateSet("abc", ""), digest[:8])
	assert.Equal(t, "12 13 26 82201aa103ebf56a", actual)
}

func TestSlotTable(t *testing.T) {
	layout, err := New(8, 4, 0, [16]byte{})
	require.NoError(t, err)
	defaultDigest := layout.Digest()
	assert.ErrorContains(t, layout.AssignSlots([]SlotRange{{LastSlot: 9}}), "covers 10 slots")
	assert.ErrorContains(t, layout.AssignSlots([]SlotRange{{LastSlot: 9}, {FirstSlot: 11, LastSlot: 12}}), "start at slot 10")
	assert.ErrorContains(t, layout.AssignSlots([]SlotRange{{LastSlot: SlotCount - 1, LastSet: 4}}), "form sets 0 to 3")

	require.NoError(t, layout.AssignSlots([]SlotRange{{LastSlot: SlotCount - 1, FirstSet: 2, LastSet: 2}}))
	assert.Equal(t, 2, layout.LocateSet("bucket", "key"))
	assert.NotEqual(t, defaultDigest, layout.Digest())
}

func TestCopyThatALaterSwitchOmitsIsReplacedToo(t *testing.T) {
	layout := &Topology{Servers: make([]Server, 1)}
	require.NoError(t, layout.ReplaceMachine(0, Machine{}, []DiskReplacement{{Previous: 1, Next: 11}, {Previous: 2, Next: 12}, {Previous: 3}}))
	require.NoError(t, layout.ReplaceMachine(0, Machine{}, []DiskReplacement{{Previous: 11, Next: 21}}))
	server := &layout.Servers[0]
	assert.True(t, server.IsDiskReplaced(12))
	assert.True(t, server.IsCopyBound(21))
	assert.Len(t, server.Replacements, 5)
}
