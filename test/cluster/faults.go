package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"skerry/internal/testutil/faultfs"
	"skerry/test/cluster/injection"
)

var faultBinary struct {
	once sync.Once
	path string
}

func findFaultBinary(t testing.TB) string {
	t.Helper()
	faultBinary.once.Do(func() { faultBinary.path = buildFaultBinary(t) })
	require.NotEmpty(t, faultBinary.path, "the build failed in an earlier test")
	return faultBinary.path
}

// buildFaultBinary builds skerry with the files in testdata, which wrap its filesystem and its clocks.
func buildFaultBinary(t testing.TB) string {
	t.Helper()
	timeDirectory := filepath.Join(readGoVariable(t, "GOROOT"), "src/time")
	original, err := os.ReadFile(filepath.Join(timeDirectory, "time.go"))
	require.NoError(t, err)
	source := string(original)
	for call, replacement := range map[string]string{
		":= runtimeNow()": ":= readFaultyClocks()", "runtimeNano()-startNano": "readFaultyMonotonicClock()-startNano",
	} {
		require.True(t, strings.Contains(source, call), "time.go of this Go version does not contain %q", call)
		source = strings.ReplaceAll(source, call, replacement)
	}
	mainPath := filepath.Join(findModuleDirectory(t), "cmd/skerry/faultinjection.go")
	return BuildWithOverlay(t, map[string]string{
		filepath.Join(timeDirectory, "time.go"):  source,
		filepath.Join(timeDirectory, "clock.go"): readProjectFile(t, "test/cluster/testdata/clock.go"),
		mainPath:                                 readProjectFile(t, "test/cluster/testdata/main.go"),
	})
}

func (c *Cluster) getInjectionPath(server int) string {
	return filepath.Join(c.Directory, formatServerName(server))
}

func (c *Cluster) injectFaults(server int, request injection.Request) {
	c.t.Helper()
	require.NoError(c.t, injection.SendRequest(c.getInjectionPath(server), request))
	c.WaitUntil(commandTimeout, func() error {
		if injection.HasPendingRequest(c.getInjectionPath(server)) {
			return fmt.Errorf("server=%d has not injected the faults; it needs Options.InjectsFaults", server)
		}
		return nil
	})
}

// AddBadSectors makes sectors of a running server unreadable until they are overwritten, also after a restart.
func (c *Cluster) AddBadSectors(server int, sectors ...faultfs.Sector) {
	c.t.Helper()
	c.injectFaults(server, injection.Request{BadSectors: sectors})
}

// CountFailedReads returns the number of reads that have met a bad sector, on all servers.
func (c *Cluster) CountFailedReads() (readCount int) {
	c.t.Helper()
	for server := range c.Endpoints {
		state, err := injection.ReadState(c.getInjectionPath(server))
		require.NoError(c.t, err)
		readCount += state.FailedReadCount
	}
	return readCount
}

// SetDisksFull makes the disks of running servers report less free space than their reserve, or ends that.
func (c *Cluster) SetDisksFull(isFull bool, servers ...int) {
	c.t.Helper()
	for _, server := range servers {
		c.injectFaults(server, injection.Request{HasFullDisks: &isFull})
	}
}

// SetClockOffset steps the wall clock of a running server.
func (c *Cluster) SetClockOffset(server int, offset time.Duration) {
	c.t.Helper()
	c.injectFaults(server, injection.Request{ClockOffset: &offset})
}

// Freeze stops a server together with its clocks, like a suspended virtual machine, until Resume.
func (c *Cluster) Freeze(server int) {
	c.t.Helper()
	c.injectFaults(server, injection.Request{Freezes: true})
	c.requireProcess(server).isPaused = true
	c.WaitUntilStopped(server)
}

// WaitUntilStopped returns once every thread of a paused server has stopped.
func (c *Cluster) WaitUntilStopped(server int) {
	c.t.Helper()
	c.WaitUntil(commandTimeout, func() error {
		return unix.Waitid(unix.P_PID, c.ProcessID(server), nil, unix.WSTOPPED|unix.WNOWAIT, nil)
	})
}

// ExhaustDescriptors keeps a server from opening files and connections until restore is called.
func (c *Cluster) ExhaustDescriptors(server int) (restore func()) {
	c.t.Helper()
	processID := c.ProcessID(server)
	var original unix.Rlimit
	require.NoError(c.t, unix.Prlimit(processID, unix.RLIMIT_NOFILE, nil, &original))
	require.NoError(c.t, unix.Prlimit(processID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: original.Max}, nil))
	return func() { require.NoError(c.t, unix.Prlimit(processID, unix.RLIMIT_NOFILE, &original, nil)) }
}
