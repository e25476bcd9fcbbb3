# Atomic multipart completion

Status: current.

Completion changes two records, the upload and the object, and there are no transactions. It races
with Abort, UploadPart, garbage collection and its own retries. The rejected options failed on
counterexamples; none was built.

| Option | Counterexample |
|---|---|
| Write the object, then delete the upload | Abort between the two succeeds too. After a crash between them, a retry overwrites a newer object. |
| Delete the upload, then write the object | A crash between them loses the upload. |
| Answer a repeated completion from the object | Fails once the object has been replaced. |
| A completing state that expires | A paused server writes the object after Abort has succeeded. |
| **A completing state, checked under the object's token; takeover rewrites the object** | Chosen. The timeout decides only when a takeover starts. |

It costs two more record writes per completion, and keeps the upload record for an hour.

- A fixed takeover timeout would let two completions that each take longer cancel each other forever.
  The record counts takeovers, and each doubles the timeout.
- The compare-and-swap uses a random ETag, not the version, which recovery renumbers.
- One ambiguity remains. If a server dies after writing the object, and the object is deleted before
  the takeover, the upload reopens and a retry writes it again. The first completion was never
  acknowledged, so this equals a retried PUT. Refusing would lose every upload of a new key whose
  server died just before the write.

## Uploads of a deleted bucket

Deleting them inside DeleteBucket is wrong: a paused deleter can wake after its deletion was aborted
and destroy live uploads. Each upload stores its bucket's generation instead, and expiry removes it later.
