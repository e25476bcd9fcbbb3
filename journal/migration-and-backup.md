# Proving that a copy is equal

Status: current.

`mc mirror` and `mc diff` accept a copy that has the same size and a later time. An object that is overwritten during its copy has both,
with the old content. rclone's `--checksum` compares only the size of a multipart object. The rejected options failed on counterexamples.

| Migration | Result |
|---|---|
| Compare ETags | They depend on the part size. |
| Compare all bytes before the writers stop | Misses later overwrites. |
| Compare all bytes afterwards | Stops the writers for days. It is what the script does without the verification step. |
| **Compare all bytes before, and afterwards all but those found equal and not written since** | Chosen. Only positive evidence exempts an object, so a failed or lost verification costs time and no data. |

| Backup | Result |
|---|---|
| `--update --use-server-modtime` | Has the race of `mc mirror`. |
| `sync --min-age`, to skip objects that are changing | The filter hides the source but not its older copy, which `sync` then deletes. |
| **Copy everything that was written since the last run began** | Chosen. It compares no destination time, and copies 20 minutes of writes twice. |
| Restore from `--backup-dir` directories | Needs a merge of all later directories in order, and cannot tell when an object was created. |
| **Restore from a versioned bucket with `version_at`** | Chosen. |

The durations in the manual are calculated. The procedures have run only on a few objects.
