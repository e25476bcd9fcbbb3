# The backup omitted, deleted or mixed objects and exited with 0

Status: current.

**Found by** the independent model-run checks `procedures` and `reports`, which ran the manual's rclone commands against MinIO.

| Symptom | Cause |
|---|---|
| An object had 125 MiB of one version and 175 MiB of another | Ranges were read without `If-Match` |
| A prefix was omitted beside its other Unicode form; so were `/a`, `a/../b` and `dir/` | Keys were treated as file names |
| Objects after a key with a control character were deleted from the backup | A listing without URL encoding skipped them, and absence from it meant deletion |
| `p/q` beside `p` was not restored | MinIO does not list it |
| Tags and the metadata `tier`, `md5chksum`, `mtime` and `btime` were lost | rclone omits or interprets them |
| No run completed beside deletions | A listed object that had vanished was an error |

**Fix.** `packaging/skerry-copy.py` replaces rclone. It reads an object with one GET, resumes only with `If-Match`, and deletes only after a `NoSuchKey`.
Each run writes a manifest of keys, versions, headers and tags. The restore follows it, so it depends neither on the store's listing nor on its limits for keys and metadata,
and it notices a missing version. Changes are detected by the listing's `metadata=true`, not by a cutoff time, which cannot show a tag change.

**Rejected.** `--no-unicode-normalization --multi-thread-streams 0` fixed the mixed object and the omitted prefix in a trial, and leaves tags and path-like keys.
A HEAD of every object in each run would find changes too, with a thousand times the requests.
The first version of the script took a key that is not UTF-8 for deleted, because boto3 replaces its bytes. It now names the key and fails.
The independent model-run check `operator` found three more faults in it. It never obtained the tags of a continuously overwritten key, and now gets them with the GET.
Python refused responses with 100 headers, and botocore removed an `Expires` value that is no date.
The independent model-run check `backups` showed that a stalled run replaced the manifest of a later one. A run now fails if the manifest's version has changed since its start.
The comparison precedes the upload and is not atomic with it, because not every store supports `If-Match`.
With Debian 12's botocore, an invalid `Expires` still ended every run. Timestamps are now parsed leniently, any exception fails only its key, and listings are retried like objects.

**Tests.** `TestBackup*` and `TestVersionLostFromBackupFailsRestoreAndIsCopiedAgain` in `test/clients`, and the scenario `backup-crashes-with-debian-boto3`.

**Cost.** The procedure needs Python, boto3 and AWS profiles. Its first run copies everything, a tag change copies its object again, and each object is one sequential stream. Its speed was not measured.
