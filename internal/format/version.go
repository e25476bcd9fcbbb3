// Package format defines the versions of what Skerry stores and sends.
package format

// Version is a cluster format version. It gates every stored encoding: a server reads
// all versions up to Newest, and writes only the encodings of its cluster's version.
type Version uint32

const (
	// Version1 appends to log segments, and stores each large extent shard in its own file.
	Version1 Version = 1
	// Version2 adds pre-written log segments, containers and self-describing extents.
	Version2 Version = 2

	// Oldest is the lowest version that this binary supports.
	Oldest = Version1
	// Newest is the version of a new cluster, and the result of finalizing an upgrade.
	Newest = Version2
)
