# Checking packs

Status: current.

**Problem.** A pack that is wrongly judged dead loses data, but only after garbage collection, and the servers pack only while their set is complete. So a workload that merely turns packing on checks little.
`TestRandomFaults -faults.packs` showed that: in three of its four samples after a recovery, the running servers had packed nothing.

**What the simulation does instead.**

- A client calls `Create` and `Remove` of package `object/pack` with arbitrary members and packs, on any server and during any fault. That package promises that a wrong choice costs only space.
- Their throttle is the hook for schedules, so the product needs none. A schedule stops the call before and after each step.
- A check reads a member, its pack's record, and the member again. It finds a dangling reference at once, where a failed read would need 10 s of virtual time and no overwrite.

Each of the nine mutations was detected within 7 seeds. Directed tests detect two more: a new version inherits no pack, and no pack precedes the finalization.

**Finds.** None in the rules of packs. A pack in the log could [outlast the erasure limit](bugs/deleted-small-object-stays.md). One seed raised a false alarm in the audit of shards:
a row's slot had left its set and was returning, and a row keeps its revision in a move. The audit now skips such a row.

**Cost.** A seed takes about 15 s instead of 2, because most of its objects have extents and its faults last 20 s.

**Open.** At 1a47af53, 3 of 201 seeds ended with `recovery`, and none with a loss or a wrong answer. All three have versions and object lock. CI runs the mutations, and 12 seeds without object lock.

| Seed | Symptom | Probable cause, not confirmed |
|---|---|---|
| 15000165 | `healing` for 2 minutes, while swaps and removals fail with "disk queue is full" | A batch swaps many versions of one key at once. They fence each other, and overflow the simulation's backlog of 32 keys. Swapping a key's versions in turn should avoid it. |
| 16000107 | `healing` for 2 minutes during slot moves | The same, or [that of moves with many rows](bugs/moves-of-rows-keep-status-at-healing.md) |
| 16000187 | A retirement ended 97 s after its last move | An extent of a pack waited for the garbage scan, which repeats every 2 minutes |
