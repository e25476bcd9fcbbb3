package s3api_test

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/api/s3api"
)

// presignVersion2 returns the query string that authorizes a GET of resource with the root key.
func (f *fixture) presignVersion2(resource string) string {
	return f.presignMethodInVersion2(http.MethodGet, resource)
}

func (f *fixture) presignMethodInVersion2(method, resource string) string {
	root := f.cluster.Config.ListRootKeys()[0]
	expires := fmt.Sprint(time.Now().Add(time.Hour).Unix())
	mac := hmac.New(sha1.New, []byte(root.SecretKey))
	fmt.Fprintf(mac, "%s\n\n\n%s\n%s", method, expires, resource)
	signature := base64.StdEncoding.EncodeToString(mac.Sum(nil))
	return url.Values{"AWSAccessKeyId": {root.AccessKey}, "Expires": {expires}, "Signature": {signature}}.Encode()
}

func TestVersion2IsRefusedWhereUnsignedParametersSelectData(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("private/patient", "data")
		uploadTarget := "/bucket/parts?uploadId=" + f.sendRequest("POST /bucket/parts?uploads", "").findText("UploadId")
		browser := f.withSigner(nil)
		browser.sendRequest("GET /bucket/private/patient?"+f.presignVersion2("/bucket/private/patient"), "").expectBody("data")
		browser.sendRequest("GET "+uploadTarget+"&max-parts=1&"+f.presignVersion2(uploadTarget), "").expectStatus("200")
		for target, signedResource := range map[string]string{
			"/?":                                   "/",
			"/bucket?":                             "/bucket/",
			"/bucket?list-type=2&prefix=private/&": "/bucket/",
			"/bucket?versions&":                    "/bucket/?versions",
			"/bucket?uploads&":                     "/bucket/?uploads",
		} {
			browser.sendRequest("GET "+target+f.presignVersion2(signedResource), "").expectStatus("400 InvalidRequest")
		}

		response := httptest.NewRecorder()
		query := httptest.NewRequest(http.MethodGet, "/-/admin/locate?bucket=bucket&key=private/patient&"+f.presignVersion2("/-/admin/locate"), nil)
		f.cluster.Nodes[0].NewHTTPHandler(f.cluster.Config, slog.New(slog.DiscardHandler)).ServeHTTP(response, query)
		assert.Equal(t, http.StatusUnauthorized, response.Code)
	})
}

func TestVersion2UploadURLChangesNoObjectLock(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newLockedFixture(t, s3api.Options{})
		browser, signature := f.withSigner(nil), f.presignMethodInVersion2(http.MethodPut, "/bucket/old")
		browser.sendRequest("PUT /bucket/old?"+signature, "data").expectStatus("200")
		browser.sendRequest("PUT /bucket/old?legal-hold&"+signature, formatLegalHold("OFF")).expectStatus("400 InvalidRequest")
		browser.sendRequest("PUT /bucket/old?retention&"+signature, formatRetention("COMPLIANCE", laterDate)).expectStatus("400 InvalidRequest")
	})
}
