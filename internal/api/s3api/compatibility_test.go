package s3api_test

import (
	"mime"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/s3api"
	"skerry/internal/api/sigv4"
	"skerry/internal/object/access"
)

func TestAbsentBucketConfigurations(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		for subresource, expected := range map[string]string{
			"website": "404 NoSuchWebsiteConfiguration", "encryption": "404 ServerSideEncryptionConfigurationNotFoundError",
			"replication": "404 ReplicationConfigurationNotFoundError", "requestPayment": "200",
		} {
			f.sendRequest("GET /bucket?"+subresource, "").expectStatus(expected)
			f.sendRequest("GET /absent?"+subresource, "").expectStatus("404 NoSuchBucket")
			f.sendRequest("PUT /bucket?"+subresource, "").expectStatus("501 NotImplemented")
		}
	})
}

func TestNonASCIIMetadataIsEncodedAndCanBeSentBack(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		longest := strings.Repeat("ø", 1022)
		for value, expected := range map[string]string{"Tromsø": "Tromsø", "Troms\xf8": "Tromsø", "=?utf-8?Q?Troms=C3=B8?=": "Tromsø", longest: longest} {
			f.putObject("key", "", "x-amz-meta-site: "+value)
			encoded := f.sendRequest("HEAD /bucket/key", "").header.Get("X-Amz-Meta-Site")
			assert.Regexp(t, "^[ -~]+$", encoded)
			decoded, err := new(mime.WordDecoder).DecodeHeader(encoded)
			require.NoError(t, err)
			assert.Equal(t, expected, decoded)
			f.putObject("copy", "", "x-amz-meta-site: "+encoded)
			f.sendRequest("GET /bucket/copy", "").expectHeaders("x-amz-meta-site: " + encoded)
		}
	})
}

func TestListingAndHeaderHaveTheSameModificationTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "")
		fromHeader, err := http.ParseTime(f.sendRequest("HEAD /bucket/key", "").header.Get("Last-Modified"))
		require.NoError(t, err)
		f.sendRequest("GET /bucket", "").expectTexts("LastModified", strings.Replace(fromHeader.Format(time.RFC3339), "Z", ".000Z", 1))

		info, err := f.cluster.Nodes[0].Objects.StatObject(t.Context(), "bucket", "key")
		require.NoError(t, err)
		f.sendRequest("GET /bucket?list-type=2&metadata=true", "").expectTexts("LastModified", info.ModTime.UTC().Format("2006-01-02T15:04:05.000Z"))
	})
}

func TestListingWithMetadata(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		for key, size := range map[string]int{"private": 1, "public": 1 << 20} {
			f.putObject(key, generateData(size), "x-amz-meta-sample: <"+key+">", "x-amz-meta-a&b: 1", "x-amz-tagging: a=b+c", "Content-Type: text/csv")
		}
		limited := f.withPolicy(`{"Effect": "Allow", "Action": "s3:ListBucket*", "Resource": "arn:aws:s3:::bucket"},
		{"Effect": "Allow", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::bucket/public"}`)
		for _, listing := range []string{"GET /bucket?list-type=2", "GET /bucket?versions"} {
			f.sendRequest(listing, "").expectTexts("UserMetadata").expectTexts("UserTags")
			f.sendRequest(listing+"&metadata=true", "").expectTexts("UserMetadata/X-Amz-Meta-Sample", "<private>", "<public>").
				expectTexts("UserMetadata/content-type", "text/csv", "text/csv").expectTexts("UserTags", "a=b+c", "a=b+c")
			limited.sendRequest(listing+"&metadata=true", "").expectTexts("X-Amz-Meta-Sample", "<public>").expectTexts("UserTags")
		}
	})
}

func TestTagsInADownloadNeedTheirPermission(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const directive = "x-amz-tagging-directive: ACCESS"
		f := newFixture(t, s3api.Options{})
		f.putObject("raw/key", "data", "x-amz-tagging: a=b+c")
		f.sendRequest("GET /bucket/raw/key", "").expectHeaders("x-amz-tagging: ")
		f.sendRequest("GET /bucket/raw/key", "", directive).expectHeaders("x-amz-tagging: a=b+c")
		f.withPolicy(pipelineStatements).sendRequest("GET /bucket/raw/key", "", directive).expectStatus("403 AccessDenied")
	})
}

func TestPragmaIsNotStoredAsCacheControl(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "data", "Pragma: no-cache")
		f.sendRequest("HEAD /bucket/key", "").expectHeaders("Cache-Control: ")

		// The SDK's signer covers every header.
		key, err := f.cluster.Nodes[0].Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.ReadWrite})
		require.NoError(t, err)
		request := f.withSigner(nil).buildRequest("PUT /bucket/key", "", "Pragma: no-cache", "Cache-Control: no-cache")
		credentials := aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: string(key.Secret)}
		require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), credentials, request, sigv4.EmptyPayloadHash, "s3", sigv4.DefaultRegion, time.Now()))
		f.readResponse(f.client.Do(request)).expectStatus("200")
		f.sendRequest("HEAD /bucket/key", "").expectHeaders("Cache-Control: no-cache")
	})
}
