# Many clients that update one key conditionally

Status: current.

## Problem

300 clients that each read a counter and write it back with `If-Match` completed 165 to 195 updates a second. They made 28,000 attempts a
second, which took 16 cores, so each attempt lasted 10 ms, the winner's too.

## Options

`counter`, 16 x 4 on tmpfs, single runs of 2 to 5 s on a busy host.

| Variant | Updates/s | Attempts/s | Median attempt, ms | Server cores |
|---|--:|--:|--:|--:|
| Answer every 412 at once | 164; 173 | 28,100; 29,500 | 10 | 16 |
| **At most 2,000 answers of 412 per key and second** (c7b0f5a) | 206 | 2,200 | 150 | 7 |
| The same, with the transport's write budget raised eightfold | 333 | 2,300 | 150 | |
| One client alone, with the usual and the raised budget | 190; 232 | | 4.7; 4.0 | |

A loser waits longer for its 412, but the mean time that a client needs for one update is 300 over the update rate, and falls.
The limit is ten times the conflict rate of the hottest manifest in `pipeline` at 40,000/s.

Wrong guess: that the winner's cycle would drop to 1 ms without the losers. One client alone needs 4 to 5 ms on this host, for two HTTP
requests, two forwards, a validation and a commit. Fairness between clients was not measured.

With a write budget that rises while round trips are short (ab87967), three runs of 30 s on an idle host gave 465, 476 and 484 updates a second.

The delay made the linearizability check of the 300-client fault test run for minutes without a result: each refusal now overlaps dozens of versions.
The checker now omits a refusal that returned after the acknowledgment of the write that replaced its ETag, which implies it.
