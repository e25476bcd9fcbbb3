# Moving slots between sets

Status: current.

A cluster must grow and shrink while it serves: no key unavailable for over 1.5 s, at most 1.1 times the necessary bytes, a p99
within 1.5 times. A disk holds 50 million keys in name order, so one slot cannot be scanned cheaply. An earlier draft of the protocol had
lost data in several ways, so it was modelled first.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Copy ahead, then freeze a range of names, copy the rest and publish | A mover that fails leaves the range frozen. 12 million keys need thousands of layout changes. |
| Hand over key by key, with a forwarding record in the source | A commit per key on the source, which may be full. Absent keys still need a seal. |
| Let the sealed source recover and resolve its own keys | A failed write can surface after its key was copied, unless each key is first rewritten in the source. That doubles the inline bytes. |
| Never reference another set's extents | New tags or a completion would wait for the copy of terabytes. |
| Seal records, a sealing phase, a durable token floor, a commit on each first read | Keys are unavailable from the seal until the mover's next step. |
| **Assign the slots at once, fence by layout epoch, and read through** | Chosen |

The seal became one number that replies already had room for. Whichever holder needs the fence sets it, so no request depends on the mover.
Garbage collection removes the source's extents, because its proof and its pins were exactly what a drop of extents would have needed.

## The model

`test/movemodel` passes 300,000 schedules of the record model with two sets, 100,000 with three, and 300,000 of the object model.
Each of 30 rules has a schedule that fails without it. It found three faults in the chosen design:

| First seed | Fault | Rule |
|--:|---|---|
| 535 | A slot passes through a set that never takes a lock. A deleted write then resolves as not applied, and applies twice. | The token floor is transitive |
| 3,702 | An old disk image holds the epoch of a failed purge, and so survives the drop's | That epoch is a new token |
| 3,795 | A disk confirms the drop, is rolled back, and adopts its peers' purge epoch. Its records reappear when the slot returns. | It drops before it adopts |

Our first guess for the third, a write in flight during the drop, was wrong for that seed and turned out to be another necessary rule.
Two rules mask each other, the order of lock and export and the destination's second fence, so the model removes them together.
One rule was not reached in 100,000 random schedules and has a scripted one.

Restarting DeleteBucket when the layout changes is not enough: CreateBucket may have opened a new set's scope before any fence exists
that could reveal that set. It reads the layout record instead.

## What the simulation added

The real code failed in ways that the model cannot have, all within its first 200 seeds:

- At the initial epoch, every set took itself for the owner of every key, to save a hash. An outdated destination answered 404.
- The age limit of a write was looked up by set and name, so a rerouted write had none.
- After a power cut, disks had stored an epoch whose layout nobody had stored, and reading the layout record needed that layout.
- A request could name a set that was prepared but not yet in the current layout, which panicked.

Random faults rarely leave a whole quorum with an old layout, so seven directed schedules do. They and the random faults detect 16 mutations,
each within 9 seeds. Removing only the disks' check of the epoch was not detected in 24 seeds, probably because the holder makes the same check.

## Cost

One busy host, 16 to 32 servers of 2 disks in memory, `pipeline` at 2,000 operations/s on 41,000 objects and 512 MiB of files.
Each row is one run. No request failed or was retried, and no answer was wrong.

| Moves per share; imports at once | Duration | p99 without a move | Typical p99 of a second during it | Slowest request |
|---|--:|--:|--:|--:|
| 16; 16 | 32 s | 5.4 ms, before and after | 15 ms | 109 ms |
| 1; 16 | 17 s | 4.7 ms | 12 ms | 63 ms |
| 16; 32 times the duty cycle | 25 s | 9.2 ms before, 6 ms after | 15 ms | 121 ms |

**The p99 target is missed.** With so little data, a run has three layout changes a second, which every server encodes and stores.
But a single move also more than doubles the p99, and smaller batches gained nothing measurable. The rates show that the duty cycle stayed
well above its floor. We suspect that the pacer, which sees 12 requests per window here, takes the move's own delay for its baseline.

Sixteen moves were kept: the objects of a move count twice towards quotas, and their space returns only after it.
