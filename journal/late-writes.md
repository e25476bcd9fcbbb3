# Writes that arrive late

Status: superseded by [Late writes by signing time, 507, and unknown outcomes](send-time.md).

## Problem

Behind a proxy in HTTP mode, a client timed out on a paused server, retried elsewhere and wrote newer data. After the resume, the
first request was still in the socket buffer, its connection was open, and it was applied. The only check was `POLLRDHUP`, which
a proxy defeats. Linearizability checkers accept this history, so 24,000 simulation seeds had never objected.

## Options

| Option | Why not, or not alone |
|---|---|
| Compare `x-amz-date` with the server's clock | Client clocks may be 15 minutes off, and a presigned URL is old by design. |
| `TCP_INFO` alone: time since the last byte arrived | Exact for SIGSTOP and a small body. A body larger than the receive window ends after the resume, and a frozen machine's kernel sees the packets only when they are retransmitted. |
| Close every connection after a stall | Cuts downloads, and races with requests that are read before the stall is noticed. |
| Refuse all writes for a while after a stall | A 30 s pause would need 30 s of refusals, because of TCP's backoff. |
| Refuse any request older than a limit | A 5 GiB copy could never finish. |

## Choice

A request has an age: `TCP_INFO`, plus the stalls that it may have waited through. Past 4.5 s it may replace only the version that
a read found before that age. The read starts at 1.5 s, so ordinary writes cost one `getsockopt` and one timer.

- Reading the clock records a stall, so it does not matter whether the watchdog or the request runs first after a resume.
- A freeze is found from the peers' clocks. The first idea was to track the largest offset to each peer. That fails after the
  *peer* has been frozen: its offset falls for good and hides later local freezes. An echoed timestamp bounds the offset from above,
  and the bound can be lowered safely.
- The time lost is added to the local clock, so a second peer that reports the same freeze adds nothing.
- The signature time is still used, but only to decide that a request on a *new* connection may predate a stall.

## Mistakes

- The first version passed for PUT and failed for DELETE and copy: without a body the arrival was completed, and cleared, before
  it was put into the context. Only the black-box scenario with all five operations showed it.
- A key without a record at first counted as unchanged. The simulation found a slow PUT that replaced a later DELETE whose
  tombstone was already purged. The early read now takes the write lock, and its token is compared with the purge epoch.
- Peers can reveal one freeze in steps that are seconds apart. Recorded as two short stalls, it allowed for too short a TCP backoff,
  and the simulation replayed a write in 1 of 1,000 seeds. A later step now also extends the recent stalls.
- Two more seeds in 1,400 replayed a write. In one, a retransmission after a freeze of 1.2 s arrived during a pause of 3.8 s, and only
  the pause was counted. Stalls are now followed backwards from the arrival. In the other, clock samples that were buffered early in a
  freeze of 11 s revealed 1.7 s of it, and counted as the evidence that lets a restarted peer connect. Only a fresh echo counts now.
- A model that had not written the code found two more. A body that waits unread in the kernel has age 0, so the early read must be
  judged by the final age. And after a freeze the wall clock is behind too, which made an old signature look recent.

## Restored memory

A virtual machine restored with its memory keeps its incarnation, its vote, its request IDs and its version numbers. Starting a
new incarnation after every loss of all connections would be safe without any witness, but the weekly 30 s pause would then cost
a full catch-up and break every write lock of 12 sets. Instead, peers remember how many clock samples a process had received, and
tell it at the handshake. A process that has fewer exits. Only the process itself decides, from a counter that cannot advance
while it is disconnected, so there are no false alarms.
