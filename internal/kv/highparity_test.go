package kv_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// Of 6 disks with parity 2, a recovery by 4 chooses a write that only 2 have accepted.
func TestHighParitySetEnablesVersioningOnlyIfNoRecoveryCanChooseAnOutdatedWrite(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 6, DisksPerServer: 1, ParityCount: 2})
		c.Network.SetDefaultLink(memnet.Link{Delay: time.Millisecond})
		node := c.Nodes[0]
		require.NoError(t, node.Buckets.CreateBucket(t.Context(), moveBucket))
		_, err := node.Objects.PutObject(t.Context(), object.PutRequest{Bucket: moveBucket, Key: "key", Body: object.Body{Reader: strings.NewReader("")}})
		require.NoError(t, err)

		c.Network.Pause(c.Address(4))
		c.Network.Pause(c.Address(5))
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, node.Buckets.SetVersioning(t.Context(), moveBucket, protocol.VersioningEnabled), record.ErrUnavailable)
		_, err = node.Objects.PutObject(t.Context(), object.PutRequest{Bucket: moveBucket, Key: "other", Body: object.Body{Reader: strings.NewReader("")}})
		require.NoError(t, err, "the failed change stops no write")

		c.Network.Resume(c.Address(4))
		time.Sleep(10 * time.Second)
		require.NoError(t, node.Buckets.SetVersioning(t.Context(), moveBucket, protocol.VersioningEnabled))
		for _, peer := range c.Nodes[:5] {
			require.Equal(t, protocol.VersioningEnabled, peer.Replicas.GetVersioning(node.Objects.LocateObject(moveBucket, "key")).Mode)
		}
	})
}
