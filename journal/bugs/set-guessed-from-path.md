# The set of an absent disk was guessed from its path

Status: current.

**Found by** the independent model-run check `procedures`, with a server's disks mounted in another order. A new disk took the set of an intact one that
was not mounted yet, which then stayed `foreign`. For a stopped server, `status` showed the wrong sets, and `disk declare-lost` declared another disk lost.

**Cause.** Only a readable disk tells its set. For any other path, the set came from its index in the configuration.

**Fix.** Each server announces the paths of its open disks, and the other disks of each set store any path that differs from the layout's. `status` uses them
for an unreachable server, and a server asks for them before it formats a disk beside another unidentified one.

| Option | Result |
|---|---|
| Refuse while two paths are unidentified | An unmounted disk looks like an emptied one, so two lost disks could never be replaced |
| Store the order on the server's own disks | None of them is readable in these cases |
| Remember it in the peers' memory | `declare-lost` is needed above all after a power failure |

The independent model-run check `mounts` broke the first version twice. A dead disk's path stayed stored after another disk had taken it, and is now
cleared. The wait for the peers also came between the check of a mount and its automatic format, which now checks again.

Reading then showed that a server without peers, as after a power failure, still guessed after 5 s. It now refuses such a format until most servers answer, and
a server whose disks are all still opening does not answer. An automatic format is repeated every second.

**Tests.** `TestServerWithoutPeersDoesNotGuessTheSetOfANewDisk`, `TestDeclarationIgnoresAPathThatAnotherDiskHasTaken`, `TestMountPointIsNotFormattedAfterAnUnmountDuringTheWaitForPeers`,
`TestReplacementDoesNotTakeTheSetOfAnUnmountedDisk`, `TestDeclarationForStoppedServerSelectsTheLastSetOfThePath`.

**Cost.** A new admin method, called on each peer about every 30 s. It needs format version 4.
A new server with several empty disks formats them only once most servers run.
The configuration's order still decides if no other disk of the set is in service, and for `disk format`, which runs without the cluster.

The independent model-run check `tails` found that the required majority included added servers that had not started, which blocked every replacement of several disks.
Only the server's own group counts now (`TestUnstartedServersDoNotBlockNewDisks`).
