package faults

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/testbytes"
)

// Disks that are destroyed between a part and the completion must not count as holding their shards.
func TestCompletionSurvivesParityCountLossesAfterAcknowledgment(t *testing.T) {
	for _, destroyed := range [][]int{{7}, {6, 7}} {
		t.Run(fmt.Sprintf("destroyedCount=%d", len(destroyed)), func(t *testing.T) {
			f := startOneSet(t)
			client := f.NewS3Client(0, f.AccessKey, f.SecretKey)
			key := "multipart"
			content := string(testbytes.Generate(1, extentSize))
			partNumber := new(int32(1))
			upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: &key})
			require.NoError(t, err)
			part, err := client.UploadPart(t.Context(), &s3.UploadPartInput{
				Bucket: new(bucket), Key: &key, UploadId: upload.UploadId, PartNumber: partNumber, Body: strings.NewReader(content),
			})
			require.NoError(t, err)

			f.Kill(destroyed...)
			f.visitDisks(destroyed, f.WipeDisk)
			time.Sleep(time.Second) // The gateway detects the failures.
			_, err = client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
				Bucket: new(bucket), Key: &key, UploadId: upload.UploadId,
				MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: partNumber, ETag: part.ETag}}},
			})
			require.NoError(t, err)

			f.Kill(4, 5)
			require.True(t, f.getText(client, key) == content, "content of key=%q differs", key)
		})
	}
}
