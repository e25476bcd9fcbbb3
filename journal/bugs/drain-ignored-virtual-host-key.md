# A drain did not wait for some virtual-host requests

Status: current.

**Found by** the independent model-run check `maintenance` (`drain-ignores-virtual-host-download`).

**Cause.** It took every path below `/-/` for an internal one. With a bucket in the host name, that is a key.

**Fix.** It asks the S3 handler, which makes that decision.

**Test.** `TestVirtualHostRequestIsNotInternalWhateverItsKey`.

**Cost.** None.
