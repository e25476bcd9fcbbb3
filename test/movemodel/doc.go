// Package movemodel is a seeded model of the protocol that moves slots between erasure sets. It shares no
// code with the product, and runs about a thousand schedules per second.
//
// The record model follows one key down to the disks: locks, tickets, caches, purges, listings and lost
// state. The object model assumes its result, linearizable records, and adds extents, multipart
// uploads, garbage collection and bucket deletion. Removing any rule must produce a violation.
//
// Neither has erasure coding, leases or common prefixes. test/simulation covers those in the real code.
package movemodel
