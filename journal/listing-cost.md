# The cost of a listing

Status: current.

## Problem

Keys are hashed over the sets, so every LIST asks `V` = 5 disks of each. At 48 x 12 that was 180 messages, and a one-key LIST, which workflow
engines send after each 404, cost 13 HEADs. In `pipeline` on 48 machines, LIST had nearly the worst p99.

## Changes

| Change | Its own effect |
|---|---|
| One message per server, with the same servers for all their sets. One goroutine scans the disks, and more join after 1 ms. | 15 messages instead of 180 |
| Disks omit what differs between them, so equal replies are decoded once. A common prefix has no header. | 36 decoded replies instead of 180 |
| An open scope proves that the bucket exists | An empty LIST takes 1 round trip instead of 3, and the bucket's record is no hot key |
| Pages are cut to the first `max-keys` + 1 names before anything is resolved | Unmarked versions among the other 300 keys cost no round |
| One spare disk per set, for pages of 4 or more keys | A late server delays nothing. 20% more scans. |
| The page size is the set's expected share plus four standard deviations | 0.07% of the 1,000-key listings need a second round instead of 13% (calculated) |
| The second page is sized from the overlap of the first | 2 rounds instead of 3 for 100 common prefixes |
| One Pebble iterator per disk is reused | Index scans fall from 41% to 33% of a one-key LIST's profile |

The others were timed only together. Server CPU in ms per operation, 48 x 12 processes on tmpfs, 100,000 keys, 300 clients, 5 s runs on a
32-core host that was busy with other work (load average over 200):

| Workload | 14da912, two runs | 4787a89, two runs |
|---|--:|--:|
| `head` | 0.74, 0.67 | 0.71, 1.10 |
| `list-one` | 9.2, 10.3 | 4.2, 8.6 |
| `list` | 11.7, 11.1 | 5.3, 7.2 |
| `list-delimiter` | 90, 83 | 48, 53 |

At a load average of 60, 9853d59 took 3.4 to 3.7 ms for `list-one` and 0.64 to 0.69 ms for `head`: **5.3 HEADs, against a target of 4.**

On 48 virtual machines, in two `pipeline` runs each, LIST's p99 fell from 147 and 158 ms to 76 and 75 ms. Other changes landed between
those runs, and GET's fell from 84 and 125 ms to 63 and 65 ms.

## What remains

A third of a one-key LIST is its 15 messages; a HEAD has 5. Another third is 180 index seeks of about 6 µs. We guessed that
iterator setup was most of a seek, but reuse removed only a fifth. The rest is searches in blocks that no CPU cache holds.

We also guessed that changing the iterator's bounds discards blocks that the next scan could use. With an unbounded iterator and Pebble's limits
instead, scans were 37.4 and 36.2% of the profile, against 38.5 and 36.1% (16 x 12, busy host). That was not kept.
At `b802770`, on a host that ran nothing else, a one-key LIST took 3.3 to 3.6 ms and a HEAD 0.54 to 0.58 ms: **6.3 HEADs**.

| Option | Why it was not built |
|---|---|
| Remember empty key ranges | It would remove half of the benchmark's seeks, because all its absent keys fall in one gap. Real probes are spread over millions of directories. |
| A Bloom filter of directories per disk | A directory of 100 keys has 3 on a disk, so the filter needs an entry for every third key, and a read of the whole index at each start. |
| One disk scans, and four confirm from memory that it has missed no write in the range | Five times fewer seeks for every kind of listing. It needs a new protocol rule, because the confirmation must refer to the moment of the scan. This is the next step. |

## 480 servers, on paper

Ten times the servers and requests: 360 sets in 30 groups, 400,000 requests/s. Costs are in HEADs, at 5 per 36 sets for one key and 8 for 100.

| | 48 servers | 96 | 480 |
|---|--:|--:|--:|
| Messages of a one-key LIST | 15 | 30 | 150 |
| Its cost | 5 | 10 | 50 |
| Added per request, with one after each 404 (2% of requests) | 0.1 | 0.2 | 1.0 |
| Added per request by 100-key listings (0.2%) | 0.02 | 0.03 | 0.16 |
| Index seeks per disk and second | 280 | 560 | 2,800 |

A listing stays one round, and its pages shrink to 5 keys per set. But its total cost grows with the square of the cluster's size. At 96 servers that is
acceptable. At 480, probes would cost as much as all other reads, and a gateway would wait for the second slowest of 6 servers in each of 30 groups.
A bucket should then be confined to about 36 sets, by a slot table of its own. That restores the first column without a change of the protocol.
Placing keys by directory would make a probe as cheap as a HEAD, but a prefix also covers all subdirectories, and one large directory would overload a set.

A hot key stays with one holder and its 16 disks. The most popular manifest of `pipeline` gets 5.9% of the requests, and the most popular index 4.3%.

| Hottest manifest | 48 servers | 480 |
|---|--:|--:|
| Requests/s at its holder | 2,400 | 24,000 |
| Of these, writes | 1,100 | 11,000 |
| Bodies in and out, Gbit/s | 0.1 | 1.0 |

Commits are batched, so the disks see the same rate of them at both sizes. Each read has its own validation, which six disks answer from memory, many to a packet.
One key has been measured at 60,000 overwrites/s or 80,000 GET/s, with 15 peers whose requests share system calls. With 479 peers nearly each request has its
own read and write: about 1.2 cores at an assumed 50 µs. So 480 servers fit, with little margin.

[Combining at the gateways](hot-key-combining.md) does not lower these figures, because each gateway still gets only 50 requests/s for the key. It bounds an overload, at about
4 reads and 4 overwrites per gateway. At 480 servers that is 1,920 overwrites, more than a request list holds, so the limit should then be 2.
Beyond 480, each group of 16 gateways would have to combine through one member, which costs a hop and leaves the holder 30 peers.
Successful `If-Match` updates do not scale at all, since each needs a client round trip and a commit.
