# A new quota ignored running uploads

Status: current.

**Found by** the independent model-run check `accounts` (`new-quota-ignores-running-upload`). Two uploads of 90% were both stored.

**Cause.** A write into a bucket without a quota was neither counted nor confirmed.

**Fix.** If the bucket has a quota when the body ends, the write is admitted then.

**Test.** `TestUploadThatPrecedesAQuotaIsAdmittedAtItsEnd`.

**Cost.** Two closures for each upload. One that no longer fits is refused only after its body was sent.
