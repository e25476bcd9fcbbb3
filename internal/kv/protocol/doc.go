// Package protocol holds the decisions of the record protocol as functions without I/O,
// clocks or locks. Each states the argument for its rule, and docs/protocol.md combines them.
//
// A set has n disks, of which m may lose their state. The quorums are:
//
//	Q = n/2 + 1  grants win a lock
//	W = n - m    durable copies commit a version
//	V = m + 1    disks intersect every W
package protocol
