package topology

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"
	"google.golang.org/protobuf/proto"

	"skerry/internal/cluster/topology/topologypb"
)

// maxDecodedBytes exceeds the size of a layout with MaxServerCount servers of MaxDisksPerServer disks.
const maxDecodedBytes = 128 << 20

// Encode returns the stored form of t. It contains no secret, and must not be modified.
func (t *Topology) Encode() ([]byte, error) {
	if t.encoded != nil {
		return t.encoded, nil
	}
	serialized, err := proto.Marshal(t.toMessage())
	if err != nil {
		return nil, fmt.Errorf("encode layout epoch=%d: %w", t.Epoch, err)
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err = writer.Write(serialized)
	err = errors.Join(err, writer.Close())
	return compressed.Bytes(), err
}

func (t *Topology) toMessage() *topologypb.Layout {
	message := &topologypb.Layout{
		Epoch:            t.Epoch,
		SlotOwners:       convertIntegers[uint32](t.slotSets),
		ResizeSlotCount:  uint32(t.ResizeSlotCount),
		RecordSet:        uint32(t.RecordSet),
		KeyTableSets:     convertIntegers[uint32](t.KeyTableSets),
		NextKeyTableSets: convertIntegers[uint32](t.NextKeyTableSets),
	}
	for _, server := range t.Servers {
		stored := &topologypb.Server{
			State: uint32(server.State), Host: server.Host, S3Url: server.S3URL, PeerAddress: server.PeerAddress,
			Rack: server.Rack, Disks: server.Disks, ReplacedAddresses: server.ReplacedAddresses, ReplacedMachines: server.ReplacedMachines,
		}
		for _, replacement := range server.Replacements {
			stored.Replacements = append(stored.Replacements, &topologypb.DiskReplacement{Previous: replacement.Previous, Next: replacement.Next})
		}
		message.Servers = append(message.Servers, stored)
	}
	for _, set := range t.Sets {
		stored := &topologypb.Set{
			State: uint32(set.State), DiskCapacityBytes: set.DiskCapacityBytes, TokenFloor: set.TokenFloor, IsDrained: set.IsDrained,
			ImportedAtUnixMilliseconds: set.ImportedAt,
		}
		for _, disk := range set.Disks {
			stored.Disks = append(stored.Disks, &topologypb.Disk{Server: uint32(disk.Server), Index: uint32(disk.Disk)})
		}
		message.Sets = append(message.Sets, stored)
	}
	for _, move := range t.Moves {
		stored := &topologypb.Move{
			Number: move.Number, Source: uint32(move.Source), Destination: uint32(move.Destination), Phase: uint32(move.Phase),
		}
		var previous Slot
		for _, slot := range move.Slots {
			stored.SlotDeltas = append(stored.SlotDeltas, uint32(slot-previous))
			previous = slot
		}
		message.Moves = append(message.Moves, stored)
	}
	return message
}

// Decode returns the layout that Encode stored. base is any layout of the same cluster.
func Decode(encoded []byte, base *Topology) (*Topology, error) {
	if base.encoded != nil && bytes.Equal(encoded, base.encoded) {
		return base, nil
	}
	message, err := decompressMessage(encoded)
	if err != nil {
		return nil, fmt.Errorf("decode layout: %w", err)
	}
	t := convertMessage(message, base)
	t.slotCounts = countSlots(t.slotSets)
	t.encoded = bytes.Clone(encoded)
	if err := t.Validate(); err != nil {
		return nil, fmt.Errorf("decode layout: %w", err)
	}
	return t, nil
}

func decompressMessage(encoded []byte) (*topologypb.Layout, error) {
	reader, err := gzip.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	serialized, err := io.ReadAll(io.LimitReader(reader, maxDecodedBytes))
	if err != nil {
		return nil, err
	}
	message := &topologypb.Layout{}
	return message, proto.Unmarshal(serialized, message)
}

func convertMessage(message *topologypb.Layout, base *Topology) *Topology {
	t := &Topology{
		Epoch:            message.Epoch,
		Geometry:         base.Geometry,
		ResizeSlotCount:  int(message.ResizeSlotCount),
		RecordSet:        int(message.RecordSet),
		KeyTableSets:     convertIntegers[int](message.KeyTableSets),
		NextKeyTableSets: convertIntegers[int](message.NextKeyTableSets),
		hashKey:          base.hashKey,
		serverOrder:      base.serverOrder,
		slotSets:         convertIntegers[uint16](message.SlotOwners),
		initialSlotSets:  base.initialSlotSets,
	}
	for id, server := range message.Servers {
		machine := Machine{Host: server.Host, S3URL: server.S3Url, PeerAddress: server.PeerAddress, Rack: server.Rack, Disks: server.Disks}
		t.Servers = append(t.Servers, Server{
			Name: FormatServerName(id), Machine: machine, State: State(server.State),
			ReplacedAddresses: server.ReplacedAddresses, ReplacedMachines: server.ReplacedMachines,
		})
		for _, replacement := range server.Replacements {
			t.Servers[id].Replacements = append(t.Servers[id].Replacements, DiskReplacement{Previous: replacement.Previous, Next: replacement.Next})
		}
	}
	for index, stored := range message.Sets {
		set := Set{
			Index: index, State: State(stored.State), DiskCapacityBytes: stored.DiskCapacityBytes,
			TokenFloor: stored.TokenFloor, IsDrained: stored.IsDrained, ImportedAt: stored.ImportedAtUnixMilliseconds,
		}
		for _, disk := range stored.Disks {
			set.Disks = append(set.Disks, DiskRef{Server: int(disk.Server), Disk: int(disk.Index)})
		}
		t.Sets = append(t.Sets, set)
	}
	for _, stored := range message.Moves {
		move := Move{Number: stored.Number, Source: int(stored.Source), Destination: int(stored.Destination), Phase: MovePhase(stored.Phase)}
		var slot Slot
		for _, delta := range stored.SlotDeltas {
			slot += Slot(delta)
			move.Slots = append(move.Slots, slot)
		}
		t.Moves = append(t.Moves, move)
	}
	return t
}

func convertIntegers[To, From ~int | ~uint16 | ~uint32](values []From) []To {
	if len(values) == 0 {
		return nil
	}
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = To(value)
	}
	return converted
}
