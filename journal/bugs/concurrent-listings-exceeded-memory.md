# Concurrent listings exceeded the memory limit

Status: current.

**Found by** the independent model-run check `frontends`. With `GOMEMLIMIT=512MiB`, 600 clients that listed objects with 1,900 bytes of metadata
took a server beyond 3 GiB, and almost no request succeeded.

**Cause.** A listing cost one request slot, but receives each record's whole metadata from several disks of every set. Nothing bounded those
bytes. Once the replies queued, rounds timed out and were repeated.

**Fix.** Each server admits its scans by a budget of the size of `memory.request_buffers`, and of at least 128 MiB. An entry is charged 32 KiB, because its
size is unknown in advance. Access keys share the budget fairly. While scans wait for it, none asks a spare disk. The protocol is unchanged.

**Failed attempt.** A charge of 16 KiB, with spare disks, reached 535, 646 and 1,032 MiB in three runs. No scan waits for the spare's reply, so those replies are
outside the budget. The two changes were measured only together: 307 to 320 MiB, with about 1,500 successful listings in 20 s.

**Tests.** `TestConcurrentScansShareABudget`, and the scenario `prompt-listings-exceed-memory`.

**Cost.** A server runs between 4 and 65 scans of 1,000 entries at once, and a quarter more for other owners, however few entries they find. That limits their rate where the
round trips are long. A scan that waits for the end of an outage leaves the budget, so that it does not delay those of other sets, but keeps the pages that it has.
