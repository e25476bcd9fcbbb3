# Commands chose a removed server in an outage, and failed

Status: current.

**Found by** the independent model-run check `accounts` (`removed-server-breaks-status-in-outage`). `status` and `disk replace` exited with 1 although members ran. It was a regression of [the fix for retired root keys](retired-root-key-leftovers.md).

**Cause.** Without a ready server, a command takes the first that answers. A removed one needs the key table to check the root key.

**Fix.** A removed server says so in its readiness response, and is chosen last.

**Rejected.** Answering 421 and trying the next server would wait for the key table once for each removed server.

**Test.** `TestMemberIsSelectedBeforeARemovedServerInAnOutage`.

**Cost.** A response header.
