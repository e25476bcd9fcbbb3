# One key's listings delay another key's requests

Status: current. Open.

**Found by** the independent model-run check `stress` (`listings-delay-other-key`, expected to fail). Beside 600 listing clients, another key's small GETs have a p99 of 1 s.

**Cause.** A listing holds one slot, like a small GET, but needs far more processor time. Even the lowest limit admits 32 for each processor, and every other request waits behind them in the run queues.

**Tried, not kept.** With a weight of 64 slots for each listing, the scenario passed in its one run, on a loaded machine. Without the weight, it had no result after 150 s.
But 16 listings that wait for hard disks would then hold all slots and block their own key's GETs. A separate limit for listings avoids that, and still leaves one or two at a time while processors are short.
Neither was measured on hard disks. A fix should charge a listing by its entries, and only while it uses a processor.
