# Where the cluster's format version lives

Status: current. Since [the floor](format-floor.md), only the previous release is tested for a rollback.

## Problem

Commit 586ee3e drops a log entry of an unknown kind as damage. Once a newer release has written one, starting the old binary destroys data.
The only thing that it checks first is the version in each disk's `identity` file. Operators also need a period in which they can roll back.

## Options

These were compared by counterexamples, not timings. Only the last was built.

| Option | Counterexample |
|---|---|
| A field in `cluster.yaml` | The 48 copies change at different times, and restoring an old copy removes the protection. |
| A record, changed by compare-and-swap | A disk needs the version before it opens, which is before any record is readable. |
| One number in each `identity` | After a crash, a server cannot tell whether the others have been raised. It may send a new encoding to a disk that the old binary would still open. |
| **Two numbers in each `identity`, exchanged in handshakes** | Chosen |

The *disk* version makes older binaries refuse the disk, and enables encodings that are private to it. The *cluster* version records that
every server has raised its disk version, and enables encodings that cross servers. Both only rise, so copies merge by maximum. Finalizing
is two broadcasts without a coordinator's log; repeating it is the recovery.

It requires every server but not every disk, because among 576 disks one is often out of service. A disk is raised when it is attached.

## Wrong guess

We assumed that a handshake always carries the sender's true version. A server connects while its disks are still opening, however. After a
restart of the whole cluster, `TestNoGateRisesBeforeEveryServerRefusesADowngrade` found one server at version 1 in a healthy cluster whose
other disks were at 2: all its handshakes had preceded the peers' disks.

Waiting for the disks before connecting would let one hung disk delay the server. A notification could be overtaken or dropped. Instead, a
server that learns a higher version from a disk or a peer closes the connections whose handshake lacked it, before it raises its gate.
Finalizing itself closes none, and [an announcement](bugs/interrupted-finalization.md) now avoids the closing where no order is needed.

## What the tests can show

`TestRollingUpgradeAndRollback` builds its older binary from the same tree with lower version limits, so that it needs no history. Its first run
had 15,816 operations across 13 restarts, without retries, and none failed. It has two limits:

- That binary shares our decoders, so it would accept an encoding that was written too early. `TestRollbackToTheVersion1Release` covers this
  with the real binary, and has to be run by hand.
- Protocol versions 3 and 4 differ only in error frames. Both were introduced together, so that negotiation was exercised before a release
  depends on it.
