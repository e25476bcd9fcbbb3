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

// setHeader sets a response header unless value is empty. It keeps the spelling
// of name, because htslib looks for "ETag" and not for the canonical "Etag".
func (r *request) setHeader(name, value string) {
	if value == "" {
		return
	}
	r.headerValues = append(r.headerValues, value)
	end := len(r.headerValues)
	r.writer.Header()[name] = r.headerValues[end-1 : end : end]
}

// writeHeader ends the work of a small request: what remains depends on the client.
func (r *request) writeHeader(status int) {
	if !r.observation.Bulk {
		r.ticket.Release()
	}
	r.observation.Status = status
	r.observation.FirstByte = time.Since(r.started)
	r.setHeader("X-Amz-Request-Id", r.id)
	r.setHeader("Vary", r.operation.vary)
	maps.Copy(r.writer.Header(), r.corsHeaders)
	if r.connection != nil && r.connection.IsListenerFull() {
		r.setHeader("Connection", "close")
	}
	if status == statusClientClosed {
		// A client that has closed only its sending side still reads the response, and a 4xx would deny that its write may apply.
		status = http.StatusServiceUnavailable
	}
	r.writer.WriteHeader(status)
}

// writeEmpty sends status without a body if err is nil. It returns err.
func (r *request) writeEmpty(status int, err error) error {
	err = cmp.Or(r.confirmAccessKey(), err)
	if err == nil {
		r.writeHeader(status)
	}
	return err
}

func (r *request) writeEncodedXML(status int, encoded []byte) error {
	if r.isKeptAlive {
		return r.finishKeepAlive(status, encoded)
	}
	r.setHeader("Content-Type", xmlContentType)
	r.setHeader("Content-Length", strconv.Itoa(len(encoded)))
	r.bodyStatus = status
	_, err := r.Write(encoded)
	return err
}

// Write sends body bytes at once. The header, with bodyStatus, waits
// for the first of them, so an earlier failure still gets an error response.
func (r *request) Write(p []byte) (n int, err error) {
	if r.observation.Status == 0 {
		if err := r.confirmAccessKey(); err != nil {
			return 0, err
		}
		r.writeHeader(r.bodyStatus)
	}
	r.transfer.DelayIfPreempted()
	n, err = r.transfer.TrackClientIO(r.writeAndFlush, p)
	if r.http.Method != http.MethodHead { // net/http discards its body.
		r.observation.BytesSent += int64(n)
	}
	if err != nil {
		return n, fmt.Errorf("%w: %v", errClientDisconnected, err)
	}
	return n, nil
}

func (r *request) writeAndFlush(p []byte) (int, error) {
	n, err := r.writer.Write(p)
	return n, cmp.Or(err, http.NewResponseController(r.writer).Flush())
}
