# The audit log and key policies

Status: current.

## Problem

Nothing recorded who read or deleted an object, and every key that could write could delete its bucket. Both features sit on the path of
every request, and together with the other protections may cost at most 10% more CPU.

## Audit log

Only the last option was built.

| Option | Assessment |
|---|---|
| Objects in the cluster | Survives a server, but fails in the outages that it should record, and an admin key could delete it |
| A line with an fsync before each response | Complete, but puts the system disk into every request's latency, and stops the server when that disk is full |
| **A bounded buffer, written to rotating local files ten times a second** | Chosen. It can lose lines, so it counts them and marks each gap in the file. |

A crash loses the lines of running requests without a count. A second line at the start of each long download would close most of that gap.

Anonymous requests can flush a bounded log, so admin actions also go to the server's log. Failed logins go there at a limited rate.

## Policies

We follow IAM's evaluation, and refuse two things that IAM accepts, because each looks like a protection and is none:

- A `Deny` of listings with a prefix. A listing of a shorter prefix still returns those names.
- An object action whose only resource is a bucket, which matches nothing.

The operation's own URL is not enough to authorize it. A copy names a second object, DeleteObjects up to 1,000, and a copy also carries the
source's tags to an object whose tags the key may read. Requiring the tagging actions for every copy would break the usual policy of
`GetObject` and `PutObject`. A key without them therefore pays one more metadata read, and is refused only if the source has tags.

`encoding/json` accepts a duplicate name and keeps the last value, so a second `Statement` would silently replace a `Deny`. Policies use the
stricter decoder that is to become its version 2.

## Cost

Each by itself, in one run of its benchmark: 2.3 µs to encode and queue a line, and 0.7 µs to evaluate three statements.

Together, in `pipeline` at 5,000/s on 16 x 1 disks on tmpfs, with 5,000 keys, in alternating 8 s runs. The host was overloaded (load
average 140-165), so only the comparison means anything:

| | Server CPU per operation, µs | Median |
|---|---|--:|
| Neither | 2,056; 1,893; 2,001 | 2,001 |
| Audit log, policy and expiry | 2,053; 1,992; 2,094 | 2,053 |

The difference of 2.6% is smaller than the spread of the runs. A line averaged 322 bytes. A large transfer pays the same per request, and was not measured.
