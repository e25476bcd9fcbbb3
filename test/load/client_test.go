package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/sigv4"
	"skerry/internal/object/access"
)

const (
	objectSize = 1 << 10
	// The retries are those of "skerry bench".
	maxAttempts    = 3
	attemptTimeout = 5 * time.Second
	retryBackoff   = 100 * time.Millisecond
)

// client sends requests with one access key. It is safe for concurrent use.
type client struct {
	cluster      *cluster
	accessKeyID  string
	signer       *sigv4.Signer
	timeout      time.Duration // of each attempt
	maxAttempts  int
	gatewayCount int           // limits the requests to the first gateways; 0 for all
	requestCount atomic.Uint64 // seeds the choices of each request
}

func (c *cluster) createClient(name string) *client {
	key, err := c.GetRunningNode().Keys.CreateKey(c.t.Context(), access.CreateRequest{Description: name, Role: access.ReadWrite})
	require.NoError(c.t, err)
	return &client{
		cluster: c, accessKeyID: key.ID, signer: sigv4.NewSigner(key.ID, string(key.Secret), sigv4.DefaultRegion),
		timeout: attemptTimeout, maxAttempts: maxAttempts,
	}
}

// request is an S3 request. Its target is the part of the URL after the bucket.
type request struct {
	method, target string
	body           []byte
	metadata       string // value of one user metadata header
}

// sendRequest returns the response to the last attempt. After a timeout, that has no status of success.
func (c *client) sendRequest(r request) *httptest.ResponseRecorder {
	random := rand.New(rand.NewPCG(1, c.requestCount.Add(1)))
	for attempt := 1; ; attempt++ {
		response := c.sendAttempt(c.cluster.selectGateway(random.IntN(cmp.Or(c.gatewayCount, len(c.cluster.gateways)))), r)
		if response.Code == http.StatusOK || attempt == c.maxAttempts {
			return response
		}
		time.Sleep(time.Duration(random.Int64N(int64(attempt) * int64(retryBackoff))))
	}
}

func (c *client) sendAttempt(gateway http.Handler, r request) *httptest.ResponseRecorder {
	// A server does not know its client's timeout. It only sees the connection close.
	ctx, disconnect := context.WithCancel(context.Background())
	defer disconnect()
	defer time.AfterFunc(c.timeout, disconnect).Stop()
	httpRequest := httptest.NewRequestWithContext(ctx, r.method, "/"+bucket+r.target, bytes.NewReader(r.body))
	if r.metadata != "" {
		httpRequest.Header.Set("X-Amz-Meta-Value", r.metadata)
	}
	c.signer.Sign(httpRequest, sigv4.HashPayload(r.body))
	response := httptest.NewRecorder()
	gateway.ServeHTTP(response, httpRequest)
	return response
}

func generateBody(key string) []byte { return bytes.Repeat([]byte(key), objectSize/len(key)) }

func (c *client) putObject(key string) (isSuccess bool) {
	return c.sendRequest(request{method: http.MethodPut, target: "/" + key, body: generateBody(key)}).Code == http.StatusOK
}

// getObject fails the test if the answer is wrong.
func (c *client) getObject(key string) (isSuccess bool) {
	response := c.sendRequest(request{method: http.MethodGet, target: "/" + key})
	assert.NotEqual(c.cluster.t, http.StatusNotFound, response.Code, "key=%q", key)
	return response.Code == http.StatusOK && assert.Equal(c.cluster.t, generateBody(key), response.Body.Bytes())
}

// deleteObjects returns the number of keys that one DeleteObjects has deleted.
func (c *client) deleteObjects(keys []string) (deletedCount int) {
	document := bytes.NewBufferString("<Delete>")
	for _, key := range keys {
		document.WriteString("<Object><Key>" + key + "</Key></Object>")
	}
	document.WriteString("</Delete>")
	response := c.sendRequest(request{method: http.MethodPost, target: "?delete", body: document.Bytes()})
	var result struct{ Deleted []struct{} }
	assert.NoError(c.cluster.t, xml.Unmarshal(response.Body.Bytes(), &result))
	return len(result.Deleted)
}
