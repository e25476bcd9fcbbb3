# One system call per response

Status: reverted.

## Problem

net/http flushes its 4 KiB buffer before it writes the rest of a body, and crypto/tls writes each 16 KiB record
separately. A 64 KiB response therefore takes two writes over HTTP and at least five over HTTPS.

## Options

Hijacking the connection would mean reimplementing keep-alive and disconnect detection, so it was not tried. The chosen
option is a `net.Conn` below TLS that copies small writes into a batch and sends it with the next large one in one `writev`.

`BenchmarkResponse`, µs per round trip including the client, median (minimum) of 7 runs, on a host at load average 70:

| Body | HTTP | HTTP, batched | HTTPS | HTTPS, batched |
|---|--:|--:|--:|--:|
| 1 KiB | 111 (92) | 99 (87) | 132 (91) | 133 (100) |
| 16 KiB | 159 (110) | 103 (98) | 173 (135) | 172 (126) |
| 64 KiB | 180 (124) | 195 (130) | 334 (270) | 299 (215) |
| 1 MiB | 943 (694) | 970 (890) | 1,736 (1,615) | 1,775 (1,577) |

On a four-server cluster over HTTP, with GETs of 1 to 64 KiB, server CPU per request was 128, 130 and 136 µs with
batching and 118, 136 and 126 µs without.

## Choice

The expected gain did not show on the cluster, and the benchmark suggests one only at 16 KiB over HTTP and 64 KiB over
HTTPS. The noise is as large as the differences. Batching stays because the count of system calls is certainly lower;
repeat both measurements on an idle host before relying on it.

For scale, in a `pipeline` profile of one server, response writes took 15% of the CPU, request parsing 4% and signature
verification 3% (2.1 µs and no allocation in `BenchmarkVerify`, with the signing key cached).

## Removed

Saturated `pipeline` over HTTP on an idle 32-core host, three runs of 30 s, served 47,800, 57,900 and 58,800 requests/s with batching, and 50,300, 57,800
and 60,500 without. Other tenants disturbed the first pair. HTTPS was not measured again.
