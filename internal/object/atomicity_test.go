package object_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/object"
	"skerry/internal/testutil/memnet"
)

func TestReadModifyWriteNeverUndoesAConcurrentWrite(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		const key = "key"
		bindCopy := func(request object.CopyRequest) func() error {
			request.Bucket, request.Key = bucket, key
			request.Source = object.CopySource{Bucket: bucket, Key: key}
			return func() error { return getError(f.reader.CopyObject(f.ctx, request)) }
		}
		setTags := func() error { return f.reader.SetObjectTags(f.ctx, bucket, key, []object.Pair{{Name: "tag"}}) }
		changeChecksum := bindCopy(object.CopyRequest{Algorithm: object.ChecksumSHA256})
		for _, modify := range []func() error{changeChecksum, bindCopy(object.CopyRequest{ReplaceMetadata: true}), setTags} {
			for range raceRoundCount {
				f.putObject(key, []byte("old"))
				results := f.runRace(5*time.Millisecond, modify, func() error { return f.tryPut(key, []byte("new")) })
				require.Equal(f, []error{nil, nil}, results)
				f.requireContent(key, []byte("new"))

				f.putObject(key, []byte("old"))
				require.Equal(f, []error{nil, nil}, f.runRace(5*time.Millisecond, modify, setTags))
				require.Len(f, f.requireContent(key, []byte("old")).Tags, 1)

				f.putObject(key, []byte("old"))
				results = f.runRace(5*time.Millisecond, modify, func() error { return f.writer.DeleteObject(f.ctx, bucket, key, object.Condition{}) })
				require.NoError(f, results[1])
				f.requireAbsent(key)
			}
		}
	})
}

func TestRetryOfCanceledCompletionAppliesExactlyOnce(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		countsByOutcome := map[bool]int{}
		for timeout := time.Duration(0); timeout < 2*raceDelay; timeout += 500 * time.Microsecond {
			request := f.uploadText(timeout.String(), "upload")
			ctx, cancel := context.WithTimeout(f.ctx, timeout)
			_, _ = f.writer.CompleteUpload(ctx, request)
			cancel()
			time.Sleep(raceDelay)
			wasApplied := getError(f.reader.StatObject(f.ctx, bucket, request.Key)) == nil
			countsByOutcome[wasApplied]++

			f.putObject(request.Key, []byte("other"))
			require.NoError(f, getError(f.reader.CompleteUpload(f.ctx, request)), "timeout=%v", timeout)
			if wasApplied {
				f.requireContent(request.Key, []byte("other"))
			} else {
				f.requireContent(request.Key, []byte("upload"))
			}
		}
		assert.Len(f, countsByOutcome, 2, "the timeouts must cover both outcomes")
	})
}

func TestExpiryKeepsAnUploadThatReceivesAPartMeanwhile(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		// With slow links to the expiring server, a whole part fits between its scan and its deletion.
		const linkDelay = 50 * time.Millisecond
		for _, peer := range []int{0, 2, 3} {
			f.cluster.Network.SetLink(f.cluster.Address(1), f.cluster.Address(peer), memnet.Link{Delay: linkDelay})
		}
		for round := range 2 * raceRoundCount {
			request := f.uploadText(fmt.Sprint(round), "data")
			time.Sleep(3 * time.Second)
			results := f.runRace(10*linkDelay,
				func() error { return getError(f.writer.PutPart(f.ctx, request.UploadRef, 2, newBody(nil))) },
				func() error {
					return getError(f.reader.ExpireUploads(f.ctx, f.reader.LocateObject(bucket, request.Key).Set, 2*time.Second))
				})
			require.NoError(f, results[1])
			require.Equal(f, results[0], f.writer.AbortUpload(f.ctx, request.UploadRef), "the upload exists if and only if the part succeeded")
		}
	})
}
