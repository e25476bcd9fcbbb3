// Package format defines the versions of what Skerry stores and sends.
package format

import (
	"errors"
	"fmt"
)

// Version is a cluster format version. It gates every stored encoding: a server reads all versions from
// Oldest to Newest, and writes only the encodings of its cluster's version, which is at least OldestWritable.
type Version uint32

const (
	// Version1 appends to log segments, and stores each large extent shard in its own file.
	Version1 Version = 1
	// Version2 adds pre-written log segments, containers and self-describing extents.
	Version2 Version = 2
	// Version3 adds several data keys per disk, and the replaced addresses and the size of a resize to the layout.
	Version3 Version = 3
	// Version4 adds completion receipts, the start times of writes, tombstones that stand for an absent key,
	// the catalog's skipped entries and damaged segments, the authors of lifecycle rules, the paths of peers' disks,
	// objects with several data IDs, and the confirmation that all servers require encryption.
	Version4 Version = 4
	// Version5 is unreleased, so its encodings may still change. docs/upgrading.md lists them.
	Version5 Version = 5

	// Oldest is the lowest version that this binary reads.
	Oldest = Version1
	// OldestWritable is the lowest version at which this binary operates. A server opens no disk and
	// connects to no peer until its configuration, a disk or that peer shows that the cluster has reached it.
	OldestWritable = Version4
	// Newest is the version of a new cluster, and the result of finalizing an upgrade.
	Newest = Version5
)

// ErrUnsupported means that a format version is outside the range from Oldest to Newest.
var ErrUnsupported = errors.New("unsupported format version")

// ErrNotMigrated means that the cluster is not known to have reached OldestWritable.
var ErrNotMigrated = fmt.Errorf("this release needs a cluster at format version %d or later: "+
	"stop all servers and run `skerry upgrade migrate` on each host, or finalize the upgrade to commit 8726206 first", OldestWritable)

// CheckSupported returns ErrUnsupported unless this binary reads v.
func (v Version) CheckSupported() error {
	if v < Oldest || v > Newest {
		return fmt.Errorf("%w %d: this release supports %d to %d", ErrUnsupported, v, Oldest, Newest)
	}
	return nil
}

// Versions is how far a disk or server is in an upgrade. Neither field ever decreases.
type Versions struct {
	// Disk selects the encodings that are private to a disk. A release whose Newest is lower
	// refuses to open the disk. Finalizing an upgrade first raises it on every server.
	Disk Version
	// Cluster is the version that every server is known to have reached as its Disk version.
	// It selects the encodings that one server writes for others.
	Cluster Version
}

// Merge returns the higher of each field.
func (v Versions) Merge(other Versions) Versions {
	return Versions{Disk: max(v.Disk, other.Disk), Cluster: max(v.Cluster, other.Cluster)}
}

// Includes reports whether each field of v is at least that of other.
func (v Versions) Includes(other Versions) bool { return v.Merge(other) == v }

// Validate returns an error unless this binary can read a disk with v.
func (v Versions) Validate() error {
	if v.Cluster > v.Disk {
		return fmt.Errorf("cluster format version=%d exceeds disk format version=%d", v.Cluster, v.Disk)
	}
	if err := v.Disk.CheckSupported(); err != nil {
		return err
	}
	return v.Cluster.CheckSupported()
}
