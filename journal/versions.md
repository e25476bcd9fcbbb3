# Object versions in the record protocol

Status: current.

**Problem.** [The model](model-of-versions.md) settled heads and rows, but had no erasure coding, tickets or gateways. Three of its rules did not survive those,
and it left open how many commits of a key should be in flight. [Protocol](../docs/protocol.md#versions) has the result.

## Where the model was wrong for the product

**A row's revision.** The model gave a row the revision of the commit that carries it. With several commits in flight, two carry the same row. If the later one reaches fewer than `k` disks,
its row is marked, cannot be decoded, and still spreads by catch-up, **replacing the good copy on every disk.** The model could not see this loss, because a row there is whole on any disk.
I found it by reasoning, before writing the code.

| Option | Result |
|---|---|
| Store rows unmarked, and mark them with their head | Rows then need recoveries and locks of their own |
| Keep an undecodable marked revision from spreading | A disk could then report a committed key as absent |
| **The revision is the stamp of the version's change** | Chosen. The same fact has the same revision and the same shards, so a partial copy only adds shards. Stamps also gave a compare-and-swap of one version, which a hot key does not disturb |

**Refusing speculative writes.** The model's disks refuse one if they have a versioned head, or do not vote. The first needs an index read before each write is accepted.
The second makes a rebuilding disk miss every new object, in unversioned buckets too. Instead, a bucket first forbids speculation in all sets, a holder takes a new lock for each versioning
state, and a disk adopts its peers' states in the round in which it joins. An unversioned write sends no further byte, and costs a disk one map lookup.

I first tried to fence old locks with a token in the scope, as a reused bucket name does. That works only while the scope is closed: between the choice of that token and its commit,
another holder can take a higher one and still see the old state.

**Copying rows in a move.** The model sends them in a commit of the head, which would rewrite the current body for every few rows. A copy needs only the purge floor from before
its read, and keeps its revision, so it goes straight to the disks.

## Commits in flight

Each head in flight repeats the entries since its base, and each commit repeats the base's rows. So a further commit starts only while those entries are small.
The table is from `test/load` in virtual time: modelled hard disks, one server paused, 350 cold reads a second, and overwrites of 4 KiB. Each cell is one run of 4 s.

| Entries with which a commit may start | 3 keys, 230/s: p99, ms | Bytes written per byte | 1 key, 1,000/s: p99, ms | Bytes written per byte |
|---|--:|--:|--:|--:|
| Unversioned | 44 | 29 | 54 | 9 |
| None: one commit in flight | 62 | 37 | 73 | 21 |
| 16 KiB | 62 | 77 | 83 | 20 |
| **64 KiB** | **49** | 79 | 82 | 28 |
| 256 KiB | 52 | 80 | 174 | 82 |

The bytes include parity, padding and pre-written segments. At 64 KiB the warm keys have 1.1 times the unversioned p99, against 1.4 with one commit in flight, and write twice as much for it.
That is sequential and under 5 MB/s a disk here. A key that is hotter falls back to one large commit at a time by itself.

## Where the time goes

| Overwrite of 4 KiB on those disks | Unversioned p99, ms | Versioned | What the versioned one waits for |
|---|--:|--:|---|
| Key is in the holder's cache | 44 | 49 | One commit |
| Very hot key | 54 | 82 | The commit in flight, then its own |
| Key is not cached | 46 | 106 | A lock round, **a seek for the old body,** then one commit |

**What stands in the way of the cold case.** The displaced body must be read to become a row. A disk could alias its old log entry instead, but compaction finds an entry's owner by the name in it.
Writing each version's row at once would double the space of all current versions. I built neither.

## What failed

- **I charged a head's entries to the holder's cache.** In that test's small cache a busy key then evicted itself. Two states of one key on one server fenced each other, the resolutions
  moved on to other holders, and the p99 was 6 s. Entries leave a head within a second, so they are not charged now.
- **I waited for room in the head after taking the batch.** The commit that followed had one write, with hundreds queued behind it.
- **Rows took their acknowledgments from the head's mark.** That mark is sent early when the next commit succeeds, which is harmless for a head, because the next one supersedes it.
  The rows counted as missed by most peers, and `status` stayed at `healing`. The simulation found it.
- **A failed commit's row counted twice in the usage.** The simulation found that too. The sweep now corrects it.

## Limits

- A version that a crashed holder left as an entry is healed and protected from collection, but the usage omits it until the key's next write or sweep.
- Removing versions with extents makes one disk list all shards of that key, every 5 s at most. Adding versions does not.
- If more than the parity count of disks lose the current body, writes of that key get 503 until that version is removed by its ID.
  A head that is undecidable cannot be replaced at all, because that would drop the versions in it.
- Older versions are not transcoded, and rows are not packed in the index like objects.
