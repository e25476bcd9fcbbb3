package catchup

import (
	"math/bits"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/kv/voter"
	"skerry/internal/storage/disk"
)

const (
	// maxDigestPageSize is the number of keys in one request, which a peer scans in about 130 ms.
	// A round waits up to 100 ms more for its slowest peer, which would dominate a smaller page.
	maxDigestPageSize = 1 << 16
	// A reply ends once its ranges have maxExcessKeyCount keys more than the asker's, or at maxListingBytes.
	maxExcessKeyCount = 1024
	maxListingBytes   = 4 << 20
)

// digest is the sum of the hashes of some revisions.
type digest xxh3.Uint128

func (d *digest) add(hash xxh3.Uint128) {
	var carry uint64
	d.Lo, carry = bits.Add64(d.Lo, hash.Lo, 0)
	d.Hi, _ = bits.Add64(d.Hi, hash.Hi, carry)
}

// keyRange describes the keys of one disk from start to the start of the next range.
type keyRange struct {
	start    string
	keyCount int
	digest   digest
}

// compareRequest asks a peer for its revisions in those ranges in which its digest differs.
type compareRequest struct {
	seed   uint64
	ranges []keyRange
	// end follows the last range. It is "" at the end of the index.
	end string
}

func (r *compareRequest) append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendUint64(b, r.seed), len(r.ranges))
	for _, keys := range r.ranges {
		b = wire.AppendInt(wire.AppendString(b, keys.start), keys.keyCount)
		b = wire.AppendUint64(wire.AppendUint64(b, keys.digest.Hi), keys.digest.Lo)
	}
	return wire.AppendString(b, r.end)
}

// readCompareRequest fails d unless there is a range, and all are in ascending order.
func readCompareRequest(d *wire.Decoder) (r compareRequest) {
	r.seed = d.Uint64()
	for count := d.Int(maxDigestPageSize); count > 0 && d.Err() == nil; count-- {
		keys := keyRange{start: d.Text(), keyCount: d.Int(maxDigestPageSize), digest: digest{Hi: d.Uint64(), Lo: d.Uint64()}}
		if len(r.ranges) > 0 && keys.start <= r.ranges[len(r.ranges)-1].start {
			d.Fail()
		}
		r.ranges = append(r.ranges, keys)
	}
	if r.end = d.Text(); len(r.ranges) == 0 {
		d.Fail()
	}
	return r
}

// compareReply lists the revisions of the differing ranges below nextKey, which is "" if that covers the whole request.
type compareReply struct {
	changes []revisioned.Change
	nextKey string
}

func (r *compareReply) append(b []byte) []byte {
	return wire.AppendString(message.AppendChanges(b, r.changes), r.nextKey)
}

func decodeCompareReply(body []byte) (compareReply, error) {
	d := wire.NewDecoder(body)
	message.ReadSourceState(d)
	reply := compareReply{changes: message.ReadChanges(d), nextKey: d.Text()}
	return reply, d.Err()
}

// localPage describes consecutive keys of the local disk.
type localPage struct {
	compareRequest
	// hashes has one element for each revision.
	hashes []xxh3.Uint128
	// incompleteKeys have a revision without its shard, which digests do not show.
	incompleteKeys []string
}

// readLocalPage digests up to keyLimit keys from start, in ranges of rangeKeyCount.
func readLocalPage(store *disk.Store, start string, keyLimit, rangeKeyCount int) (*localPage, error) {
	hasher := changeHasher{seed: rand.Uint64()}
	page := &localPage{compareRequest: compareRequest{seed: hasher.seed, ranges: []keyRange{{start: start}}}}
	keyCount := 0
	err := store.Scan(start, "", func(key string, records []revisioned.Record) (string, bool) {
		if keyCount == keyLimit {
			page.end = key
			return "", false
		}
		if page.ranges[len(page.ranges)-1].keyCount == rangeKeyCount {
			page.ranges = append(page.ranges, keyRange{start: key})
		}
		keyCount++
		current := &page.ranges[len(page.ranges)-1]
		current.keyCount++
		var flags revisioned.Flags
		for _, record := range records {
			hash := hasher.computeHash(revisioned.Change{Key: key, Revision: record.Revision, Flags: record.Flags})
			current.digest.add(hash)
			page.hashes = append(page.hashes, hash)
			flags |= record.Flags
		}
		if flags&revisioned.NoShard != 0 {
			page.incompleteKeys = append(page.incompleteKeys, key)
		}
		return "", true
	})
	return page, err
}

// listHeldChanges returns the revisions of the page, so that only the others cost a lookup.
func (p *localPage) listHeldChanges() *heldChanges {
	held := &heldChanges{hasher: changeHasher{seed: p.seed}, current: make(map[xxh3.Uint128]struct{}, len(p.hashes))}
	for _, hash := range p.hashes {
		held.add(hash)
	}
	return held
}

// countKeysBelow counts the keys of the ranges that start below end, or of all if end is "".
func (p *localPage) countKeysBelow(end string) (keyCount int) {
	for _, keys := range p.ranges {
		if end == "" || keys.start < end {
			keyCount += keys.keyCount
		}
	}
	return keyCount
}

// rangeLister builds the reply to a compareRequest from the keys of a disk.
type rangeLister struct {
	compareReply
	hasher changeHasher
	// remaining starts with the asker's description of the current range, and actual is that of this disk so far.
	remaining []keyRange
	actual    keyRange
	// The first keptCount changes belong to earlier ranges.
	keptCount, keptBytes, listedBytes, excessKeyCount int
}

// listDifferingRanges answers request from store.
func listDifferingRanges(store *disk.Store, request *compareRequest) (compareReply, error) {
	lister := rangeLister{hasher: changeHasher{seed: request.seed}, remaining: request.ranges}
	err := store.Scan(request.ranges[0].start, request.end, lister.addKey)
	if lister.nextKey == "" {
		lister.endRange()
	}
	return lister.compareReply, err
}

func (l *rangeLister) addKey(key string, records []revisioned.Record) (seekTo string, more bool) {
	for len(l.remaining) > 1 && key >= l.remaining[1].start {
		l.endRange()
	}
	if l.excessKeyCount >= maxExcessKeyCount || l.listedBytes >= maxListingBytes {
		l.nextKey = key
		return "", false
	}
	if l.actual.keyCount++; l.actual.keyCount > l.remaining[0].keyCount {
		l.excessKeyCount++
	}
	for _, record := range records {
		change := revisioned.Change{Key: key, Revision: record.Revision, Flags: record.Flags}
		l.actual.digest.add(l.hasher.computeHash(change))
		l.changes = append(l.changes, change)
		l.listedBytes += len(key) + message.RecordOverheadBytes
	}
	return "", true
}

// endRange drops the changes of the current range if the asker has the same.
func (l *rangeLister) endRange() {
	if l.actual.digest == l.remaining[0].digest {
		l.changes, l.listedBytes = l.changes[:l.keptCount], l.keptBytes
	}
	l.keptCount, l.keptBytes = len(l.changes), l.listedBytes
	l.remaining, l.actual = l.remaining[1:], keyRange{}
}

func (s *Source) handleCompareRanges(c voter.Call, body []byte) error {
	d := wire.NewDecoder(body)
	request := readCompareRequest(d)
	if d.Err() != nil {
		return d.Err()
	}
	s.voter.Serve(c, func() ([]byte, error) {
		state := []byte{byte(s.voter.GetSourceState())}
		reply, err := listDifferingRanges(s.store, &request)
		return reply.append(state), err
	})
	return nil
}
