// Package catchup copies the writes that a disk has missed: after each start, before
// the disk votes, and continuously while it does.
//
//   - A Follower polls the peers' change logs, and decides when the disk joins and votes.
//   - A Copier fetches and stores the revisions of the keys that it is given.
//   - A Source answers the Followers of the peers, for which MissedWrites filters the change log.
package catchup

import (
	"skerry/internal/cluster/quorum"
	"skerry/internal/format/diskset"
	"skerry/internal/kv/voter"
	"skerry/internal/storage/disk"
)

// localDisk is the incarnation of this server's disk for which a Source, Copier or Follower works.
type localDisk struct {
	voter *voter.Voter
	set   *quorum.Set
	store *disk.Store
	peers diskset.Mask
}

func newLocalDisk(v *voter.Voter) localDisk {
	return localDisk{voter: v, set: v.Set(), store: v.Store(), peers: listPeers(v.Set())}
}

func listPeers(set *quorum.Set) diskset.Mask {
	return set.AllPositions() &^ diskset.MaskOf(set.Position)
}
