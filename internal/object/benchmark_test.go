package object_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/object"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

// BenchmarkSmallObject includes the work of all servers. The "record" case is the cost of GET below this package.
func BenchmarkSmallObject(b *testing.B) {
	node := testnode.Start(b, testnode.Options{ServerCount: 4}).Nodes[0]
	ctx, objects, data := b.Context(), node.Objects, make([]byte, 4096)
	require.NoError(b, node.Buckets.CreateBucket(ctx, testobject.Bucket))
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
	request, key := object.GetRequest{Bucket: testobject.Bucket, Key: "key"}, objects.LocateObject(testobject.Bucket, "key")
	runCase("put", func() error {
		return testobject.GetError(objects.PutObject(ctx, object.PutRequest{Bucket: testobject.Bucket, Key: "key", Body: testobject.NewBody(data)}))
	})
	runCase("get", func() error { return testobject.GetError(objects.GetObject(ctx, request)) })
	runCase("head", func() error { return testobject.GetError(objects.HeadObject(ctx, request)) })
	runCase("record", func() error { return testobject.GetError(node.Records.Get(ctx, key, true)) })
}
