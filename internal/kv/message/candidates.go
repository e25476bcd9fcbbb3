package message

import (
	"bytes"
	"slices"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
)

// Candidate is one revision of a key, merged from the replies of several disks.
// It is marked if any disk has marked it.
type Candidate struct {
	revisioned.Record
	Disks      diskset.Mask // disks that know the revision
	ShardDisks diskset.Mask // those that also hold a shard, as far as they have checked
	BodyDisks  diskset.Mask // those that store the whole body
	Shards     [][]byte     // received shards by position; nil if none
	ShardCount int
	// NoShardDisks have reported that they lack their shard or cannot read it.
	NoShardDisks diskset.Mask
}

// IsMarked reports whether the revision is known to be committed.
func (c *Candidate) IsMarked() bool { return c.Flags&revisioned.Marked != 0 }

// HasData reports whether the received shards suffice to decode the revision.
func (c *Candidate) HasData() bool { return c.ShardSize == 0 || c.ShardCount >= int(c.DataShards) }

// Report returns what the protocol needs to know about the revision.
func (c *Candidate) Report() protocol.RevisionReport {
	return protocol.RevisionReport{
		Revision: c.Revision, Disks: c.Disks, IsMarked: c.IsMarked(), IsDecodable: c.HasData(), IsTombstone: c.Flags&revisioned.Tombstone != 0,
	}
}

// addPayload adds the shard or the body that the disk at position has sent, if any.
func (c *Candidate) addPayload(position int, payload []byte) {
	shardSize := int(c.ShardSize)
	switch {
	case c.HasData():
	case len(payload) == shardSize:
		c.addShard(position, payload)
	case len(payload) == shardSize*int(c.DataShards) && c.DataShards <= diskset.MaxDiskCount:
		for index := range int(c.DataShards) {
			c.addShard(index, payload[index*shardSize:][:shardSize])
		}
	}
}

func (c *Candidate) addShard(position int, shard []byte) {
	if c.Shards == nil {
		c.Shards = make([][]byte, diskset.MaxDiskCount)
	}
	if c.Shards[position] == nil {
		c.Shards[position] = append(buffer.Get(len(shard))[:0], shard...)
		c.ShardCount++
	}
}

// Candidates lists the revisions of one key, newest first.
type Candidates []*Candidate

func (cs Candidates) search(revision revisioned.Revision) (index int, found bool) {
	return slices.BinarySearchFunc(cs, revision, func(c *Candidate, v revisioned.Revision) int { return v.Compare(c.Revision) })
}

// Find returns the candidate for revision, or nil.
func (cs Candidates) Find(revision revisioned.Revision) *Candidate {
	if index, found := cs.search(revision); found {
		return cs[index]
	}
	return nil
}

// Filter returns the revisions that a disk in counted holds. A reply that is no
// longer counted may contain a revision whose tombstone has been purged.
func (cs Candidates) Filter(counted diskset.Mask) Candidates {
	isUncounted := func(c *Candidate) bool { return c.Disks&counted == 0 }
	if !slices.ContainsFunc(cs, isUncounted) {
		return cs
	}
	return slices.DeleteFunc(slices.Clone(cs), isUncounted)
}

// Read merges one disk's revisions of the key, as written by AppendRevisions.
func (cs *Candidates) Read(position int, d *wire.Decoder) {
	for count := d.Count(); count > 0; count-- {
		record, shard := readRecord(d), d.Bytes()
		if d.Err() != nil {
			return
		}
		cs.Add(position, record).addPayload(position, shard)
	}
}

// ReadSingleKeyReply merges the reply to a ReadRequest for one key.
func (cs *Candidates) ReadSingleKeyReply(position int, d *wire.Decoder) {
	ReadSourceState(d)
	cs.Read(position, d)
}

// Add merges one revision that the disk at position has, and returns its candidate.
func (cs *Candidates) Add(position int, record revisioned.Record) *Candidate {
	index, found := cs.search(record.Revision)
	if !found {
		c := &Candidate{Record: record}
		c.Header = bytes.Clone(record.Header)
		c.Flags &^= revisioned.NoShard | revisioned.HasBody // These describe one disk's copy.
		*cs = slices.Insert(*cs, index, c)
	}
	c := (*cs)[index]
	c.Flags |= record.Flags & revisioned.Marked
	c.Disks |= diskset.MaskOf(position)
	if record.Flags&revisioned.NoShard == 0 {
		c.ShardDisks |= diskset.MaskOf(position)
	} else {
		c.NoShardDisks |= diskset.MaskOf(position)
	}
	if record.Flags&(revisioned.NoShard|revisioned.HasBody) == revisioned.HasBody {
		c.BodyDisks |= diskset.MaskOf(position)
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

// AppendRevisions encodes one key's records. shards is nil or parallel to records.
func AppendRevisions(b []byte, records []revisioned.Record, shards [][]byte) []byte {
	b = wire.AppendInt(b, len(records))
	for index, record := range records {
		var shard []byte
		if shards != nil {
			shard = shards[index]
			if len(shard) < int(record.ShardSize) {
				record.Flags |= revisioned.NoShard
			}
		}
		b = wire.AppendBytes(appendRecord(b, &record), shard)
	}
	return b
}
