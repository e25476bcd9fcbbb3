package s3api_test

import (
	"net/http"
	"testing"
	"time"

	"skerry/internal/api/s3api"
	"skerry/internal/api/sigv4"
	"skerry/internal/object/access"
)

func TestRolesAndBucketLimits(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "secret")
		u := f.createUpload("key")
		reader, limited := f.withKey(access.ReadOnly), f.withKey(access.ReadWrite, "own")
		unknown := f.withSigner(sigv4.NewSigner("UNKNOWN", "secret", sigv4.DefaultRegion))
		for readerStatus, requestLines := range map[string][]string{
			"200": {"GET /bucket", "GET /bucket?uploads", "GET /bucket/key", "GET /bucket/key?tagging", "GET " + u.target},
			"403 AccessDenied": {
				"PUT /bucket", "DELETE /bucket", "POST /bucket?delete", "PUT /bucket/key", "DELETE /bucket/key", "DELETE /bucket/key?tagging",
				"POST /bucket/key?uploads", "PUT " + u.target + "&partNumber=1", "POST " + u.target, "DELETE " + u.target,
			},
		} {
			for _, requestLine := range requestLines {
				reader.sendRequest(requestLine, "").expectStatus(readerStatus)
				limited.sendRequest(requestLine, "").expectStatus("403 AccessDenied")
				f.withSigner(nil).sendRequest(requestLine, "").expectStatus("403 AccessDenied")
				unknown.sendRequest(requestLine, "").expectStatus("403 InvalidAccessKeyId")
			}
		}

		limited.sendRequest("PUT /own", "").expectStatus("200")
		limited.sendRequest("GET /?max-buckets=1", "").expectTexts("Bucket/Name", "own").expectTexts("ContinuationToken")
		uploadID := limited.sendRequest("POST /own/copy?uploads", "").findText("UploadId")
		for _, target := range []string{"/own/copy", "/own/copy?partNumber=1&uploadId=" + uploadID} {
			limited.sendRequest("PUT "+target, "", "x-amz-copy-source: bucket/key").expectStatus("403 AccessDenied")
			limited.sendRequest("PUT "+target, "", "x-amz-copy-source: own/../bucket/key").expectStatus("404 NoSuchKey")
		}
	})
}

func TestPresignedRequests(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		presign := func(requestLine, body string) *http.Request {
			r := f.withSigner(nil).buildRequest(requestLine, body)
			f.signer.Presign(r, time.Minute)
			return r
		}
		f.readResponse(f.client.Do(presign("PUT /bucket/key?x-amz-meta-name=value", "data"))).expectStatus("200")
		f.readResponse(f.client.Do(presign("PUT /bucket/key?x-amz-server-side-encryption=AES256", ""))).expectStatus("501 NotImplemented")
		f.readResponse(f.client.Do(presign("PUT /bucket/copy?x-amz-copy-source=bucket/key", ""))).expectStatus("200")
		download := presign("GET /bucket/copy", "")
		f.readResponse(f.client.Do(download)).expectBody("data").
			expectHeaders("x-amz-meta-name: value", "Content-Security-Policy: sandbox allow-scripts allow-downloads")
		download.Method = http.MethodDelete
		f.readResponse(f.client.Do(download)).expectStatus("403 SignatureDoesNotMatch")

		extended := presign("PUT /bucket/other", "")
		extended.Header.Set("X-Amz-Copy-Source", "bucket/key")
		f.readResponse(f.client.Do(extended)).expectStatus("403 AccessDenied")
	})
}
