package clients_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/api/audit"
	"skerry/test/cluster"
)

const pipelineRoleARN = "arn:aws:iam::000000000000:role/pipeline"

// readExample returns the block of a page of the manual that has index among those of language.
func readExample(t *testing.T, page, language string, index int, replacements ...string) []byte {
	content, err := os.ReadFile("../../docs/" + page)
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)```"+language+"(.*?)```").FindAllStringSubmatch(string(content), -1)
	return []byte(strings.NewReplacer(replacements...).Replace(blocks[index][1]))
}

func (s *session) runAdminCommand(arguments ...string) ([]byte, error) {
	return s.cluster.RunCommand(append(arguments, "--config", s.cluster.ConfigFile)...)
}

// createPipelineRole gives the role the example policy of the manual.
func (s *session) createPipelineRole(trust []byte, maxDuration string) error {
	s.writeFile("pipeline.json", readExample(s.t, "permissions.md", "json", 0))
	s.writeFile("trust.json", trust)
	_, err := s.runAdminCommand("role", "create", "pipeline", "--max-duration", maxDuration,
		"--policy", filepath.Join(s.directory, "pipeline.json"), "--trust", filepath.Join(s.directory, "trust.json"))
	return err
}

// readAuditEntries returns the complete lines of all servers.
func readAuditEntries(t *testing.T, c *cluster.Cluster) (entries []audit.Entry) {
	paths, err := filepath.Glob(filepath.Join(c.Directory, "audit", "*.jsonl"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
			var entry audit.Entry
			require.NoError(t, json.Unmarshal(line, &entry))
			entries = append(entries, entry)
		}
	}
	return entries
}

func TestAssumedRoleThroughTheProxyOutlastsARotationOfTheClusterSecret(t *testing.T) {
	c := cluster.New(t, cluster.Options{HTTPS: true, ExtraConfig: "audit: {directory: audit}\n"})
	s := newSession(t, c, "genomes")
	s.requireClient("aws", "--version")
	s.writeFile("scheduler.json", []byte(`{"Version": "2012-10-17", "Statement": {"Effect": "Allow", "Action": "sts:AssumeRole", "Resource": "*"}}`))
	output, err := s.runAdminCommand("key", "create", "--json", "--policy", filepath.Join(s.directory, "scheduler.json"))
	require.NoError(t, err)
	var scheduler admin.Key
	require.NoError(t, json.Unmarshal(output, &scheduler))
	require.ErrorContains(t, s.createPipelineRole(readExample(t, "temporary-credentials.md", "json", 0), "12h"), "ACCESS_KEY, which does not exist")
	require.ErrorContains(t, s.createPipelineRole(readExample(t, "temporary-credentials.md", "json", 1), "12h"), "k8s.example.org:6443, which identity.oidc")
	require.NoError(t, s.createPipelineRole(readExample(t, "temporary-credentials.md", "json", 0, "ACCESS_KEY", scheduler.AccessKey), "12h"))
	output, err = s.runAdminCommand("role", "list")
	require.NoError(t, err)
	require.Contains(t, string(output), pipelineRoleARN)

	s.useProxy(c.StartHAProxy(withoutStallDetection...))
	s.credentials = []string{"AWS_ACCESS_KEY_ID=" + scheduler.AccessKey, "AWS_SECRET_ACCESS_KEY=" + scheduler.SecretKey}
	assumption := []string{"sts", "assume-role", "--role-arn", pipelineRoleARN, "--role-session-name", "run-42", "--duration-seconds", "7200"}
	var issued struct {
		Credentials struct{ AccessKeyID, SecretAccessKey, SessionToken string }
	}
	sessionPolicy := `{"Version": "2012-10-17", "Statement": {"Effect": "Allow", "Action": "s3:*", "Resource": "arn:aws:s3:::genomes/scratch/run-42/*"}}`
	require.NoError(t, json.Unmarshal([]byte(s.runClient("aws", append(assumption, "--policy", sessionPolicy)...)), &issued))
	temporary := issued.Credentials
	s.credentials = []string{"AWS_ACCESS_KEY_ID=" + temporary.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + temporary.SecretAccessKey, "AWS_SESSION_TOKEN=" + temporary.SessionToken}
	s.writeFile("large", generateData(9<<20))
	s.runClient("aws", "s3", "cp", "large", "s3://genomes/scratch/run-42/large")
	for _, arguments := range [][]string{{"s3", "cp", "large", "s3://genomes/scratch/run-43/large"}, assumption} {
		_, err := s.captureOutput("aws", arguments...)
		require.ErrorContains(t, err, "AccessDenied")
	}

	s.useProxy(c.Endpoints[1])
	for _, step := range [][]string{{"secret", "rotate", "cluster-secret"}, {"secret", "retire"}} {
		_, err := s.runAdminCommand(step...)
		require.NoError(t, err)
		c.Restart(c.ListServers()...)
		c.WaitUntilReady()
		c.WaitForState("healthy", time.Minute)
	}
	require.Contains(t, s.runClient("aws", "sts", "get-caller-identity"), "arn:aws:sts::000000000000:assumed-role/pipeline/run-42")
	s.runClient("aws", "s3", "cp", "s3://genomes/scratch/run-42/large", "copy")

	_, err = s.runAdminCommand("role", "delete", "pipeline")
	require.NoError(t, err)
	_, err = s.captureOutput("aws", "s3api", "get-object", "--bucket", "genomes", "--key", "scratch/run-42/large", "copy")
	require.ErrorContains(t, err, "its role has been deleted")

	c.Stop(c.ListServers()...)
	var lines []string
	for _, e := range readAuditEntries(t, c) {
		lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(e.Operation, e.Status, e.AccessKey, e.Role, e.Session, e.Subject, e.CreatedKey)), " "))
	}
	names := strings.NewReplacer(scheduler.AccessKey, "scheduler", temporary.AccessKeyID, "temporary")
	assert.Subset(t, strings.Split(names.Replace(strings.Join(lines, "\n")), "\n"), []string{
		"AssumeRole 200 scheduler pipeline run-42 scheduler temporary",
		"UploadPart 200 temporary pipeline run-42 scheduler",
		"AssumeRole 403 temporary pipeline run-42 scheduler",
		"GetObject 403 temporary",
	})
	logs := s.runClient("sh", "-c", `cat "$0"/audit/* "$0"/*.log`, c.Directory)
	assert.False(t, strings.Contains(logs, temporary.SessionToken) || strings.Contains(logs, temporary.SecretAccessKey), "a log has a secret")
}

func TestKubernetesServiceAccountRenewsItsCredentialsDuringATransfer(t *testing.T) {
	const lifetime = 10 * time.Second
	kubernetes := cluster.StartKubernetes(t)
	kubernetes.CreateServiceAccount("genomics", "worker")
	kubernetes.CreateServiceAccount("other", "worker")
	olderToken := kubernetes.IssueToken("genomics", "worker", "skerry")
	replacements := []string{"k8s.example.org:6443", strings.TrimPrefix(kubernetes.URL, "https://"), "/etc/skerry/k8s-ca.pem", kubernetes.CertificateFile}
	c := cluster.New(t, cluster.Options{ExtraConfig: "audit: {directory: audit}" + string(readExample(t, "temporary-credentials.md", "yaml", 0, replacements...))})
	s := newSession(t, c, "genomes")
	s.requireClient("aws", "--version")
	s.requireClient("python3", "-c", "import boto3")
	require.NoError(t, s.createPipelineRole(readExample(t, "temporary-credentials.md", "json", 1, replacements...), lifetime.String()))
	s.credentials = []string{"AWS_ROLE_ARN=" + pipelineRoleARN, "AWS_WEB_IDENTITY_TOKEN_FILE=" + filepath.Join(s.directory, "token")}
	useToken := func(token string) error {
		s.writeFile("token", []byte(token))
		_, err := s.captureOutput("aws", "sts", "get-caller-identity")
		return err
	}
	require.NoError(t, useToken(olderToken))
	require.ErrorContains(t, useToken(kubernetes.IssueToken("other", "worker", "skerry")), "AccessDenied")
	require.ErrorContains(t, useToken(kubernetes.IssueToken("genomics", "worker", "vault")), "InvalidIdentityToken")
	kubernetes.RotateSigningKey()
	require.NoError(t, useToken(olderToken))
	require.NoError(t, useToken(kubernetes.IssueToken("genomics", "worker", "skerry")))

	// Each upload takes 15 s.
	data := generateData(45 << 20)
	s.writeFile("large", data)
	s.writeFile(".aws/config", []byte("[default]\ns3 =\n  max_concurrent_requests = 1\n  multipart_chunksize = 5MB\n  max_bandwidth = 3MB/s\n  preferred_transfer_client = classic\n"))
	script, err := filepath.Abs("testdata/boto3_web_identity.py")
	require.NoError(t, err)
	s.useProxy(c.StartHAProxy(withoutStallDetection...))
	var uploads sync.WaitGroup
	for _, command := range [][]string{{"aws", "s3", "cp", "large", "s3://genomes/scratch/cli"}, {"python3", script, "genomes"}} {
		uploads.Go(func() {
			_, err := s.captureOutput(command[0], command[1:]...)
			assert.NoError(t, err)
		})
	}
	uploads.Wait()
	head, err := s.sdk.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &s.bucket, Key: new("scratch/cli")})
	require.NoError(t, err)
	require.EqualValues(t, len(data), *head.ContentLength)

	c.Stop(c.ListServers()...)
	steps := map[string]audit.Entry{}
	for _, entry := range readAuditEntries(t, c) {
		steps[entry.Key+" "+entry.Operation] = entry
	}
	for _, key := range []string{"scratch/cli", "scratch/boto3"} {
		first, last := steps[key+" CreateMultipartUpload"], steps[key+" CompleteMultipartUpload"]
		require.Greater(t, last.Time.Sub(first.Time), lifetime)
		require.NotEqual(t, first.AccessKey, last.AccessKey)
		require.Equal(t, []string{"pipeline", "system:serviceaccount:genomics:worker", kubernetes.URL}, []string{last.Role, last.Subject, last.Issuer})
	}
}
