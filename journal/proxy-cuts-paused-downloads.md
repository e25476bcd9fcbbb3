# The shipped HAProxy cuts downloads after a pause of 1.5 s

Status: current. Open.

**Found by** the independent model-run check `proxy` (`proxy-truncates-download-after-pause`, expected to fail). The client sees a short body, never wrong bytes.

**Cause.** `on-marked-down shutdown-sessions` ends the requests that wait for a stalled server within 1.4 s. It also ends those whose response has begun.

**Considered, not built.** HAProxy 2.6 cannot exempt a response from that action, and cannot change a timeout after the response header; see [peer health](peer-health.md). A request does not show whether
its response will be large. Without the action, small requests would wait for the whole stall, which is the worse bug.
