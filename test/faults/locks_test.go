package faults

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"skerry/internal/cluster/topology"
	"skerry/test/cluster"
)

var (
	lockServerCount    = flag.Int("locks.servers", 4, "servers in TestLocksSurviveSaturatedLinks")
	lockDiskCount      = flag.Int("locks.disks", 1, "disks of each server")
	lockCount          = flag.Int("locks.count", 4000, "held key locks")
	saturationDuration = flag.Duration("locks.duration", 3*time.Second, "length of the saturation")
	streamCount        = flag.Int("locks.streams", 1, "streams of 64 MB messages from each server")
	maxRefresh         = flag.Duration("locks.max-refresh", 0, "limit on the p99.9 of the refresh round trip; 0 is none")
)

func TestLocksSurviveSaturatedLinks(t *testing.T) {
	c := cluster.Initialize(t, cluster.Options{ServerCount: *lockServerCount, DisksPerServer: *lockDiskCount})
	binary := filepath.Join(t.TempDir(), "holdlocks")
	output, err := exec.Command("go", "build", "-o", binary, "skerry/test/faults/cmd/holdlocks").CombinedOutput()
	require.NoError(t, err, "%s", output)

	group, ctx := errgroup.WithContext(t.Context())
	for server := range *lockServerCount {
		group.Go(func() error {
			command := exec.CommandContext(ctx, binary, "--config", c.ConfigFile, "--name", topology.FormatServerName(server),
				"--locks", fmt.Sprint(*lockCount), "--streams", fmt.Sprint(*streamCount), "--idle-duration", "2s",
				"--duration", saturationDuration.String(), "--max-refresh", maxRefresh.String())
			command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			output, err := command.CombinedOutput()
			if err != nil {
				return fmt.Errorf("server=%d: %w\n%s", server, err, output)
			}
			if server == 0 {
				t.Logf("totals of all servers:\n%s", output)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}
