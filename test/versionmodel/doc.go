// Package versionmodel is a seeded model of a protocol that keeps several versions of an object. The product does not have
// that protocol yet, and the model shares no code with it. journal/model-of-versions.md has the design and the reasons for its rules.
//
// The model follows one key down to the disks of two sets, through pauses, lost messages, wiped disks, purges, garbage
// collection, the enabling of versioning and a move. Removing any rule must produce a violation.
//
// It has no erasure coding, tickets, leases or clocks, and a layout reaches all servers at once.
// test/simulation and test/movemodel cover those.
package versionmodel
