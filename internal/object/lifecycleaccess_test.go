package object_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/object"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/lifecycle"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

func TestRulesEndWithTheirAccessKey(t *testing.T) {
	testobject.RunWithOptions(t, testnode.Options{ServerCount: 4}, func(f *testobject.Fixture) {
		author, err := f.Writer.Keys.CreateKey(f.Ctx, access.CreateRequest{Role: access.ReadWrite})
		require.NoError(f, err)
		f.PutObject("key", nil)
		setRules(f, lifecycle.AppendAuthor(formatRules("", expireAtOnce), author.ID))
		time.Sleep(30 * time.Second)
		f.RequireAbsent("key")

		require.NoError(f, f.Writer.Keys.RevokeKey(f.Ctx, author.ID))
		f.PutObject("key", []byte("data"))
		time.Sleep(2 * time.Minute)
		f.RequireContent("key", []byte("data"))
	})
}

func TestCanceledPassReportsEachDeletionThatApplies(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		uncertainCount := 0
		for timeout := time.Duration(0); timeout < 16*time.Millisecond; timeout += 250 * time.Microsecond {
			key := timeout.String()
			f.PutObject(key, nil)
			setRules(f, formatRules("<Prefix>"+key+"</Prefix>", expireAtOnce))
			pass := beginPass(f, key)
			ctx, cancel := context.WithTimeout(f.Ctx, timeout)
			deletions, _ := pass.ExpirePage(ctx)
			cancel()
			time.Sleep(50 * time.Millisecond)
			if testobject.GetError(f.Writer.Objects.StatObject(f.Ctx, testobject.Bucket, key)) == nil {
				continue
			}
			require.Len(f, deletions, 1, "timeout=%v", timeout)
			if deletions[0].IsUncertain {
				uncertainCount++
			}
		}
		require.Positive(f, uncertainCount, "a timeout must fall within the commit")
	})
}

func TestPassReportsADeletionBeforeItsPageEnds(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		const objectCount = 300
		for index := range objectCount {
			f.PutObject(fmt.Sprint("key", index), nil)
		}
		setRules(f, formatRules("", expireAtOnce))
		pass := beginPass(f, "key0")
		var observedCount, deletedCountAtFirstReport atomic.Int64
		pass.ObserveDeletion = func(object.LifecycleDeletion) {
			if observedCount.Add(1) == 1 {
				deletedCountAtFirstReport.Store(int64(objectCount - len(f.ScanRecords(recordname.KindObject))))
			}
		}
		deletions, err := pass.ExpirePage(f.Ctx)
		require.NoError(f, err)
		require.EqualValues(f, len(deletions), observedCount.Load())
		require.Less(f, deletedCountAtFirstReport.Load(), int64(len(deletions)))
	})
}

func TestRulesStopWhileTheBucketPolicyDeniesTheirAuthor(t *testing.T) {
	testobject.RunWithOptions(t, testnode.Options{ServerCount: 4}, func(f *testobject.Fixture) {
		storePolicy := func(document string) {
			encoded := (&policy.BucketAccess{Policy: policy.LoadBucketPolicy([]byte(document))}).Encode()
			require.NoError(f, f.Writer.Buckets.UpdateAccess(f.Ctx, testobject.Bucket, func([]byte) ([]byte, error) { return encoded, nil }, func() {}))
		}
		author, err := f.Writer.Keys.CreateKey(f.Ctx, access.CreateRequest{Role: access.ReadWrite})
		require.NoError(f, err)
		f.PutObject("key", []byte("data"))
		storePolicy(`{"Statement": {"Effect": "Deny", "Principal": "*", "Action": "s3:DeleteObject", "Resource": "arn:aws:s3:::genomes/k*"}}`)
		setRules(f, lifecycle.AppendAuthor(formatRules("", expireAtOnce), author.ID))
		time.Sleep(2 * time.Minute)
		f.RequireContent("key", []byte("data"))

		storePolicy("")
		time.Sleep(5 * time.Minute)
		f.RequireAbsent("key")
	})
}
