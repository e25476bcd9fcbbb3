package s3api_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"skerry/internal/api/s3api"
	"skerry/internal/object/access"
)

const (
	viewerOrigin = "Origin: https://igv.example.org"
	corsDocument = `<CORSConfiguration>
		<CORSRule>
			<AllowedOrigin>https://*.example.org</AllowedOrigin>
			<AllowedMethod>GET</AllowedMethod><AllowedMethod>PUT</AllowedMethod>
			<AllowedHeader>Range</AllowedHeader><AllowedHeader>x-amz-*</AllowedHeader>
			<ExposeHeader>Content-Range</ExposeHeader><MaxAgeSeconds>600</MaxAgeSeconds>
		</CORSRule>
		<CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>HEAD</AllowedMethod></CORSRule>
	</CORSConfiguration>`
	lifecycleDocument = `<LifecycleConfiguration><Rule>
		<Filter><Prefix>tmp/</Prefix></Filter><Status>Enabled</Status><Expiration><Days>7</Days></Expiration>
	</Rule></LifecycleConfiguration>`
)

func TestBucketConfigurationsAreStoredOrRefusedWhole(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		reader := f.withKey(access.ReadOnly)
		for target, kind := range map[string]struct{ document, absent, element, value, invalidValue string }{
			"/bucket?cors":      {document: corsDocument, absent: "404 NoSuchCORSConfiguration", element: "ExposeHeader", value: "Content-Range", invalidValue: "a&#10;b: c"},
			"/bucket?lifecycle": {document: lifecycleDocument, absent: "404 NoSuchLifecycleConfiguration", element: "Days", value: "7", invalidValue: "0"},
		} {
			f.sendRequest("GET "+target, "").expectStatus(kind.absent)
			reader.sendRequest("PUT "+target, kind.document).expectStatus("403 AccessDenied")
			f.sendRequest("PUT "+target, kind.document).expectStatus("200")
			reader.sendRequest("DELETE "+target, "").expectStatus("403 AccessDenied")
			for expected, document := range map[string]string{
				"400 InvalidArgument":          strings.Replace(kind.document, kind.value, kind.invalidValue, 1),
				"501 NotImplemented":           strings.ReplaceAll(kind.document, kind.element, "Other"),
				"400 MalformedXML":             kind.document + kind.document,
				"400 MaxMessageLengthExceeded": kind.document + strings.Repeat(" ", 512<<10),
			} {
				f.sendRequest("PUT "+target, document).expectStatus(expected)
			}
			reader.sendRequest("GET "+target, "").expectStatus("200").expectTexts(kind.element, kind.value)

			f.sendRequest("DELETE "+target, "").expectStatus("204")
			f.sendRequest("GET "+target, "").expectStatus(kind.absent)
			f.sendRequest("PUT "+target, kind.document).expectStatus("200")
			f.sendRequest("DELETE /bucket", "").expectStatus("204")
			f.sendRequest("PUT "+target, kind.document).expectStatus("404 NoSuchBucket")
			f.sendRequest("PUT /bucket", "").expectStatus("200")
			f.sendRequest("GET "+target, "").expectStatus(kind.absent)
		}
	})
}

func TestPreflightFollowsTheRules(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		sendPreflight := func(path, origin, method, headerNames string) *response {
			return f.withSigner(nil).sendRequest("OPTIONS "+path, "", origin,
				"Access-Control-Request-Method: "+method, "Access-Control-Request-Headers: "+headerNames)
		}
		const forbidden = "403 AccessForbidden"
		sendPreflight("/bucket/key", viewerOrigin, "GET", "").expectStatus(forbidden)
		sendPreflight("/absent/key", viewerOrigin, "GET", "").expectStatus(forbidden)

		f.sendRequest("PUT /bucket?cors", corsDocument).expectStatus("200")
		sendPreflight("/bucket/key?uploadId=1", viewerOrigin, "PUT", "range, X-Amz-Date").expectStatus("200").expectHeaders(
			"Access-Control-Allow-Origin: https://igv.example.org", "Access-Control-Allow-Methods: GET, PUT",
			"Access-Control-Allow-Headers: range, X-Amz-Date", "Access-Control-Max-Age: 600")
		sendPreflight("/bucket", "Origin: http://other", "HEAD", "").expectStatus("200").expectHeaders(
			"Access-Control-Allow-Origin: *", "Access-Control-Allow-Credentials: ")
		sendPreflight("/bucket/key", viewerOrigin, "DELETE", "").expectStatus(forbidden)
		sendPreflight("/bucket/key", viewerOrigin, "GET", "range,authorization").expectStatus(forbidden)
		sendPreflight("/bucket/key", viewerOrigin+".invalid", "GET", "").expectStatus(forbidden).expectHeaders("Access-Control-Allow-Origin: ")
	})
}

func TestCORSRulesExposeResponsesAndGrantNoAccess(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "data")
		f.sendRequest("PUT /bucket?cors", corsDocument).expectStatus("200")
		const allowed = "Access-Control-Allow-Origin: https://igv.example.org"
		f.sendRequest("GET /bucket/key", "", viewerOrigin).expectBody("data").expectHeaders(allowed, "Access-Control-Expose-Headers: Content-Range")
		f.withSigner(nil).sendRequest("GET /bucket/key", "", viewerOrigin).expectStatus("403 AccessDenied").expectHeaders(allowed)
		f.sendRequest("GET /bucket/key", "", "Origin: https://other").expectBody("data").expectHeaders("Access-Control-Allow-Origin: ")
	})
}

func BenchmarkCrossOriginGet(b *testing.B) {
	f := newFixture(b, s3api.Options{})
	f.putObject("key", generateData(4096))
	f.sendRequest("PUT /bucket?cors", corsDocument).expectStatus("200")
	for name, headers := range map[string][]string{"without_origin": nil, "with_origin": {viewerOrigin}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f.sendRequest("GET /bucket/key", "", headers...).expectStatus("200")
			}
		})
	}
}

func TestKeyThatCannotDeleteCannotStoreLifecycleRules(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const allowAll = `{"Effect": "Allow", "Action": "s3:*", "Resource": "*"}`
		f := newFixture(t, s3api.Options{})
		for _, action := range []string{"s3:DeleteObject", "s3:PutLifecycleConfiguration"} {
			restricted := f.withPolicy(allowAll + `, {"Effect": "Deny", "Action": "` + action + `", "Resource": "*"}`)
			restricted.sendRequest("PUT /bucket?lifecycle", lifecycleDocument).expectStatus("403 AccessDenied")
			restricted.sendRequest("PUT /bucket?cors", corsDocument).expectStatus("200")
		}
		f.withPolicy(allowAll).sendRequest("PUT /bucket?lifecycle", lifecycleDocument).expectStatus("200")
	})
}

func TestLifecycleRuleCannotOverrideADeny(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		owner := newFixture(t, s3api.Options{})
		f := owner.withPolicy(`{"Effect": "Allow", "Action": "s3:*", "Resource": "*"},
		{"Effect": "Deny", "Action": ["s3:DeleteObject", "s3:PutObject", "s3:Abort*"], "Resource": "arn:aws:s3:::bucket/raw/*"}`)
		uploadDocument := strings.NewReplacer("Expiration", "AbortIncompleteMultipartUpload", "Days", "DaysAfterInitiation").Replace(lifecycleDocument)
		for _, document := range []string{lifecycleDocument, uploadDocument} {
			f.sendRequest("PUT /bucket?lifecycle", document).expectStatus("200")
			for _, prefix := range []string{"", "r", "raw/", "raw/2027/"} {
				f.sendRequest("PUT /bucket?lifecycle", strings.Replace(document, "tmp/", prefix, 1)).expectStatus("403 AccessDenied")
			}
			f.sendRequest("GET /bucket?lifecycle", "").expectTexts("Prefix", "tmp/")
		}

		const expiryTag = "<Tag><Key>temporary</Key><Value>true</Value></Tag>"
		const tagging = "<Tagging><TagSet>" + expiryTag + "</TagSet></Tagging>"
		owner.sendRequest("PUT /bucket?lifecycle", strings.Replace(lifecycleDocument, "<Prefix>tmp/</Prefix>", expiryTag, 1)).expectStatus("200")
		owner.putObject("raw/sample", "data")
		owner.putObject("tmp/sample", "data")
		f.sendRequest("PUT /bucket/raw/sample?tagging", tagging).expectStatus("403 AccessDenied")
		f.sendRequest("PUT /bucket/raw/sample?tagging", strings.Replace(tagging, "true", "false", 1)).expectStatus("200")
		f.sendRequest("PUT /bucket/tmp/sample?tagging", tagging).expectStatus("200")
	})
}

type encryptedCluster struct{}

func (encryptedCluster) IsEncrypted() bool { return true }

func (encryptedCluster) CheckEncryption(context.Context) (bool, error) { return true, nil }

func TestBucketEncryptionAcceptsOnlyTheActualOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const target = " /bucket?encryption"
		const document = `<ServerSideEncryptionConfiguration><Rule>
		<ApplyServerSideEncryptionByDefault><KMSMasterKeyID/><SSEAlgorithm>AES256</SSEAlgorithm></ApplyServerSideEncryptionByDefault>
		<BucketKeyEnabled>false</BucketKeyEnabled>
	</Rule></ServerSideEncryptionConfiguration>`
		newFixture(t, s3api.Options{}).sendRequest("PUT"+target, document).expectStatus("501 NotImplemented")

		f := newFixture(t, s3api.Options{Encryption: encryptedCluster{}})
		f.sendRequest("PUT"+target, document).expectStatus("200")
		f.sendRequest("PUT /absent?encryption", document).expectStatus("404 NoSuchBucket")
		f.sendRequest("PUT"+target, "<ServerSideEncryptionConfiguration/>").expectStatus("400 MalformedXML")
		for original, replacement := range map[string]string{
			"AES256": "aws:kms", "false": "true", "<KMSMasterKeyID/>": "<KMSMasterKeyID>key</KMSMasterKeyID>", "BucketKeyEnabled": "Other",
		} {
			f.sendRequest("PUT"+target, strings.ReplaceAll(document, original, replacement)).expectStatus("501 NotImplemented")
		}
		f.sendRequest("DELETE"+target, "").expectStatus("204")
		f.sendRequest("GET"+target, "").expectTexts("SSEAlgorithm", "AES256")
	})
}

func TestEmptyContentMD5IsAnInvalidDigest(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		newFixture(t, s3api.Options{}).sendRequest("PUT /bucket/key", "data", "Content-MD5: ").expectStatus("400 InvalidDigest")
	})
}

func TestCacheableResponsesNameTheHeadersThatTheyDependOn(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const objectVary = "Vary: Origin, X-Amz-Checksum-Mode, X-Amz-Tagging-Directive"
		f := newFixture(t, s3api.Options{Internal: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})})
		etag := f.putObject("key", "data")
		f.sendRequest("PUT /bucket?cors", corsDocument).expectStatus("200")
		for _, header := range []string{"Accept: */*", viewerOrigin, "Origin: https://other", "If-None-Match: " + etag} {
			for _, requestLine := range []string{"GET /bucket/key", "HEAD /bucket/key", "GET /bucket/absent"} {
				f.sendRequest(requestLine, "", header).expectHeaders(objectVary)
			}
		}
		f.sendRequest("HEAD /bucket", "").expectHeaders("Vary: Origin")
		f.sendRequest("GET /bucket/key?attributes", "", "X-Amz-Object-Attributes: ETag").
			expectHeaders("Vary: Origin, X-Amz-Max-Parts, X-Amz-Object-Attributes, X-Amz-Part-Number-Marker")
		f.sendRequest("OPTIONS /bucket/key", "", "Origin: https://other", "Access-Control-Request-Method: GET").
			expectHeaders("Vary: Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
		f.sendRequest("GET /-/metrics", "").expectHeaders("Cache-Control: no-store")
	})
}
