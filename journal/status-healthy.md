# What `healthy` means

Status: current.

## Problem

Operators restart the next server when the state is `healthy`, so it must cover every acknowledged write. A disk learned that a peer had
missed a write only from the write's commit mark, and commit a61029d made status wait up to 1.1 s for marks. That was wrong in three ways:

- With a paused server, marks are late, so status was slow. `TestStatusDoesNotWaitForAPausedServer` failed.
- An overwrite settles the older write before its mark arrives, which ended the wait. The state was `healthy` while a disk had neither version.
- The holder marks a version as soon as the next one commits, and omits the disks that have not answered yet. Those counted as lagging until their next poll.

## Options

| Option | Result |
|---|---|
| Wait for marks, but not for those of a silent peer | Not built: fixes only the first fault |
| Send a second mark after the last reply | Not built: doubles the marks of hot keys for the sake of a rare query, and a crashed holder sends none |
| Ask each peer about the writes that no mark or cursor has confirmed | Chosen (702140c). It costs nothing on the write path. |

The query follows a wait of 50 ms, in which most marks arrive. The peer waits up to 300 ms for a write in flight, and syncs before it confirms.

Status polled in a loop for 14 s, on 8 x 2 processes on a busy machine:

| Load | `healing` at 586ee3e | After |
|---|--:|--:|
| `hot-key`, 400/s | 124 of 408 | 0 of 164 |
| `pipeline`, 1,500/s | 0 of 173 | 0 of 111 |
| 1 MiB PUT, 15/s | 0 of 285 | 0 of 213 |

The lower poll counts are the price: a status under writes takes up to 50 ms longer. On 48 x 12 processes it took 0.06 s idle and 0.12 s at 1,500 requests/s.

## What the checker found

`TestHealthyIsTrueUnderRandomFaults` asks a random server during and after each fault, and reads every disk when the answer is `healthy`.
Records passed at once. Extents failed in 5 of 12 seeds: a disk that missed a shard but received the record was `healthy` until its next
inspection, up to 1 s later. Such an extent has fewer data shards, so no redundancy was lost. Status now wakes the inspection and waits for it, and 150 seeds pass.

That wait must follow the confirmation of all records, so a status has two rounds.

The wait at first ended after 1 s with the previous result, on the argument that such an extent still has its spare shards. That made `healthy`
false exactly when disks were slow. It also ended at once for a disk that was not complete, and a step that had begun earlier could then declare
it complete. A status now names the first inspection step that counts, and the disk is `healing` until that step ends. A longer wait was rejected:
one slow disk would delay every status.

## Wrong guesses

- A slow link in virtual time did not reproduce the false `healing`. The likely reason is that a mark must overtake the next write, which
  needs a real send queue. Processes on a slower filesystem than tmpfs did not reproduce it either. `TestMarkThatOmitsASlowerDiskIsNoMissedWrite` sends such a mark itself.
- The first version gave up on every *unresponsive* peer, which includes slow ones. With the machine overloaded (client p99 of 1 to 2 s), 6 of 20
  polls of 48 x 12 said `healing` or `degraded`. Status now gives up only on *silent* peers. A peer that needs over 1 s to confirm still counts as lagging:
  unknown is not `healthy`.

## States

`degraded` promises that requests succeed, and the JSON field keeps its four values. So a set without space or without enough shards is
`unavailable`, and the new field `outage` gives the reason.

"Fewer complete disks than the write quorum" would be a simpler rule for failing reads, but is true of every set after a restart of the cluster,
when all reads succeed. Only disks that are away, being rebuilt or damaged count, because a write never relied on the disks that missed it.

## Work that cannot advance

One simulation seed in 4,500 put bad sectors into both blocks of a running disk's log. A block is skipped only if another one is readable, so the sweep
failed at every attempt. It logged that once, and the state stayed `healthy`, because only queued repairs counted.

| Option | Result |
|---|---|
| Take the disk offline | Not built. It would need an operator, and a disk with flash would reopen and fail in a loop |
| Append to the log and read that | Not built. The probe runs inside a scheduled call, which must not wait for a commit, and with flash it would test the wrong device |
| Write, sync and read a new file beside the segment | Chosen, while the disk runs. Skipping is then harmless, because the segment stays until its shards are repaired. A start still requires a readable block of the log |

The general rule is separate: a sweep or repair task whose steps have all failed for 20 s makes its disk `healing`. A single failure does not, because
those are normal while peers restart. An overdue sweep stays a warning, since it depends on the wall clock.

The search for other cases found two:

- Compaction reported the lost shards of records, but left those of extents to the next sweep, up to 14 days later. They are now queued too.
- A disk that rebuilt its index was `failed` throughout, with the old error, and the manual says to replace such a disk. It is now `opening`, with its progress.

## Open: progress that reaches 99% too early

In two of three rebuilds on 48 machines with a paused server, `skerry heal` showed 99% with about 955 MiB left. The remaining bytes and the ETA were plausible.
Progress never falls, so one sample that underestimates the remaining work suffices. By reading, `estimateRemainingWork` omits the missing extents between the
end of the comparison and the start of the extent scan, if records remain to be copied. Using the peers' extent bytes throughout a rebuild should close that gap. It is untested.
