# A replaced machine started with a disk that the copy had omitted

Status: current.

**Found by** the independent model-run check `recoveries` (`omitted-copy-restarts-replaced-machine`). It excluded its successor.

**Cause.** That disk was itself a copy, and the layout still bound it to the server. A machine with a bound copy passes for the successor.

**Fix.** A switch also replaces every copy that earlier switches had bound.

**Test.** `TestCopyThatALaterSwitchOmitsIsReplacedToo`.

**Cost.** One entry in the layout for each such disk.
