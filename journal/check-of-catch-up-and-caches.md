# A model-run check of the catch-up, the upgrade and the caches

Status: current.

A model that wrote none of the code tried to make the changes after commit 8726206 lose acknowledged data or answer wrongly.
It found neither. It found one bug in the upgrade, which is fixed. All runs used real processes on tmpfs, on six cores of a host with a load average of 30 to 330,
so timeouts and 503s were not counted as failures. Unless noted, a cluster had 8 servers and parity 2; with 16 servers the parity was 4.
The programs of this check are not in the repository.

## Promises

| Promise | Check |
|---|---|
| An acknowledged write or deletion survives `m` lost disks. No read is stale, mixed or corrupt | Ledger |
| At `healthy`, every disk has every write that was acknowledged before the command | Audit of the disks |
| After `can-stop`, the set serves every key without those servers | Ledger |
| The writes of a key have one order, and a refusal changes nothing | Histories, counter |
| Both releases work together, and a cluster can roll back until it is finalized | Ledger, histories, counter and rules with both binaries |
| A download outlasts the deletion of its object | Slow downloads |
| Bucket rules are at most 3 s old. A recreated bucket inherits nothing | Rules |
| The removal of expired keys keeps the valid ones, and restores none | Keys |

## Ledger and audit

The ledger knows the allowed states of each key, and checks the bytes, headers and conditions of every answer, and every listing.
In each round, `m` servers are killed, stopped or paused during an ingest and bulk deletions. Some return with an older copy of their directory, an empty disk or no index.
Up to three more kills or pauses, also of all servers, interrupt the catch-up. At `can-stop` or `healthy`, `m` other servers are killed. The ledger then lists all keys, and reads
every large object and a sample of the others. Tombstones are purged after 3 s or less.

**The first design could not see a gap.** A small object remains readable from the disks that acknowledged it, even without `m` of them, so those reads never depend on a disk that has caught up.
The audit therefore pauses all servers as soon as `status` says `healthy`, copies every disk, opens the copies, and compares the newest revision of each key with the ledger.
As a control, a binary whose catch-up skips the keys with one last byte passed all reads, and failed the audit in its first round. But it failed for only 5 records, probably because the load
had overwritten the others. From the row of commit 75722707 on, the load mostly uses a tenth of the keys during a catch-up.

"Low limits" is a build that reaches the code for large backlogs with few keys: 64 missed writes, 64 changes in a page, 4 keys in a digest, segments of 1 MiB and 256 archived changes.
Its disks also refuse a quarter of the index reads that must not seek. An upgrade changes single servers between 8726206 and the new binary in both directions, with the same faults,
and kills servers during and after `finalize`.

| Commit | Variant | Rounds | Acknowledged writes | Verified reads | Audited records |
|---|---|--:|--:|--:|--:|
| b40ecae6 (a) | 8 servers, 20,000 keys | 10 | 286,067 | 143,376 | none |
| b40ecae6 (a) | Low limits, without the refusals | 15 | 176,031 | 91,800 | none |
| b40ecae6 (a) | Low limits | 12 | 131,928 | 76,437 | 744,856 |
| b40ecae6 (a) | Upgrade | 12 | 238,035 | 137,827 | none |
| 88cb82ab (a) | 3 disks a server; migration from 071869f, killed at 20 of 24 disks; then the upgrade | 5 | 85,333 | 53,753 | 231,672 |
| 88cb82ab (a) | Low limits, 16 servers | 9 | 79,684 | 47,921 | 839,072 |
| 88cb82ab (a) | 400 keys, 80% large objects | 7 | 17,719 | 6,221 | 19,344 |
| 88cb82ab (a) | 30,000 keys, healing limited to 3% of the time | 7 | 115,664 | 109,042 | 1,661,688 |
| 88cb82ab (a) | Low limits, loss of flash | 8 | 53,794 | 29,428 | 370,456 |
| 88cb82ab (a) | Low limits, truncated and deleted log segments | 7 | 63,612 | 33,387 | 328,608 |
| 75722707 (a) | Low limits, 15% large objects | 16 | 82,357 | 37,289 | 370,800 |
| 95bcb5ed | Low limits, 256 keys in a round of digests | 16 | 293,112 | 126,372 | 1,264,440 |
| 95bcb5ed | 150,000 keys | 3 | 455,603 | 383,390 | 3,583,144 |
| 3c4e592b | Low limits, upgrade | 10 | 254,779 | 102,112 | 625,360 |
| 3c4e592b | 16 servers with 2 disks | 9 | 169,154 | 66,511 | 1,399,680 |
| d582a925 | 8 servers, 10,000 keys | 8 | 216,390 | 67,419 | 628,008 |
| | **Total** | 154 | 2,719,262 | 1,512,285 | 12,067,128 |

(a) The same change before its rebase. No run had a violation, a crash or a catch-up that did not end.

## Other loads

| Load | Commit | Volume | Result |
|---|---|---|---|
| Histories with a search for a linearization; also cut links, corrupt files and rollbacks of running disks | b40ecae6 (a) | 72,118 answers, 37 faults | Passed |
| Histories while servers are added and removed, with 4 servers and low limits | 75722707 (a) | 68,551 answers, 43 faults | Passed |
| Histories with a random release at each start | 95bcb5ed | 64,992 answers, 30 faults | The bug below. The history was linearizable |
| The same without `SKERRY_ALLOW_DIRECTORIES` | 95bcb5ed | 52,809 answers, 27 faults | Passed |
| The same with that variable, after the fix | d582a925 | 51,961 answers, 24 faults | Passed |
| A counter of up to 2 MB under `If-Match`, beside stalled uploads and paused downloads of deleted objects | b40ecae6 (a); 95bcb5ed with 8726206 | 3,090 increments, 8,466 refusals, 62 downloads, 60 faults | Passed |
| Preflights while CORS rules change and the bucket is recreated | The same | 27,361 answers, 22 recreations, 59 faults | Passed |
| Multipart uploads and copies, with 9 losses of `m` disks | 75722707 (a) | 226 completions, 274 copies, 49 faults | Passed |
| Access keys that expire or are revoked, on 4 servers | 75722707 (a) | 1,194 keys, 8 removals, 25 faults | Passed |

Fourteen scenarios that CI does not run also passed. Five of them had first ended in a set-up error, at a load average above 250: two builds failed because the checkout changed,
two scenarios exceeded 300 s, and one copy did not advance in 20 s. They passed unchanged at 95bcb5ed or later, under less load.

## The bug

The new `disk replace --allow-directories` sent a JSON field that a server of 8726206 refuses. During an upgrade the command therefore failed whenever an old server answered it.
It worked without the flag, with the old command, and with new servers. Commit d582a925 repeats the request without the field.

## Not checked

- The leases of `skerry-copy` were only read.
- No run cut the power, filled a disk or used hard disks. `media: hdd` only selected their code.
- No extent was corrupted beside the read cache.
- No run had more than 16 servers or 150,000 keys, and the migration did not start from format version 1 or 2.
- The audit covers records. The shards of large objects were checked only by reads without `m` servers.
