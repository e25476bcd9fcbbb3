package localdisk

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/cluster/topology"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/pinnedfs"
	"skerry/internal/storage/volume"
)

const unknownSet = -1

var (
	errForeign         = errors.New("disk does not belong here")
	errRetired         = errors.New("the server was removed from the cluster")
	errReplaced        = errors.New("its copy on another machine has replaced it")
	errCorruptIdentity = errors.New("its identity file is corrupt; swap or empty the disk, then run `skerry disk replace`")
)

func (s Server) makeIdentity(set int) disk.Identity {
	position, _ := s.Layout.Current().Sets[set].FindPosition(s.Index)
	return disk.Identity{ClusterID: s.ClusterID, Set: set, Position: position}
}

// checkMembership returns an error unless the layout has a set for each of Paths.
func (s Server) checkMembership() error {
	layout := s.Layout.Current()
	if s.Index >= len(layout.Servers) {
		return fmt.Errorf("%w: layout epoch %d has no server%d; add servers with `skerry cluster add`", errForeign, layout.Epoch, s.Index)
	}
	if diskCount := len(layout.Servers[s.Index].Disks); diskCount != len(s.Paths) {
		return fmt.Errorf("%w: server%d was added with %d disks, but the configuration lists %d", errForeign, s.Index, diskCount, len(s.Paths))
	}
	return nil
}

func (s Server) checkIdentity(identity disk.Identity) error {
	if identity.ClusterID != s.ClusterID {
		return fmt.Errorf("%w: its cluster_id is %s, expected %s", errForeign, identity.ClusterID, s.ClusterID)
	}
	if err := s.checkMembership(); err != nil {
		return err
	}
	if uint(identity.Set) >= uint(len(s.Layout.Current().Sets)) || uint(identity.Position) >= uint(s.Layout.Current().Geometry.DiskCount) {
		return fmt.Errorf("%w: set %d, position %d is not in the topology", errForeign, identity.Set, identity.Position)
	}
	if owner := s.Layout.Current().Sets[identity.Set].Disks[identity.Position].Server; owner != s.Index {
		return fmt.Errorf("%w: it is a disk of server%d", errForeign, owner)
	}
	return nil
}

// checkInUse returns an error if the layout no longer uses a disk of this server.
func (s Server) checkInUse(diskID uint64) error {
	server := &s.Layout.Current().Servers[s.Index]
	switch {
	case server.State == topology.Retired:
		return errRetired
	case server.IsDiskReplaced(diskID):
		return errReplaced
	}
	return nil
}

// OrderSets returns the set of each of paths. defaults has those of the layout, and lastPaths, by set,
// the paths at which disks are known to have been open last.
func OrderSets(defaults []int, paths []string, lastPaths map[int]string) []int {
	return completeSets(slices.Repeat([]int{unknownSet}, len(paths)), defaults, paths, lastPaths)
}

// completeSets replaces each unknownSet in sets, which is indexed like paths, by a set that no other path has.
// A path gets the set that it last had if that is free, or else its default set.
func completeSets(sets, defaults []int, paths []string, lastPaths map[int]string) []int {
	for _, set := range defaults {
		if index := slices.Index(paths, lastPaths[set]); index >= 0 && sets[index] == unknownSet && !slices.Contains(sets, set) {
			sets[index] = set
		}
	}
	for index, set := range defaults {
		if sets[index] == unknownSet && !slices.Contains(sets, set) {
			sets[index] = set
		}
	}
	for _, set := range defaults {
		if !slices.Contains(sets, set) {
			sets[slices.Index(sets, unknownSet)] = set
		}
	}
	return sets
}

// FormatDisks formats those paths of a stopped server that have no identity,
// and returns them. It formats nothing if a path holds a foreign disk.
func (s Server) FormatDisks(fs vfs.FS) (formatted []string, err error) {
	if err := s.checkMembership(); err != nil {
		return nil, err
	}
	sets := slices.Repeat([]int{unknownSet}, len(s.Paths))
	for index, path := range s.Paths {
		identity, err := volume.ReadIdentity(fs, path)
		if errors.Is(err, disk.ErrUnformatted) {
			continue
		}
		if err == nil {
			err = s.checkIdentity(identity)
		}
		if other := slices.Index(sets, identity.Set); err == nil && other >= 0 {
			err = newDuplicateError(s.Paths[other])
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		sets[index] = identity.Set
	}
	for index, set := range completeSets(slices.Clone(sets), s.Layout.Current().ListServerSets(s.Index), s.Paths, nil) {
		if sets[index] == unknownSet {
			if err := s.formatDisk(fs, s.Paths[index], set); err != nil {
				return formatted, err
			}
			formatted = append(formatted, s.Paths[index])
		}
	}
	return formatted, nil
}

func (s Server) formatDisk(fs vfs.FS, path string, set int) error {
	if err := disk.FormatEncrypted(fs, path, s.makeIdentity(set), s.Gate.Version(), s.MasterKey); err != nil {
		return err
	}
	return writeLayout(fs, path, s.Layout.Current())
}

func newDuplicateError(otherPath string) error {
	return fmt.Errorf("%w: it has the same identity as %s", errForeign, otherPath)
}

// assignSets returns the set of each path. The caller holds m.mutex.
func (m *Manager) assignSets() []int {
	sets := make([]int, len(m.supervisors))
	for index, s := range m.supervisors {
		sets[index] = s.lastSet
	}
	return completeSets(sets, m.options.Layout.Current().ListServerSets(m.options.Index), m.options.Paths, m.lastPaths)
}

// SetLastPath records where, according to its peers, the server's disk of set was last open.
func (m *Manager) SetLastPath(set int, path string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastPaths[set] = path
}

// IsOpeningFormattedDisk reports whether a disk of a known set is about to enter service.
func (m *Manager) IsOpeningFormattedDisk() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.ContainsFunc(m.supervisors, func(s *supervisor) bool { return s.hasClaim && s.status.State == Opening })
}

// isSetAmbiguous reports whether a new disk of s could take the set of one that is merely unmounted or unreadable.
func (m *Manager) isSetAmbiguous(s *supervisor) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return s.lastSet == unknownSet && slices.ContainsFunc(m.supervisors, func(other *supervisor) bool {
		return other != s && other.lastSet == unknownSet
	})
}

// claimSet reserves set for claimant until releaseSet, so that no two paths
// act as the same disk. For unknownSet it selects a set that has no disk.
func (m *Manager) claimSet(claimant *supervisor, set int) (int, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if set == unknownSet {
		set = m.assignSets()[slices.Index(m.supervisors, claimant)]
	}
	for _, other := range m.supervisors {
		if other != claimant && other.lastSet == set {
			if other.hasClaim {
				return unknownSet, newDuplicateError(other.path)
			}
			other.lastSet = unknownSet
		}
	}
	claimant.lastSet = set
	claimant.hasClaim = true
	return set, nil
}

func (m *Manager) hasClaimedSet(s *supervisor, set int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return s.hasClaim && s.lastSet == set
}

func (m *Manager) releaseSet(s *supervisor) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s.hasClaim = false
}

// NewUnmountedError refuses a path of a real host at which no disk is mounted.
func NewUnmountedError(path string) error {
	return fmt.Errorf("no filesystem is mounted at %s; mount the disk there, or pass --allow-directories to store its data on the parent's filesystem", path)
}

// IsMountRoot reports whether path is on another filesystem than its parent.
// A bind mount within one filesystem, which a service sandbox creates over an
// unmounted mount point, does not qualify.
func IsMountRoot(path string) bool {
	// The kernel resolves ".." after symbolic links, unlike filepath.Dir.
	device, parentDevice := findDevice(vfs.Default, path), findDevice(vfs.Default, path+"/..")
	return device != 0 && parentDevice != 0 && device != parentDevice
}

// findDevice returns the device number of the filesystem at path, or 0 if it is unknown.
func findDevice(fs vfs.FS, path string) uint64 {
	id, _ := pinnedfs.ReadFileID(fs, path)
	return id.Device
}
