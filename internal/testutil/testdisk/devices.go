package testdisk

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
)

var SlowCommits = faultfs.Fault{Operations: hookfs.Sync, PathContains: ".log", Delay: time.Millisecond}

// StartPrewriting has the effect of a history of slow commits.
func (f *Fixture) StartPrewriting() {
	f.Faults.Inject(SlowCommits)
	f.Log.StartPrewriting()
}

const SeekTime = 8 * time.Millisecond

// MakeRotating reopens the Store as a hard disk, and delays all reads of the log by a seek.
func (f *Fixture) MakeRotating(seekTime time.Duration) {
	UseHardDisk(&f.Options)
	f.Reopen()
	f.Faults.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: ".log", Delay: seekTime})
}

// CountRotatingCalls reopens the Store as a rotating disk, and counts its later calls of operation on
// the paths that contain one of substrings.
func (f *Fixture) CountRotatingCalls(operation hookfs.Operation, substrings ...string) *atomic.Int64 {
	var count atomic.Int64
	f.ObserveCalls(func(call hookfs.Call) {
		for _, substring := range substrings {
			if call.Operation == operation && strings.Contains(call.Path, substring) {
				count.Add(1)
			}
		}
	})
	f.MakeRotating(SeekTime)
	f.PutKeys(1, 1)
	f.Faults.Inject(faultfs.Fault{Operations: hookfs.Sync, Delay: SeekTime})
	time.Sleep(2 * disk.HealthCheckInterval)
	count.Store(0)
	return &count
}

func (f *Fixture) UseDefaultThresholds() {
	f.Options = disk.Options{FS: f.Options.FS, Directory: f.Options.Directory, MasterKeys: f.Options.MasterKeys}
}

// ObserveCalls reopens the Store with a filesystem that calls observe before each call.
func (f *Fixture) ObserveCalls(observe func(hookfs.Call)) {
	require.NoError(f.T, f.Close())
	f.Options.FS = hookfs.Wrap(f.Options.FS, func(call hookfs.Call) (int, error) {
		observe(call)
		return call.Run()
	})
	f.Open()
}
