package s3api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/api/s3api"
)

// runWithSkewedClocks calls test with a client whose clock is behind, and with one whose clock is ahead.
func runWithSkewedClocks(t *testing.T, test func(t *testing.T, f, skewed *fixture)) {
	for _, skew := range []time.Duration{-14 * time.Minute, 14 * time.Minute} {
		t.Run(skew.String(), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t, s3api.Options{})
				skewed := *f
				skewed.clockSkew = skew
				test(t, f, &skewed)
			})
		})
	}
}

func (r *response) expectLateRefusal() {
	r.t.Helper()
	r.expectStatus("503 ServiceUnavailable")
	assert.Contains(r.t, r.body, "signing time")
}

// Clients do not retry the errors of single keys.
func TestDeleteObjectsWithASkewedClockIsRefusedAndAdmittedAsAWhole(t *testing.T) {
	const keyList = "<Delete><Object><Key>absent</Key></Object><Object><Key>a</Key></Object><Object><Key>b</Key></Object></Delete>"
	runWithSkewedClocks(t, func(t *testing.T, f, skewed *fixture) {
		f.putObject("a", "recent")
		f.putObject("b", "recent")
		skewed.sendRequest("POST /bucket?delete", keyList).expectLateRefusal()
		assert.Equal(t, []string{"a", "b"}, f.sendRequest("GET /bucket", "").findTexts("Contents/Key"))
		retry := skewed.sendRequest("POST /bucket?delete", keyList).expectStatus("200")
		assert.Equal(t, []string{"absent", "a", "b"}, retry.findTexts("Deleted/Key"))
		assert.Empty(t, f.sendRequest("GET /bucket", "").findTexts("Contents/Key"))
	})
}

func TestChangesOfTagsAndBucketsWithASkewedClockSucceedOnTheirRetry(t *testing.T) {
	const tags = "<Tagging><TagSet><Tag><Key>name</Key><Value>value</Value></Tag></TagSet></Tagging>"
	runWithSkewedClocks(t, func(_ *testing.T, f, skewed *fixture) {
		f.putObject("key", "recent")
		f.sendRequest("PUT /other", "").expectStatus("200")
		for _, change := range []struct{ requestLine, body, expectedStatus string }{
			{"PUT /bucket/key?tagging", tags, "200"},
			{"DELETE /bucket/key?tagging", "", "204"},
			{"PUT /bucket?tagging", tags, "204"},
			{"DELETE /other", "", "204"},
			{"PUT /other", "", "200"},
		} {
			skewed.sendRequest(change.requestLine, change.body).expectLateRefusal()
			skewed.sendRequest(change.requestLine, change.body).expectStatus(change.expectedStatus)
		}
	})
}

// samtools uploads in parts, and never retries.
func TestMultipartOverwriteWithASkewedClockNeedsNoRetry(t *testing.T) {
	runWithSkewedClocks(t, func(_ *testing.T, f, skewed *fixture) {
		f.putObject("key", "recent")
		target := "/bucket/key?uploadId=" + skewed.sendRequest("POST /bucket/key?uploads", "").expectStatus("200").findTexts("UploadId")[0]
		etag := skewed.sendRequest("PUT "+target+"&partNumber=1", "uploaded").expectStatus("200").header.Get("ETag")
		partList := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
		skewed.sendRequest("POST "+target, partList).expectStatus("200")
		f.sendRequest("GET /bucket/key", "").expectBody("uploaded")
	})
}
