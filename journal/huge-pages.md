# Huge pages for the heap

Status: reverted.

## Problem

The profile of `pipeline` is flat, and its top Go functions are trivial: a lookup in a map of a few entries took about 1 µs. That
indicates cache and TLB misses. The kernel's transparent huge pages were in `madvise` mode, in which a Go heap gets none.

## Options

| Option | Result |
|---|---|
| Allocate 2 GiB at the start, apply `MADV_HUGEPAGE`, and free it | 811 and 845 µs per request against 1,213 and 1,048, with the clusters running simultaneously at load average 200. Not kept: Go clears, and thereby touches, a whole allocation if any of it was used before, and requests would wait for memory compaction in page faults. |
| `MADV_COLLAPSE` of dense ranges, each second (`c365939`) | 441 against 466 µs on an idle host. While the heaps grew during large uploads, it took 14% of the servers' CPU. |
| **The same, limited to 5% of a core** (`2d49b2e`) | 378 against 397 µs, and 65,800 against 64,000 requests/s, on another idle host. Worst p99 77 against 76 ms. 64 MiB transfers did not change. |

The idle figures are single saturated runs of 8 and 12 s on 16 servers x 4 disks, and include the copying. `GODEBUG=disablethp=1` was the control.

## Choice

The third. The first experiment suggested a gain of over 20%, which was wrong for an idle host: it is 5% of the CPU, in both pairs.
The effect on the p99 of separate machines was not measured by itself.

## Removed

| Saturated `pipeline`, idle 32-core host, 30 s | Requests/s | µs of server CPU per request |
|---|---|---|
| Huge pages | 47,800; 57,900; 58,800 | 539; 434; 436 |
| Base pages | 51,400; 56,400; 57,700 | 494; 464; 455 |

Other tenants disturbed the first pair. The other two suggest the same 5% of CPU time and 2% of throughput as before, so the removal probably
costs that. It is within the range of three runs, which does not justify a control loop that copies the heap.
