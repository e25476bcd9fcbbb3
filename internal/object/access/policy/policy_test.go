package policy

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const example = `{"Version": "2012-10-17", "Statement": [
	{"Effect": "Deny", "Action": "s3:*", "Resource": "arn:aws:s3:::genomes/raw/embargo-?/*"},
	{"Effect": "Allow", "Action": ["S3:getobject*"], "Resource": ["arn:aws:s3:::genomes/raw/*", "arn:aws:s3:::a.b/(x)"]},
	{"Effect": "Allow", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::genomes",
		"Condition": {"StringEquals": {"s3:prefix": ["", "*"], "s3:delimiter": "/"}}}
]}`

func TestDenyWinsAndTheDefaultIsDeny(t *testing.T) {
	parsed, err := Parse([]byte("\ufeff" + strings.ReplaceAll(example, "\n", "\r\n")))
	require.NoError(t, err)
	for request, expected := range map[Request]bool{
		{Action: GetObject, Bucket: "genomes", Key: "raw/a/b"}:               true,
		{Action: GetObjectTagging, Bucket: "genomes", Key: "raw/a"}:          true,
		{Action: PutObject, Bucket: "genomes", Key: "raw/a"}:                 false,
		{Action: GetObject, Bucket: "genomes", Key: "RAW/a"}:                 false,
		{Action: GetObject, Bucket: "genomes", Key: "raw-private/a"}:         false,
		{Action: GetObject, Bucket: "old-genomes", Key: "raw/a"}:             false,
		{Action: GetObject, Bucket: "other", Key: "\ngenomes/raw/a"}:         false,
		{Action: GetObject, Bucket: "genomes", Key: "raw/embargo-ø/a\nb"}:    false,
		{Action: GetObject, Bucket: "genomes", Key: "raw/embargo-10/a"}:      true,
		{Action: GetObject, Bucket: "a.b", Key: "(x)"}:                       true,
		{Action: GetObject, Bucket: "a.b", Key: "(x)\n"}:                     false,
		{Action: GetObject, Bucket: "a-b", Key: "(x)"}:                       false,
		{Action: ListBucket, Bucket: "genomes", Delimiter: "/"}:              true,
		{Action: ListBucket, Bucket: "genomes"}:                              false,
		{Action: ListBucket, Bucket: "genomes", Prefix: "a", Delimiter: "/"}: false,
		{Action: ListAllMyBuckets}:                                           false,
	} {
		assert.Equal(t, expected, parsed.Allows(request), "%+v", request)
		assert.Equal(t, expected, Load(parsed.Document()).Allows(request), "%+v", request)
	}
}

func TestUnsupportedOrAmbiguousElementsAreRefused(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{original: example, replacement: "", expected: "not valid JSON"},
		{original: example, replacement: "null", expected: `has Version ""`},
		{original: example, replacement: `{"Version": "2012-10-17"}`, expected: "no Statement"},
		{original: `"Deny"`, replacement: `"deny"`, expected: "expected Allow or Deny"},
		{original: `"Deny"`, replacement: `"Deny", "Effect": "Allow"`, expected: "duplicate"},
		{original: `"Deny"`, replacement: `"Deny", "Principal": "*"`, expected: "/Statement/0/Principal is not supported"},
		{original: `"Action"`, replacement: `"NotAction"`, expected: "/Statement/0/NotAction is not supported"},
		{original: `"s3:*"`, replacement: `[]`, expected: "needs an Action"},
		{original: `"s3:*"`, replacement: `7`, expected: `"/Statement/0/Action" has the wrong JSON type`},
		{original: `s3:*`, replacement: `s3:DeleteObjects`, expected: `"s3:DeleteObjects" is not supported`},
		{original: `s3:*`, replacement: `s3:ListBucket`, expected: "applies to buckets"},
		{original: `s3:ListBucket`, replacement: `s3:DeleteObject`, expected: "applies to objects"},
		{original: `arn:aws:s3:::genomes`, replacement: `genomes`, expected: "has Resource"},
		{original: `:::genomes/`, replacement: `:::/`, expected: "has Resource"},
		{original: `embargo-?`, replacement: `${aws:username}`, expected: "policy variable"},
		{original: `embargo-?`, replacement: strings.Repeat("x", maxDocumentBytes), expected: "maximum 6144"},
		{original: `"Allow", "Action": "s3:List`, replacement: `"Deny", "Action": "s3:List`, expected: "Condition is supported only"},
		{original: `s3:ListBucket`, replacement: `s3:*`, expected: "Condition is supported only"},
		{original: `StringEquals`, replacement: `StringNotLike`, expected: "names the permitted prefixes"},
		{original: `StringEquals`, replacement: `NumericEquals`, expected: "NumericEquals on"},
		{original: `s3:delimiter`, replacement: `aws:SourceIp`, expected: `"aws:SourceIp" is not supported`},
		{original: `["", "*"]`, replacement: `null`, expected: "with a value"},
	} {
		_, err := Parse([]byte(strings.Replace(example, test.original, test.replacement, 1)))
		assert.ErrorContains(t, err, test.expected)
	}
}

func TestStoredPolicyOfANewerReleaseAllowsNothing(t *testing.T) {
	document := []byte(strings.Replace(example, `"Action"`, `"NotAction"`, 1))
	assert.False(t, Load(document).Allows(Request{Action: GetObject, Bucket: "genomes", Key: "raw/a"}))
	assert.Equal(t, document, Load(document).Document())
}

func BenchmarkAllows(b *testing.B) {
	parsed := Load([]byte(example))
	for b.Loop() {
		if !parsed.Allows(Request{Action: GetObject, Bucket: "genomes", Key: "raw/2027/sample-000123.bam"}) {
			b.Fatal("request is denied")
		}
	}
}
