package s3api_test

import (
	"testing"

	"skerry/internal/api/s3api"
	"skerry/internal/object/access"
)

func formatNoncurrentRule(filter string) string {
	return "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>" + filter + "</Filter>" +
		"<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration></Rule></LifecycleConfiguration>"
}

func TestReadWriteKeyDestroysNoVersion(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		admin := newVersionedFixture(t, s3api.Options{})
		admin.sendRequest("PUT /bucket?lifecycle", formatNoncurrentRule("<Tag><Key>temporary</Key><Value>yes</Value></Tag>")).expectStatus("200")
		worker := admin.withKey(access.ReadWrite)
		version, firstMarker, secondMarker := worker.putVersion("old", "data"), worker.addDeleteMarker("old"), worker.addDeleteMarker("old")
		for _, versionID := range []string{version, "null"} {
			worker.sendRequest("DELETE /bucket/old?versionId="+versionID, "").expectStatus(accessDenied)
			worker.sendRequest("DELETE /bucket/old?versionId="+versionID, "", "If-Match: *").expectStatus(accessDenied)
			worker.sendRequest("PUT /bucket/old?tagging&versionId="+versionID, tagDocument).expectStatus(accessDenied)
		}
		worker.sendRequest("PUT /bucket?versioning", formatVersioning("Suspended")).expectStatus(accessDenied)
		worker.sendRequest("PUT /bucket?lifecycle", formatNoncurrentRule("")).expectStatus(accessDenied)

		worker.sendRequest("PUT /bucket?versioning", formatVersioning("Enabled")).expectStatus("200")
		for range 2 {
			worker.sendRequest("DELETE /bucket/old?versionId="+firstMarker, "").expectStatus("204")
		}
		worker.sendRequest("POST /bucket?delete", formatDeletions("old", secondMarker, "old", version, "old", "null")).
			expectTexts("Deleted/VersionId", secondMarker).expectTexts("Error/Code", "AccessDenied", "AccessDenied")
		worker.sendRequest("GET /bucket?versions", "").expectTexts("VersionId", version, "null")
		admin.withKey(access.ReadOnly).sendRequest("GET /bucket/old?versionId=null", "").expectBody("unversioned")
	})
}

func TestRequestsForVersionsNeedTheirOwnActions(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		admin := newVersionedFixture(t, s3api.Options{})
		admin.putVersion("old", "current")
		allow := func(actions string) string {
			return `{"Effect": "Allow", "Action": [` + actions + `], "Resource": "arn:aws:s3:::bucket/*"}`
		}
		current := admin.withPolicy(allow(`"s3:GetObject", "s3:PutObject", "s3:DeleteObject", "s3:GetObjectTagging", "s3:PutObjectTagging", "s3:GetObjectAttributes"`))
		denied := admin.withPolicy(allow(`"s3:*"`) + `, {"Effect": "Deny", "Action": ["s3:GetObject", "s3:DeleteObject", "s3:*ObjectTagging"], "Resource": "*"}`)
		versions := admin.withPolicy(allow(`"s3:*ObjectVersion*", "s3:PutObject"`))
		for _, test := range []struct{ request, body, header, expected string }{
			{request: "GET /bucket/old?versionId=null", expected: "200"},
			{request: "GET /bucket/old?attributes&versionId=null", header: "X-Amz-Object-Attributes: ETag", expected: "200"},
			{request: "PUT /bucket/copy", header: "X-Amz-Copy-Source: bucket/old?versionId=null", expected: "200"},
			{request: "GET /bucket/old?tagging&versionId=null", expected: "200"},
			{request: "PUT /bucket/old?tagging&versionId=null", body: tagDocument, expected: "200"},
			{request: "DELETE /bucket/old?versionId=null", expected: "204"},
		} {
			if test.header == "" {
				test.header = "Accept: */*"
			}
			current.sendRequest(test.request, test.body, test.header).expectStatus(accessDenied)
			denied.sendRequest(test.request, test.body, test.header).expectStatus(accessDenied)
			versions.sendRequest(test.request, test.body, test.header).expectStatus(test.expected)
		}
		marker := current.addDeleteMarker("old")
		deletions := formatDeletions("other", "", "old", marker)
		current.sendRequest("POST /bucket?delete", deletions).expectTexts("Deleted/Key", "other").expectTexts("Error/Key", "old")
		versions.sendRequest("POST /bucket?delete", deletions).expectTexts("Deleted/Key", "old").expectTexts("Error/Key", "other")
	})
}

// Programs that empty a bucket name the null version whether or not the bucket is versioned.
func TestNullVersionOfAnUnversionedBucketNeedsNoPermissionForVersions(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		worker := newFixture(t, s3api.Options{})
		for _, f := range []*fixture{worker, worker.withPolicy(`{"Effect": "Allow", "Action": ["s3:GetObject", "s3:DeleteObject"], "Resource": "*"}`)} {
			worker.putObject("a", "data")
			worker.putObject("b", "data")
			f.sendRequest("GET /bucket/a?versionId=null", "").expectBody("data")
			f.sendRequest("DELETE /bucket/a?versionId=null", "").expectStatus("204")
			f.sendRequest("POST /bucket?delete", formatDeletions("b", "null")).expectTexts("Deleted/VersionId", "null")
			worker.sendRequest("GET /bucket?versions", "").expectTexts("Key")
		}
	})
}
