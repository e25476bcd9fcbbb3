// Package injection lets a test inject disk and clock faults into a server process. The product does not
// import it: package cluster adds testdata/main.go to the binary through a build overlay.
//
// The test and the process communicate through two files, whose paths have a common prefix.
package injection

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"reflect"
	"sync/atomic"
	"time"

	"skerry/internal/testutil/faultfs"
)

const (
	// PathVariable names the environment variable that holds the prefix of the paths.
	PathVariable = "SKERRY_TEST_INJECTION_PATH"

	requestSuffix = ".request"
	stateSuffix   = ".state"
	pollInterval  = 20 * time.Millisecond
)

// Request asks a process to inject faults.
type Request struct {
	BadSectors []faultfs.Sector
	// HasFullDisks, if set, replaces the value of Process.HasFullDisks.
	HasFullDisks *bool
	// ClockOffset, if set, is added to the wall clock until the process ends.
	ClockOffset *time.Duration
	// Freezes stops the process together with its clocks, until SIGCONT.
	Freezes bool
}

// State outlasts a process.
type State struct {
	BadSectors      []faultfs.Sector
	FailedReadCount int
}

// SendRequest does not wait for the process; see HasPendingRequest.
func SendRequest(prefix string, request Request) error {
	return writeJSON(prefix+requestSuffix, request)
}

// HasPendingRequest reports whether the process has yet to execute the latest request.
func HasPendingRequest(prefix string) bool {
	_, err := os.Stat(prefix + requestSuffix)
	return err == nil
}

// ReadState returns the zero State if no process has saved one.
func ReadState(prefix string) (state State, err error) {
	err = readJSON(prefix+stateSuffix, &state)
	if errors.Is(err, fs.ErrNotExist) {
		return State{}, nil
	}
	return state, err
}

// Process is the server's side.
type Process struct {
	Prefix         string
	BadSectors     *faultfs.BadSectors
	HasFullDisks   *atomic.Bool
	SetClockOffset func(time.Duration)
	Freeze         func()
}

// Start restores the saved State, and then executes requests in the background.
func (p *Process) Start() error {
	initial, err := ReadState(p.Prefix)
	if err != nil {
		return err
	}
	p.addBadSectors(initial.BadSectors)
	go p.serveRequests(initial)
	return nil
}

// serveRequests repeats a step that fails, because the test may have exhausted the file descriptors.
func (p *Process) serveRequests(initial State) {
	saved := initial
	for range time.Tick(pollInterval) {
		var request Request
		hasRequest := readJSON(p.Prefix+requestSuffix, &request) == nil
		p.addBadSectors(request.BadSectors)
		if request.HasFullDisks != nil {
			p.HasFullDisks.Store(*request.HasFullDisks)
		}
		if request.ClockOffset != nil {
			p.SetClockOffset(*request.ClockOffset)
		}
		current := State{BadSectors: p.BadSectors.List(), FailedReadCount: initial.FailedReadCount + p.BadSectors.GetFailedReadCount()}
		if !reflect.DeepEqual(current, saved) && writeJSON(p.Prefix+stateSuffix, current) == nil {
			saved = current
		}
		if hasRequest && os.Remove(p.Prefix+requestSuffix) == nil && request.Freezes {
			p.Freeze()
		}
	}
}

func (p *Process) addBadSectors(sectors []faultfs.Sector) {
	for _, sector := range sectors {
		p.BadSectors.Add(sector.Path, sector.Offset)
	}
}

func readJSON[T any](path string, value *T) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

// writeJSON replaces the file at path atomically.
func writeJSON[T any](path string, value T) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
