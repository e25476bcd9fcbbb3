package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	"skerry/internal/kv/lock"
	"skerry/internal/storage/container"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

// lockData is Client.LockData for one data ID, and returns lock.ErrConflict if that is pinned.
func lockData(ctx context.Context, collector *Client, dataID extent.DataID) (release func(), err error) {
	isLocked, release, err := collector.LockData(ctx, 0, []extent.DataID{dataID})
	if err == nil && !isLocked[dataID] {
		release()
		return nil, lock.ErrConflict
	}
	return release, err
}

// removeUnlessPinned does what garbage collection does to the extents of an overwritten object.
func (c *testCluster) removeUnlessPinned(extents []extent.Extent) {
	release, err := lockData(c.Context(), c.clients[1], extent.GetDataID(extents[0].ID))
	if errors.Is(err, lock.ErrConflict) {
		return
	}
	require.NoError(c, err)
	defer release()
	for _, node := range c.Nodes {
		require.NoError(c, node.Store.RemoveExtents(extent.ListIDs(extents)...))
	}
}

func TestDownloadSurvivesCollectionIfItsGatewayPausesAtTheFirstByte(t *testing.T) {
	for _, partSizes := range [][]int{{1000, 1000}, {3 * testextent.UnitSize}, {2 * testextent.StripeSize}, {maxEagerSize + 1}} {
		t.Run(fmt.Sprint("partSizes=", partSizes), func(t *testing.T) {
			runCluster(t, 0, func(c *testCluster) {
				var extents []extent.Extent
				var expected, actual []byte
				dataID := extent.NewDataID()
				for index, size := range partSizes {
					data := testbytes.Generate(0, size)
					extents = append(extents, c.writePart(dataID, container.GroupLength+index, data)...)
					expected = append(expected, data...)
				}
				require.NoError(c, c.gateway.Read(c.Context(), 0, extents, 0, int64(len(expected)), streamFunc(func(b []byte) (int, error) {
					if actual == nil {
						c.Network.Pause(c.Nodes[0].Address)
						time.Sleep(4 * maxBufferingTime)
						c.removeUnlessPinned(extents)
						c.Network.Resume(c.Nodes[0].Address)
					} else if len(actual) <= testextent.UnitSize {
						time.Sleep(2 * maxBufferingTime) // A pin that is granted now protects nothing.
					}
					actual = append(actual, b...)
					return len(b), nil
				})))
				require.True(c, bytes.Equal(expected, actual))
			})
		})
	}
}

// readAcrossCollection pauses the gateway at the first byte of a download, and collects its extents meanwhile.
func (c *testCluster) readAcrossCollection(extents []extent.Extent) error {
	hasPaused := false
	return c.gateway.Read(c.Context(), 0, extents, 0, extent.SumSizes(extents), streamFunc(func(b []byte) (int, error) {
		if !hasPaused {
			hasPaused = true
			c.Network.Pause(c.Nodes[0].Address)
			time.Sleep(4 * maxBufferingTime)
			c.removeUnlessPinned(extents)
			c.Network.Resume(c.Nodes[0].Address)
		}
		return len(b), nil
	}))
}

func TestDownloadSurvivesCollectionIfItsFirstPinFails(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		extents := c.writeData(testbytes.Generate(0, maxEagerSize+1))
		// The collector pins every new extent while it checks the references.
		release, err := lockData(c.Context(), c.clients[1], extent.GetDataID(extents[0].ID))
		require.NoError(c, err)
		time.AfterFunc(pinDelay/2, release)
		require.NoError(c, c.readAcrossCollection(extents))
	})
}

func TestDownloadSurvivesCollectionIfItsFirstPinLosesItsConnections(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		extents := c.writeData(testbytes.Generate(0, maxEagerSize+1))
		c.Network.Pause(c.Nodes[0].Address)
		time.AfterFunc(pinDelay/10, func() {
			for _, node := range c.Nodes[1:] {
				c.Network.ResetConnections(c.Nodes[0].Address, node.Address)
			}
			c.Network.Resume(c.Nodes[0].Address)
		})
		require.NoError(c, c.readAcrossCollection(extents))
	})
}

func TestDownloadWithoutAPinFailsBeforeItsFirstByte(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, maxEagerSize+1)
		extents := c.writeData(data)
		c.Network.Pause(c.Nodes[0].Address)
		defer c.Network.ClearFaults()
		_, err := c.gateway.ProtectDownload(c.Context(), 0, extents, 0, int64(len(data)))
		require.ErrorIs(c, err, extent.ErrUnavailable)
	})
}

func TestProtectDownloadPinsEachDataIDOfItsRange(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		var extents []extent.Extent
		for range 3 {
			extents = append(extents, extent.Extent{ID: extent.NewExtentID(extent.NewDataID()), Size: 100})
		}
		release, err := c.gateway.ProtectDownload(c.Context(), 0, extents, 100, 101)
		require.NoError(c, err)
		defer release()
		for index, e := range extents {
			_, err := lockData(c.Context(), c.clients[1], extent.GetDataID(e.ID))
			require.Equal(c, index > 0, errors.Is(err, lock.ErrConflict), "index=%d, err=%v", index, err)
		}
	})
}
