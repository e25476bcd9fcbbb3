# `disk copy` discarded a disk that opened late

Status: current.

**Found by** an independent model-run check, with the scenario `copy-discards-intact-disk`: a disk that was online for the whole
wait and the last pass had "no copy", and was rebuilt.

**Cause.** The command selected its disks once, at its start.

**Fix.** It selects them again before the drain, and checks once more after the last pass. If a disk has returned by then, it reopens the others,
cancels the drain and copies that disk.

**Test.** `TestDiskThatReturnsToServiceIsCopied`.

**Cost.** Three more status requests. The source does not check the list itself, so a disk that opens in the milliseconds between the last check and
the change of the layout is still rebuilt.
