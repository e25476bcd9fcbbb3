package catchup

import (
	"context"
	"errors"

	"skerry/internal/kv/message"
)

// bulkBatchBytes is what one source reads for one batch of a bulk copy: a whole page.
const bulkBatchBytes = maxLogPageBytes

// copyMarkedRevisions stores the only candidate of each of keys, which a peer held as marked at found.purgeEpoch.
// It asks no peer for its revisions, and reads just enough shards. It omits a revision whose shards it
// cannot get, so the disk must still compare its keys before it votes.
//
// Nothing tells it which peers lack a revision, so it reports none as missed. The caller must announce that gap.
func (c *Copier) copyMarkedRevisions(ctx context.Context, keys []*message.ScannedKey, found *sources) error {
	keys, err := c.omitForeignKeys(keys)
	if err != nil {
		return err
	}
	jobs := make([]*repairJob, len(keys))
	for index, key := range keys {
		revision := key.Candidates[0]
		revision.Disks, revision.ShardDisks = c.peers, found.voting&c.peers
		jobs[index] = &repairJob{ScannedKey: key, missing: message.Candidates{revision}}
	}
	return c.fetchInBatches(ctx, jobs, bulkBatchBytes, func(batch []*repairJob) error {
		for _, job := range batch {
			if job.missing[0].HasData() {
				if err := c.installRevision(ctx, job, job.missing[0], found); err != nil {
					return err
				}
			}
			job.ReleaseShards()
		}
		return errors.Join(c.queueFailures(batch, copyMissing), c.store.Sync(ctx))
	})
}
