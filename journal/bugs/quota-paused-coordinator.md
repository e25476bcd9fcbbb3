# A paused quota coordinator delayed writes by 1.9 s

Status: current.

**Found by** the independent model-run check `clients` (`paused-quota-coordinator-delays-writes`).

**Cause.** The call waited for its whole timeout. Each gateway then decided by itself, so any number of them could grant the same space.

**Fix.** The call ends when the coordinator stops being responsive, and goes to its successor.

**Test.** `TestPausedCoordinatorDelaysAWriteByLessThanASecond`.

**Cost.** A coordinator that answers pings but no reservation now causes 503 after 2.1 s.
