package permissions

import (
	"testing"

	"skerry/test/cluster"
)

// grantIf returns a case in which the bucket's policy lets everyone read under condition.
func grantIf(rule, condition string, isMet bool) evaluationCase {
	c := evaluationCase{rule: rule, caller: anonymous, bucket: statements(allow("s3:GetObject", objects, forEveryone, withCondition(condition)))}
	if isMet {
		c.allowed = requests(readPublic)
	} else {
		c.denied = requests(readPublic)
	}
	return c
}

func forwardFor(addresses string) request { return readPublic.withHeader("X-Forwarded-For", addresses) }

const (
	fromLoopback = `"IpAddress":{"aws:SourceIp":"127.0.0.0/8"}`
	fromOffice   = `"IpAddress":{"aws:SourceIp":"192.0.2.0/24"}`
)

var requireTLS = deny("s3:*", everything, forEveryone, withCondition(`"Bool":{"aws:SecureTransport":"false"}`))

func TestConditions(t *testing.T) {
	listIf := func(condition string) []statement {
		return statements(allow("s3:ListBucket s3:ListBucketVersions", "$BUCKET", forEveryone, withCondition(condition)))
	}
	createOnly := put("/new").withHeader("If-None-Match", "*")
	replaceOnly := put("/public/deleted").withHeader("If-Match", `"9a0364b9e99bb480dd25e1f0284c8555"`)
	checkCases(t, cluster.Options{}, []evaluationCase{
		grantIf("an address in the range", fromLoopback, true),
		grantIf("an address outside the range", fromOffice, false),
		grantIf("an address without a length", `"IpAddress":{"aws:SourceIp":"127.0.0.1"}`, true),
		grantIf("an IPv6 range has no IPv4 address", `"IpAddress":{"aws:SourceIp":"2001:db8::/32"}`, false),
		grantIf("any value may match", `"IpAddress":{"aws:SourceIp":["192.0.2.0/24","127.0.0.0/8"]}`, true),
		grantIf("with a negation none may match", `"NotIpAddress":{"aws:SourceIp":["192.0.2.0/24","127.0.0.0/8"]}`, false),
		grantIf("a negation without a match", `"NotIpAddress":{"aws:SourceIp":["192.0.2.0/24","198.51.100.0/24"]}`, true),
		grantIf("all operators must hold", fromLoopback+`,"Bool":{"aws:SecureTransport":"true"}`, false),
		grantIf("a Boolean needs no quotes", fromLoopback+`,"Bool":{"aws:SecureTransport":false}`, true),
		grantIf("names of keys ignore case", `"IpAddress":{"AWS:sourceip":"127.0.0.0/8"}`, true),
		{
			rule: "headers of an untrusted peer are ignored", caller: anonymous,
			bucket: statements(allow("s3:GetObject", objects, forEveryone, withCondition(fromOffice)), allow("s3:GetObject", objects, forEveryone, withCondition(`"Bool":{"aws:SecureTransport":"true"}`))),
			denied: requests(forwardFor("192.0.2.1"), readPublic.withHeader("X-Real-Ip", "192.0.2.1"), readPublic.withHeader("Forwarded", "for=192.0.2.1;proto=https"),
				readPublic.withHeader("X-Forwarded-Proto", "https")),
		},
		{rule: "a Deny of plain HTTP", identity: fullAccess, bucket: statements(requireTLS), denied: requests(readPublic, readPublic.presign(), list(""), put("/new"))},
		{
			rule: "a Deny outside a network", identity: fullAccess, denied: requests(readPublic, copyObject("/public/a", "/copy"), deleteObjects("public/a", "")), allowed: requests(put("/new")),
			bucket: statements(deny("s3:*", "$BUCKET/public/*", forEveryone, withCondition(`"NotIpAddress":{"aws:SourceIp":"192.0.2.0/24"}`))),
		},
		{
			rule: "identity policies have conditions too", allowed: requests(readPublic), denied: requests(readPrivate),
			identity: statements(allow("s3:GetObject", "$BUCKET/public/*", withCondition(fromLoopback)), allow("s3:GetObject", "$BUCKET/private/*", withCondition(fromOffice))),
		},
		{
			rule: "and so do session policies", caller: roleSession, identity: fullAccess, allowed: requests(readPublic), denied: requests(readPrivate),
			session: statements(allow("s3:GetObject", "$BUCKET/public/*", withCondition(fromLoopback)), allow("s3:GetObject", "$BUCKET/private/*", withCondition(fromOffice))),
		},
		{
			rule: "StringLike on the prefix", caller: anonymous, bucket: listIf(`"StringLike":{"s3:prefix":"public/*"}`),
			allowed: requests(list("&prefix=public/"), list("&prefix=public/a"), get("?prefix=public/"), get("?versions&prefix=public/")),
			denied:  requests(list(""), list("&prefix="), list("&prefix=public"), list("&prefix=Public/"), list("&prefix=private/"), list("&start-after=public/"), get("?versions"), head("")),
		},
		{
			rule: "StringEquals has no wildcards", caller: anonymous, bucket: listIf(`"StringEquals":{"s3:prefix":["public/","private/*"]}`),
			allowed: requests(list("&prefix=public/")), denied: requests(list("&prefix=public/a"), list("&prefix=private/")),
		},
		{
			rule: "all keys of an operator must hold", caller: anonymous, bucket: listIf(`"StringEquals":{"s3:prefix":["","public/"],"s3:delimiter":"/"}`),
			allowed: requests(list("&prefix=&delimiter=/"), list("&prefix=public/&delimiter=/")),
			denied:  requests(list("&prefix="), list("&prefix=&delimiter=a"), list("&prefix=private/&delimiter=/")),
		},
		{
			rule: "a negation holds for an absent key", identity: fullAccess,
			bucket:  statements(deny("s3:ListBucket", "$BUCKET", forEveryone, withCondition(`"StringNotLike":{"s3:prefix":"public/*"}`))),
			allowed: requests(list("&prefix=public/")), denied: requests(list(""), list("&prefix=private/")),
		},
		{
			rule: "IfExists holds for an absent key", caller: anonymous, bucket: listIf(`"StringEqualsIfExists":{"s3:delimiter":"/"}`),
			allowed: requests(list(""), list("&delimiter=/")), denied: requests(list("&delimiter=a")),
		},
		{
			rule: "a grant that requires If-None-Match", bucket: statements(allow("s3:PutObject", objects, forPrincipal("$KEY"), withCondition(`"Null":{"s3:if-none-match":"false"}`))),
			allowed: requests(createOnly, completeUpload.withHeader("If-None-Match", "*")), denied: requests(put("/new"), replaceOnly, completeUpload, createUpload, uploadPart),
		},
		{
			rule: "ObjectCreationOperation exempts the other steps of an upload",
			bucket: statements(allow("s3:PutObject", objects, forPrincipal("$KEY"), withCondition(`"Null":{"s3:if-none-match":"false"}`)),
				allow("s3:PutObject", objects, forPrincipal("$KEY"), withCondition(`"Bool":{"s3:ObjectCreationOperation":"false"}`))),
			allowed: requests(createUpload, uploadPart, createOnly), denied: requests(put("/new"), completeUpload),
		},
		{
			rule: "a Deny of overwrites covers copies and completions", identity: fullAccess,
			bucket:  statements(deny("s3:PutObject", objects, forEveryone, withCondition(`"Null":{"s3:if-none-match":"true"},"Bool":{"s3:ObjectCreationOperation":"true"}`))),
			allowed: requests(createOnly, createUpload, uploadPart),
			denied: requests(put("/public/a"), put("/public/a").withBody("").presign(), put("/public/a").withHeader("If-None-Match", ""), completeUpload,
				copyObject("/private/a", "/public/a"), copyObject("/private/a", "/public/a").withHeader("X-Amz-Copy-Source-If-None-Match", `"other"`)),
		},
		{
			rule: "a grant that requires If-Match", bucket: statements(allow("s3:GetObject", objects, forPrincipal("$KEY")), allow("s3:PutObject", objects, forPrincipal("$KEY"), withCondition(`"Null":{"s3:if-match":"false"}`))),
			allowed: requests(replaceOnly), denied: requests(put("/new"), createOnly),
		},
	})
}

func TestConditionsOverHTTPS(t *testing.T) {
	checkCases(t, cluster.Options{HTTPS: true}, []evaluationCase{
		grantIf("a secure transport", `"Bool":{"aws:SecureTransport":"true"}`, true),
		{rule: "a Deny of plain HTTP", identity: fullAccess, bucket: statements(requireTLS), allowed: requests(readPublic, list(""), put("/new"))},
	})
}

func TestSourceAddressBehindATrustedProxy(t *testing.T) {
	c := grantIf("the last address that no trusted proxy has is the source", fromOffice, false)
	c.allowed = requests(forwardFor("192.0.2.1"), forwardFor("198.51.100.1, 192.0.2.1"))
	c.denied = append(c.denied, forwardFor("198.51.100.1"), forwardFor("192.0.2.1, 198.51.100.1"), forwardFor("192.0.2.1, unknown"))
	checkCases(t, cluster.Options{ExtraConfig: "audit: {trusted_proxies: [127.0.0.1]}\n"}, []evaluationCase{c})
}
