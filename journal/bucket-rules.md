# CORS and lifecycle rules

Status: current, except that CORS rules are now [cached](bucket-configuration.md).

Browser viewers could not read from Skerry, and scratch buckets grew until someone emptied them. Both features need a
document per bucket, and one of them deletes data without a client. The rejected options failed on counterexamples or
estimates; none was built.

## Where the documents are stored

| Option | Result |
|---|---|
| In the bucket record | Every bucket lookup would carry up to 576 KiB. |
| A record per document, removed by DeleteBucket | A crash between the two writes leaves expiry rules for the next bucket of that name. |
| **A record per document that names the bucket's generation** | Chosen. A stale record stays, like the bucket record, and applies to nothing. |

The record holds the client's XML. A protobuf form would need a second schema, and its rule of keeping unknown fields
is wrong here: a predicate that an older server skips widens a deletion. The parser that validates a request also reads
the stored document, and fails on what it does not know.

`encoding/xml` reads `<Filter>tmp/</Filter>`, `<Filter Prefix="tmp/"/>` and `<Filter><prefix>tmp/</prefix></Filter>` as an
empty filter, which selects the whole bucket. A catch-all field in each struct finds only the third. `strictxml` encodes
the decoded value again and compares the element paths, so it needs no code per field.

## Who runs the expiry

| Option | Result |
|---|---|
| The disks take turns at a fixed interval, as for idle uploads | No interval suits both a bucket of 100 keys and 50 million records a set (about 6 GB of index per disk read). |
| A stored cursor, under a lock | Survives restarts, but costs a write per page and a lease. |
| **The first responsive server, with the cursor in memory and a delay proportional to the last pass** | Chosen. Deletions are conditional, so two servers at once are harmless. A restart repeats a pass. |

A pass that takes longer than the time between two restarts of its server would never reach the last keys. No pass
over 50 million records has been timed; if one approaches a week, store the cursor.

- The condition is the record's version. The ETag would miss a change of tags, and an overwrite with equal content.
- The first draft put a context timeout on each batch, so that a paused server would not apply removed rules. After a
  pause, the timer can fire later than the next write is sent. The batch now uses the age limit of client writes, which
  the holder enforces.
- An upload's initiation time comes from one gateway's clock, so its age uses the time of its record.

## CORS lookups

A cache would make changes visible at different times on different servers, and only browsers would gain. Each request
with `Origin` therefore reads the rules and the bucket record. These reads precede authentication, and have their own
admission gate. `BenchmarkCrossOriginGet` (4 KiB, four servers in one process, three runs on a busy 32-core machine) took
0.29-0.33 ms without `Origin` and 0.65-0.67 ms with it.

## A race in the expiry of idle uploads

The expiry scanned an upload's parts and then deleted the upload by compare-and-swap. A new part does not change the
upload's record, so a part acknowledged between the two steps was lost. The expiry now moves the upload to the
completing state, which blocks acknowledgments, and scans again. The first test passed without the fix, because a whole
UploadPart did not fit between the steps. With 50 ms links to the expiring server it failed in 7 of 8 runs without the
fix, and in none of 8 with it.
