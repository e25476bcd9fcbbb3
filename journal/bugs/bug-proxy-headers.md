# Writes and headers that the shipped HAProxy lost

Status: current.

Found by the independent model-run check `proxy`.

| How it showed | Cause | Fix in `packaging/haproxy.cfg` |
|---|---|---|
| samtools stored nothing, and exited with 0 | HAProxy sends header names in lower case. htslib 1.16 searches for `ETag: "`, and aborts the upload. | `h1-case-adjust` |
| An object with over 92 metadata entries got 502 | HAProxy permits 101 headers and 15 KiB. Skerry permits about 1,050 entries and 32 KiB. | `tune.http.maxhdr` and `tune.bufsize` |

The tests had only read with samtools through the proxy. `TestClients/haproxy` now runs every client through it, and
`TestProxyPassesTheLargestHeaders` covers the limits.

Cost: each buffer of HAProxy takes 64 instead of 16 KiB.
