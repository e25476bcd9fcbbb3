# Listing after many deletions

Status: current.

## Problem

Tombstones stay for an hour, and for as long as any disk of their set is away. Each disk sent all of them to the gateway, because
another disk might report an older live version. After 400,000 deletions on 4 servers, a one-key LIST took 976 ms instead of 1 ms.

## Options

- **A separate index table for tombstones.** Every lookup would need two reads, and the index format would change.
- **Omit them from replies only.** The disk would still iterate over all of them for each request.
- **Omit them, and remember their runs in memory.** A scan records each run of 32 or more that it crosses, a write splits the run
  of its key, and later scans seek over it. At most 1,024 runs per disk.

## Choice

The last. The same listing is now within the scenario's limit of 50 ms. A version that only some of the scanned disks report may
be deleted, so those keys take one more round, in a batch. That happens only while a disk lags.

The first listing after the deletions, or after a restart, still reads the tombstones once on each disk that it asks. Tombstones
that alternate with live keys are read, but not sent.
