# A set retired under running uploads

Status: current.

**Found by** the independent model-run check `moves`.

**Symptoms.** Slow PUTs that had begun before `cluster remove` got 503, through a server that stayed.

**Cause.** A set retired once its disks listed no shard. An upload in its first extent has no committed shard.

**Fix.** An upload holds a read pin of its set while that is retiring, and the mover must win the write pin. Counting the disks' open shards would
have missed an upload that is still receiving its first stripe.

**Test.** `TestRetirementWaitsForAnUploadWithoutACommittedShard`.

**Cost.** A retirement waits for its slowest upload, and up to 15 minutes for one whose gateway never returns.
