package healing

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/extent/message"
	"skerry/internal/object"
	"skerry/internal/testutil/testnode"
)

// replaceDisksDuringUpload stops the last stoppedCount servers, and then replaces replacedCount disks in turn.
func replaceDisksDuringUpload(t *testing.T, serverCount, stoppedCount, replacedCount, extentSize int) {
	runSimulation(t, testnode.Options{ServerCount: serverCount}, func(f *fixture) {
		data := f.generateData(2 * extentSize)
		reader, writer := io.Pipe()
		defer writer.Close()
		result := make(chan error, 1)
		go func() {
			defer reader.Close()
			_, err := f.getGateway().PutObject(f.Context(), object.PutRequest{
				Bucket: bucket, Key: "key", Body: object.Body{Reader: reader, Size: int64(len(data))},
			})
			result <- err
		}()
		_, err := writer.Write(data[:extentSize])
		require.NoError(f, err)
		time.Sleep(message.UploadIdleTimeout) // The gateway commits the first extent.
		for index := serverCount - stoppedCount; index < serverCount; index++ {
			f.cluster.Stop(index)
		}
		for index := 1; index <= replacedCount; index++ {
			f.cluster.ReplaceDisk(index, 0)
			if stoppedCount == 0 {
				f.cluster.WaitUntilHealthy()
			}
			time.Sleep(10 * time.Second)
		}
		_, _ = writer.Write(data[extentSize:]) // The result has the cause of a failure.
		require.NoError(f, writer.Close())
		require.NoError(f, <-result)
		f.expected["key"] = data
		if stoppedCount == 0 {
			f.destroyLastServers()
		}
		f.requireExpectedObjects()
	})
}

func TestRunningUploadSurvivesSuccessiveReplacements(t *testing.T) {
	replaceDisksDuringUpload(t, 4, 0, 3, fileExtentSize)
}

func TestRunningUploadSurvivesReplacementsBesideStoppedServers(t *testing.T) {
	replaceDisksDuringUpload(t, 12, 2, 4, 12<<20)
}
