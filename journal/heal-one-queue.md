# One repair queue, and healing that nothing single can stop

Status: current.

## Problem

At commit 586ee3e, records and extents had separate healers, each with a stored queue and a retry loop. Both repeated a
failed step unchanged. Each row below is now a test, which failed before its fix.

| Schedule | Result at 586ee3e |
|---|---|
| One bad log sector on the peer whose log a rebuild follows | The rebuild never ends |
| One source takes 15 s per read | Every batch that includes it waits |
| One peer's page of changes always arrives after the others' | The reply is dropped and requested again, forever |
| The disk has room for a cursor, but not for the retry list | The second attempt stores the cursor alone: the list was marked clean before its write failed |

Reading the code for the same kind found three more. One undecodable key stopped the copying of all later keys. A queue full
of unrepairable objects stopped the sweep. 32,768 candidates that always fail stopped garbage collection.

## Choices

**One queue with a capacity per kind.** A single shared capacity was simpler, but 4,096 unrepairable extents would then turn
every write in flight into an overflow, and so into a comparison of all keys. The consumer sits above the record layer, which
removed the callback by which the replica asked for a recovery.

**Late replies.**

| Option | Verdict |
|---|---|
| Bound pages by bytes, so that replies are timely | Necessary, and done in the store. Not sufficient: a slow disk is late at any page size |
| Make the next poll wait for a peer that was late | One hung disk would delay the following of 14 others |
| Give a late peer a poll of its own | Chosen. The common poll asks that peer only for what it has in memory |

The separate poll first read each abandoned page a second time: 25.6 MB for three peers and a 4 MB log. Sharing the running read
fixed that; cancelling the abandoned one does too, with less code, and was kept.

**Orders are optimizations.** The copy in a peer's log order and the repair in a peer's physical order may fail at any point,
because a pass in key order follows each. A failing peer is therefore simply abandoned. The timeout doubles with each one, or a
set whose disks are all slow would lose the order exactly when it needs it.

**Slow sources are not recorded in the shared disk health.** A disk that is slow at healing priority may serve clients
promptly, and a recorded stall would make uploads use a narrower code.

## Progress

Done divided by total falls whenever the estimate rises. Instead, each piece of work now advances the progress by its share of
what was left. The unit is the pacer's own ratio of records to bytes, and catch-up was moved from a duty cycle to the same
rates, so that the ratio holds under load.

| Wrong first attempt | Symptom in the test | Fix |
|---|---|---|
| Count only the extents of records that have arrived | ETA below half of the truth at 52% | Take the total from the other disks |
| Estimate after each page of changes | Nothing known for the first 13% | Estimate before copying the page |
| Six concurrent batches each wait for the pacer | All finish together: no progress for 2 s, ETA above twice the truth | Admit batches in order, then start them |
