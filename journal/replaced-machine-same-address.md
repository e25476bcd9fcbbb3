# A replaced machine with its successor's address keeps running

Status: current. Open.

**Found by** the independent model-run check `moves` (`replaced-machine-with-same-address-runs`).

**Cause.** With its disks erased, only its address identifies a replaced machine. If the successor has that address, the old machine presents exactly what the successor
presents after the loss of all its disks, and that start must succeed. While the successor runs, the peers refuse the second process. Otherwise it rebuilds, so no data is lost.

We changed no code. Comparing the paths of the disks would pass the scenario, whose two machines differ in them, but not the usual case of equal paths. It would also stop a successor whose paths
change. A machine ID in the layout would refuse every later replacement of the hardware, unless a new command released it.
