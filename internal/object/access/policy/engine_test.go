package policy

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const trustExample = `{"Version": "2012-10-17", "Statement": [
	{"Effect": "Allow", "Action": "sts:*", "Principal": {"AWS": "arn:aws:iam::000000000000:user/KEY"}},
	{"Effect": "Allow", "Action": "sts:AssumeRoleWithWebIdentity",
		"Principal": {"Federated": ["arn:aws:iam::000000000000:oidc-provider/id.example:8443/Lab", "arn:aws:iam::000000000000:oidc-provider/other.example"]},
		"Condition": {"StringEquals": {"id.example:8443/Lab:aud": "skerry"}, "StringLike": {"id.example:8443/Lab:sub": "jobs:*"}}}
]}`

func formatBucketPolicy(effect, principal, condition string) []byte {
	if condition != "" {
		condition = `, "Condition": ` + condition
	}
	return fmt.Appendf(nil, `{"Statement": {"Effect": %q, "Principal": %s, "Action": "s3:*Object", "Resource": "arn:aws:s3:::genomes/*"%s}}`, effect, principal, condition)
}

func parseBucketPolicy(t *testing.T, effect, principal, condition string) *Policy {
	parsed, err := ParseBucketPolicy("genomes", formatBucketPolicy(effect, principal, condition))
	require.NoError(t, err)
	return LoadBucketPolicy(parsed.Document())
}

func TestPrincipalsMatchOnlyTheirCallers(t *testing.T) {
	callers := [...]Principal{{}, {KeyID: "ROOT", IsRoot: true}, {KeyID: "KEY"}, {RoleName: "job", SessionName: "a"}, {RoleName: "job", SessionName: "b"}, {RoleName: "KEY", SessionName: "a"}}
	for arn, expected := range map[string][len(callers)]Decision{
		"*":                     {Allowed, Allowed, Allowed, Allowed, Allowed, Allowed},
		accountARN:              {NotAllowed, Allowed, AllowedForAccount, AllowedForAccount, AllowedForAccount, AllowedForAccount},
		keyPrefix + "KEY":       {2: Allowed},
		rolePrefix + "job":      {3: Allowed, 4: Allowed},
		sessionPrefix + "job/a": {3: Allowed},
	} {
		element := fmt.Sprintf(`{"AWS": %q}`, arn)
		for index, caller := range callers {
			request := Request{Principal: caller, Action: GetObject, Bucket: "genomes", Key: "a"}
			assert.Equal(t, expected[index], parseBucketPolicy(t, "Allow", element, "").Evaluate(request), "%s, %+v", arn, caller)
			assert.Equal(t, expected[index] != NotAllowed, parseBucketPolicy(t, "Deny", element, "").Evaluate(request) == Denied, "%s, %+v", arn, caller)
		}
	}
}

func TestConditionsOnPresentAndAbsentKeys(t *testing.T) {
	present := Request{Principal: Principal{RoleName: "job", SessionName: "a"}, Context: &Context{SourceIP: netip.MustParseAddr("10.1.2.3"), IsSecure: true, IfNoneMatch: "*"}}
	absent := Request{Context: &Context{IsUploadStep: true}}
	for condition, expected := range map[string][2]bool{
		`{"IpAddress": {"aws:SourceIp": ["::1", "10.1.2.9/24"]}}`:                     {true, false},
		`{"IpAddress": {"aws:SourceIp": "10.1.2.4"}}`:                                 {false, false},
		`{"NotIpAddress": {"AWS:sourceip": ["::1", "10.0.0.0/8"]}}`:                   {false, true},
		`{"Bool": {"aws:SecureTransport": false}}`:                                    {false, true},
		`{"Bool": {"s3:ObjectCreationOperation": "True"}}`:                            {true, false},
		`{"Null": {"s3:if-none-match": "false"}}`:                                     {true, false},
		`{"Null": {"s3:if-none-match": true, "s3:if-match": true}}`:                   {false, true},
		`{"StringLike": {"s3:if-none-match": "*"}}`:                                   {true, false},
		`{"StringEqualsIfExists": {"s3:if-none-match": "x"}}`:                         {false, true},
		`{"ArnNotLike": {"aws:PrincipalArn": "arn:aws:iam::000000000000:role/j*"}}`:   {false, true},
		`{"StringNotEquals": {"aws:PrincipalArn": "arn:aws:iam::000000000000:root"}}`: {true, true},
	} {
		for index, request := range []Request{present, absent} {
			request.Action, request.Bucket, request.Key = PutObject, "genomes", "a"
			assert.Equal(t, expected[index], parseBucketPolicy(t, "Allow", `"*"`, condition).Allows(request), "%s, request %d", condition, index)
		}
	}
}

func TestRequestWithoutContextKeepsItsEarlierResult(t *testing.T) {
	const condition = `{"IpAddress": {"aws:SourceIp": "10.0.0.0/8"}}`
	request := Request{Action: DeleteObject, Bucket: "genomes", Key: "raw/"}
	assert.Equal(t, Allowed, parseBucketPolicy(t, "Allow", `"*"`, condition).EvaluatePrefix(request))
	assert.Equal(t, NotAllowed, parseBucketPolicy(t, "Deny", `"*"`, condition).EvaluatePrefix(request))
	assert.Equal(t, Denied, parseBucketPolicy(t, "Deny", `"*"`, `{"ArnNotEquals": {"aws:PrincipalArn": "x"}}`).EvaluatePrefix(request))
}

func TestOnlyFixedPrincipalsAndNetworksMakeAGrantToEveryonePrivate(t *testing.T) {
	for condition, expected := range map[string]struct{ isPublic, admitsAnonymous bool }{
		``: {true, true},
		`{"Bool": {"aws:SecureTransport": true}}`:                                 {true, true},
		`{"IpAddress": {"aws:SourceIp": ["10.0.0.0/8", "fd00::/8"]}}`:             {false, true},
		`{"IpAddress": {"aws:SourceIp": ["10.0.0.0/8", "0.0.0.0/1"]}}`:            {true, true},
		`{"IpAddress": {"aws:SourceIp": "2000::/3"}}`:                             {true, true},
		`{"NotIpAddress": {"aws:SourceIp": "10.0.0.1"}}`:                          {true, true},
		`{"ArnLike": {"aws:PrincipalArn": "arn:aws:iam::000000000000:role/*"}}`:   {false, false},
		`{"ArnNotLike": {"aws:PrincipalArn": "arn:aws:iam::000000000000:root"}}`:  {true, true},
		`{"ArnLikeIfExists": {"aws:PrincipalArn": "arn:aws:iam::000000000000:"}}`: {true, true},
	} {
		parsed := parseBucketPolicy(t, "Allow", `"*"`, condition)
		assert.Equal(t, expected.isPublic, parsed.IsPublic(), condition)
		assert.Equal(t, expected.admitsAnonymous, parsed.AdmitsAnonymous(), condition)
	}
	assert.False(t, parseBucketPolicy(t, "Deny", `"*"`, "").IsPublic())
	assert.False(t, parseBucketPolicy(t, "Allow", `{"AWS": "000000000000"}`, "").IsPublic())
}

func TestUnsupportedElementsOfABucketPolicyAreRefusedByName(t *testing.T) {
	valid := string(formatBucketPolicy("Allow", `{"AWS": "*"}`, `{"IpAddress": {"aws:SourceIp": "10.0.0.0/8"}}`))
	for _, test := range []struct{ original, replacement, expected string }{
		{`"Principal"`, `"NotPrincipal"`, "NotPrincipal is not supported"},
		{`"Principal": {"AWS": "*"},`, ``, "needs a Principal"},
		{`{"AWS": "*"}`, `{"AWS": []}`, "needs a Principal"},
		{`{"AWS": "*"}`, `"KEY"`, "Principal"},
		{`"AWS"`, `"Service"`, "Principal/Service is not supported"},
		{`"AWS": "*"`, `"Federated": "` + issuerPrefix + `a"`, "Federated principal is not supported"},
		{`"AWS": "*"`, `"AWS": "arn:aws:iam::123456789012:root"`, "123456789012"},
		{`"AWS": "*"`, `"AWS": "` + rolePrefix + `*"`, "has Principal"},
		{`genomes/*`, `other/*`, `Resource in "other"`},
		{`genomes/*`, `genomes*`, `Resource in "genomes*"`},
		{`aws:SourceIp`, `s3:x-amz-acl`, `"s3:x-amz-acl" is not supported`},
		{`IpAddress`, `ForAnyValue:StringLike`, "ForAnyValue:StringLike on"},
		{`10.0.0.0/8`, `10.0.0.0/33`, `"10.0.0.0/33"`},
		{`10.0.0.0/8`, `::ffff:10.0.0.1`, "expected an IP address"},
		{`"10.0.0.0/8"`, `[null]`, "expected an IP address"},
		{`{"aws:SourceIp": "10.0.0.0/8"}`, `{}`, "empty Condition"},
		{`genomes/*`, "genomes/" + strings.Repeat("x", MaxBucketPolicyBytes), "maximum 20480"},
	} {
		document := []byte(strings.Replace(valid, test.original, test.replacement, 1))
		_, err := ParseBucketPolicy("genomes", document)
		assert.ErrorContains(t, err, test.expected)
	}
	unknown := LoadBucketPolicy([]byte(strings.Replace(valid, "IpAddress", "NewOperator", 1)))
	assert.Equal(t, Denied, unknown.Evaluate(Request{Principal: Principal{KeyID: "KEY"}, Action: GetObject, Bucket: "genomes", Key: "a"}))
}

func TestTrustPolicyChecksTheClaimsOfEachIssuer(t *testing.T) {
	trust := LoadTrust([]byte(trustExample))
	allowsIdentity := func(issuer, audience, subject string) bool {
		return trust.Allows(Request{Action: AssumeRoleWithWebIdentity, Principal: Principal{Issuer: issuer}, Context: &Context{Audience: audience, Subject: subject}})
	}
	assert.True(t, allowsIdentity("https://id.example:8443/Lab/", "skerry", "jobs:7"))
	assert.False(t, allowsIdentity("https://id.example:8443/Lab", "other", "jobs:7"))
	assert.False(t, allowsIdentity("https://id.example:8443/Lab", "skerry", "people:7"))
	assert.False(t, allowsIdentity("https://other.example", "skerry", "jobs:7"))
	assert.True(t, trust.Allows(Request{Action: AssumeRole, Principal: Principal{KeyID: "KEY"}, Context: &Context{}}))
	assert.False(t, trust.Allows(Request{Action: AssumeRole, Principal: Principal{KeyID: "OTHER"}, Context: &Context{}}))

	trust = LoadTrust([]byte(strings.Replace(trustExample, keyPrefix+"KEY", "*", 1)))
	assert.False(t, allowsIdentity("https://other.example", "skerry", "jobs:7"), "* includes no web identity")
	for _, test := range []struct{ original, replacement, expected string }{
		{`Lab:sub`, `Lab:email`, `Lab:email" is not supported`},
		{`Lab:sub`, `La:sub`, `La:sub" is not supported`},
		{`"sts:*"`, `"sts:TagSession"`, `"sts:TagSession" is not supported`},
		{`"sts:*"`, `"sts:AssumeRoleWithWebIdentity"`, "needs a Federated principal"},
		{`"sts:*"`, `"sts:*", "Resource": "*"`, "has no Resource"},
		{`provider/other`, `provider/https://other`, "without the scheme"},
	} {
		_, err := ParseTrust([]byte(strings.Replace(trustExample, test.original, test.replacement, 1)))
		assert.ErrorContains(t, err, test.expected)
	}
}

func TestNewElementsOfAnIdentityPolicyNeedVersion5(t *testing.T) {
	assert.False(t, Load([]byte(example)).NeedsVersion5())
	for original, replacement := range map[string]string{
		`"s3:ListBucket"`: `"s3:ListBucket*"`, `"s3:*"`: `"s3:Put*"`,
	} {
		assert.False(t, Load([]byte(strings.Replace(example, original, replacement, 1))).NeedsVersion5(), replacement)
	}
	for original, replacement := range map[string]string{
		`s3:delimiter`: `aws:PrincipalArn`, `StringEquals`: `StringEqualsIfExists`, `"/"`: `true`,
		`"s3:*", "Resource": "arn:aws:s3:::genomes/raw/embargo-?/*"`: `"s3:PutBucketPolicy", "Resource": "*"`,
	} {
		parsed, err := Parse([]byte(strings.Replace(example, original, replacement, 1)))
		require.NoError(t, err)
		assert.True(t, parsed.NeedsVersion5(), replacement)
	}
}

func TestWildcardsMatchLikeARegularExpression(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func(alphabet ...string) (text string) {
		for range random.IntN(7) {
			text += alphabet[random.IntN(len(alphabet))]
		}
		return text
	}
	for range 2000 {
		pattern := generateText("a", "ø", "é", "*", "?")
		expression := regexp.MustCompile("(?s)^" + strings.NewReplacer("*", ".*", "?", ".").Replace(pattern) + "$")
		for range 20 {
			text := generateText("a", "ø", "é", "*", "\n", "\xff")
			require.Equal(t, expression.MatchString(text), matchWildcards(pattern, text), "pattern=%q, text=%q", pattern, text)
		}
	}
}

// FuzzParse requires that an accepted document decides alike once it is stored, and that only a policy
// which is reported as such admits an anonymous request.
func FuzzParse(f *testing.F) {
	f.Add([]byte(example), "raw/a")
	f.Add([]byte(trustExample), "jobs:7")
	f.Add(formatBucketPolicy("Deny", `"*"`, `{"NotIpAddress": {"aws:SourceIp": ["10.0.0.0/8"]}, "Null": {"s3:if-match": true}}`), "a")
	f.Add(formatBucketPolicy("Allow", `{"AWS": ["*", "`+sessionPrefix+`a/b"]}`, `{"ArnLike": {"aws:PrincipalArn": "`+rolePrefix+`*"}}`), "a")
	parseBucket := func(document []byte) (*Policy, error) { return ParseBucketPolicy("genomes", document) }
	f.Fuzz(func(t *testing.T, document []byte, text string) {
		for _, kind := range []struct {
			parse func([]byte) (*Policy, error)
			load  func([]byte) *Policy
		}{{Parse, Load}, {ParseTrust, LoadTrust}, {parseBucket, LoadBucketPolicy}} {
			parsed, err := kind.parse(document)
			if err != nil {
				continue
			}
			stored := kind.load(parsed.Document())
			for _, action := range []Action{GetObject, PutObject, ListBucket, AssumeRoleWithWebIdentity} {
				request := Request{Action: action, Bucket: "genomes", Key: text, Prefix: text, Context: &Context{Subject: text, IfMatch: text}}
				require.Equal(t, parsed.Evaluate(request), stored.Evaluate(request))
				require.True(t, !parsed.Allows(request) || parsed.AdmitsAnonymous())
				if request.Key != "" && parsed.EvaluatePrefix(request) == Allowed {
					require.True(t, parsed.Allows(request))
				}
			}
		}
	})
}

func BenchmarkParse(b *testing.B) {
	for b.Loop() {
		if _, err := Parse([]byte(example)); err != nil {
			b.Fatal(err)
		}
	}
}
