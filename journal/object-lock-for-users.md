# Object lock above the records, and its checker

Status: current. The holder decides every removal and shortening. This entry covers the bucket's state, the S3 API, the permissions and the checks.

**Problem.** Clinical records must survive a stolen key, a wrong lifecycle rule and the root key. No version could be protected.

## Decisions

The rejected options were not built.

| Question | Rejected | Chosen |
|---|---|---|
| Where the default retention lives | The cached configuration: for up to 3 s, a write after an acknowledged change would be unprotected | The exact versioning state, with a new epoch. A change needs every set, and costs each gateway one refused write. |
| Lock against suspension | Two records, each checking the other | One compare-and-swap of the bucket's record. The lock first completes an interrupted enabling, because a suspended set would replace a protected `null` version. |
| CreateBucket with the lock | One step, which skips the state that forbids speculative writes | Three steps. A repetition must complete them, so an existing bucket is locked only if it is empty. |
| The bypass header without its permission | 403: programs that empty a bucket send it with every deletion | It is ignored, and the error of a locked version names the missing action. |
| A `read-write` key without a policy | Everything but the bypass: it could release a hold, or end the default | It only adds protection. |
| Policy conditions in multipart uploads | Absent keys, with which a policy that requires a retention refuses every part. Or a read of the upload before each authorization. | Parts skip them. The creation checks them, and the completion checks the stored values again. |
| Lifecycle rules | Let the holder refuse: one write for each locked key in every pass | The listing has the protection, so a pass sends nothing. |
| `skerry-copy` | Copy protections: its manifest and fingerprints lack them, and a wrong compliance date cannot be corrected | It warns. The destination's default applies. |

Signature Version 2 does not sign `?retention` or `?legal-hold`, so an upload URL could have released a hold. Every change with an unsigned subresource now refuses that scheme.

## Checker

`CheckLocks` follows `Check`, and gives Porcupine one version at a time, whose history is short. Its state is the protection, whether the version is removed, and the latest end of a retention on which a change has relied.
Every later operation must end after that time, less the error of the majority's clocks. That also dates a removal without an answer.
The end of a default retention has only a lower bound, so the search starts from each value that the history can distinguish.

It does not check that a refusal ends on time, because slow clocks may prolong it. A run that ends empty instead waits for all retentions, and then requires every removal to succeed.
A default retention lasts at least a day, so only directed tests see one end. The recorder of real processes does not use object lock.

At `ec7a581d`, 178 of 180 seeds passed. The others found [a wrong refusal](bugs/refused-lock-change-applied.md) and [a status that stays at healing](bugs/moves-of-rows-keep-status-at-healing.md).
At `6ebdbb3e`, all 16 seeds with machine moves passed, 18 of 18 with packs, and 15 of 16 with slot moves. The other one, 7000009, was an error of the checker: it lacked a default
that ends just after a refused date, which a written history now covers. Its replay took another schedule after 30 s, probably at the memory limit, and then ended at `healing` too.

Six mutations are detected within two seeds. Seven more removed the holder's rules for holds, shortening, modes, compliance, tags and both clocks, and were detected within three. They were not kept, because directed tests cover them.
One directed test first passed without its rule: the outage that it caused also kept every scope from being written.

## Times

`FLAGS=--object-lock scripts/bench-versions.sh` at `ec7a581d`: 16 servers of 4 disks on tmpfs, 32 idle cores, one request at a time. Each figure is the median of three runs' medians, in ms.
The runs alternated with MinIO RELEASE.2025-01-20, which had 15 samples instead of 100, and fewer versions because it loads 88 to 140 a second into one key. Skerry loaded 14,200 to 16,100, with a default retention.

| Operation | 1 version | 200,000 | 100 keys | 40,000 keys | MinIO: 1 version | 500 | 100 keys | 1,000 keys |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Change of the default | 8.8 | 8.8 | 8.8 | 8.5 | 19.7 | 20.1 | 20.1 | 19.2 |
| The first PUT after it | 3.9 | 4.2 | 3.9 | 4.1 | 5.0 | 7.6 | 4.9 | 5.0 |
| Extension of the oldest version | 3.5 | 3.6 | 3.5 | 3.5 | 6.0 | 9.5 | 6.0 | 6.1 |
| GetObjectRetention | 1.3 | 1.4 | 1.4 | 1.4 | 3.4 | 4.3 | 3.2 | 3.4 |
| Legal hold of that version | 2.1 | 2.1 | 2.2 | 2.1 | 5.7 | 9.4 | 6.0 | 5.9 |
| Refused removal | 2.2 | 2.3 | 2.2 | 2.2 | 4.8 | 9.0 | 4.7 | 4.8 |
| Removal of the current version with the bypass | 2.8 | 3.5 | 3.5 | 3.5 | 6.2 | 13.7 | 6.6 | 6.2 |

Skerry's slowest run was at most 12% above these medians. An extension first reads the version's row, which the hold then finds in the head. The removal is faster in the first column, probably for the same reason.

## kopia

Neither Debian nor conda-forge has it, so version 0.21.1 was built from its Go module. A script ran it once at `11e8f062`, over HTTP, on four servers, with a `read-write` key for one bucket. CI does not run it.

| Step | Result |
|---|---|
| `repository create --retention-mode COMPLIANCE --retention-period 3d`, and `repository validate-provider` | Both succeed. |
| Two snapshots, the second of 1,484 files and 195 MB | 19 blobs are locked. kopia does not lock its logs, sessions and maintenance schedule. |
| `maintenance run --full` with `--extend-object-locks` | All 19 have a later date. |
| The root key, with the bypass header, clears the retention of each version and removes it | 403 for both on all 19. The 299 other versions are removed. |
| The root key overwrites every key, and runs `aws s3 rb --force` | The bucket stays, and kopia finds no repository. |
| `repository connect --point-in-time`, with one server killed | Both snapshots are listed, `snapshot verify` reads every file, and the restored tree equals the original. |

No retention ended during the run, so the removal of expired blobs was not tried.
