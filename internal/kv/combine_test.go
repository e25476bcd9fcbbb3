package kv_test

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/kv"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/testutil/testnode"
)

// startOverwrites starts writes of the texts 0 to writeCount-1 in order, faster than any of them can finish.
func startOverwrites(t *testing.T, writers *sync.WaitGroup, records *kv.Store, key record.Key, writeCount int) {
	for index := range writeCount {
		writers.Go(func() {
			_, err := records.Write(t.Context(), key, record.Write{Data: []byte(strconv.Itoa(index))})
			assert.NoError(t, err)
		})
		time.Sleep(time.Microsecond)
	}
}

func TestGatewayCombinesTheRequestsOfAHotKey(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		const requestCount = 1000
		key := record.Key{Name: "Key"}
		holder := c.Nodes[0].Records.FindHolder(key)
		records := c.Nodes[(holder+1)%4].Records
		initialBytes := countReceivedBytes(c, holder)
		var requests sync.WaitGroup
		startOverwrites(t, &requests, records, key, requestCount)
		requests.Wait()
		for range requestCount {
			requests.Go(func() {
				value, err := records.Get(t.Context(), key, true)
				assert.NoError(t, err)
				assert.Equal(t, strconv.Itoa(requestCount-1), string(value.Data))
			})
		}
		requests.Wait()
		require.Less(t, countReceivedBytes(c, holder)-initialBytes, uint64(10*requestCount))
	})
}

func TestLateWriteIsNotCombinedWithNewerOnes(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key, records := record.Key{Name: "Key"}, c.Nodes[0].Records
		late := records.BeginWrite(t.Context(), client.WriteRules{Key: key})
		time.Sleep(record.ReorderingLimit)
		var writers sync.WaitGroup
		startWrite := func(write func(context.Context, record.Key, record.Write) (time.Time, error), text string, expected error) {
			writers.Go(func() {
				_, err := write(t.Context(), key, record.Write{Data: []byte(text)})
				assert.ErrorIs(t, err, expected)
			})
			time.Sleep(time.Microsecond)
		}

		startOverwrites(t, &writers, records, key, 4)
		startWrite(records.Write, "waits before", nil)
		startWrite(late.Write, "late", record.ErrTooLate)
		writers.Wait()
		requireText(t, c, key, "waits before")

		startOverwrites(t, &writers, records, key, 4)
		startWrite(late.Write, "late", record.ErrTooLate)
		startWrite(records.Write, "waits after", nil)
		writers.Wait()
		requireText(t, c, key, "waits after")
	})
}
