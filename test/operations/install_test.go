package operations_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

// Each host is a loopback address with a directory of its own in place of /mnt.
func TestDeploymentPage(t *testing.T) {
	const page = "docs/deployment.md"
	c := cluster.Initialize(t, cluster.Options{})
	require.NoError(t, os.Remove(c.ConfigFile))
	c.RunProcedure(cluster.Procedure{Page: page, Heading: "Create the configuration", Replacements: []string{
		"node{01...48}.example.org", "127.0.0.{1...4}",
		"{1...12}", "{1...2}",
		"--tls-certificate /etc/skerry/tls.crt --tls-key /etc/skerry/tls.key", fmt.Sprint("--allow-http --base-port ", cluster.ReservePorts(t, 2)),
	}})
	content, err := os.ReadFile(c.ConfigFile)
	require.NoError(t, err)
	for index := range 4 {
		host := fmt.Sprint("127.0.0.", index+1)
		configFile := filepath.Join(t.TempDir(), "cluster.yaml")
		require.NoError(t, os.WriteFile(configFile, bytes.ReplaceAll(content, []byte("/mnt"), []byte(t.TempDir())), 0o600))
		c.RunProcedure(cluster.Procedure{
			Page: page, Heading: "Start the servers",
			Prelude:      `runuser() { shift 3; "$@"; }; systemctl() { :; }; SKERRY_CONFIG=` + configFile,
			Replacements: []string{"disk format", "disk format --name " + host},
		})
		server := exec.CommandContext(t.Context(), c.Binary, "server", "--config", configFile, "--name", host)
		server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(t, server.Start())
		t.Cleanup(func() { _ = server.Wait() }) // The end of the test has killed it.
	}
	assert.Regexp(t, `State: +healthy`, c.RunProcedure(cluster.Procedure{Page: page, Heading: "Check the cluster"}))
	assert.Regexp(t, `read-only +genomes .*variant calling`, c.RunProcedure(cluster.Procedure{Page: "docs/security.md", Heading: "Access keys"}))
}
