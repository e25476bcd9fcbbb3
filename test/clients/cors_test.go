package clients_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

func TestBrowserFollowsCORSRulesWithAServerDown(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	s := newSession(t, c, "genomes")
	s.requireClient("aws", "--version")
	s.requireClient("chromium", "--version")
	allowedOrigin, otherOrigin := startPageServer(t), startPageServer(t)

	upload, err := s3.NewPresignClient(s.sdk).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: &s.bucket, Key: new("key")})
	require.NoError(t, err)
	download := strings.TrimSpace(s.runClient("aws", "s3", "presign", "s3://genomes/key"))
	page := "/cors.html?" + url.Values{"PUT": {upload.URL}, "GET": {download}}.Encode()

	s.runClient("aws", "s3api", "put-bucket-cors", "--endpoint-url", c.Endpoints[1], "--bucket", s.bucket, "--cors-configuration",
		`{"CORSRules": [{"AllowedOrigins": ["`+allowedOrigin+`"], "AllowedMethods": ["GET", "PUT"],
			"AllowedHeaders": ["Range"], "ExposeHeaders": ["Content-Range"]}]}`)
	c.Kill(1)
	assert.Contains(t, s.runClient("aws", "s3api", "get-bucket-cors", "--bucket", s.bucket), allowedOrigin)

	const blocked = "<output>PUT blocked; GET blocked</output>"
	assert.Contains(t, s.renderPage(allowedOrigin+page), fmt.Sprintf("<output>PUT 200; GET 206 bytes 0-3/%d http</output>", len(allowedOrigin)))
	assert.Contains(t, s.renderPage(otherOrigin+page), blocked)
	assert.Equal(t, allowedOrigin, string(s.downloadURL(download)), "the other origin's upload was applied")
	s.runClient("aws", "s3api", "delete-bucket-cors", "--bucket", s.bucket)
	assert.Contains(t, s.renderPage(allowedOrigin+page), blocked)
}

func startPageServer(t *testing.T) (origin string) {
	server := httptest.NewServer(http.FileServer(http.Dir("testdata")))
	t.Cleanup(server.Close)
	return server.URL
}

// renderPage returns the HTML of a page after its scripts have run, in a browser with an empty cache.
func (s *session) renderPage(pageURL string) string {
	arguments := []string{
		"--headless", "--dump-dom", "--disable-gpu", "--disable-dev-shm-usage", "--user-data-dir=" + s.t.TempDir(),
		"--disable-background-networking", "--disable-component-update", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	return s.runClient("chromium", append(arguments, pageURL)...)
}
