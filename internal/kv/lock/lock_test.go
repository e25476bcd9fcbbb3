package lock_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/lock"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func requestLock(table *lock.Table, position int, startTime, token uint64) chan error {
	results := make(chan error, 1)
	table.Acquire("key", lock.Request{Priority: lock.Priority{StartTime: startTime, Position: position}, Token: token}, func(err error) { results <- err })
	return results
}

func runTable(t *testing.T, test func(t *testing.T, table *lock.Table, revocations chan diskset.Mask)) {
	t.Helper()
	virtualtime.Test(t, func(t *testing.T) {
		node, revocations := testnode.Start(t, testnode.Options{ServerCount: 4}).Nodes[0], make(chan diskset.Mask, 100)
		table := node.Locks.NewTable(node.Replicas.Sets().Get(0), 10, func(holders diskset.Mask, _ string, _ lock.Priority) { revocations <- holders })
		defer table.Close()
		test(t, table, revocations)
	})
}

func TestTokenFencesWritesEvenAfterRelease(t *testing.T) {
	runTable(t, func(t *testing.T, table *lock.Table, _ chan diskset.Mask) {
		acceptWrite := func(token uint64) error {
			return table.AcceptWrite("key", 1, revisioned.Revision{Token: token}, func() error { return nil })
		}
		require.ErrorIs(t, <-requestLock(table, 1, 0, 10), errcode.Fenced)
		require.NoError(t, <-requestLock(table, 1, 0, 20))
		require.ErrorIs(t, acceptWrite(18), errcode.Fenced)
		require.NoError(t, acceptWrite(20))
		table.Release("key", 1)
		require.ErrorIs(t, acceptWrite(18), errcode.Fenced)
		require.ErrorIs(t, <-requestLock(table, 2, 0, 20), errcode.Fenced)
	})
}

func TestOldestWaiterWinsAndRevocationTimesOut(t *testing.T) {
	runTable(t, func(t *testing.T, table *lock.Table, revocations chan diskset.Mask) {
		require.NoError(t, <-requestLock(table, 0, 1, 0))
		require.NoError(t, <-requestLock(table, 1, 1, 0))
		younger, older := requestLock(table, 2, 9, 40), requestLock(table, 3, 5, 30)
		require.Equal(t, diskset.MaskOf(0)|diskset.MaskOf(1), <-revocations)
		table.Release("key", 0)
		require.Empty(t, older)
		table.Release("key", 1)
		require.NoError(t, <-older)
		require.Empty(t, younger)
		require.NoError(t, <-younger)
	})
}

func TestOnlyReadPinOutlivesItsLease(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		_, err := c.Nodes[0].Locks.Pin(t.Context(), 0, "data", lock.Read)
		require.NoError(t, err)
		_, err = c.Nodes[0].Locks.Pin(t.Context(), 0, "collected", lock.Write)
		require.NoError(t, err)
		for server := 1; server < 4; server++ {
			c.Restart(server)
			time.Sleep(2 * time.Second)
		}
		c.Network.Pause(c.Address(0))
		_, err = c.Nodes[1].Locks.Pin(t.Context(), 0, "data", lock.Write)
		require.ErrorIs(t, err, lock.ErrConflict, "restarted lock servers must have the pin again")

		time.Sleep(1500 * time.Millisecond)
		_, err = c.Nodes[1].Locks.Pin(t.Context(), 0, "collected", lock.Write)
		require.NoError(t, err)
		_, err = c.Nodes[1].Locks.Pin(t.Context(), 0, "data", lock.Write)
		require.ErrorIs(t, err, lock.ErrConflict, "a paused gateway must keep the data of its downloads")

		time.Sleep(lock.ReadPinRetention)
		_, err = c.Nodes[1].Locks.Pin(t.Context(), 0, "data", lock.Write)
		require.NoError(t, err)
		c.Network.Resume(c.Address(0))
		time.Sleep(time.Second)
		require.Greater(t, c.Nodes[0].Locks.Stats().LossCount, uint64(3))
	})
}

func TestReadPinOfPausedHolderSurvivesARollingRestart(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		_, err := c.Nodes[0].Locks.Pin(t.Context(), 0, "data", lock.Read)
		require.NoError(t, err)
		c.Network.Pause(c.Address(0))
		defer c.Network.ClearFaults()
		for server := 1; server < 4; server++ {
			time.Sleep(2 * time.Second)
			c.Restart(server)
		}
		time.Sleep(time.Minute)
		_, err = c.Nodes[1].Locks.Pin(t.Context(), 0, "data", lock.Write)
		require.ErrorIs(t, err, lock.ErrConflict)

		time.Sleep(lock.ReadPinRetention - time.Minute)
		_, err = c.Nodes[1].Locks.Pin(t.Context(), 0, "data", lock.Write)
		require.NoError(t, err, "a restart must not extend the retention")
	})
}

func TestWritePinsOfSeveralNamesOmitThoseInUse(t *testing.T) {
	for version, expectedRoundCount := range map[format.Version]int{format.Version4: 100, format.Version5: 1} {
		virtualtime.Test(t, func(t *testing.T) {
			const delay = 5 * time.Millisecond
			c := testnode.Start(t, testnode.Options{ServerCount: 4, FormatVersion: version})
			c.Network.SetDefaultLink(memnet.Link{Delay: delay})
			var names []string
			var expected []bool
			for index := range 100 {
				names = append(names, fmt.Sprint("data", index))
				expected = append(expected, index%7 != 3)
				if !expected[index] {
					_, err := c.Nodes[0].Locks.Pin(t.Context(), 0, names[index], lock.Read)
					require.NoError(t, err)
				}
			}
			startTime := time.Now()
			isGranted, release, err := c.Nodes[1].Locks.PinForWriting(t.Context(), 0, names)
			require.NoError(t, err)
			require.Equal(t, expected, isGranted)
			require.Less(t, time.Since(startTime), time.Duration(expectedRoundCount)*4*delay)

			isGranted, releaseRefused, err := c.Nodes[2].Locks.PinForWriting(t.Context(), 0, names)
			require.NoError(t, err)
			require.NotContains(t, isGranted, true)
			releaseRefused()
			release()
			time.Sleep(time.Second)
			isGranted, _, err = c.Nodes[3].Locks.PinForWriting(t.Context(), 0, names)
			require.NoError(t, err)
			require.Equal(t, expected, isGranted)
		})
	}
}
