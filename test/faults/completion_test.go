package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/testbytes"
	"skerry/test/cluster"
	"skerry/test/history"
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

// The gateway is killed among staggered completions, some of which have written their object but not yet marked
// their upload. The check of the history detects a retry that writes such an object again.
func TestRetriedCompletionsOfAKilledGatewayApplyOnce(t *testing.T) {
	f := startFixture(t, cluster.Options{}, recoveryTimeout)
	keys := formatKeys("retried/", 32)
	var uploads []*history.Upload
	for _, key := range keys {
		uploads = append(uploads, f.recorder.StartUpload(0, history.Write{Key: key}))
	}
	answers := make(chan *history.Operation, len(keys))
	waitForCompletions := startTasks(t, len(keys), func(_ context.Context, index int) {
		time.Sleep(time.Duration(index) * 200 * time.Microsecond)
		answers <- f.recorder.CompleteUpload(0, uploads[index], history.Interruption{})
	})
	<-answers
	f.Kill(0)
	waitForCompletions()
	f.Start(0)
	f.WaitUntilReady()
	f.waitUntilHealthy()

	f.readBack()
	for _, key := range keys {
		f.putObject(1, key, inlineSize)
	}
	retries := sendConcurrently(len(keys), func(index int) *history.Operation {
		return f.recorder.CompleteUpload(1, uploads[index], history.Interruption{})
	})
	require.True(t, slices.ContainsFunc(retries, (*history.Operation).IsAnswered), "no retry was answered: %v", retries)
	f.readBack()
}

func TestUploadOfADeletedBucketDoesNotCompleteInTheRecreatedOne(t *testing.T) {
	f := startFixture(t, cluster.Options{}, recoveryTimeout)
	upload := f.recorder.StartUpload(0, history.Write{Key: "old"})
	f.requireOutcome(history.Succeeded, f.recorder.DeleteBucket(1))
	require.NoError(t, f.recorder.CreateBucket(newRecoveryContext(t)))
	require.ErrorContains(t, f.recorder.CompleteUpload(0, upload, history.Interruption{}).Err, "NoSuchUpload")
	f.requireOutcome(history.Succeeded, f.recorder.Put(0, history.Write{Key: "new", IsMultipart: true}))
	f.readBack()
}
