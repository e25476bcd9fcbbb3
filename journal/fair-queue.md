# One fair queue

Status: current. [Credits from the disks](disk-credits.md) have replaced the write limit.

## Problem

Every queue served its work in arrival order, so one access key could fill it. A DeleteObjects of 1,000 keys took one slot, and a request
for a set without quorum kept its slot for 4 s. Three kinds of gate each had their own rules, and none could say who had filled it.

## Design

`fair.Queue` is start-time fair queuing by owner, with a bounded credit for an owner that uses less than its share. Only an owner whose
backlog has stood for the maximum wait is refused early. The gateway's slots, buffer pools and sets, and every class of a disk, use it.
We rejected these orders by reasoning, and built none of them:

| Order | Why not |
|---|---|
| Equal turns, without credit | An owner at two thirds of its share then queues behind itself |
| Least recent use first | A new burst has no recent use, and starves the others until it has caught up |
| Least recent demand first | Of two owners above capacity, the larger gets nothing |

A server does not know its client's timeout. The deadline of an S3 request is therefore its disconnection, and each queue's maximum wait.

## In virtual time

`test/load` has 48 servers with one modelled hard disk each. One set gets 350 cold GETs and 230 PUTs a second. Processors take no time there.
Each row is one run, with only that mechanism switched off unless it says otherwise. The disk scheduler changed between rows.

| Mechanism | Event | Without | With |
|---|---|---|---|
| All of them | 3,000 cold GETs/s by a second key | GET p99 15 s, 518 failures; no recovery in 3 s | 64 ms, none; the second key gets about 1,400/s |
| Fair order | The same | 1,162 ms, 535 failures | 82 ms, none |
| Cancellation | The 2 s after a burst whose clients left | 235 ms, 5 failures | 46 ms, none |
| Index preload | Six reboots in turn | 772 ms | 59 ms |
| Releasing the slot in an outage | A group is lost; requests for another | 5 s, 1,445 failures | 50 ms, none |
| Write limit | 256 MB/s of 64 KiB PUTs for 0.5 s | PUT p99 724 ms; the second key gets 1,550/s | 217 and 245 ms; 1,050 and 950/s |

With one key for both loads, a third of the pipeline's GETs fail during the burst, and the p99 is normal again 1 s after it.
The runs are not identical, because access key IDs and the order of goroutines vary: the burst's GET p99 was 73 to 91 ms in six.

**The write limit** costs the heavy writer a third of its rate. A floor of 128 instead of 256 KiB gave 142 and 192 ms, at 660 PUTs/s.
Lowering the limit to the bytes in flight, instead of twice that, took six runs from 286-443 to 224-303 ms. It still misses 150 ms.
A client that disconnects returns its share before its write has committed.

## A lost group: what failed

| Attempt | Result |
|---|---|
| Release the slot, and keep retrying | 3,200 waiting calls kept asking the 8 remaining servers for shards. Healthy requests had a p99 of 540 ms. Now only one probe a second retries while too few servers respond. |
| Release only the caller's slot | Requests that were combined with it kept theirs, and 102 of 237 healthy GETs failed on real processes. |
| Any answer ends the outage | Five disks still validate a cached lock, so the access key table ended it every second. |
| Fail at once after any 4 s of failures | A gateway whose own link had just returned refused a listing. An outage now counts only while other sets answer. |

## Bulk deletion

With 16 keys in flight per set and gateway, 16 of 64 requests were refused after 15 s on emulated hard disks (one run on a busy host), so it is 32.
The weight of four slots per key is an estimate, and was not measured by itself. A listing still takes one slot, whatever its size.

## On emulated hard disks

`burst` and `cleanup` of `test/harddisk` ran once, at `e3a072e`, on a busy host. That precedes the scheduler's earlier commits and the 32 deletions per set.
Neither has been measured since, or on an idle host.

| Scenario | First key's worst p99 (goal: 150 ms) | Its failures | Second key |
|---|---|--:|---|
| `burst` | 688 ms, against 63 before; recovered after 3 s | 2 | 832 GETs/s |
| `cleanup` | 266 ms, against 213 before; 109 ms in the purge | 0 | 48 of 64 requests succeeded, in 26 s |

## Saturated processors: not solved

`scripts/bench-two-keys.sh` at `e3a072e`, on an idle host with 16 cores for 16 servers. One key sends 10,000 operations/s, and another offers 40,000. Three runs of 30 s:

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| First key's worst p99 alone, ms | 20 | 13 | 11 |
| The same beside the second key, ms | 762 | 705 | 590 |
| Its failures | 0 | 0 | 0 |
| Second key, operations/s | 33,600 | 34,800 | 38,600 |

The goal was twice the p99 alone. The cause is not isolated. Only the gateway's slots are fair: an admitted request waits in the run queues of several servers,
each of which may reach 20 ms. A lower target while several keys are active is the next thing to measure.

## Memory

With 400 uploads and then 600 downloads through one server, and `GOMEMLIMIT=384MiB`, that server peaked at 1,190 MiB with the fixed buffer limits, and at
223 to 247 MiB with limits that follow memory. A real cgroup was not tried.
