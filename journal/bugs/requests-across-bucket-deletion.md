# Requests crossed the deletion of their bucket

Status: current. It extends [Deleting a bucket](../object-bucket-deletion.md).

**Found by** the independent model-run check `ordering`, in three forms.

| Symptom | Cause | Fix |
|---|---|---|
| A completion or large PUT and a DeleteBucket both succeeded, and the recreated bucket had the object. | The generation was checked only at the start. | It is checked again under the write's token, which the scope of a later bucket refuses. |
| A delayed PUT, CreateMultipartUpload or lifecycle rule applied to the recreated bucket. The rule then deleted its objects. | A late write was compared only with its own record, and a deleted bucket leaves none. | It is also compared with the creation of a bucket whose name was used before, and its ticket ends at the token of that comparison. |
| A delayed DeleteBucket undid a later CreateBucket, and discarded acknowledged parts. | CreateBucket of an existing bucket wrote nothing, and uploads were not examined. | CreateBucket renews the record's time. A DeleteBucket that is not fresh scans the times of uploads, parts and rules. The independent model-run check `retries` found that I had omitted the rules. |

A bucket's creation time came from one gateway's clock, so a clock that was years ahead would have refused every slow write. It is now the set's time.

The first bucket of a name is not compared. Otherwise a client with a wrong clock, which counts as up to 15 minutes late, would be refused in every new bucket.

**Tests.** `internal/object/late_test.go` and `TestRunningCompletionDoesNotEnterARecreatedBucket`.

**Cost.** One more small read for each PUT above 128 KiB and each completion. CreateBucket of an existing bucket needs a write quorum.
A client whose clock is wrong can get one 503 in the first 15 minutes of a recreated bucket.
