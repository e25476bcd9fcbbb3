package s3api_test

import (
	"encoding/xml"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/httpserver"
	"skerry/internal/api/s3api"
	"skerry/internal/api/sigv4"
	"skerry/internal/object/access"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testhttp"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// runInVirtualTime runs a test that uses a fixture. In real time, a stall of 2 s makes the cluster refuse writes.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Helper()
	virtualtime.Test(t, func(t *testing.T) {
		// A bubble starts at midnight of 2000-01-01, where recent dates are in the future and rounding changes no time.
		time.Sleep(time.Until(time.Date(2026, time.June, 15, 12, 34, 56, 654_321_000, time.UTC)))
		test(t)
	})
}

// fixture is an S3 server on an in-process cluster that has the empty bucket "bucket".
type fixture struct {
	t       testing.TB
	cluster *testnode.Cluster
	handler *s3api.Handler
	address string
	dial    testhttp.DialFunc
	client  *http.Client
	signer  *sigv4.Signer // nil sends unsigned requests
	// clockSkew is how far the clock with which the client signs is ahead.
	clockSkew time.Duration
}

func newFixture(t testing.TB, options s3api.Options) *fixture {
	return newFixtureOn(t, testnode.Start(t, testnode.Options{ServerCount: 4}), options)
}

func newFixtureOn(t testing.TB, cluster *testnode.Cluster, options s3api.Options) *fixture {
	options.Objects, options.Keys = cluster.Nodes[0].Objects, cluster.Nodes[0].Keys
	options.Buckets = cluster.Nodes[0].Buckets
	options.Uploads = cluster.Nodes[0].Uploads
	options.Configurations = cluster.Nodes[0].Configurations
	options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	f := &fixture{t: t, cluster: cluster, handler: s3api.NewHandler(options)}
	f.startServer(httpserver.Options{Handler: f.handler})
	f.client = &http.Client{Transport: &http.Transport{DialContext: f.dial, DisableCompression: true}}
	f = f.withKey(access.ReadWrite)
	f.sendRequest("PUT /bucket", "").expectStatus("200")
	return f
}

func (f *fixture) startServer(options httpserver.Options) {
	options.Stalls = f.cluster.Nodes[0].Transport.Clock().Stalls()
	f.address, f.dial = testhttp.StartServerInMemory(f.t, options)
}

// withKey returns a copy of f that signs with a new access key.
func (f *fixture) withKey(role access.Role, buckets ...string) *fixture {
	key, err := f.cluster.Nodes[0].Keys.CreateKey(f.t.Context(), access.CreateRequest{Role: role, Buckets: buckets})
	require.NoError(f.t, err)
	return f.withSigner(sigv4.NewSigner(key.ID, string(key.Secret), sigv4.DefaultRegion))
}

func (f *fixture) withSigner(signer *sigv4.Signer) *fixture {
	copied := *f
	copied.signer = signer
	return &copied
}

// buildRequest takes "METHOD TARGET" and headers of the form "Name: value".
func (f *fixture) buildRequest(requestLine, body string, headers ...string) *http.Request {
	method, target, _ := strings.Cut(requestLine, " ")
	r, err := http.NewRequestWithContext(f.t.Context(), method, "http://"+f.address+target, strings.NewReader(body))
	require.NoError(f.t, err)
	payloadHash := sigv4.HashPayload([]byte(body))
	for _, header := range headers {
		switch name, value, _ := strings.Cut(header, ": "); name {
		case "Host":
			r.Host = value
		case "Transfer-Encoding":
			r.ContentLength = -1
		case "x-amz-content-sha256":
			payloadHash = value
		default:
			r.Header.Add(name, value)
		}
	}
	if f.signer != nil {
		f.signer.SignAt(r, payloadHash, time.Now().Add(f.clockSkew))
	}
	return r
}

func (f *fixture) sendRequest(requestLine, body string, headers ...string) *response {
	f.t.Helper()
	return f.readResponse(f.client.Do(f.buildRequest(requestLine, body, headers...)))
}

func (f *fixture) readResponse(received *http.Response, err error) *response {
	f.t.Helper()
	require.NoError(f.t, err)
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	require.NoError(f.t, err)
	return &response{f.t, received.StatusCode, received.Header, string(body)}
}

// putObject returns the quoted ETag.
func (f *fixture) putObject(escapedKey, body string, headers ...string) string {
	f.t.Helper()
	return f.sendRequest("PUT /bucket/"+escapedKey, body, headers...).expectStatus("200").header.Get("ETag")
}

// sendPartially writes r to a new connection, except for its last omittedBytes.
func (f *fixture) sendPartially(r *http.Request, omittedBytes int) net.Conn {
	var encoded strings.Builder
	require.NoError(f.t, r.Write(&encoded))
	conn := f.dialServer()
	_, err := io.WriteString(conn, encoded.String()[:encoded.Len()-omittedBytes])
	require.NoError(f.t, err)
	return conn
}

func (f *fixture) dialServer() net.Conn {
	conn, err := f.dial(f.t.Context(), "tcp", f.address)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { conn.Close() })
	return conn
}

type response struct {
	t      testing.TB
	status int
	header http.Header
	body   string
}

// expectStatus takes a status such as "200", followed by the S3 code for an error: "404 NoSuchKey".
func (r *response) expectStatus(expected string) *response {
	r.t.Helper()
	actual := []string{strconv.Itoa(r.status)}
	if r.status >= http.StatusBadRequest {
		actual = append(actual, r.findTexts("Error/Code")...)
	}
	assert.Equal(r.t, expected, strings.Join(actual, " "), "body=%.500q", r.body)
	return r
}

func (r *response) expectBody(expected string) *response {
	r.t.Helper()
	assert.True(r.t, expected == r.body, "body=%.200q (%d bytes), expected %.200q (%d bytes)", r.body, len(r.body), expected, len(expected))
	return r
}

func (r *response) expectHeaders(headers ...string) *response {
	r.t.Helper()
	for _, header := range headers {
		name, expected, _ := strings.Cut(header, ": ")
		assert.Equal(r.t, expected, r.header.Get(name), name)
	}
	return r
}

func (r *response) expectTexts(pathSuffix string, expected ...string) *response {
	r.t.Helper()
	assert.Equal(r.t, expected, r.findTexts(pathSuffix), "%s in %.2000s", pathSuffix, r.body)
	return r
}

// findTexts returns the text of every XML element whose path ends with pathSuffix.
func (r *response) findTexts(pathSuffix string) (texts []string) {
	decoder := xml.NewDecoder(strings.NewReader(r.body))
	var path, text string
	for {
		token, err := decoder.Token()
		if err != nil {
			require.ErrorIs(r.t, err, io.EOF)
			return texts
		}
		switch token := token.(type) {
		case xml.StartElement:
			path, text = path+"/"+token.Name.Local, ""
		case xml.CharData:
			text += string(token)
		case xml.EndElement:
			if strings.HasSuffix(path, "/"+pathSuffix) {
				texts = append(texts, text)
			}
			path = strings.TrimSuffix(path, "/"+token.Name.Local)
		}
	}
}

func (r *response) findText(pathSuffix string) string {
	r.t.Helper()
	texts := r.findTexts(pathSuffix)
	require.Len(r.t, texts, 1, r.body)
	return texts[0]
}

func generateData(size int) string { return string(testbytes.Generate(size, size)) }
