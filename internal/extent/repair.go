package extent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/cluster/transport"
	"skerry/internal/storage/disk"
)

const (
	// repairStepSize is the maximum size of one read. A hard disk transfers it
	// in about 20 ms, so seeks take less than a third of a rebuild.
	repairStepSize = 4 << 20
	// maxRepairBytes bounds the source buffers of a server's repairs.
	maxRepairBytes = 256 << 20
)

// Throttle is called after each I/O step of a verification, with the
// step's duration. A nil Throttle does not delay.
type Throttle func(ctx context.Context, worked time.Duration)

// Admit is called before each I/O step of a repair, and returns the step's size:
// maxSize or a smaller multiple of the block size. A nil Admit does not delay.
type Admit func(ctx context.Context, maxSize int) int

// SetDamageHandler sets the function that learns of a local shard that a read
// found missing or corrupt. It may be called repeatedly for one extent, also for
// one that no record references, and must not block.
func (s *Service) SetDamageHandler(handler func(set int, e Extent)) { s.damageHandler.Store(&handler) }

func (s *Service) reportDamage(set int, e Extent) {
	s.counters.damagedShards.Add(1)
	if handler := s.damageHandler.Load(); handler != nil {
		(*handler)(set, e)
	}
}

// IsDamage reports whether err means that a shard is missing or corrupt.
func IsDamage(err error) bool {
	return errors.Is(err, disk.ErrNotFound) || errors.Is(err, disk.ErrCorrupt)
}

func (s *Service) findLocalShardIndex(set int, e Extent) int {
	return e.findShardIndex(s.sets[set].Position, s.geometry.DiskCount)
}

// readLocalRange returns the verified bytes of r in a buffer from buffer.Get,
// which has spare capacity for a status.
func readLocalRange(ctx context.Context, store *disk.Store, e Extent, r shardRange, priority disk.Priority) (data []byte, err error) {
	storedOffset, storedSize := e.locateStoredBlocks(r)
	stored := buffer.Get(storedSize)
	readSize, err := store.ReadExtent(ctx, e.ID, stored, int64(storedOffset), priority)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
	case readSize < storedSize:
		store.CountCorruption()
		err = fmt.Errorf("shard is truncated at storedOffset=%d: %w", storedOffset+readSize, disk.ErrCorrupt)
	default:
		if data, err = extractRange(e.ID, r, stored); err != nil {
			store.CountCorruption()
		}
	}
	if err != nil {
		buffer.Put(stored)
		return nil, fmt.Errorf("%v: %w", e, err)
	}
	return data, nil
}

// CheckShard checks the presence and size of the local shard of e without
// reading it. The error matches disk.ErrNotFound or disk.ErrCorrupt if the shard
// needs repair.
func (s *Service) CheckShard(set int, e Extent) error {
	store, err := s.findStore(set)
	if err != nil {
		return err
	}
	info, err := store.StatExtent(e.ID)
	if err != nil {
		return fmt.Errorf("%v: %w", e, err)
	}
	return e.checkStoredSize(info.Size)
}

func (e Extent) checkStoredSize(storedSize int64) error {
	if expected := e.storedShardSize(); storedSize != expected {
		return fmt.Errorf("%v: storedSize=%d, expected %d: %w", e, storedSize, expected, disk.ErrCorrupt)
	}
	return nil
}

// VerifyShard is CheckShard followed by a verification of every checksum, at
// scrub priority. It returns the number of bytes verified.
func (s *Service) VerifyShard(ctx context.Context, set int, e Extent, throttle Throttle) (int64, error) {
	store, err := s.findStore(set)
	if err == nil {
		err = s.CheckShard(set, e)
	}
	if err != nil {
		return 0, err
	}
	return s.walkLocalShard(ctx, set, e, nil, func(r shardRange) error {
		startedAt := time.Now()
		data, err := readLocalRange(ctx, store, e, r, disk.Scrub)
		buffer.Put(data)
		if err == nil && throttle != nil {
			throttle(ctx, time.Since(startedAt))
		}
		return err
	})
}

// walkLocalShard calls step for consecutive ranges of the local shard of e, and
// returns the number of bytes processed.
func (s *Service) walkLocalShard(ctx context.Context, set int, e Extent, admit Admit, step func(shardRange) error) (int64, error) {
	r := shardRange{index: s.findLocalShardIndex(set, e)}
	for ; r.offset < e.shardSize(); r.offset += r.length {
		r.length = min(repairStepSize, e.shardSize()-r.offset)
		if admit != nil {
			r.length = admit(ctx, r.length)
		}
		err := ctx.Err()
		if err == nil {
			err = step(r)
		}
		if err != nil {
			return int64(r.offset), err
		}
	}
	return int64(r.offset), nil
}

// RepairShard decodes the local shard of e from the other disks, and durably
// replaces whatever the local disk holds. It returns the number of bytes written.
// If owner is nil, it is copied from another disk.
func (s *Service) RepairShard(ctx context.Context, set int, e Extent, owner []byte, admit Admit) (int64, error) {
	store, err := s.findStore(set)
	if err == nil && owner == nil {
		owner, err = s.FetchOwner(ctx, set, e.ID)
	}
	if err != nil {
		return 0, err
	}
	file := shardFile{store: store, priority: disk.Heal}
	defer file.abortUnlessCommitted()
	size, err := s.walkLocalShard(ctx, set, e, admit, func(r shardRange) error {
		stored, err := s.decodeStoredRange(ctx, set, e, r)
		if err != nil {
			return err
		}
		defer buffer.Put(stored)
		header := writeHeader{id: e.ID, owner: owner, maxStoredSize: int(e.storedShardSize()),
			storedOffset: computeStoredSize(r.offset), commit: r.end() == e.shardSize()}
		return file.applyWrite(header, stored)
	})
	if err != nil {
		return 0, fmt.Errorf("repair %v: %w", e, err)
	}
	s.counters.repairedShards.Add(1)
	s.counters.repairedBytes.Add(uint64(size))
	return size, nil
}

// decodeStoredRange returns r with its checksums, in a buffer from buffer.Get.
func (s *Service) decodeStoredRange(ctx context.Context, set int, e Extent, r shardRange) ([]byte, error) {
	sourceBytes := int64(r.length * e.DataShards)
	if err := s.repairMemory.Acquire(ctx, sourceBytes); err != nil {
		return nil, err
	}
	defer s.repairMemory.Release(sourceBytes)
	decoded, err := s.gatherRanges(ctx, set, e, s.healReads, []shardRange{r})
	if err != nil {
		return nil, err
	}
	defer buffer.Put(decoded[0])
	stored := buffer.Get(computeStoredSize(r.length))[:0]
	for _, part := range appendStoredParts(nil, e.ID, r.index, r.offset, decoded[0]) {
		stored = append(stored, part...)
	}
	return stored, nil
}

// FetchOwner returns the WriteRequest.Owner of an extent from any disk that holds a shard.
func (s *Service) FetchOwner(ctx context.Context, set int, id disk.ExtentID) ([]byte, error) {
	diskErrors := []error{ErrUnavailable}
	for position := range s.sets[set].ResponsivePositions().Positions() {
		callContext, cancel := context.WithTimeout(ctx, stallTimeout)
		owner, err := s.callDisk(callContext, set, position, transport.Small, methodGetOwner, s.newRequest(set), id[:])
		cancel()
		if err == nil {
			return owner, nil
		}
		diskErrors = append(diskErrors, describeDiskError(position, err))
	}
	return nil, fmt.Errorf("fetch owner of extent id=%x: %w", id[:], errors.Join(diskErrors...))
}
