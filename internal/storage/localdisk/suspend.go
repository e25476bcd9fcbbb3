package localdisk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/volume"
)

var errSuspended = errors.New("it is closed for the last pass of `skerry disk copy`")

// suspension keeps a disk closed until resume is closed.
type suspension struct {
	closed chan struct{}
	resume <-chan struct{}
}

// Suspend closes the disk at Paths[index], so that its files do not change. It is opened again once
// resume is closed, which the caller must ensure after an error too.
func (m *Manager) Suspend(ctx context.Context, index int, resume <-chan struct{}) error {
	s := m.supervisors[index]
	request := suspension{closed: make(chan struct{}), resume: resume}
	for requests := s.suspensions; ; requests = nil {
		select {
		case requests <- request:
		case <-request.closed:
			return nil
		case <-ctx.Done():
			return fmt.Errorf("%s did not close: %w", s.path, ctx.Err())
		}
	}
}

func (s *supervisor) suspendDisk(ctx context.Context, request suspension) {
	s.closeStore(errSuspended)
	close(request.closed)
	select {
	case <-request.resume:
		s.probeDisk(ctx)
	case <-ctx.Done():
	}
}

// Replaced is closed once the layout has replaced the disks of this machine by their copies on another.
func (m *Manager) Replaced() <-chan struct{} { return m.replaced }

// detectReplacement requires m.mutex. One stray disk of the previous machine must not stop the new one.
func (m *Manager) detectReplacement() {
	counts := map[State]int{}
	for _, s := range m.supervisors {
		counts[s.status.State]++
	}
	if counts[Replaced] > counts[Open]+counts[Opening] && counts[Suspended] == 0 {
		m.replacedOnce.Do(func() { close(m.replaced) })
	}
}

// IsReplaced predicts Manager.Replaced from the layouts on the disks, so that a replaced machine can
// refuse to start before it competes for its peers' connections. A hung disk makes the result false.
func (s Server) IsReplaced(fs vfs.FS) bool {
	const timeout = 2 * time.Second
	result := make(chan bool, 1)
	go func() {
		replacedCount, formattedCount := s.countReplacedDisks(fs)
		result <- 2*replacedCount > formattedCount
	}()
	select {
	case isReplaced := <-result:
		return isReplaced
	case <-time.After(timeout):
		return false
	}
}

func (s Server) countReplacedDisks(fs vfs.FS) (replacedCount, formattedCount int) {
	for _, path := range s.Paths {
		diskID, err := volume.ReadID(fs, path)
		if err != nil {
			continue
		}
		formattedCount++
		_, err = s.loadLayout(fs, path)
		if err == nil && s.checkMembership() == nil && errors.Is(s.checkInUse(diskID), errReplaced) {
			replacedCount++
		}
	}
	return replacedCount, formattedCount
}
