package healing

import (
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/object"
	"skerry/internal/server"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

func (f *fixture) countDiskReads() (readCount uint64) {
	for index := range f.cluster.Nodes {
		readCount += f.getStore(index).Stats().Reads
	}
	return readCount
}

// A range costs one read, or seven if it is decoded. The disks could serve 1.6 for each request.
func TestLateReadsDoNotSustainAnOverload(t *testing.T) {
	runSimulation(t, testnode.Options{Configure: testnode.UseHardDiskMedia}, func(f *fixture) {
		const objectCount = 16
		const seekTime, requestInterval = 20 * time.Millisecond, 4 * time.Millisecond
		f.putEqualObjects(objectCount, fileExtentSize)
		for index := range objectCount {
			f.removeSpareParity(fmt.Sprint(index))
		}
		for _, fs := range f.faults {
			fs.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: "extents", Delay: seekTime})
		}
		random := rand.New(rand.NewPCG(1, 2))
		var requests sync.WaitGroup
		defer requests.Wait()
		sendRequests := func(requestCount int, interval time.Duration) {
			for range requestCount {
				offset := random.Int64N(fileExtentSize)
				request := object.GetRequest{Bucket: bucket, Key: fmt.Sprint(random.IntN(objectCount)), Range: &object.Range{First: offset, Last: offset}}
				gateway := f.cluster.Nodes[random.IntN(len(f.cluster.Nodes))].Objects
				requests.Go(func() {
					found, err := gateway.GetObject(f.Context(), request)
					if assert.NoError(f, err) {
						assert.NoError(f, found.WriteBody(f.Context(), io.Discard))
					}
				})
				time.Sleep(interval)
			}
		}
		const requestCount = 1000
		sendRequests(requestCount, requestInterval)
		startCount := f.countDiskReads()
		sendRequests(requestCount, requestInterval/4)
		assert.True(f, f.cluster.Nodes[0].Replicas.Sets().Get(0).IsOverloaded())
		sendRequests(4*requestCount, requestInterval)
		readsPerRequest := float64(f.countDiskReads()-startCount) / (5 * requestCount)
		f.Logf("readsPerRequest=%.3f", readsPerRequest)
		assert.Less(f, readsPerRequest, 1.05)
	})
}

func TestLateIndexReadDoesNotMakeLaterReadsDecode(t *testing.T) {
	disableCaches := func(options *server.NodeOptions) {
		options.Config.Memory.IndexCache = 1
		options.Config.Memory.ObjectCache = 1
	}
	runSimulation(t, testnode.Options{Configure: disableCaches}, func(f *fixture) {
		for index := 0; len(f.expected) < 4; index++ {
			key := fmt.Sprint(index)
			if f.cluster.Nodes[damagedServer].Replicas.KeepsBody(f.getGateway().LocateObject(bucket, key)) {
				f.putObject(key, inlineSize)
			}
		}
		time.Sleep(time.Minute) // A checkpoint moves the keys into the index.
		clearFault := f.faults[damagedServer].Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: ".sst", Delay: 30 * time.Millisecond})
		for key := range f.expected {
			_, err := f.getGateway().HeadObject(f.Context(), object.GetRequest{Bucket: bucket, Key: key})
			require.NoError(f, err)
		}
		clearFault()
		time.Sleep(time.Second)
		startCount := f.countSourceReads()
		f.requireExpectedObjects()
		require.Equal(f, startCount, f.countSourceReads())
	})
}
