package bench

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
)

var (
	// ErrWrongAnswer marks an answer that a correct server cannot give.
	ErrWrongAnswer = errors.New("wrong answer")

	errExhausted = errors.New("the workload has no more keys")
	errNotSent   = errors.New("not sent: max-in-flight was reached for longer than all attempts may take")
)

func newWrongAnswer(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrWrongAnswer, fmt.Sprintf(format, arguments...))
}

// statusError is an HTTP status that the operation does not expect.
type statusError struct {
	status int
	code   string
}

func (e *statusError) Error() string {
	return fmt.Sprintf("HTTP status=%d, code=%q", e.status, e.code)
}

// checkStatus returns a *statusError unless response has the expected status.
func checkStatus(response *http.Response, expected int) error {
	if response.StatusCode == expected {
		return nil
	}
	var document struct{ Code string }
	// The error document is optional: HEAD responses and proxies have none.
	_ = xml.NewDecoder(io.LimitReader(response.Body, maxDrainedBytes)).Decode(&document)
	return &statusError{status: response.StatusCode, code: document.Code}
}

func isRetryable(err error) bool {
	if statusErr, ok := errors.AsType[*statusError](err); ok {
		return statusErr.status >= http.StatusInternalServerError ||
			statusErr.status == http.StatusRequestTimeout || statusErr.status == http.StatusTooManyRequests
	}
	return !errors.Is(err, ErrWrongAnswer)
}

// describeCause returns the innermost message, which has no key or address.
func describeCause(err error) string {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err.Error()
}
