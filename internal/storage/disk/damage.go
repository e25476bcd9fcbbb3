package disk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"skerry/internal/storage/pagecache"
)

const (
	// unreadableFillByte replaces the content of an unreadable block. Zeros would denote a torn write.
	unreadableFillByte = 0xff
	// maxLostKeys bounds the keys that wait for TakeLostKeys. A scrub finds the others.
	maxLostKeys = 64 << 10
)

// logDamage is the known damage that has not been repaired. Store.mutex protects it. It need not be
// durable, because the next scan of the log finds the same damage.
type logDamage struct {
	// segmentStarts identifies the segments that compaction must replace.
	segmentStarts []uint64
	lostKeys      map[string]bool
}

// reportDamagedSegment has the segment that contains position compacted.
func (s *Store) reportDamagedSegment(position uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	damaged := s.log.findSegment(position)
	if damaged.contains(position) && !slices.Contains(s.damage.segmentStarts, damaged.start) {
		s.damage.segmentStarts = append(s.damage.segmentStarts, damaged.start)
		notify(s.compactionSignal)
	}
}

func (s *Store) listDamagedSegments() (damaged []span) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, start := range s.damage.segmentStarts {
		damaged = append(damaged, s.log.findSegment(start).span)
	}
	return damaged
}

func (d *logDamage) addLostKey(key string) {
	if d.lostKeys == nil {
		d.lostKeys = map[string]bool{}
	}
	if len(d.lostKeys) < maxLostKeys {
		d.lostKeys[key] = true
	}
}

// TakeLostKeys returns, once each, the keys with a shard that compaction found corrupt or
// unreadable. Any reader that meets damage in the log starts such a compaction. The records of these
// keys are intact, and the caller restores their shards with Put. It does no I/O.
func (s *Store) TakeLostKeys() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys := slices.Sorted(maps.Keys(s.damage.lostKeys))
	s.damage.lostKeys = nil
	return keys
}

// readLogAroundBadBlocks is readLog, except that it fills unreadable blocks with unreadableFillByte.
func (s *Store) readLogAroundBadBlocks(ctx context.Context, b []byte, position uint64, priority Priority) error {
	return s.readLogWith(b, position, func(path string, b []byte, offset int64) error {
		if err := s.readFileAt(ctx, path, b, offset, priority); !errors.Is(err, ErrCorrupt) {
			return err
		}
		// One queued call keeps the reads sequential.
		return s.device.runQueued(ctx, priority, func() error { return s.readEachBlock(path, b, offset) })
	})
}

func (s *Store) readEachBlock(path string, b []byte, offset int64) error {
	for len(b) > 0 {
		size := min(len(b), int(pagecache.BlockSize-offset%pagecache.BlockSize))
		if err := s.readOrFillBlock(path, b[:size], offset); err != nil {
			return err
		}
		b = b[size:]
		offset += int64(size)
	}
	return nil
}

func (s *Store) readOrFillBlock(path string, block []byte, offset int64) error {
	key := handleKey{path: path, isDirect: true}
	if err := s.readRange(key, block, offset); !errors.Is(err, ErrCorrupt) {
		return err
	}
	// An outage of a controller fails all reads of many disks for a while, and loses nothing. The
	// block is lost only if it fails both before and after a successful read of another block.
	if err := s.device.runCritical("read after a read error", s.device.probe); err != nil {
		return err
	}
	err := s.readRange(key, block, offset)
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	s.options.Logger.Warn("skipping an unreadable block of the log", "path", path, "offset", offset, "error", err)
	for index := range block {
		block[index] = unreadableFillByte
	}
	return nil
}

// probe returns nil if the device can read one block from its medium.
func (d *device) probe() error {
	file, err := d.fs.Open(d.probePath, pagecache.Direct)
	if err == nil {
		err = errors.Join(pagecache.ReadDirect(file, make([]byte, 1), 0), file.Close())
	}
	if err != nil {
		return fmt.Errorf("probe path=%q: %w", d.probePath, err)
	}
	return nil
}

// replaceUnreadableIdentity moves the identity file to another sector, and verifies it there.
func (s *Store) replaceUnreadableIdentity() error {
	s.versions.mutex.Lock()
	defer s.versions.mutex.Unlock()
	if err := s.writeIdentity(s.Versions()); err != nil {
		return err
	}
	return s.verifyIdentity()
}
