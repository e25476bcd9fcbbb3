package launch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"skerry/internal/api/adminclient"
	"skerry/internal/config"
)

const (
	readinessPollInterval = 50 * time.Millisecond
	// killDelay is the time, beyond its drain settings, that a server has to exit after SIGTERM.
	killDelay = 30 * time.Second
)

// Processes is one `skerry server` child process per server.
type Processes struct {
	// Exits receives one error for each process that ends.
	Exits chan error

	cluster    *config.Config
	configPath string
	terminate  context.CancelFunc
	running    sync.WaitGroup
}

// FormatLogPath returns the file that receives the output of the named server.
func FormatLogPath(configPath, serverName string) string {
	return filepath.Join(filepath.Dir(configPath), serverName+".log")
}

// CheckPorts returns an error if a server of cluster cannot listen on one of its ports.
func CheckPorts(cluster *config.Config) error {
	for _, member := range cluster.Servers {
		for _, address := range []string{member.S3BindAddress, member.PeerBindAddress} {
			listener, err := net.Listen("tcp", address)
			if err == nil {
				err = listener.Close()
			}
			if err != nil {
				return fmt.Errorf("%s: %w", member.Name, err)
			}
		}
	}
	return nil
}

// StartProcesses starts all servers of cluster, which was loaded from configPath.
func StartProcesses(cluster *config.Config, configPath string) (*Processes, error) {
	// Otherwise another program on a port could answer the readiness probe.
	if err := CheckPorts(cluster); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &Processes{
		Exits: make(chan error, len(cluster.Servers)), cluster: cluster, configPath: configPath, terminate: cancel,
	}
	for _, member := range cluster.Servers {
		if err := p.startServer(ctx, member); err != nil {
			p.Stop()
			return nil, fmt.Errorf("start %s: %w", member.Name, err)
		}
	}
	return p, nil
}

func (p *Processes) startServer(ctx context.Context, member config.Server) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	logPath := FormatLogPath(p.configPath, member.Name)
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()

	command := exec.CommandContext(ctx, executable,
		"server", "--config", p.configPath, "--name", member.Name, "--stop-on-stdin-close", "--skip-default-drain-delay")
	command.Stdout, command.Stderr = logFile, logFile
	// In its own process group, the server receives one SIGTERM and not Ctrl-C as well.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error {
		return errors.Join(command.Process.Signal(syscall.SIGCONT), command.Process.Signal(syscall.SIGTERM))
	}
	command.WaitDelay = p.cluster.S3.GetDrainDelay() + p.cluster.S3.DrainTimeout + killDelay
	// The kernel closes this pipe even if this process is killed.
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	p.running.Go(func() {
		_ = command.Wait() // The result is in command.ProcessState.
		p.Exits <- fmt.Errorf("%s ended (%v); the last line of %s is:\n  %s",
			member.Name, command.ProcessState, logPath, readLastLine(logPath))
	})
	return nil
}

func readLastLine(path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	text := strings.TrimSpace(string(content))
	return text[strings.LastIndexByte(text, '\n')+1:]
}

// WaitUntilReady returns nil once all servers are ready, or an error if one of them or ctx ends.
func (p *Processes) WaitUntilReady(ctx context.Context) error {
	client, err := adminclient.NewClient(p.cluster)
	if err != nil {
		return err
	}
	defer client.Close()
	for index, member := range p.cluster.Servers {
		for cause := client.CheckReadiness(ctx, index); cause != nil; cause = client.CheckReadiness(ctx, index) {
			select {
			case err := <-p.Exits:
				return err
			case <-ctx.Done():
				return fmt.Errorf("%s: %v: %w", member.Name, cause, ctx.Err())
			case <-time.After(readinessPollInterval):
			}
		}
	}
	return nil
}

// Stop sends SIGTERM to all servers and waits for them to exit.
func (p *Processes) Stop() {
	p.terminate()
	p.running.Wait()
}
