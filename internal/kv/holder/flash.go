package holder

import (
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// A server with flash keeps there the bodies that it has read from disks for clients. It copies those that are read
// again to the holder that would substitute for it, which has no local body and would need a seek for each data shard.

// formatFlashKey identifies the stored data of value. Entries outlast restarts, so the key also covers
// what distinguishes two writes that got the same revision before and after a restore of all disks.
func formatFlashKey(key record.Key, value *record.Value) []byte {
	b := wire.AppendString(wire.AppendInt(make([]byte, 0, 256), key.Set), key.Name)
	b = wire.AppendUint64(wire.AppendUint64(b, value.Revision.Token), value.Revision.Sequence)
	return wire.AppendString(wire.AppendUint64(b, uint64(value.ModTime.UnixMilli())), value.ETag)
}

// findCachedBody returns state with its Data from memory or flash, or nil.
func (h *Holder) findCachedBody(key record.Key, state *record.State) *record.State {
	data := h.bodies.findData(key, &state.Value)
	if data == nil && h.flashBodies != nil {
		data = h.flashBodies.Find(formatFlashKey(key, &state.Value), state.GetStoredSize())
	}
	if data == nil {
		return nil
	}
	loaded := *state
	loaded.SetStoredData(data)
	return &loaded
}

func (h *Holder) storeOnFlash(key record.Key, value *record.Value) {
	if h.flashBodies.IsWritable() {
		h.flashBodies.Store(formatFlashKey(key, value), value.JoinData())
	}
}

// countBodyRead follows each answer with the Data of state. It offers at most one revision while the key is cached,
// so a key that changes all the time causes no further writes.
func (k *keyState) countBodyRead(state *record.State) {
	h := k.holder
	if !h.flashBodies.IsWritable() || k.isOffered.Load() || !k.wasRead.Swap(true) || k.isOffered.Swap(true) {
		return
	}
	if size := state.GetStoredSize(); size == 0 || size > maxLocalBodySize {
		return
	}
	flashKey, data := formatFlashKey(k.key, &state.Value), state.JoinData()
	h.flashBodies.Store(flashKey, data)
	if others := k.set.ResponsivePositions() &^ diskset.MaskOf(k.set.Position); others != 0 {
		substitute := protocol.SelectHolder(protocol.HashKey(k.set.Index, k.key.Name), others)
		k.set.Transport.NotifyLazy(k.set.Servers[substitute], transport.Heal, rpc.OfferBody, wire.AppendBytes(nil, flashKey), data)
	}
}

func (h *Holder) handleOfferBody(caller *transport.Request) {
	d := wire.NewDecoder(caller.Payload.Bytes)
	if flashKey, data := d.Bytes(), d.Rest(); d.Err() == nil {
		h.flashBodies.Store(flashKey, data)
	}
}
