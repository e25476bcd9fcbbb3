package s3api_test

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/s3api"
	"skerry/internal/api/sigv4"
	"skerry/internal/kv/protocol"
	"skerry/internal/object/access"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// The gateway has written nothing to the bucket, and cannot read its rules.
func TestTagsThatCouldExpireAVersionNeedTheRules(t *testing.T) {
	for isVersioned, expectedStatus := range map[bool]int{false: http.StatusOK, true: http.StatusServiceUnavailable} {
		virtualtime.Test(t, func(t *testing.T) {
			cluster := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 2})
			sendRequest := func(server int, signer *sigv4.Signer, requestLine, body string) int {
				node, recorder := cluster.Nodes[server], httptest.NewRecorder()
				handler := s3api.NewHandler(s3api.Options{Buckets: node.Buckets, Objects: node.Objects, Keys: node.Keys, Configurations: node.Configurations})
				handler.ServeHTTP(recorder, (&fixture{t: t, address: "storage.test", signer: signer}).buildRequest(requestLine, body))
				return recorder.Code
			}
			root, layout := sigv4.NewSigner(testnode.AccessKey, testnode.SecretKey, sigv4.DefaultRegion), cluster.Nodes[0].Layout.Current()
			rulesSet, key := layout.LocateSet("bucket", ""), "0"
			for index := 1; layout.LocateSet("bucket", key) == rulesSet; index++ {
				key = strconv.Itoa(index)
			}
			require.Equal(t, http.StatusOK, sendRequest(0, root, "PUT /bucket", ""))
			if isVersioned {
				require.NoError(t, cluster.Nodes[0].Buckets.SetVersioning(t.Context(), "bucket", protocol.VersioningEnabled))
			}
			require.Equal(t, http.StatusOK, sendRequest(0, root, "PUT /bucket/"+key, "data"))
			require.Equal(t, http.StatusOK, sendRequest(0, root, "PUT /bucket?lifecycle", formatNoncurrentRule("<Tag><Key>temporary</Key><Value>yes</Value></Tag>")))
			worker, err := cluster.Nodes[0].Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.ReadWrite})
			require.NoError(t, err)
			defer cluster.DetachSet(rulesSet)()
			time.Sleep(10 * time.Second)

			signer := sigv4.NewSigner(worker.ID, string(worker.Secret), sigv4.DefaultRegion)
			require.Equal(t, expectedStatus, sendRequest(1, signer, "PUT /bucket/"+key+"?tagging", tagDocument), "isVersioned=%t", isVersioned)
		})
	}
}
