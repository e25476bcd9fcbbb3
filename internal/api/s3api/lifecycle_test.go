package s3api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/s3api"
)

func TestLifecycleRulesReturnTheirHeaderAndGeneratedID(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const header = "X-Amz-Transition-Default-Minimum-Object-Size: "
		f := newFixture(t, s3api.Options{})
		for _, value := range []string{"varies_by_storage_class", "all_storage_classes_128K"} {
			f.sendRequest("PUT /bucket?lifecycle", lifecycleDocument, header+value).expectStatus("200")
			f.sendRequest("PUT /bucket?lifecycle", lifecycleDocument, header+"other").expectStatus("400 InvalidArgument")
			id := f.sendRequest("GET /bucket?lifecycle", "").expectHeaders(header + value).findText("ID")
			assert.NotEmpty(t, id)
			f.sendRequest("GET /bucket?lifecycle", "").expectTexts("ID", id)
		}
	})
}

func TestResponsesAnnounceAnExpiry(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const document = `<LifecycleConfiguration><Rule>
		<ID>"tmp" files</ID><Filter><Prefix>tmp/</Prefix></Filter><Status>Enabled</Status><Expiration><Days>7</Days></Expiration>
		<AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload>
	</Rule></LifecycleConfiguration>`
		const ruleID = "%22tmp%22%20files"
		f := newFixture(t, s3api.Options{})
		started := time.Now()
		expectDate := func(text string, days int) {
			date, err := http.ParseTime(text)
			require.NoError(t, err)
			assert.WithinRange(t, date, started.UTC().AddDate(0, 0, days), time.Now().UTC().AddDate(0, 0, days+1))
		}
		f.putObject("kept", "data")
		f.sendRequest("PUT /bucket?lifecycle", document).expectStatus("200")
		_, err := f.cluster.Nodes[0].Configurations.GetConfiguration(t.Context(), "bucket") // The headers would not wait for a slow read.
		require.NoError(t, err)

		creation := f.sendRequest("POST /bucket/tmp/parts?uploads", "")
		upload := "/bucket/tmp/parts?uploadId=" + creation.findText("UploadId")
		for _, response := range []*response{creation, f.sendRequest("GET "+upload, "")} {
			expectDate(response.expectHeaders("X-Amz-Abort-Rule-Id: "+ruleID).header.Get("X-Amz-Abort-Date"), 2)
		}
		completion := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>",
			f.sendRequest("PUT "+upload+"&partNumber=1", "data").header.Get("ETag"))
		for _, response := range []*response{
			f.sendRequest("PUT /bucket/tmp/a", "data"), f.sendRequest("GET /bucket/tmp/a", ""), f.sendRequest("HEAD /bucket/tmp/a", ""),
			f.sendRequest("PUT /bucket/tmp/copy", "", "X-Amz-Copy-Source: bucket/kept"),
			f.sendRequest("POST "+upload, completion), f.sendRequest("POST "+upload, completion),
		} {
			fields := strings.Split(response.header.Get("X-Amz-Expiration"), `"`)
			require.Len(t, fields, 5)
			assert.Equal(t, []string{"expiry-date=", fields[1], ", rule-id=", ruleID, ""}, fields)
			expectDate(fields[1], 7)
		}
		f.sendRequest("HEAD /bucket/kept", "").expectHeaders("X-Amz-Expiration: ")

		for _, path := range []string{"/kept", "/tmp/a", "/tmp/copy", "/tmp/parts", ""} {
			f.sendRequest("DELETE /bucket"+path, "").expectStatus("204")
		}
		f.sendRequest("PUT /bucket", "").expectStatus("200")
		f.sendRequest("PUT /bucket/tmp/a", "data").expectStatus("200").expectHeaders("X-Amz-Expiration: ")
	})
}
