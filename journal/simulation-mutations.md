# Can the simulation fail?

Status: current.

## Problem

A simulation that passes proves nothing unless it fails for a wrong protocol. Each row below is one
edit of a copy of the tree, followed by `scripts/simulate.sh run`. The product has no such switch.

The first version of the simulation ran seeds 0 to 59. The final one ran only the seeds with n=4
(12 in 20), from 0 until the first failure, on d7995b6 and the commits that followed it. Any change
of the code changes which seed fails.

## Required mechanisms

| Removed | Edit (under `internal/`) | First version: failures in 60 | Final: first failing seed | Violation |
|---|---|---|---|---|
| Fencing | `lock/table.go`, `AcceptWrite`: `version.Token < e.Token` becomes `false` | 0 | 5 | linearizability |
| Read validation | `record/validate.go`, `validate`: call `v.finish(quorum.Result{})` instead of starting the round | 7 | 0 | linearizability |
| Recovery rewrite | `record/acquire.go`, `adoptVersion`: always `setCurrent`, never `held.recovered` | 3 | 13 | linearizability |
| Fsync before acknowledgment | `replica/missed.go`, `putRecord`: pass an empty callback to `Put`, then `go done(nil)` | 0 | 60 | linearizability |
| Catch-up before voting | `replica/vote.go`, `getTable` and `replica/scan.go`, `handleScan`: drop the `isVoting` checks | 0 | 120 | linearizability |
| Checksums, inline | `disk/shards.go`, `verifyShard`: drop `!decoded.isShardValid()` | 0 | 65 | content |
| Checksums, extents | `extent/layout.go`, `extractRange`: drop the comparison | 0 | 151 | content |
| Write authorization | `record/batch.go`: `isAuthorized` accepts any token, and `needsNewLock` lets a write take a lock | 0 | 228 | linearizability |

## What made the difference

1. Bursts of requests for the faulted key at the start and end of a fault, many of them read-only; power
   cuts that drop the unsynced writes of all servers alike; and bit rot aimed at live shards. Made
   together, these caught fencing (2 of 60 seeds), fsync (4) and inline checksums (1).
2. A fault in which m servers miss a write and reach only a server that then loses it, and more extents
   and shard corruption. Catch-up, extent checksums and authorization were caught after these changes,
   but in longer runs, so their own effect was not measured.

## Further mechanisms

| Removed | Edit | First failing seed |
|---|---|---|
| Settlement | `record/batch.go`: never find a request ID in the list | 5 |
| Creation only of an absent key | `record/batch.go`, `isAuthorized`: drop `Version.IsZero()` | 0 |
| Check for a disconnected client | `record/gateway.go`, `Write`: use `context.WithoutCancel` | 8 |
| Closed scopes | `replica/scope.go`, `checkScope`: accept any scope that exists | 11 |
| Scan after closing the scopes | `object/bucket.go`, `finishDeletion`: skip `checkBucketEmpty` | 11 |
| LIST resolves unmarked versions | `record/scan.go`, `resolveKeys`: treat them as marked | 4 |
| Purge floor | `replica/purge.go`, `handleCompletePurge`: do not raise it | 51 |
| Confirmation of extents | `record/gateway.go`: skip `Confirm` | none below 500 |
| Superseded incarnations | `quorum/view.go`, `IsCurrent`: ignore the incarnation | none below 500 |
| Ticket lifetime | `record/batch.go`, `isAuthorized`: drop the age check | none below 500 |

The last three were gaps: 300 seeds each did not show that these rules are needed.

## From edits by hand to a script

`scripts/simulate.sh mutate` now applies the mutations, and CI runs it. A patch file would break with every nearby edit, so a
mutation names a package and a function, and replaces its body or one expression in it. Within ten minutes of the first
version, a refactoring moved one such function; `TestEveryMutationApplies` reports that under plain `go test`. A seed counts
only if it reports the expected kind of violation, so a panic or an unrelated failure detects nothing.

The three gaps needed directed schedules, and two of them a new check:

- **Incarnation check, extent confirmation.** A disk must store its part, be replaced and catch up, all within one write.
  Even then a client sees nothing until further disks are lost, and healing usually comes first. The schedules therefore hold
  the write (a cut link, a hung fsync), replace the disk, and count the shards at the acknowledgment.
- **Ticket lifetime.** A write that was sent to an already paused holder was detected only after 253 seeds. Pausing the holder
  up to three link delays after the send, crashing the gateway half of the time, and making the stalled gateway the holder
  more often (changed together) brought that to 79.

`majority-clock` could not be detected at first: with an expiry of an hour, no run lasts until a disk's turn. Clients now
start the expiry themselves. It and `empty-disks-after-purge`, `request-age` and `stall-before-arrival` restore defects of 586ee3e.

Seeds until the first detection, one run each, on commits from 0876813 to 1e1ce38.

| Mutation | Seeds | Mutation | Seeds |
|---|--:|---|--:|
| `fencing` | 92 | `ticket-lifetime` | 79 |
| `read-validation` | 13 | `request-age` | 3 |
| `recovery-rewrite` | 76 | `stall-before-arrival` | 26 |
| `fsync-before-acknowledgment` | 16 | `frozen-clock` | 72 |
| `catch-up-before-voting` | 75 | `late-write-predecessor` | 5 |
| `inline-checksum` | 31 | `outcome-resolution` | 4 |
| `extent-checksum` | 78 | `closed-scope` | 45 |
| `write-authorization` | 85 | `listing-of-unmarked-versions` | 1 |
| `extent-confirmation` | 11 | `empty-disks-after-purge` | 79 |
| `incarnation-check` | 36 | `majority-clock` | 150 |

These counts vary widely between commits. On 2c3c5c8 `ticket-lifetime` took 472 seeds, and `catch-up-before-voting` 1,017.
With the schedule `readDuringCatchUp`, the latter took 129. The script gives up after 4,000 seeds.
On 82ecfe0 `ticket-lifetime` took 2,936. Only one seed in 16 runs `stalledHolder`, so that mutation now selects this schedule for every seed.

The purge floor and the check for a disconnected client, from the table above, are not in the script.

The 8 seeds of plain `go test` would miss most rows. Run at least 1,000 after a change of the protocol.

## Directed tests for the rarest detections

Every change of the product reshuffles the seeds, and `ticket-lifetime` needed 1,791 of the 4,000, `catch-up-before-voting` up to 1,127,
`fencing` 360 and `closed-scope` 256. A miss would have failed CI without a bug. Each now names a test in `internal/kv/formerholder_test.go` that
shows its harm: an overwritten newer version, a stale read, two successful replacements of one version, and a PUT into a deleted bucket.
Each test failed in 50 of 50 runs with its mutation. The schedules still run in the ordinary seeds.

The first test of `catch-up-before-voting` passed with the mutation. It blocked the holder's output, so the revocation of its lock still arrived.
