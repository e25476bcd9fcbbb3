# Concurrent `disk copy` commands deadlocked

Status: current.

**Found by** the independent model-run check `moves` (`concurrent-copies-deadlock`): three commands drained their servers and waited for ever.

**Cause.** Each kept its drain while it waited for `can-stop`, which counts the other drained servers as stopped.

**Fix.** A command that is refused after its drain cancels it, and starts again after a random delay. An order by server ID was rejected: a command
cannot tell another copy's drain from an operator's.

**Test.** `TestCopiesThatDrainTogetherAllFinish`.

**Cost.** Such a server leaves its load balancer briefly for nothing. The delay is up to 10 s, and doubles up to 5 minutes.
