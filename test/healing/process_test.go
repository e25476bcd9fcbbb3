package healing

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/loopfs"
	"skerry/internal/testutil/testclient"
	"skerry/test/cluster"
)

const (
	stateTimeout  = 3 * time.Minute
	loopImageSize = 96 << 20
)

// processFixture is a cluster of server processes and the objects that it has acknowledged.
type processFixture struct {
	*testing.T
	*cluster.Cluster
	*model
}

// startProcesses mounts a loop filesystem as the first disk of each of loopServers.
func startProcesses(t *testing.T, options cluster.Options, loopServers ...int) (*processFixture, []*loopfs.Filesystem) {
	t.Parallel()
	f := &processFixture{t, cluster.Initialize(t, options), newModel()}
	var filesystems []*loopfs.Filesystem
	for _, index := range loopServers {
		// The server would reopen the formatted directory below the mount point after an unmount.
		require.NoError(t, os.RemoveAll(f.DiskPath(index, 0)))
		require.NoError(t, os.Mkdir(f.DiskPath(index, 0), 0o700))
		filesystems = append(filesystems, loopfs.New(t, f.DiskPath(index, 0), loopImageSize))
	}
	f.Start(f.ListServers()...)
	f.WaitForState("healthy", stateTimeout)
	f.sendRequest(http.MethodPut, "", nil, http.StatusOK)
	return f, filesystems
}

// sendRequest retries 503 responses, as S3 clients do.
func (f *processFixture) sendRequest(method, key string, body []byte, expectedCodes ...int) (statusCode int, responseBody []byte) {
	f.Helper()
	client := testclient.New(f.Endpoints[0], f.HTTPClient.Transport, f.AccessKey, f.SecretKey)
	f.WaitUntil(stateTimeout, func() (err error) {
		statusCode, responseBody, err = client.SendRequest(f, method, "/"+bucket+"/"+key, body)
		if statusCode == http.StatusServiceUnavailable {
			return fmt.Errorf("%s key=%q: %s", method, key, responseBody)
		}
		return err
	})
	require.Contains(f, expectedCodes, statusCode, "%s key=%q: %.300s", method, key, responseBody)
	return statusCode, responseBody
}

func (f *processFixture) putObjects(prefix string, count int) {
	sizes := []int{0, 1, inlineSize, inlineSize, loggedExtentSize, loggedExtentSize, 1 << 20, fileExtentSize}
	for index := range count {
		key, data := fmt.Sprint(prefix, "/", index), f.generateData(sizes[index%len(sizes)])
		f.sendRequest(http.MethodPut, key, data, http.StatusOK)
		f.expected[key] = data
	}
}

func (f *processFixture) requireExpectedObjects() {
	f.Helper()
	for key, expected := range f.expected {
		_, actual := f.sendRequest(http.MethodGet, key, nil, http.StatusOK)
		require.True(f, bytes.Equal(expected, actual), "key=%q has the wrong content", key)
	}
}

// requireFullRedundancy kills all servers at the first report of the state
// healthy, and reads every object without the last quarter of them.
func (f *processFixture) requireFullRedundancy() {
	f.Helper()
	f.WaitForState("healthy", stateTimeout)
	servers := f.ListServers()
	f.Kill(servers...)
	f.Start(servers[:len(servers)*3/4]...)
	f.WaitUntilReady()
	f.requireExpectedObjects()
}

func (f *processFixture) readStatus() (status health.ClusterStatus) {
	output, err := f.RunCommand("status", "--config", f.ConfigFile, "--json")
	require.NoError(f, err)
	require.NoError(f, json.Unmarshal(output, &status))
	return status
}

func TestProcessesKeepDegradedWritesAfterLossOfOtherDisks(t *testing.T) {
	f, _ := startProcesses(t, cluster.Options{ServerCount: 16})
	f.putObjects("before", 16)
	f.Kill(1, 2, 3, 4)
	f.putObjects("degraded", 64)
	// The disks are lost before the restart, so that no healing can precede the loss.
	for index := 5; index < 9; index++ {
		f.ReplaceDisk(index, 0)
	}
	f.Start(1, 2, 3, 4)
	f.requireFullRedundancy()
}

func TestProcessesSurviveFilesystemFault(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ start, clear func(*loopfs.Filesystem) }{
		"unmount": {(*loopfs.Filesystem).Unmount, (*loopfs.Filesystem).Mount},
		"freeze":  {(*loopfs.Filesystem).Freeze, (*loopfs.Filesystem).Unfreeze},
	} {
		t.Run(name, func(t *testing.T) {
			f, filesystems := startProcesses(t, cluster.Options{DisksPerServer: 2}, 0)
			f.putObjects("before", 16)
			fault.start(filesystems[0])
			f.putObjects("during", 16)
			// A server that answers late also makes the state degraded.
			var status health.ClusterStatus
			f.WaitUntil(stateTimeout, func() error {
				status = f.readStatus()
				if state := status.Servers[0].Disks[0].State; state.IsInService() || state == health.DiskUnreachable {
					return fmt.Errorf("disk has state=%s", state)
				}
				return nil
			})
			disks := status.Servers[0].Disks
			assert.Equal(t, health.Degraded, status.State)
			assert.NotEmpty(t, disks[0].Cause, "disk=%+v", disks[0])
			assert.True(t, disks[1].State.IsInService())
			f.requireExpectedObjects()
			assert.False(t, f.readStatus().Servers[0].Disks[0].State.IsInService())
			fault.clear(filesystems[0])
			f.requireFullRedundancy()
		})
	}
}

func TestProcessesAdoptNewFilesystemWithoutOperator(t *testing.T) {
	f, filesystems := startProcesses(t, cluster.Options{}, 0)
	f.putObjects("before", 16)
	filesystems[0].Unmount()
	f.WaitForState("degraded", stateTimeout)
	loopfs.New(t, f.DiskPath(0, 0), loopImageSize)
	f.requireFullRedundancy()
}

func TestProcessesWithFullDisksServeGetAndDelete(t *testing.T) {
	f, _ := startProcesses(t, cluster.Options{ExtraConfig: "heal: {garbage_grace: 2s}\n"}, 0, 1, 2, 3)
	fillDisks := func(prefix string) (writtenBytes int) {
		for _, size := range []int{2 << 20, loggedExtentSize, inlineSize} {
			for index := 0; ; index++ {
				key, data := fmt.Sprint(prefix, "/", size, "/", index), f.generateData(size)
				statusCode, body := f.sendRequest(http.MethodPut, key, data, http.StatusOK, http.StatusInsufficientStorage)
				if statusCode != http.StatusOK {
					assert.Regexp(t, "(?i)full", string(body))
					break
				}
				f.expected[key], writtenBytes = data, writtenBytes+size
			}
		}
		return writtenBytes
	}
	initialFreeBytes := f.readStatus().FreeBytes
	initialBytes := fillDisks("first")
	f.requireExpectedObjects()
	for key := range f.expected {
		f.sendRequest(http.MethodDelete, key, nil, http.StatusNoContent)
		delete(f.expected, key)
	}
	f.WaitUntil(stateTimeout, func() error {
		if freeBytes := f.readStatus().FreeBytes; freeBytes < initialFreeBytes*9/10 {
			return fmt.Errorf("freeBytes=%d, initially %d", freeBytes, initialFreeBytes)
		}
		return nil
	})
	assert.InEpsilon(t, initialBytes, fillDisks("second"), 0.15)
	f.requireExpectedObjects()
}
