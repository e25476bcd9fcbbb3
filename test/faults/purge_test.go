package faults

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

// Empty disks have seen no purge. They must count each other's replies nevertheless.
func TestSetRecoversWithEmptyDisksAfterPurge(t *testing.T) {
	for _, test := range []struct{ serverCount, parityCount, replacedCount, stoppedCount int }{
		{serverCount: 16, parityCount: 4, replacedCount: 2, stoppedCount: 4},
		{serverCount: 12, parityCount: 4, replacedCount: 4},
		{serverCount: 8, parityCount: 3, replacedCount: 3},
	} {
		t.Run(fmt.Sprintf("n=%d", test.serverCount), func(t *testing.T) {
			options := cluster.Options{ServerCount: test.serverCount, ParityCount: test.parityCount, ExtraConfig: "heal: {tombstone_age: 1s}\n"}
			f := startFixture(t, options, recoveryTimeout)
			f.putObject(0, "inline", inlineSize)
			f.putObject(0, "extent", extentSize)
			f.purgeTombstone()
			stopped := f.ListServers()[test.serverCount-test.stoppedCount:]
			f.restartWithEmptyDisks(f.ListServers()[:test.replacedCount], stopped)
			// The extent has too few shards while more than parityCount disks are empty or stopped.
			for _, key := range []string{"inline", "purged"} {
				f.WaitUntil(recoveryTimeout, func() error { return f.recorder.Get(0, key).Err })
			}
			f.putObject(0, "new", inlineSize)
			f.Start(stopped...)
			f.waitUntilHealthy()
			f.readBack()
			require.NoError(t, f.checkShards("inline"))
			require.NoError(t, f.checkShards("extent"))
		})
	}
}

// purgeTombstone deletes a key, and waits until a purge has completed.
func (f *fixture) purgeTombstone() {
	f.Helper()
	initialCount := f.countPurgedTombstones()
	f.putObject(0, "purged", inlineSize)
	f.WaitUntil(recoveryTimeout, func() error {
		if f.recorder.HasVersions() {
			return f.recorder.RemoveAllVersions(0, "purged")
		}
		return f.recorder.Delete(0, "purged", 0).Err
	})
	f.WaitUntil(recoveryTimeout, func() error {
		if f.countPurgedTombstones() <= initialCount {
			return errors.New("no tombstone was purged")
		}
		return nil
	})
}

func (f *fixture) countPurgedTombstones() (purgedCount uint64) {
	f.Helper()
	status, err := f.admin.GetStatus(f.Context())
	require.NoError(f, err)
	for member := range status.AllDisks() {
		purgedCount += member.Heal.Space.PurgedTombstones
	}
	return purgedCount
}

// restartWithEmptyDisks kills all servers, replaces the disks of replaced, and starts all except stopped.
func (f *fixture) restartWithEmptyDisks(replaced, stopped []int) {
	f.Helper()
	f.Kill(f.ListServers()...)
	f.visitDisks(replaced, f.WipeDisk)
	f.Start(f.listServersExcept(stopped...)...)
	for _, server := range replaced {
		f.WaitUntil(recoveryTimeout, func() error {
			_, err := f.HTTPClient.Head(f.Endpoints[server] + "/-/health/live")
			return err
		})
	}
	f.visitDisks(replaced, f.ReplaceDisk)
}

func (f *fixture) visitDisks(servers []int, visit func(server, disk int)) {
	for _, server := range servers {
		for disk := range len(f.config.Topology.Servers[0].Disks) {
			visit(server, disk)
		}
	}
}
