package outbox

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"skerry/internal/object/event"
	"skerry/internal/object/internal/recordio"
)

const (
	requestTimeout = 10 * time.Second
	// maxRequestCount is the concurrency of one lane at one target. Only a backlog of several batches uses it.
	maxRequestCount = 8
	// maxResponseBytes is read so that the connection can be used again.
	maxResponseBytes = 64 << 10
)

var errTooLarge = errors.New("the webhook has answered with status 413")

// webhookClient keeps the connections to one target. Only close may be called concurrently with another method.
type webhookClient struct {
	transport atomic.Pointer[http.Transport]
	// webhook is the definition for which transport was made.
	webhook event.Webhook
	// batchSize is below that of webhook after a request was too large.
	batchSize int
}

func (c *webhookClient) close() {
	if transport := c.transport.Load(); transport != nil {
		transport.CloseIdleConnections()
	}
}

func (c *webhookClient) configure(options *Options, webhook *event.Webhook) error {
	roots, err := webhook.ParseRoots()
	if err != nil {
		return err
	}
	c.close()
	// Without a proxy or redirects, a server contacts only the address that the administrator has named.
	transport := &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots}, TLSHandshakeTimeout: requestTimeout, MaxIdleConnsPerHost: maxRequestCount, IdleConnTimeout: time.Minute,
		// A dial outlasts its request, so it needs its own timeout.
		DialContext: (&net.Dialer{Timeout: requestTimeout}).DialContext,
	}
	if options.Dial != nil {
		transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return options.Dial(ctx, address) }
	}
	c.transport.Store(transport)
	c.webhook, c.batchSize = *webhook, webhook.BatchSize
	return nil
}

// postEvents sends the first batches of events concurrently, and returns the number of events before the first failure.
func (c *webhookClient) postEvents(ctx context.Context, options *Options, webhook *event.Webhook, events []event.Event) (acceptedCount int, err error) {
	if c.webhook != *webhook {
		if err := c.configure(options, webhook); err != nil {
			return 0, err
		}
	}
	batches := slices.Collect(slices.Chunk(events[:min(len(events), maxRequestCount*c.batchSize)], c.batchSize))
	for index, err := range recordio.RunConcurrently(len(batches), func(index int) error { return c.postBatch(ctx, options.Region, batches[index]) }) {
		if errors.Is(err, errTooLarge) {
			c.batchSize = max(len(batches[index])/2, 1)
		}
		if err != nil {
			return acceptedCount, err
		}
		acceptedCount += len(batches[index])
	}
	return acceptedCount, nil
}

// postBatch returns errors without the URL, which may contain a secret.
func (c *webhookClient) postBatch(ctx context.Context, region string, events []event.Event) error {
	body, err := event.FormatMessage(region, events)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.webhook.URL, bytes.NewReader(body))
	if invalid, isOfURL := errors.AsType[*url.Error](err); isOfURL {
		return invalid.Err
	} else if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "skerry")
	// An empty value sends no header, and lets the transport repeat the request if the webhook has closed an idle connection.
	request.Header["Idempotency-Key"] = nil
	if c.webhook.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.webhook.Token)
	}
	response, err := c.transport.Load().RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // The status is the answer.
	switch {
	case response.StatusCode == http.StatusRequestEntityTooLarge:
		return errTooLarge
	case response.StatusCode/100 != 2:
		return fmt.Errorf("the webhook has answered with status %d", response.StatusCode)
	}
	return nil
}
