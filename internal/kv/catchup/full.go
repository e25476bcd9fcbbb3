package catchup

import (
	"context"
	"slices"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/volume"
)

// installInReserve stores a revision that a full disk needs in order to vote. Without votes, no DELETE
// could free space, and no move could finish. The shard of a committed revision is queued until space has returned.
func (c *Copier) installInReserve(ctx context.Context, job *repairJob, revision *message.Candidate, found *sources, write *message.WriteRequest, shard []byte) error {
	if revision.IsMarked() && len(shard) > 0 {
		job.failure = repairqueue.Failure{Err: disk.ErrFull, Revision: revision.Revision}
		write.Record.Flags = write.Record.Flags&^revisioned.HasBody | revisioned.NoShard
	}
	if write.Record.Flags&revisioned.NoShard != 0 && revision.Disks.Has(c.set.Position) {
		return nil
	}
	hasQuorum := found.voting.Count() >= c.set.WriteQuorum()
	if hasQuorum && c.store.Volume.GetAvailableLogSpace(volume.CatchUp) <= 0 {
		return disk.ErrFull
	}
	write.Record.Flags |= revisioned.Essential
	return c.voter.StoreCopy(ctx, write, shard, revision.Disks)
}

// copyDeletions advances a cyclic pass that copies only the tombstones of records that this disk holds.
// The cursors of a full disk stop at the first copy that does not fit, before the deletions that would free it.
func (f *Follower) copyDeletions(ctx context.Context) error {
	keys, found, nextKey, err := f.copier.scanPage(ctx, f.nextDeletionKey, f.copier.admitScan(ctx))
	if err != nil {
		return err
	}
	keys = slices.DeleteFunc(keys, func(key *message.ScannedKey) bool { return !holdsDeletedRevision(key, f.set.Position) })
	if err := f.copier.repairScanned(ctx, keys, found, copyMissing); err != nil {
		return err
	}
	f.nextDeletionKey = nextKey
	return nil
}

// holdsDeletedRevision reports whether the disk at position has a revision of key below a committed tombstone.
func holdsDeletedRevision(key *message.ScannedKey, position int) bool {
	if len(key.Candidates) == 0 || !key.Candidates[0].IsMarked() || key.Candidates[0].Flags&revisioned.Tombstone == 0 {
		return false
	}
	return slices.ContainsFunc(key.Candidates[1:], func(older *message.Candidate) bool { return older.Disks.Has(position) })
}

// scanPage returns the revisions that the sources, this disk included, have of one page of keys.
func (c *Copier) scanPage(ctx context.Context, startAt string, keyLimit int) (keys []*message.ScannedKey, found sources, nextKey string, err error) {
	request := message.ScanRequest{StartAt: startAt, LiveKeyLimit: keyLimit}
	encoded := request.Append(nil)
	replies, found, err := c.gatherSources(ctx, rpc.ScanRecords, func(int) []byte { return encoded })
	if err != nil {
		return nil, found, "", err
	}
	self := c.set.Position
	replies.Bodies[self], err = c.voter.AnswerScan(&request)
	if err != nil {
		return nil, found, "", err
	}
	var merger message.ScanMerger
	for position := range found.present.Positions() {
		d := wire.NewDecoder(replies.Bodies[position])
		merger.Add(position, d)
		if d.Err() != nil {
			return nil, found, "", d.Err()
		}
	}
	return merger.ListKeys(), found, merger.NextKey, nil
}
