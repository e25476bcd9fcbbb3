# The lock and record protocol

Status: current.

## Problem

`pipeline` has 21% writes. At 40,000/s and 0.6 ms of CPU each, and 60 to 150 µs for an unbatched call between servers,
we could afford about five calls per request. Budget per operation, n=16, remote calls and sequential round trips
behind the client's:

| Operation | Calls | One-way | Round trips | Index reads | Shard reads | Appends |
|---|--:|--:|--:|--:|--:|--:|
| Read, lock cached | 1 + 5 | 0 | 2 | 0 | 0 | 0 |
| Read, no lock | 1 + 8 | 0 | 2 | 5 | 4 | 0 |
| Overwrite, ticket cached | 1 + 15 per batch | 15 marks | 2 | 0 | 0 | 16 |
| Overwrite, no ticket | 2 + 15 | 15 | 3 | 0 | 0 | 16 |
| New key | 1 + 8 + 15 | 15 | 3 | 5 | 0 | 16 |

That is about nine calls per request, so calls had to share system calls. We put all batching across keys in the
transport and kept each round per key. A validation batch per set would have been empty at 48 servers (55 reads/s per
holder and set), while the transport batches across sets and message kinds. Rounds are callbacks on the read loop, and
a cached read starts no goroutine at the holder.

## Decisions

- **Incarnation tables travel as a digest.** The table is 128 bytes, several times a validation. A reply includes it
  only when the request's digest differs.
- **Request lists are exact.** A list of the last N IDs cannot settle a write on a hot key: 300 writers overrun it in
  one batch. Each write instead tells the holder its gateway's oldest pending request, overall and for the key, and the
  list keeps only IDs that someone may ask about. A key written once stores one ID.
- **Following 15 logs is filtered at the source.** Unfiltered, each disk would look up every write 15 times: about two
  million lookups a second at peak. Marks wait up to 1 s for the last acknowledgments and name the disks that hold
  the write, so a healthy poll is empty. A restarted disk reads the unfiltered log, because its acknowledgments may
  have been rolled back.
- **A cursor gap does not always cause a comparison.** Otherwise one replaced disk would make its 15 peers compare 50
  million keys each. A voting disk drops the gap if its other peers are sufficient.
- **Bucket deletion is fenced on the disks.** We considered a bucket read after each PUT (two more round trips) and a
  bucket ID in each key (a stale cache gives a false 404). Scope records cost a map lookup.
- **An undecodable committed version is installed without a shard.** The model waits, which would keep a disk from
  voting for one lost object. The disk knows the version, never reports absence, and retries.
- **Blank disks count in full** in the catch-up rule once the set has data. With `min(m, non-voting)` alone, 13 wiped
  disks would outvote the three that remain.
- **Not built:** voting per key range. A rebuilding disk votes only when its records are complete.

## Measured: creating a key without a ticket

A write that applies only if the key has no record needs no token. Three alternating runs on an idle 32-core machine,
16 x 4 on tmpfs, 300 clients, 4 KiB PUT of new keys, 80797c9 against 970a6ec:

| | PUT/s | Server CPU per PUT |
|---|---|---|
| Ticket first | 15,337; 16,813; 18,696 | 1,187 to 1,447 µs |
| Creation | 20,448; 20,349; 21,246 | 1,051 to 1,093 µs |

Cost: an overwrite without a cached ticket sends its body twice. `pipeline` CPU did not change (508 to 513 µs in all
six runs). Its p99 was 23, 25 and 69 ms before, and 37, 62 and 70 ms after: too noisy in 5 s runs to call.

## Mistakes, and what found them

- An undecidable recovery would have rewritten the key as a tombstone if a read was in the batch. Rereading, before the
  first run.
- A stale creation could follow a newer write within one batch. The promise checker's review.
- With n=6, m=2, two rolled-back and two lagging disks could acknowledge a write into a deleted bucket. The simulation
  author's review.
- After log damage a reset cursor stayed unusable, and peers polled forever. The simulation.
- A restarted disk refused the first write under every cached lock, since its floor was above their tokens; `status`
  flapped to `healing`. A rolling restart. The floor now spreads with the incarnations.
- A PUT racing with DeleteBucket got 503 in 3 of 60 runs. The test was first relaxed to accept that. We restored it and
  made the strict scan ask every responsive disk: 0 of 360.
- We doubled the extent stripe unit without raising the format version, and a new binary read an old data set as wrong
  bytes with valid checksums. `skerry bench` reported it at once. The extent format is now version 2.
- On full disks, a refused overwrite that reached one disk made the old object unreadable, because recovery's rewrite
  was refused too. Rereading, then a test. Rewrites and catch-up copies now use the reserve.
- While one server considered a holder to be stuttering and the others did not, writes of one manifest starved for
  4.5 s on 48 machines. Each tenure served only the first ticket, and the other gateways backed off. A holder now waits
  for all its tickets, up to 300 ms.
