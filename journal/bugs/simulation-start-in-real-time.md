# A seed had two traces on a loaded machine

Status: current.

**Found by** CI's step `determinism`: seed 9 had two trace hashes, once, at idle priority on a loaded machine.

**Cause.** `StartSimulation` slept for 1 ms of real time, so that the goroutines outside the simulation could block. Three of them belong to the runtime,
and have usually not run yet: those for finalizers, for cleanups and for updates of `GOMAXPROCS`. If the kernel suspended the thread during that millisecond,
the timer fired first, and they ran during the seed. Each added one to the scheduler's tick count. The scheduler reads the global run queue at every 61st tick,
so the order of goroutines changed at the next `Gosched` or overflow of the local queue.

**How we found it.** 32 whole runs under random `SIGSTOP` and `SIGCONT` showed nothing. We then made the runtime print every goroutine from outside the simulation
and every preemption, and ended a run after 20 ms of CPU time unless it had printed one. That allowed thousands of starts.

| Runtime | Starts of seed 9, at idle priority and a load average of 150 to 250 | With such a goroutine | Their traces |
|---|---|---|---|
| Sleep of 1 ms | 6,000 | 7 | All wrong, with one hash each for one, two and three goroutines |
| Drained run queues | 12,000 | 0 | |

**Fix** (5f5892ca). `StartSimulation` yields until both run queues are empty. Time slicing is off from the start of the process, because the monitor thread
could also have applied an earlier decision during the seed. We never observed that. The seeds that we compared kept their traces.

**Wrong guesses.** Seed 9 allocates 0.8 GiB, so no garbage collection ran. Heap addresses do vary, with the number of threads that the runtime starts.
But in 168 seeds the only large map with pointer keys that was iterated is that of `context`, which the overlay sorts.

**Test.** `TestRuntimeStartsAfterAllOtherGoroutinesHaveRun`, which `scripts/simulate.sh verify` runs.
