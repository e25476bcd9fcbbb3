# A rebuild over a slow link let leases expire

Status: reverted. The bug is open, and its scenario is expected to fail.

**Found by** the independent model-run check `scale` (`rebuild-expires-leases`): 8 to 29 expiries in 30 s at 10 Mbit/s, and up to 3 after the [first fix](rebuild-over-slow-link.md).

**Cause.** Fifteen senders with the transport's smallest window of 32 KiB overflow a queue of 125 KB. A lease refresh then waits behind repeated TCP retransmissions.
A reply of up to 64 KiB was also one frame, which could exceed the window.

**Attempt.** If a credit is over 20 ms late while TCP retransmits over 2% of the bytes, the connection limits healing to what it delivers in the base round trip plus 20 ms, at least 4 KiB.
It then fragments Heal replies above that size. The limit ends a minute after the last late credit, and does not apply while Bulk bytes wait. The wire format is unchanged.

**Rejected, not built.** Shrinking the window on delay alone: busy processors also delay credits, and healing would lose its minimum share.

**Tests.** `TestHealingStopsOverflowingTheQueueOfASlowLink`, whose queue falls from 393 ms to under 100 ms, and the other tests of `slowlink_test.go`.

**Cost.** If other traffic keeps a link's queue long and overflowing, healing gets as little as an eighth of its former rate there. The queue still overflows once, before the limit starts.

**Why it was undone.** The independent model-run check `pins` showed that jitter shrank this window to 4 KiB after any loss. Each step of 4 MiB then exceeded its timeout, and the
rebuild stored nothing (`rebuild-over-lossy-link-stores-nothing`, `rebuild-stays-stalled-after-loss-ends`). That is worse than the bug. The attempt's test went with it.

Without the attempt, larger requests stalled in the same way on a slower link. That [is fixed](rebuild-request-size.md); the attempt was not repeated afterwards.
