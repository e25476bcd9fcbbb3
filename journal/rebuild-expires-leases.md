# A rebuild over a slow link let leases expire

Status: current.

**Found by** the independent model-run check `scale` (`rebuild-expires-leases`): 8 to 29 expiries in 30 s at 10 Mbit/s, and up to 3 after the [first fix](rebuild-over-slow-link.md).

**Cause.** Fifteen senders with the transport's smallest window of 32 KiB overflow a queue of 125 KB. A lease refresh then waits behind repeated TCP retransmissions.
A reply of up to 64 KiB was also one frame, which could exceed the window.

**Fix.** If a credit is over 20 ms late while TCP retransmits over 2% of the bytes, the connection limits healing to what it delivers in the base round trip plus 20 ms, at least 4 KiB.
It then fragments Heal replies above that size. The limit ends a minute after the last late credit, and does not apply while Bulk bytes wait. The wire format is unchanged.

**Rejected, not built.** Shrinking the window on delay alone: busy processors also delay credits, and healing would lose its minimum share.

**Tests.** `TestHealingStopsOverflowingTheQueueOfASlowLink`, whose queue falls from 393 ms to under 100 ms, and the other tests of `slowlink_test.go`.

**Cost.** If other traffic keeps a link's queue long and overflowing, healing gets as little as an eighth of its former rate there. The queue still overflows once, before the limit starts.
