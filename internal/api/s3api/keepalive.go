package s3api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"io"
	"net/http"
	"sync"
	"time"

	"skerry/internal/base/clock"
)

const (
	// keepAliveDelay exceeds the 20 s in which a lost quorum fails an operation, so that such a failure
	// keeps its status. It is below the shortest default timeout of a client, deltalake's 30 s.
	keepAliveDelay    = 25 * time.Second
	keepAliveInterval = 5 * time.Second
)

// runWithKeepAlive calls execute, which must not use the response. If that takes long, the client
// gets status 200 and periodic whitespace, as from S3. The result or error document follows them.
func runWithKeepAlive[Result any](r *request, execute func() (Result, error)) (Result, error) {
	ctx, cancel := context.WithCancel(r.http.Context())
	var sender sync.WaitGroup
	sender.Go(func() { r.sendKeepAlive(ctx) })
	defer sender.Wait()
	defer cancel()
	return execute()
}

func (w *response) sendKeepAlive(ctx context.Context) {
	if !clock.Sleep(ctx, keepAliveDelay-time.Since(w.started)) {
		return
	}
	w.isKeptAlive = true
	w.bodyStatus = http.StatusOK
	w.setHeader("Content-Type", xmlContentType)
	_, err := io.WriteString(w, xml.Header)
	for err == nil && clock.Sleep(ctx, keepAliveInterval) {
		_, err = io.WriteString(w, " ")
	}
}

// finishKeepAlive sends the document of a response whose status line is already sent.
func (w *response) finishKeepAlive(status int, document []byte) error {
	w.observation.Status = status
	_, err := w.Write(bytes.TrimPrefix(document, []byte(xml.Header)))
	if status != http.StatusOK && w.held.connection != nil {
		// A client that checks only the status, such as curl, would report a success.
		// A response without its final chunk is a failure at the level of HTTP.
		return cmp.Or(err, w.held.connection.Close())
	}
	return err
}
