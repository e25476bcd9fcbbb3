# Disk calls and the Go scheduler

Status: current.

## Problem

A four-core server with 12 disks commits 2,100 times a second at the peak load. A goroutine keeps its Go processor for most of such a short
`fdatasync`, so we had [added a processor for each disk](separate-machines.md#fsync-and-the-go-scheduler). That had a cost which we missed.
The garbage collector dedicates a quarter of the processors to marking, which was all four cores, for about 85 ms every 6 to 12 s.
Of the forwards that took over 55 ms, 19% overlapped a collection at their holder, against 1% by chance, and they made the worst seconds.

## Options

48 machines, 40,000/s, variants [switched each second](overloaded-holders.md#method) for 12 s each. p99 in ms. The last two columns count the
forwards above 55 ms.

| Processors; `fdatasync` | GET | GET + `If-Match` PUT | Slow forwards | During a collection |
|---|--:|--:|--:|--:|
| 16; ordinary call | 72 | 124 | 5,656 | 1,605 |
| 4; ordinary call | 77 | 140 | 9,638 | 2,018 |
| **4; the processor is released first** (b427b54) | 69 | 115 | 3,695 | 595 |
| 6; the processor is released first | 65 | 117 | 4,360 | 1,762 |
| 4; Linux AIO with an eventfd | 65 | 112 | 2,745 | 316 |
| 4; released first, and all disks commit together every 6 ms | 59 | 103 | 2,075 | 319 |
| 4; AIO, every 6 ms | 58 | 105 | 1,704 | 246 |
| 8; ordinary call, every 6 ms | 56 | 109 | 2,825 | 1,042 |

AIO was no better at the p99. It needs a kernel context for each disk, and moves the sync to a kernel thread. Releasing the
processor keeps the plain system call, but needs four unexported runtime functions that Go promises to keep. It is done only after a call
that took 0.1 ms, so tmpfs does not pay for a thread switch. io_uring was not tried in the cluster.

## Aligned commits

A fixed interval would slow one client on an idle SSD from 1 to 6 ms per PUT. The interval is therefore the server's median round trip,
up to 8 ms (91209be). That is 0 on an idle local network.

| Comparison: p99 of GET + `If-Match` PUT | At once | Aligned |
|---|--:|--:|
| 16 processors, 6 ms | 111 | 108 |
| The table above | 115; 112 | 103; 105 |
| The same with 1,440 IOPS a machine, 6 s each | 175; 170 | 144; 144 |
| As committed, in a quieter hour; the first row of the table above gave 98 | 97 | 96 |

The gain appears when CPUs or the device are short, and the median write is 2 ms slower otherwise. We first exempted devices whose commits
take longer than the interval, but the capped device gained most.

## Wrong guess

That fewer collections would do. With 1.5 GiB of growth between them there were 64 instead of about 400, but each marked for 170 ms,
and 11% of the slow forwards still overlapped one. We did not find out why marking took twice as long.
