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

func TestRunningUploadSurvivesSuccessiveReplacements(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
		data := f.generateData(2 * fileExtentSize)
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
		_, err := writer.Write(data[:fileExtentSize])
		require.NoError(f, err)
		time.Sleep(message.UploadIdleTimeout) // The gateway commits the first extent.
		for index := 1; index < len(f.cluster.Nodes); index++ {
			f.cluster.ReplaceDisk(index, 0)
			f.cluster.WaitUntilHealthy()
			time.Sleep(10 * time.Second)
		}
		_, _ = writer.Write(data[fileExtentSize:]) // The result has the cause of a failure.
		require.NoError(f, writer.Close())
		require.NoError(f, <-result)
		f.expected["key"] = data
		f.destroyLastServers()
		f.requireExpectedObjects()
	})
}
