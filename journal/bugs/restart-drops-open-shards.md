# Restarts and a timeout dropped the shards of slow uploads

Status: current.

**Found by** the independent model-run checks `procedures` and `extents`.

**Symptoms.** The documented rolling restart gave 503 to PUTs of 0.3 to 4 MiB/s through other servers. So did a PUT that slowed down to 5 KiB/s
for over 10 minutes, without any fault.

**Cause.** A disk loses an uncommitted shard at a restart, and after 10 idle minutes. The gateway was blocked in a read of the body meanwhile, and
a restarted disk accepts later stripes, so the loss showed only at the commit. By then more than `m` servers had restarted.

**Fix.** The writer watches its disks while it waits for the client. It commits the extent when one disconnects or changes its incarnation, when an
omitted or dropped server returns, and after 5 minutes without a stripe. If too few shards remain, it re-encodes them at once,
before the next server stops. The bytes of the unfinished stripe begin the next extent. An extent that is still in memory starts again on the
disks that it had omitted, instead of failing.

A drain that waits for open shards was not built: a slow client would block it for hours, and a crash has no drain. The first version committed after
any disconnection, which would have failed idle uploads whenever their own gateway was cut off. It now waits until a quorum is responsive.

It also committed for a returned server only if the extent could lose no further disk. The independent model-run check `transfers` then stopped
`m` servers at once, as `can-stop` allows, and the PUT got 503.

**Tests.** `TestExtentIsCommittedOnceAnOmittedServerReturns`, `TestPausedPutSurvivesARollingRestart`, `TestExtentIsCommittedOnceADiskDisconnects`, `TestUploadOutlastsTheIdleTimeoutOfItsShards`,
`TestIdleUploadSurvivesADisconnectionOfItsGateway` and `TestUploadFallsBackToDisksThatSeemedUnresponsive`.

**Cost.** One more extent for each such event, and a copy of at most one stripe outside the memory budget.
