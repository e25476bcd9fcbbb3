package s3api

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"time"
)

var errClientDisconnected = errors.New("the client stopped receiving the response")

// response writes the answer to one request.
type response struct {
	writer  http.ResponseWriter
	id      string
	started time.Time
	isHead  bool
	held    *reservation
	// confirmer must agree before any result is sent.
	confirmer interface{ confirmAccessKey(result error) error }

	headerValues []string    // backs the header's value slices
	vary         string      // sent with any status
	corsHeaders  http.Header // sent with any status
	isKeptAlive  bool        // sendKeepAlive has sent the header
	bodyStatus   int         // sent with the first body bytes
	observation  Observation // Status is 0 until the header is sent
}

// setHeader sets a response header unless value is empty. It keeps the spelling
// of name, because htslib looks for "ETag" and not for the canonical "Etag".
func (w *response) setHeader(name, value string) {
	if value == "" {
		return
	}
	w.headerValues = append(w.headerValues, value)
	end := len(w.headerValues)
	w.writer.Header()[name] = w.headerValues[end-1 : end : end]
}

// writeHeader ends the work of a small request: what remains depends on the client.
func (w *response) writeHeader(status int) {
	if !w.held.isBulk {
		w.held.ticket.Release()
	}
	w.observation.Status = status
	w.observation.FirstByte = time.Since(w.started)
	w.setHeader("X-Amz-Request-Id", w.id)
	w.setHeader("Vary", w.vary)
	maps.Copy(w.writer.Header(), w.corsHeaders)
	if w.held.connection != nil && w.held.connection.IsListenerFull() {
		w.setHeader("Connection", "close")
	}
	if status == statusClientClosed {
		// A client that has closed only its sending side still reads the response, and a 4xx would deny that its write may apply.
		status = http.StatusServiceUnavailable
	}
	w.writer.WriteHeader(status)
}

// writeEmpty sends status without a body if err is nil. It returns err.
func (w *response) writeEmpty(status int, err error) error {
	err = w.confirmer.confirmAccessKey(err)
	if err == nil {
		w.writeHeader(status)
	}
	return err
}

func (w *response) writeEncodedXML(status int, encoded []byte) error {
	if w.isKeptAlive {
		return w.finishKeepAlive(status, encoded)
	}
	w.setHeader("Content-Type", xmlContentType)
	w.setHeader("Content-Length", strconv.Itoa(len(encoded)))
	w.bodyStatus = status
	_, err := w.Write(encoded)
	return err
}

// Write sends body bytes at once. The header, with bodyStatus, waits
// for the first of them, so an earlier failure still gets an error response.
func (w *response) Write(p []byte) (n int, err error) {
	if w.observation.Status == 0 {
		if err := w.confirmer.confirmAccessKey(nil); err != nil {
			return 0, err
		}
		w.writeHeader(w.bodyStatus)
	}
	w.held.transfer.DelayIfPreempted()
	n, err = w.held.transfer.TrackClientIO(w.writeAndFlush, p)
	if !w.isHead { // net/http discards its body.
		w.observation.BytesSent += int64(n)
	}
	if err != nil {
		return n, fmt.Errorf("%w: %v", errClientDisconnected, err)
	}
	return n, nil
}

func (w *response) writeAndFlush(p []byte) (n int, err error) {
	write := func() (err error) {
		n, err = w.writer.Write(p)
		return cmp.Or(err, http.NewResponseController(w.writer).Flush())
	}
	if w.held.connection == nil {
		err = write()
	} else {
		err = w.held.connection.CoalesceWrites(len(p), write)
	}
	return n, err
}
