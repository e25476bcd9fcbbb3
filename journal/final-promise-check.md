# A model-run check of the promises, on 16 and 48 processes

Status: current.

A model that wrote none of the code listed what the manual promises for the new features, recorded clients' requests while servers and disks failed, and checked the record.
It found no lost data and no wrong answer. The programs of this check are not in the repository.

## Method

Each server was a real process with a flash directory, on its own ext4 image, with parity 4. It was built with the clock overlay of `test/cluster`. All servers shared 16 cores with the clients and
often with other work, at a load average of up to 400, so timeouts and 503s were not counted as failures. `heal.pack_age` was 2 s, `heal.garbage_grace` 5 s, `heal.tombstone_age` 10 s,
`heal.erasure_limit` 4 minutes and `memory.object_cache` 8 MiB. These clients ran at the same time:

- 36 writers, each with its own plain, versioned or locked bucket, compared every response with a model of the key's versions. A quarter of their steps went to four keys.
  Three quarters of their requests used a session with a session policy, and the others a key that only the bucket policy permitted. The webhook failed for 20 s of each minute.
- Further clients kept uploads of two or three parts open across faults, changed bucket policies, ended sessions, recreated public buckets, and wrote locked versions beside a lifecycle rule.
- `checkhistory`, with and without `--versions`, checked keys with several writers for linearizability. `skerry bench pipeline` added Zipf traffic, with an event for each write.
- The checker and Prometheus, with the shipped alert rules, scraped every server with a `monitor` key.

Each run had to end `healthy`. It then read every version of the model, cut the power of all servers, and read them again without 4 servers of each set.

| Commit | Servers × disks | Seed | Faults | Requests of the checker | Of `checkhistory` | Of `pipeline` | Versions in packs, of those of that size |
|---|---|--:|--:|--:|--:|--:|--:|
| 655847ec | 16 × 2 | 1 | 16 in 190 s | 99,694 | 34,803 | 205,368 | 2,910 of 3,026 |
| 45caef9e | 48 × 1 | 3 | 14 in 200 s | 61,083 | 14,340 | 32,114 | 2,052 of 2,254 |
| 45caef9e | 16 × 2, `media: hdd` | 4 | 16 in 180 s | 96,023 | 31,750 | 97,755, versioned | 2,944 of 3,030 |
| 45caef9e | 48 × 1 | 5 | 9 in 110 s | 48,579 | 12,293 | 37,645, versioned | 1,571 of 1,751 |

`skerry locate` counted the packed versions at the end. Of those 9,477, 3,470 were noncurrent and 2,510 locked. A [fifth run](#runs-that-failed) was overloaded and is not counted.

| Fault, within one set unless it concerns all servers | Count |
|---|--:|
| Power loss of all servers, and of 1, 4 or 5 | 4, 3 |
| SIGKILL, pause, freeze with the clocks, and cut peer links, of 1, 4 or 5 servers | 5, 3, 6, 3 |
| SIGTERM of up to 4 servers in turn; restart with overwritten blocks in the body cache | 3, 3 |
| Replacement of the disks and flash of 4 stopped servers; of a disk in 3 running servers while a fourth is paused | 3, 5 |
| Rollback of 4 servers' filesystems by 7 s | 3 |
| 4 clocks that are 45 s or 10 minutes ahead or behind, also during the next fault | 4 |
| End of a role, a key and a bucket policy while a server is paused, frozen or cut off | 8 |
| `heal compact` | 2 |

The next fault did not wait for a rebuild, unless it also lost data. A power loss shut the filesystem down without a flush: of 266 unsynced control files, none survived.

## Promises and results

All of these held. The counts are sums over the four runs.

| Promise | Checked |
|---|---|
| [Guarantees](../docs/guarantees.md): acknowledged writes survive, no read is stale or mixed, and writes are linearizable | 88,401 GETs, 29,243 reads of tags and 38,457 listings of versions against the model; 8 histories; 4 runs of `pipeline` |
| A refused write changes nothing, and an unknown outcome is final after 15 s | 1,250 refusals; 46 writes that applied without an answer, and 242 that did not |
| [Versioning](../docs/versioning.md): writes obey `Enabled`, `Suspended` and the default retention from their acknowledgment | 919 changes of configuration |
| Usage counts every version | The bytes of 144 buckets equalled the model's |
| [Object lock](../docs/object-lock.md): a protected version is not removed, nor its retention shortened, also with a minority of wrong clocks | 366 refusals, and 135 in DeleteObjects |
| A lifecycle rule keeps protected versions and `NewerNoncurrentVersions` | 1,276 expired versions; 4,384 reads of protected ones |
| [Packs](../docs/healing.md#packs): bytes, ETag, time, metadata, tags and protection stay the same | Every packed version was read, also without 4 servers of its set |
| Acknowledged parts survive, and a repeated completion returns the same result and adds no version | 1,008 parts, 922 lists of parts, and 289 completions that were each repeated, 19 after an unknown outcome |
| [Temporary credentials](../docs/temporary-credentials.md) work on every server at once, and only within the role's and the session's policy | 1,985 from a key and 1,716 from a web identity; 1,770 first uses and 1,770 refusals |
| They end within 3 s of the deletion of their role, even if it is created again, or of their key's revocation or expiry | 453 sessions, 7,917 refusals; none of 1,810 refused PUTs applied |
| [Bucket policies](../docs/bucket-policies.md): a change applies within 3 s, and a Deny also to the root key | 482 changes and 43,651 answers, of which 31,729 had only one permitted status; 37 followed the previous policy within the 3 s |
| Both bounds hold on a paused, frozen or cut-off server, also for waiting and presigned requests | 294 requests got 403 or 503, and no write applied |
| A recreated bucket has neither the policy nor the public access block of its predecessor | 186 cycles |
| [Events](../docs/events.md): each acknowledged write has one with the right fields, a refused write has none, and sequencers rise | 26,937 writes and 27,534 events; also every expired version, and all 33 creations that applied without an answer |
| [Monitoring](../docs/monitoring.md): the exported metrics are the documented ones, no label has a bucket or a key, and request counters never fall | 10,125 scrapes; Prometheus evaluated all 24 rules without an error |
| The state is not `healthy` while a server is stopped | 846 scrapes that began at least 3.5 s after a stop |
| The [body cache](../docs/flash.md#body-cache) returns no stale or damaged body | At least 31,507 hits and 349 damaged entries |

Two runs on 4 servers at 11e8f062 also found nothing:

- The same clients ran for 90 s with faults, while 4 servers were added and the first 4 retired.
- 130 single requests had the documented status: copies and parts from a denied source, version IDs and presigned URLs under a Deny, anonymous changes of settings,
  damaged tokens, sessions on the admin API, and the manual's policies against overwrites and long retentions.

## Repetition after two later fixes

The check was repeated at f1ebfd32, after the fixes of [a deletion with high parity](bugs/high-parity-recovered-outdated-deletion.md) and [a read that waited twice](bugs/read-waited-for-outage-twice.md).
There was **no lost data and no wrong answer**. Both runs ended `healthy`, and passed the reads after the final power loss. The first run's final checks shared the cores with the second run's faults.
These counts are not part of the sums above.

| Servers × disks | Seed | Faults | Requests of the checker | Of `checkhistory` | Of `pipeline` | Versions in packs, of those of that size |
|---|--:|--:|--:|--:|--:|--:|
| 16 × 2 | 6 | 14 in 170 s | 103,605 | 33,687 | 92,969, versioned | 3,120 of 3,187 |
| 48 × 1 | 7 | 9 in 150 s | 50,036 | 12,446 | 24,578, versioned | 2,090 of 2,309 |

- All 14,347 writes that needed an event had one. Of 17 creations that applied without an answer, **one had no event**: a copy of 53,645 bytes with seed 6, whose gateway was killed during the request,
  with three other servers, and lost its disks. That fits a [known issue](../docs/known-issues.md#events), but it was not confirmed that one of the three owned the lane.
- With seed 6, `heal compact` ran through the replacement of disks, and ended with the error "deleted content may remain; repeat the command once the cluster is healthy". It was not repeated.

A separate program checked high parity, without other load. Release 586ee3e created 8 servers with parity 3, which were migrated to f1ebfd32 and finalized. Each round wrote 24 keys to a new bucket,
and enabled versioning while 1 to 3 servers were paused. It then resumed them, or in every third round killed and restarted them, repeated a failed change, and deleted or overwrote every key.

- In 15 rounds, the change got 200 with one paused server (4 times), and 503 with two or three (11 times), as the fix intends. Its repetition succeeded within 1 s.
  All 240 deletions and 120 overwrites kept the null version. The program was not run against a commit before the fix.
- **An earlier attempt ended in its seventh round**, before it had read any version back. After two paused servers had resumed, the change still failed after 30 attempts in about 6 s, the last with 503 "set is unavailable".
  The load average was about 100. The program deleted the servers' logs, so the cause is unknown. The run of 15 rounds paused the same servers, with a retry timeout of 30 s, and did not reproduce it.

## Repetition after the last fix

The check was repeated at f7a7665f, after the three commits for [a deletion in an added set](bugs/deletion-in-added-set-left-no-version.md). There was **no lost data and no wrong answer**.
Both runs ended `healthy`, and passed the reads after the final power loss. They had 14 cores, which the first run's final checks shared with the second run's start and first faults.
Neither run added a set, so they show only that the fix broke nothing else; [the review](review-of-changed-tests.md#a-sixth-review) covers added sets. These counts are not part of the sums above.

| Servers × disks | Seed | Faults | Requests of the checker | Of `checkhistory` | Of `pipeline` | Versions in packs, of those of that size |
|---|--:|--:|--:|--:|--:|--:|
| 16 × 2 | 10 | 12 in 120 s | 76,521 | 23,350 | 67,041, versioned | 2,677 of 2,759 |
| 48 × 1 | 11 | 8 in 120 s | 52,326 | 12,102 | 20,136, versioned | 2,211 of 2,381 |

- All 12,593 writes that needed an event had one. Of 8 creations that applied without an answer, **one had no event**: a copy of 64,153 bytes with seed 10. As with seed 6, its gateway was killed
  during the request, with three other servers, and lost its disks. The owner of the lane was again not determined.
- With seed 10, `heal compact` again ran through faults and ended with "deleted content may remain". It was not repeated.
- 946 operations of `pipeline` failed with seed 10, whose faults removed a set's quorum three times. None failed with seed 11.
- Seed 10 was first started at 938958ab, and stopped during its first fault, without a result, because f7a7665f had replaced that commit.

## Planted errors

One run on 4 servers changed what the checker received: a flipped bit, an omitted version, an omitted part, a successful removal of a locked version, a success against a policy,
a success of a revoked session, `healthy` without a server, and a dropped event. It also deleted an object without telling the model. The checker reported all nine.

## `pipeline` through HAProxy on 576 disks

At 45caef9e, 48 processes of 12 disks ran behind the shipped configuration of HAProxy 2.6.12, without TLS, with 100,000 keys and 16 files of 64 MiB. One server was paused for 30 s, and
a disk of one of its sets was replaced meanwhile. There was **no wrong answer**, the audit read 3,885 keys without a failure, and the cluster ended `healthy`.

The 16 shared cores could not serve the 1,000 operations/s: a fifth of those that began before the fault failed, and 25,094 of 55,192 in all. `status` showed `unavailable` during the fault.
So this run shows correct answers under overload, and nothing about availability or latency. An earlier attempt ended in the load phase with a 502 from the proxy, at a load average near 300.

## Runs that failed

- **Overload.** With seed 2 at 655847ec, 48 servers of 2 disks got 1,000 versioned operations/s beside the other clients. For over two minutes most writes timed out, and up to 13 servers counted as unreachable.
  The cluster was `healthy` soon after the load had ended, and `pipeline` had no wrong answer. The checker's retries had timed out, so its model was invalid, and the run was stopped. The later runs on 48 servers had fewer disks and less load.
- **A false report.** In that run, a session worked after the revocation of its key. The revocation had failed with "outcome of the write is unknown", which the checker had taken for "unknown key". The checker was corrected.
- **Four killed servers.** With seed 3, the four frozen servers ended 3 s into a freeze of 6 s. A stopped process cannot exit by itself, so a signal from outside killed them; its sender was not found.
  The checker restarted them, and every other check passed. Seeds 4 and 5 froze 11 servers in four faults, and none ended.

## Other observations

- Neither `heal compact` had finished after about 3 minutes, most of them with faults, when the final power loss ended the run. Both were still collecting extents, with 31 and 29 of 32 disks finished.
- `status` listed `unrepairable_objects` briefly after five servers were frozen, and after four restarted in quick succession. It cleared without any action.
- Three AssumeRoleWithWebIdentity requests with seed 4 got `IDPCommunicationError`. Their server's clock was behind, so the issuer's new certificate was not yet valid for it.

## Not covered

- Separate machines, real hard disks, TLS, and more than about 1,500 requests/s.
- Full disks, bad sectors, a majority of wrong clocks, upgrades under load, the rotation of secrets and `bucket restore`.
- A session that reaches its own duration of at least 15 minutes, withdrawn signing keys, and conditions on addresses.
- Full packs of 96 MiB, a full body cache, and alerts that fire: no fault lasted long enough, although eight rules became pending.
