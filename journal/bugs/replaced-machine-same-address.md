# A replaced machine with its successor's address kept running

Status: current.

**Found by** the independent model-run check `moves` (`replaced-machine-with-same-address-runs`). With erased disks, the old machine started, and could exclude its successor.

**Cause.** Only its disks and its address identified a replaced machine. If the successor has that address, the old machine presented exactly what the successor
presents after the loss of all its disks, and that start must succeed.

**Fix.** From format version 4, the switch adds a fingerprint of the old machine to the layout: a hash of `/etc/machine-id`, the peer address and the paths of the disks.
A process with a listed fingerprint and none of the copies exits. One that has a copy removes its fingerprint, so a clone, or a later copy back to the first machine, can lose its disks and start.

**Rejected.** The paths alone are usually equal. The ID of the current machine in the layout would refuse every later replacement of the hardware; a list of the replaced ones does not.

**Test.** `TestReplacedMachineIsRecognizedByItsMachineID`.

**Cost.** Eight bytes in the layout for each copy. Two machines with the same address, paths and machine ID remain indistinguishable.
