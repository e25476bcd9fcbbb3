package s3api_test

import (
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/audit"
	"skerry/internal/api/s3api"
	"skerry/internal/format"
	"skerry/internal/object/access"
	"skerry/internal/testutil/testnode"
)

const (
	versionIDHeader = "X-Amz-Version-Id"
	absentVersionID = "00000000000000010000000000000001"
	tagDocument     = "<Tagging><TagSet><Tag><Key>temporary</Key><Value>yes</Value></Tag></TagSet></Tagging>"
)

func formatVersioning(status string) string {
	return "<VersioningConfiguration><Status>" + status + "</Status></VersioningConfiguration>"
}

// newVersionedFixture has an admin key, and the object "old" from before versioning was enabled.
func newVersionedFixture(t *testing.T, options s3api.Options) *fixture {
	f := newFixture(t, options).withKey(access.Admin)
	f.putObject("old", "unversioned")
	f.sendRequest("PUT /bucket?versioning", formatVersioning("Enabled")).expectStatus("200")
	return f
}

func (f *fixture) putVersion(key, body string, headers ...string) (versionID string) {
	f.t.Helper()
	versionID = f.sendRequest("PUT /bucket/"+key, body, headers...).expectStatus("200").header.Get(versionIDHeader)
	require.NotEmpty(f.t, versionID)
	return versionID
}

func (f *fixture) addDeleteMarker(key string) (versionID string) {
	f.t.Helper()
	return f.sendRequest("DELETE /bucket/"+key, "").expectStatus("204").expectHeaders("X-Amz-Delete-Marker: true").header.Get(versionIDHeader)
}

func formatDeletions(keysAndVersionIDs ...string) string {
	document := "<Delete>"
	for index := 0; index < len(keysAndVersionIDs); index += 2 {
		document += "<Object><Key>" + keysAndVersionIDs[index] + "</Key>"
		if versionID := keysAndVersionIDs[index+1]; versionID != "" {
			document += "<VersionId>" + versionID + "</VersionId>"
		}
		document += "</Object>"
	}
	return document + "</Delete>"
}

func TestVersioningConfiguration(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{}).withKey(access.Admin)
		for document, expected := range map[string]string{
			"":                           "400 MalformedXML",
			"<VersioningConfiguration/>": "400 MalformedXML",
			formatVersioning("enabled"):  "400 MalformedXML",
			formatVersioning("Suspended</Status><Status>Enabled"):                                                       "400 MalformedXML",
			"<VersioningConfiguration><Status>Enabled</Status><MfaDelete>Enabled</MfaDelete></VersioningConfiguration>": "501 NotImplemented",
			"<VersioningConfiguration><Status>Enabled</Status><ExcludedPrefixes/></VersioningConfiguration>":            "501 NotImplemented",
		} {
			f.sendRequest("PUT /bucket?versioning", document).expectStatus(expected)
		}
		f.sendRequest("GET /bucket?versioning", "").expectStatus("200").expectTexts("Status")
		for _, status := range []string{"Enabled", "Suspended", "Enabled"} {
			f.sendRequest("PUT /bucket?versioning", formatVersioning(status)).expectStatus("200")
			f.sendRequest("GET /bucket?versioning", "").expectTexts("Status", status)
		}
		f.sendRequest("PUT /absent?versioning", formatVersioning("Enabled")).expectStatus("404 NoSuchBucket")
		f.sendRequest("GET /absent?versioning", "").expectStatus("404 NoSuchBucket")
	})
}

func TestEveryOperationSelectsAndNamesItsVersion(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newVersionedFixture(t, s3api.Options{})
		large := generateData(300 << 10)
		first, second := f.putVersion("key", large, "X-Amz-Meta-Run: 1"), f.putVersion("key", "second")
		isFirst, firstQuery := versionIDHeader+": "+first, "versionId="+first
		f.sendRequest("GET /bucket/key", "").expectBody("second").expectHeaders(versionIDHeader + ": " + second)
		etag := f.sendRequest("GET /bucket/key?"+firstQuery, "").expectBody(large).expectHeaders(isFirst, "X-Amz-Meta-Run: 1").header.Get("ETag")
		f.sendRequest("GET /bucket/key?"+firstQuery, "", "Range: bytes=5-9").expectBody(large[5:10])
		f.sendRequest("HEAD /bucket/key?"+firstQuery, "", "If-None-Match: "+etag).expectStatus("304").expectHeaders(isFirst)
		f.sendRequest("GET /bucket/key?attributes&"+firstQuery, "", "X-Amz-Object-Attributes: ObjectSize").expectTexts("ObjectSize", fmt.Sprint(len(large))).expectHeaders(isFirst)

		f.sendRequest("PUT /bucket/key?tagging&"+firstQuery, tagDocument).expectStatus("200").expectHeaders(isFirst)
		f.sendRequest("GET /bucket/key?tagging&"+firstQuery, "").expectTexts("Value", "yes").expectHeaders(isFirst)
		f.sendRequest("GET /bucket/key?tagging", "").expectTexts("Value").expectHeaders(versionIDHeader + ": " + second)
		f.sendRequest("DELETE /bucket/key?tagging&"+firstQuery, "").expectStatus("204").expectHeaders(isFirst)

		source, namesSource := "X-Amz-Copy-Source: bucket/key?"+firstQuery, "X-Amz-Copy-Source-Version-Id: "+first
		for _, key := range []string{"copy", "key"} {
			copied := f.sendRequest("PUT /bucket/"+key, "", source).expectStatus("200").expectHeaders(namesSource).header.Get(versionIDHeader)
			f.sendRequest("GET /bucket/"+key, "").expectBody(large).expectHeaders(versionIDHeader + ": " + copied)
		}
		upload := "/bucket/parts?uploadId=" + f.sendRequest("POST /bucket/parts?uploads", "").findText("UploadId")
		partETag := f.sendRequest("PUT "+upload+"&partNumber=1", "", source).expectHeaders(namesSource).findText("ETag")
		partList := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + partETag + "</ETag></Part></CompleteMultipartUpload>"
		completed := f.sendRequest("POST "+upload, partList).expectStatus("200").header.Get(versionIDHeader)
		f.sendRequest("POST "+upload, partList).expectStatus("200").expectHeaders(versionIDHeader + ": " + completed)
		f.sendRequest("GET /bucket/parts?versionId="+completed, "").expectBody(large)

		f.sendRequest("DELETE /bucket/key?"+firstQuery, "").expectStatus("204").expectHeaders(isFirst, "X-Amz-Delete-Marker: ")
		f.sendRequest("DELETE /bucket/key?"+firstQuery, "").expectStatus("204")
		for _, request := range []string{"GET /bucket/key?", "GET /bucket/key?tagging&", "GET /bucket/key?acl&", "DELETE /bucket/key?tagging&"} {
			f.sendRequest(request+firstQuery, "").expectStatus("404 NoSuchVersion")
			f.sendRequest(request+"versionId=3HL4kqtJ", "").expectStatus("400 InvalidArgument")
		}
		f.sendRequest("PUT /bucket/copy", "", source).expectStatus("404 NoSuchVersion")
	})
}

func TestDeleteMarkersHideAndReturnAnObject(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newVersionedFixture(t, s3api.Options{})
		marker := f.addDeleteMarker("old")
		describesMarker := []string{"X-Amz-Delete-Marker: true", versionIDHeader + ": " + marker}
		f.sendRequest("GET /bucket/old", "").expectStatus("404 NoSuchKey").expectHeaders(describesMarker...)
		f.sendRequest("HEAD /bucket/old", "").expectStatus("404").expectHeaders(describesMarker...)
		f.sendRequest("GET /bucket/absent", "").expectStatus("404 NoSuchKey").expectHeaders("X-Amz-Delete-Marker: ")
		for _, query := range []string{"", "tagging&", "attributes&"} {
			response := f.sendRequest("GET /bucket/old?"+query+"versionId="+marker, "", "X-Amz-Object-Attributes: ETag")
			response.expectStatus("405 MethodNotAllowed").expectHeaders(describesMarker...).expectHeaders("Allow: DELETE")
			assert.NotEmpty(t, response.header.Get("Last-Modified"))
		}
		f.sendRequest("PUT /bucket/old?tagging&versionId="+marker, tagDocument).expectStatus("405 MethodNotAllowed")
		f.sendRequest("PUT /bucket/copy", "", "X-Amz-Copy-Source: bucket/old").expectStatus("404 NoSuchKey")
		f.sendRequest("PUT /bucket/copy", "", "X-Amz-Copy-Source: bucket/old?versionId="+marker).expectStatus("400 InvalidRequest")
		f.sendRequest("PUT /bucket/old", "new", "If-Match: *").expectStatus("404 NoSuchKey")
		f.sendRequest("GET /bucket", "").expectTexts("Contents/Key")
		f.sendRequest("GET /bucket/old?versionId=null", "").expectBody("unversioned").expectHeaders(versionIDHeader + ": null")
		f.sendRequest("DELETE /bucket", "").expectStatus("409 BucketNotEmpty")

		f.sendRequest("DELETE /bucket/old?versionId="+marker, "").expectStatus("204").expectHeaders(describesMarker...)
		f.sendRequest("GET /bucket/old", "").expectBody("unversioned")
	})
}

func TestSuspendedBucketReplacesOnlyTheNullVersion(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newVersionedFixture(t, s3api.Options{})
		kept := f.putVersion("old", "versioned")
		f.sendRequest("PUT /bucket?versioning", formatVersioning("Suspended")).expectStatus("200")
		f.sendRequest("PUT /bucket/old", "suspended").expectHeaders(versionIDHeader + ": ")
		f.sendRequest("GET /bucket/old", "").expectBody("suspended").expectHeaders(versionIDHeader + ": null")
		f.sendRequest("GET /bucket?versions", "").expectTexts("Version/VersionId", "null", kept)
		assert.Equal(t, "null", f.addDeleteMarker("old"))
		f.sendRequest("GET /bucket?versions", "").expectTexts("DeleteMarker/VersionId", "null").expectTexts("Version/VersionId", kept)
	})
}

func TestDeleteObjectsReportsMarkersAndVersions(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newVersionedFixture(t, s3api.Options{})
		version, marker := f.putVersion("a", "data"), f.addDeleteMarker("a")
		response := f.sendRequest("POST /bucket?delete", formatDeletions("old", "", "a", version, "a", marker, "a", absentVersionID, "a", "malformed"))
		added := f.sendRequest("GET /bucket?versions", "").expectTexts("Key", "old", "old").findText("DeleteMarker/VersionId")
		response.expectStatus("200").expectTexts("Error/Code", "InvalidArgument")
		assert.Contains(t, response.body, ""+
			"<Deleted><Key>old</Key><DeleteMarker>true</DeleteMarker><DeleteMarkerVersionId>"+added+"</DeleteMarkerVersionId></Deleted>"+
			"<Deleted><Key>a</Key><VersionId>"+version+"</VersionId></Deleted>"+
			"<Deleted><Key>a</Key><VersionId>"+marker+"</VersionId><DeleteMarker>true</DeleteMarker><DeleteMarkerVersionId>"+marker+"</DeleteMarkerVersionId></Deleted>"+
			"<Deleted><Key>a</Key><VersionId>"+absentVersionID+"</VersionId></Deleted>")
	})
}

var listedEntryPattern = regexp.MustCompile(`<(?:Version|DeleteMarker|CommonPrefixes)>.*?</(?:Version|DeleteMarker|CommonPrefixes)>`)

func TestPagesOfVersionsEqualTheWholeListing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newVersionedFixture(t, s3api.Options{})
		versionIDs := []string{"null"}
		for _, key := range []string{"old", "a%20b", "dir/x", "dir/y", "z%01"} {
			added := []string{f.putVersion(key, "1"), f.addDeleteMarker(key), f.putVersion(key, "2")}
			if key == "old" {
				versionIDs = []string{added[2], added[1], added[0], "null"}
			}
		}
		f.sendRequest("GET /bucket?versions&prefix=old", "").expectTexts("VersionId", versionIDs...).expectTexts("IsLatest", "true", "false", "false", "false")
		for delimiter, entryCount := range map[string]int{"": 16, "/": 11} {
			request := "GET /bucket?versions&encoding-type=url&delimiter=" + delimiter
			expected := listedEntryPattern.FindAllString(f.sendRequest(request, "").body, -1)
			require.Len(t, expected, entryCount)
			for pageSize := 1; pageSize <= 5; pageSize++ {
				var actual []string
				for markers := ""; len(actual) <= entryCount; {
					page := f.sendRequest(fmt.Sprint(request, "&max-keys=", pageSize, markers), "").expectStatus("200")
					if actual = append(actual, listedEntryPattern.FindAllString(page.body, -1)...); page.findText("IsTruncated") == "false" {
						break
					}
					markers = "&key-marker=" + page.findText("NextKeyMarker")
					for _, versionID := range page.findTexts("NextVersionIdMarker") {
						markers += "&version-id-marker=" + url.QueryEscape(versionID)
					}
				}
				assert.ElementsMatch(t, expected, actual, "delimiter=%q pageSize=%d", delimiter, pageSize)
			}
		}
		f.sendRequest("GET /bucket?versions&max-keys=14", "").expectTexts("NextKeyMarker", "old").expectTexts("NextVersionIdMarker")
		f.sendRequest("GET /bucket?versions&version-id-marker=null", "").expectStatus("400 InvalidArgument")
	})
}

func TestAuditLogNamesVersions(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
		outputs, err := audit.OpenFiles(directory, "server", 128<<20, logger)
		require.NoError(t, err)
		log := audit.NewLog(audit.Options{Outputs: outputs, Logger: logger})
		t.Cleanup(log.Close)
		f := newVersionedFixture(t, s3api.Options{Audit: log})
		version := f.putVersion("key", "data")
		f.sendRequest("GET /bucket/key", "")
		marker := f.addDeleteMarker("key")
		f.sendRequest("PUT /bucket/copy", "", "X-Amz-Copy-Source: bucket/key?versionId="+version)
		f.sendRequest("DELETE /bucket/key?versionId="+version, "")
		f.sendRequest("POST /bucket?delete", formatDeletions("key", marker))
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			lines, _ := os.ReadFile(filepath.Join(directory, "server.jsonl"))
			for _, pattern := range []string{
				`"PutBucketVersioning".*"parameters":"Enabled"`,
				`"PutObject".*"version_id":"` + version,
				`"GetObject".*"version_id":"` + version,
				`"DeleteObject".*"version_id":"` + marker + `","delete_marker":true`,
				`"CopyObject".*"source_version_id":"` + version,
				`"DeleteObject".*"removed_version_ids":\["` + version,
				`"DeleteObjects".*"removed_version_id":"` + marker + `","delete_marker":true`,
			} {
				assert.Regexp(attempt, pattern, string(lines))
			}
		}, waitTimeout, pollInterval)
	})
}

func TestVersionsNeedAFinalizedUpgrade(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixtureOn(t, testnode.Start(t, testnode.Options{ServerCount: 4, FormatVersion: format.Version4}), s3api.Options{}).withKey(access.Admin)
		f.sendRequest("PUT /bucket?versioning", formatVersioning("Enabled")).expectStatus("400 InvalidRequest")
		f.sendRequest("PUT /bucket?lifecycle", formatNoncurrentRule("")).expectStatus("400 InvalidRequest")
		f.putObject("key", "data")
		f.sendRequest("GET /bucket?versions", "").expectTexts("VersionId", "null")
		f.sendRequest("GET /bucket/key?versionId=null", "").expectBody("data")
		for _, method := range []string{"GET", "DELETE"} {
			f.sendRequest(method+" /bucket/key?versionId="+absentVersionID, "").expectStatus("400 InvalidRequest")
		}
		f.sendRequest("DELETE /bucket/key?versionId=null", "").expectStatus("204")
		f.sendRequest("GET /bucket/key", "").expectStatus("404 NoSuchKey")
	})
}
