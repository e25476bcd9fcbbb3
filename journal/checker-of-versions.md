# Checking histories of versions

Status: current. The checker is `test/history/versions`. The simulation and the tests of real processes share it. A model that wrote none of the product built it.

**Problem.** The existing checkers give Porcupine a register with one ETag. With versions, the state is a list, a listing is one read for each version, and an ETag can become current again after a removal.
A delete marker has no content by which an unanswered deletion could be recognized later.

## Options

The first two were rejected by counting, and not built.

| Option | Obstacle |
|---|---|
| Porcupine, with the list as its state | A listing of 100 versions is 100 concurrent reads, and each backtrack visits their subsets. The existing reduction to two reads per ETag is wrong once an ETag can return. |
| Rules on pairs of operations, without a search | They cannot place the `null` version, or explain a failed condition by an unanswered write. |
| **Bounds for each version, and a search for the rest** | Chosen |

## Method

1. A version with a unique ID exists during one period. So every read, listing and removal of it only narrows two intervals: that of its creation and that of its removal.
   A lost, changed or returning version is found here, without a search.
2. IDs sort by age, so the creations have one order, and a counter represents them. The search verifies that order against real time and against the reads.
3. The search visits the ends of all intervals in order, and applies open changes only when an end needs them. A read is matched as soon as it can be.
   Of the configurations with one state, only those with the fewest unmatched reads and used unanswered writes remain.
4. An unanswered write is optional. It may replace the `null` version, or be the write of an ID that no client received, but only once, and only within the limits for late writes and final outcomes.
   Contents need not be unique, so copies that share an ETag are checked too.
5. The history ends with a listing. An unanswered write that it does not show therefore never applied, unless as the `null` version.

The versioning state is not part of the search. Each write may use any state that was possible during its interval.

The checker's own tests have 37 written histories, and 30 seeded ones of 400 overlapping operations from a separate sequential implementation.

## What it does not check

- Tags of the `null` version, listings of versions with a delimiter, and conditions on a removal by ID.
- A listing is no snapshot, so it may omit the `null` version if that was replaced during the call.
- In these seeds, the existence of a bucket is checked only through its versions.

## Finds

| Seed, at the time | Find |
|---|---|
| 4000006 | Rows whose commit got no mark of its own counted as missing on all peers, so a set with a steady load stayed `healing`. |
| 3000040 | A failed commit left a row of the current version, and the usage counted both for good. The sweep now corrects that. |

Three early violations were errors of the checks. A part whose write overlaps the deletion of its bucket keeps its extents until it expires.
A completion can be called after the deletion of a bucket has made its outcome final. An expiry whose gateway had to resolve it does not report which versions it has spared.

## Mutations

25 mutations are in `cmd/mutate/versions.go`, and the seeds detect 24. Some rules were harder:

- Without the view of the rows in flight, the 27th seed failed at first. After unrelated changes, 370 seeds showed no wrong history, so a directed test now detects it.
- Five rules had no mutation at first, and now have directed tests in `versionrules.go`:

| Rule | Seeds that passed without it |
|---|--:|
| A head becomes a tombstone only with its last rows. An earlier detection was probably the double count above. | 33 |
| An import restores the entries of its base | 32, with moves |
| A read of the `null` version is repeated if that was replaced | About 175 |
| A new versioning state needs a new lock | About 175, with `outdatedMode` |
| The collector visits the `null` version | About 175 |

The tests of the first and the fourth assert the rule itself. We built no schedule in which a client sees its absence.
