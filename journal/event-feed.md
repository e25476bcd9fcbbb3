# The feed of events

Current.

## Problem

Every acknowledged write that a rule selects must reach a webhook at least once, and no write that did not apply may. A dead webhook must cost neither
writes nor memory. `pipeline` with an event for every write may take 1.25 times the CPU (V3), and an event 1 s (V4). A user who waits for an upload also needs
an event for an object whose client never got an answer.

## Options

Only the last was built. The figures of the others are calculated.

| Option | Cost of an event | Why not |
|---|---|---|
| A row in the write's own commit | A row, a tombstone and a purge on 16 disks; no latency | The row of a failed commit needs proof that its head applied, and speculative and combined writes would have to end. About one more write for each event, and 21% of the requests are writes. |
| A follower of the disks' change logs | Reads only | A log names only the key once a revision is superseded. A PUT that a DELETE follows is lost, and a rewrite looks like a client's write. |
| An outbox for each gateway, which the answer waits for | One commit for each group | A gateway gets 173 writes/s at the peak, so on fast disks a group is one event and the commits double. It misses writes whose gateway crashes, and needs a takeover of dead gateways' records. |
| An intent with the write's receipt, stored beside the write | One commit for each group; almost no latency | An acknowledged write would depend on its resolution. That is unknown after a request list overflows (hot keys), a purge, or a move that drops a tombstone. The resolution also renumbers the key, so a replaced write has no sequencer. |
| **Shared lanes that the answer waits for, and intents that are resolved from the key's state** | Two small calls, and a share of one commit | It adds about one and a half commits of latency. |

The last is exact for acknowledged writes by construction, and leaves the record protocol unchanged.

## Decisions within it

- **A lane is one record that is overwritten.** Delivered events are dropped by the next commit, so a healthy webhook causes no tombstone and no scan. Compare-and-swap is the only fencing. The record has a slot, so moves and retirements carry it.
- **The owner is the record's holder,** which saves a hop and an election. Any other server refuses at once: its read and swap would lose against a busy owner every time.
- **Intents are in another server's memory** for small writes, and durable for those that are not repeated or whose repetition fails. A durable intent for all would add another 34 ms to each PUT on hard disks (calculated from the table below).
- **Old intents join a queue like events.** An unavailable set produces 230 unknown outcomes a second, which would otherwise fill a lane and then fail the writes of other sets.
- **The rules are in the bucket's access document.** A record of their own would have made every write of every bucket depend on that record's set. The access document has a copy in each set, and each request already has it. The price is a limit of 8 KiB.
- **A queue is named by its target's name,** so that a new token or URL keeps the backlog.
- **`mc watch` does not fall out of it.** It needs events for buckets without rules, at whichever gateway the listener has reached.

## Measurements

`FEATURES=events RATE=4444 DURATION=10s scripts/bench-one-host.sh` against the default, on an idle host of 32 cores with 16 x 4 disks on tmpfs. Three alternating runs each, with code between 03fa1937 and 31f32c6b:

| `pipeline` | Without events | With events | Ratio of medians |
|---|---|---|--:|
| Saturated: server CPU per request, µs | 677, 508, 531 | 604, 609, 581 | 1.14 |
| Saturated: requests/s | 39,763; 52,468; 50,265 | 44,020; 43,505; 45,249 | 0.88 |
| 1,111/s a set: CPU per request, µs | 2,758; 2,459; 2,657 | 2,901; 2,996; 2,910 | 1.10 |
| 1,111/s a set: worst p99, ms | 7, 5, 7 | 11, 11, 11 | |
| From the commit to the webhook, p99 with the load phase | | 23-24 ms; saturated 248-279 ms | |

The first run without events was disturbed. Against the best run without them, the worst ratios are 1.20 and 1.22.

Modelled hard disks, 48 servers and three sets at the peak, one run of 8 s for each row (`go test ./test/load -run WithEvents -events`). An event arrives 96 ms after its commit at p99.

| | PUT p50 | PUT p99 | GET p99 |
|---|--:|--:|--:|
| No rule | 20 ms | 36 ms | 40 ms |
| Events | 55 | 87 | 40 |
| Webhook down | 54 | 105 | 43 |
| Its backlog drains | 56 | 96 | 44 |
| The lane's owner pauses | 57 | 236 | 45 |

So the latency is the price. A PUT waits for the running commit of the lane and then for its own. Several commits in flight could save up to half a commit, but would need a chain of swaps that the holder applies in order.
A paused owner delays all writes of its gateways until the failure detector reports it; a hedge after 100 ms was not tried.

One run each on a busy host, 4 servers on tmpfs, with the webhook down: a single client's PUT takes 5.5 instead of 1.9 ms, because a lane commits at most every 5 ms. A PUT of 8 MiB takes 42 instead of 35 ms,
and DeleteObjects deletes 22,000 instead of 38,000 keys/s. The backlog of 100,563 events then drained within 2 s.

## Checks

`test/events` compares writes, events and the final listing. Seeds 1 to 21 pass, with about 2,800 writes each. One run of 16 server processes with kills, pauses, a rebuild, a growth and ten minutes
without the webhook had 90,348 acknowledged and 10,708 unanswered writes, a backlog of 91,194, and no violation. Its power loss is a kill of all servers; only the test in virtual time discards unsynced writes.

Seed 1 fails if the answer does not wait for the lane, and if an intent becomes an event without a look at the key. It did **not** fail without intents: a crash rarely hits the
millisecond between a commit and its event. `TestUnansweredWriteHasAnEvent` directs the crash there.

Six mutations in `test/simulation/cmd/mutate/events.go` were each detected in 30 of 30 runs. The tests at first missed an event for a locked version that DeleteObjects had refused beside another version of its key, so that has its own test now.
A seventh, without the commit of an intent before its write, was detected as often, but by only one of the two cases with a power loss. That probably depends on when the lane polls, so it was not kept.

## What failed

- All open intents beyond 256 KiB first went to the queue of old ones. One DeleteObjects with long keys then sent 84% of its events twice. Only durable intents do that now.
- The sequencer of a resolved write first required equal metadata. A change of tags in between would have ordered the key's current object before an older deletion.
- An unreported outcome of a removal first counted as unknown. The reply for an unversioned object never has one, so `DELETE ?versionId=null` lost its event if a PUT followed.
  The checker's workload has no removals by ID and missed it; only directed tests cover them.
- Lanes were first looked for by a read, which left a lock in clusters without events. It is a scan now, and only if the local disk cannot tell.
