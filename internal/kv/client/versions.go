package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

var errResultLost = errors.New("the write has applied, but the record no longer has its version ID")

// FenceVersioning follows the write of versioning to a scope of set, and returns once no write under an earlier state can apply there.
func (c *Client) FenceVersioning(ctx context.Context, setIndex int, scope string, versioning protocol.Versioning) error {
	set := c.sets.Get(setIndex)
	requiredCount := protocol.ComputeVersioningQuorum(set.Geometry)
	if requiredCount == set.WriteQuorum() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	request := versioning.Append(wire.AppendString(nil, scope))
	replies, err := set.Gather(ctx, quorum.GatherPlan{
		Class: transport.Small, Method: rpc.FenceVersioning, Targets: set.AllPositions(),
		BuildRequest: func(int) []byte { return request },
		IsSufficient: func(replies *quorum.Replies) bool { return replies.Accepted.Count() >= requiredCount },
	})
	defer replies.Release()
	if replies.Accepted.Count() < requiredCount {
		return fmt.Errorf("%w: a change of versioning needs diskCount=%d of set=%d, because of its high parity: %v", record.ErrUnavailable, requiredCount, setIndex, err)
	}
	return nil
}

// storeResult follows a write that has applied, and sets its Result.
func storeResult(write *record.Write, reply *forward.Reply) error {
	result := reply.Result
	if len(result.Outcomes) != len(write.Removals) {
		result.Outcomes = slices.Repeat([]record.RemovalOutcome{record.RemovalUnreported}, len(write.Removals))
	}
	if write.DependsOnVersioning() && write.Versioning.KeepsVersions() && result.Version.ID.IsZero() {
		if write.Versioning.Mode == protocol.VersioningEnabled {
			return newUnknownOutcome(errResultLost).Err
		}
		result.Version = record.Version{IsNull: true, IsDeleteMarker: write.Delete}
	}
	if write.Result != nil {
		*write.Result = result
	}
	return nil
}

// sendRemovals repeats write without the removals that object lock refuses. A write that has applied thus has
// none of those, which record.RemovalUnreported could not tell. It sets the Result with record.ErrNotFound too.
func (c *Client) sendRemovals(ctx context.Context, key record.Key, write record.Write, clientWrite *ClientWrite) (modTime time.Time, err error) {
	removals, result := write.Removals, cmp.Or(write.Result, &record.Result{})
	*result = record.Result{Outcomes: make([]record.RemovalOutcome, len(removals))}
	for {
		var indexes []int
		write.Removals, write.Result = nil, &record.Result{}
		for index, removal := range removals {
			if result.Outcomes[index] != record.RemovalRefused {
				write.Removals, indexes = append(write.Removals, removal), append(indexes, index)
			}
		}
		if len(indexes) == 0 {
			return modTime, record.ErrNotFound
		}
		modTime, err = c.sendWrite(ctx, key, write, clientWrite)
		outcomes, isRefused := write.Result.Outcomes, errors.Is(err, record.ErrProtected)
		if isRefused && (len(outcomes) != len(indexes) || !slices.Contains(outcomes, record.RemovalRefused)) {
			return modTime, fmt.Errorf("%w: a refusal of removalCount=%d has outcomes=%v", record.ErrUnavailable, len(indexes), outcomes)
		}
		for position, outcome := range outcomes {
			if !isRefused || outcome == record.RemovalRefused {
				result.Outcomes[indexes[position]] = outcome
			}
		}
		if !isRefused {
			return modTime, err
		}
	}
}

// Flush stores the entries of the head of key as rows. A head without any version then becomes a tombstone.
func (c *Client) Flush(ctx context.Context, key record.Key) error {
	route := c.newRoute(key)
	return omitAbsence(route.call(ctx, &forward.Request{Kind: forward.Flush}).Err)
}

// RepairRow has the row name stored again if its head has that version. A commit
// that fails can leave such a row on too few disks to be decoded, and any other row is on W.
func (c *Client) RepairRow(ctx context.Context, name string) error {
	parsed, _ := recordname.Parse(name)
	key := record.Key{Name: recordname.FindHead(name)}.Relocate(c.sets.Layout.Current())
	route := c.newRoute(key)
	if err := omitAbsence(route.call(ctx, &forward.Request{Kind: forward.Rewrite, VersionID: parsed.VersionID}).Err); err != nil {
		return err
	}
	return c.Flush(ctx, key)
}

func omitAbsence(err error) error {
	if errors.Is(err, record.ErrNotFound) {
		return nil
	}
	return err
}

// ReadRows returns the newest revision of each of the rows names, which belong to one key. That of an absent row is zero.
func (c *Client) ReadRows(ctx context.Context, names []string) (newest []revisioned.Record, err error) {
	keys := make([]*message.ScannedKey, len(names))
	for index, name := range names {
		keys[index] = &message.ScannedKey{Key: name}
	}
	err = c.readInCurrentLayout(ctx, record.ScanRequest{IsSingleSlot: true, Prefix: names[0]}, func(_ *topology.Topology, sets []int) error {
		newest = make([]revisioned.Record, len(names))
		// The source of a move is first. It drops its rows only after the move, which the destination's replies then reveal.
		for _, set := range sets {
			revisions, err := c.readRevisions(ctx, c.sets.Get(set), keys)
			if err != nil {
				return err
			}
			for index, candidates := range revisions {
				if len(candidates) > 0 && candidates[0].Revision.Compare(newest[index].Revision) > 0 {
					newest[index] = candidates[0].Record
				}
			}
		}
		return nil
	})
	return newest, err
}
