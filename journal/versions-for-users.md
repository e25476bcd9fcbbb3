# Versions in the S3 API, their expiry, and the restore of a bucket

Status: current. [The model](model-of-versions.md) has the protocol below this layer.

**Problem.** In a trial, `aws s3 rm --recursive` destroyed a bucket, and a restore from the backup ran at 170 objects/s. Versions alone solve only part of that:
the key that deleted the objects could delete their versions, a hot manifest fills a disk with them, and no client undoes a million deletions.

## Who may destroy a version

| Option | Effect |
|---|---|
| `read-write` may do everything, as before | A stolen worker key destroys all versions with `mc rm --versions` |
| Only `admin` may delete by version ID | A worker cannot undo its own deletion, and `mc rb --force` breaks even in unversioned buckets, because it names the version `null` |
| **`read-write` may remove only delete markers** | Chosen. It costs such a request one read. Suspension, a rule for noncurrent versions and a tag that such a rule selects are refused too, since each destroys versions later |

Amazon checks only `s3:DeleteObjectVersion` for a request with an ID. Released policies with Allow `s3:*` and Deny `s3:DeleteObject` would then have allowed `DELETE ?versionId=null`,
which they refuse today. So a Deny of the plain action covers the version's. Conversely, the plain action still suffices for `null` in a bucket that was never versioned.

Listings of versions have milliseconds, unlike the others, because clients merge versions and markers by their times.

## Expiry of a hot key

A thousand versions a second are 86 million a day. Three things would each have made a pass fall behind:

- **A write for each version.** One commit removes a page of 1,000, each only if it is unchanged and not current.
- **Listing the versions that are too young.** With `NoncurrentDays`, every pass would list one or two days of them: 86,000 pages or more. Times ascend with IDs,
  and a listing can start at any ID, so a binary search of at most 128 listings of one entry finds the first that can be due.
- **The delay between passes,** which was a thousand times the work of the last. With removals counted, each pass would have more to remove than the one before,
  until only midnight started one. Pages that remove 32 or more versions with each write no longer count, and have a duty cycle of 0.5.

Amazon requires `NoncurrentDays`. Skerry, like MinIO, accepts `NewerNoncurrentVersions` alone, because a day of one such manifest of 16 KiB is 1.4 TB.

A page that ends within a key drops that key, unless the key fills it. So a count of newer versions is stale only beyond the first thousand, and the stored position stays one key.

## Restore

| Option | Why not |
|---|---|
| Remove the newer versions, as `mc undo` does | It destroys the evidence, and a wrong time cannot be undone |
| CopyObject from the command line | An HTTP request for each key, and no condition that names a delete marker |
| A background job with stored progress | State to replicate, resume and cancel, for a command that is repeatable anyway |
| **Stateless batches of a second through the admin API** | Chosen. The cursor is a key, because the same binary search crosses a hot key |

A key counts as restored if its ETag, size, checksum, metadata and tags equal the target's, so a repetition writes nothing. Each write requires the listed version, and versioning that is still enabled.
A key's revision also changes when its entries become rows, so a failed condition is a conflict only if the version has changed.

## Where the time goes

`scripts/bench-versions.sh` at `f27e3754`: 16 servers of 4 disks on tmpfs, 32 cores, bodies of 256 bytes, one request at a time. The host was short of processors in two of three runs.
The table has the medians of the run with a million versions, in ms. MinIO RELEASE.2025-01-20 had 8 cores, 12 samples, and only 1,000 versions, which it loaded at 24 to 70 PUTs/s. Skerry loaded 10,600 to 16,500.

| Operation | 1 version | 1,000,000 | 100 keys | 40,000 keys | MinIO: 1 version | 1,000 | 100 keys | 2,000 keys |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| GET | 1.46 | 1.77 | 1.88 | 1.80 | 4.3 | 7.2 | 5.1 | 4.9 |
| GET of the oldest version | 3.24 | 3.33 | 3.43 | 3.48 | 4.4 | 6.9 | 5.2 | 4.5 |
| PUT | 2.76 | 2.71 | 2.68 | 2.75 | 5.2 | 17 | 5.7 | 5.5 |
| DELETE | 2.33 | 2.44 | 2.71 | 2.71 | 6.5 | 52 | 7.4 | 7.1 |
| LIST of up to 100 keys | 2.03 | 2.13 | 5.37 | 5.88 | 6.5 | 90 | 16 | 38 |
| LIST of 3 versions | 2.74 | 3.01 | 3.45 | 3.23 | 6.7 | 94 | 8.9 | 11 |
| LIST of up to 100 versions | 2.53 | 6.42 | 7.29 | 7.89 | 6.1 | 101 | 18 | 40 |
| Removal of a noncurrent version | 3.11 | 3.63 | 3.77 | 3.51 | 6.6 | 50 | 7.9 | 7.7 |
| Removal of the current marker | 5.01 | 8.82 | 5.18 | 5.27 | 6.3 | 44 | 6.4 | 6.5 |

The limit is a ratio of 1 between the first two columns. GET had 1.21, PUT 0.98 and LIST 1.05, against a target of 1.2. The other two runs had 200,000 versions: GET 1.25 and 1.21, PUT 1.00 and 0.92, LIST 1.12 and 1.41.
A GET is as slow in the buckets with two versions a key, so its extra 0.3 ms does not grow with the count. It follows the removal that promotes a row, and we did not profile it.

| Job | Runs |
|---|---|
| Restore of 40,000 keys by delete markers, keys/s | 10,500; 8,400; 19,000 |
| The same by versions | Cut off by the timeout; 4,300; 6,900. Only the last run had all its processors |
| Expiry of one key, versions/s | 9,400; 13,100 |
| `pipeline` at 5,000/s on 9 cores, CPU per operation, unversioned and versioned | 1,455 and 1,458 µs, one pair. At that rate the idle cost of 16 servers hides most of a difference |

A restored version costs a read of the target and one of the condition before its write, which a marker does not. Dropping the second is the next step.

In `test/load`, with modelled hard disks in virtual time, 350 cold reads and 230 overwrites a second, one run each:

| Case | Result |
|---|---|
| No fault, unversioned and versioned | GET p99 39 and 47 ms; PUT p99 37 and **76 ms**. [The lock round and the old body](versions.md#where-the-time-goes) of a cold key double it. The emulator's run with a fault was not made |
| Expiry beside 500 versions/s of the key, at the set's duty cycle and at 0.5 | 4,200 and 17,000 removals/s; PUT p99 137 and 133 ms |
| 1,000 versions/s of 1 KiB, without and with expiry, 16 servers | 987/s without a failure in both; 14,000 removals/s |
| The same on 48 servers, with an exact usage query every 2 s | **583/s, and 40% failed.** The cause is not known. Without the cold reads and the expiry, 36 s at 1,000 and at 3,000 versions/s later had no failure, nor had 8 s with a pause of the holder |

## Wrong guesses

- The message of `f27e3754` says that the set's duty cycle allowed 400 removals a second. We had inferred that from the growth of the usage in the 48-server run, which was low because the writes failed.
  Measured directly it allowed 4,200. The separate duty cycle is a margin, not a fix.
- A condition on the revision required an object, so no deleted key could be restored. The first property test found that.
- The expiry's property test had no noncurrent delete marker, and the first real client crashed a server with one.


## A tag while the rules were unknown

The check of tags used the advisory cache unless the gateway already knew that the bucket keeps versions, and that cache returns no rules after 100 ms. So a gateway that had not
written to the bucket let a `read-write` key add a tag that makes a version expire, if the rules' set was slow or down. Reading the stored rules for every tag would make unversioned
objects depend on a second set. The cache now reports whether it knows the rules, and otherwise the scope in the key's own set decides whether they are needed (`TestTagsThatCouldExpireAVersionNeedTheRules`).
