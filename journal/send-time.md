# Late writes by signing time, 507, and unknown outcomes

Status: current. It replaces the early read and the timer of [Writes that arrive late](late-writes.md).

## Problem

Late writes lost data three times: through a paused process, a proxy, and a link that was down for 20 s. Each fix measured one more
stretch of the path. The cause is that a server cannot measure the stretch before it, and only the signing time covers that.
Two related faults: a PUT that got 507 replaced the object, and an unanswered DELETE applied when its only disk returned.

## Options for telling a delay from a wrong clock

| Option | Result |
|---|---|
| Refuse every old signature | Breaks clients whose clocks are minutes off, which work today. |
| Learn each client's clock offset | A TCP backlog delivers many requests with a steady lag, exactly like a wrong clock. |
| Hold a suspicious write, and drop it if its connection closes | Refuses nobody, but sees one hop. A proxy that keeps its connection open defeats it, which was the second failure. |
| Refuse once, and admit a prompt retry with the same lag | Sees all hops. Refuses a client that never retries. Two abandoned attempts with one signature look like a retry. |

We use the last, and cover each of its gaps. None of these was a matter of speed, so they were compared by counterexample.

- samtools never retries, but it always uses multipart uploads. An upload ID is issued by the server, so a request that names it was sent after the
  upload's creation, whatever the client's clock says.
- deltalake does not sign its retries again. A recognized retry therefore waits 250 ms for its connection to close. That costs only clients with wrong clocks.
  Behind a proxy that hides disconnections, two such attempts that arrive within 1.5 s of each other remain a gap.

## Where the rule runs

The first plan had the holder compare `ModTime`. The gateway does it instead, with the existing read of a predecessor, now sent only by a write that
is no longer fresh. That costs those writes one round trip. In return the write message is unchanged, so the rule holds as soon as the
gateway is upgraded, and a holder of the previous release cannot ignore it. The timer of every write is gone.

Refusals are recorded by a server chosen from the request's fingerprint, not by the key's holder. That gives DeleteObjects and bucket operations one decision.

## Mistakes

- The first version compared the gateway's time of the set with the holder's. One simulation seed in 200 had all clocks days apart, and the two
  medians differed because one server was disconnected. The send time now uses the lowest median that any holder can have.
- `Set.Now` took the median of the latest samples, which after a pause of 30 s are 30 s old. Ignoring them would leave only the local clock, which may be
  wrong. Samples are now advanced by the known offset between the monotonic clocks.
- A retry is recognized only within 3 s of the refused request's last byte. A copy that was refused after a minute could never pass, so copies and completions check first.
- A late write may now replace an older version, which let a frozen machine apply a write with a key that had been revoked. A stall at the start of a request refuses it.
- For 507, we first resolved every write that full disks had refused, to give a definite answer. The rewrite then committed the new value from the reserve, and
  a holder of the previous release would have caused that for every write. Such a write gets 503 instead.

## Unknown outcomes

One copy decodes a tombstone, so recovery chose it, and catch-up had already spread it. Skipping it in recovery is not enough, because the copies remove the proof.
With `n < 4m`, a majority can contain `m` disks with the version and only `m` without, so the bound is promised for the default geometries only.
