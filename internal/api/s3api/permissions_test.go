package s3api_test

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/s3api"
	"skerry/internal/api/sigv4"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
)

const pipelineStatements = `
	{"Effect": "Allow", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::bucket/raw/*"},
	{"Effect": "Allow", "Action": "s3:*", "Resource": "arn:aws:s3:::bucket/scratch/*"},
	{"Effect": "Allow", "Action": "s3:ListBucket*", "Resource": "arn:aws:s3:::bucket", "Condition": {"StringLike": {"s3:prefix": "raw/*"}}},
	{"Effect": "Deny", "Action": ["s3:Delete*", "s3:PutObjectTagging"], "Resource": "*"}`

func (f *fixture) withPolicy(statements string) *fixture {
	parsed, err := policy.Parse([]byte(`{"Version": "2012-10-17", "Statement": [` + statements + `]}`))
	require.NoError(f.t, err)
	key, err := f.cluster.Nodes[1].Keys.CreateKey(f.t.Context(), access.CreateRequest{Role: access.ReadWrite, Policy: parsed})
	require.NoError(f.t, err)
	return f.withSigner(sigv4.NewSigner(key.ID, string(key.Secret), sigv4.DefaultRegion))
}

func TestPolicyAppliesToEveryObjectOfARequest(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		owner := newFixture(t, s3api.Options{})
		for _, key := range []string{"raw/a", "private/patient", "raw-private/patient", "secret/patient"} {
			owner.putObject(key, "content")
		}
		owner.putObject("raw/tagged", "content", "X-Amz-Tagging: name=patient")
		startUpload := func(f *fixture, key string) (query string) {
			body := f.sendRequest("POST /bucket/"+key+"?uploads", "").expectStatus("200").body
			return "?uploadId=" + regexp.MustCompile(`<UploadId>(.*)</UploadId>`).FindStringSubmatch(body)[1]
		}
		f := owner.withPolicy(pipelineStatements)
		foreignUpload := startUpload(owner, "private/patient")
		ownUpload := startUpload(f, "scratch/parts")

		const denied = "403 AccessDenied"
		for _, test := range []struct{ request, header, expected string }{
			{request: "GET /bucket/raw/a", expected: "200"},
			{request: "PUT /bucket/scratch/a", expected: "200"},
			{request: "PUT /bucket/scratch/a", header: "X-Amz-Copy-Source: bucket/raw/a", expected: "200"},
			{request: "PUT /bucket/scratch/parts" + ownUpload + "&partNumber=1", header: "X-Amz-Copy-Source: bucket/raw/a", expected: "200"},

			{request: "GET /bucket/private/patient", expected: denied},
			{request: "GET /bucket/private/absent", expected: denied},
			{request: "HEAD /bucket/private/patient", expected: "403"},
			{request: "GET /bucket/private/patient?attributes", header: "X-Amz-Object-Attributes: ETag", expected: denied},
			{request: "GET /bucket/raw/../private/patient", expected: "404 NoSuchKey"},
			{request: "GET /bucket/raw/tagged?tagging", expected: denied},
			{request: "PUT /bucket/raw/a", expected: denied},
			{request: "PUT /bucket/scratch/a", header: "X-Amz-Tagging: a=b", expected: denied},
			{request: "DELETE /bucket/scratch/a", expected: denied},
			{request: "DELETE /bucket", expected: denied},
			{request: "PUT /other", expected: denied},

			{request: "PUT /bucket/scratch/a", header: "X-Amz-Copy-Source: /bucket%2Fprivate/patient", expected: denied},
			{request: "PUT /bucket/scratch/a", header: "X-Amz-Copy-Source: bucket/raw/tagged", expected: denied},
			{request: "PUT /bucket/raw/a", header: "X-Amz-Copy-Source: bucket/scratch/a", expected: denied},
			{request: "PUT /bucket/scratch/parts" + ownUpload + "&partNumber=1", header: "X-Amz-Copy-Source: bucket/private/patient", expected: denied},

			{request: "POST /bucket/raw/a?uploads", expected: denied},
			{request: "POST /bucket/raw/a" + ownUpload, expected: denied},
			{request: "GET /bucket/private/patient" + foreignUpload, expected: denied},
			{request: "DELETE /bucket/private/patient" + foreignUpload, expected: denied},
			{request: "GET /bucket/scratch/a" + foreignUpload, expected: "404 NoSuchUpload"},
			{request: "PUT /bucket/scratch/a" + foreignUpload + "&partNumber=1", expected: "404 NoSuchUpload"},
			{request: "DELETE /bucket/scratch/a" + foreignUpload, expected: "404 NoSuchUpload"},

			{request: "GET /", expected: denied},
			{request: "GET /bucket", expected: denied},
			{request: "GET /bucket?list-type=2&prefix=raw", expected: denied},
			{request: "GET /bucket?versions", expected: denied},
			{request: "GET /bucket?uploads", expected: denied},
		} {
			var headers []string
			if test.header != "" {
				headers = append(headers, test.header)
			}
			t.Log(test.request, test.header)
			f.sendRequest(test.request, "", headers...).expectStatus(test.expected)
		}
		for _, query := range []string{"marker=a", "list-type=2&start-after=raw0", "versions&key-marker=a", "uploads&key-marker=a"} {
			assert.NotContains(t, f.sendRequest("GET /bucket?prefix=raw/&"+query, "").expectStatus("200").body, "patient")
		}

		deleter := owner.withPolicy(`{"Effect": "Allow", "Action": "s3:DeleteObject", "Resource": "arn:aws:s3:::bucket/scratch/*"}`)
		result := deleter.sendRequest("POST /bucket?delete", "<Delete><Object><Key>raw/a</Key></Object><Object><Key>scratch/a</Key></Object></Delete>")
		assert.Contains(t, result.expectStatus("200").body, "<Key>raw/a</Key><Code>AccessDenied</Code>")
		owner.sendRequest("GET /bucket/raw/a", "").expectStatus("200")
		owner.sendRequest("GET /bucket/scratch/a", "").expectStatus("404 NoSuchKey")
	})
}
