package multipart_test

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/multipart"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testobject"
)

// slowLinkDelay exceeds the duration of a whole request among the other servers.
const slowLinkDelay = 30 * time.Millisecond

// raceWithSlowReader runs slow, a request of f.Reader, and runs fast after offset.
func raceWithSlowReader(f *testobject.Fixture, offset time.Duration, slow, fast func() error) []error {
	for index, node := range f.Cluster.Nodes {
		if node != f.Reader {
			f.Cluster.Network.SetLink(f.Cluster.Address(f.Reader.Transport.Self()), f.Cluster.Address(index), memnet.Link{Delay: slowLinkDelay})
		}
	}
	return f.RunRace(1, slow, func() error {
		time.Sleep(offset)
		return fast()
	})
}

func TestPartThatIsRefusedIsNotInTheObject(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		data := []byte("part")
		for round := range testobject.RaceRoundCount {
			request := f.UploadParts(multipart.CreateUploadRequest{Key: fmt.Sprint(round)})
			request.Parts = []multipart.CompletedPart{{Number: 1, ETag: testobject.ComputeETag(data)}}
			results := raceWithSlowReader(f, time.Duration(round)*slowLinkDelay/3, func() error {
				return testobject.GetError(f.Reader.Uploads.PutPart(f.Ctx, request.UploadRef, 1, testobject.NewBody(data)))
			}, f.BindCompletion(f.Writer, request))
			if results[1] == nil {
				require.NotErrorIs(f, results[0], s3error.ErrNoSuchUpload, "round=%d", round)
			}
		}
	})
}

func TestListPartsDuringAnAbortOmitsNoPart(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		for round := range testobject.RaceRoundCount {
			request := f.UploadText(fmt.Sprint(round), "part")
			var listing multipart.PartListing
			results := raceWithSlowReader(f, time.Duration(round)*slowLinkDelay/8, func() (err error) {
				listing, err = f.Reader.Uploads.ListParts(f.Ctx, request.UploadRef, 0, 10)
				return err
			}, func() error { return f.Writer.Uploads.AbortUpload(f.Ctx, request.UploadRef) })
			if !errors.Is(results[0], s3error.ErrNoSuchUpload) {
				require.Len(f, listing.Parts, 1, "round=%d", round)
			}
		}
	})
}

func TestPartThatIsWrittenDuringAnAbortIsNotRefused(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		ref := f.UploadText("key", "part").UploadRef
		reader, writer := io.Pipe()
		time.AfterFunc(time.Second, func() { writer.CloseWithError(f.Writer.Uploads.AbortUpload(f.Ctx, ref)) })
		_, err := f.Reader.Uploads.PutPart(f.Ctx, ref, 1, object.Body{Reader: reader, Size: -1})
		require.ErrorIs(f, err, record.ErrUnavailable)
		require.NotErrorIs(f, err, s3error.ErrNoSuchUpload)
	})
}

func TestDelayedAbortDiscardsNoLaterPart(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		ref := f.UploadText("key", "part").UploadRef
		beforePart := f.Writer.Records.BeginRequest(f.Ctx)
		time.Sleep(record.ReorderingLimit)
		require.NoError(f, testobject.GetError(f.Reader.Uploads.PutPart(f.Ctx, ref, 2, testobject.NewBody(nil))))
		afterPart := f.Writer.Records.BeginRequest(f.Ctx)
		time.Sleep(record.ReorderingLimit)
		require.ErrorIs(f, f.Writer.Uploads.AbortUpload(beforePart, ref), record.ErrTooLate)
		require.NoError(f, f.Writer.Uploads.AbortUpload(afterPart, ref))
	})
}

func TestDelayedCompletionDiscardsNoLaterPart(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		request := f.UploadText("key", "part")
		beforePart := f.Writer.Records.BeginRequest(f.Ctx)
		time.Sleep(record.ReorderingLimit)
		require.NoError(f, testobject.GetError(f.Reader.Uploads.PutPart(f.Ctx, request.UploadRef, 2, testobject.NewBody(nil))))
		afterPart := f.Writer.Records.BeginRequest(f.Ctx)
		time.Sleep(record.ReorderingLimit)
		require.ErrorIs(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(beforePart, request)), record.ErrTooLate)
		require.NoError(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(afterPart, request)))
	})
}
