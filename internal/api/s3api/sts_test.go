package s3api_test

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/s3api"
	"skerry/internal/api/sigv4"
	"skerry/internal/api/sts"
	"skerry/internal/format/recordname"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/access/webidentity"
	"skerry/internal/object/lifecycle"
	"skerry/internal/testutil/testissuer"
)

const (
	allowEverything = `{"Effect": "Allow", "Action": "s3:*", "Resource": "*"}`
	trustEveryKey   = `{"Effect": "Allow", "Principal": "*", "Action": "sts:AssumeRole"}`
)

func joinStatements(statements ...string) string {
	return `{"Version": "2012-10-17", "Statement": [` + strings.Join(statements, ",") + `]}`
}

func (f *fixture) createRole(name, permissionStatements, trustStatements string, maxDuration time.Duration) *access.IAMRole {
	permissions, err := policy.Parse([]byte(joinStatements(permissionStatements)))
	require.NoError(f.t, err)
	trust, err := policy.ParseTrust([]byte(joinStatements(trustStatements)))
	require.NoError(f.t, err)
	role, err := f.cluster.Nodes[1].Keys.CreateRole(f.t.Context(), access.IAMRole{Name: name, Policy: permissions, Trust: trust, MaxDuration: maxDuration})
	require.NoError(f.t, err)
	return role
}

// encodeAssumption takes further parameters of the form "Name=value".
func encodeAssumption(action, roleName string, parameters ...string) string {
	form := url.Values{"Action": {action}, "RoleArn": {policy.FormatRoleARN(roleName)}, "RoleSessionName": {"run-1"}}
	for _, parameter := range parameters {
		name, value, _ := strings.Cut(parameter, "=")
		form.Set(name, value)
	}
	return form.Encode()
}

func (f *fixture) sendForm(form string) *response {
	f.t.Helper()
	return f.withSigner(f.signer.ForSTS()).sendRequest("POST /", form)
}

func (f *fixture) assumeRole(roleName string, parameters ...string) *response {
	f.t.Helper()
	return f.sendForm(encodeAssumption(sts.AssumeRole, roleName, parameters...))
}

// withSession returns a copy of f that signs with the credentials in issued.
func (f *fixture) withSession(issued *response) *fixture {
	f.t.Helper()
	signer := sigv4.NewSigner(issued.findText("AccessKeyId"), issued.findText("SecretAccessKey"), sigv4.DefaultRegion)
	return f.withSigner(signer.WithSessionToken(issued.findText("SessionToken")))
}

func TestSessionExceedsNeitherItsRoleNorItsSessionPolicy(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		role := f.createRole("job", `{"Effect": "Allow", "Action": ["s3:GetObject", "s3:PutObject"], "Resource": "arn:aws:s3:::bucket/*"}`, trustEveryKey, 0)
		reader := f.withKey(access.ReadOnly, "other")
		whole := f.withSession(reader.assumeRole("job"))
		limited := f.withSession(reader.assumeRole("job", "Policy="+joinStatements(`{"Effect": "Allow", "Action": "s3:*", "Resource": "arn:aws:s3:::bucket/run-1/*"}`)))
		whole.putObject("run-2/key", "other")
		limited.putObject("run-1/key", "own")
		limited.sendRequest("GET /bucket/run-2/key", "").expectStatus("403 AccessDenied")
		limited.sendRequest("PUT /bucket/run-1/copy", "", "x-amz-copy-source: bucket/run-2/key").expectStatus("403 AccessDenied")
		limited.sendRequest("DELETE /bucket/run-1/key", "").expectStatus("403 AccessDenied")
		limited.assumeRole("job").expectStatus("403 AccessDenied").expectTexts("Message", "a temporary credential cannot assume a role")
		limited.sendForm("Action=GetCallerIdentity").expectTexts("Arn", "arn:aws:sts::000000000000:assumed-role/job/run-1").expectTexts("UserId", role.ID+":run-1")

		for key, expected := range map[string]string{"run-1/key": "200", "run-2/key": "403 AccessDenied"} {
			download := f.withSigner(nil).buildRequest("GET /bucket/"+key, "")
			limited.signer.Presign(download, time.Minute)
			f.readResponse(f.client.Do(download)).expectStatus(expected)
		}
	})
}

func TestAssumeRoleFollowsTheTrustPolicyAndTheKeysOwn(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		withPolicy := func(effect string) *fixture {
			parsed, err := policy.Parse([]byte(joinStatements(`{"Effect": "` + effect + `", "Action": "sts:AssumeRole", "Resource": "*"}`)))
			require.NoError(t, err)
			key, err := f.cluster.Nodes[0].Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.ReadOnly, Policy: parsed})
			require.NoError(t, err)
			return f.withSigner(sigv4.NewSigner(key.ID, string(key.Secret), sigv4.DefaultRegion))
		}
		named, namedID := f.createWriter()
		root := f.withSigner(sigv4.NewSigner(f.cluster.Config.AccessKey, f.cluster.Config.SecretKey, sigv4.DefaultRegion))
		callers := map[string]*fixture{
			"named": named, "plain": f, "root": root, "admin": f.withKey(access.Admin), "monitor": f.withKey(access.Monitor),
			"allowed": withPolicy("Allow"), "denied": withPolicy("Deny"),
		}
		trust := func(effect, principal, condition string) string {
			return fmt.Sprintf(`{"Effect": %q, "Action": "sts:AssumeRole", "Principal": {"AWS": %q}%s}`, effect, principal, condition)
		}
		namedARN := "arn:aws:iam::000000000000:user/" + namedID
		for roleName, test := range map[string]struct{ trust, expectedCallers string }{
			"key":         {trust("Allow", namedARN, ""), "named"},
			"account":     {trust("Allow", "arn:aws:iam::000000000000:root", ""), "root admin allowed"},
			"deny":        {trustEveryKey + "," + trust("Deny", namedARN, ""), "plain root admin allowed"},
			"external-id": {trust("Allow", namedARN, `, "Condition": {"StringEquals": {"sts:ExternalId": "id-1"}, "IpAddress": {"aws:SourceIp": "127.0.0.0/8"}}`), "named"},
			"other-name":  {trust("Allow", namedARN, `, "Condition": {"StringEquals": {"sts:RoleSessionName": "run-2"}}`), ""},
		} {
			f.createRole(roleName, allowEverything, test.trust, 0)
			for name, caller := range callers {
				issued := caller.assumeRole(roleName, "ExternalId=id-1")
				if strings.Contains(test.expectedCallers, name) {
					f.withSession(issued).sendRequest("HEAD /bucket", "").expectStatus("200")
				} else {
					require.Equal(t, http.StatusForbidden, issued.status, "role=%s caller=%s", roleName, name)
				}
			}
		}
		named.assumeRole("external-id").expectStatus("403 AccessDenied")
		named.assumeRole("absent").expectStatus("403 AccessDenied")
	})
}

func TestInvalidRequestsAndTokensGetTheErrorsOfAmazon(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.createRole("job", allowEverything, trustEveryKey, 2*time.Hour)
		for parameter, expected := range map[string]time.Duration{"RoleSessionName=default": time.Hour, "DurationSeconds=7200": 2 * time.Hour} {
			expiry, err := time.Parse(time.RFC3339, f.assumeRole("job", parameter).findText("Expiration"))
			require.NoError(t, err)
			require.WithinDuration(t, time.Now().Add(expected), expiry, time.Minute)
		}
		f.assumeRole("job", "DurationSeconds=7201").expectStatus("400 ValidationError")
		f.assumeRole("job", "Policy={").expectStatus("400 MalformedPolicyDocument")
		f.assumeRole("job", "Policy="+joinStatements(strings.Repeat(allowEverything+",", 50)+allowEverything)).expectStatus("400 PackedPolicyTooLarge")
		f.assumeRole("job", "Policy="+strings.Repeat("x", sts.MaxFormBytes)).expectStatus("400 MaxMessageLengthExceeded")

		form := encodeAssumption(sts.AssumeRole, "job")
		f.withSigner(nil).sendRequest("POST /", form).expectStatus("403 MissingAuthenticationToken")
		f.sendRequest("POST /", form).expectStatus("400 IncompleteSignature")
		forSTS := f.withSigner(f.signer.ForSTS())
		forSTS.sendRequest("GET /bucket", "").expectStatus("400 AuthorizationHeaderMalformed")
		forSTS.sendRequest("POST /?"+form, "").expectStatus("200")
		for _, payloadHash := range []string{sigv4.UnsignedPayload, sigv4.HashPayload([]byte(form + "&Policy=x"))} {
			forSTS.sendRequest("POST /", form, "x-amz-content-sha256: "+payloadHash).expectStatus("403 SignatureDoesNotMatch")
		}

		issued := f.assumeRole("job")
		session, token := f.withSession(issued).signer, issued.findText("SessionToken")
		for signer, expected := range map[*sigv4.Signer]string{
			session.WithSessionToken(""):                          "403 InvalidAccessKeyId",
			session.WithSessionToken(token[:len(token)-4]):        "400 InvalidToken",
			session.WithSessionToken(strings.Repeat("A", 16<<10)): "400 InvalidToken",
			f.signer.WithSessionToken(token):                      "400 InvalidToken",
			sigv4.NewSigner(issued.findText("AccessKeyId"), "wrong", sigv4.DefaultRegion).WithSessionToken(token): "403 SignatureDoesNotMatch",
		} {
			f.withSigner(signer).sendRequest("GET /bucket", "").expectStatus(expected)
		}
	})
}

// startUpload returns once the server has authorized the request. finish sends its body.
func (f *fixture) startUpload(key string) (finish func() (*http.Response, error)) {
	body := generateData(200 << 10)
	conn := f.sendPartially(f.buildRequest("PUT /bucket/"+key, body, "Expect: 100-continue"), len(body))
	responses := bufio.NewReader(conn)
	f.readResponse(http.ReadResponse(responses, nil)).expectStatus("100")
	return func() (*http.Response, error) {
		_, _ = io.WriteString(conn, body) // The server may have ended the request already.
		return http.ReadResponse(responses, nil)
	}
}

func TestUploadOutlastsItsTokenButNotItsRole(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.createRole("short", allowEverything, trustEveryKey, 8*time.Second)
		f.createRole("deleted", allowEverything, trustEveryKey, 0)
		expiring, revoked := f.withSession(f.assumeRole("short")), f.withSession(f.assumeRole("deleted"))
		finishExpired, finishRevoked := expiring.startUpload("expired"), revoked.startUpload("revoked")
		require.NoError(t, f.cluster.Nodes[1].Keys.DeleteRole(t.Context(), "deleted"))
		for session, expected := range map[*fixture]string{expiring: "400 ExpiredToken", revoked: "403 InvalidAccessKeyId"} {
			require.Eventually(t, func() bool { return session.sendRequest("GET /bucket", "").status != http.StatusOK }, time.Minute, 100*time.Millisecond)
			session.sendRequest("GET /bucket", "").expectStatus(expected)
		}
		f.readResponse(finishExpired()).expectStatus("200")
		if received, err := finishRevoked(); err == nil {
			f.readResponse(received, nil).expectStatus("503 ServiceUnavailable")
		}
		f.sendRequest("GET /bucket", "").expectTexts("Key", "expired")
	})
}

func TestRulesOfASessionBelongToItsRole(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "data")
		role, keys := f.createRole("job", allowEverything, trustEveryKey, 0), f.cluster.Nodes[0].Keys
		parent, parentID := f.createWriter()
		f.withSession(parent.assumeRole("job")).sendRequest("PUT /bucket?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>"+
			"<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>").expectStatus("200")
		document, err := f.cluster.Nodes[0].Buckets.GetBucketConfiguration(t.Context(), "bucket", recordname.KindLifecycle)
		require.NoError(t, err)
		require.Equal(t, role.ID, lifecycle.FindAuthor(document))

		require.NoError(t, keys.RevokeKey(t.Context(), parentID))
		require.Eventually(t, func() bool { return parent.sendRequest("HEAD /bucket", "").status == http.StatusForbidden }, waitTimeout, pollInterval)
		isAnnounced := func() bool { return f.sendRequest("HEAD /bucket/key", "").header.Get("X-Amz-Expiration") != "" }
		require.Eventually(t, isAnnounced, waitTimeout, pollInterval)
		require.NoError(t, keys.DeleteRole(t.Context(), "job"))
		require.Eventually(t, func() bool { return !isAnnounced() }, waitTimeout, pollInterval)
	})
}

func TestWebIdentityNeedsATrustedIssuerAudienceAndSubject(t *testing.T) {
	// Their sockets would stop the virtual clock if they listened inside the bubble.
	issuer, other := testissuer.StartServer(t), testissuer.StartServer(t)
	issuer.Audiences = append(issuer.Audiences, "second")
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{Issuers: webidentity.NewVerifier([]webidentity.Issuer{issuer.Issuer, other.Issuer}, time.Now, slog.New(slog.DiscardHandler))})
		f.createRole("job", allowEverything, fmt.Sprintf(`{"Effect": "Allow", "Action": "sts:AssumeRoleWithWebIdentity",
		"Principal": {"Federated": "arn:aws:iam::000000000000:oidc-provider/%s"},
		"Condition": {"StringEquals": {"%[1]s:aud": "skerry"}, "StringLike": {"%[1]s:sub": "system:serviceaccount:pipeline:*"}}}`, policy.FormatProviderName(issuer.URL)), 0)
		f.createRole("for-keys", allowEverything, trustEveryKey, 0)
		assume := func(roleName, token string) *response {
			return f.withSigner(nil).sendRequest("POST /", encodeAssumption(sts.AssumeRoleWithWebIdentity, roleName, "WebIdentityToken="+token))
		}
		sign := func(claim string, value any) string {
			return issuer.Key.SignToken(t, issuer.URL, map[string]any{claim: value})
		}
		valid := issuer.Key.SignToken(t, issuer.URL, nil)
		issued := assume("job", valid+"\n").expectTexts("SubjectFromWebIdentityToken", testissuer.Subject).expectTexts("Provider", issuer.URL)
		f.withSession(issued).putObject("key", "data")

		assume("for-keys", valid).expectStatus("403 AccessDenied")
		f.assumeRole("job").expectStatus("403 AccessDenied")
		for token, expected := range map[string]string{
			sign("sub", "system:serviceaccount:other:worker"): "403 AccessDenied",
			sign("aud", "second"):                             "403 AccessDenied",
			other.Key.SignToken(t, other.URL, nil):            "403 AccessDenied",
			sign("aud", "unlisted"):                           "400 InvalidIdentityToken",
			sign("exp", time.Now().Unix()-1):                  "400 ExpiredTokenException",
			strings.Repeat("x", 30_000):                       "400 InvalidIdentityToken",
		} {
			assume("job", token).expectStatus(expected)
		}
	})
}
