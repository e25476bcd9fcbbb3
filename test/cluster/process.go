package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster/injection"
)

const logTailLineCount = 40

type process struct {
	command  *exec.Cmd
	exited   chan struct{}
	isPaused bool
}

// Start starts servers without waiting for them; see WaitUntilReady.
func (c *Cluster) Start(servers ...int) {
	c.t.Helper()
	for _, server := range servers {
		require.Nil(c.t, c.processes[server], "server=%d is already running", server)
		logFile, err := os.OpenFile(c.LogPath(server), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
		require.NoError(c.t, err)
		command := exec.Command(c.Binary, "server", "--config", c.ConfigFile, "--name", formatServerName(server))
		command.Env = append(slices.Clip(c.environment), injection.PathVariable+"="+c.getInjectionPath(server))
		command.Stdout, command.Stderr = logFile, logFile
		// A test that panics or times out runs no cleanup.
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(c.t, command.Start())
		require.NoError(c.t, logFile.Close())
		p := &process{command: command, exited: make(chan struct{})}
		go func() {
			_ = command.Wait() // The result is in command.ProcessState.
			close(p.exited)
		}()
		c.processes[server] = p
	}
}

// Kill sends SIGKILL to servers and waits for them to exit.
func (c *Cluster) Kill(servers ...int) {
	c.t.Helper()
	c.sendSignal(syscall.SIGKILL, servers)
	for _, server := range servers {
		c.waitForExit(server)
	}
}

// Stop sends SIGTERM to servers and requires exit code 0.
func (c *Cluster) Stop(servers ...int) {
	c.t.Helper()
	c.sendSignal(syscall.SIGTERM, servers)
	for _, server := range servers {
		require.Zero(c.t, c.waitForExit(server), "exit code of server=%d after SIGTERM", server)
	}
}

// Restart kills servers, starts them and waits until the cluster is ready.
func (c *Cluster) Restart(servers ...int) {
	c.t.Helper()
	c.Kill(servers...)
	c.Start(servers...)
	c.WaitUntilReady()
}

// Pause sends SIGSTOP to servers.
func (c *Cluster) Pause(servers ...int) {
	c.t.Helper()
	c.sendSignal(syscall.SIGSTOP, servers)
}

// Resume sends SIGCONT to servers.
func (c *Cluster) Resume(servers ...int) {
	c.t.Helper()
	c.sendSignal(syscall.SIGCONT, servers)
}

// ProcessID returns the PID of a running server.
func (c *Cluster) ProcessID(server int) int {
	c.t.Helper()
	return c.requireProcess(server).command.Process.Pid
}

// LogPath returns the file that collects the output of all runs of server.
func (c *Cluster) LogPath(server int) string {
	return filepath.Join(c.Directory, formatServerName(server)+".log")
}

func (c *Cluster) requireProcess(server int) *process {
	c.t.Helper()
	require.NotNil(c.t, c.processes[server], "server=%d is not running", server)
	return c.processes[server]
}

func (c *Cluster) sendSignal(signal syscall.Signal, servers []int) {
	c.t.Helper()
	for _, server := range servers {
		p := c.requireProcess(server)
		require.NoError(c.t, p.command.Process.Signal(signal), "send signal=%v to server=%d", signal, server)
		p.isPaused = signal == syscall.SIGSTOP
	}
}

func (c *Cluster) waitForExit(server int) (exitCode int) {
	c.t.Helper()
	p := c.processes[server]
	select {
	case <-p.exited:
	case <-time.After(commandTimeout):
		c.t.Fatalf("server=%d did not exit within timeout=%v", server, commandTimeout)
	}
	c.processes[server] = nil
	return p.command.ProcessState.ExitCode()
}

// checkProcesses returns an error if a server exited without Kill or Stop.
func (c *Cluster) checkProcesses() error {
	for server, p := range c.processes {
		if p == nil {
			continue
		}
		select {
		case <-p.exited:
			return fmt.Errorf("server=%d exited unexpectedly: %v", server, p.command.ProcessState)
		default:
		}
	}
	return nil
}

// shutDown kills every server, and prints the logs if the test failed.
func (c *Cluster) shutDown() {
	assert.NoError(c.t, c.checkProcesses())
	for _, p := range c.processes {
		if p != nil {
			_ = p.command.Process.Kill() // Fails only if the process has exited.
			<-p.exited
		}
	}
	c.HTTPClient.CloseIdleConnections()
	if !c.t.Failed() {
		return
	}
	for server := range c.processes {
		if log, err := os.ReadFile(c.LogPath(server)); err == nil {
			c.t.Logf("log of server=%d:\n%s", server, selectLogLines(string(log)))
		}
	}
}

// selectLogLines returns the start of the first crash report, or else the tail.
func selectLogLines(log string) string {
	lines := strings.Split(log, "\n")
	start := max(0, len(lines)-logTailLineCount)
	for index, line := range lines[:start] {
		if strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") {
			start = index
			break
		}
	}
	return strings.Join(lines[start:min(len(lines), start+logTailLineCount)], "\n")
}
