# The packages of the object layer

Status: current.

## Problem

One type had 112 methods in a package of 4,470 lines. It held the encodings, the bucket and upload protocols, and the operations of
garbage collection and moves. Any background task could call any S3 operation.

## Choice

| Package | Type | Methods | Source lines |
|---|---|--:|--:|
| `codec` | One for each kind of record | | 1,190 |
| `bucket` | `Catalog` | 35 | 583 |
| `reference` | `Writer`; `Tracker` | 9; 9 | 542 |
| `object` | `Store` | 26 | 1,269 |
| `multipart` | `Coordinator` | 31 | 988 |

`s3error` and `internal/recordio` hold the errors and the compare-and-swap loop that they share.

| Question | Chosen | Considered, not built |
|---|---|---|
| Where a record's commit lives | In `reference`, below `object` | In `object`. A relocation commits records, and a PUT whose slot has moved relocates extents, so the two would import each other |
| What background tasks get | A `Tracker`, which cannot change what clients read, and functions for expiry | One type for all of `reference`, which would let them write any object |
| Old names | Every caller changed | Aliases in `object`. Each type would have had two names |
