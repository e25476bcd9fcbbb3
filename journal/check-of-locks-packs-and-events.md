# A model-run check of object lock, packs and events

Status: current.

A model that wrote none of the code tried to make packs, object lock, events, the body cache and versions lose acknowledged data or answer wrongly.
It found no lost object and no wrong answer. It found one lost event, which is fixed. The programs of this check are not in the repository.

## Method

Twelve runs of 90 to 170 s used real processes on six cores of a host with a load average of up to 430, so timeouts and 503s were not counted as failures.
Seven ran at 6ebdbb3e, three at d524e070 and two at cd1f2d17. Nine had 4 servers with parity 1, two had 8 with parity 2, and one had 16 with parity 4. Each server had one disk.
Four of the runs with 4 servers added 4 more and retired the first ones under load. `heal.pack_age` was 10 ms to 1 s, `heal.garbage_grace` 2 s, and `heal.erasure_limit` 3 to 30 s, except in the run for the body cache.
Two earlier runs only corrected the checker's comparison of times, and are not counted.

| Fault | Count |
|---|--:|
| Power loss of all servers, and of up to `m + 1` | 20, 11 |
| SIGKILL, pause and cut peer links, of up to `m + 1` servers | 19, 18, 22 |
| Replacement of the disks and flash of up to `m` servers | 12 |
| All filesystems filled, to between 0 and 900 MiB free, during `heal compact` | 7 |
| Restart with overwritten blocks in the body cache | 8 |
| Overwritten bytes in one disk's logs and containers | 1 |
| Further runs of `heal compact` | 27 |

Each disk was an ext4 image. A power loss shut the filesystem down without a flush. As a control, an unsynced file was written just before it: none of 167 survived.
Each run ended with a read of every version, another power loss, and a second read without `m` servers. Three runs repeated that read without each other server.

Seven runs gave each key one writer, and compared every response with a model of the key's versions. After an unanswered write, the key had to have its previous or its next state.
The other five sent concurrent requests to one key or bucket. Together they sent 182,000 requests, of which 11,000 got no answer, mostly from stopped servers.

## Promises and results

| Promise | Checked | Result |
|---|---|---|
| Packing, compaction and moves keep a version's bytes, ETag, time, metadata, tags and protection | 55,000 GETs, of which 16,600 had a range and 8,200 were presigned; 22,000 reads of tags; 22,700 listings of versions | Held |
| Writes obey enabled and suspended versioning and the default retention from their acknowledgment | 184 changes of configuration among 23,000 writes, copies, completions and removals | Held |
| A refused write changes nothing, and an unanswered one applies whole or not at all | 1,258 refusals; 407 keys resolved | Held |
| A locked version is not removed, and its retention is not shortened | 475 refusals, 144 more in DeleteObjects; 960 races of a protection with a deletion and lifecycle rules | Held |
| Concurrent changes of one version's retention, hold and tags all last | 1,892 races of six requests | Held |
| Object lock and a suspension never both succeed; an upload that began before versioning replaces no locked `null` version and gets the default | 216 races; 426 such uploads | Held |
| DeleteBucket removes no locked object | 261 races | Held |
| `bucket restore` returns the state of its time | 41 restores | Held |
| Each acknowledged write has an event with its name, request ID, ETag, size and version; a refused one has none; sequencers rise | 15,900 writes and 16,500 events; about 3,900 concurrent writes. The webhook failed for 25 s of each minute | **One bug** |
| An unanswered creation that has applied has an event | 11 large and 10 small objects | Held, with the documented exception below |
| The body cache returns no stale or foreign body | At least 2,000 hits, and 26 damaged files | Held |

Two directed runs at 6ebdbb3e found nothing:

- Checksums, `partNumber`, attributes, repeated completions and changes of the checksum algorithm work on packed objects.
- After `heal compact`, the unencrypted files had the first bytes of none of 20 deleted objects, although one server had missed their deletion. Before it they had those of all 20.
- Each of 30 expired versions had an event, and no version with a legal hold had one. A recreated bucket had no rules.
- Dates up to the year 9999, shorter and malformed retentions, and a `read-write` key's attempts to lift a protection had the documented results.
- After a change of the default retention had got 503 because one of two sets was down, all writes obeyed the configuration that a GET returned.

## The lost event

`PUT k`, `DELETE k?versionId=null`, `PUT k` in an unversioned bucket never produced the deletion's event. No fault was needed, and DeleteObjects was affected too.
Without the second PUT, the event came 15 s late, without its request ID, and with a sequencer that could exceed those of later writes.
The reply for a key without versions has no outcomes, and the outbox took that for an unknown result of an acknowledged write.

Commit e5bebea7 fixes it, with `TestRemovalOfAnUnversionedObjectByItsIDHasItsEventAtOnce`. Afterwards all 173 removals of `null` in two runs had their events.

## Other observations

- Twice, a small write that was in progress at a power loss of all servers applied without an event, as [docs/events.md](../docs/events.md#guarantees) allows.
- A listing of versions gives whole seconds for a key that has only an unversioned object, and milliseconds for the same object once the key has a second version.
- Two runs of `heal compact` had not ended after 100 s, in which servers were stopped or cut off about every 12 s. The cause was not examined. The next one ended within 30 s.

## Not covered

- 48 servers, several disks on a server, real hard disks, and rates above about 250 requests/s.
- Wrong clocks, rollbacks of disks, destroyed sectors, upgrades from earlier releases, temporary credentials, bucket policies and HTTPS webhooks.
- Uploads with several parts, packs of the full 96 MiB, keys with thousands of versions, and lifecycle rules with days.
- Events of expiries and restores under faults, and presigned writes.
- A 507 was treated as an unknown outcome, so the promise that it never applies was not checked.
- The body cache got few hits, and never became full.
