package s3api_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"skerry/internal/api/s3api"
)

func TestInputsThatWouldBeIgnoredAreRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const (
			invalid     = "400 InvalidArgument"
			unsupported = "501 NotImplemented"
			copySource  = "x-amz-copy-source: bucket/source"
			unsigned    = "x-amz-content-sha256: UNSIGNED-PAYLOAD"
			chunks      = "3\r\nnew\r\n0\r\n"
		)
		f := newFixture(t, s3api.Options{})
		f.putObject("source", "copied")
		f.putObject("key", "old", "x-amz-tagging: a=1")
		expectRefusal := func(status, requestLine, body string, headers ...string) {
			t.Helper()
			f.sendRequest(requestLine, body, headers...).expectStatus(status)
			f.sendRequest("GET /bucket/key", "").expectBody("old").expectHeaders("x-amz-tagging-count: 1")
		}
		for _, requestLine := range []string{"PUT /bucket/key", "DELETE /bucket/key"} {
			expectRefusal(invalid, requestLine, "", "If-Match: ")
			expectRefusal(invalid, requestLine, "", "If-None-Match: ")
			expectRefusal("412 PreconditionFailed", requestLine, "", `If-Match: ""`)
			expectRefusal(invalid, requestLine+"?versionId=", "")
			expectRefusal(invalid, requestLine+"?versionId=null&versionId=7", "")
			expectRefusal(invalid, requestLine+"?partNumber=1", "")
			expectRefusal(invalid, requestLine+"?content-md5=JfnnlDI7RTiF9RgfG2JNCw%3D%3D", "")
			expectRefusal("400 BadDigest", requestLine, "", "Content-MD5: JfnnlDI7RTiF9RgfG2JNCw==")
			for _, header := range []string{"Content-Range: bytes 3-5/6", "Range: bytes=0-1", "If-Modified-Since: " + pastDate, "x-amz-future-feature: on"} {
				expectRefusal(unsupported, requestLine, "", header)
			}
		}
		expectRefusal(invalid, "DELETE /bucket?prefix=key", "")
		expectRefusal(invalid, "GET /bucket?start-after=key", "")
		expectRefusal(invalid, "GET /bucket?list-type=2&fetch-owner=yes", "")
		expectRefusal(unsupported, "DELETE /bucket/key?tagging", "", `If-Match: "other"`)
		expectRefusal("400 MalformedXML", "PUT /bucket/key?tagging", "<Tagging><Tags/></Tagging>")

		expectRefusal(unsupported, "PUT /bucket/key?x-amz-server-side-encryption=AES256", "new")
		expectRefusal(unsupported, "PUT /bucket/key?x-amz-storage-class=STANDARD_IA", "new")
		expectRefusal("400 BadDigest", "PUT /bucket/key?x-amz-checksum-crc32=AAAAAA%3D%3D", "new")
		for _, query := range []string{"x-amz-meta-a=2", "X-Amz-Expires=1", "x-amz-meta-a%20b=1"} {
			expectRefusal("400 AuthorizationQueryParametersError", "PUT /bucket/key?"+query, "new", "x-amz-meta-a: 1")
		}

		expectRefusal(unsupported, "PUT /bucket/key", "", copySource, "x-amz-copy-source-range: bytes=0-1")
		expectRefusal(unsupported, "PUT /bucket/key", "", copySource, "x-amz-checksum-crc32: AAAAAA==")
		expectRefusal("405 MethodNotAllowed", "PUT /bucket/", "", copySource)
		expectRefusal(unsupported, "PUT /bucket/key", "", "x-amz-copy-source-if-match: *")
		expectRefusal(unsupported, "PUT /bucket/key", "", "x-amz-website-redirect-location: /other")
		expectRefusal(invalid, "PUT /bucket/key", "", copySource+"?versionId=")
		expectRefusal(invalid, "PUT /bucket/key", "", copySource, "x-amz-copy-source-if-unmodified-since: yesterday")
		expectRefusal("400 MaxMessageLengthExceeded", "PUT /bucket/key", "new", copySource)

		expectRefusal(invalid, "PUT /bucket/key", chunks+"\r\n", unsigned, "Content-Encoding: aws-chunked")
		expectRefusal(invalid, "PUT /bucket/key", chunks+"\r\n", unsigned, "x-amz-decoded-content-length: 3")
		expectRefusal("400 MalformedTrailerError", "PUT /bucket/key", chunks+"x-amz-checksum-crc32:AAAAAA==\r\n\r\n", trailerEncoding)
		expectRefusal(unsupported, "PUT /bucket/key", chunks+"crc32:AAAAAA==\r\n\r\n", trailerEncoding, "x-amz-trailer: crc32")
		withTrailer := f.buildRequest("PUT /bucket/key", "new", "Transfer-Encoding: chunked")
		withTrailer.Trailer = http.Header{"X-Amz-Checksum-Crc32": {"AAAAAA=="}}
		f.readResponse(f.client.Do(withTrailer)).expectStatus(unsupported)

		for element, code := range map[string]string{"<ETag/>": "InvalidArgument", "<VersionId/>": "InvalidArgument", "<IfMatch>a</IfMatch>": "NotImplemented"} {
			f.sendRequest("POST /bucket?delete", "<Delete><Object><Key>key</Key>"+element+"</Object></Delete>").expectTexts("Error/Code", code)
		}
		expectRefusal("400 MalformedXML", "POST /bucket?delete", "<Delete><Object><Key>key</Key></Object></Delete><Delete/>")
	})
}

func TestParametersAndHeadersOfClientsAreHonoured(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("key?x-amz-meta-sample=42&x-label=run7", "data", "x-amz-acl: ", "x-amz-user-agent: sdk", "X-Forwarded-Proto: https")
		f.sendRequest("GET /bucket/key", "", "x-amz-te: append-md5", "x-amz-api-version: 2006-03-01", "Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==").
			expectBody("data").expectHeaders("x-amz-meta-sample: 42")
		f.sendRequest("HEAD /bucket/key", "", "Range: bytes=1-", `If-Range: "other"`).expectStatus("200")
		uploadID := f.sendRequest("POST /bucket/key?uploads", "").findText("UploadId")
		f.sendRequest("DELETE /bucket/key?uploadId="+uploadID, "", "x-amz-sdk-checksum-algorithm: CRC32").expectStatus("204")
	})
}

func TestHeadersOfOtherOperationsAreIgnored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		owner := newFixture(t, s3api.Options{})
		// An ignored x-amz-tagging needs no permission.
		f := owner.withPolicy(`{"Effect": "Allow", "Action": "s3:*", "Resource": "*"}, {"Effect": "Deny", "Action": "s3:PutObjectTagging", "Resource": "*"}`)
		copyHeaders := []string{"x-amz-metadata-directive: REPLACE", "x-amz-tagging-directive: COPY", "x-amz-checksum-mode: ENABLED"}
		objectHeaders := append([]string{
			"x-amz-meta-a: 1", "x-amz-tagging: a=1", "x-amz-storage-class: GLACIER", "x-amz-acl: private", "x-amz-grant-read: id=other",
			"x-amz-website-redirect-location: /other", "x-amz-metadata-directive: REPLACE",
		}, copyHeaders[2])

		f.putObject("key", "data", copyHeaders...)
		uploadID := f.sendRequest("POST /bucket/key?uploads", "", append(copyHeaders, "x-amz-copy-source: bucket/absent")...).findText("UploadId")
		upload := " /bucket/key?uploadId=" + uploadID
		f.sendRequest("PUT"+upload+"&partNumber=1", "part", objectHeaders...).expectStatus("200")
		etag := f.sendRequest("PUT"+upload+"&partNumber=1", "", append(objectHeaders, "x-amz-copy-source: bucket/key")...).findText("ETag")
		completion := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
		f.sendRequest("POST"+upload, completion, objectHeaders...).expectStatus("200")
		f.sendRequest("GET /bucket/key", "", objectHeaders...).expectBody("data").expectHeaders("x-amz-meta-a: ", "x-amz-tagging-count: ")

		for _, requestLine := range []string{"GET /", "GET /bucket", "HEAD /bucket", "GET /bucket/key?tagging"} {
			f.sendRequest(requestLine, "", append(objectHeaders, "Range: bytes=0-0", `If-None-Match: "a"`, "x-amz-object-lock-mode: COMPLIANCE")...).expectStatus("200")
		}
		for _, promise := range []string{`If-Match: "a"`, "x-amz-server-side-encryption-customer-key: key", "x-amz-expected-bucket-owner: 1", "x-amz-future-feature: on"} {
			f.sendRequest("GET /bucket/key?tagging", "", promise).expectStatus("501 NotImplemented")
		}
		f.sendRequest("PUT"+upload+"&partNumber=1", "", "x-amz-object-lock-mode: COMPLIANCE").expectStatus("501 NotImplemented")
		f.sendRequest("DELETE /bucket/key", "", objectHeaders...).expectStatus("204")
	})
}

func TestRefusalsNameTheUnsupportedFeature(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		expectCause := func(r *response, cause string) {
			t.Helper()
			assert.Contains(t, r.expectStatus("501 NotImplemented").findText("Message"), cause)
		}
		unsigned := f.withSigner(nil)
		expectCause(unsigned.sendRequest("POST /bucket", "form", "Content-Type: multipart/form-data; boundary=a"), "form upload")
		expectCause(unsigned.sendRequest("GET /bucket?events=b&events=a&ping=10&prefix=&suffix=", ""), "events")
		unsigned.sendRequest("POST /", "Action=ListUsers").expectTexts("ErrorResponse/Error/Code", "InvalidAction")
		expectCause(f.sendRequest("PUT /bucket?lifecycle", "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>"+
			"<NoncurrentVersionTransition/></Rule></LifecycleConfiguration>"), "Rule/NoncurrentVersionTransition")
	})
}
