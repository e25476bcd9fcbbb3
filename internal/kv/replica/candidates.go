package replica

import (
	"bytes"
	"slices"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/kv/protocol"
	"skerry/internal/storage/disk"
)

// Candidate is one version of a key, merged from the replies of several disks.
// It is marked if any disk has marked it.
type Candidate struct {
	disk.Record
	Holders      quorum.Mask // disks that know the version
	ShardHolders quorum.Mask // those that also hold a shard, as far as they have checked
	BodyDisks    quorum.Mask // those that store the whole body
	Shards       [][]byte    // received shards by position; nil if none
	ShardCount   int
}

// IsMarked reports whether the version is known to be committed.
func (c *Candidate) IsMarked() bool { return c.Flags&disk.Marked != 0 }

// HasData reports whether the received shards suffice to decode the version.
func (c *Candidate) HasData() bool { return c.ShardSize == 0 || c.ShardCount >= int(c.DataShards) }

// Report returns what the protocol needs to know about the version.
func (c *Candidate) Report() protocol.VersionReport {
	return protocol.VersionReport{
		Version: c.Version, Disks: c.Holders, IsMarked: c.IsMarked(), IsDecodable: c.HasData(), IsTombstone: c.Flags&disk.Tombstone != 0,
	}
}

// addPayload adds the shard or the body that the disk at position has sent, if any.
func (c *Candidate) addPayload(position int, payload []byte) {
	shardSize := int(c.ShardSize)
	switch {
	case c.HasData():
	case len(payload) == shardSize:
		c.addShard(position, payload)
	case len(payload) == shardSize*int(c.DataShards) && c.DataShards <= quorum.MaxDiskCount:
		for index := range int(c.DataShards) {
			c.addShard(index, payload[index*shardSize:][:shardSize])
		}
	}
}

func (c *Candidate) addShard(position int, shard []byte) {
	if c.Shards == nil {
		c.Shards = make([][]byte, quorum.MaxDiskCount)
	}
	if c.Shards[position] == nil {
		c.Shards[position] = append(buffer.Get(len(shard))[:0], shard...)
		c.ShardCount++
	}
}

// Candidates lists the versions of one key, newest first.
type Candidates []*Candidate

func (cs Candidates) search(version disk.Version) (index int, found bool) {
	return slices.BinarySearchFunc(cs, version, func(c *Candidate, v disk.Version) int { return v.Compare(c.Version) })
}

// Find returns the candidate for version, or nil.
func (cs Candidates) Find(version disk.Version) *Candidate {
	if index, found := cs.search(version); found {
		return cs[index]
	}
	return nil
}

// Filter returns the versions that a disk in counted holds. A reply that is no
// longer counted may contain a version whose tombstone has been purged.
func (cs Candidates) Filter(counted quorum.Mask) Candidates {
	isUncounted := func(c *Candidate) bool { return c.Holders&counted == 0 }
	if !slices.ContainsFunc(cs, isUncounted) {
		return cs
	}
	return slices.DeleteFunc(slices.Clone(cs), isUncounted)
}

// Read merges one disk's versions of the key, as written by appendVersions.
func (cs *Candidates) Read(position int, d *wire.Decoder) {
	for count := d.Count(); count > 0; count-- {
		record, shard := readRecord(d), d.Bytes()
		if d.Err() != nil {
			return
		}
		cs.add(position, record).addPayload(position, shard)
	}
}

// ReadSingleKeyReply merges the reply to a ReadRequest for one key.
func (cs *Candidates) ReadSingleKeyReply(position int, d *wire.Decoder) {
	readSourceState(d)
	cs.Read(position, d)
}

func (cs *Candidates) add(position int, record disk.Record) *Candidate {
	index, found := cs.search(record.Version)
	if !found {
		c := &Candidate{Record: record}
		c.Header = bytes.Clone(record.Header)
		c.Flags &^= disk.NoShard | disk.HasBody // These describe one disk's copy.
		*cs = slices.Insert(*cs, index, c)
	}
	c := (*cs)[index]
	c.Flags |= record.Flags & disk.Marked
	c.Holders |= quorum.MaskOf(position)
	if record.Flags&disk.NoShard == 0 {
		c.ShardHolders |= quorum.MaskOf(position)
	}
	if record.Flags&(disk.NoShard|disk.HasBody) == disk.HasBody {
		c.BodyDisks |= quorum.MaskOf(position)
	}
	return c
}

// ReleaseShards recycles the buffers of the received shards.
func (cs Candidates) ReleaseShards() {
	for _, c := range cs {
		for _, shard := range c.Shards {
			buffer.Put(shard)
		}
		c.Shards, c.ShardCount = nil, 0
	}
}

// appendVersions encodes one key's records. shards is nil or parallel to records.
func appendVersions(b []byte, records []disk.Record, shards [][]byte) []byte {
	b = wire.AppendInt(b, len(records))
	for index, record := range records {
		var shard []byte
		if shards != nil {
			shard = shards[index]
			if len(shard) < int(record.ShardSize) {
				record.Flags |= disk.NoShard
			}
		}
		b = wire.AppendBytes(appendRecord(b, &record), shard)
	}
	return b
}
