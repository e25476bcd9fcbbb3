package adminclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"skerry/internal/api/admin"
)

const (
	// probeTimeout bounds one health check. A paused server accepts connections but never answers.
	// Probes overlap, so it delays a command only if no server answers. An overloaded cluster must not seem stopped.
	probeTimeout = 10 * time.Second
	// dialTimeout leaves a probe the time to try further addresses of the host.
	dialTimeout = 1500 * time.Millisecond
	// probeStagger is the wait for one server's answer before the next is probed as well.
	probeStagger = 25 * time.Millisecond
	// readyServerWait is how long a ready server is still sought after one that is not ready has answered.
	readyServerWait = 300 * time.Millisecond
)

var (
	errNotReady           = errors.New("the server is not ready")
	errRemovedAndNotReady = errors.New("the server was removed, and is not ready")
)

// NoServerError reports that no server answered on its S3 port.
type NoServerError struct {
	// Causes is indexed by server.
	Causes []error
}

func (e *NoServerError) Error() string {
	if len(e.Causes) == 1 {
		return fmt.Sprintf("the endpoint did not answer: %v", e.Causes[0])
	}
	return fmt.Sprintf("none of the %d servers answered; server0: %v", len(e.Causes), e.Causes[0])
}

// unavailableError is the message of a proxy that reaches no server, or of a server that cannot answer yet.
type unavailableError string

func (e unavailableError) Error() string { return string(e) }

// IsUnreachable reports whether err is one that a stopped, stalled or starting server causes.
func IsUnreachable(err error) bool {
	_, hasNoServer := errors.AsType[*NoServerError](err)
	_, isNetworkError := errors.AsType[net.Error](err)
	_, isUnavailable := errors.AsType[unavailableError](err)
	_, isFileError := errors.AsType[*fs.PathError](err) // Its Errno also implements net.Error.
	return hasNoServer || isUnavailable || isNetworkError && !isFileError || errors.Is(err, io.ErrUnexpectedEOF)
}

// CheckReadiness returns nil if the server with the given index is ready.
func (c *Client) CheckReadiness(ctx context.Context, server int) error {
	return c.probeEndpoint(ctx, c.cluster.Servers[server].S3URL)
}

func (c *Client) probeEndpoint(ctx context.Context, endpoint string) error {
	request, err := http.NewRequest(http.MethodHead, endpoint+admin.ReadyPath, nil)
	if err != nil {
		return err
	}
	// Slow DNS must not count against probeTimeout.
	if _, err := c.resolver.LookupHost(ctx, request.URL.Hostname()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, probeTimeout, fmt.Errorf("no answer within %v", probeTimeout))
	defer cancel()
	response, err := c.http.Do(request.WithContext(ctx))
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return failure.Err
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	switch {
	case response.StatusCode == http.StatusOK:
		return nil
	case response.Header.Get(admin.RemovedHeader) != "":
		return errRemovedAndNotReady
	}
	return errNotReady
}

// selectEndpoint prefers a ready server, which is on the majority side of any partition.
// Without one it prefers a member, because a removed server needs a quorum to check the root key.
func (c *Client) selectEndpoint(ctx context.Context, endpoints []string) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type probeResult struct {
		server int
		err    error
	}
	results, causes := make(chan probeResult, len(endpoints)), make([]error, len(endpoints))
	var readyDeadline <-chan time.Time
probing:
	for startedCount, finishedCount := 0, 0; finishedCount < len(endpoints); {
		if server := startedCount; server < len(endpoints) {
			startedCount++
			go func() { results <- probeResult{server: server, err: c.probeEndpoint(ctx, endpoints[server])} }()
		}
		select {
		case result := <-results:
			if result.err == nil {
				return endpoints[result.server], nil
			}
			finishedCount++
			causes[result.server] = result.err
			if errors.Is(result.err, errNotReady) && readyDeadline == nil {
				readyDeadline = time.After(readyServerWait)
			}
		case <-readyDeadline:
			break probing
		case <-time.After(probeStagger):
		}
	}
	if err := ctx.Err(); err != nil {
		return "", err
	}
	for _, cause := range []error{errNotReady, errRemovedAndNotReady} {
		if index := slices.Index(causes, cause); index >= 0 {
			return endpoints[index], nil
		}
	}
	return "", &NoServerError{Causes: causes}
}
