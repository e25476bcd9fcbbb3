package object_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/kv/intent"
	"skerry/internal/object"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/testobject"
)

func putLargeObject(f *testobject.Fixture, gateway int, body object.Body, condition object.Condition) (etag string, err error) {
	request := object.PutRequest{Bucket: testobject.Bucket, Key: "manifest", Body: body, Condition: condition}
	info, err := f.Cluster.Nodes[gateway].Objects.PutObject(f.Ctx, request)
	return info.ETag, err
}

func generateLargeBody(f *testobject.Fixture) object.Body {
	return testobject.NewBody(f.GenerateData(testobject.ExtentSize))
}

func countWrittenBodies(f *testobject.Fixture) int {
	var writtenBytes uint64
	for _, node := range f.Cluster.Nodes {
		writtenBytes += node.Extents.Stats().WrittenBytes
	}
	return int(writtenBytes / testobject.ExtentSize)
}

func TestOnlyTheWinnerOfAContendedConditionWritesExtents(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		condition, etag := object.Condition{IfNoneMatch: "*"}, ""
		for round := range 10 {
			var writes []func() error
			for index := range 20 {
				body := generateLargeBody(f)
				writes = append(writes, func() error {
					newETag, err := putLargeObject(f, index%len(f.Cluster.Nodes), body, condition)
					if err == nil {
						etag = newETag
					}
					return err
				})
			}
			startTime, successCount := time.Now(), 0
			for _, err := range f.RunRace(5*time.Millisecond, writes...) {
				if err == nil {
					successCount++
				} else {
					require.ErrorIs(f, err, s3error.ErrPreconditionFailed)
				}
			}
			require.Equal(f, 1, successCount)
			require.Equal(f, round+1, countWrittenBodies(f))
			require.Less(f, time.Since(startTime), intent.Lifetime/4)
			condition = object.Condition{IfMatch: etag}
		}
	})
}

func TestConditionOfALargeWriteNeedsAnObject(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		_, err := putLargeObject(f, 0, generateLargeBody(f), object.Condition{IfMatch: "*"})
		require.ErrorIs(f, err, s3error.ErrNoSuchKey)
		require.Zero(f, countWrittenBodies(f))
	})
}

// startStalledWrite returns the source of a conditional write that has declared its intent, and its result.
func startStalledWrite(f *testobject.Fixture) (source *io.PipeWriter, result <-chan error) {
	reader, source := io.Pipe()
	results := make(chan error, 1)
	go func() {
		_, err := putLargeObject(f, 0, object.Body{Reader: reader, Size: testobject.ExtentSize}, object.Condition{IfNoneMatch: "*"})
		results <- err
	}()
	time.Sleep(100 * time.Millisecond)
	return source, results
}

func TestStalledWriteDelaysItsCompetitorOnlyForTheLifetimeOfItsIntent(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		source, result := startStalledWrite(f)
		startTime := time.Now()
		_, err := putLargeObject(f, 1, generateLargeBody(f), object.Condition{IfNoneMatch: "*"})
		require.NoError(f, err)
		require.InDelta(f, intent.Lifetime.Seconds(), time.Since(startTime).Seconds(), 0.2)

		_, err = source.Write(f.GenerateData(testobject.ExtentSize))
		require.NoError(f, err)
		require.NoError(f, source.Close())
		require.ErrorIs(f, <-result, s3error.ErrPreconditionFailed, "the commit checks the condition again")
	})
}

func TestCompetitorWritesAsSoonAsTheFirstWriteFails(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		source, result := startStalledWrite(f)
		time.AfterFunc(100*time.Millisecond, func() { source.CloseWithError(io.ErrUnexpectedEOF) })
		startTime := time.Now()
		_, err := putLargeObject(f, 1, generateLargeBody(f), object.Condition{IfNoneMatch: "*"})
		require.NoError(f, err)
		require.Less(f, time.Since(startTime), intent.Lifetime/4)
		require.Error(f, <-result)
	})
}

func TestPausedServerHardlyDelaysAConditionalWrite(t *testing.T) {
	for paused := 1; paused < 4; paused++ {
		testobject.Run(t, func(f *testobject.Fixture) {
			f.Cluster.Network.Pause(f.Cluster.Address(paused))
			defer f.Cluster.Network.Resume(f.Cluster.Address(paused))
			startTime := time.Now()
			_, err := putLargeObject(f, 0, generateLargeBody(f), object.Condition{IfNoneMatch: "*"})
			require.NoError(f, err)
			require.Less(f, time.Since(startTime), intent.Lifetime)
		})
	}
}

func TestLosersOfAContendedConditionResumeAtALimitedRate(t *testing.T) {
	const loserCount, expectedSpread = 100, 100 * testobject.ExtentSize * time.Second / (256 << 20)
	testobject.Run(t, func(f *testobject.Fixture) {
		source, result := startStalledWrite(f)
		body := f.GenerateData(testobject.ExtentSize)
		endTimes := make(chan time.Time, loserCount)
		for index := range loserCount {
			go func() {
				_, err := putLargeObject(f, index%len(f.Cluster.Nodes), testobject.NewBody(body), object.Condition{IfNoneMatch: "*"})
				assert.ErrorIs(f, err, s3error.ErrPreconditionFailed)
				endTimes <- time.Now()
			}()
		}
		time.Sleep(100 * time.Millisecond)
		_, err := source.Write(body)
		require.NoError(f, errors.Join(err, source.Close(), <-result))
		firstTime, lastTime := <-endTimes, time.Time{}
		for range loserCount - 1 {
			lastTime = <-endTimes
		}
		require.InEpsilon(f, expectedSpread, lastTime.Sub(firstTime), 0.2)
	})
}
