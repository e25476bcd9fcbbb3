# A crash and the last audit lines

Status: current. No bug.

**Suspected by** a model's reading: a crash would lose the last second of lines.

A line reaches the kernel within 0.1 s, as the manual promises, and from then on survives a crash of the process (`TestEachLineReachesItsOutputWithinTheFlushInterval`).
The manual states the loss of later lines, and that of unsynced ones in a power loss. Closing that gap would make each response wait for the log, and a hung audit directory must block no request.
