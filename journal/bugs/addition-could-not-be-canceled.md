# An addition could not be canceled after its servers had stopped

Status: current.

**Found by** the independent model-run check `moves` (`cancel-addition-without-servers`): `cluster remove` demanded the quorum of sets without a slot.

**Cause.** Only joining sets retired at once. An active one could also have received a copy of the key table, if the cluster had fewer than three sets.

**Fix.** A group retires at once if none of its sets has ever owned a slot or stores metadata. The key table gains copies in a group only after its first
move has started, unless a copy must leave a retiring set. Dropping a copy without a handover was rejected: two new copies can be the only ones with a revocation.

**Test.** `TestAdditionWithoutDataIsCanceledAfterItsServersHaveStopped`.

**Cost.** A small cluster gets its further copies of the key table later. Listings still need the stopped servers until the addition is canceled.
