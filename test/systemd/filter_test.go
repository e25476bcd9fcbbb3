// Package systemd_test runs a cluster under the restrictions of packaging/skerry.service. It has a
// process of its own, because a system call filter cannot be removed.
package systemd_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"github.com/elastic/go-seccomp-bpf/arch"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/prerequisite"
	"skerry/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// expandGroups replaces each of names that starts with "@" by the system calls of that group of systemd.
func expandGroups(t *testing.T, names []string) (calls []string) {
	memberPattern := regexp.MustCompile(`(?m)^ +[@\w-]+$`)
	for _, name := range names {
		name = strings.TrimSpace(name)
		if !strings.HasPrefix(name, "@") {
			calls = append(calls, name)
			continue
		}
		output, err := exec.Command("systemd-analyze", "syscall-filter", name).Output()
		prerequisite.RequireClient(t, "systemd-analyze", err)
		calls = append(calls, expandGroups(t, memberPattern.FindAllString(string(output), -1))...)
	}
	return calls
}

// listAllowedCalls evaluates the unit's SystemCallFilter for this architecture.
func listAllowedCalls(t *testing.T) (allowed []string) {
	unit, err := os.ReadFile("../../packaging/skerry.service")
	require.NoError(t, err)
	isAllowed := map[string]bool{}
	for _, match := range regexp.MustCompile(`(?m)^SystemCallFilter=(~?)(.*)$`).FindAllStringSubmatch(string(unit), -1) {
		for _, call := range expandGroups(t, strings.Fields(match[2])) {
			isAllowed[call] = match[1] == ""
		}
	}
	architecture, err := arch.GetInfo("")
	require.NoError(t, err)
	for call := range architecture.SyscallNames {
		if isAllowed[call] {
			allowed = append(allowed, call)
		}
	}
	return allowed
}

func TestClusterServesUnderTheSystemCallFilter(t *testing.T) {
	allowed := listAllowedCalls(t)
	if !seccomp.Supported() {
		prerequisite.SkipTest(t, "the kernel lacks seccomp")
	}
	c := cluster.Initialize(t, cluster.Options{ExtraConfig: fmt.Sprintf("audit: {directory: %q}\n", t.TempDir())})
	configuration, err := os.ReadFile(c.ConfigFile)
	require.NoError(t, err)
	// The two media use different system calls.
	require.NoError(t, os.WriteFile(c.ConfigFile, bytes.Replace(configuration, []byte("disks: ["), []byte("media: hdd, disks: ["), 2), 0o600))

	// The servers inherit the filter. It kills them where the unit returns EPERM, which they might ignore.
	require.NoError(t, seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Flag: seccomp.FilterFlagTSync, Policy: seccomp.Policy{
		DefaultAction: seccomp.ActionKillProcess,
		Syscalls:      []seccomp.SyscallGroup{{Action: seccomp.ActionAllow, Names: allowed}},
	}}))
	for _, phase := range []string{"load", "run"} {
		c.Start(c.ListServers()...)
		c.WaitUntilReady()
		output, err := c.RunCommand("bench", "get-once", "--config", c.ConfigFile, "--keys=20", "--size=1KiB-4MiB", "--clients=4",
			"--warm-up=0s", "--timeout=30s", "--phase", phase, "--json")
		require.NoError(t, err)
		require.NotRegexp(t, `"failed": ?[1-9]`, string(output))
		c.WaitForState("healthy", time.Minute)
		c.ReplaceDisk(0, 0)
		c.WaitForState("healthy", time.Minute)
		output, err = c.RunCommand("status", "--disks", "--config", c.ConfigFile)
		require.NoError(t, err)
		require.Regexp(t, `(?m)^server1 .* hdd `, string(output))
		c.Stop(c.ListServers()...)
	}
}
