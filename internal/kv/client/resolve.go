package client

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

const unmarkedReadConcurrency = 16

// versionRound reads all revisions of some keys from V voting disks.
type revisionRound struct {
	round   quorum.Round
	set     *quorum.Set
	request []byte
	keys    []message.Candidates
	voting  diskset.Mask
}

func (r *revisionRound) AppendRequest(b []byte, _, _ int) (head, tail []byte) { return b, r.request }

func (r *revisionRound) ReadReply(position int, d *wire.Decoder) {
	if !message.ReadIsVoting(d) {
		return
	}
	r.voting |= diskset.MaskOf(position)
	for index := range r.keys {
		r.keys[index].Read(position, d)
	}
}

func (r *revisionRound) IsComplete(accepted diskset.Mask) bool {
	return (accepted & r.voting).Count() >= r.set.ValidationQuorum()
}

// isDisputed reports whether only some of the counted disks report the newest revision of key.
// Disks omit committed tombstones from a scan, so it may be deleted.
func (s *setScan) isDisputed(key *message.ScannedKey) bool {
	return len(key.Candidates) > 0 && key.Candidates[0].IsMarked() && s.counted&^key.Candidates[0].Disks != 0
}

func (s *setScan) findRole(key *message.ScannedKey) protocol.Role {
	role, _ := record.Key{Set: s.set.Index, Name: key.Key}.FindRole(s.layout)
	return role
}

func (s *setScan) isExported(key *message.ScannedKey) bool {
	return len(key.Candidates) > 0 && s.findRole(key) == protocol.Exporter
}

// needsHolder reports whether the newest revision of key is unmarked, or may be in a set that the scan does not read.
func (s *setScan) needsHolder(key *message.ScannedKey) bool {
	role := s.findRole(key)
	if len(key.Candidates) == 0 || role == protocol.Foreign {
		return false
	}
	return !key.Candidates[0].IsMarked() || role == protocol.Exporter && !s.readsImporters
}

func (s *setScan) needsFurtherRound(key *message.ScannedKey) bool {
	return s.isDisputed(key) || s.needsHolder(key) || s.readsImporters && s.isExported(key)
}

// isLikelyLive is certain for a key that needs no further round.
func (s *setScan) isLikelyLive(key *message.ScannedKey) bool {
	return len(key.Candidates) > 0 && key.Candidates[0].Flags&s.request.GetAbsenceFlags() == 0 && s.findRole(key) != protocol.Foreign
}

// completeRevisions leaves each key of the page with the newest revision of V voting disks.
func (c *Client) completeRevisions(ctx context.Context, scan *setScan) error {
	var disputed []*message.ScannedKey
	for _, key := range scan.keys {
		if scan.isDisputed(key) {
			disputed = append(disputed, key)
		}
	}
	revisions, err := c.readRevisions(ctx, scan.set, disputed)
	if err != nil {
		return err
	}
	for index, key := range disputed {
		key.Candidates = revisions[index]
	}
	return nil
}

// readRevisions returns the revisions of each key on V voting disks of set, tombstones included.
func (c *Client) readRevisions(ctx context.Context, set *quorum.Set, keys []*message.ScannedKey) ([]message.Candidates, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	request := message.ReadRequest{Detail: message.DetailRevisions}
	for _, key := range keys {
		request.Keys = append(request.Keys, key.Key)
	}
	revisions := make([]message.Candidates, len(keys))
	err := c.retryRound(ctx, set, func(bool) error {
		r := &revisionRound{set: set, request: request.Append(nil), keys: make([]message.Candidates, len(keys))}
		result := r.round.Run(set, c.planScan(ctx, rpc.ReadRecords, set.ValidationQuorum()), r)
		for index := range keys {
			revisions[index] = r.keys[index].Filter(result.Accepted)
		}
		return result.Err
	})
	return revisions, err
}

// resolveKeys returns the value of each key of the page, or the zero Value if it is absent.
func (c *Client) resolveKeys(ctx context.Context, scan *setScan, isStrict bool) (values []record.Value, err error) {
	values = make([]record.Value, len(scan.keys))
	var holderIndexes []int
	for index, key := range scan.keys {
		switch {
		case scan.needsHolder(key):
			holderIndexes = append(holderIndexes, index)
		case !scan.isLikelyLive(key):
		case key.PrecedesSkip:
			values[index].Revision = key.Candidates[0].Revision
		default:
			values[index], err = record.ParseValue(key.Candidates[0].Record)
			if err != nil {
				return nil, err
			}
		}
	}
	if len(holderIndexes) == 0 {
		return values, nil
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(unmarkedReadConcurrency)
	for _, index := range holderIndexes {
		key := scan.keys[index]
		group.Go(func() (err error) {
			values[index], err = c.resolveUnmarked(groupContext, record.Key{Set: scan.set.Index, Name: key.Key}, key.Candidates[0].Record, scan.request.OmitsDeleteMarkers, isStrict)
			return err
		})
	}
	return values, group.Wait()
}

func (c *Client) resolveUnmarked(ctx context.Context, key record.Key, newest revisioned.Record, omitsDeleteMarkers, isStrict bool,
) (value record.Value, err error) {
	switch {
	case isStrict:
		value, err = c.Rewrite(ctx, key)
	case omitsDeleteMarkers:
		value, err = c.Get(ctx, key, false)
	default:
		value, err = c.GetHead(ctx, key)
	}
	switch {
	case isStrict && errors.Is(err, record.ErrScopeClosed):
		return record.ParseValue(newest) // only the rewrite of a live revision is refused
	case errors.Is(err, record.ErrNotFound) && omitsDeleteMarkers:
		return record.Value{}, nil
	case errors.Is(err, record.ErrNotFound):
		return value, nil // zero unless it is a delete marker
	}
	return value, err
}
