# Where object lock is enforced

Status: current.

Nothing may remove or shorten a locked version, whichever server sends the request and however late it is. These options were reasoned, not measured.

| Option | Objection |
|---|---|
| The gateway reads the version, checks it, and removes it on the condition of its stamp | Safe for one caller. But DELETE, DeleteObjects and lifecycle rules would each need that check, and a forgotten one loses data. A removal costs a further round |
| The disks check | A removal is a row, which is sent only after its head has committed. A disk that refused it would diverge, and each has one clock |
| **The holder checks in `record.Apply`** | Chosen. Every removal passes there, in the key's order. The protection is a field of the version, so the holder already has it |

**Two times.** A retention ends by the time that a majority of the set's clocks has reached. My first design also started a default retention by the set's median. The author of the S3 layer
pointed out that half of the *reachable* clocks can be behind, which would shorten it. It now starts at a time that a majority has not passed. So wrong clocks can only lengthen a retention.
That has a cost: while two of eight servers are down and three others are a year ahead, a default retention is a year too long.

**The default retention** is part of the bucket's versioning state. A cached configuration would have left up to 3 s of new versions unprotected. Disks compare only the state's epoch, so they need not know it.

**Refused removals.** A head stores the outcomes of a write only if it has a single removal, so after a lost reply the gateway learns just that the write applied. With refusals among those
outcomes, DeleteObjects would have reported a locked version as deleted. So a write with a refused removal applies none, and the gateway sends the rest again. That costs one round for a mixed request.

**A change of the protection carries no body and no condition.** Changes of tags are a read and a compare-and-swap, which fail on a busy key. A legal hold must not. The holder loads the body itself.

`TestNoWriteRemovesOrShortensAProtectedVersion` compares 10,000 random writes with a model, through the stored encoding. Eight mutations in `test/simulation/cmd/mutate/protection.go` remove one rule each.
