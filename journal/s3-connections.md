# Idle and slow connections

Status: current.

## Problem

Genomics tools keep thousands of connections open and read them rarely. Idle connections filled the listener, stalled transfers filled the gates
at 1 MiB each, and the deadline of one socket write cut a download that was slow but advancing.

All figures are single runs with four server processes on tmpfs, on a 32-core host whose load average was 100 to 220.

## Changes

| Load on one server | Before | Change | After |
|---|---|---|---|
| 17,000 idle anonymous connections | Every request times out | Evict the longest idle connection at the limit | HEAD in 6 ms |
| 2,500 stalled uploads | A 200 KiB PUT gets 503 | A slow transfer returns its permit | 13 ms; 73 KiB of RSS for each |
| 2,500 stalled downloads | A 1 MB GET takes 3.5 s | The same | 4 to 6 ms in three runs; 1.1 s in one; 503 in one |
| A download read at 4 KiB/s for 12 minutes | Reset after 39 of 64 MiB (commit 586ee3e) | Time out only without progress | Complete |

In the run with the 503, three other clusters were under load too, and the server had sent almost no bytes of the 2,500 downloads after 8 s.

A stalled download holds 158 KiB of heap and stack once its read-ahead is discarded after 3 s. Until then it holds about 1.6 MiB,
so 2,500 that start together raise the RSS by 2 to 3 GiB.

Eviction searches all connections when the listener is full. A list in order of use would need a shared lock on every request.
Closing stalled transfers to make room was rejected: htslib does not retry. They have a quota instead.

## The kernel's send queue

A stalled download also fills its send buffer, up to 4 MiB. `TCP_NOTSENT_LOWAT` bounds that. One client reading 64 MiB over loopback, five runs:

| Limit | Median | Range |
|---|--:|--:|
| None | 1,237 MiB/s | 1,189-1,501 |
| 1 MiB | 1,357 MiB/s | 1,244-1,456 |
| 256 KiB | 1,199 MiB/s | 1,167-1,255 |

In three earlier pairs of runs, commit a56f8c6 with 256 KiB was 7 to 14% slower than the code before it. A connection therefore starts at 256 KiB,
and gets 1 MiB once it has taken 8 MiB. 2,500 stalled downloads queued at most 679 MiB.
