package config

import (
	"cmp"
	"encoding/hex"

	"skerry/internal/cluster/topology"
)

const placementKeyBytes = 16

// buildTopology returns the topology of servers with the default slot table.
func (l Layout) buildTopology(servers []Server) (*topology.Topology, error) {
	if l.Version != topology.SlotTableVersion {
		return nil, rejectField("layout.version", "expected %d, found %d; `skerry init` writes the layout section",
			topology.SlotTableVersion, l.Version)
	}
	key, err := decodeHex("layout.placement_key", l.PlacementKey, placementKeyBytes)
	if err != nil {
		return nil, err
	}
	serverCount := cmp.Or(l.InitialServers, len(servers))
	if serverCount > len(servers) {
		return nil, rejectField("servers", "%d servers, expected at least %d; keep the entries of removed servers", len(servers), serverCount)
	}
	diskCount := len(servers[0].Disks)
	// The default parity is always valid, so this error concerns the counts.
	if _, err := topology.ChooseGeometry(serverCount, diskCount, 0); err != nil {
		return nil, rejectField("servers", "%w", err)
	}
	result, err := topology.New(serverCount, diskCount, l.Parity, [placementKeyBytes]byte(key))
	if err != nil {
		return nil, rejectField("layout.parity", "%w", err)
	}
	for id := range result.Servers {
		result.Servers[id].Machine = servers[id].Machine
	}
	// After a change of the server count, the checksum gives the better diagnosis.
	if len(l.ServerOrder) == serverCount {
		if err := result.StrideSets(l.ServerOrder); err != nil {
			return nil, rejectField("layout.server_order", "%w", err)
		}
	}
	return result, nil
}

// applySlots installs the stored slot table and verifies the checksum.
func (l Layout) applySlots(t *topology.Topology) error {
	if err := t.AssignSlots(l.Slots); err != nil {
		return rejectField("layout.slots", "%w", err)
	}
	if l.Checksum != computeLayoutChecksum(t) {
		return rejectField("layout.checksum", "mismatch: the server count (%d), disks per server (%d), parity (%d), "+
			"placement_key or slots changed after `skerry init`, which would make stored objects unreachable; "+
			"restore the original values, and add servers with `skerry cluster add`", len(t.Servers), len(t.Servers[0].Disks), t.Geometry.ParityCount)
	}
	return nil
}

func computeLayoutChecksum(t *topology.Topology) string {
	digest := t.Digest()
	return hex.EncodeToString(digest[:8])
}
