package faults

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/health"
	"skerry/test/cluster"
	"skerry/test/history"
	"skerry/test/history/versions"
)

// waitForMover returns a server that runs a move, or server 0 if all moves have ended.
func (f *fixture) waitForMover() (server int) {
	f.Helper()
	f.WaitUntil(recoveryTimeout, func() error {
		status, err := f.admin.GetStatus(f.Context())
		if err != nil {
			return err
		}
		server = slices.IndexFunc(status.Servers, func(s health.ServerStatus) bool { return len(s.Moves) > 0 })
		if server < 0 && !status.Layout.Settled {
			return errors.New("no server runs a move")
		}
		return nil
	})
	return max(server, 0)
}

func TestClusterGrowsAndRetiresItsFirstServersUnderFaults(t *testing.T) {
	testResizingUnderFaults(t, false)
}

func TestVersionsMoveToAddedServersUnderFaults(t *testing.T) { testResizingUnderFaults(t, true) }

func testResizingUnderFaults(t *testing.T, usesVersions bool) {
	const pauseTime = 1500 * time.Millisecond // outlasts a lease, so that a second mover starts
	f := startFixture(t, cluster.Options{ServerCount: 4, DisksPerServer: 1, ExtraConfig: "heal: {garbage_grace: 1s}\n"}, recoveryTimeout)
	initial := f.ListServers()
	added := f.AddServers(4, 1)
	f.recorder.Close()
	f.recorder = history.NewRecorder(history.Options{Endpoints: f.Endpoints, AccessKey: f.AccessKey, SecretKey: f.SecretKey, Bucket: bucket})
	keys := formatKeys("cold/", 64)
	for index, key := range keys {
		f.putObject(0, key, []int{inlineSize, inlineSize, inlineSize, extentSize}[index%4])
	}
	if usesVersions {
		require.NoError(t, f.recorder.SetVersioning(newRecoveryContext(t), versions.Enabled))
		for _, key := range keys {
			f.putObject(0, key, inlineSize)
		}
	}

	moveUnderFaults := func(seed uint64, startMoves func()) {
		stopWorkload := f.startWorkload(history.Workload{Seed: seed, ClientCount: 8, KeyCount: 64, Rate: 100, UsesVersions: usesVersions})
		startMoves()
		mover := f.waitForMover()
		f.pauseAndWait(mover)
		time.Sleep(pauseTime)
		f.Resume(mover)
		f.waitForMover()
		f.Restart(f.ListServers()...)
		f.waitUntilSlotsHaveMoved()
		stopWorkload()
		f.WaitUntilSettled(recoveryTimeout)
		f.waitUntilHealthy()
	}
	readEverything := func() {
		f.readBack()
		f.WaitUntil(recoveryTimeout, func() error { return f.recorder.List(added[1], "cold/", keys) })
		if usesVersions {
			f.readBack() // The history must end with a listing of versions.
		}
	}

	moveUnderFaults(1, func() { f.Start(added...) })
	f.Kill(initial[0], added[0])
	readEverything()
	f.Start(initial[0], added[0])
	f.waitUntilHealthy()

	moveUnderFaults(2, func() { f.RemoveServers(initial...) })
	for _, key := range keys {
		f.WaitUntil(recoveryTimeout, func() error { return f.checkShards(key) })
		require.Equal(t, 1, f.locateObject(key).Set)
	}
	f.Kill(append(initial, added[0])...)
	readEverything()
}

func (f *fixture) waitUntilSlotsHaveMoved() {
	f.Helper()
	f.WaitUntil(2*recoveryTimeout, func() error {
		status, err := f.admin.GetStatus(f.Context())
		if err == nil && status.Layout.RemainingSlots > 0 {
			return fmt.Errorf("slots remain to be moved: %+v", status.Layout)
		}
		return err
	})
}
