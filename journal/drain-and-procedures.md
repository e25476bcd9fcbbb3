# Draining, and testing the manual

Status: current.

## Problem

SIGTERM waited 30 s for requests, and a `samtools view` can stream for hours without ever retrying. Other documented procedures had never been
run as written.

## Drain

| Option | Result |
|---|---|
| A longer `s3.drain_timeout` | Rejected: systemd must wait as long, a stop shows no progress, and it cannot be undone |
| Refuse new requests while draining | Rejected: fails clients that connect directly, for as long as the longest transfer |
| Wait until no request runs | Rejected: never ends while one such client sends small requests |
| Wait until no request outlasts a step of 1 s | Chosen. The command reports requests that still arrive. |

The command repeats a short, idempotent request, so an hour-long drain needs no long-lived call and survives a change of the server that relays it.
A draining server holds no locks, so `drain` refuses what `can-stop` refuses. Otherwise a loop that drains without restarting would leave a set without lock holders.

The drain sees the handler end, not the client receive the last byte. The kernel delivers its socket buffer after the process exits, but not after a reboot.

## Procedures

`cluster.RunProcedure` extracts the shell blocks under a heading and runs them in bash. A test replaces only example names, and stands in for
`ssh`, `systemctl` and the commands that need a drive. A copy of the commands in Go would have kept passing after the page changed. One test
fails if the operations page gains a block without a test.

## Console after a pause

A resumed server finds that its peers have closed their connections, and reported them as unreachable, with 0 requests/s. The page kept those points.
A server now repeats a query that misses peers for up to 2 s after its own stall, and the page fetches again the points that lacked a server.
