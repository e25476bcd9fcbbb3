// Package testclient sends signed requests to a server or a handler, without an SDK's retries and checks.
package testclient

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/sigv4"
)

// Client is safe for concurrent use.
type Client struct {
	endpoint  string
	signer    *sigv4.Signer
	transport http.RoundTripper
}

// New returns a Client for the server at the URL endpoint.
func New(endpoint string, transport http.RoundTripper, accessKey, secretKey string) *Client {
	return &Client{endpoint: endpoint, signer: sigv4.NewSigner(accessKey, secretKey, sigv4.DefaultRegion), transport: transport}
}

// NewForHandler returns a Client that calls handler without a network.
func NewForHandler(handler http.Handler, accessKey, secretKey string) *Client {
	return New("http://skerry.invalid", handlerTransport{handler: handler}, accessKey, secretKey)
}

type handlerTransport struct{ handler http.Handler }

func (h handlerTransport) RoundTrip(sent *http.Request) (*http.Response, error) {
	received := httptest.NewRequestWithContext(sent.Context(), sent.Method, sent.URL.RequestURI(), sent.Body)
	received.Host = sent.Host
	received.Header = sent.Header
	received.ContentLength = sent.ContentLength
	recorder := httptest.NewRecorder()
	h.handler.ServeHTTP(recorder, received)
	return recorder.Result(), nil
}

// NewRequest returns a signed request with an unsigned payload. target is a path with an optional query.
func (c *Client) NewRequest(t testing.TB, method, target string, body io.Reader) *http.Request {
	request, err := http.NewRequestWithContext(t.Context(), method, c.endpoint+target, body)
	require.NoError(t, err)
	c.signer.Sign(request, sigv4.UnsignedPayload)
	return request
}

// SendRequest makes one attempt and reads the whole response.
func (c *Client) SendRequest(t testing.TB, method, target string, body []byte) (status int, responseBody []byte, err error) {
	response, err := c.transport.RoundTrip(c.NewRequest(t, method, target, bytes.NewReader(body)))
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	responseBody, err = io.ReadAll(response.Body)
	return response.StatusCode, responseBody, err
}

// RequireOK sends a request, requires the status 200, and returns the body of the response.
func (c *Client) RequireOK(t testing.TB, method, target, body string) string {
	t.Helper()
	return c.RequireStatus(t, method, target, body, http.StatusOK)
}

// RequireStatus is RequireOK for any expectedStatus.
func (c *Client) RequireStatus(t testing.TB, method, target, body string, expectedStatus int) string {
	t.Helper()
	status, responseBody, err := c.SendRequest(t, method, target, []byte(body))
	require.NoError(t, err)
	require.Equal(t, expectedStatus, status, "%s %s: %.300s", method, target, responseBody)
	return string(responseBody)
}
