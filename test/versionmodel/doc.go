// Package versionmodel is a seeded model of the protocol that keeps several versions of an object, and shares no code with the product.
// journal/model-of-versions.md has the reasons for its rules, and journal/versions.md the three that the product replaces.
//
// The model follows one key down to the disks of two sets, through pauses, lost messages, wiped disks, purges, garbage
// collection, the enabling of versioning and a move. Removing any rule must produce a violation.
//
// It has no erasure coding, tickets, leases or clocks, and a layout reaches all servers at once.
// test/simulation and test/movemodel cover those.
package versionmodel
