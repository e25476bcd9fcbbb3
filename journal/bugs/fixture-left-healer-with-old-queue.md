# A test fixture left the healer with an old repair queue

Status: fixed. The product was not affected.

`TestKeysTolerateAnyOneSetWithoutQuorum` failed once, with the race detector. After a set was attached again, three of its four disks stayed `catching up` with one remaining record for 2 minutes of virtual time.
It looked like a healing bug. 2,640 repetitions did not reproduce it.

The status itself showed the state: three disks lacked something that the fourth had, and nothing was copied. That is an unmarked revision on one disk.
The creation of a key returns after a majority of the sets, so the write to the last set can still be in flight when the test detaches it.
With random link delays, and a detachment as soon as any disk had the record, 39 of 44 runs reached that state, and all 39 stayed `healing`.

My first guess was that the recovery of the key table fails, because it has no bucket. But no recovery was ever attempted.
`testnode.Cluster.DetachSet` restarted only the replicas. Each attachment of a replica loads a new repair queue, and the healer kept consuming the old one.
A server restarts both together. The fixture now does too: 38 of 38 such runs then superseded the revision on all four disks within 15 s.

`TestRepairsRunAfterDetachSet` fails without the change. Repeating a rare failure found nothing; constructing the state that its output implied did.
