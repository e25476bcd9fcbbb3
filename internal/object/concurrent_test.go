package object_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/object"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestConditionOfAnUploadsCreationAppliesAtItsCompletion(t *testing.T) {
	currentETag := computeETag([]byte("current"))
	runClusterTest(t, func(f *fixture) {
		for key, test := range map[string]struct {
			creation, completion object.Condition
			expected             error
		}{
			"written meanwhile": {creation: object.Condition{IfNoneMatch: "*"}, expected: object.ErrPreconditionFailed},
			"other ETag":        {creation: object.Condition{IfMatch: "other"}, completion: object.Condition{IfMatch: "*"}, expected: object.ErrPreconditionFailed},
			"same ETag twice":   {creation: object.Condition{IfMatch: currentETag}, completion: object.Condition{IfMatch: currentETag}},
			"contradiction":     {creation: object.Condition{IfMatch: "other"}, completion: object.Condition{IfMatch: currentETag}, expected: object.ErrInvalidRequest},
		} {
			request := f.uploadParts(object.CreateUploadRequest{Key: key, Condition: test.creation}, []byte("upload"))
			request.Condition = test.completion
			f.putObject(key, []byte("current"))
			require.ErrorIs(f, getError(f.reader.CompleteUpload(f.ctx, request)), test.expected, key)
			if test.expected != nil {
				f.requireContent(key, []byte("current"))
			}
		}
	})
}

func TestCopyOntoItsSourceUndoesNoConcurrentWrite(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		for round := range raceRoundCount {
			key, isDeletion := fmt.Sprint(round), round%2 == 0
			f.putObject(key, f.generateData(extentSize))
			request := object.CopyRequest{Bucket: bucket, Key: key, Source: object.CopySource{Bucket: bucket, Key: key}, Algorithm: object.ChecksumSHA256}
			results := f.runRace(raceDelay/3, func() error { return getError(f.reader.CopyObject(f.ctx, request)) }, func() error {
				if isDeletion {
					return f.writer.DeleteObject(f.ctx, bucket, key, object.Condition{})
				}
				return f.tryPut(key, []byte("new"))
			})
			require.NoError(f, results[1])
			if isDeletion {
				f.requireAbsent(key)
			} else {
				require.NoError(f, results[0])
				f.requireContent(key, []byte("new"))
			}
		}
	})
}

func TestOneWrongClockExpiresNoUpload(t *testing.T) {
	const day = 24 * time.Hour
	for _, clockError := range []time.Duration{8 * day, -8 * day} {
		virtualtime.Test(t, func(t *testing.T) {
			cluster := testnode.Start(t, testnode.Options{ServerCount: 4, Configure: func(node *server.NodeOptions) {
				if node.Self == 0 {
					node.ReadWallClock = func() time.Time { return time.Now().Add(clockError) }
				}
			}})
			f := &fixture{T: t, ctx: t.Context(), cluster: cluster, writer: cluster.Nodes[0].Objects}
			require.NoError(f, f.writer.CreateBucket(f.ctx, bucket))
			const uploadCount = 64
			for index := range uploadCount {
				f.uploadText(fmt.Sprint(index), "data")
			}
			for _, node := range cluster.Nodes {
				f.reader = node.Objects
				require.Equal(f, uploadCount, f.expireUploads(7*day).OpenCount)
			}
		})
	}
}
