package object_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/object/access"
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
