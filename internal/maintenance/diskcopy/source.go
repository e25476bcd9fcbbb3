// Package diskcopy moves the disks of a running server to new hardware. Source runs in that server, and
// Target on the new machine. The files are copied in passes, the last with the disks closed, and the
// layout then binds each position to its copy. To its sets, the server has merely restarted.
package diskcopy

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/pace"
	"skerry/internal/storage/localdisk"
	"skerry/internal/storage/volume"
)

// suspensionTimeout returns the disks to service if the Target sends no request for this long.
const suspensionTimeout = time.Minute

var errResumed = errors.New("the disks have returned to service since they were closed for the copy")

// Source serves the files of one server's disks. It is safe for concurrent use.
type Source struct {
	Self int
	// Fingerprint is the topology.Machine.ComputeFingerprint of this machine.
	Fingerprint  uint64
	FS           vfs.FS
	Disks        *localdisk.Manager
	LayoutRecord topology.Updater
	Pacer        *pace.Pacer
	Logger       *slog.Logger

	// mutex guards suspension.
	mutex      sync.Mutex
	suspension *activeSuspension
}

type activeSuspension struct {
	token  string
	ctx    context.Context
	resume context.CancelFunc
	expiry *time.Timer
}

// Suspension describes the closed disks of a Source.
type Suspension struct {
	// Token proves that the disks have stayed closed.
	Token string       `json:"token"`
	Disks []ClosedDisk `json:"disks"`
}

// ClosedDisk has what turns the copy of a disk into a disk.
type ClosedDisk struct {
	Index    int    `json:"index"`
	Identity []byte `json:"identity"`
	topology.DiskReplacement
}

// SuspendRequest names disks by their index in the server's configuration.
type SuspendRequest struct {
	Disks []int `json:"disks"`
}

// ResumeRequest ends a Suspension. With Replacements, the disks are first replaced by their copies on Machine.
type ResumeRequest struct {
	Token        string                     `json:"token"`
	Machine      topology.Machine           `json:"machine"`
	Replacements []topology.DiskReplacement `json:"replacements"`
}

// Suspend closes disks until Resume, or until suspensionTimeout passes without a read.
func (s *Source) Suspend(ctx context.Context, request SuspendRequest) (Suspension, error) {
	active, err := s.startSuspension()
	if err != nil {
		return Suspension{}, err
	}
	result := Suspension{Token: active.token, Disks: make([]ClosedDisk, len(request.Disks))}
	var closings errgroup.Group
	for offset, index := range request.Disks {
		closings.Go(func() (err error) {
			result.Disks[offset], err = s.closeDisk(ctx, index, active)
			return err
		})
	}
	if err := closings.Wait(); err != nil {
		active.resume()
		return Suspension{}, err
	}
	return result, nil
}

func (s *Source) startSuspension() (*activeSuspension, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.suspension != nil && s.suspension.ctx.Err() == nil {
		return nil, fmt.Errorf("another copy has closed the disks; if it was interrupted, they reopen within %v", suspensionTimeout)
	}
	ctx, resume := context.WithCancel(context.Background())
	s.suspension = &activeSuspension{token: rand.Text(), ctx: ctx, resume: resume, expiry: time.AfterFunc(suspensionTimeout, resume)}
	return s.suspension, nil
}

// extendSuspension returns the suspension that is in effect, or nil.
func (s *Source) extendSuspension() *activeSuspension {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.suspension == nil || s.suspension.ctx.Err() != nil {
		return nil
	}
	s.suspension.expiry.Reset(suspensionTimeout)
	return s.suspension
}

func (s *Source) closeDisk(ctx context.Context, index int, active *activeSuspension) (ClosedDisk, error) {
	closed := ClosedDisk{Index: index}
	local, err := s.findDisk(index)
	if err != nil {
		return closed, err
	}
	if err := s.Disks.Suspend(ctx, index, active.ctx.Done()); err != nil {
		return closed, err
	}
	closed.Previous, err = volume.ReadID(s.FS, local.Path)
	if err != nil {
		return closed, err
	}
	closed.Identity, closed.Next, err = volume.NewImageIdentity(s.FS, local.Path)
	return closed, err
}

// Resume ends a suspension. A disk that the layout has replaced does not open again.
//
// If the update's outcome is unknown, the disks vote until this server learns it. Their copies then
// lack the writes in between, and catch up like any disk that was restored from an older image.
func (s *Source) Resume(ctx context.Context, request ResumeRequest) error {
	active := s.extendSuspension()
	if active == nil || active.token != request.Token {
		return errResumed
	}
	defer active.resume()
	if len(request.Replacements) == 0 {
		return nil
	}
	// A disk that returned to service during the copy has no successor, and leaves with its machine.
	for _, local := range s.Disks.ListDisks() {
		if local.Store != nil {
			request.Replacements = append(request.Replacements, topology.DiskReplacement{Previous: local.Store.ID()})
		}
	}
	_, err := s.LayoutRecord.Update(ctx, func(draft *topology.Topology) error {
		draft.Servers[s.Self].RecordReplacedAddress()
		draft.Servers[s.Self].RecordReplacedMachine(s.Fingerprint)
		return draft.ReplaceMachine(s.Self, request.Machine, request.Replacements)
	})
	return err
}

func (s *Source) findDisk(index int) (localdisk.Status, error) {
	disks := s.Disks.ListDisks()
	if index < 0 || index >= len(disks) {
		return localdisk.Status{}, fmt.Errorf("disk index=%d is outside 0 to %d", index, len(disks)-1)
	}
	local := disks[index]
	if local.State != localdisk.Open && local.State != localdisk.Suspended {
		return local, fmt.Errorf("%s is %s", local.Path, local.State)
	}
	return local, nil
}
