# A failing test for each rule of moves

Status: current.

The model shows that a rule is necessary, but not that any test depends on the code of that rule. Only 16 rules had a mutation of the real code.
[The table](../test/simulation/README.md#mutations) now has 51.

## Simulation or Go test

The simulation detects 19, three of them new. Nine new mutations were tried there:

| Mutation | Result |
|---|---|
| `import-by-hedged-reads`, `healing-of-exported-extents`, `layout-compare-and-swap` | Detected after 3, 6 and 12 seeds |
| `tokens-above-source`, `destination-fence`, `rewrite-of-unmarked-imports`, `import-under-range-locks`, `move-after-drop` | Not detected in 64 seeds |
| The epoch checks of disks and holders together, under `rolledBackSource` | Not detected within two minutes on 8 cores |

The model needs 500 to 30,000 schedules for many of these, and a seed of the simulation takes seconds. So 32 mutations name a Go test instead.
Several of those tests assert the rule's own effect, such as a fenced epoch, and not a wrong answer. The model supplies that link.

Four first attempts detected nothing:

- Two mutations of the fence passed a test that restarted the servers, probably because the restarted movers fenced again.
- One mutation changed nothing, because a recovery in the destination always rewrites.
- One removed a pin that only objects of more than 64 extents use. It was replaced by a mutation of the ordinary pin, so that one has no test.

## Hardware moves

1,000 seeds moved 2,806 servers under faults, with no violation. About 150 of those copies were bound although their request failed, and 25 previous
machines ran beside their successor until they were disabled. No mutation of their rules was tried in the simulation.

## Two errors of the simulation itself

| Seeds | Report | Cause |
|---|---|---|
| 1 of 700 with `replacementDuringCommit` | `durability` | The write was committed on all four disks. The audit examined the gateway's newest version, which was a failed rewrite of it. It now looks for the acknowledged ETag, and refuses a higher version with another. |
| 1 of 300 with `replacementDuringUpload` | `recovery` | The injector never restarted a server, because its last supervision pass began before the restart was due and ended after the deadline. |
