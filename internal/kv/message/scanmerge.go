package message

import (
	"bytes"
	"slices"
	"strings"

	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
)

// ScannedKey is one key, merged from the scans of several disks.
type ScannedKey struct {
	Key string
	Candidates
	// PrecedesSkip is set if a disk skipped the rest of this key's common prefix. That disk omits the Header.
	PrecedesSkip bool
}

// ScanMerger merges replies to one ScanRequest. The zero value is ready to use.
type ScanMerger struct {
	// NextKey is the smallest key that some reply does not cover, or "" if none is truncated.
	NextKey string
	// OpenScopes are the disks on which the scope of the request's Prefix is open.
	OpenScopes diskset.Mask

	keys []*ScannedKey // ordered

	// Disks that are up to date send the same bytes, which are decoded once.
	firstReply            []byte
	firstDisk, equalDisks diskset.Mask
}

// Add merges one disk's reply.
func (m *ScanMerger) Add(position int, d *wire.Decoder) {
	reply := d.Rest()
	if m.firstDisk != 0 && bytes.Equal(reply, m.firstReply) {
		m.equalDisks |= diskset.MaskOf(position)
		m.OpenScopes = m.addEqualDisks(m.OpenScopes)
		return
	}
	if m.decodeReply(position, wire.NewDecoder(reply)) != nil {
		d.Fail()
	} else if m.firstDisk == 0 {
		m.firstDisk = diskset.MaskOf(position)
		m.firstReply = bytes.Clone(reply)
	}
}

func (m *ScanMerger) decodeReply(position int, d *wire.Decoder) error {
	for ReadSourceState(d); d.Bool(); {
		scanned := m.getKey(d.Text())
		scanned.PrecedesSkip = d.Bool() || scanned.PrecedesSkip
		scanned.Read(position, d)
	}
	if nextKey := d.Text(); nextKey != "" && (m.NextKey == "" || nextKey < m.NextKey) {
		m.NextKey = nextKey
	}
	if d.Bool() {
		m.OpenScopes |= diskset.MaskOf(position)
	}
	return d.Err()
}

func (m *ScanMerger) getKey(key string) *ScannedKey {
	index, found := len(m.keys), false
	if index > 0 && key <= m.keys[index-1].Key {
		index, found = slices.BinarySearchFunc(m.keys, key, func(scanned *ScannedKey, key string) int { return strings.Compare(scanned.Key, key) })
	}
	if !found {
		m.keys = slices.Insert(m.keys, index, &ScannedKey{Key: key})
	}
	return m.keys[index]
}

func (m *ScanMerger) addEqualDisks(disks diskset.Mask) diskset.Mask {
	if disks&m.firstDisk == 0 {
		return disks
	}
	return disks | m.equalDisks
}

// ListKeys returns, in order, the keys that every reply covers.
func (m *ScanMerger) ListKeys() []*ScannedKey {
	m.keys = slices.DeleteFunc(m.keys, func(scanned *ScannedKey) bool {
		return m.NextKey != "" && scanned.Key >= m.NextKey || len(scanned.Candidates) == 0
	})
	for _, scanned := range m.keys {
		for _, candidate := range scanned.Candidates {
			candidate.Disks = m.addEqualDisks(candidate.Disks)
			candidate.ShardDisks = m.addEqualDisks(candidate.ShardDisks)
			candidate.BodyDisks = m.addEqualDisks(candidate.BodyDisks)
		}
	}
	return m.keys
}
