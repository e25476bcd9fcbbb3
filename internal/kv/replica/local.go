package replica

import (
	"context"
	"fmt"

	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/purge"
	"skerry/internal/kv/record"
	"skerry/internal/storage/disk"
)

// These methods call the current incarnation of this server's disk of a set.

// KeepsBody calls voter.Voter.KeepsBody. It reports false if the disk is offline.
func (g *Registry) KeepsBody(key record.Key) bool {
	r := g.findReplica(key.Set)
	return r != nil && r.voter.KeepsBody(key.Name)
}

// RestoreBody calls voter.Voter.RestoreBody, unless the disk is offline.
func (g *Registry) RestoreBody(key record.Key, value record.Value, purgeEpoch uint64) {
	if r := g.findReplica(key.Set); r != nil {
		r.voter.RestoreBody(key, value, purgeEpoch)
	}
}

// ReadBase calls voter.Voter.ReadBase. It returns nil if the disk is offline.
func (g *Registry) ReadBase(key record.Key, purgeFloor, absenceToken uint64) *record.State {
	if r := g.findReplica(key.Set); r != nil {
		return r.voter.ReadBase(key, purgeFloor, absenceToken)
	}
	return nil
}

// IsScopeClosed calls voter.Voter.IsScopeClosed. It reports false if the disk is offline.
func (g *Registry) IsScopeClosed(key record.Key) bool {
	r := g.findReplica(key.Set)
	return r != nil && r.voter.IsScopeClosed(key)
}

// GetVersioning calls voter.Voter.GetVersioning. It returns the zero value if the disk is offline.
func (g *Registry) GetVersioning(key record.Key) protocol.Versioning {
	if r := g.findReplica(key.Set); r != nil {
		return r.voter.GetVersioning(key.Scope())
	}
	return protocol.Versioning{}
}

// FetchBodies calls catchup.Copier.FetchBodies. Each body is nil if the disk is offline.
func (g *Registry) FetchBodies(ctx context.Context, set int, revisions []disk.ShardRef) [][]byte {
	if r := g.findReplica(set); r != nil {
		return r.copier.FetchBodies(ctx, revisions)
	}
	return make([][]byte, len(revisions))
}

// Repair calls catchup.Copier.Repair. The disk must have joined.
func (g *Registry) Repair(ctx context.Context, set int, keys []string) error {
	r := g.findReplica(set)
	if r == nil || !r.voter.HasJoined() {
		return fmt.Errorf("local disk has not joined set=%d: %w", set, errcode.NotVoting)
	}
	return r.copier.Repair(ctx, keys)
}

// Compare calls catchup.Copier.Compare. The disk must vote.
func (g *Registry) Compare(ctx context.Context, set int, start string) (next string, err error) {
	r, err := g.findVotingReplica(set)
	if err != nil {
		return "", err
	}
	return r.copier.Compare(ctx, start)
}

// Purge calls purge.Purger.Purge. The disk must vote.
func (g *Registry) Purge(ctx context.Context, set int, isOld func(revisioned.Record) bool) (purgedCount int, err error) {
	r, err := g.findVotingReplica(set)
	if err != nil {
		return 0, err
	}
	return r.purger.Purge(ctx, isOld)
}

// DropForeignRecords calls purge.Purger.DropForeignRecords. The disk must vote.
func (g *Registry) DropForeignRecords(ctx context.Context, set int, observeDrop purge.DropObserver) error {
	r, err := g.findVotingReplica(set)
	if err != nil {
		return err
	}
	return r.purger.DropForeignRecords(ctx, observeDrop)
}

// ConfirmDrop calls purge.Purger.ConfirmDrop. The disk must vote.
func (g *Registry) ConfirmDrop(ctx context.Context, set int, epoch uint64) error {
	r, err := g.findVotingReplica(set)
	if err != nil {
		return err
	}
	return r.purger.ConfirmDrop(ctx, epoch)
}
