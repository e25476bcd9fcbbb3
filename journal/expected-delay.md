# One expected delay for each disk and class

Status: current.

Seven rules chose among the disks of a set, each with its own flag, lifetime and consumer: slow index, fast positions, slow disk, busy disk, rebuilding disk,
the slow sources of a catch-up, and responsiveness. They did not compose. A range read knew nothing of an overloaded server, and with five flagged disks every read forgot which four were dead.
[Control loops](../docs/control-loops.md#expected-delay) describes the estimate that replaces them.
