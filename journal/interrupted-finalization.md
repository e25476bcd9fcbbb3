# An interrupted finalization fails running uploads

Status: current. The bug is open.

**Found by** the independent model-run check `upgrades`. A server was killed after the first step of `upgrade finalize`. When it returned, 4 to 8 of 60 large PUTs through other servers got 503.

**Cause.** A server that learns a format version from a handshake closes its other connections, so that no peer gets a message before it knows that version. A running upload does not wait for the reconnection.

**Considered.** Renewing handshakes only when the cluster's version rises would avoid this case. But a peer that has lost its disks could then store new encodings on disks that still permit a rollback.
An announcement within the connection needs an order across the transport's classes, which is a change of the protocol. I tried neither, because a retry overcomes the error.

**Test.** The expected failure `interrupted-finalization-fails-uploads`.
