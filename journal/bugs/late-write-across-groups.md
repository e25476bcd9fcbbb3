# A late write was compared with the clocks of another group

Status: current.

**Found by** seed 1000010 of the simulation, after unrelated changes had altered its schedule. A PUT waited for 5.7 s in a paused gateway, and then replaced a write that was sent 5.3 s after it.
Commit `8726206` has the same rule.

**Cause.** The key had moved to a set on other servers, whose clocks were days behind. The newer write had its `ModTime` from those. The gateway compared it with the time of the set that it had located
at the request's start, so the write looked days old. With synchronized clocks, the error is far below the limit of 5 s.

**Fix.** If the key's slot is moving, or the gateway has installed a layout during the request's age, it uses the earliest time of all sets whose clocks it knows. Doing that always would let one group's wrong clocks refuse
slow writes in all others.

**Test.** `TestLateWriteIsRefusedIfItsKeyHasMovedToSlowerClocks`, and the mutation `clocks-of-other-sets`.

**Cost.** During a move between groups whose clocks differ by seconds, a slow overwrite of a recently changed key can get 503.
