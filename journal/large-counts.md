# Many buckets, uploads and parts

Status: current, except for the [cache](bucket-configuration.md) of the expiration header.

The process figures are from 8 servers on tmpfs, on a busy 32-core machine. Only their comparison means anything.

## Rules on 10,000 idle buckets

Each bucket and set had its own time budget with a floor of one pass a minute, and choosing a job compared all jobs. Now the due jobs are
sorted once per poll, and all jobs of a server share one budget. That alone would delay expiry by hours, but ages and dates become due only
at midnight, so one pass follows each midnight. The two changes were not measured separately.

| Cores of all servers, 4 sets, consecutive 40 s | First passes | Afterwards |
|---|--:|---|
| Before | 1.07 | 0.95, 1.51, 0.96, 0.77, 0.96 |
| After | 0.99 | 0.16, 0.17, 0.18, 0.16, 0.18 |

Without rules, just after the buckets were created, both used 0.3 cores. The price: with thousands of buckets, an old object that gets an
expiry tag may wait until the next midnight.

## The expiration header

Reading the rules for each response would add two quorum reads to a GET, as [CORS](bucket-rules.md) does. By calculation, a cache that expires
after 2 s costs 4,800 reads/s for 100 busy buckets on 48 gateways. The cache therefore lasts 5 minutes, and a change is announced to all servers.

## Listing uploads with a delimiter

Disks cannot group the prefixes, because they do not know which uploads are open. Bytes that the gateway received for 10 prefixes of 500 uploads:

| | Bytes |
|---|--:|
| Without skipping | 1,310,558 |
| Skipping the rest of a listed prefix, with scans of 1,000 | 1,255,574 |
| **Also shrinking the scans to 32 records per result** | 388,622 |

## Completing 10,000 parts

With parts of 100 bytes, in a build without the minimum part size, a completion took 1.23, 1.02 and 0.42 s, mostly to delete the part
records. Nothing but the bucket's usage depends on that, so the response now waits for it at most 0.1 s: 0.22, 0.24 and 0.22 s.
