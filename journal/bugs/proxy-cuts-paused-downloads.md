# The shipped HAProxy cuts downloads after a pause of 1.5 s

Status: current. Open.

**Found by** the independent model-run check `proxy` (`proxy-truncates-download-after-pause`, expected to fail). The client sees a short body, never wrong bytes.

**Cause.** `on-marked-down shutdown-sessions` ends the requests that wait for a stalled server within 1.4 s. It also ends those whose response has begun.

**Considered, not built.** HAProxy 2.6 cannot exempt a response from that action, and cannot change a timeout after the response header; see [peer health](../peer-health.md). A request does not show whether
its response will be large. Without the action, small requests would wait for the whole stall, which is the worse bug.

**Tried, not kept.** A Lua action in `tcp-response content` replaced `shutdown-sessions`: it polled the server's state until the first byte of the response, and closed the connection of a server that was down.
One run of each case, with mock servers and a stall of 4 s:

| Request | Result |
|---|---|
| A download that had begun | Complete, after the stall |
| A PUT | 502 after 1.3 s, as now |
| An unanswered GET | Resent after 1.3 s, but without its body, probably because the prototype closed the second connection too |
| A PUT with `Expect: 100-continue`, as boto3 sends it | Waited for the whole stall: the interim response ends the inspection |

Writes would need a second backend that keeps `shutdown-sessions`, and so a second list of servers. A download from a machine that has lost power would wait for an hour.
The two promises also conflict in any proxy that cannot resume a body on another server: a download cannot both outlast a pause of 2 s and wait at most 1.4 s.
