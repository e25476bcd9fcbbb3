# A contended key above the inline limit

Status: current, but a hot key is now [stored inline](size-cliffs.md) up to 1 MiB. That entry also shows that the update rates here are twice too high.

**Problem.** 300 clients update one manifest with GET and `If-Match`. At 129 KiB they achieved 4% of the updates that they did at 128 KiB. The disks wrote 139 MB for each,
because every loser made its shards durable before the commit refused it. The garbage of such a key also grew without a bound.

## Only the winner writes

| Option | Result |
|---|---|
| Store conditional writes inline up to 1 MiB | Moves the cliff, and takes five times the space. Not built |
| Read the key before writing the shards | Necessary, but every competitor passes that read until the first one commits, which takes a whole upload. **Measured alone, in one run: no gain.** 7.2 updates/s at 129 KiB, with 148 MB written for each |
| Let each gateway send one competitor at a time | Leaves one for each of 48 gateways. Not built |
| A majority lock on the condition | 32 messages for each attempt, and competitors split the votes. Not built |
| **An advisory intent at one server, and then the read** | Chosen. It cannot affect an answer, because the commit still checks |

`test/harddisk/run contended`: 16 emulated disks without other load, on an idle host with 32 cores. Updates per second, as the median and range of three runs.

| Size | 8726206 | Intents and the [read cache](extent-read-cache.md), fc567f2f | The losers paced too, 24e0adc0, two runs | MB written per update, before; now |
|---|--:|--:|--:|--:|
| 128 KiB, inline | 169 (165-171) | 173 (173-187) | 174; 175 | 0.7; 0.7 |
| 129 KiB | 7.2 (6.6-7.8) | 58 (54-59) | 75; 75 | 139; 0.6 |
| 512 KiB | 3.8 (2.2-3.8) | 20 (20-21) | 25; 25 | 121; 2.0 |
| 1 MiB | 1.6 (1.0-2.4) | 17 (17-17) | 22; 22 | 266; 2.5 |

With the intents alone, the losers' immediate retries used the processors. They now resume at 256 MiB/s for each key, which gained a quarter. The ratios to the inline rate are 0.43, 0.14 and 0.12,
against a target of 0.5. The third run with pacing exceeded its time limit, probably because it also had to build the emulator.

**What stands in the way of half the inline rate.** An inline update is one flush. An extent needs its shards durable and then its record, so two flushes in a row bound the ratio at 0.5 before any other work.
Above 512 KiB the shards go to a container, which makes three. Sending the shards and the record for one flush would need recovery to accept a record whose extents are incomplete. That changes the record protocol, and was not tried.

A refusal can now precede the body. Many clients read no response before they have sent all of it, so the gateway discards the rest first, unless the client waits for `100 Continue`.

## Garbage

Each overwrite has its own data ID. The collector took their pins one majority round after another, twice, and then paused nine times as long. Now one message names the pins of a batch.

A second limit was found by calculation. One disk collects a key, and a candidate waits there for about 45 s. With 32,768 candidates that allowed 730 a second, however fast the batches were; it now holds 131,072.
Spreading a key's extents over all disks would need each of them to look up every changed key, which is 16 times today's lookups.

`scripts/bench-garbage.sh`: 16 servers on tmpfs, 2,000 overwrites a second of one key of 129 KiB, duty cycle 0.1.

| | 8726206, one run | 24e0adc0, three runs |
|---|--:|--:|
| Extents removed a second | 19 | 828 (756-830) |
| p99 of the overwrites, ms | 369 | 19 (18-20) |

**The target of 2,000 is missed, and above about 800 overwrites a second the backlog still grows.** I had expected the larger bound on candidates to matter; at this rate it adds about a tenth, by calculation.
The rate implies 120 ms for the two phases of a batch of 1,024. The throttle counts all of that as work, although it probably waits for other servers most of the time. That is not profiled.
[Pacing by disk time](disk-time-pacing.md#garbage) has since replaced that throttle.
