package kv_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/kv/sendtime"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
)

// beginUpload reads the start of a body for 5 s. finish reads remainingBytes at once, and writes key.
func beginUpload(t *testing.T, gateway *server.Node, key record.Key) (finish func(remainingBytes int) error) {
	const readBytes, readInterval = 1 << 20, 500 * time.Millisecond
	stalls := gateway.Transport.Clock().Stalls()
	arrival := stalls.BeginArrival(stalls.Now())
	request := sendtime.NewRequest(arrival, sendtime.Signature{})
	write := gateway.Records.BeginWrite(sendtime.WithRequest(t.Context(), request), client.WriteRules{Key: key})
	for range 10 {
		time.Sleep(readInterval)
		request.RecordBodyWait(readInterval, readBytes)
	}
	return func(remainingBytes int) error {
		for ; remainingBytes > 0; remainingBytes -= readBytes {
			request.RecordBodyWait(0, readBytes)
		}
		arrival.Complete(0)
		_, err := write.Write(t.Context(), key, record.Write{ETag: "upload", Data: []byte("upload")})
		return err
	}
}

func TestTimeInWhichAGatewayDoesNotReadAgesABufferedBody(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		for remainingBytes, expected := range map[int]error{sendtime.MaxBufferedBytes: record.ErrTooLate, 2 * sendtime.MaxBufferedBytes: nil} {
			finish := beginUpload(t, c.Nodes[0], key)
			time.Sleep(record.ReorderingLimit + time.Second)
			writeText(t, c.Nodes[1].Records, key, "newer")
			require.ErrorIs(t, finish(remainingBytes), expected, "remainingBytes=%d", remainingBytes)
		}
	})
}

func TestBodyThatWaitedThroughALongStallDoesNotApply(t *testing.T) {
	for remainingBytes, expected := range map[int]error{1: record.ErrTooLate, 2 * sendtime.MaxBufferedBytes: nil} {
		runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
			finish := beginUpload(t, c.Nodes[0], record.Key{Name: "Key"})
			stalls := c.Nodes[0].Transport.Clock().Stalls()
			stalls.AdvanceTo(stalls.Now() + 20*time.Second)
			require.ErrorIs(t, finish(remainingBytes), expected, "remainingBytes=%d", remainingBytes)
		})
	}
}
