# A late write failed after 64 tickets that authorized nothing

Status: current.

**Found by** the simulation seeds 201647 and 155, both with a `tombstone_age` of 1 ms.

**Cause.** A ticket's lowest token is a recent one of the set, and a late write's highest is that under which its predecessor was read. If that is lower, the holder takes a new lock and the write tries again.
With so short an age, "recent" was the very newest token, and another lock overtook the holder's before each attempt.

**Fix.** After one such ticket, the next is for exactly the predecessor's token, like that of a write with extents. The lower bound only decides whether an unanswered write can be resolved.

**Wrong guess.** Purges were blamed first, and the first seed was listed as a known issue.

**Test.** `TestLateWriteSucceedsWhileOtherLocksOvertakeItsToken`. Both seeds pass.

**Cost.** If such a write gets no answer, its outcome may stay unknown, which is a 503 as before.
