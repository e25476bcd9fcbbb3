package s3api_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/audit"
	"skerry/internal/api/s3api"
	"skerry/internal/format"
	"skerry/internal/object/access"
	"skerry/internal/testutil/testnode"
)

const (
	bypassHeader           = "X-Amz-Bypass-Governance-Retention: true"
	lockEnabledHeader      = "X-Amz-Bucket-Object-Lock-Enabled: true"
	holdHeader             = "X-Amz-Object-Lock-Legal-Hold: ON"
	earlierDate, laterDate = "2090-01-31T00:00:00.000Z", "2091-01-31T12:30:00.250Z"
	invalidState           = "409 InvalidBucketState"
)

func formatLockConfiguration(defaultRetention string) string {
	if defaultRetention != "" {
		defaultRetention = "<Rule><DefaultRetention>" + defaultRetention + "</DefaultRetention></Rule>"
	}
	return "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>" + defaultRetention + "</ObjectLockConfiguration>"
}

func formatRetention(mode, date string) string {
	return "<Retention><Mode>" + mode + "</Mode><RetainUntilDate>" + date + "</RetainUntilDate></Retention>"
}

func formatLegalHold(status string) string {
	return "<LegalHold><Status>" + status + "</Status></LegalHold>"
}

func listRetentionHeaders(mode, date string, further ...string) []string {
	return append(further, "X-Amz-Object-Lock-Mode: "+mode, "X-Amz-Object-Lock-Retain-Until-Date: "+date)
}

// newLockedFixture is newVersionedFixture with object lock.
func newLockedFixture(t *testing.T, options s3api.Options) *fixture {
	f := newVersionedFixture(t, options)
	f.sendRequest("PUT /bucket?object-lock", formatLockConfiguration("")).expectStatus("200")
	return f
}

// uploadOnePart returns the request line and the body of the completion.
func (f *fixture) uploadOnePart(key string, headers ...string) (requestLine, body string) {
	f.t.Helper()
	target := " /bucket/" + key + "?uploadId=" + f.sendRequest("POST /bucket/"+key+"?uploads", "", headers...).expectStatus("200").findText("UploadId")
	etag := f.sendRequest("PUT"+target+"&partNumber=1", "part").expectStatus("200").header.Get("ETag")
	return "POST" + target, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
}

func TestObjectLockConfiguration(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{}).withKey(access.Admin)
		f.putObject("old", "unversioned")
		f.sendRequest("PUT /bucket", "", lockEnabledHeader).expectStatus("409 BucketAlreadyOwnedByYou")
		f.sendRequest("PUT /bucket?object-lock", formatLockConfiguration("")).expectStatus(invalidState)
		f.sendRequest("PUT /bucket?versioning", formatVersioning("Suspended")).expectStatus("200")
		f.sendRequest("PUT /bucket?object-lock", formatLockConfiguration("")).expectStatus(invalidState)
		f.sendRequest("PUT /bucket?versioning", formatVersioning("Enabled")).expectStatus("200")
		for _, request := range [][3]string{
			{"PUT /bucket/new", "small", holdHeader}, {"PUT /bucket/new", generateData(200 << 10), holdHeader}, {"POST /bucket/new?uploads", "", holdHeader},
			{"PUT /bucket/old?legal-hold", formatLegalHold("ON"), bypassHeader}, {"GET /bucket/old?retention", "", holdHeader},
		} {
			f.sendRequest(request[0], request[1], request[2]).expectStatus("400 InvalidRequest")
		}
		for document, expected := range map[string]string{
			"<ObjectLockConfiguration/>":                                                     "400 MalformedXML",
			formatLockConfiguration("<Mode>governance</Mode><Days>1</Days>"):                 "400 MalformedXML",
			formatLockConfiguration("<Mode>GOVERNANCE</Mode>"):                               "400 MalformedXML",
			formatLockConfiguration("<Mode>GOVERNANCE</Mode><Days>1</Days><Years>1</Years>"): "400 MalformedXML",
			formatLockConfiguration("<Mode>GOVERNANCE</Mode><Days>1</Days><Days>2</Days>"):   "400 MalformedXML",
			formatLockConfiguration("<Mode>GOVERNANCE</Mode><Days>0</Days>"):                 "400 InvalidRetentionPeriod",
			formatLockConfiguration("<Mode>GOVERNANCE</Mode><Days>36501</Days>"):             "400 InvalidRetentionPeriod",
			formatLockConfiguration("<Mode>GOVERNANCE</Mode><Years>101</Years>"):             "400 InvalidRetentionPeriod",
		} {
			f.sendRequest("PUT /bucket?object-lock", document).expectStatus(expected)
		}
		f.sendRequest("GET /bucket?object-lock", "").expectStatus("404 ObjectLockConfigurationNotFoundError")

		f.sendRequest("PUT /bucket?object-lock", formatLockConfiguration("<Mode>COMPLIANCE</Mode><Years>7</Years>")).expectStatus("200")
		f.sendRequest("GET /bucket?object-lock", "").expectTexts("Mode", "COMPLIANCE").expectTexts("Years", "7").expectTexts("Days")
		f.sendRequest("PUT /bucket?versioning", formatVersioning("Suspended")).expectStatus(invalidState)
		f.sendRequest("PUT /bucket?versioning", formatVersioning("Enabled")).expectStatus("200")
		f.sendRequest("PUT /bucket", "", lockEnabledHeader).expectStatus("200")
		f.putObject("new", "data")
		until, err := time.Parse(time.RFC3339, f.sendRequest("GET /bucket/new?retention", "").expectTexts("Mode", "COMPLIANCE").findText("RetainUntilDate"))
		require.NoError(t, err)
		assert.WithinDuration(t, time.Now().AddDate(7, 0, 0), until, 48*time.Hour)
		f.sendRequest("GET /bucket/old?retention", "").expectStatus("404 NoSuchObjectLockConfiguration")

		f.sendRequest("PUT /bucket?object-lock", formatLockConfiguration("")).expectStatus("200")
		f.sendRequest("GET /bucket?object-lock", "").expectTexts("ObjectLockEnabled", "Enabled").expectTexts("Mode")
		f.putObject("unprotected", "data")
		f.sendRequest("HEAD /bucket/unprotected", "").expectHeaders("X-Amz-Object-Lock-Mode: ")
		f.sendRequest("HEAD /bucket/new", "").expectHeaders("X-Amz-Object-Lock-Mode: COMPLIANCE")
	})
}

func TestObjectLockEndsWithItsBucket(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{}).withKey(access.Admin)
		f.sendRequest("PUT /locked", "", "X-Amz-Bucket-Object-Lock-Enabled: yes").expectStatus("400 InvalidArgument")
		f.sendRequest("PUT /locked", "", lockEnabledHeader).expectStatus("200")
		f.sendRequest("GET /locked?versioning", "").expectTexts("Status", "Enabled")
		versionID := f.sendRequest("PUT /locked/a", "data", holdHeader).expectStatus("200").header.Get(versionIDHeader)
		f.sendRequest("DELETE /locked", "").expectStatus("409 BucketNotEmpty")
		f.sendRequest("PUT /locked/a?legal-hold", formatLegalHold("OFF")).expectStatus("200")
		f.sendRequest("DELETE /locked/a?versionId="+versionID, "").expectStatus("204")
		f.sendRequest("DELETE /locked", "").expectStatus("204")
		f.sendRequest("PUT /locked/a?legal-hold", formatLegalHold("ON")).expectStatus("404 NoSuchBucket")

		f.sendRequest("PUT /locked", "").expectStatus("200")
		f.sendRequest("PUT /locked/a", "data", holdHeader).expectStatus("400 InvalidRequest")
		f.sendRequest("GET /locked?object-lock", "").expectStatus("404 ObjectLockConfigurationNotFoundError")
	})
}

func TestObjectLockNeedsAFinalizedUpgrade(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixtureOn(t, testnode.Start(t, testnode.Options{ServerCount: 4, FormatVersion: format.Version4}), s3api.Options{}).withKey(access.Admin)
		f.putObject("a", "data")
		f.sendRequest("PUT /locked", "", lockEnabledHeader).expectStatus("400 InvalidRequest")
		f.sendRequest("HEAD /locked", "").expectStatus("404")
		f.sendRequest("PUT /bucket?object-lock", formatLockConfiguration("")).expectStatus("400 InvalidRequest")
		f.sendRequest("PUT /bucket/a?legal-hold", formatLegalHold("ON")).expectStatus("400 InvalidRequest")
		f.sendRequest("POST /bucket/a?uploads", "", holdHeader).expectStatus("400 InvalidRequest")
	})
}

func TestRetentionCanOnlyBeExtendedUnlessGovernanceIsBypassed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newLockedFixture(t, s3api.Options{})
		for mode, otherMode := range map[string]string{"GOVERNANCE": "COMPLIANCE", "COMPLIANCE": "GOVERNANCE"} {
			versionID := f.putVersion("a", "data", listRetentionHeaders(mode, earlierDate)...)
			version := " /bucket/a?versionId=" + versionID
			f.addDeleteMarker("a")
			f.sendRequest("PUT"+version+"&retention", formatRetention(mode, laterDate)).expectStatus("200").expectHeaders(versionIDHeader + ": " + versionID)
			for _, document := range []string{formatRetention(mode, earlierDate), formatRetention(otherMode, laterDate), "<Retention/>"} {
				f.sendRequest("PUT"+version+"&retention", document).expectStatus(accessDenied)
			}
			f.sendRequest("PUT"+version+"&tagging", tagDocument).expectStatus("200")
			f.sendRequest("DELETE"+version, "").expectStatus(accessDenied)
			f.sendRequest("DELETE"+version, "", "If-Match: *").expectStatus(accessDenied)
			f.sendRequest("GET"+version, "").expectBody("data").expectHeaders(listRetentionHeaders(mode, laterDate)...)

			isGovernance := mode == "GOVERNANCE"
			f.sendRequest("PUT"+version+"&retention", formatRetention(mode, earlierDate), bypassHeader).expectStatus(map[bool]string{true: "200", false: accessDenied}[isGovernance])
			f.sendRequest("DELETE"+version, "", bypassHeader, "If-Match: *").expectStatus(map[bool]string{true: "204", false: accessDenied}[isGovernance])
		}
	})
}

func TestDeleteObjectsRemovesOnlyTheUnlockedVersionsOfAKey(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newLockedFixture(t, s3api.Options{})
		f.sendRequest("PUT /bucket/old?legal-hold", formatLegalHold("ON")).expectStatus("200").expectHeaders(versionIDHeader + ": null")
		complying, governed := f.putVersion("old", "a", listRetentionHeaders("COMPLIANCE", laterDate)...), f.putVersion("old", "b", listRetentionHeaders("GOVERNANCE", laterDate)...)
		unlocked, marker := f.putVersion("old", "c", "X-Amz-Object-Lock-Legal-Hold: OFF"), f.addDeleteMarker("old")
		f.sendRequest("GET /bucket/old?legal-hold&versionId="+unlocked, "").expectTexts("Status", "OFF")
		f.sendRequest("GET /bucket/old?legal-hold&versionId="+governed, "").expectStatus("404 NoSuchObjectLockConfiguration")
		deletions := formatDeletions("old", "null", "old", unlocked, "old", complying, "old", marker, "old", governed)
		f.sendRequest("POST /bucket?delete", deletions).expectTexts("Deleted/VersionId", unlocked, marker).
			expectTexts("Error/VersionId", "null", complying, governed).expectTexts("Error/Code", "AccessDenied", "AccessDenied", "AccessDenied")
		f.sendRequest("POST /bucket?delete", deletions, bypassHeader).expectTexts("Error/VersionId", "null", complying)
		f.sendRequest("GET /bucket?versions", "").expectTexts("VersionId", complying, "null")
		f.sendRequest("GET /bucket/old?versionId=null", "").expectBody("unversioned").expectHeaders(holdHeader)
	})
}

func TestEveryUploadSetsItsOwnProtection(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newLockedFixture(t, s3api.Options{})
		headers, absent := listRetentionHeaders("GOVERNANCE", laterDate, holdHeader), listRetentionHeaders("", "", "X-Amz-Object-Lock-Legal-Hold: ")
		f.putVersion("large", generateData(200<<10), headers...)
		f.sendRequest("HEAD /bucket/large", "").expectHeaders(headers...)
		for _, key := range []string{"copy", "large"} {
			f.putVersion(key, "", "X-Amz-Copy-Source: bucket/large", "X-Amz-Metadata-Directive: REPLACE")
			f.sendRequest("HEAD /bucket/"+key, "").expectHeaders(absent...)
			f.putVersion(key, "", append([]string{"X-Amz-Copy-Source: bucket/large"}, headers...)...)
			f.sendRequest("HEAD /bucket/"+key, "").expectHeaders(headers...)
		}
		requestLine, body := f.uploadOnePart("parts", headers...)
		f.sendRequest(requestLine, body, holdHeader).expectStatus("400 InvalidRequest")
		f.sendRequest(requestLine, body).expectStatus("200")
		f.sendRequest("GET /bucket/parts", "").expectBody("part").expectHeaders(headers...)
	})
}

func TestInvalidProtectionsAreRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newLockedFixture(t, s3api.Options{})
		for _, retention := range [][2]string{{"COMPLIANCE", ""}, {"", laterDate}, {"compliance", laterDate}, {"COMPLIANCE", "2090-01-31"}, {"COMPLIANCE", "9999-12-31T23:00:00-02:00"}} {
			f.sendRequest("PUT /bucket/old", "data", listRetentionHeaders(retention[0], retention[1])...).expectStatus("400 InvalidArgument")
			f.sendRequest("PUT /bucket/old?retention", formatRetention(retention[0], retention[1])).expectStatus("400 MalformedXML")
		}
		for _, date := range []string{"2020-01-01T00:00:00Z", "0001-01-01T00:00:00Z"} {
			f.sendRequest("PUT /bucket/old", "data", listRetentionHeaders("COMPLIANCE", date)...).expectStatus("400 InvalidArgument")
			f.sendRequest("PUT /bucket/old?retention", formatRetention("COMPLIANCE", date)).expectStatus("400 InvalidArgument")
		}
		f.sendRequest("PUT /bucket/old", "data", "X-Amz-Object-Lock-Legal-Hold: on").expectStatus("400 InvalidArgument")
		f.sendRequest("PUT /bucket/old?legal-hold", "<LegalHold/>").expectStatus("400 MalformedXML")
		f.sendRequest("PUT /bucket/old?retention", "", bypassHeader).expectStatus("400 MalformedXML")
		f.sendRequest("DELETE /bucket/old?versionId=null", "", "X-Amz-Bypass-Governance-Retention: yes").expectStatus("400 InvalidArgument")
		marker := f.addDeleteMarker("marked")
		for target, expected := range map[string]string{
			"absent?": "404 NoSuchKey", "marked?": "404 NoSuchKey", "marked?versionId=" + marker + "&": "405 MethodNotAllowed", "old?versionId=" + absentVersionID + "&": "404 NoSuchVersion",
		} {
			f.sendRequest("PUT /bucket/"+target+"legal-hold", formatLegalHold("ON")).expectStatus(expected)
			f.sendRequest("GET /bucket/"+target+"legal-hold", "").expectStatus(expected)
		}
		f.sendRequest("GET /bucket/old", "").expectBody("unversioned").expectHeaders("X-Amz-Object-Lock-Mode: ")
		f.sendRequest("PUT /bucket/old?retention", formatRetention("GOVERNANCE", "9999-12-31T23:59:59.9999999Z")).expectStatus("200")
		f.sendRequest("GET /bucket/old?retention", "").expectTexts("RetainUntilDate", "9999-12-31T23:59:59.999Z")
	})
}

func TestReadWriteKeyAddsProtectionButLiftsNone(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		worker := newLockedFixture(t, s3api.Options{}).withKey(access.ReadWrite)
		worker.putVersion("a", "data", listRetentionHeaders("GOVERNANCE", earlierDate)...)
		worker.sendRequest("PUT /bucket/a?retention", formatRetention("GOVERNANCE", laterDate), bypassHeader).expectStatus("200")
		worker.sendRequest("PUT /bucket/a?legal-hold", formatLegalHold("ON")).expectStatus("200")
		assert.Contains(t, worker.sendRequest("PUT /bucket/a?retention", "<Retention/>", bypassHeader).expectStatus(accessDenied).body, "s3:BypassGovernanceRetention")
		worker.sendRequest("PUT /bucket/a?legal-hold", formatLegalHold("OFF")).expectStatus(accessDenied)
		worker.sendRequest("PUT /bucket?object-lock", formatLockConfiguration("")).expectStatus(accessDenied)
		worker.sendRequest("PUT /locked", "", lockEnabledHeader).expectStatus(accessDenied)
		reader := worker.withKey(access.ReadOnly)
		reader.sendRequest("PUT /bucket/old?legal-hold", formatLegalHold("ON")).expectStatus(accessDenied)
		reader.sendRequest("HEAD /bucket/a", "").expectHeaders(listRetentionHeaders("GOVERNANCE", laterDate, holdHeader)...)
	})
}

func TestObjectLockNeedsItsOwnActions(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		admin := newLockedFixture(t, s3api.Options{})
		governance := listRetentionHeaders("GOVERNANCE", laterDate)
		f := admin.withPolicy(`{"Effect": "Allow", "Action": ["s3:*Object", "s3:DeleteObjectVersion", "s3:GetObjectLegalHold"], "Resource": "*"},
		{"Effect": "Allow", "Action": "s3:BypassGovernanceRetention", "Resource": "arn:aws:s3:::bucket/scratch"}`)
		admin.putVersion("held", "data", listRetentionHeaders("GOVERNANCE", laterDate, holdHeader)...)
		f.sendRequest("GET /bucket/held", "").expectBody("data").expectHeaders(listRetentionHeaders("", "", holdHeader)...)
		f.sendRequest("GET /bucket/held?retention", "").expectStatus(accessDenied)
		f.sendRequest("PUT /bucket/held?legal-hold", formatLegalHold("OFF")).expectStatus(accessDenied)
		f.sendRequest("PUT /bucket/old?retention", formatRetention("GOVERNANCE", laterDate)).expectStatus(accessDenied)
		for _, requestLine := range []string{"PUT /bucket/a", "POST /bucket/a?uploads"} {
			f.sendRequest(requestLine, "", governance...).expectStatus(accessDenied)
			f.sendRequest(requestLine, "", holdHeader).expectStatus(accessDenied)
		}
		kept := admin.putVersion("raw", "data", governance...)
		f.sendRequest("DELETE /bucket/raw?versionId="+kept, "", bypassHeader).expectStatus(accessDenied)
		f.sendRequest("POST /bucket?delete", formatDeletions("raw", kept, "scratch", admin.putVersion("scratch", "data", governance...), "old", "null"), bypassHeader).
			expectTexts("Deleted/Key", "scratch", "old").expectTexts("Error/Key", "raw")
	})
}

func TestPolicyConditionsBoundARetention(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		admin := newLockedFixture(t, s3api.Options{})
		f := admin.withPolicy(`{"Effect": "Allow", "Action": "s3:PutObject", "Resource": "*", "Condition": {"StringEquals": {"s3:object-lock-mode": "GOVERNANCE"}}},
		{"Effect": "Allow", "Action": "s3:PutObjectLegalHold", "Resource": "*", "Condition": {"StringEquals": {"s3:object-lock-legal-hold": "ON"}}},
		{"Effect": "Allow", "Action": "s3:PutObjectRetention", "Resource": "*", "Condition": {"DateLessThan": {"s3:object-lock-retain-until-date": "2091-01-01"}}},
		{"Effect": "Deny", "Action": "s3:PutObjectRetention", "Resource": "*", "Condition": {"NumericLessThan": {"s3:object-lock-remaining-retention-days": 30}}}`)
		formatDate := func(days int) string { return time.Now().UTC().AddDate(0, 0, days).Format(time.RFC3339) }
		for date, expected := range map[string]string{formatDate(28): accessDenied, formatDate(30): "200", earlierDate: "200", laterDate: accessDenied} {
			f.sendRequest("PUT /bucket/a", "data", listRetentionHeaders("GOVERNANCE", date)...).expectStatus(expected)
			admin.putVersion("a", "data")
			f.sendRequest("PUT /bucket/a?retention", formatRetention("GOVERNANCE", date)).expectStatus(expected)
		}
		f.sendRequest("PUT /bucket/a", "data").expectStatus(accessDenied)
		f.sendRequest("PUT /bucket/a?legal-hold", formatLegalHold("ON")).expectStatus("200")
		f.sendRequest("PUT /bucket/a?legal-hold", formatLegalHold("OFF")).expectStatus(accessDenied)

		f.sendRequest("POST /bucket/a?uploads", "").expectStatus(accessDenied)
		f.sendRequest(f.uploadOnePart("a", listRetentionHeaders("GOVERNANCE", earlierDate)...)).expectStatus("200")
		f.sendRequest(admin.uploadOnePart("a")).expectStatus(accessDenied)
	})
}

func TestAuditLogHasEachChangeOfAnObjectLock(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
		outputs, err := audit.OpenFiles(directory, "server", 128<<20, logger)
		require.NoError(t, err)
		log := audit.NewLog(audit.Options{Outputs: outputs, Logger: logger})
		t.Cleanup(log.Close)
		f := newLockedFixture(t, s3api.Options{Audit: log})
		f.sendRequest("PUT /bucket?object-lock", formatLockConfiguration("<Mode>GOVERNANCE</Mode><Days>3</Days>")).expectStatus("200")
		versionID := f.putVersion("a", "data", listRetentionHeaders("GOVERNANCE", laterDate, holdHeader)...)
		f.sendRequest("PUT /bucket/a?retention", "<Retention/>", bypassHeader).expectStatus("200")
		f.sendRequest("DELETE /bucket/a?versionId="+versionID, "").expectStatus(accessDenied)
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			lines, _ := os.ReadFile(filepath.Join(directory, "server.jsonl"))
			for _, fields := range [][]string{
				{"PutObjectLockConfiguration", "mode=GOVERNANCE days=3"},
				{"PutObject", versionID, fmt.Sprintf("mode=GOVERNANCE retain-until=%s legal-hold=ON", laterDate)},
				{"PutObjectRetention", versionID, "mode=NONE", `"bypass_governance":true`},
				{"DeleteObject", versionID, "AccessDenied"},
			} {
				assert.Regexp(attempt, strings.Join(fields, ".*"), string(lines))
			}
		}, waitTimeout, pollInterval)
	})
}
