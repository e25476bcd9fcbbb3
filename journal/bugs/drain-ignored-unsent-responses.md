# A drain did not wait for the end of a download

Status: current.

**Found by** the independent model-run check `maintenance` (`drain-ignores-unsent-end-of-download`). `drain` reported "drained and can be stopped" during a paused download of 200 KiB.
A search for the same mistake found that SIGTERM did not wait either (`sigterm-ignores-unsent-end-of-download`).

**Cause.** Both counted handlers, and a handler returns once the kernel has the rest of its response. After a restart of the process the kernel still delivers those bytes for some minutes, but a reboot loses them.

**Fix.** A connection stores the number of its latest S3 request, and `Server.ListUnsentResponses` returns the numbers of those with unsent bytes.
`drain` counts them as running requests, so requests that start during a drain step still do not delay it. `Server.Shutdown` waits for them within `s3.drain_timeout`.
A [socket that is open only for its unsent bytes](paused-download-lost-its-end.md) now outlasts the listener, and closes when `Shutdown` returns or `Close` is called.

**Tests.** `TestDrainCountsAResponseUntilItIsSent`, `TestShutdownWaitsForAnUnsentResponse` and `TestShutdownAbandonsAnUnsentResponseAtItsTimeout`.
The case "shutdown" of `TestSocketWithUnsentBytesIsClosedEarly` now closes the server instead of its listener.

**Cost.** One system call per connection and second of a drain. A client that never reads the end of a response delays `drain` by up to 17 minutes (the idle and download timeouts), and SIGTERM by `s3.drain_timeout`.

**Unacknowledged bytes.** The first fix read `tcpi_notsent_bytes`, which omits the bytes in flight. With a client's packets dropped, `drain` ended while 8,549 bytes were queued.
It now reads `SIOCOUTQ`. Nearly every closing connection has such bytes for one round trip, so the waits poll from 10 ms instead of every second.
