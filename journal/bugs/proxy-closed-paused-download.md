# HAProxy ended a download that paused near its end

Status: current. [Open](open-proxy-and-minio-bugs.md) for a request with `Connection: close`.

**Found by** the independent model-run check `closings` (`paused-download-through-proxy-loses-its-end`). A download that paused for 7 minutes in its last 4 MB was reset.

**Cause.** Once HAProxy has written a response to its socket, its timeout for idle connections applies instead of that for downloads. It closed the socket after 90 s, and Linux later reset it.

**Fix.** That timeout is the 15 minutes for which a download may pause.

The independent model-run check `shutdowns` showed that a reload still closed such a connection (`proxy-reload-cuts-paused-download`). `option idle-close-on-response` prevents that.

**Tests.** The two scenarios.

**Cost.** HAProxy keeps an idle client's connection for up to 15 minutes, and so does its old process after a reload.
