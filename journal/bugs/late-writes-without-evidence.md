# Writes that were delayed outside the server

Status: current. The bug is fixed only where the client's disconnection reaches the server.

**Found by** the independent model-run check `ordering`. A client gave up on a write and wrote newer data, and the first write then
replaced that. The request was presigned, or its body trickled in, or the client's clock was ahead by the delay, or its timeout was 2 s.

**Cause.** In each case the request looks fresh. A server has only these lower bounds for the time at which a last byte was sent:
the signing time, by an unknown clock; the start of the connection, unless a proxy opened it later; the creation of an upload that the request names; and the
time at which it read the byte 32 MiB before the last.

**Options.** Taking those bounds as the age is safe. It refuses every upload of over 4 s to a key that somebody else writes meanwhile, and its
retries too if the key is hot, and every presigned overwrite on an idle connection. I did not build that.

The server has one more input: a client that gives up closes its connection, and the close follows the request's bytes. A write
that may be old by those bounds, and whose key has changed since, now waits 250 ms for it. If the client is still connected, it is waiting for the answer,
and applying the write is what it expects.

The independent model-run check `retries` found that the first version ignored changes of tags, and that one signature from a clock that was ahead delayed
its sender's overwrites for 15 minutes. The age of the connection now bounds that lead.

**What remains.** These two executions give a server the same bytes at the same times:

1. A client sends 24 KiB at once, gives up after 8 s and overwrites the key. A proxy delivers the body at 2 KiB/s and keeps its connection open.
2. A client produces 24 KiB at 2 KiB/s, and another overwrites the key after 8 s.

The first write must fail and the second must succeed. The same pair exists for a presigned URL and for a clock that is ahead.
With pauses of over 1 s the server chooses the refusal, so there the second client gets 503. Two abandoned attempts also still pass as the
retry of a client with a wrong clock if their disconnection takes over 250 ms.

**Tests.** `internal/kv/overtaken_test.go`, with an expected failure for the hidden disconnection.

**Cost.** One small read for each write that is possibly 2 s old, and 250 ms if its key has changed in that time.
