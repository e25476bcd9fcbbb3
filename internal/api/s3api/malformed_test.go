package s3api_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/s3api"
	"skerry/internal/api/sigv4"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestUploadWithoutFramingIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "data")
		var encoded strings.Builder
		require.NoError(t, f.buildRequest("PUT /bucket/key", "").Write(&encoded))
		conn := f.dialServer()
		_, err := io.WriteString(conn, strings.Replace(encoded.String(), "Content-Length: 0\r\n", "", 1))
		require.NoError(t, err)
		f.readResponse(http.ReadResponse(bufio.NewReader(conn), nil)).expectStatus("411 MissingContentLength")
		f.sendRequest("GET /bucket/key", "").expectBody("data")
	})
}

func TestAmbiguousElementsAreRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "data")
		for _, element := range []string{"<Key>key</Key>", "<ETag>0</ETag><ETag>*</ETag>"} {
			f.sendRequest("POST /bucket?delete", "<Delete><Object><Key>key</Key>"+element+"</Object></Delete>").expectStatus("400 MalformedXML")
		}
		for _, element := range []string{"<Key>b</Key>", "<value>1</value>"} {
			f.sendRequest("PUT /bucket/key?tagging", "<Tagging><TagSet><Tag><Key>a</Key>"+element+"</Tag></TagSet></Tagging>").expectStatus("400 MalformedXML")
		}
		f.sendRequest("PUT /bucket?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><ObjectSizeGreaterThan/></Filter>"+
			"<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>").expectStatus("400 MalformedXML")
		f.sendRequest("GET /bucket/key", "").expectBody("data")
	})
}

func TestUnusualRequestForms(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "data")
		f.sendRequest("GET /bucket/key?partNumber=1", "", `If-Range: "other"`).expectStatus("206")
		f.sendRequest("GET /bucket/key?unknown", "").expectHeaders("Vary: Origin")
		creation := f.buildRequest("PUT /other", "")
		creation.TransferEncoding, creation.Body = []string{"chunked"}, io.NopCloser(strings.NewReader(""))
		f.readResponse(f.client.Do(creation)).expectStatus("200")
	})
}

func TestServerHostNamesNoBucket(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{Domains: []string{"storage.test"}, IsServerHost: func(host string) bool { return host == "node.storage.test" }})
		f.putObject("key", "data", "Host: node.storage.test:9000")
		f.sendRequest("GET /bucket/key", "", "Host: s3.storage.test").expectBody("data")
		f.sendRequest("GET /key", "", "Host: bucket.storage.test").expectBody("data")
	})
}

func TestDeleteObjectsFailsAsAWholeIfAKeyNeedsARetry(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 2})
		node := cluster.Nodes[0]
		require.NoError(t, node.Buckets.CreateBucket(t.Context(), "bucket"))
		var objects strings.Builder
		for index := range 16 {
			fmt.Fprintf(&objects, "<Object><Key>%d</Key></Object>", index)
		}
		f := &fixture{t: t, address: "storage.test", signer: sigv4.NewSigner(testnode.AccessKey, testnode.SecretKey, sigv4.DefaultRegion)}
		handler := s3api.NewHandler(s3api.Options{Buckets: node.Buckets, Objects: node.Objects, Keys: node.Keys, Configurations: node.Configurations})
		deleteObjects := func() *httptest.ResponseRecorder {
			recorder := httptest.NewRecorder()
			handler.ServeHTTP(recorder, f.buildRequest("POST /bucket?delete", "<Delete>"+objects.String()+"</Delete>"))
			return recorder
		}
		require.Equal(t, http.StatusOK, deleteObjects().Code)
		cluster.DetachSet(1)
		failure := deleteObjects()
		require.Equal(t, http.StatusServiceUnavailable, failure.Code)
		require.Contains(t, failure.Body.String(), "of 16 keys")
	})
}
