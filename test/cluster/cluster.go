// Package cluster runs a Skerry cluster of real server processes for tests,
// through the public command line only:
//
//	func TestMain(m *testing.M) { cluster.Main(m) }
//
//	func TestRestart(t *testing.T) {
//		c := cluster.New(t, cluster.Options{ServerCount: 8, DisksPerServer: 2})
//		c.Kill(3)
//		c.Start(3)
//		c.WaitForState("healthy", time.Minute)
//	}
//
// Methods that return no error fail the test, so call them from the test's
// goroutine.
package cluster

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
)

const (
	commandTimeout = time.Minute
	pollInterval   = 50 * time.Millisecond
)

// Options configures New. The zero value is 4 servers with 1 disk each.
type Options struct {
	// Binary is the initial value of Cluster.Binary. The default is the binary under test.
	Binary         string
	ServerCount    int
	DisksPerServer int
	// ParityCount is 0 for the default of `skerry init`. It may exceed that, as in clusters of earlier releases.
	ParityCount int
	// HTTPS serves S3 with the self-signed Cluster.CertificateFile.
	HTTPS bool
	// Media, if set, is the field media of every server.
	Media string
	// ExtraConfig is YAML that is appended to cluster.yaml.
	ExtraConfig string
	// Environment holds NAME=value entries for every process.
	Environment []string
	// InjectsFaults selects a binary that supports AddBadSectors, SetDisksFull, SetClockOffset and Freeze.
	InjectsFaults bool
}

// Cluster is a set of server processes that end with the test.
type Cluster struct {
	Binary     string
	Directory  string
	ConfigFile string
	AccessKey  string
	SecretKey  string
	// Endpoints holds the S3 URL of each server.
	Endpoints []string
	// CertificateFile is the PEM file that clients must trust with Options.HTTPS.
	CertificateFile string
	// HTTPClient trusts CertificateFile.
	HTTPClient *http.Client

	t           testing.TB
	environment []string
	processes   []*process // nil for a server that is not running
}

// New initializes a cluster, starts every server and waits until it is healthy.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := Initialize(t, options)
	c.Start(c.ListServers()...)
	c.WaitUntilReady()
	c.WaitForState("healthy", commandTimeout)
	return c
}

// Initialize runs `skerry init` and starts no server.
func Initialize(t testing.TB, options Options) *Cluster {
	t.Helper()
	serverCount := cmp.Or(options.ServerCount, 4)
	basePort := ReservePorts(t, 2*serverCount)
	transport := &http.Transport{MaxIdleConnsPerHost: 512}
	c := &Cluster{
		Binary:     cmp.Or(options.Binary, FindBinary(t)),
		Directory:  createDataDirectory(t),
		AccessKey:  rand.Text()[:20],
		SecretKey:  rand.Text(),
		HTTPClient: &http.Client{Transport: transport},
		t:          t,
		processes:  make([]*process, serverCount),
	}
	c.ConfigFile = filepath.Join(c.Directory, "cluster.yaml")
	c.environment = append(os.Environ(), "SKERRY_ACCESS_KEY="+c.AccessKey, "SKERRY_SECRET_KEY="+c.SecretKey, "SKERRY_SKIP_DEFAULT_DRAIN_DELAY=true")
	c.environment = append(c.environment, options.Environment...)
	if options.InjectsFaults {
		c.Binary = findFaultBinary(t)
	}

	arguments := []string{
		"init", "--dir", c.Directory, "--servers", strconv.Itoa(serverCount),
		"--disks", strconv.Itoa(cmp.Or(options.DisksPerServer, 1)), "--base-port", strconv.Itoa(basePort),
	}
	hasHighParity := options.ParityCount > min(serverCount, topology.MaxSetSize)/4
	if options.ParityCount != 0 && !hasHighParity {
		arguments = append(arguments, "--parity", strconv.Itoa(options.ParityCount))
	}
	scheme := "http://"
	if options.HTTPS {
		scheme = "https://"
		directory := t.TempDir()
		c.CertificateFile = filepath.Join(directory, "certificate.pem")
		keyFile := filepath.Join(directory, "key.pem")
		transport.TLSClientConfig = &tls.Config{RootCAs: WriteCertificate(t, c.CertificateFile, keyFile)}
		arguments = append(arguments, "--tls-certificate", c.CertificateFile, "--tls-key", keyFile)
		c.environment = append(c.environment, "SSL_CERT_FILE="+c.CertificateFile)
	}
	for server := range serverCount {
		c.Endpoints = append(c.Endpoints, scheme+formatAddress(basePort+2*server))
	}
	_, err := c.RunCommand(arguments...)
	require.NoError(t, err)
	if hasHighParity {
		c.recreateWithParity(options.ParityCount)
	}
	generated, err := os.ReadFile(c.ConfigFile)
	require.NoError(t, err)
	if options.Media != "" {
		require.Contains(t, string(generated), "- {hosts:")
		generated = bytes.ReplaceAll(generated, []byte("- {hosts:"), []byte("- {media: "+options.Media+", hosts:"))
	}
	require.NoError(t, os.WriteFile(c.ConfigFile, append(generated, options.ExtraConfig...), 0o600))
	t.Cleanup(c.shutDown)
	return c
}

// ListServers returns every server index, as in c.Kill(c.ListServers()...).
func (c *Cluster) ListServers() []int {
	servers := make([]int, len(c.Endpoints))
	for server := range servers {
		servers[server] = server
	}
	return servers
}

// RunCommand runs the binary with arguments and returns its standard output.
// The error includes its standard error. It is safe for concurrent use.
func (c *Cluster) RunCommand(arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, c.Binary, arguments...)
	command.Env = c.environment
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("skerry %v: %w: %s", arguments, err, &stderr)
	}
	return output, nil
}

// ReadState returns the state field of `skerry status --json`.
func (c *Cluster) ReadState() (string, error) {
	output, commandErr := c.RunCommand("status", "--config", c.ConfigFile, "--json")
	var status struct {
		State string `json:"state"`
	}
	if err := json.Unmarshal(output, &status); err != nil {
		return "", errors.Join(commandErr, fmt.Errorf("decode status %q: %w", output, err))
	}
	return status.State, nil
}

// WaitForState polls `skerry status` until it reports the expected state.
func (c *Cluster) WaitForState(expected string, timeout time.Duration) {
	c.t.Helper()
	c.WaitUntil(timeout, func() error {
		actual, err := c.ReadState()
		if err == nil && actual != expected {
			return fmt.Errorf("state=%q, expected %q", actual, expected)
		}
		return err
	})
}

// WaitUntilReady waits until every running server that is not paused passes
// its readiness check.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	client := http.Client{Transport: c.HTTPClient.Transport, Timeout: 5 * time.Second}
	for server, p := range c.processes {
		if p == nil || p.isPaused {
			continue
		}
		c.WaitUntil(commandTimeout, func() error {
			response, err := client.Get(c.Endpoints[server] + "/-/health/ready")
			if err != nil {
				return err
			}
			_ = response.Body.Close()
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("readiness of server=%d: status=%d", server, response.StatusCode)
			}
			return nil
		})
	}
}

// WaitUntil polls check until it returns nil. It fails the test after timeout,
// or as soon as a server exits unexpectedly.
func (c *Cluster) WaitUntil(timeout time.Duration, check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(timeout)
	for {
		err := check()
		if err == nil {
			return
		}
		require.NoError(c.t, c.checkProcesses())
		if time.Now().After(deadline) {
			status, _ := c.RunCommand("status", "--config", c.ConfigFile)
			c.t.Fatalf("condition not met within timeout=%v: %v\n%s", timeout, err, status)
		}
		time.Sleep(pollInterval)
	}
}

// DiskPath returns the directory of one disk.
func (c *Cluster) DiskPath(server, disk int) string {
	return filepath.Join(c.Directory, formatServerName(server), "disk"+strconv.Itoa(disk))
}

// WipeDisk deletes everything on one disk. Its server may be running, so the
// deletion is retried if the server creates a file concurrently.
func (c *Cluster) WipeDisk(server, disk int) {
	c.t.Helper()
	path := c.DiskPath(server, disk)
	c.WaitUntil(commandTimeout, func() error {
		entries, err := os.ReadDir(path)
		for _, entry := range entries {
			err = errors.Join(err, os.RemoveAll(filepath.Join(path, entry.Name())))
		}
		return err
	})
}

// ReplaceDisk wipes one disk of a running server and runs `skerry disk replace`.
func (c *Cluster) ReplaceDisk(server, disk int) {
	c.t.Helper()
	c.WipeDisk(server, disk)
	_, err := c.RunCommand("disk", "replace", "--config", c.ConfigFile, formatServerName(server), c.DiskPath(server, disk))
	require.NoError(c.t, err)
}

func formatServerName(server int) string {
	return "server" + strconv.Itoa(server)
}
