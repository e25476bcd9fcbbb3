package forward

import (
	"skerry/internal/cluster/health"
	"skerry/internal/cluster/quorum"
	"skerry/internal/format/diskset"
	"skerry/internal/kv/protocol"
)

// HasShare reports whether the server at position accepts the key with keyHash. A server that is overloaded
// accepts none, and one that has just returned gets its keys back in the order of their hashes.
func HasShare(set *quorum.Set, keyHash uint64, position int) bool {
	return int(keyHash%health.FullShare) < set.Transport.Health().SlowStartShare(set.Servers[position])
}

// SelectHolder returns the first choice among the candidates that accept the key, or among all if none does.
// Gateways and relays must use the same rule, because two holders revoke each other's lock.
func SelectHolder(set *quorum.Set, keyHash uint64, candidates diskset.Mask) (position int) {
	for remaining := candidates; remaining != 0; remaining &^= diskset.MaskOf(position) {
		if position = protocol.SelectHolder(keyHash, remaining); HasShare(set, keyHash, position) {
			return position
		}
	}
	return protocol.SelectHolder(keyHash, candidates)
}

// FindRelayTarget returns the holder of the key of request, if that responds to this server although not to the gateway.
func FindRelayTarget(set *quorum.Set, request *Request) (position int, found bool) {
	if request.RelayTargets == 0 {
		return 0, false
	}
	var candidates diskset.Mask
	for position, server := range set.Servers {
		if position == set.Position || set.Transport.Health().KeepsKeys(server) {
			candidates |= diskset.MaskOf(position)
		}
	}
	position = SelectHolder(set, protocol.HashKey(set.Index, request.Key.Name), candidates)
	return position, position != set.Position && request.RelayTargets.Has(position)
}
