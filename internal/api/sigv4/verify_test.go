package sigv4

import (
	"bufio"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/virtualtime"
)

// The example credentials of the Amazon S3 API reference.
const (
	exampleAccessKey = "AKIAIOSFODNN7EXAMPLE"
	exampleSecretKey = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"
)

var errUnknownKey = errors.New("unknown access key")

func getExampleSecret(accessKey string) (string, error) {
	if accessKey != exampleAccessKey {
		return "", errUnknownKey
	}
	return exampleSecretKey, nil
}

func verifyRequest(r *http.Request) error {
	_, err := new(Verifier).Verify(r, "", getExampleSecret)
	return err
}

func newExampleSigner() *Signer { return NewSigner(exampleAccessKey, exampleSecretKey, DefaultRegion) }

func newSignedRequest() *http.Request {
	r := httptest.NewRequest(http.MethodPut, "/bucket/a%20b?partNumber=1", nil)
	r.Header.Set("X-Amz-Meta-Sample", "one")
	newExampleSigner().Sign(r, EmptyPayloadHash)
	return r
}

func TestVerifyAcceptsSDKSignatures(t *testing.T) {
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	credentials := aws.Credentials{AccessKeyID: exampleAccessKey, SecretAccessKey: exampleSecretKey}
	for _, target := range []string{
		"/", "/bucket/a//b/../c", "/bucket/%C3%A9%20%2B%25", "/bucket/not=canonical,%7e",
		"/bucket?prefix=a%20b%2B&delimiter=&list-type=2", "/bucket/key?uploads", "/bucket?a-b=1&a=2&a=1",
	} {
		r := httptest.NewRequest(http.MethodPut, target, strings.NewReader("body"))
		r.Header["X-Amz-Meta-Sample"] = []string{"a   b", "c\td"}
		require.NoError(t, signer.SignHTTP(t.Context(), credentials, r, EmptyPayloadHash, "s3", "eu-west-2", time.Now()))
		assert.NoError(t, verifyRequest(r), target)
	}
}

func TestVerifyAcceptsCollapsedUnicodeSpaces(t *testing.T) {
	r := httptest.NewRequest(http.MethodPut, "/bucket/key", nil)
	r.Header.Set("X-Amz-Meta-Sample", "a b c")
	newExampleSigner().Sign(r, EmptyPayloadHash)
	r.Header.Set("X-Amz-Meta-Sample", "a\u00a0b\u3000\tc")
	assert.NoError(t, verifyRequest(r))
}

func TestVerifyRejectsModifiedRequests(t *testing.T) {
	replaceInAuthorization := func(old, replacement string) func(*http.Request) {
		return func(r *http.Request) {
			r.Header.Set("Authorization", strings.Replace(r.Header.Get("Authorization"), old, replacement, 1))
		}
	}
	for name, test := range map[string]struct {
		modify   func(*http.Request)
		expected error
	}{
		"unmodified":      {func(*http.Request) {}, nil},
		"method":          {func(r *http.Request) { r.Method = http.MethodDelete }, ErrSignatureMismatch},
		"path":            {func(r *http.Request) { r.URL.Path += "x" }, ErrSignatureMismatch},
		"query":           {func(r *http.Request) { r.URL.RawQuery += "&tagging" }, ErrSignatureMismatch},
		"invalid query":   {func(r *http.Request) { r.URL.RawQuery += "&a;b" }, ErrMalformedQuery},
		"host":            {func(r *http.Request) { r.Host = "other.test" }, ErrSignatureMismatch},
		"header":          {func(r *http.Request) { r.Header.Add("X-Amz-Meta-Sample", "two") }, ErrSignatureMismatch},
		"payload hash":    {func(r *http.Request) { r.Header.Set(payloadHashHeader, UnsignedPayload) }, ErrSignatureMismatch},
		"long signature":  {func(r *http.Request) { r.Header["Authorization"][0] += "0" }, ErrSignatureMismatch},
		"unsigned header": {func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "a/b") }, ErrUnsignedHeader},
		"no date":         {func(r *http.Request) { r.Header.Del(dateHeader) }, ErrMissingDate},
		"anonymous":       {func(r *http.Request) { r.Header.Del("Authorization") }, ErrAnonymous},
		"unsigned host":   {replaceInAuthorization("host;", ""), ErrUnsignedHeader},
		"access key":      {replaceInAuthorization(exampleAccessKey, "OTHER"), errUnknownKey},
		"service":         {replaceInAuthorization("/s3/", "/sts/"), ErrMalformedHeader},
		"scope date":      {replaceInAuthorization("/20", "/19"), ErrMalformedHeader},
		"scheme":          {replaceInAuthorization(algorithm, "AWS"), ErrUnsupportedScheme},
	} {
		r := newSignedRequest()
		test.modify(r)
		assert.ErrorIs(t, verifyRequest(r), test.expected, name)
	}
}

func TestVerifyAcceptsDateHeader(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		r := httptest.NewRequest(http.MethodGet, "/", nil)
		r.Header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
		timestamp, key := newExampleSigner().getKeyAt(time.Now())
		digest := (&canonicalRequest{request: r, signedHeaders: "date;host", payloadHash: EmptyPayloadHash}).computeDigest()
		result := key.signDigest(algorithm, timestamp, digest[:])
		r.Header.Set("Authorization", algorithm+" Credential="+exampleAccessKey+"/"+key.scope+",SignedHeaders=date;host,Signature="+string(result[:]))
		assert.NoError(t, verifyRequest(r))
	})
}

func TestVerifyEnforcesTimeLimits(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		presign := func(lifetime time.Duration) *http.Request {
			r := httptest.NewRequest(http.MethodGet, "/bucket/key?x-amz-checksum-mode=ENABLED", nil)
			newExampleSigner().Presign(r, lifetime)
			return r
		}
		assert.ErrorIs(t, verifyRequest(presign(maxPresignLifetime+time.Second)), ErrMalformedQuery)
		signed, presigned := newSignedRequest(), presign(time.Hour)
		time.Sleep(maxClockSkew)
		assert.NoError(t, verifyRequest(signed))
		time.Sleep(time.Second)
		assert.ErrorIs(t, verifyRequest(signed), ErrClockSkew)
		assert.NoError(t, verifyRequest(presigned))
		assert.Equal(t, "ENABLED", presigned.Header.Get("X-Amz-Checksum-Mode"))
		time.Sleep(time.Hour)
		assert.ErrorIs(t, verifyRequest(presigned), ErrExpired)
	})
}

func TestVerifyVersion2URL(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		verifyWithSuffix := func(suffix string) error {
			r := httptest.NewRequest(http.MethodGet, "/photos/puppy.jpg?AWSAccessKeyId="+exampleAccessKey+
				"&Signature=NpgCjnDzrM%2BWFzoENXmpNDUsSn8%3D&Expires=1175139620"+suffix, nil)
			_, err := new(Verifier).Verify(r, "johnsmith", getExampleSecret)
			return err
		}
		assert.ErrorIs(t, verifyWithSuffix(""), ErrMalformedQuery)
		time.Sleep(time.Until(time.Unix(1175139620, 0)))
		assert.NoError(t, verifyWithSuffix(""))
		assert.ErrorIs(t, verifyWithSuffix("&tagging"), ErrSignatureMismatch)
		assert.ErrorIs(t, verifyWithSuffix("&x-amz-copy-source=a/b"), ErrSignatureMismatch)
		time.Sleep(time.Second)
		assert.ErrorIs(t, verifyWithSuffix(""), ErrExpired)
	})
}

// FuzzVerify checks that no mutation of a signed request authorizes another operation.
func FuzzVerify(f *testing.F) {
	presigned := httptest.NewRequest(http.MethodPut, "/bucket/a%20b?partNumber=1", nil)
	newExampleSigner().Presign(presigned, time.Hour)
	version2 := httptest.NewRequest(http.MethodGet, "/b/k?AWSAccessKeyId="+exampleAccessKey+"&Expires=1&Signature=x", nil)
	for _, r := range []*http.Request{newSignedRequest(), presigned, version2} {
		encoded, err := httputil.DumpRequest(r, false)
		require.NoError(f, err)
		f.Add(strings.Replace(string(encoded), r.RequestURI, r.URL.RequestURI(), 1))
	}
	f.Fuzz(func(t *testing.T, encoded string) {
		r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(encoded)))
		if err != nil || verifyRequest(r) != nil {
			return
		}
		assert.Equal(t, http.MethodPut, r.Method)
		assert.Equal(t, "/bucket/a b", r.URL.Path)
		assert.Equal(t, []string{"1"}, r.URL.Query()["partNumber"])
	})
}

func BenchmarkVerify(b *testing.B) {
	r := httptest.NewRequest(http.MethodGet, "/bucket/indexes/0001234.bai", nil)
	newExampleSigner().Sign(r, EmptyPayloadHash)
	var verifier Verifier
	b.ReportAllocs()
	for b.Loop() {
		if _, err := verifier.Verify(r, "", getExampleSecret); err != nil {
			b.Fatal(err)
		}
	}
}
