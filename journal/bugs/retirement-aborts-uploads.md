# A set retired under running uploads

Status: current.

**Found by** the independent model-run check `moves`.

**Symptoms.** Slow PUTs that had begun before `cluster remove` got 503, through a server that stayed.

**Cause.** A set retired once its disks listed no shard. An upload in its first extent has no committed shard.

**Fix.** A gateway holds a write pin of its own while it uploads to a retiring set, and the mover must win the pin of every server. Counting the disks' open shards would
have missed an upload that is still receiving its first stripe.

The first version used one read pin for the set. Read pins outlive their holder, so a crashed gateway delayed the retirement by 15 minutes.
The independent model-run check `transfers` found that.

**Tests.** `TestRetirementWaitsForAnUploadWithoutACommittedShard` and `TestUploadsDelayARetirementOnlyWhileTheirGatewayRuns`.

**Cost.** A retirement waits for its slowest upload, which `status` does not name as the cause. Its last check takes one lock round for each server.
A gateway that is paused beyond its lease loses the pin, and its uploads get 503 if the set retires meanwhile.
