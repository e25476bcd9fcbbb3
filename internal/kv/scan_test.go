package kv_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/s3error"
	"skerry/internal/server"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// scanRoundTrip is far above the delays with which the transport combines writes.
const scanRoundTrip = 20 * time.Millisecond

// runWithManySets runs test on 4 servers with 8 sets.
func runWithManySets(t *testing.T, test func(*testing.T, *testnode.Cluster)) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 8})
		c.Network.SetDefaultLink(memnet.Link{Delay: time.Millisecond, Jitter: time.Millisecond})
		test(t, c)
	})
}

func countRoundTrips(c *testnode.Cluster, run func()) int {
	time.Sleep(time.Second) // Marks arrive.
	c.Network.SetDefaultLink(memnet.Link{Delay: scanRoundTrip / 2})
	start := time.Now()
	run()
	return int(time.Since(start) / scanRoundTrip)
}

func TestScanRoundTrips(t *testing.T) {
	runWithManySets(t, func(t *testing.T, c *testnode.Cluster) {
		for index := range 800 {
			writeText(t, c.Nodes[0].Records, record.Key{Set: index % 8, Name: fmt.Sprintf("K%03d/%d", index/8, index%8)}, "")
		}
		scan := func(delimiter string, limit int) (roundTripCount int) {
			return countRoundTrips(c, func() {
				entries, _, err := c.Nodes[0].Records.Scan(t.Context(), record.ScanRequest{Prefix: "K", Delimiter: delimiter, Limit: limit})
				require.NoError(t, err)
				require.Len(t, entries, limit)
			})
		}
		require.Equal(t, 1, scan("", 1))
		require.Equal(t, 1, scan("", 100))
		require.Equal(t, 2, scan("/", 99), "every common prefix is in every set")
		c.Network.SetLink(c.Address(1), c.Address(0), memnet.Link{Delay: 2 * scanRoundTrip})
		require.Equal(t, 1, scan("", 100), "one server is late")
	})
}

func TestEmptyListingProvesItsBucketInOneRoundTrip(t *testing.T) {
	runWithManySets(t, func(t *testing.T, c *testnode.Cluster) {
		list := func() error {
			_, err := c.Nodes[0].Objects.ListObjects(t.Context(), object.ListRequest{Bucket: "bucket", Prefix: "absent/", Limit: 1})
			return err
		}
		require.ErrorIs(t, list(), s3error.ErrNoSuchBucket)
		require.NoError(t, c.Nodes[1].Buckets.CreateBucket(t.Context(), "bucket"))
		require.Equal(t, 1, countRoundTrips(c, func() { require.NoError(t, list()) }))

		// The disks of server 0 keep their scopes open.
		c.Network.Pause(c.Address(0))
		time.Sleep(10 * time.Second)
		require.NoError(t, c.Nodes[1].Buckets.DeleteBucket(t.Context(), "bucket"))
		c.Network.Resume(c.Address(0))
		require.ErrorIs(t, list(), s3error.ErrNoSuchBucket)
	})
}

// The hung disk withholds the replies of all disks of its server.
func TestHungDiskDelaysOnlyTheFirstScan(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var faults *faultfs.FS
		c := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 4, Configure: func(node *server.NodeOptions) {
			node.Config = new(*node.Config)
			node.Config.Memory.IndexCache = 1
			node.Store.CheckpointInterval = time.Second
			if node.Self == 1 {
				faults = faultfs.New(node.Store.FS)
				node.Store.FS = faults
			}
		}})
		for index := range 400 {
			_, err := c.Nodes[0].Records.Write(t.Context(), record.Key{Set: index % 4, Name: fmt.Sprint("K", index)}, record.Write{Meta: make([]byte, 2000)})
			require.NoError(t, err)
		}
		time.Sleep(5 * time.Second)
		defer faults.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: testnode.DiskPath(2), Hang: true})()
		scan := func() {
			entries, _, err := c.Nodes[0].Records.Scan(t.Context(), record.ScanRequest{Prefix: "K2", Limit: 1})
			require.NoError(t, err)
			require.Len(t, entries, 1)
		}
		start := time.Now()
		scan()
		require.Greater(t, time.Since(start), 5*time.Millisecond, "the scan did not meet the hung disk")
		require.Less(t, time.Since(start), 100*time.Millisecond)
		start = time.Now()
		scan()
		require.Less(t, time.Since(start), 5*time.Millisecond)
	})
}

// The gateway's own disks vote, but lack the latest writes.
func TestScanOfManySetsWithLaggingDisksMatchesModel(t *testing.T) {
	runWithManySets(t, func(t *testing.T, c *testnode.Cluster) {
		random := rand.New(rand.NewPCG(3, 4))
		isLive := map[string]bool{}
		for range 10 {
			c.Network.Pause(c.Address(0))
			time.Sleep(10 * time.Second)
			writeRandomKeys(t, c.Nodes[1].Records, random, isLive, 8, 100)
			c.Network.Resume(c.Address(0))
			for range 20 {
				requireRandomScan(t, c.Nodes[0].Records, random, isLive)
			}
		}
	})
}

func TestScanMatchesModel(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		random := rand.New(rand.NewPCG(1, 2))
		isLive := map[string]bool{}
		writeRandomKeys(t, c.Nodes[0].Records, random, isLive, 2, 400)
		for range 100 {
			requireRandomScan(t, c.Nodes[0].Records, random, isLive)
		}
	})
}

func writeRandomKeys(t *testing.T, records *kv.Store, random *rand.Rand, isLive map[string]bool, setCount, writeCount int) {
	for range writeCount {
		number := random.IntN(150)
		name := fmt.Sprintf("K%d%c%d", number%25, "/-"[number%7/6], number)
		isLive[name] = random.IntN(2) == 0
		_, err := records.Write(t.Context(), record.Key{Set: number % setCount, Name: name}, record.Write{Delete: !isLive[name], Meta: []byte(name)})
		require.NoError(t, err)
	}
}

func requireRandomScan(t *testing.T, records *kv.Store, random *rand.Rand, isLive map[string]bool) {
	request := record.ScanRequest{Prefix: "K", StartAt: fmt.Sprint("K", random.IntN(25)), Delimiter: "/"[:random.IntN(2)], Limit: 1 + random.IntN(60)}
	var expected []string
	for name := range isLive {
		if isLive[name] && name >= request.StartAt {
			if index := strings.Index(name, "/"); index >= 0 && request.Delimiter != "" {
				name = name[:index+1]
			}
			expected = append(expected, name)
		}
	}
	slices.Sort(expected)
	expected = slices.Compact(expected)
	entries, truncated, err := records.Scan(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, len(expected) > request.Limit, truncated)
	require.Len(t, entries, min(len(expected), request.Limit))
	for index, entry := range entries {
		require.Equal(t, expected[index], entry.Key.Name)
		require.True(t, entry.IsPrefix || bytes.Equal(entry.Value.Meta, []byte(entry.Key.Name)))
	}
}
