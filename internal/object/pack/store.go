// Package pack stores the bytes of many objects in one extent, and removes that extent once none needs it.
// Package maintenance/pack decides when. docs/protocol.md argues why these rules suffice:
//
//   - Only a swap gives a version a reference to a pack, and the pack's manifest lists that version.
//   - A swap commits only under a token at which the pack's record was open.
//   - The record is deleted only after it was closed, and each member was then rewritten and found without the reference.
package pack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"skerry/internal/base/worker"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/kv"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/reference"
)

// memberTimeout bounds one operation on one member, so that a stuck key hardly delays the others.
const memberTimeout = 30 * time.Second

// Options are the dependencies of a Store.
type Options struct {
	Records    *kv.Store
	Extents    *extentclient.Client
	Writer     *reference.Writer
	References *reference.Tracker
	Gate       *format.Gate
}

// Store creates and removes packs. It has no background goroutines.
type Store struct {
	options Options
	// buffers limits the server to one pack in memory, however many disks it has.
	buffers *semaphore.Weighted
}

// NewStore returns a Store that is safe for concurrent use.
func NewStore(options Options) *Store {
	return &Store{options: options, buffers: semaphore.NewWeighted(1)}
}

// CheckFormatVersion returns an error until the cluster's upgrade permits packs.
func (s *Store) CheckFormatVersion() error { return s.options.Gate.Require(format.Version5, "packing") }

// Throttle runs one batch of work, and then pauses in proportion to its cost.
type Throttle func(work func())

// runInBatches calls task for the index of each of members, batchSize at a time, and returns the error of each call.
// The versions of one key take turns, because one commit with all their rows could exceed the backlog of a disk.
func runInBatches(ctx context.Context, members []codec.PackMember, batchSize int, throttle Throttle, task func(ctx context.Context, index int) error) []error {
	taskErrors := make([]error, len(members))
	runTask := func(index int) error {
		ctx, cancel := context.WithTimeout(ctx, memberTimeout)
		defer cancel()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return task(ctx, index)
	}
	for start := 0; start < len(members); start += batchSize {
		indexesByKey := map[string][]int{}
		for index := start; index < min(len(members), start+batchSize); index++ {
			indexesByKey[members[index].ObjectName] = append(indexesByKey[members[index].ObjectName], index)
		}
		throttle(func() {
			worker.RunConcurrently(slices.Sorted(maps.Keys(indexesByKey)), batchSize, func(_ int, name string) {
				var err error
				for _, index := range indexesByKey[name] {
					// The next version of an unavailable key would only wait for another timeout.
					if !errors.Is(err, record.ErrUnavailable) && !errors.Is(err, context.DeadlineExceeded) {
						err = runTask(index)
					}
					taskErrors[index] = err
				}
			})
		})
	}
	return taskErrors
}

// Pack is a pack's record as it was read.
type Pack struct {
	recordname.PackRef
	codec.PackRecord
	// ModTime is the time of the pack's creation, or of its closing.
	ModTime time.Time
}

// Decode returns the pack with the record name and value, which must have its Data.
func Decode(name string, value record.Value) (*Pack, error) {
	parsed, _ := recordname.Parse(name)
	stored, err := codec.DecodePack(value)
	if err != nil {
		return nil, fmt.Errorf("%v: %w", parsed, err)
	}
	return &Pack{PackRef: parsed.Pack, PackRecord: stored, ModTime: value.ModTime}, nil
}

// IsReferencedBy reports whether the bytes of stored are in p.
func (p *Pack) IsReferencedBy(stored *codec.ObjectRecord) bool {
	packed := stored.FindPackRange()
	return packed != nil && packed.GetRef() == p.PackRef
}

// Read returns the pack with the record key, or record.ErrNotFound.
func (s *Store) Read(ctx context.Context, key record.Key) (*Pack, error) {
	value, err := s.options.Records.Get(ctx, key, true)
	if err != nil {
		return nil, err
	}
	return Decode(key.Name, value)
}

// List iterates over the keys of the packs in set. An error is the last element.
func (s *Store) List(ctx context.Context, set int) iter.Seq2[record.Key, error] {
	request := record.ScanRequest{Sets: []int{set}, Prefix: recordname.KindPack.FormatPrefix(), Limit: codec.MaxPageEntries}
	return recordio.DecodeEntries(recordio.Scan(ctx, s.options.Records, request), func(key record.Key, _ record.Value) (record.Key, error) { return key, nil })
}

// SelectDeadMembers returns those of members that do not reference p now. Unlike Remove, it proves nothing about later swaps.
func (s *Store) SelectDeadMembers(ctx context.Context, p *Pack, members []codec.PackMember, throttle Throttle) (dead []codec.PackMember, err error) {
	isDead := make([]bool, len(members))
	err = cmp.Or(runInBatches(ctx, members, recordio.MaxConcurrency, throttle, func(ctx context.Context, index int) error {
		stored, err := s.options.References.ReadMember(ctx, members[index])
		isDead[index] = err == nil && !p.IsReferencedBy(&stored)
		return err
	})...)
	for index, member := range members {
		if isDead[index] {
			dead = append(dead, member)
		}
	}
	return dead, err
}

// Close makes every later swap into p fail. Its members stay readable. It succeeds if the record is closed or deleted already.
func (s *Store) Close(ctx context.Context, p *Pack) error {
	closed := p.PackRecord
	closed.IsClosed = true
	write := closed.Encode()
	write.Condition.IfMatch = codec.PackOpen
	_, err := s.options.Records.Write(ctx, codec.LocatePack(p.PackRef), write)
	if recordio.IsConditionFailure(err) {
		return nil
	}
	return err
}

// Remove deletes the record of p, after which garbage collection removes its extent. It first
// unpacks each member that still references p, so a wrong choice of p costs only space.
func (s *Store) Remove(ctx context.Context, p *Pack, throttle Throttle) error {
	if err := s.Close(ctx, p); err != nil {
		return err
	}
	memberErrors := runInBatches(ctx, p.Manifest, recordio.MaxConcurrency, throttle, func(ctx context.Context, index int) error {
		return s.options.References.ReleaseMember(ctx, p.Manifest[index], p.PackRef)
	})
	if err := cmp.Or(memberErrors...); err != nil {
		return err
	}
	_, err := s.options.Records.Write(ctx, codec.LocatePack(p.PackRef), record.Write{Delete: true, Condition: record.Condition{IfMatch: codec.PackClosed}})
	if errors.Is(err, record.ErrNotFound) {
		return nil
	}
	return err
}
