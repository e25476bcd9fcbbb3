# Long layouts, and the cost of the object layer

Status: current.

Measured with `go test -bench . ./internal/object`, two runs each, on a 32-core AMD EPYC host that
other jobs were overloading (load average above 200). Trust the ratios and the allocation counts.

## Range reads of a 10,000-part object

htslib sends an open-ended range for each seek. The record layer caches the encoded layout, but each
request must still find its extents.

| Option | Per range read | Notes |
|---|---|---|
| Decode the whole list | 2.2-2.4 ms, 2.2 MB in 326 allocations | Four times the CPU budget of a request |
| Cache decoded layouts | not built | A second cache with its own bound; each miss still costs the above |
| Fixed-width index over groups of 32 extents | 2.4 µs, 1 allocation | 12 more bytes per group |

I chose the index. An open-ended range decodes two groups at a time, so an abandoned one never decodes
the rest. The cost is that read-ahead restarts every 64 extents (320 MiB with the smallest parts).

## Small objects

A 4 KiB GET makes 37 allocations over all servers, and the bare record read 35: this layer adds 2.
The first version cloned each PUT body. The record layer copies it into its request anyway, so the
pooled buffer is now passed directly.

## Hashing large bodies

| Hashes of a 64 MiB body | On the reading goroutine | One goroutine per hash |
|---|---|---|
| MD5 and CRC64NVME | 504-569 MB/s | 561-575 MB/s |
| MD5 and SHA-256 | 405-420 MB/s | 580-585 MB/s |

MD5 is serial and S3 defines the ETag by it, so about 580 MB/s is the limit of one stream here. The
pipeline costs one copy of the body, and leaves the reading goroutine to erasure coding. I did not
measure that overlap by itself, and did not try multi-buffer MD5 across streams.
