package object_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/testutil/testobject"
)

func TestCopyOntoItsSourceUndoesNoConcurrentWrite(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		for round := range testobject.RaceRoundCount {
			key, isDeletion := fmt.Sprint(round), round%2 == 0
			f.PutObject(key, f.GenerateData(testobject.ExtentSize))
			request := object.CopyRequest{Bucket: testobject.Bucket, Key: key, Source: object.CopySource{Bucket: testobject.Bucket, Key: key}, Algorithm: codec.ChecksumSHA256}
			results := f.RunRace(testobject.RaceDelay/3, func() error { return testobject.GetError(f.Reader.Objects.CopyObject(f.Ctx, request)) }, func() error {
				if isDeletion {
					return f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, key, object.Condition{})
				}
				return f.TryPut(key, []byte("new"))
			})
			require.NoError(f, results[1])
			if isDeletion {
				f.RequireAbsent(key)
			} else {
				require.NoError(f, results[0])
				f.RequireContent(key, []byte("new"))
			}
		}
	})
}
