package quota_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/format"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/quota"
	"skerry/internal/object"
	"skerry/internal/server"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/knownbug"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

const uploadBytes = 2 * object.MaxInlineBytes

// startUpload begins a PUT of uploadBytes. finish sends its body, and returns its result.
func (f fixture) startUpload(gateway int, key string) (finish func() error) {
	body, client := io.Pipe()
	result := make(chan error, 1)
	go func() { result <- f.putBody(gateway, key, object.Body{Reader: body, Size: uploadBytes}) }()
	time.Sleep(time.Second)
	return func() error {
		_, err := client.Write(make([]byte, uploadBytes))
		require.NoError(f.t, errors.Join(err, client.Close()))
		return <-result
	}
}

func (f fixture) measureBytes(gateway int) int64 {
	usage, err := f.Nodes[gateway].Admin.MeasureUsage(f.t.Context(), nil, true)
	require.NoError(f.t, err)
	return usage[bucket].ObjectBytes
}

func TestSmallWritesLeaveTheSpaceOfARunningUpload(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		f.setQuota(uploadBytes)
		finish := f.startUpload(0, "large")
		time.Sleep(10 * time.Second)
		for gateway := range serverCount {
			assert.ErrorIs(t, f.putObject(gateway, "small", 100), quota.ErrExceeded, "gateway=%d", gateway)
		}
		assert.NoError(t, finish())
	})
}

func TestUploadThatPrecedesAQuotaIsAdmittedAtItsEnd(t *testing.T) {
	for otherSize, expected := range map[int]error{uploadBytes / 8: nil, uploadBytes: quota.ErrExceeded} {
		virtualtime.Test(t, func(t *testing.T) {
			f := fixture{Cluster: testnode.Start(t, testnode.Options{ServerCount: serverCount}), t: t}
			require.NoError(t, f.Nodes[0].Buckets.CreateBucket(t.Context(), bucket))
			finish := f.startUpload(0, "first")
			f.setQuota(uploadBytes + uploadBytes/4)
			assert.NoError(t, f.putObject(1, "second", otherSize))
			assert.ErrorIs(t, finish(), expected)
		})
	}
}

func TestUploadThatItsCoordinatorCannotReachFailsOnlyIfItsSpaceIsTaken(t *testing.T) {
	for otherSize, expected := range map[int]error{uploadBytes / 8: nil, uploadBytes: quota.ErrExceeded} {
		runQuotaTest(t, func(t *testing.T, f fixture) {
			f.setQuota(uploadBytes + uploadBytes/4)
			coordinator := f.Nodes[0].Quotas.SelectCoordinator(bucket)
			gateway := (coordinator + 1) % serverCount
			f.Network.SetBlackhole(f.Address(gateway), f.Address(coordinator), true)
			f.Network.SetBlackhole(f.Address(coordinator), f.Address(gateway), true)
			defer f.Network.ClearFaults()
			time.Sleep(10 * time.Second)
			finish := f.startUpload(gateway, "first")
			time.Sleep(20 * time.Second)
			assert.NoError(t, f.putObject(coordinator, "second", otherSize))
			assert.ErrorIs(t, finish(), expected)
		})
	}
}

func TestUsageIncludesTheWritesThatAFullDiskMissed(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		f := fixture{t: t, Cluster: testnode.Start(t, testnode.Options{ServerCount: serverCount, Configure: func(node *server.NodeOptions) {
			if node.Self == 0 {
				node.Store.FS = faultfs.NewFillable(node.Store.FS, &isFull)
			}
		}})}
		require.NoError(t, f.Nodes[1].Buckets.CreateBucket(t.Context(), bucket))
		isFull.Store(true)
		time.Sleep(3 * time.Second)
		for index := range 20 {
			require.NoError(t, f.putObject(1, fmt.Sprint(index), 1000))
		}
		time.Sleep(time.Second)
		assert.EqualValues(t, 20_000, f.measureBytes(1))
	})
}

func TestUsageIncludesTheWritesThatAResumedServerMissed(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		f.Network.Pause(f.Address(0))
		time.Sleep(10 * time.Second)
		for index := range 20 {
			require.NoError(t, f.putObject(1, fmt.Sprint(index), 1000))
		}
		f.Network.ClearFaults()
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			require.EqualValues(t, 20_000, f.measureBytes(1))
		}
	})
}

func TestQuotaHoldsWhileAGatewayCannotReachTheMeasuredDisk(t *testing.T) {
	const measuredServer, gateway, size = 0, 1, 1000
	runQuotaTest(t, func(t *testing.T, f fixture) {
		// The cut link must not cause a second coordinator.
		otherBucket := "other"
		for f.Nodes[0].Quotas.SelectCoordinator(otherBucket) == measuredServer {
			otherBucket += "x"
		}
		require.NoError(t, f.Nodes[0].Buckets.CreateBucket(t.Context(), otherBucket))
		_, err := f.Nodes[0].Admin.SetQuota(t.Context(), admin.QuotaRequest{Bucket: otherBucket, QuotaBytes: new(int64(quotaBytes))})
		require.NoError(t, err)
		f.Network.SetBlackhole(f.Address(gateway), f.Address(measuredServer), true)
		f.Network.SetBlackhole(f.Address(measuredServer), f.Address(gateway), true)
		defer f.Network.ClearFaults()
		time.Sleep(20 * time.Second)
		storedBytes := 0
		for ; storedBytes < 10*quotaBytes; storedBytes += size {
			body := object.Body{Reader: bytes.NewReader(make([]byte, size)), Size: size}
			if _, err := f.Nodes[gateway].Objects.PutObject(t.Context(), object.PutRequest{Bucket: otherBucket, Key: fmt.Sprint(storedBytes), Body: body}); err != nil {
				require.ErrorIs(t, err, quota.ErrExceeded)
				break
			}
		}
		var violation error
		if storedBytes > quotaBytes*101/100 {
			violation = fmt.Errorf("storedBytes=%d exceeds quotaBytes=%d", storedBytes, quotaBytes)
		}
		knownbug.Expect(t, "the measured disk lacks the latest writes of a gateway", violation)
	})
}

func TestCoordinatorWithoutAQuorumRefusesNoWriteIntoAnEmptiedBucket(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		coordinator := f.Nodes[0].Quotas.SelectCoordinator(bucket)
		gateway := (coordinator + 1) % serverCount
		require.NoError(t, f.putObject(gateway, "first", quotaBytes))
		time.Sleep(10 * time.Second)
		for _, distance := range []int{2, 3} {
			f.Network.SetBlackhole(f.Address(coordinator), f.Address((coordinator+distance)%serverCount), true)
		}
		defer f.Network.ClearFaults()
		time.Sleep(10 * time.Second)
		require.NoError(t, f.Nodes[gateway].Objects.DeleteObject(t.Context(), bucket, "first", object.Condition{}))
		assert.NotEqual(t, coordinator, f.Nodes[gateway].Quotas.SelectCoordinator(bucket))
		assert.NoError(t, f.putObject(gateway, "second", quotaBytes))
	})
}

func TestOutdatedMeasurementDoesNotReportAnExceededQuota(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		require.NoError(t, f.putObject(0, "first", quotaBytes/2))
		time.Sleep(10 * time.Second) // Until it is measured, "first" is a reservation, which never causes ErrExceeded.
		keys := f.stopSecondSet()
		assert.ErrorIs(t, f.putObject(0, keys[1], quotaBytes), record.ErrOverloaded)
		assert.ErrorIs(t, f.putObject(0, keys[1], quotaBytes+1), quota.ErrExceeded)
	})
}

func TestQuotaHoldsAtTheStartOfAServerWhoseClusterBeganWithoutQuotas(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := fixture{t: t, Cluster: testnode.Start(t, testnode.Options{ServerCount: serverCount, FormatVersion: format.Version1, Configure: func(node *server.NodeOptions) {
			slowFS := faultfs.New(node.Store.FS)
			slowFS.Inject(faultfs.Fault{PathContains: "identity", Delay: time.Millisecond})
			node.Store.FS = slowFS
		}})}
		_, err := f.Nodes[0].Admin.FinalizeUpgrade(t.Context(), admin.FinalizeRequest{FormatVersion: format.Newest})
		require.NoError(t, err)
		require.NoError(t, f.Nodes[0].Buckets.CreateBucket(t.Context(), bucket))
		f.setQuota(quotaBytes)
		f.Restart(1)
		f.Nodes[1].Admin.WaitForQuorum(t.Context())
		f.Nodes[1].Quotas.WaitUntilLoaded(t.Context())
		assert.ErrorIs(t, f.putObject(1, "key", 2*quotaBytes), quota.ErrExceeded)
	})
}

func TestShortUploadWaitsForNoMeasurementWhileTheCoordinatorIsStopped(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		f.setQuota(10 * uploadBytes)
		coordinator := f.Nodes[0].Quotas.SelectCoordinator(bucket)
		f.Stop(coordinator)
		time.Sleep(10 * time.Second)
		require.NoError(t, f.putObject(coordinator+1, "first", uploadBytes))
		startTime := time.Now()
		require.NoError(t, f.putObject(coordinator+1, "second", uploadBytes))
		assert.Less(t, time.Since(startTime), 100*time.Millisecond)
	})
}
