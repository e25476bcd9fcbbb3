package index

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// GetValue returns a copy of the value of key, or nil if key is absent.
//
// Pebble's Get ignores the filters of the last level, so it reads a block for an absent key. Every disk
// of a set looks up each new key, which would cost them all a seek when that block is not cached.
func (n *Snapshot) GetValue(key []byte) ([]byte, error) {
	n.Index.device.IndexLookups.Add(1)
	iterator := n.idleLookup.take()
	if iterator == nil {
		var err error
		iterator, err = n.Reader.NewIter(&pebble.IterOptions{UseL6Filters: true})
		if err != nil {
			return nil, err
		}
	}
	var value []byte
	if iterator.SeekPrefixGE(key) {
		value = bytes.Clone(iterator.Value())
	}
	if iterator.Error() == nil && n.idleLookup.offer(iterator) {
		return value, nil
	}
	return value, iterator.Close()
}
