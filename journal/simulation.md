# Simulating the production code

Status: current.

## Problem

The protocol model covers one key and none of the real code. A simulation of the servers themselves
must replay a failure from its seed, and needs per-server pauses and clocks. `testing/synctest`
supplies one virtual clock for all goroutines, and an unseeded scheduler.

## Determinism

| Option | Result |
|---|---|
| Rewrite the services as state machines with an injected clock | Not tried: it would not cover Pebble, TLS or the real goroutines. |
| `synctest` on the standard runtime | Kept for `go test -race` (8 seeds in 50 s). No replay, skew or real pauses. |
| Overlay: seeded `rand`, `select`, timer ties and run queue; no time slicing or GC | 4 of 5 seeds replayed; the one with 16 servers did not. |
| The same, with contexts canceling their children in creation order | 80 of 80 replayed. Chosen. |

`context` keeps its children in a map keyed by pointer, so their order depended on addresses.
The overlay also provides what no library can: a clock per server, pauses that stop goroutines and
timers, and random delays before mutex acquisitions. Its cost is a patch that may need an update with
each Go release. The script fails if the patch does not apply exactly.

## Cost

A seed takes 0.76 CPU s on average (7,570 s for 10,000 seeds) and covers 18 virtual seconds, 12 faults
and 320 requests. The first version took 1.9 s. Its profile was flat (TLS handshakes 9%, allocation 10%),
so the gain came from shorter runs, fewer background requests and fewer large sets.

## Wrong guesses

- **Uniform load finds little.** The first version missed 6 of the 8 required mutations in 60 seeds,
  because the next write replaces a lost one before anybody reads it. See `simulation-mutations.md`.
- **Unanswered writes as open operations** made Porcupine run for over a minute on some histories. They
  are now part of the model's state, and apply only when needed. With request bursts that alone timed
  out on 32 of 100 seeds. Treating a write whose ETag was seen as applied, treating unseen ones as
  interchangeable, and bounding the burst clients (changed together) brought that to 0 of 10,000.
- **A return time does not express "never overwrites newer data".** The old write could still be
  ordered directly after the new one. The checker's own test found this; it is now a rule of the model.
- **The network must not read a server's clock.** Skew first appeared as link delay.

## Defects found, all fixed

| Defect | Found by |
|---|---|
| After log damage trimmed the change log, a poll reset the peer's cursor to a position that was itself unusable. Peers polled without pause and the state stayed `healing`. | 6 of the first 1,100 seeds |
| The sweep found inline shards by scanning the log, which cannot name the key of a damaged entry. The shard stayed unreadable in state `healthy`. | 1 of the first 1,100 seeds |
| With n <= 3m, m disks that were catching up and m that missed a bucket's deletion could acknowledge a PUT into it. | Review |
| A creation without a token could apply twice across a purge that was prepared but not complete. | Review |
| A reply with the success code and an error text decoded to an error that means "not applied". | `FuzzDecodeReply` |

No seed reached the two defects that review found, so the simulation does not guard those fixes.

## Known and left

- A write ticket expires by the holder's clock. If that clock was frozen, a delayed write can follow
  newer ones under the same token.
- A completion that was applied but not answered, then a DELETE, then a repeated completion writes the
  object again. The checker treats the repetition as a request of its own.
- Pebble's table statistics job reopens a corrupt table without a pause until the store is closed.

## Runs

| Commit | Seeds | Violations or unverified histories |
|---|---|---|
| 32c415b | 0 to 2,999 | 0 |
| 970a6ec | 3,000 to 9,999 | 0 |
| d7995b6 | 10,000 to 19,999 | 0 |
| 402a306 | 20,000 to 23,999 | 0 |

On d4d9f33, 240 of 240 seeds had the same trace hash in two runs, and 60 repetitions of the 8 fixed
seeds passed on the standard runtime, without the race detector.

The first 10,000 seeds had 116,678 faults, 3.2 million requests (12% unanswered), 63,228 recoveries,
59,261 settlements, 42,604 purged tombstones, 26,989 collected extents and 9,394 bucket deletions.

Not covered: HTTP, access keys, servers outside a key's set, more than two sets, objects above 7 MiB,
and enough keys to fill a page of a comparison or to overflow a queue.
