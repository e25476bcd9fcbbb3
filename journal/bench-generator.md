# The load generator's CPU cost and checks

Status: current.

## CPU

The generator shares 32 cores with the servers, so its budget was 60 µs per request. The first version, already with
its own connection pool, used 117 µs at 25,000/s. Its profile: system calls 29%, the Go scheduler 18%, signing 8%,
header parsing 7%, histograms 6%, verification 4%.

Alternating 4 s runs of `pipeline` against Skerry (16 x 4, tmpfs), on a host with a load average above 100. Each row
adds to the previous one. Figures are µs per operation, from two runs.

| Change | 32 threads, 30,000/s | 4 threads, 25,000/s |
|---|--:|--:|
| First version | 109, 139 | 87, 76 |
| Hold buffers only during I/O; wait for readiness instead of a failing read | 108, 135 | 74, 72 |
| Apply samples to the histograms in batches | 107, 132 | 78, 68 |
| Reuse goroutines in LIFO order | 133, 131 | 72, 78 |

The last version used 65 µs with 2 threads, 69 with 3 and 76 with 6.

I expected cache misses in per-client state to dominate. That was wrong: the thread count is the only large effect
(about 45%). The buffer change gains about 10% with few threads, and the other two are within the noise. So
`EstimateThreadCount` limits `GOMAXPROCS` for small objects, to 8 at 40,000/s. The risk is that few threads get too
small a share of an oversubscribed host; the report's send delay would show it.

The budget is not met: the final version used 64 to 87 µs on the contended host, where the best completed rate was
34,000/s. An idle host is not yet measured. What remains is system calls (37%), signing (9%) and header parsing (6%).
fasthttp was not measured; it could replace only the last of these.

## Staleness check

Porcupine needs the whole history, and its search is exponential in the concurrency, which is 300 on one key. The
generator instead applies a constant-time necessary condition to each answer (`register.go`).

- Version numbers cannot be compared, because a server may order concurrent writes either way. The check uses only the
  order of requests and answers within one process, which also makes it independent of clock skew.
- Each attempt writes a distinct body. With one body per operation, a timed-out attempt and its retry could both take
  effect, and a version could legitimately reappear.
- Runs delete only keys that they created in one attempt, since a late PUT could recreate any other.

Three mistakes were found by tests and runs:

- Reports were matched by start time, which differed by 10 ns between processes. They now carry a run ID.
- The merged counter used the largest per-process increase, a false alarm if a process starts late. It now uses the
  smallest initial and the largest final value.
- An overloaded MinIO, with no server paused, had 60 operations moved to the "caught" row and out of the percentiles.
  An endpoint must now be ejected in the first half of the attempt and stay ejected.
