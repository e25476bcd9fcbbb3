package s3api_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/s3api"
	"skerry/internal/object"
)

func TestListingNeverAltersAKey(t *testing.T) {
	f := newFixture(t, s3api.Options{})
	for _, key := range []string{"a%0D", "b%1B/c", "ba"} {
		f.putObject(key, "")
		f.createUpload(key)
	}
	for _, listing := range []string{"marker=", "list-type=2", "versions", "uploads"} {
		f.sendRequest("GET /bucket?"+listing, "").expectStatus("400 InvalidArgument")
		f.sendRequest("GET /bucket?delimiter=/&"+listing, "").expectStatus("400 InvalidArgument")
		f.sendRequest("GET /bucket?prefix=a&"+listing, "").expectTexts("Key", "a\r")
		f.sendRequest("GET /bucket?encoding-type=url&"+listing, "").expectTexts("Key", "a%0D", "b%1B/c", "ba")
	}
}

func TestOnlyExistingKeysMayBeInvalidUTF8(t *testing.T) {
	const target = "/bucket/M%FCller"
	f := newFixture(t, s3api.Options{})
	_, err := f.cluster.Nodes[0].Objects.PutObject(t.Context(), object.PutRequest{
		Bucket: "bucket", Key: "M\xfcller", Body: object.Body{Reader: strings.NewReader("data"), Size: 4},
	})
	require.NoError(t, err)
	f.sendRequest("PUT /bucket/renamed", "", "x-amz-copy-source: "+target).expectStatus("200")
	f.sendRequest("PUT "+target, "new").expectStatus("400 InvalidArgument")
	f.sendRequest("PUT "+target, "", "x-amz-copy-source: bucket/renamed").expectStatus("400 InvalidArgument")
	f.sendRequest("POST "+target+"?uploads", "").expectStatus("400 InvalidArgument")
	f.sendRequest("GET "+target, "").expectBody("data")
	f.sendRequest("GET /bucket?encoding-type=url", "").expectTexts("Key", "M%FCller", "renamed")
	f.sendRequest("DELETE "+target, "").expectStatus("204")
	f.sendRequest("GET /bucket", "").expectTexts("Key", "renamed")
}
