# Credits from the disks

Status: current.

## Problem

Of 300 concurrent PUTs of 40 MiB into one set of emulated hard disks, over half failed, and hundreds of small reads failed with them.
`TestConcurrentPuts` of `test/transfer` reproduces that in virtual time with 120 PUTs beside the peak load: 112 PUTs and 290 small requests failed.

## Result

With credits none fails in that model. The PUTs reach 322 MB/s, and the worst p99 of the peak load is 98 ms instead of 1.9 s.
