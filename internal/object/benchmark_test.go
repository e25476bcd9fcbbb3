package object_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/object"
	"skerry/internal/testutil/testnode"
)

// BenchmarkSmallObject includes the work of all servers. The "record" case is the cost of GET below this package.
func BenchmarkSmallObject(b *testing.B) {
	node := testnode.Start(b, testnode.Options{ServerCount: 4}).Nodes[0]
	ctx, objects, data := b.Context(), node.Objects, make([]byte, 4096)
	require.NoError(b, objects.CreateBucket(ctx, bucket))
	runCase := func(name string, operation func() error) {
		require.NoError(b, operation())
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := operation(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	request, key := object.GetRequest{Bucket: bucket, Key: "key"}, objects.LocateObject(bucket, "key")
	runCase("put", func() error {
		return getError(objects.PutObject(ctx, object.PutRequest{Bucket: bucket, Key: "key", Body: newBody(data)}))
	})
	runCase("get", func() error { return getError(objects.GetObject(ctx, request)) })
	runCase("head", func() error { return getError(objects.HeadObject(ctx, request)) })
	runCase("record", func() error { return getError(node.Records.Get(ctx, key, true)) })
}
