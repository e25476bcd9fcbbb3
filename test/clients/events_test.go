package clients_test

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/object/event"
	"skerry/test/cluster"
)

func TestClientsConfigureEvents(t *testing.T) {
	t.Parallel()
	const page, token, arn = "docs/events.md", "secret-webhook-token", "arn:aws:sqs:us-east-1:000000000000:pipeline"
	var received sync.Map
	webhook := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message event.Message
		assert.Equal(t, "Bearer "+token, r.Header.Get("Authorization"))
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&message))
		for _, record := range message.Records {
			received.Store(record.EventName+" "+record.S3.Object.Key, record)
		}
	}))
	defer webhook.Close()
	c := cluster.New(t, cluster.Options{})
	waitForEvent := func(summary string) event.Record {
		c.WaitUntil(time.Minute, func() error {
			if _, found := received.Load(summary); !found {
				return fmt.Errorf("no event %q", summary)
			}
			return nil
		})
		record, _ := received.Load(summary)
		return record.(event.Record)
	}
	s := newSession(t, c, "genomes")
	s.requireClient("aws", "--version")
	s.requireMinIOClient()
	s.writeFile("token", []byte(token+"\n"))
	s.writeFile("ca.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: webhook.Certificate().Raw}))
	// The function replaces the page's example address by that of the test's webhook.
	shell := copySession{s, fmt.Sprintf("skerry() { %q \"${@/#https:*/%s}\" --config %q; }\n", c.Binary, strings.ReplaceAll(webhook.URL, "/", `\/`), c.ConfigFile)}
	assert.Equal(t, arn+"\n", shell.runProcedure(page, "Add a target"))
	listing, err := shell.runShell("skerry target list")
	require.NoError(t, err)
	require.Contains(t, listing, webhook.URL)
	assert.NotContains(t, listing, token)
	shell.runProcedure(page, "Select events")

	s.writeFile("reads", generateData(9<<20))
	s.runClient("aws", "s3", "cp", "reads", "s3://genomes/runs/a b.bam")
	record := waitForEvent("ObjectCreated:CompleteMultipartUpload runs/a+b.bam")
	assert.Equal(t, []any{int64(9 << 20), c.AccessKey, "127.0.0.1"}, []any{*record.S3.Object.Size, record.UserIdentity.PrincipalID, record.RequestParameters.SourceIP})

	s.runScript("boto3_events.py", "boto3")
	assert.Equal(t, "removals", waitForEvent("ObjectRemoved:Delete runs/a+b.bam").S3.RuleID)

	s.runClient("mc", "event", "remove", "--force", "skerry/genomes")
	s.runClient("mc", "event", "add", "skerry/genomes", arn, "--event", "put,delete", "--suffix", ".vcf")
	assert.Contains(t, s.runClient("mc", "event", "list", "skerry/genomes"), `suffix=".vcf"`)
	s.putObject("calls.vcf", nil, "")
	waitForEvent("ObjectCreated:Put calls.vcf")
	_, err = s.captureOutput("mc", "event", "add", "skerry/genomes", arn, "--event", "get")
	assert.ErrorContains(t, err, "is not supported")

	for _, server := range c.ListServers() {
		log, err := os.ReadFile(c.LogPath(server))
		require.NoError(t, err)
		assert.NotContains(t, string(log), token)
	}
}
