package s3api_test

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/s3api"
	"skerry/internal/api/sigv4"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/codec"
	"skerry/internal/testutil/testobject"
)

func TestSelfCopyWithoutTagPermissionsKeepsConcurrentTags(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		node, tags := f.Reader, []codec.Pair{{Name: "retain", Value: "true"}}
		parsed, err := policy.Parse([]byte(`{"Version":"2012-10-17","Statement":{"Effect":"Allow","Action":["s3:GetObject","s3:PutObject"],"Resource":"*"}}`))
		require.NoError(f, err)
		key, err := node.Keys.CreateKey(f.Ctx, access.CreateRequest{Role: access.ReadWrite, Policy: parsed})
		require.NoError(f, err)
		client := &fixture{t: f, address: "storage.test", signer: sigv4.NewSigner(key.ID, string(key.Secret), sigv4.DefaultRegion)}
		handler := s3api.NewHandler(s3api.Options{Objects: node.Objects, Keys: node.Keys, Configurations: node.Configurations})
		copyOntoSource := func() error {
			const path = "/" + testobject.Bucket + "/key"
			handler.ServeHTTP(httptest.NewRecorder(), client.buildRequest("PUT "+path, "", "x-amz-copy-source: "+path, "x-amz-metadata-directive: REPLACE", "Content-Type: copied"))
			return nil
		}
		setTags := func() error { return f.Writer.Objects.SetObjectTags(f.Ctx, testobject.Bucket, "key", tags) }
		roundsByContentType := map[string]int{}
		for range testobject.RaceRoundCount {
			f.PutObject("key", nil)
			require.NoError(f, f.RunRace(5*time.Millisecond, copyOntoSource, setTags)[1])
			info := f.RequireContent("key", nil)
			require.Equal(f, tags, info.Tags)
			roundsByContentType[info.ContentType]++
		}
		require.Positive(f, roundsByContentType["copied"])
	})
}
