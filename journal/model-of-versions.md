# A model of object versions

Status: current, except for three rules that [the implementation](versions.md) has replaced. `test/versionmodel` is the model.

**Problem.** A key's record is linearizable because one commit replaces all of it. A million versions do not fit into one record, and two records cannot be committed together.
An earlier implementation, which was never released, kept one commit of a key in flight, and had 1.7 times the unversioned p99 on hard disks. So the design was modelled before any code.

## The design

- The key's record, its *head*, has the current version, the ID of the `null` version, and *entries*: the changes since its *base*, the newest head that its writer knew to be committed.
- Every other version is a *row* in the key's slot. A version with extents has a second row, named by its data ID, for garbage collection.
- Every operation is one commit of the head. That commit also carries the base's entries as rows. A disk checks the head's fence, and appends the rows and then the head.
- Rows hold only committed facts, so they need no locks and no marks. The highest revision wins, a read asks `V` disks, and the head overrides the rows. A removal is a tombstone.
- The current version becomes a row only when it is displaced. A read takes the head first and then the rows.

## What the model changed

The first draft had twelve rules. The gaps below were found by reasoning while the model was written, and the model then confirmed each: with the draft's rule, a schedule fails.

| Draft | Counterexample | Rule now |
|---|---|---|
| Recovery discards an unmarked unversioned write above a versioned head | The versioned head has failed on enough disks to be chosen, and the speculative write is confirmed by `V` others and acknowledged. Recovery cannot tell that from a committed head below an unconfirmed write, and **loses an acknowledged write** | A disk that has any versioned head of the key refuses speculative writes. So does a disk that does not vote |
| The first versioned commit writes the old object as a row | That commit fails, and a holder without the new state overwrites the object. The row stays, and **an overwritten object returns as a version** | That commit keeps it as an entry. Rows exist only once a versioned head is committed |
| GET by ID reads the head and then the row | For `null`, another null version replaces it between the two: 404, although one always existed | The read repeats |
| A move imports the head | The import drops the source's entries and stays unmarked. Its recovery finds no base in the destination, so **versions are lost** | An import drops no entries |
| A move copies the rows | A second, paused mover copies them after the move and a purge, and **a deleted version returns** | Copies travel in a commit of the head, under a lock of the running move, and keep their revisions |
| Reads of rows use `V` disks | A reader pauses after the head. The move ends, the removal is purged, and the source still has the row | A disk refuses a read of rows whose head is from before its purge floor |
| A version with extents has a second row | After a relocation, the former extents are never collected | The change also removes that row |

Two parts of the draft proved unnecessary:

- **One commit in flight.** Several may be, if each head keeps the entries since the last *committed* base and carries that base's rows again. A write must then also see the rows in flight,
  a commit inherits the refusal of an unversioned write that it contains, and a recovery takes the marked head as the base if that has pruned the original one. The cost is that a body is sent once for each commit in flight. That trade is not measured.
- **A flag in the head for copied rows.** Reads merge both sets for the whole import, and the source refuses them once it has dropped the rows.

## Checks

Each head carries the specification's state, which no protocol code reads. The model checks that the committed heads form one history, that every decision of a holder agrees with it,
that each read matches a state between its start and its end, that no referenced extent is collected, and that all others are in the end.

Half of the schedules have several commits in flight. They have 4 or 8 disks, and up to three holders, two readers, two movers and a collector. 300,000 schedules had no violation.
Each of 22 rules has a seed that fails without it, the last at 15,539. The discarded speculative write needs a scripted test: 20,000 random schedules did not reach it.

Three early violations were errors of the checker. It fixed the position of a recovered speculative write when the recovery began, but a lower revision can still reach its quorum afterwards.

## Limits

- A listing of versions is no snapshot. Each version is right at some moment of the call.
- An unversioned write that began before PutBucketVersioning returned, and got no answer, can still apply afterwards and replace the `null` version.
- The disk's refusal needs `Q > 2m`, which holds for every parity that `init` accepts.
- Not modelled: erasure coding of rows, tickets and request lists, combining at gateways (which a versioned key must refuse), suspension as a state of the scope, retention by time, DeleteBucket, a wipe during a purge.
