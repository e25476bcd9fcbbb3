# One more byte: hot keys above the inline limit

Status: current.

## Problem

An inline object has three advantages that end at 128 KiB. Gateways cache it, its concurrent overwrites share one commit, and an update takes one flush instead of two or three.
All three matter only for a key that is used often.

## Options

| Option | Result |
|---|---|
| Raise the inline limit | Moves the step, and takes five times the space of every such object. Not built |
| Send shards and record for one flush | Recovery would have to accept a record with incomplete extents. Not built |
| Combine large overwrites at the gateway, and write extents for the newest | Helps no conditional update. Not built |
| **Inline bodies only for keys that a gateway writes often** | Chosen (90118cf1). Few keys are hot, so their space does not matter, and they leave no extents to collect. The previous release reads such records |
| Cache whole popular objects at the gateway, up to some size | A hit is three to six times as fast as a miss at 1 MiB, so the limit would be a new step. Not built |
| **Cache their first MiB** | Chosen. The gain fades with the size, and is an eighth at most where it ends, at 8 MiB |

A bucket with versions is excluded, because it keeps every body. The last body of a key that has cooled down stays inline, at five times its size.

## Where the time goes

`test/harddisk/run --sizes 128,1024 sizes-get-hot sizes-put-hot sizes-update-hot`: 300 clients of one key on 16 emulated disks and an idle host with 32 cores, in windows of 2 s.
The old commit has one run, in which the host withheld about a third of the CPU time. So compare only its ratios.

| Operations/s | Commit | 128 KiB | One more byte | Ratio | 1 MiB | One more byte | Ratio |
|---|---|--:|--:|--:|--:|--:|--:|
| GET | a769ace3 | 28,100 | 13,900 | 0.50 | 2,890 | 2,960 | 1.0 |
| | 68df8de8 | 53,000; 57,700; 69,100 | 50,900; 55,900; 66,900 | **0.96 to 0.97** | 16,700; 18,400; 20,200 | 16,100; 17,400; 19,900 | 0.95 to 0.99 |
| PUT | a769ace3 | 2,440 | 886 | 0.36 | 404 | 432 | 1.1 |
| | 68df8de8 | 2,190; 1,570; 1,780 | 3,040; 2,530; 2,830 | **1.4 to 1.6** | 212; 204; 155 | 491; 508; 543 | 2.3 to 3.5 |
| `If-Match` | a769ace3 | 50 | 17 | 0.34 | 6 | 8 | 1.3 |
| | 68df8de8 | 74; 79; 82 | 72; 76; 84 | **0.97 to 1.02** | 23; 27; 28 | 8; 9.5; 8.5 | **0.31 to 0.36** |

GETs are bound by the processors, at up to 21 GB/s. Updates are serial: 12.5 ms each at 128 KiB, where one rotation of 8.3 ms is the limit. They take 37 ms at 1 MiB inline, and 115 ms as an extent.

**A wrong guess: inline overwrites of 1 MiB were slower than extents.** They write four times their size, and the credits of a write-bound set admit only 16 at once, which leaves nothing to combine.
Unconditional writes are therefore inline only up to 512 KiB, where the two rates meet by interpolation. That size is not measured.

**What is missed.** Updates of 1 MiB reach 0.30 to 0.34 of the rate at 128 KiB, against a target of 0.5, and one more byte still divides that by three.
The further 25 ms are not profiled. The body crosses four connections, is hashed and is encoded, one after another, while the losers transfer theirs. A record holds up to 2 MiB, where by extrapolation the step
would be about 0.5. That was not tried, because the head of a key with versions shares the record.

Only these two thresholds have been swept, and only with one key. The scenarios cover 1 KiB to 1 GiB, and many keys.

## A wrong measurement

The scenario `contended` divided the updates of 10 s, including the generator's warm-up, by 5 s. So its rates in the [earlier entry](contended-uploads.md) are twice too high, and its ratios hold.
