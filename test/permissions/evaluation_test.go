package permissions

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

type callerKind int

const (
	accessKey callerKind = iota
	roleSession
	rootKey
	anonymous
)

// evaluationCase describes one bucket and one caller. The denied requests are sent first, and then the allowed ones in order.
type evaluationCase struct {
	rule string
	// deviation is empty if Amazon gives the same results.
	deviation string
	caller    callerKind
	// isVersioned makes the objects null versions of a bucket with enabled versioning.
	isVersioned bool
	// identity is the policy of the key or the role. Without one, the caller has no permission of its own.
	identity, session, bucket []statement
	// block, if set, replaces the public access block after the bucket's policy has been stored without one.
	block           request
	denied, allowed []request
}

var noPermission = []statement{allow("s3:GetObject", "arn:aws:s3:::another-bucket/*")}

func (f *fixture) prepareCase(c evaluationCase) (caller aws.Credentials) {
	f.requireSuccess(put("").withBody(""))
	for _, key := range objectKeys {
		f.requireSuccess(put("/" + key))
	}
	if c.isVersioned {
		f.requireSuccess(putVersioning)
	}
	f.placeholders["UPLOAD"] = f.requireSuccess(post("/public/a?uploads")).findElement("UploadId")
	f.requireSuccess(put("/public/a?partNumber=1&uploadId=$UPLOAD"))
	identity := c.identity
	if identity == nil {
		identity = noPermission
	}
	f.createKey("OTHER", "read-write", nil)
	switch c.caller {
	case accessKey:
		caller = f.createKey("KEY", "read-write", identity)
	case roleSession:
		// The permissions of the key that assumes a role are not those of its session.
		parent := f.createKey("KEY", "read-write", nil)
		f.createRole(identity, []statement{allow("sts:AssumeRole", "", forPrincipal("$KEY"))})
		parameters := url.Values{}
		if c.session != nil {
			parameters.Set("Policy", f.formatPolicy(c.session))
		}
		var answer response
		caller, answer = f.assumeRole(parent, parameters)
		require.True(f.t, caller.HasKeys(), "%s: %v", c.rule, answer)
	case rootKey:
		caller = f.root
	case anonymous:
	}
	if c.bucket != nil {
		f.requireSuccess(remove("?publicAccessBlock"))
		f.requireSuccess(put("?policy").withBody(f.formatPolicy(c.bucket)))
	}
	if c.block.method != "" {
		f.requireSuccess(c.block)
	}
	return caller
}

func checkCases(t *testing.T, options cluster.Options, cases []evaluationCase) {
	t.Parallel()
	s := startServers(t, options)
	fixtures, callers := make([]*fixture, len(cases)), make([]aws.Credentials, len(cases))
	for index, c := range cases {
		fixtures[index] = s.newFixture(t, fmt.Sprintf("case%03d", index))
		t.Run("set-up: "+c.rule, func(t *testing.T) {
			f := fixtures[index]
			f.t, fixtures[index] = t, nil
			callers[index] = f.prepareCase(c)
			fixtures[index] = f
		})
	}
	time.Sleep(propagationTime)
	for index, c := range cases {
		if f := fixtures[index]; f != nil {
			t.Run(c.rule, func(t *testing.T) {
				f.t = t
				f.checkRequests(c, callers[index])
			})
		}
	}
}

func (f *fixture) checkRequests(c evaluationCase, caller aws.Credentials) {
	if c.deviation != "" {
		f.t.Log("deviation:", c.deviation)
	}
	for _, r := range c.denied {
		answer := f.sendRequest(caller, r)
		assert.True(f.t, answer.isDenied(), "expected AccessDenied for %+v, actual: %v", r, answer)
	}
	for _, r := range c.allowed {
		answer := f.sendRequest(caller, r)
		assert.True(f.t, answer.isAllowed(), "expected a success for %+v, actual: %v", r, answer)
	}
}

const (
	everything = "$BUCKET $BUCKET/*"
	objects    = "$BUCKET/*"
)

var (
	readPublic, readPrivate = get("/public/a"), get("/private/a")
	fullAccess              = []statement{allow("s3:*", everything)}
	publicRead              = allow("s3:GetObject", "$BUCKET/public/*", forEveryone)
)

func requests(list ...request) []request       { return list }
func statements(list ...statement) []statement { return list }

func TestIdentityAndBucketPolicies(t *testing.T) {
	checkCases(t, cluster.Options{}, []evaluationCase{
		{rule: "every request is denied by default", denied: requests(readPublic, head("/public/a"), head(""), put("/new"), list(""), remove("/public/a"))},
		{rule: "the root key needs no policy", caller: rootKey, allowed: requests(readPrivate, put("/new"), list(""), putPolicy)},
		{
			rule: "an identity policy suffices", identity: statements(allow("s3:GetObject", "$BUCKET/public/*")),
			allowed: requests(readPublic, readPublic.presign()), denied: requests(readPrivate, readPrivate.presign(), get("/public"), put("/public/a")),
		},
		{
			rule: "a bucket policy that names the key suffices", bucket: statements(allow("s3:GetObject s3:PutObject", "$BUCKET/public/*", forPrincipal("$KEY"))),
			allowed: requests(readPublic, readPublic.presign(), put("/public/new")), denied: requests(readPrivate, list(""), remove("/public/a")),
		},
		{
			rule: "permissions are the union of both", identity: statements(allow("s3:GetObject", "$BUCKET/private/*")),
			bucket:  statements(allow("s3:PutObject", "$BUCKET/public/*", forPrincipal("$KEY"))),
			allowed: requests(readPrivate, copyObject("/private/a", "/public/copy")), denied: requests(readPublic, put("/private/a")),
		},
		{rule: "a grant to another key gives nothing", bucket: statements(allow("s3:*", everything, forPrincipal("$OTHER"))), denied: requests(readPublic, list(""))},
		{
			rule: "a list of principals grants to each", bucket: statements(allow("s3:GetObject", objects, `"Principal":{"AWS":["$OTHER","$KEY"]}`)),
			allowed: requests(readPublic),
		},
		{
			rule: "a grant to the account only delegates to identity policies", identity: statements(allow("s3:GetObject", "$BUCKET/public/*")),
			bucket: statements(allow("s3:*", everything, forPrincipal("$ACCOUNT"))), allowed: requests(readPublic), denied: requests(readPrivate, put("/new")),
		},
		{rule: "a grant to everyone includes keys", bucket: statements(publicRead), allowed: requests(readPublic), denied: requests(readPrivate)},
		{
			rule: "a Deny in an identity policy overrides its Allow", identity: statements(deny("s3:GetObject", "$BUCKET/private/*"), fullAccess[0]),
			allowed: requests(readPublic, put("/private/new")), denied: requests(readPrivate, head("/private/a"), copyObject("/private/a", "/public/copy")),
		},
		{
			rule: "a Deny in an identity policy overrides a bucket's grants", identity: statements(deny("s3:GetObject", objects), noPermission[0]),
			bucket: statements(allow("s3:GetObject", objects, forPrincipal("$KEY")), publicRead), denied: requests(readPublic, readPrivate),
		},
		{
			rule: "a bucket's Deny overrides an identity policy", identity: fullAccess,
			bucket:  statements(deny("s3:GetObject s3:DeleteObject", "$BUCKET/private/*", forPrincipal("$KEY"))),
			allowed: requests(readPublic, deleteObjects("public/deleted", "")),
			denied: requests(readPrivate, readPrivate.presign(), get("/%70rivate/a"), copyObject("/private/a", "/public/copy"), copyObject("/private%2Fa", "/public/copy"),
				uploadPart.withBody("").withHeader("X-Amz-Copy-Source", "$NAME/private/a"), remove("/private/a"), deleteObjects("private/a", "")),
		},
		{rule: "a Deny for another key has no effect", identity: fullAccess, bucket: statements(deny("s3:*", everything, forPrincipal("$OTHER"))), allowed: requests(readPublic)},
		{rule: "a Deny for the account covers its keys", identity: fullAccess, bucket: statements(deny("s3:*", objects, forPrincipal("$ACCOUNT"))), denied: requests(readPublic)},
		{
			rule: "the order of statements is irrelevant", bucket: statements(deny("s3:GetObject", "$BUCKET/public/a", forEveryone), publicRead),
			allowed: requests(get("/public/deleted")), denied: requests(readPublic),
		},
		{
			rule: "a Deny binds the root key, which can still replace the policy", caller: rootKey, bucket: statements(deny("s3:*", everything, forEveryone)),
			denied: requests(readPublic, list(""), put("/new"), remove("/public/a")), allowed: requests(get("?policy"), putPolicy, remove("?policy")),
		},
		{
			rule: "no other key has that exception", identity: fullAccess, bucket: statements(deny("s3:*", everything, forEveryone)),
			denied: requests(get("?policy"), putPolicy, remove("?policy"), putBlock(false, false)),
		},
		{
			rule: "a bucket's ARN does not match its objects", identity: statements(allow("s3:*", "$BUCKET")),
			allowed: requests(list("")), denied: requests(readPublic, put("/new")),
		},
		{rule: "nor do its objects' ARNs match the bucket", identity: statements(allow("s3:*", objects)), allowed: requests(readPublic), denied: requests(list(""), head(""))},
		{
			rule: "wildcards match actions and resources", bucket: statements(allow("s3:Get*", "$BUCKET/p?blic/*", forPrincipal("$KEY")), allow("s3:*Object", "$BUCKET/*/deleted", forPrincipal("$KEY"))),
			allowed: requests(readPublic, get("/public/a?tagging"), put("/a/b/deleted"), remove("/private/deleted")), denied: requests(readPrivate, put("/public/a"), put("/deleted")),
		},
		{
			rule: "actions ignore case, and resources do not", bucket: statements(allow("S3:getobject", "$BUCKET/public/* $BUCKET/PRIVATE/*", forPrincipal("$KEY"))),
			allowed: requests(readPublic), denied: requests(readPrivate),
		},
	})
}

// Each case grants one action through the bucket's policy, and tries the operations that need it and their neighbours.
func TestActionsOfOperations(t *testing.T) {
	grant := func(actions, resources string, allowed, denied []request) evaluationCase {
		return evaluationCase{rule: actions, isVersioned: true, bucket: statements(allow(actions, resources, forPrincipal("$KEY"))), allowed: allowed, denied: denied}
	}
	checkCases(t, cluster.Options{}, []evaluationCase{
		grant("s3:GetObject", objects, requests(readPublic, head("/public/a"), get("/public/a?partNumber=1")),
			requests(get("/public/a?tagging"), get("/public/a?acl"), get("/public/a?versionId=null"), head("/public/a?versionId=null"), listParts)),
		grant("s3:GetObjectVersion", objects, requests(get("/public/a?versionId=null"), head("/public/a?versionId=null")), requests(readPublic)),
		grant("s3:PutObject", objects, requests(put("/new"), createUpload, uploadPart, completeUpload),
			requests(abortUpload, put("/new").withHeader("X-Amz-Tagging", "a=b"), put("/public/a?tagging").withBody(tagSet), copyObject("/public/a", "/copy"))),
		grant("s3:PutObject s3:PutObjectTagging", objects, requests(put("/new").withHeader("X-Amz-Tagging", "a=b"), put("/public/a?tagging").withBody(tagSet)),
			requests(remove("/public/a?tagging"), put("/public/a?tagging&versionId=null").withBody(tagSet))),
		grant("s3:PutObject s3:GetObject", objects, requests(copyObject("/public/a", "/copy")), requests(copyObject("/public/a?versionId=null", "/copy"))),
		grant("s3:PutObject s3:GetObjectVersion", objects, requests(copyObject("/public/a?versionId=null", "/copy")), requests(copyObject("/public/a", "/copy"))),
		grant("s3:DeleteObject", objects, requests(remove("/public/deleted"), deleteObjects("private/deleted", "")),
			requests(remove("/public/a?versionId=null"), deleteObjects("public/a", "null"), abortUpload, remove("/public/a?tagging"))),
		grant("s3:DeleteObjectVersion", objects, requests(remove("/public/deleted?versionId=null"), deleteObjects("private/deleted", "null")),
			requests(remove("/public/a"), deleteObjects("public/a", ""))),
		grant("s3:GetObjectTagging", objects, requests(get("/public/a?tagging")), requests(readPublic, get("/public/a?tagging&versionId=null"))),
		grant("s3:GetObjectVersionTagging", objects, requests(get("/public/a?tagging&versionId=null")), requests(get("/public/a?tagging"))),
		grant("s3:ListMultipartUploadParts s3:AbortMultipartUpload", objects, requests(listParts, abortUpload), requests(uploadPart, completeUpload, get("?uploads"))),
		grant("s3:ListBucket", "$BUCKET", requests(list(""), get(""), head("")), requests(get("?versions"), get("?uploads"), get("?policy"), readPublic)),
		grant("s3:ListBucketVersions", "$BUCKET", requests(get("?versions")), requests(list(""))),
		grant("s3:ListBucketMultipartUploads", "$BUCKET", requests(get("?uploads")), requests(list(""))),
		grant("s3:GetBucketPolicy", "$BUCKET", requests(get("?policy")), requests(putPolicy, remove("?policy"), get("?policyStatus"), get("?publicAccessBlock"))),
		grant("s3:GetBucketPolicyStatus", "$BUCKET", requests(get("?policyStatus")), requests(get("?policy"))),
		grant("s3:PutBucketPolicy", "$BUCKET", requests(putPolicy), requests(remove("?policy"), putBlock(false, false), remove("?publicAccessBlock"))),
		grant("s3:DeleteBucketPolicy", "$BUCKET", requests(remove("?policy")), requests(putPolicy, remove(""))),
		grant("s3:PutBucketPublicAccessBlock", "$BUCKET", requests(putBlock(false, false), remove("?publicAccessBlock")), requests(putPolicy, get("?publicAccessBlock"))),
		{
			rule: "without versioning, s3:GetObject covers the null version", deviation: "Amazon requires s3:GetObjectVersion",
			identity: statements(allow("s3:GetObject", objects)), allowed: requests(get("/public/a?versionId=null")),
		},
		{
			rule: "a Deny of an action covers its form for versions", deviation: "at Amazon, the two are independent", isVersioned: true, identity: fullAccess,
			bucket: statements(deny("s3:GetObject s3:DeleteObject", objects, forEveryone)),
			denied: requests(get("/public/a?versionId=null"), remove("/public/a?versionId=null"), deleteObjects("public/a", "null")),
		},
		{
			rule: "a Deny of s3:DeleteObjectVersion leaves delete markers possible", isVersioned: true, identity: fullAccess,
			bucket:  statements(deny("s3:DeleteObjectVersion", objects, forEveryone)),
			allowed: requests(remove("/public/a")), denied: requests(remove("/public/a?versionId=null"), deleteObjects("public/a", "null")),
		},
		grant("s3:PutBucketVersioning", "$BUCKET", requests(putVersioning), requests(get("?versioning"))),
	})
}

func TestRolesAndSessionPolicies(t *testing.T) {
	readOnly := statements(allow("s3:GetObject", objects))
	publicOnly := statements(allow("s3:*", "$BUCKET/public/*"))
	checkCases(t, cluster.Options{}, []evaluationCase{
		{
			rule: "a session has the role's permissions, and not those of its key", caller: roleSession, identity: readOnly,
			allowed: requests(readPrivate, readPrivate.presign()), denied: requests(put("/new"), put("/new").withBody("").presign(), list(""), listBuckets),
		},
		{
			rule: "a session policy gives the intersection", caller: roleSession, identity: readOnly, session: publicOnly,
			allowed: requests(readPublic, readPublic.presign()), denied: requests(readPrivate, readPrivate.presign(), put("/public/new")),
		},
		{
			rule: "a session policy limits the source of a copy and each key of a deletion", caller: roleSession, identity: fullAccess, session: publicOnly,
			allowed: requests(copyObject("/public/a", "/public/copy"), deleteObjects("public/deleted", "")),
			denied:  requests(copyObject("/private/a", "/public/copy"), deleteObjects("private/a", ""), putPolicy),
		},
		{rule: "a session policy with only a Deny allows nothing", caller: roleSession, identity: fullAccess, session: statements(deny("s3:PutObject", objects)), denied: requests(readPublic)},
		{
			rule: "a Deny in a session policy wins", caller: roleSession, identity: fullAccess, session: statements(fullAccess[0], deny("s3:GetObject", "$BUCKET/private/*")),
			bucket: statements(allow("s3:GetObject", objects, forPrincipal("$SESSION"))), allowed: requests(readPublic), denied: requests(readPrivate),
		},
		{
			rule: "a Deny in the role wins", caller: roleSession, identity: statements(fullAccess[0], deny("s3:GetObject", "$BUCKET/private/*")), session: fullAccess,
			bucket: statements(allow("s3:GetObject", objects, forPrincipal("$ROLE"))), allowed: requests(readPublic), denied: requests(readPrivate),
		},
		{rule: "a grant to the role suffices", caller: roleSession, bucket: statements(allow("s3:GetObject", objects, forPrincipal("$ROLE"))), allowed: requests(readPrivate), denied: requests(put("/new"))},
		{
			rule: "a session policy limits a grant to the role", caller: roleSession, session: publicOnly,
			bucket: statements(allow("s3:GetObject", objects, forPrincipal("$ROLE"))), allowed: requests(readPublic), denied: requests(readPrivate),
		},
		{rule: "a grant to the session suffices", caller: roleSession, bucket: statements(allow("s3:GetObject", objects, forPrincipal("$SESSION"))), allowed: requests(readPrivate)},
		{
			rule: "a session policy limits a grant to the session", deviation: "Amazon lets such a grant exceed the session policy",
			caller: roleSession, session: publicOnly, bucket: statements(allow("s3:GetObject", objects, forPrincipal("$SESSION"))),
			allowed: requests(readPublic), denied: requests(readPrivate),
		},
		{
			rule: "a session policy limits a grant to everyone", deviation: "Amazon lets such a grant exceed the session policy",
			caller: roleSession, session: publicOnly, bucket: statements(allow("s3:GetObject", objects, forEveryone)),
			allowed: requests(readPublic), denied: requests(readPrivate),
		},
		{rule: "a grant to another session gives nothing", caller: roleSession, bucket: statements(allow("s3:GetObject", objects, forPrincipal("$SESSION2"))), denied: requests(readPublic)},
		{rule: "a grant to the assuming key gives nothing", caller: roleSession, bucket: statements(allow("s3:GetObject", objects, forPrincipal("$KEY"))), denied: requests(readPublic)},
		{rule: "a grant to the account gives nothing", caller: roleSession, bucket: statements(allow("s3:GetObject", objects, forPrincipal("$ACCOUNT"))), denied: requests(readPublic)},
		{rule: "a Deny for the assuming key has no effect", caller: roleSession, identity: readOnly, bucket: statements(deny("s3:*", objects, forPrincipal("$KEY"))), allowed: requests(readPublic)},
		{rule: "a Deny for the role covers its sessions", caller: roleSession, identity: readOnly, bucket: statements(deny("s3:*", objects, forPrincipal("$ROLE"))), denied: requests(readPublic)},
		{rule: "a Deny for the session applies", caller: roleSession, identity: readOnly, bucket: statements(deny("s3:*", objects, forPrincipal("$SESSION"))), denied: requests(readPublic)},
		{rule: "a Deny for the account covers sessions", caller: roleSession, identity: readOnly, bucket: statements(deny("s3:*", objects, forPrincipal("$ACCOUNT"))), denied: requests(readPublic)},
		{
			rule: "the PrincipalArn of a session is that of its role", caller: roleSession, identity: readOnly,
			bucket: statements(deny("s3:*", "$BUCKET/public/*", forEveryone, withCondition(`"ArnNotEquals":{"aws:PrincipalArn":"$ROLE"}`)),
				deny("s3:*", "$BUCKET/private/*", forEveryone, withCondition(`"ArnNotEquals":{"aws:PrincipalArn":"$SESSION"}`))),
			allowed: requests(readPublic), denied: requests(readPrivate),
		},
	})
}

func TestAnonymousCallersAndThePublicAccessBlock(t *testing.T) {
	checkCases(t, cluster.Options{}, []evaluationCase{
		{rule: "a new bucket is private", caller: anonymous, denied: requests(readPublic, get("/absent"), head(""), list(""), put("/new"), get("?policy"))},
		{rule: "removing the block grants nothing", caller: anonymous, block: remove("?publicAccessBlock"), denied: requests(readPublic, list(""))},
		{
			rule: "a public policy grants only what it names", caller: anonymous, isVersioned: true, bucket: statements(publicRead), allowed: requests(readPublic, head("/public/a")),
			denied: requests(readPrivate, get("/private/absent"), list(""), put("/public/a"), remove("/public/a"), deleteObjects("public/a", ""), createUpload,
				get("/public/a?tagging"), get("/public/a?versionId=null"), get("?policy"), putPolicy, remove("?publicAccessBlock"), remove("")),
		},
		{rule: "both forms of everyone are equal", caller: anonymous, bucket: statements(allow("s3:GetObject", objects, forPrincipal("*"))), allowed: requests(readPrivate)},
		{rule: "the account does not include anonymous callers", caller: anonymous, bucket: statements(allow("s3:*", everything, forPrincipal("$ACCOUNT"))), denied: requests(readPublic)},
		{rule: "nor does a Deny for it", caller: anonymous, bucket: statements(publicRead, deny("s3:*", objects, forPrincipal("$ACCOUNT"))), allowed: requests(readPublic)},
		{
			rule: "a Deny for everyone includes them", caller: anonymous, bucket: statements(allow("s3:GetObject", objects, forEveryone), deny("s3:*", "$BUCKET/private/*", forPrincipal("*"))),
			allowed: requests(readPublic), denied: requests(readPrivate),
		},
		{rule: "RestrictPublicBuckets disables a stored public policy", caller: anonymous, bucket: statements(publicRead), block: putBlock(false, true), denied: requests(readPublic)},
		{rule: "BlockPublicPolicy does not", caller: anonymous, bucket: statements(publicRead), block: putBlock(true, false), allowed: requests(readPublic)},
		{
			rule: "RestrictPublicBuckets spares the account's keys", bucket: statements(publicRead, allow("s3:GetObject", "$BUCKET/private/*", forPrincipal("$KEY"))),
			block: putBlock(true, true), allowed: requests(readPrivate),
		},
		{
			rule: "it leaves a Deny in force", identity: fullAccess, bucket: statements(publicRead, deny("s3:GetObject", "$BUCKET/private/*", forEveryone)),
			block: putBlock(true, true), allowed: requests(readPublic), denied: requests(readPrivate),
		},
		{
			rule: "it also refuses anonymous callers of a fixed network", deviation: "Amazon serves them, because such a policy is not public", caller: anonymous,
			bucket: statements(allow("s3:GetObject", objects, forEveryone, withCondition(`"IpAddress":{"aws:SourceIp":"127.0.0.1/32"}`))),
			block:  putBlock(true, true), denied: requests(readPublic),
		},
		{
			rule: "an anonymous caller has no PrincipalArn", caller: anonymous,
			bucket:  statements(allow("s3:GetObject", objects, forEveryone), deny("s3:*", "$BUCKET/private/*", forEveryone, withCondition(`"ArnNotLike":{"aws:PrincipalArn":"arn:aws:iam::*:*"}`))),
			allowed: requests(readPublic), denied: requests(readPrivate),
		},
	})
}

func TestBlockPublicPolicyRefusesExactlyThePublicPolicies(t *testing.T) {
	t.Parallel()
	s := startServers(t, cluster.Options{})
	forAllIf := func(condition string) []statement {
		return statements(allow("s3:GetObject", objects, forEveryone, withCondition(condition)))
	}
	for index, c := range []struct {
		policy   []statement
		isPublic bool
	}{
		{statements(publicRead), true},
		{statements(allow("s3:PutObject", objects, forPrincipal("*"))), true},
		{statements(allow("s3:GetObject", objects, `"Principal":{"AWS":["$KEY","*"]}`)), true},
		{statements(allow("s3:GetObject", objects, forPrincipal("$KEY")), publicRead), true},
		{forAllIf(`"Bool":{"aws:SecureTransport":"true"}`), true},
		{forAllIf(`"IpAddress":{"aws:SourceIp":"0.0.0.0/0"}`), true},
		{forAllIf(`"IpAddress":{"aws:SourceIp":["192.0.2.0/24","0.0.0.0/1"]}`), true},
		{forAllIf(`"IpAddress":{"aws:SourceIp":"2000::/3"}`), true},
		{forAllIf(`"NotIpAddress":{"aws:SourceIp":"192.0.2.0/24"}`), true},
		{forAllIf(`"ArnLike":{"aws:PrincipalArn":"arn:aws:iam::*:*"}`), true},
		{forAllIf(`"ArnNotEquals":{"aws:PrincipalArn":"$KEY"}`), true},
		{forAllIf(`"ArnEqualsIfExists":{"aws:PrincipalArn":"$KEY"}`), true},
		{statements(allow("s3:ListBucket", "$BUCKET", forEveryone, withCondition(`"StringEquals":{"s3:prefix":"public/"}`))), true},
		{forAllIf(`"IpAddress":{"aws:SourceIp":"192.0.2.0/24"}`), false},
		{forAllIf(`"ArnEquals":{"aws:PrincipalArn":"$KEY"}`), false},
		{statements(allow("s3:*", everything, forPrincipal("$KEY"))), false},
		{statements(allow("s3:*", everything, forPrincipal("$ACCOUNT"))), false},
		{statements(deny("s3:GetObject", objects, forEveryone)), false},
	} {
		f := s.newFixture(t, fmt.Sprintf("case%03d", index))
		f.createKey("KEY", "read-write", nil)
		f.requireSuccess(put("").withBody(""))
		storePolicy := put("?policy").withBody(f.formatPolicy(c.policy))
		answer := f.sendRequest(f.root, storePolicy)
		assert.True(t, c.isPublic && answer.isDenied() || !c.isPublic && answer.isAllowed(), "isPublic=%t policy=%s: %v", c.isPublic, c.policy, answer)
		if c.isPublic {
			assert.Equal(t, "NoSuchBucketPolicy", f.sendRequest(f.root, get("?policy")).findElement("Code"), "policy=%s", c.policy)
		}
		f.requireSuccess(putBlock(false, true))
		f.requireSuccess(storePolicy)
		assert.Equal(t, fmt.Sprint(c.isPublic), f.requireSuccess(get("?policyStatus")).findElement("IsPublic"), "policy=%s", c.policy)
	}
}

func TestMalformedBucketPoliciesAreRefused(t *testing.T) {
	t.Parallel()
	f := startServers(t, cluster.Options{}).newFixture(t, "malformed")
	f.requireSuccess(put("").withBody(""))
	f.requireSuccess(remove("?publicAccessBlock"))
	for _, malformed := range []statement{
		allow("s3:GetObject", objects),
		allow("s3:GetObject", "", forEveryone),
		allow("s3:GetObject", "arn:aws:s3:::another-bucket/*", forEveryone),
		allow("s3:GetObject", "$BUCKET", forEveryone),
		allow("s3:ListBucket", objects, forEveryone),
		allow("s3:NoSuchAction", objects, forEveryone),
		allow("s3:GetObject", objects, forPrincipal("alice")),
		allow("s3:GetObject", objects, forPrincipal(accountARN+":user/*")),
		allow("s3:GetObject", objects, forPrincipal(accountARN+":user/ABSENT")),
		allow("s3:GetObject", objects, forEveryone, withCondition(`"IpAddress":{"aws:SourceIp":"192.0.2.300/24"}`)),
		allow("s3:GetObject", objects, forEveryone, withCondition(`"NoSuchOperator":{"aws:SourceIp":"192.0.2.0/24"}`)),
		allow("s3:GetObject", objects, forEveryone, withCondition(`"StringEquals":{"s3:prefix":"public/"}`)),
		formatStatement("allow", "s3:GetObject", objects, []string{forEveryone}),
		// Amazon accepts the following. To ignore their elements would grant too much.
		allow("s3:GetObject", objects, `"NotPrincipal":{"AWS":"$ACCOUNT"}`),
		allow("s3:GetObject", "$BUCKET/${aws:username}/*", forEveryone),
		allow("s3:GetObject", objects, forEveryone, withCondition(`"StringEquals":{"aws:SourceVpce":"vpce-1"}`)),
	} {
		answer := f.sendRequest(f.root, put("?policy").withBody(f.formatPolicy(statements(malformed))))
		assert.True(t, answer.status == http.StatusBadRequest && answer.findElement("Code") == "MalformedPolicy", "statement=%s: %v", malformed, answer)
	}
}

func TestTrustPolicies(t *testing.T) {
	t.Parallel()
	s := startServers(t, cluster.Options{})
	trustIn := func(principal string, elements ...string) statement {
		return allow("sts:AssumeRole", "", append(elements, forPrincipal(principal))...)
	}
	mayAssume := statements(allow("sts:AssumeRole", accountARN+":role/*"))
	externalID := withCondition(`"StringEquals":{"sts:ExternalId":"secret"}`)
	for index, c := range []struct {
		rule            string
		identity, trust []statement
		parameters      url.Values
		isAllowed       bool
	}{
		{"a key that the trust policy names needs no permission", noPermission, statements(trustIn("$KEY")), nil, true},
		{"a permission alone does not suffice", mayAssume, statements(trustIn("$OTHER")), nil, false},
		{"trust in the account needs a permission", fullAccess, statements(trustIn("$ACCOUNT")), nil, false},
		{"trust in the account with a permission", mayAssume, statements(trustIn("$ACCOUNT")), nil, true},
		{"a permission for another role", statements(allow("sts:AssumeRole", "$ROLE2")), statements(trustIn("$ACCOUNT")), nil, false},
		{"a Deny in the key's policy", statements(fullAccess[0], deny("sts:AssumeRole", "$ROLE")), statements(trustIn("$KEY")), nil, false},
		{"a Deny in the trust policy", mayAssume, statements(trustIn("$ACCOUNT"), deny("sts:AssumeRole", "", forPrincipal("$KEY"))), nil, false},
		{"the right external ID", noPermission, statements(trustIn("$KEY", externalID)), url.Values{"ExternalId": {"secret"}}, true},
		{"a wrong external ID", noPermission, statements(trustIn("$KEY", externalID)), url.Values{"ExternalId": {"Secret"}}, false},
		{"no external ID", noPermission, statements(trustIn("$KEY", externalID)), nil, false},
		{"a wrong session name", noPermission, statements(trustIn("$KEY", withCondition(`"StringLike":{"sts:RoleSessionName":"batch-*"}`))), nil, false},
	} {
		f := s.newFixture(t, fmt.Sprintf("case%03d", index))
		f.createKey("OTHER", "read-write", nil)
		key := f.createKey("KEY", "read-write", c.identity)
		f.createRole(fullAccess, c.trust)
		session, answer := f.assumeRole(key, c.parameters)
		assert.True(t, c.isAllowed && session.HasKeys() || !c.isAllowed && answer.isDenied(), "%s: %v", c.rule, answer)
	}

	f := s.newFixture(t, "everyone")
	f.createRole(fullAccess, statements(trustIn("*")))
	session, answer := f.assumeRole(f.createKey("KEY", "read-write", noPermission), nil)
	require.True(t, session.HasKeys(), "%v", answer)
	_, answer = f.assumeRole(session, nil)
	assert.True(t, answer.isDenied(), "unlike at Amazon, a session cannot renew itself: %v", answer)
	_, answer = f.assumeRole(aws.Credentials{}, nil)
	assert.Equal(t, http.StatusForbidden, answer.status, "an anonymous caller: %v", answer)
	session.SessionToken = ""
	assert.Equal(t, http.StatusForbidden, f.sendRequest(session, listBuckets).status, "temporary credentials need their token")
}
