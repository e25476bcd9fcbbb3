package event

import (
	"encoding/xml"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/strictxml"
	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
)

const validQueue = "<Queue>arn:aws:sqs:eu-west-1:000000000000:pipeline</Queue>"

func formatDocument(rules ...string) []byte {
	return []byte("<NotificationConfiguration><QueueConfiguration>" + strings.Join(rules, "</QueueConfiguration><QueueConfiguration>") + "</QueueConfiguration></NotificationConfiguration>")
}

func formatFilter(names ...string) string {
	return "<Filter><S3Key><FilterRule><Name>" + strings.Join(names, "</Name><Value>a b</Value></FilterRule><FilterRule><Name>") + "</Name><Value>a b</Value></FilterRule></S3Key></Filter>"
}

func TestRulesSurviveBothEncodings(t *testing.T) {
	rules, err := Parse(formatDocument(
		validQueue+"<Event>s3:ObjectCreated:*</Event>"+formatFilter("Prefix", "suffix"),
		"<Id>rule-1</Id>"+validQueue+"<Event>s3:ObjectRemoved:Delete</Event><Event>s3:LifecycleExpiration:*</Event><Filter><S3Key></S3Key></Filter>"))
	require.NoError(t, err)
	assert.Equal(t, "rule-2", rules[0].ID)
	assert.Equal(t, []Type{Put, Copy, CompleteUpload}, rules[0].types)
	assert.Equal(t, []Type{Delete, Expire, ExpireMarker}, rules[1].types)
	assert.Equal(t, rules, ReadRules(wire.NewDecoder(rules.Append(nil))))
	document, err := xml.Marshal(rules.FormatDocument())
	require.NoError(t, err)
	parsed, err := Parse(document)
	require.NoError(t, err)
	assert.Equal(t, rules, parsed)
}

func TestInvalidRulesAreRefused(t *testing.T) {
	const valid = validQueue + "<Event>s3:ObjectCreated:Put</Event>"
	for expected, document := range map[string][]byte{
		"at least one Event":       formatDocument(validQueue),
		"is not supported":         formatDocument(validQueue + "<Event>s3:ObjectAccessed:*</Event>"),
		"expected an ARN":          formatDocument("<Queue>http://127.0.0.1/</Queue><Event>s3:ObjectCreated:Put</Event>"),
		"at most one prefix":       formatDocument(valid + formatFilter("prefix", "Prefix")),
		`has the Name "regex"`:     formatDocument(valid + formatFilter("regex")),
		"an earlier rule":          formatDocument("<Id>a</Id>"+valid, "<Id>a</Id>"+valid),
		"101 rules":                formatDocument(strings.Split(strings.Repeat(valid+"|", maxRuleCount)+valid, "|")...),
		"values of the rules have": formatDocument(valid + strings.Replace(formatFilter("prefix"), "a b", strings.Repeat("a", maxEncodedBytes), 1)),
	} {
		_, err := Parse(document)
		assert.ErrorIs(t, err, ErrInvalid, expected)
		assert.ErrorContains(t, err, expected)
	}
	_, err := Parse([]byte("<NotificationConfiguration><EventBridgeConfiguration/></NotificationConfiguration>"))
	assert.ErrorIs(t, err, strictxml.ErrUnknownElement)
}

func TestInvalidWebhooksAreRefused(t *testing.T) {
	for expected, webhook := range map[string]Webhook{
		"http or https URL":    {URL: "ftp://webhook.invalid/secret", BatchSize: 1},
		"with a host":          {URL: "https:///secret", BatchSize: 1},
		"user name":            {URL: "https://user:secret@webhook.invalid", BatchSize: 1},
		"control characters":   {URL: "https://webhook.invalid", Token: "secret\n", BatchSize: 1},
		"a token needs":        {URL: "http://webhook.invalid", Token: "secret", BatchSize: 1},
		"certificate needs":    {URL: "http://webhook.invalid", CACertificate: "text", BatchSize: 1},
		"in PEM format":        {URL: "https://webhook.invalid", CACertificate: "text", BatchSize: 1},
		"batch size is 100000": {URL: "https://webhook.invalid", BatchSize: 100000},
	} {
		err := webhook.Validate()
		require.ErrorContains(t, err, expected)
		assert.NotContains(t, err.Error(), "secret")
	}
}

func TestEncodingKeepsEveryFieldAndTextKeepsTheOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawNumber := func() uint64 { return random.Uint64() >> random.IntN(65) }
	var previous Sequencer
	for range 1000 {
		e := Event{Type: Put + Type(random.IntN(int(ExpireMarker))), Time: time.UnixMilli(random.Int64N(1 << 42)), Size: random.Int64N(1 << 43)}
		e.Sequencer = Sequencer{Revision: revisioned.Revision{Token: drawNumber() % 3, Sequence: drawNumber()}, Rank: drawNumber()}
		for _, text := range e.listTexts() {
			*text = string(wire.AppendUvarint(nil, drawNumber()))
		}
		encoded := e.Append(nil)
		decoded, err := Decode(encoded)
		require.NoError(t, err)
		require.Equal(t, e, decoded)
		_, err = Decode(encoded[:random.IntN(len(encoded))])
		require.Error(t, err)
		if order := e.Sequencer.Revision.Compare(previous.Revision); order != 0 {
			require.Equal(t, order, strings.Compare(e.Sequencer.String(), previous.String()))
		}
		previous = e.Sequencer
	}
}

func TestMessageHasTheFormatOfS3(t *testing.T) {
	message, err := FormatMessage("eu-west-1", []Event{{
		Type: Put, Time: time.UnixMilli(1500), Bucket: "genomes", Key: "runs/red flower+.bam", ETag: "etag", VersionID: "version", RuleID: "rule",
		Sequencer: Sequencer{Revision: revisioned.Revision{Token: 10, Sequence: 2}, Rank: 1}, Requester: Requester{Principal: "KEY", SourceIP: "127.0.0.1", RequestID: "id"},
	}})
	require.NoError(t, err)
	assert.JSONEq(t, `{"Records": [{
		"eventVersion": "2.1", "eventSource": "aws:s3", "awsRegion": "eu-west-1", "eventTime": "1970-01-01T00:00:01.500Z", "eventName": "ObjectCreated:Put",
		"userIdentity": {"principalId": "KEY"}, "requestParameters": {"sourceIPAddress": "127.0.0.1"},
		"responseElements": {"x-amz-request-id": "id", "x-amz-id-2": ""},
		"s3": {
			"s3SchemaVersion": "1.0", "configurationId": "rule",
			"bucket": {"name": "genomes", "ownerIdentity": {"principalId": "000000000000"}, "arn": "arn:aws:s3:::genomes"},
			"object": {"key": "runs/red+flower%2B.bam", "size": 0, "eTag": "etag", "versionId": "version", "sequencer": "000000000000000A00000000000000020000000000000001"}
		}
	}]}`, string(message))
}
