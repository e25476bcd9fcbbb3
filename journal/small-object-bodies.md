# One seek for a cold small GET

Status: current.

## Problem

A cold GET of 1 to 64 KiB cost 4.3 seeks, because it read `k` = 4 shards, and unbudgeted hedges added more when the disks were
slow. About 35% of index GETs are cold.

## Options

- **A second table for bodies.** It needs its own invalidation, compaction accounting and repair, and adds 1x of space.
- **The body in place of the shard,** on the disk of the key's preferred holder. The disk computes its shard when a peer asks. The
  entry has the same checksum, lifetime and repair as any shard, and adds 0.75x.
- **`k` = 1.** One seek from any disk, for 16x of space.

## Choice

The second: one flag in the record. The lock round now reads no shard, so no grant waits for a seek, and the holder then reads its own
disk. A version written by another holder has no body; the first read restores it, sharing a later fsync. While the preferred holder is
away, its keys cost four seeks again.

With it, hedges within a 5% budget and the I/O scheduler, but before pre-written segments, `cold` on emulated disks took 0.27 read
seeks per request instead of 0.78, and its worst p99 was 80 ms instead of 211 to 238 (one run, on a busy machine). We did not
separate these three.

## Mistake

At first every timely reply cleared a disk's "slow" state, also a grant that was answered from the index cache. Range reads then
kept returning to a disk with 1 s of latency, and `TestLaggingPeers/slow_disk` failed at 2.6 times the p99. Only shard reads now count.

With larger log segments the same test then showed two more faults. A hedged round's duration included its hedge delay, which the next
delay doubled, so one disk with a slow index raised the delay to 750 ms within 2 s. And nothing avoided that disk. A round now reports
the time since its hedge, and a lost index read moves index reads, but not shard reads, to other disks for 30 s.
