package main

const (
	publicBucketTest = "api/s3api:TestBucketIsPublicOnlyByBothItsBlockAndItsPolicy"
	policyOutageTest = "object/bucketconfig:TestPolicyOutlastsTheQuorumOfItsSetWithoutAWait"
)

// policyMutations remove the rules by which a bucket policy protects a bucket.
var policyMutations = []mutation{
	{
		name: "deny-of-a-bucket-policy", directory: "object/access", function: "Authorize",
		original: "byBucket == policy.Denied", replacement: "false", test: "api/s3api:TestBucketPolicyAppliesToEveryObjectOfARequest",
	},
	{
		name: "block-of-public-policies", directory: "api/s3api", function: "putBucketPolicy",
		original: "parsed.IsPublic()", replacement: "false", test: publicBucketTest,
	},
	{
		name: "bucket-policy-at-commit", directory: "api/s3api", function: "recheckGrant",
		replacement: "return nil", test: "api/s3api:TestRequestOfAFrozenServerObeysANewDeny",
	},
	{
		name: "age-of-bucket-policy", directory: "object/bucketconfig", function: "GetAccess",
		original: "found.confirmed.GetMonitorTime()", replacement: "c.stalls.Now()", test: "object/bucketconfig:TestNoPolicyOutlastsItsValidityUnderFaults",
	},
	{
		name: "copies-of-bucket-policy", directory: "object/bucket", function: "copyAccess",
		replacement: "return nil", test: policyOutageTest,
	},
	{
		name: "bucket-policy-of-rule-author", directory: "object/access", function: "AuthorizeStoredRules",
		replacement: "return nil", test: "object:TestRulesStopWhileTheBucketPolicyDeniesTheirAuthor",
	},
}
