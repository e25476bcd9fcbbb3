# Declared and emptied disks together returned a set to service with stale data

Status: current.

**Found by** the independent model-run check `procedures`. With 5 servers, parity 2 and 3 lost disks, two `declare-lost` commands and one `disk replace` returned
the set to service with a stale body and a 404.

**Cause.** Catch-up assumes that at most `m` disks have lost their state, unless more than `m` are visibly blank. It did not count declared disks as such evidence.

**Fix.** `CountPossibleAcks` counts blank and declared disks together. A check in `declare-lost` would not suffice, because the empty disk can be adopted afterwards, without a command.

**Test.** `TestDeclarationsBeyondParityCauseNoStaleRead` in `internal/api/admin`.

**Cost.** Such a set stays unavailable until a disk with its data returns.
