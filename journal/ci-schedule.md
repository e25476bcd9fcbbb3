# The duration of CI

Status: current.

**Problem.** CI took 35 to 50 minutes on 32 cores. Its steps mostly waited for each other, each of 108 mutations had its own build (33, 70 and 125
CPU seconds in three samples, about 85 CPU minutes in all), and a package of virtual-time tests used one core for up to 11 minutes. It also ran no scenario of a fixed bug.

The figures of single steps come from six cores of a machine with a load average of 60 to 220, one run each. Their CPU times are more reliable than their durations.

## Mutations (531d1dae)

| Option | Result |
|---|---|
| One build for each mutation | About 85 CPU minutes of builds, and [69 GB of build cache](bugs/mutation-builds-filled-disk.md) |
| The mutated body in a block behind `if` | Prototype. `:=` shadows parameters and named results there, which silently changes the mutation |
| The mutated body in a function literal | Failed to compile one mutation: a parameter had the name of a type in the signature |
| A mutated copy of the function, and a branch to it | Chosen. The 64 mutations that tests detect took 10 CPU minutes with their build, and the 44 that seeds detect took 30 |

The searches share one queue, in which the undetected mutations take turns. Before, each search started as many seeds as there were cores, although half of the mutations fall to the first four.

Five searches needed 45 to 225 seeds (`majority-clock`, `stall-before-arrival`, `empty-disks-after-purge`, `extent-confirmation`, and `relocation-condition` with the
expensive seeds of moves). `frozen-clock` went from 89 seeds to over 240 after an unrelated change. Existing Go tests now detect these six. The others needed at most 44 and 60 seeds on two commits.
Nothing then showed that the simulation can report the violations `expiry` and `recovery`, so two more mutations cause them within a few seeds.

A new assertion made every seed of one mutation panic before its violation. Such a search would have run all 4,000 seeds, so it now ends after 50 failures of another kind.

## A process for each virtual-time test (d8cbfc11)

| Option | Result |
|---|---|
| Parallel tests in one process | Not possible: the race detector of Go 1.26 crashes if two timers of a bubble fire at once |
| `virtualtime.Test` starts a process | Not built. The code around the call would run twice, or see nothing of the test |
| A wrapper for `go test -exec` | Not built. Only CI would gain |
| `TestMain` starts the processes | Chosen, for eight packages. `test/healing` already started its own, from the fixture that wraps each whole test. `go test` no longer caches their results |

## The schedule (5f180812)

`make` runs the graph. Steps without real timeouts have the scheduling policy `SCHED_IDLE`. Reserved cores, the other option, would idle while the real-time tests sleep.
On fewer than 16 cores the steps run one by one, because an idle step could starve until a seed's timeout.

The first whole run (75722707) shared its 32 cores with other builds and tests, at a load average of 100 to 340, and took 28 minutes. That is no measure of an idle machine. Its 433 CPU minutes would take 32 cores at least 13.5.

| Steps | CPU minutes |
|---|--:|
| Builds | 24 |
| Linters | 9 |
| `go test ./...` | 88 |
| Seeds | 67 |
| Mutations | 35 |
| Scenarios | 33 |
| The race detector, for the packages with `virtualtime.Main` | 56 |
| Rollback, newest HAProxy, servers with the race detector, transfer | 7 |
| The race detector, for the other packages | 115 |

The long tail was `test/healing` with the race detector, which waited for `go test ./...` and then ran 8 tests at a time. Its virtual-time tests now start with the other idle steps, 16 at a time.
The run also hung in `TestSimulation`: a goroutine waited for a mutex whose holder slept, which stops virtual time (`TestConcurrentRaisesWaitForSpace`).
And it failed `TestRebuildOfExtentsDeliversFloorRate`, as did 9 of 26 repetitions: one more fsync had moved a disk's vote past a poll of its rebuilder. The vote now wakes the rebuilder.

**The idle steps need the machine to themselves.** Beside other work, at a load of 300 on 32 cores, two seeds of slot moves reached their timeout of 600 s, and `TestExt4FullOfShards` one of 60 s.
That test had taken 79 s to reach its wait. Outside the idle class, the whole test took 2.0 to 2.6 s in 24 runs with the race detector.

## Scenarios

Of 92 scenarios of fixed bugs, chosen by their effect, 86 stayed after two runs under load. Two missed a time limit of their own, two came near the
timeout of 300 s, and two build a binary. Eight scenarios of open bugs timed out while each built an earlier release, and that had passed as inconclusive. CI now builds those once.
We first made every timeout fail CI. That would depend on the machine's load, so the summary only names them. Any other exception fails.
