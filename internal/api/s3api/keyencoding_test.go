package s3api_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/s3api"
	"skerry/internal/object"
)

func TestTruncatedListingNeverEndsInAnAlteredKey(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		for _, key := range []string{"a%0D", "b%1B/c", "ba"} {
			f.putObject(key, "")
			f.createUpload(key)
		}
		for _, listing := range []string{"max-keys=", "list-type=2&max-keys=", "versions&max-keys=", "uploads&max-uploads="} {
			f.sendRequest("GET /bucket?"+listing+"3", "").expectTexts("Key", "a\r", "b\uFFFD/c", "ba")
			f.sendRequest("GET /bucket?prefix=b%1B&"+listing+"3", "").expectTexts("Key", "b\uFFFD/c")
			f.sendRequest("GET /bucket?prefix=b&"+listing+"1", "").expectStatus("400 InvalidArgument")
			f.sendRequest("GET /bucket?prefix=b&delimiter=/&"+listing+"1", "").expectStatus("400 InvalidArgument")
			f.sendRequest("GET /bucket?encoding-type=url&"+listing+"2", "").expectTexts("Key", "a%0D", "b%1B/c")
		}
		for _, listing := range []string{"marker=", "list-type=2&start-after=", "versions&key-marker="} {
			firstPage := f.sendRequest("GET /bucket?max-keys=2&"+listing, "")
			firstPage.expectTexts("Key", "a\r")
			firstPage.expectTexts("IsTruncated", "true")
			f.sendRequest("GET /bucket?max-keys=2&"+listing+"a%0D", "").expectTexts("Key", "b\uFFFD/c", "ba")
		}
		f.sendRequest("GET /bucket?max-keys=2&delimiter=/", "").expectTexts("NextMarker", "a\r")
		f.sendRequest("GET /bucket?max-keys=2&delimiter=/&list-type=2", "").expectTexts("KeyCount", "1")
	})
}

func TestOnlyExistingKeysMayBeInvalidUTF8(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
	})
}
