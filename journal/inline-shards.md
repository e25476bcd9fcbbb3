# Inline objects: shard count, size limit and device operations

Status: current.

An uncached read costs a seek per data shard, and space is 16 divided by that count. 16 servers x 4 disks with
`SKERRY_SIMULATE_HARD_DISKS=true`, restarted after loading. Single runs of 2-10 s at a load average of about 120.
Each alternative was a temporary patch of the inline shard count or size limit, and was not kept.

## Shard count: 30,000 objects of 1-64 KiB

| | **4** | 2 |
|---|--:|--:|
| Space, MiB | 1,890 (4.3x) | 3,695 (8.3x) |
| Uncached GET/s; reads per GET | 1,682; 4.3 | 3,229; 2.1 |
| PUT/s | 2,991 | 3,131 |
| `pipeline` at 1,500/s: p50; p99 ms | 25; 91 | 14; 54 |
| At 3,000/s: p50; p99 ms; reads per request | 33; 135; 0.54 | 15; 57; 0.31 |

Two shards halve the seeks and the latency, and double the space and the bytes written. Four stay, because they meet the limit of
1.7 reads per request. Two would be better on a cluster that has spare space and is limited by seeks.

## Size limit: 10,000 objects of 64-256 KiB

| | 64 KiB | **128 KiB** | 256 KiB |
|---|--:|--:|--:|
| Space, MiB | 5,494 | 5,456 | 5,441 |
| Uncached GET/s; reads per GET | 1,663; 4.1 | 1,454; 4.6 | 1,650; 4.2 |
| PUT/s; CPU ms | 1,395; 7.7 | 1,232; 6.3 | 1,137; 4.6 |
| One client's PUT, median ms | 29 | 23 | 20 |

Background writes overlapped the first two GET runs. The limit changes neither seeks nor space, because a small extent also has
4 shards. A higher one saves CPU and latency, but had a lower PUT rate and doubles the memory of bodies that bypass the transfer
gates. 128 KiB stays.

## Device operations of `pipeline`

Full data set on tmpfs without the model, 20 s at 10,000/s after a restart. Differences of the disk counters in
`skerry status --json`, background work included. A data set with more keys would miss the caches more often.

| `object_cache` | Reads per request | Index reads | Fsyncs per request | Fsyncs per disk and second |
|---|--:|--:|--:|--:|
| 512 MiB | 0.60 | 0.10 | 1.70 | 266 |
| 8 MiB | 0.78 | 0.12 | 1.37 | 214 |

On the model, where slower fsyncs form larger groups, a disk made 52 a second at 1,500 requests/s and 61 at 3,000.
