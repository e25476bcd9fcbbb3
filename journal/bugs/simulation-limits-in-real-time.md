# Other results of the simulation depended on the machine's load

Status: current.

After [one seed had two traces](simulation-start-in-real-time.md), we looked for every other way in which two runs of one commit could differ.
The figures are from the 168 seeds with moves, versions and packs that CI runs, at 419a8f77.

| Dependence | Evidence | Fix |
|---|---|---|
| A seed had 600 s of real time. | The slowest, 1000033, takes 137 CPU s. At idle priority on a loaded machine it reached the limit. | 600 s of CPU time. One hour of real time remains for a process that hangs. |
| The garbage collector ran at 4 GiB, at a moment and in an order that no seed determined. | 20 seeds allocate over 3,900 MiB. We ran 1000006 and 1000009 twice, and both diverged. | See below. |
| The checkers had 2 minutes, and 1 minute for object lock. | [One history](checker-search-of-long-writes.md) took 145 million steps in 102 s. Now none of these seeds needs 100,000. | 170 and 85 million calls of the model's `Step` and `Equal`. An undecided history still fails. |
| The trace had the addresses of the scenario's plans. | The hashes of such seeds differed in that line only. Seeds below 1000000 have no such plan. | The trace omits them. |

## Garbage collection

| Option | Result |
|---|---|
| No collection | Seed 1000033 allocates 22 GiB. |
| A collection at the same point in every run | Not tried: the size of the heap varies with the number of threads and with the environment. |
| A collection that the simulation cannot observe | Chosen. |

The collector now runs only while all simulated goroutines are blocked, and the scheduler's tick count is restored afterwards.
`sync.Pool` and weak pointers keep their contents, because refilling them takes mutexes and creates maps, and both draw random numbers.
The scavenger, which sleeps in real time, does not run.

The 62 longest seeds had the same counters with collections at 1.1 GiB as at 3 GiB. `TestRuntimeCollectsGarbageWithoutChangingTheSchedule` guards this.

## Left

The search for a mutation ends after 50 other failures, and counts them as parallel seeds finish. A mutation that needs about that many could be missed in some runs.
