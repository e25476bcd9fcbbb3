package client

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/kv/replica"
	"skerry/internal/storage/disk"
)

const unmarkedReadConcurrency = 16

// versionRound reads all versions of some keys from V voting disks.
type versionRound struct {
	round   quorum.Round
	set     *quorum.Set
	request []byte
	keys    []replica.Candidates
	voting  quorum.Mask
}

func (r *versionRound) AppendRequest(b []byte, _, _ int) (head, tail []byte) { return b, r.request }

func (r *versionRound) ReadReply(position int, d *wire.Decoder) {
	if !replica.ReadIsVoting(d) {
		return
	}
	r.voting |= quorum.MaskOf(position)
	for index := range r.keys {
		r.keys[index].Read(position, d)
	}
}

func (r *versionRound) IsComplete(accepted quorum.Mask) bool {
	return (accepted & r.voting).Count() >= r.set.ValidationQuorum()
}

// completeVersions leaves each key with the versions of V voting disks. Disks omit committed
// tombstones from a scan, so a version that only some of those in counted report may be deleted.
func (c *Client) completeVersions(ctx context.Context, set *quorum.Set, keys []*replica.ScannedKey, counted quorum.Mask) error {
	var disputed []*replica.ScannedKey
	request := replica.ReadRequest{Detail: replica.DetailVersions}
	for _, key := range keys {
		key.Candidates = key.Filter(counted)
		if len(key.Candidates) > 0 && key.Candidates[0].IsMarked() && counted&^key.Candidates[0].Holders != 0 {
			disputed = append(disputed, key)
			request.Keys = append(request.Keys, key.Key)
		}
	}
	if len(disputed) == 0 {
		return nil
	}
	return c.retryRound(ctx, set, func(bool) error {
		r := &versionRound{set: set, request: request.Append(nil), keys: make([]replica.Candidates, len(disputed))}
		result := r.round.Run(set, c.planScan(replica.MethodRead, set.ValidationQuorum()), r)
		for index, key := range disputed {
			key.Candidates = r.keys[index].Filter(result.Accepted)
		}
		return result.Err
	})
}

// resolveKeys returns each key's value, or the zero Value if it is absent.
// A key whose newest version is unmarked goes through its holder, and so does one that another set may have imported.
func (c *Client) resolveKeys(ctx context.Context, scan *setScan, keys []*replica.ScannedKey, isStrict bool) ([]record.Value, error) {
	values := make([]record.Value, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(unmarkedReadConcurrency)
	var parseErr error
	for index, key := range keys {
		located := record.Key{Set: scan.set.Index, Name: key.Key}
		role, _ := located.FindRole(scan.layout)
		if len(key.Candidates) == 0 || role == protocol.Foreign {
			continue
		}
		newest := key.Candidates[0]
		if !newest.IsMarked() || role == protocol.Exporter {
			group.Go(func() (err error) {
				values[index], err = c.resolveUnmarked(ctx, located, newest.Record, isStrict)
				return err
			})
		} else if newest.Flags&disk.Tombstone == 0 && parseErr == nil {
			values[index], parseErr = record.ParseValue(newest.Record)
		}
	}
	return values, errors.Join(group.Wait(), parseErr)
}

func (c *Client) resolveUnmarked(ctx context.Context, key record.Key, newest disk.Record, isStrict bool) (value record.Value, err error) {
	if isStrict {
		value, err = c.Rewrite(ctx, key)
	} else {
		value, err = c.Get(ctx, key, false)
	}
	switch {
	case isStrict && errors.Is(err, record.ErrScopeClosed):
		return record.ParseValue(newest) // only the rewrite of a live version is refused
	case errors.Is(err, record.ErrNotFound):
		return record.Value{}, nil
	}
	return value, err
}
