package s3api_test

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admission"
	"skerry/internal/api/audit"
	"skerry/internal/api/s3api"
	"skerry/internal/api/sigv4"
	"skerry/internal/base/fair"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/bucketconfig"
	"skerry/internal/testutil/testnode"
)

const accessDenied = "403 AccessDenied"

// formatStatement takes "*" or an access key, and a resource without the prefix of its ARN.
func formatStatement(effect, principal, action, resource, condition string) string {
	if principal != "*" {
		principal = policy.Principal{KeyID: principal}.FormatARN()
	}
	if condition != "" {
		condition = `, "Condition": ` + condition
	}
	return fmt.Sprintf(`{"Effect": %q, "Principal": {"AWS": %q}, "Action": %q, "Resource": "arn:aws:s3:::%s"%s}`, effect, principal, action, resource, condition)
}

func formatPolicy(statements ...string) string {
	return `{"Version": "2012-10-17", "Statement": [` + strings.Join(statements, ",") + `]}`
}

func (f *fixture) withRootKey() *fixture {
	return f.withSigner(sigv4.NewSigner(testnode.AccessKey, testnode.SecretKey, sigv4.DefaultRegion))
}

func (f *fixture) putPolicy(statements ...string) {
	f.t.Helper()
	f.withRootKey().sendRequest("PUT /bucket?policy", formatPolicy(statements...)).expectStatus("204")
}

func (f *fixture) removePublicAccessBlock() {
	f.withRootKey().sendRequest("DELETE /bucket?publicAccessBlock", "").expectStatus("204")
}

func TestBucketIsPublicOnlyByBothItsBlockAndItsPolicy(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		writer := newFixture(t, s3api.Options{})
		root, anonymous := writer.withRootKey(), writer.withSigner(nil)
		writer.putObject("public/a", "data", "X-Amz-Acl: public-read")
		writer.putObject("private/a", "data")
		document := formatPolicy(
			formatStatement("Allow", "*", "s3:GetObject", "bucket/public/*", ""),
			formatStatement("Allow", "*", "s3:ListBucket", "bucket", `{"StringLike": {"s3:prefix": "public/*"}}`))

		root.sendRequest("GET /bucket?publicAccessBlock", "").expectTexts("BlockPublicPolicy", "true")
		assert.Contains(t, root.sendRequest("PUT /bucket?policy", document).expectStatus(accessDenied).body, "delete-public-access-block")
		writer.sendRequest("DELETE /bucket?publicAccessBlock", "").expectStatus(accessDenied)
		root.removePublicAccessBlock()
		root.sendRequest("GET /bucket?publicAccessBlock", "").expectStatus("404 NoSuchPublicAccessBlockConfiguration")
		anonymous.sendRequest("GET /bucket/public/a", "").expectStatus(accessDenied)
		writer.sendRequest("PUT /bucket?policy", document).expectStatus(accessDenied)
		root.sendRequest("PUT /bucket?policy", document).expectStatus("204")
		assert.JSONEq(t, document, writer.sendRequest("GET /bucket?policy", "").body)
		root.sendRequest("GET /bucket?policyStatus", "").expectTexts("IsPublic", "true")

		anonymous.sendRequest("GET /bucket/public/a", "", "Range: bytes=1-2").expectBody("at").expectHeaders("X-Content-Type-Options: nosniff")
		anonymous.sendRequest("GET /bucket?list-type=2&prefix=public/", "").expectTexts("Key", "public/a")
		for requestLine, expected := range map[string]string{
			"GET /bucket/public/absent": "404 NoSuchKey", "GET /bucket/public/a?response-content-type=text/html": "400 InvalidRequest",
			"GET /bucket/private/a": accessDenied, "GET /bucket/private/absent": accessDenied, "GET /bucket?prefix=p": accessDenied, "GET /": accessDenied,
			"GET /bucket/public/a?tagging": accessDenied, "GET /bucket?policy": accessDenied, "PUT /bucket/public/a": accessDenied,
			"POST /bucket?delete": accessDenied, "GET /absent/public/a": accessDenied, "GET /bucket/public/a?X-Amz-Signature=00": accessDenied,
		} {
			anonymous.sendRequest(requestLine, "").expectStatus(expected)
		}

		const block = "<PublicAccessBlockConfiguration><%[1]s>true</%[1]s></PublicAccessBlockConfiguration>"
		root.sendRequest("PUT /bucket?publicAccessBlock", fmt.Sprintf(block, "RestrictPublicBucket")).expectStatus("400 MalformedXML")
		root.sendRequest("PUT /bucket?publicAccessBlock", fmt.Sprintf(block, "RestrictPublicBuckets")).expectStatus("200")
		root.sendRequest("GET /bucket?publicAccessBlock", "").expectTexts("BlockPublicPolicy", "false").expectTexts("RestrictPublicBuckets", "true")
		anonymous.sendRequest("GET /bucket/public/a", "").expectStatus(accessDenied)
	})
}

func TestRecreatedBucketIsPrivate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.removePublicAccessBlock()
		f.putPolicy(formatStatement("Allow", "*", "s3:ListBucket", "bucket", ""))
		f.withSigner(nil).sendRequest("GET /bucket", "").expectStatus("200")
		f.sendRequest("DELETE /bucket", "").expectStatus("204")
		f.sendRequest("PUT /bucket", "").expectStatus("200")
		f.withSigner(nil).sendRequest("GET /bucket", "").expectStatus(accessDenied)
		f.sendRequest("GET /bucket?policy", "").expectStatus("404 NoSuchBucketPolicy")
		f.sendRequest("GET /bucket?publicAccessBlock", "").expectTexts("RestrictPublicBuckets", "true")
	})
}

func TestAnonymousWritesReachNoOtherDataAndNoSetting(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.sendRequest("PUT /other", "").expectStatus("200")
		f.sendRequest("PUT /other/patient", "data").expectStatus("200")
		f.removePublicAccessBlock()
		f.putPolicy(formatStatement("Allow", "*", "s3:*", "bucket/*", ""), formatStatement("Allow", "*", "s3:*", "bucket", ""))
		anonymous := f.withSigner(nil)
		anonymous.putObject("a", "data")
		anonymous.sendRequest("PUT /bucket/b", "", "X-Amz-Copy-Source: other/patient").expectStatus(accessDenied)
		anonymous.sendRequest("PUT /bucket/b?x-amz-copy-source=other/patient", "").expectStatus(accessDenied)
		for _, requestLine := range []string{"DELETE /bucket?policy", "GET /bucket?policy", "DELETE /bucket?publicAccessBlock", "PUT /bucket?lifecycle", "DELETE /bucket"} {
			anonymous.sendRequest(requestLine, "").expectStatus(accessDenied)
		}
	})
}

func TestBucketPolicyAppliesToEveryObjectOfARequest(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.sendRequest("PUT /own", "").expectStatus("200")
		for _, key := range []string{"shared/a", "shared/b", "shared/embargo", "private"} {
			f.putObject(key, "data")
		}
		key, err := f.cluster.Nodes[0].Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.ReadWrite, Buckets: []string{"own"}})
		require.NoError(t, err)
		guest := f.withSigner(sigv4.NewSigner(key.ID, string(key.Secret), sigv4.DefaultRegion))
		f.putPolicy(formatStatement("Allow", key.ID, "s3:*Object", "bucket/shared/*", ""), formatStatement("Deny", "*", "s3:*", "bucket/shared/embargo", ""))

		for source, expected := range map[string]string{"shared/a": "200", "shared/embargo": accessDenied, "private": accessDenied} {
			guest.sendRequest("GET /bucket/"+source, "").expectStatus(expected)
			guest.sendRequest("PUT /own/copy", "", "X-Amz-Copy-Source: bucket/"+source).expectStatus(expected)
		}
		guest.sendRequest("POST /bucket?delete", "<Delete><Object><Key>shared/b</Key></Object><Object><Key>shared/embargo</Key></Object><Object><Key>private</Key></Object></Delete>").
			expectTexts("Deleted/Key", "shared/b").expectTexts("Error/Code", "AccessDenied", "AccessDenied")
		f.withRootKey().sendRequest("GET /bucket/shared/embargo", "").expectStatus(accessDenied)
		f.withKey(access.Monitor).sendRequest("GET /bucket/shared/a", "").expectStatus(accessDenied)
	})
}

func TestRootKeyCanReplaceAPolicyThatDeniesEverything(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		root, admin := f.withRootKey(), f.withKey(access.Admin)
		admin.sendRequest("PUT /bucket?policy", formatPolicy(formatStatement("Deny", "*", "s3:*Bucket*", "bucket", ""))).expectStatus("204")
		admin.sendRequest("DELETE /bucket?policy", "").expectStatus(accessDenied)
		root.sendRequest("GET /bucket", "").expectStatus(accessDenied)
		root.sendRequest("GET /bucket?policy", "").expectStatus("200")
		root.sendRequest("DELETE /bucket?policy", "").expectStatus("204")
		f.sendRequest("GET /bucket", "").expectStatus("200")

		response := root.sendRequest("PUT /bucket?policy", formatPolicy(formatStatement("Deny", "SKMISTYPED", "s3:GetObject", "bucket/*", "")))
		assert.Contains(t, response.expectStatus("400 MalformedPolicy").body, "SKMISTYPED does not exist")
		root.sendRequest("PUT /bucket?policy", strings.Repeat(" ", 1<<20)).expectStatus("400 MaxMessageLengthExceeded")
		root.sendRequest("PUT /absent?publicAccessBlock", "<PublicAccessBlockConfiguration/>").expectStatus("404 NoSuchBucket")
	})
}

func TestPolicyCanForbidEveryOverwrite(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("report", "data")
		f.putPolicy(formatStatement("Deny", "*", "s3:PutObject", "bucket/*", `{"Null": {"s3:if-none-match": true}, "Bool": {"s3:ObjectCreationOperation": true}}`))
		f.sendRequest("PUT /bucket/report", "").expectStatus(accessDenied)
		f.sendRequest("PUT /bucket/report", "", `If-None-Match: "another ETag"`).expectStatus(accessDenied)
		f.sendRequest("PUT /bucket/report", "", "If-None-Match: *").expectStatus("412 PreconditionFailed")
		f.putObject("new", "data", "If-None-Match: *")
		f.sendRequest("PUT /bucket/report", "", "X-Amz-Copy-Source: bucket/new").expectStatus(accessDenied)

		upload := "/bucket/large?uploadId=" + f.sendRequest("POST /bucket/large?uploads", "").findText("UploadId")
		etag := f.sendRequest("PUT "+upload+"&partNumber=1", "data").expectStatus("200").header.Get("ETag")
		completion := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
		f.sendRequest("POST "+upload, completion).expectStatus(accessDenied)
		f.sendRequest("POST "+upload, completion, "If-None-Match: *").expectStatus("200")
	})
}

func TestOnlyATrustedProxyNamesTheClientAndItsProtocol(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for proxy, expected := range map[string]string{"127.0.0.1/32": "200", "192.0.2.9/32": accessDenied} {
			f := newFixture(t, s3api.Options{TrustedProxies: []netip.Prefix{netip.MustParsePrefix(proxy)}})
			f.putPolicy(formatStatement("Deny", "*", "s3:ListBucket", "bucket", `{"NotIpAddress": {"aws:SourceIp": "192.0.2.0/29"}}`))
			f.sendRequest("GET /bucket", "", "X-Forwarded-For: 192.0.2.1").expectStatus(expected)
			f.sendRequest("GET /bucket", "", "X-Forwarded-For: 192.0.2.1", "X-Forwarded-For: 198.51.100.1").expectStatus(accessDenied)
			f.putPolicy(formatStatement("Deny", "*", "s3:ListBucket", "bucket", `{"Bool": {"aws:SecureTransport": "false"}}`))
			f.sendRequest("GET /bucket", "", "X-Forwarded-Proto: https").expectStatus(expected)
			f.sendRequest("GET /bucket", "", "X-Forwarded-Proto: https, http").expectStatus(accessDenied)
			f.sendRequest("GET /bucket", "").expectStatus(accessDenied)
		}
	})
}

func TestRequestOfAFrozenServerObeysANewDeny(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const lastChunk = "0\r\n\r\n"
		f := newFixture(t, s3api.Options{}).withRootKey()
		f.putObject("patient", "data")
		denial, err := policy.ParseBucketPolicy("bucket", []byte(formatPolicy(formatStatement("Deny", "*", "s3:*", "bucket/patient", ""))))
		require.NoError(t, err)
		for _, requestLine := range []string{"GET /bucket/patient", "DELETE /bucket/patient", "PUT /bucket/patient"} {
			request := f.buildRequest(requestLine, "", "Expect: 100-continue")
			// The server waits for the end of this empty body after it has authorized the request.
			request.TransferEncoding, request.Body = []string{"chunked"}, io.NopCloser(strings.NewReader(""))
			conn := f.sendPartially(request, len(lastChunk))
			responses := bufio.NewReader(conn)
			f.readResponse(http.ReadResponse(responses, request)).expectStatus("100")

			setDenial := func([]byte) ([]byte, error) { return (&policy.BucketAccess{Policy: denial}).Encode(), nil }
			require.NoError(t, f.cluster.Nodes[1].Buckets.UpdateAccess(t.Context(), "bucket", setDenial, func() {}))
			stalls := f.cluster.Nodes[0].Transport.Clock().Stalls()
			stalls.AdvanceTo(stalls.Now() + bucketconfig.MaxAge + time.Millisecond)
			_, _ = io.WriteString(conn, lastChunk) // The server may have ended the request already.
			if received, err := http.ReadResponse(responses, request); err == nil {
				assert.Contains(t, []int{http.StatusForbidden, http.StatusServiceUnavailable}, received.StatusCode, requestLine)
				_ = received.Body.Close()
			}
			require.Eventually(t, func() bool { return f.sendRequest("DELETE /bucket?policy", "").status == http.StatusNoContent }, waitTimeout, pollInterval)
			f.sendRequest("GET /bucket/patient", "").expectBody("data")
		}
	})
}

func TestRemovedGrantEndsARunningDownload(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		const size = 32 << 20
		f.putObject("large", generateData(size))
		f.removePublicAccessBlock()
		f.putPolicy(formatStatement("Allow", "*", "s3:GetObject", "bucket/*", ""))
		download, err := http.ReadResponse(bufio.NewReader(f.sendPartially(f.withSigner(nil).buildRequest("GET /bucket/large", ""), 0)), nil)
		require.NoError(t, err)
		defer download.Body.Close()
		require.Equal(t, http.StatusOK, download.StatusCode)
		f.withRootKey().sendRequest("DELETE /bucket?policy", "").expectStatus("204")
		time.Sleep(bucketconfig.MaxAge)
		receivedBytes, err := io.Copy(io.Discard, download.Body)
		assert.Error(t, err)
		assert.Less(t, receivedBytes, int64(size))
	})
}

func TestLifecycleRulesNeedAndKeepTheirAuthorsPermission(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const rules = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "data")
		f.sendRequest("PUT /bucket?lifecycle", rules).expectStatus("200")
		isAnnounced := func() bool { return f.sendRequest("HEAD /bucket/key", "").header.Get("X-Amz-Expiration") != "" }
		require.Eventually(t, isAnnounced, waitTimeout, pollInterval)
		f.putPolicy(formatStatement("Deny", "*", "s3:DeleteObject", "bucket/raw/*", ""))
		require.Eventually(t, func() bool { return !isAnnounced() }, waitTimeout, pollInterval)
		f.sendRequest("PUT /bucket?lifecycle", rules).expectStatus(accessDenied)
	})
}

func TestPolicyChangesFailNoWriteOfAVersionedBucket(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		root := newFixture(t, s3api.Options{}).withRootKey()
		root.sendRequest("PUT /bucket?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>").expectStatus("200")
		const roundCount = 5
		for round := range roundCount {
			root.putPolicy(formatStatement("Deny", "*", "s3:GetObject", fmt.Sprint("bucket/embargo", round), ""))
			root.putObject("key", "data")
		}
		assert.Len(t, root.sendRequest("GET /bucket?versions", "").findTexts("Version/VersionId"), roundCount)
		root.sendRequest("GET /bucket?versioning", "").expectTexts("Status", "Enabled")
	})
}

func TestAnonymousRequestIsAuditedAndHasOneOwner(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
		outputs, err := audit.OpenFiles(directory, "server", 128<<20, logger)
		require.NoError(t, err)
		log, controller := audit.NewLog(audit.Options{Outputs: outputs, Logger: logger}), admission.NewController(admission.Options{})
		t.Cleanup(log.Close)
		f := newFixture(t, s3api.Options{Audit: log, Admission: controller})
		f.putObject("key", "data")
		f.removePublicAccessBlock()
		f.putPolicy(formatStatement("Allow", "*", "s3:GetObject", "bucket/*", ""))
		require.Eventually(t, func() bool {
			f.withSigner(nil).sendRequest("GET /bucket/key", "").expectBody("data")
			return slices.ContainsFunc(controller.ListUsage(), func(resource admission.ResourceUsage) bool {
				return slices.ContainsFunc(resource.Owners, func(usage fair.Usage) bool { return usage.Owner == fair.Anonymous })
			})
		}, waitTimeout, pollInterval)
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			lines, _ := os.ReadFile(filepath.Join(directory, "server.unauthenticated.jsonl"))
			assert.Regexp(attempt, `"authenticated":false,"operation":"GetObject","bucket":"bucket","key":"key","status":200`, string(lines))
		}, waitTimeout, pollInterval)
	})
}
