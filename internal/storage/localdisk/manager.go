// Package localdisk supervises the disks of one server: it identifies, opens,
// reopens and replaces each of them independently of the others.
package localdisk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"skerry/internal/cluster/topology"
	"skerry/internal/format"
	"skerry/internal/storage/disk"
)

// closeTimeout bounds how long a hung disk can delay the server's exit.
const closeTimeout = 20 * time.Second

// State is the lifecycle state of a configured disk path.
type State string

// The states of a disk path.
const (
	Opening     State = "opening"
	Open        State = "open"
	Unformatted State = "unformatted"
	// Foreign is a disk of another cluster or server, or a copy of an open disk.
	Foreign State = "foreign"
	Failed  State = "failed"
	// Retired is a disk of a server that was removed from the cluster. It is never opened again.
	Retired State = "retired"
	// Suspended is a disk that is closed while its copy is completed, and Replaced one whose copy has taken its position.
	Suspended State = "suspended"
	Replaced  State = "replaced"
)

// Status describes one configured path.
type Status struct {
	Path string
	// Set is the set of the disk at Path, or the one that a new disk there would join.
	Set   int
	State State
	Cause error
	Since time.Time
	// FailureCount counts how often an open store at Path has failed.
	FailureCount uint64
	// Device is the device number of an open disk's filesystem, or 0 if it is unknown.
	Device uint64
	// Store is nil unless State is Open.
	Store *disk.Store
}

// Server identifies the server whose disks are formatted or supervised.
type Server struct {
	ClusterID string
	Layout    *topology.Tracker
	Index     int
	Paths     []string
	// Gate selects the format version of a new disk. Below format.OldestWritable, a Manager modifies no disk.
	Gate *format.Gate
	// MasterKey, if not nil, encrypts a new disk.
	MasterKey []byte
}

// Options configures a Manager.
type Options struct {
	Server
	// Store is the template for each disk; Directory is overwritten.
	Store disk.Options
	// IsMountRoot selects the empty directories that are formatted automatically. It may be nil.
	IsMountRoot func(path string) bool
	// FetchLastPaths, if not nil, calls SetLastPath with what the peers know. It precedes a format whose set is ambiguous,
	// and its error prevents that format.
	FetchLastPaths func(context.Context) error
	// RaiseVersions raises Gate to what an unopened disk reveals. It is called only below format.OldestWritable.
	RaiseVersions func(format.Versions)
	// Attach follows each successful open, and Detach precedes each close.
	Attach func(*disk.Store)
	Detach func(set int)
	// OnInitialIndexLoad, if not nil, is called repeatedly while a disk reads its index after the server's start.
	OnInitialIndexLoad func()
	Logger             *slog.Logger
}

// Manager runs one supervisor per configured path.
type Manager struct {
	options      Options
	supervisors  []*supervisor
	cancel       context.CancelFunc
	replaced     chan struct{}
	replacedOnce sync.Once

	// mutex guards lastPaths, and the status and claim of every supervisor.
	mutex     sync.Mutex
	lastPaths map[int]string
}

// NewManager returns a Manager that opens its disks once Start is called.
func NewManager(options Options) *Manager {
	m := &Manager{options: options, replaced: make(chan struct{}), lastPaths: map[int]string{}}
	for _, path := range options.Paths {
		m.supervisors = append(m.supervisors, &supervisor{
			manager: m, path: path, logger: options.Logger.With("disk", path),
			replacements: make(chan replacement), probed: make(chan struct{}), stopped: make(chan struct{}),
			suspensions: make(chan suspension), hungCalls: map[directoryID]*disk.HungError{},
			status: Status{Path: path, State: Opening, Since: time.Now()}, lastSet: unknownSet,
		})
	}
	return m
}

// Start opens all disks in parallel and returns without waiting for them.
func (m *Manager) Start() {
	ctx, cancel := context.WithCancel(context.Background())
	m.cancel = cancel
	for _, s := range m.supervisors {
		go s.run(ctx)
	}
}

// Close detaches and closes all disks. It must follow Start.
func (m *Manager) Close() {
	m.cancel()
	if !m.waitForAll(context.Background(), closeTimeout, func(s *supervisor) <-chan struct{} { return s.stopped }) {
		m.options.Logger.Error("a disk did not close in time", "timeout", closeTimeout)
	}
}

// waitForAll reports whether the selected channel of every supervisor closed within timeout.
func (m *Manager) waitForAll(ctx context.Context, timeout time.Duration, selectChannel func(*supervisor) <-chan struct{}) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, s := range m.supervisors {
		select {
		case <-selectChannel(s):
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// ListDisks returns the status of each path, in configuration order, or nil while the layout has no sets for them.
func (m *Manager) ListDisks() []Status {
	if m.options.checkMembership() != nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	statuses := make([]Status, len(m.supervisors))
	for index, set := range m.assignSets() {
		statuses[index] = m.supervisors[index].status
		statuses[index].Set = set
	}
	return statuses
}

// Replace formats the emptied or new disk at path as one of the server's
// missing disks, and returns once it is attached. It never erases a disk that
// has an identity.
func (m *Manager) Replace(ctx context.Context, path string) (Status, error) {
	return m.replaceDisk(ctx, path, false)
}

// ReplaceMounted is like Replace, but formats path only if it is the root of a filesystem.
func (m *Manager) ReplaceMounted(ctx context.Context, path string) (Status, error) {
	return m.replaceDisk(ctx, path, true)
}

func (m *Manager) replaceDisk(ctx context.Context, path string, requiresMount bool) (Status, error) {
	index := slices.Index(m.options.Paths, path)
	if index < 0 {
		return Status{}, fmt.Errorf("%s is not a disk of this server; expected one of %s",
			path, strings.Join(m.options.Paths, ", "))
	}
	if err := m.options.checkMembership(); err != nil {
		return Status{}, err
	}
	s, result := m.supervisors[index], make(chan error, 1)
	select {
	case s.replacements <- replacement{requiresMount, result}:
	case <-s.stopped:
		return Status{}, errors.New("the server is stopping")
	case <-ctx.Done():
		return Status{}, fmt.Errorf("I/O to the previous disk at %s has not returned; retry, or restart the server: %w",
			path, ctx.Err())
	}
	select {
	case err := <-result:
		return m.ListDisks()[index], err
	case <-ctx.Done():
		return Status{}, fmt.Errorf("the replacement of %s is still in progress: %w", path, ctx.Err())
	}
}
