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

## Wrong guesses

- A condition on the revision required an object, so no deleted key could be restored. The first property test found that.
- The expiry's property test had no noncurrent delete marker, and the first real client crashed a server with one.

