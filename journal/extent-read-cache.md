# Popular objects from memory

Status: current.

**Problem.** On hard disks, a read above 256 KiB bypassed the page cache, so that downloads would not evict the index. Nothing else cached extents or combined their reads.
One popular object of 257 KiB therefore got one GET per rotation, and 300 downloads of one file read it 300 times. The disks were busy, so each had to get less to do.

| Option | Result |
|---|---|
| Let large reads use the page cache | No bound, and a scan evicts the index. Not built |
| A cache at each gateway | It saves the hop between servers, but each gateway reads the file once: 16/300 = 0.05 disk bytes per byte, and 0.16 with 48 servers. A genome of 3 GB takes 3 GB on every server. Calculated, not built |
| **A cache at the disks' servers** | Chosen. The caches of a set add up, and a file is read once or twice in all |
| `fastcache`, which holds the small bodies | Its entries end at 64 KiB, it needs 128 MiB to work, and a hit does not keep an entry. The slots of `readcache` are 120 lines |

A range enters at its second read, or if another read waits for it. A small read never waits for a download's read of the same block, which may be queued for 400 ms.
The default is half of `object_cache`, so a configuration that had limited that cache gets no large new one. It takes 4 GiB from the indexes of a server with 128 GiB.

## Measured

`test/harddisk/run popular genome abandon`: 16 emulated disks, 300 clients, an idle host with 32 cores. Three alternating runs each of 8726206 and fc567f2f; median and range.

| | 8726206 | With the cache | MinIO, one run on another such host |
|---|--:|--:|--:|
| GETs/s of one object of 128 KiB, which is inline | 58,300 (57,700-63,500) | 64,700 (61,500-67,000) | 2,720 |
| 129 KiB | 14,100 (13,400-14,800) | 27,300 (25,500-28,700) | 2,780 |
| 256 KiB | 11,100 (10,300-11,300) | 17,300 (15,700-17,500) | 2,660 |
| 257 KiB | 177 (169-188) | 16,400 (16,300-16,800) | 2,710 |
| 2 MiB | 123 (119-126) | 3,120 (3,120-3,180) | 1,500 |
| 300 downloads of one file of 256 MiB, MB/s | 1,750 (1,710-1,790) | 6,270 (6,140-6,330) | 5,800 |
| Their disk bytes per delivered byte | 1.01 | 0.009 (0.008-0.010) | 0.029 |

The limit of the last row is 0.003. The rates are now bound by the processors, which the generator shares: 6.5 GB/s at 2 MiB. A file of 1 GiB was not measured.

**One cliff remains.** From 128 to 129 KiB the rate falls to 0.42, because gateways cache inline bodies and extents cross the network for each GET. A second tier at the gateways, for small extents only, would remove it.

**A wrong first design.** Each block entered by itself, when a direct-mapped table had its hash. Two blocks of one range that collided there displaced each other for ever, and one missing block costs the whole seek.
The benchmark hid that, because its reads overlap and are admitted as waiters. A test with readers one after another read the file 20 times. The decision now covers the range.

## Abandoned ranges

htslib asks for `bytes=N-` and disconnects when it has enough. Such a range was a download: it read to the end of a unit, in the downloads' queue, and read ahead at once.
Now its first 64 to 256 KiB are a small read, and the gateway then waits as long as that took, from 1 to 20 ms. Waiting for a fact is impossible here: the socket buffers accept those bytes whether or not the client stays.

| 64 clients, same runs | 8726206 | fc567f2f |
|---|--:|--:|
| Abandoned ranges/s | 641 (623-660) | 1,112 (1,092-1,161) |
| Over closed ranges | 0.49-0.53 | 0.83-0.87 |
| Disk kB read per range, with the emulator's read-ahead; 270 to 310 for a closed one | 1,390 | 650 |

The costs: a client that stays waits up to 20 ms once, and a saturated disk can refuse the first read with `SlowDown`, as it does a closed range. One of the three runs had 6 failures among 12,000 ranges of both kinds.
