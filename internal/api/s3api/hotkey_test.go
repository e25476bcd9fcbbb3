package s3api_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/s3api"
	"skerry/internal/object"
)

func TestFrequentOverwritesAreStoredInline(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		node, body := f.cluster.Nodes[0], strings.Repeat("x", object.MaxInlineBytes+1)
		for writeCount := 1; ; writeCount++ {
			require.Less(t, writeCount, 200)
			f.putObject("manifest", body)
			value, err := node.Records.Get(t.Context(), node.Objects.LocateObject("bucket", "manifest"), false)
			require.NoError(t, err)
			if !value.HasExtents {
				require.Greater(t, writeCount, 10)
				break
			}
		}
		f.sendRequest("PUT /bucket/manifest", body+"y", "If-Match: other").expectStatus("412 PreconditionFailed")
		f.sendRequest("GET /bucket/manifest", "").expectBody(body)
		f.sendRequest("GET /bucket/manifest", "", "Range: bytes=131070-").expectBody("xxx")
	})
}
