# A download that paused near its end was reset

Status: current.

**Found by** the independent model-run check `maintenance` (`paused-download-loses-its-end`). Downloads of 150 to 350 KiB ended with a reset after a pause of 440 s, although the limit is 15 minutes.

**Cause.** The handler had returned, so the idle timeout closed the socket with the end of the response in it. Linux aborts a closed socket once its zero-window probes reach the maximum retransmission timeout.

**Fix.** `Connection.Close` only shuts down the sending side of an idle connection that has unsent bytes. A goroutine closes it when they are sent, or after 15 minutes without progress.
This also covers `Connection: close`, which a longer idle timeout would not. The connection counts toward `s3.max_connections`, and an eviction closes it immediately, as before.

**Tests.** `TestSocketWithUnsentBytesStaysOpenForTheDownloadTimeout` and `TestSocketWithUnsentBytesIsClosedEarly`.

**Cost.** One more system call per connection. A paused download keeps a descriptor and a goroutine, which polls once per second.

`drain` and SIGTERM had [a related bug](drain-ignored-unsent-responses.md).
