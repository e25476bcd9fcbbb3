package permissions

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

const (
	accountARN = "arn:aws:iam::000000000000"
	// propagationTime exceeds the documented time within which every server applies a change of a policy or of the block.
	propagationTime = 6 * time.Second
)

func TestMain(m *testing.M) { cluster.Main(m) }

// statement is the JSON of a policy statement. fixture.expand replaces its placeholders.
type statement string

func formatStatement(effect, actions, resources string, elements []string) statement {
	quote := func(list string) string { return `["` + strings.Join(strings.Fields(list), `","`) + `"]` }
	fields := append([]string{`"Effect":"` + effect + `"`, `"Action":` + quote(actions)}, elements...)
	if resources != "" {
		fields = append(fields, `"Resource":`+quote(resources))
	}
	return statement("{" + strings.Join(fields, ",") + "}")
}

// allow and deny take lists that spaces separate, and the results of forPrincipal and withCondition.
func allow(actions, resources string, elements ...string) statement {
	return formatStatement("Allow", actions, resources, elements)
}

func deny(actions, resources string, elements ...string) statement {
	return formatStatement("Deny", actions, resources, elements)
}

const forEveryone = `"Principal":"*"`

func forPrincipal(arn string) string    { return `"Principal":{"AWS":"` + arn + `"}` }
func withCondition(block string) string { return `"Condition":{` + block + `}` }

// request is sent as it is, so that no SDK adds a header or repeats it.
type request struct {
	method, path, body string
	headers            map[string]string
	isPresigned        bool
}

type response struct {
	status int
	body   string
}

func (r response) findElement(name string) string {
	_, rest, _ := strings.Cut(r.body, "<"+name+">")
	content, _, _ := strings.Cut(rest, "</"+name+">")
	return content
}

func (r response) String() string { return fmt.Sprintf("%d %.300s", r.status, r.body) }

type servers struct {
	*cluster.Cluster
	root         aws.Credentials
	requestCount atomic.Int64
}

func startServers(t *testing.T, options cluster.Options) *servers {
	c := cluster.New(t, options)
	return &servers{Cluster: c, root: aws.Credentials{AccessKeyID: c.AccessKey, SecretAccessKey: c.SecretKey}}
}

// fixture has the bucket, the access key and the role of one case.
type fixture struct {
	*servers
	t            *testing.T
	name         string
	placeholders map[string]string
}

func (s *servers) newFixture(t *testing.T, name string) *fixture {
	return &fixture{servers: s, t: t, name: name, placeholders: map[string]string{
		"NAME": name, "BUCKET": "arn:aws:s3:::" + name, "ACCOUNT": accountARN + ":root", "ROLE": accountARN + ":role/" + name,
		"SESSION": "arn:aws:sts::000000000000:assumed-role/" + name + "/job",
	}}
}

func (f *fixture) expand(text string) string {
	for name, value := range f.placeholders {
		text = strings.ReplaceAll(text, "$"+name, value)
	}
	return text
}

func (f *fixture) formatPolicy(statements []statement) string {
	var texts []string
	for _, s := range statements {
		texts = append(texts, string(s))
	}
	return f.expand(`{"Version":"2012-10-17","Statement":[` + strings.Join(texts, ",") + `]}`)
}

func (f *fixture) writePolicyFile(statements []statement) (path string) {
	path = filepath.Join(f.t.TempDir(), "policy.json")
	require.NoError(f.t, os.WriteFile(path, []byte(f.formatPolicy(statements)), 0o600))
	return path
}

func (f *fixture) runCommand(arguments ...string) []byte {
	output, err := f.RunCommand(append(arguments, "--config", f.ConfigFile)...)
	require.NoError(f.t, err, "case=%s: %s", f.name, output)
	return output
}

// createKey sets placeholder to the key's ARN. Without statements, the key has all permissions of role.
func (f *fixture) createKey(placeholder, role string, statements []statement) aws.Credentials {
	arguments := []string{"key", "create", "--json", "--role", role}
	if statements != nil {
		arguments = append(arguments, "--policy", f.writePolicyFile(statements))
	}
	var key struct {
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	require.NoError(f.t, json.Unmarshal(f.runCommand(arguments...), &key))
	f.placeholders[placeholder] = accountARN + ":user/" + key.AccessKey
	return aws.Credentials{AccessKeyID: key.AccessKey, SecretAccessKey: key.SecretKey}
}

func (f *fixture) createRole(statements, trust []statement) {
	f.runCommand("role", "create", f.name, "--policy", f.writePolicyFile(statements), "--trust", f.writePolicyFile(trust))
}

// assumeRole returns the zero credentials unless the response is a success.
func (f *fixture) assumeRole(caller aws.Credentials, parameters url.Values) (aws.Credentials, response) {
	form := url.Values{"Action": {"AssumeRole"}, "Version": {"2011-06-15"}, "RoleArn": {f.expand("$ROLE")}, "RoleSessionName": {"job"}}
	for name, values := range parameters {
		form[name] = values
	}
	answer := f.sendTo("sts", caller, request{
		method: http.MethodPost, path: "/", body: form.Encode(), headers: map[string]string{"Content-Type": "application/x-www-form-urlencoded"},
	})
	var result struct {
		AccessKeyID  string `xml:"AssumeRoleResult>Credentials>AccessKeyId"`
		SecretKey    string `xml:"AssumeRoleResult>Credentials>SecretAccessKey"`
		SessionToken string `xml:"AssumeRoleResult>Credentials>SessionToken"`
	}
	require.NoError(f.t, xml.Unmarshal([]byte(answer.body), &result), "case=%s: %v", f.name, answer)
	return aws.Credentials{AccessKeyID: result.AccessKeyID, SecretAccessKey: result.SecretKey, SessionToken: result.SessionToken}, answer
}

// sendRequest uses the servers in turn. The zero credentials send no signature.
func (f *fixture) sendRequest(caller aws.Credentials, r request) response {
	return f.sendTo("s3", caller, r)
}

func (f *fixture) sendTo(service string, caller aws.Credentials, r request) response {
	endpoint := f.Endpoints[int(f.requestCount.Add(1))%len(f.Endpoints)]
	body := f.expand(r.body)
	message, err := http.NewRequestWithContext(f.t.Context(), r.method, endpoint+f.expand(r.path), strings.NewReader(body))
	require.NoError(f.t, err)
	for name, value := range r.headers {
		message.Header.Set(name, f.expand(value))
	}
	if sum := md5.Sum([]byte(body)); body != "" {
		message.Header.Set("Content-MD5", base64.StdEncoding.EncodeToString(sum[:]))
	}
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	switch payloadHash := fmt.Sprintf("%x", sha256.Sum256([]byte(body))); {
	case !caller.HasKeys():
	case r.isPresigned:
		message.URL.RawQuery = "X-Amz-Expires=600"
		signed, _, err := signer.PresignHTTP(f.t.Context(), caller, message, "UNSIGNED-PAYLOAD", service, "us-east-1", time.Now())
		require.NoError(f.t, err)
		message.URL, err = url.Parse(signed)
		require.NoError(f.t, err)
	default:
		if service == "s3" {
			message.Header.Set("X-Amz-Content-Sha256", payloadHash)
		}
		require.NoError(f.t, signer.SignHTTP(f.t.Context(), caller, message, payloadHash, service, "us-east-1", time.Now()))
	}
	reply, err := f.HTTPClient.Do(message)
	require.NoError(f.t, err)
	defer reply.Body.Close()
	content, err := io.ReadAll(reply.Body)
	require.NoError(f.t, err)
	return response{reply.StatusCode, string(content)}
}

func (f *fixture) requireSuccess(r request) response {
	answer := f.sendRequest(f.root, r)
	require.Less(f.t, answer.status, http.StatusMultipleChoices, "case=%s: %s %s: %v", f.name, r.method, r.path, answer)
	return answer
}
