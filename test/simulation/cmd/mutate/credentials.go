package main

const sessionEndTest = "object/access:TestSessionEndsWithItsExpiryItsRoleAndItsParentKey"

// credentialMutations remove the limits of temporary credentials.
var credentialMutations = []mutation{
	{
		name: "session-expiry", directory: "object/access", function: "LookupCaller",
		original: "s.HasExpired(credentials.Expires)", replacement: "false", test: sessionEndTest,
	},
	{
		name: "session-revocation", directory: "object/access", function: "checkRevocation",
		original: "caller.Session == nil", replacement: "true", test: sessionEndTest,
	},
	{
		name: "age-of-key-table-at-commit", directory: "object/access", function: "RecheckCaller",
		original: "used.readAt.GetMonitorTime()", replacement: "s.stalls.Now()", test: "object/access:TestServerThatIsCutOffRejectsTheSessionOfADeletedRole",
	},
	{
		name: "clock-of-own-holder", directory: "cluster/quorum", function: "ConfirmClock",
		replacement: "return nil", test: "kv:TestGatewayThatHoldsTheKeyHearsFromAPeerBeforeItTrustsAnAuthorization",
	},
	{
		name: "role-is-no-key", directory: "object/access", function: "LookupKey",
		original: "key.Role == 0", replacement: "false", test: "object/access:TestRoleIsNoAccessKey",
	},
	{
		name: "renewal-by-a-session", directory: "api/sts", function: "findTrustingRole",
		original: "sender.Caller.Session != nil", replacement: "false", test: "api/s3api:TestSessionExceedsNeitherItsRoleNorItsSessionPolicy",
	},
}
