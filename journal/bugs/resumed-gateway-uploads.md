# A resumed gateway failed its running uploads

Status: current.

**Found by** an independent model-run check (`resumed-gateway-fails-running-uploads`). After a pause of 7 s, all 8 uploads got 503 "too few extent shards are available".

**Cause.** Peers disconnect after 5 s. The resumed gateway sent its next stripes before it had reconnected, and dropped every disk, although the disks still had the earlier stripes.

**Fix.** For 3 s after its own stall, a gateway repeats a shard write that was not sent or not answered. A disk ignores a repeated write. It used to count those bytes twice,
so an unanswered write is repeated only from format version 4.

**Second cause.** The shards then survived, but 3 to 8 uploads were refused as late. `HasEarlyStall` took any stall in a request's first 4 s for a freeze before its
authentication. A pause, unlike a freeze, is noticed at once, and the access key is checked again at the end of the body. So a pause before the body's last read no longer counts.

**Kept.** A stall of 10 s in the last 32 MiB still gives 503. Behind a proxy those bytes may have been sent by a client that has left and, after 15 s, takes
the write for discarded. [No server can tell](late-writes-without-evidence.md) it from a client that still waits, whose retry succeeds.

The independent model-run check `swapwrites` then applied uploads after two pauses of 9 and 8 s (`two-pauses-evade-long-stall-limit`). Stalls in quick succession now add up
(`TestPausesInQuickSuccessionAreOneLongStall`). The independent model-run check `closings` showed that this also added the stalls before
the request (`earlier-pause-fails-later-upload`, `TestPauseBeforeARequestIsNoPartOfItsLongStall`). The refusal after 10 s is the expected failure `long-pause-fails-running-uploads`.

**Tests.** `TestUploadSurvivesAStallInWhichItsGatewayIsDisconnected` and `TestPauseBeforeTheLastReadOfABodyIsNoEarlyStall`.

**Cost.** Just after a stall, a stopped peer delays an upload by up to 3 s.
