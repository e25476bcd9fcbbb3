package s3api_test

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/sigv4"
	"skerry/internal/format/recordname"
	"skerry/internal/object/access"
	"skerry/internal/object/lifecycle"
	"skerry/internal/testutil/knownbug"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
	"skerry/internal/testutil/virtualtime"
)

func TestRulesNameTheirAuthorFromFormatVersion4(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := testnode.Start(t, testnode.Options{ServerCount: 4})
		node := cluster.Nodes[0]
		handler := node.NewHTTPHandler(cluster.Config, slog.New(slog.DiscardHandler))
		require.NoError(t, node.Buckets.CreateBucket(t.Context(), "bucket"))
		readAuthor := func() string {
			document, err := node.Buckets.GetBucketConfiguration(t.Context(), "bucket", recordname.KindLifecycle)
			require.NoError(t, err)
			return lifecycle.FindAuthor(document)
		}
		const body = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
		storeRules := func(accessKeyID, secret string) {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "http://server/bucket?lifecycle", strings.NewReader(body))
			request.RequestURI = request.URL.RequestURI()
			sigv4.NewSigner(accessKeyID, secret, sigv4.DefaultRegion).SignAt(request, sigv4.HashPayload([]byte(body)), time.Now())
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, request)
			require.Equal(t, http.StatusOK, response.Code, response.Body.String())
		}
		key, err := node.Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.ReadWrite})
		require.NoError(t, err)
		// Before format version 4, the stored document had no author.
		require.NoError(t, node.Buckets.SetBucketConfiguration(t.Context(), "bucket", recordname.KindLifecycle, []byte(body)))
		var violation error
		if readAuthor() == "" {
			violation = errors.New("the rules have no author")
		}
		knownbug.Expect(t, "rules from before format version 4 outlast the revocation of their key", violation)

		storeRules(key.ID, string(key.Secret))
		require.Equal(t, key.ID, readAuthor())
		storeRules(testnode.AccessKey, testnode.SecretKey)
		require.NotEmpty(t, readAuthor())
		require.NoError(t, testobject.GetError(node.Keys.FindAuthor(t.Context(), readAuthor())))
	})
}
