# A second pause of a gateway failed its running uploads

Status: current.

**Found by** the independent model-run check `freezes` (`second-pause-fails-running-uploads`). A gateway paused for 6 s, ran for 45 ms and paused for 3 s. Every upload got 503.

**Cause.** The [3 s in which a resumed gateway repeats its shard writes](resumed-gateway-uploads.md) passed during the second pause, before it had reconnected.

**Fix.** Only the time in which the gateway runs counts.

**Test.** `TestSecondPauseDoesNotShortenTheTimeToReconnect`.

**Cost.** None: a stopped peer still delays an upload by at most 3 s of running time.
