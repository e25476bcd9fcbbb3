# A resumed gateway failed its running uploads

Status: current. Partly open.

**Found by** an independent model-run check (`resumed-gateway-fails-running-uploads`). After a pause of 7 s, all 8 uploads got 503 "too few extent shards are available".

**Cause.** Peers disconnect after 5 s. The resumed gateway sent its next stripes before it had reconnected, and dropped every disk, although the disks still had the earlier stripes.

**Fix.** For 3 s after its own stall, a gateway repeats a shard write that was not sent or not answered. A disk ignores a repeated write. It used to count those bytes twice,
so an unanswered write is repeated only from format version 4.

**Open.** The shards now survive, but the scenario still fails: 3 to 8 of its uploads are refused as late. By reading, its pause begins just within the 4 s in which `HasEarlyStall` takes
a stall for a freeze before the authentication. `HasLongStall` refuses any upload after 10 s. We left both guards alone, since they protect revocation and finality.

**Test.** `TestUploadSurvivesAStallInWhichItsGatewayIsDisconnected`.

**Cost.** Just after a stall, a stopped peer delays an upload by up to 3 s.
