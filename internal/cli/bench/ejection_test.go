package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/virtualtime"
)

// memoryConn is a syscall.Conn without a file descriptor.
type memoryConn struct{ net.Conn }

func (memoryConn) SyscallConn() (syscall.RawConn, error) { return memoryRawConn{}, nil }

// memoryRawConn is always readable. Control fails, so the client replaces each connection that it would check.
type memoryRawConn struct{ syscall.RawConn }

func (memoryRawConn) Control(func(descriptor uintptr)) error { return errors.ErrUnsupported }

func (memoryRawConn) Read(read func(descriptor uintptr) (isDone bool)) error {
	for {
		if read(0) {
			return nil
		}
	}
}

// addMemoryEndpoints serves each handler on an in-memory network, on which options then dials.
func addMemoryEndpoints(t *testing.T, options *Options, handlers ...http.Handler) {
	network := memnet.New(0)
	options.dial = func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := network.Dialer("client")(ctx, address)
		if err != nil {
			return nil, err
		}
		return memoryConn{Conn: conn}, nil
	}
	for index, handler := range handlers {
		address := fmt.Sprintf("server%d.invalid:80", index)
		listener, err := network.Listen(address)
		require.NoError(t, err)
		server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
		go func() { _ = server.Serve(listener) }() // returns ErrServerClosed
		t.Cleanup(func() { assert.NoError(t, server.Close()) })
		options.Endpoints = append(options.Endpoints, "http://"+address)
	}
}

// The test runs in virtual time, because a scheduling delay of probeTimeout would eject the other endpoint too.
func TestPausedEndpointIsEjectedAndReportedSeparately(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		server := newMockServer(noDefect)
		var blockedCount atomic.Int64
		paused := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if server.isMeasuring.Load() {
				if r.URL.Path != probePath && r.URL.Path != loadCheckPath {
					blockedCount.Add(1)
				}
				<-r.Context().Done()
			}
			server.ServeHTTP(w, r)
		})
		options := newTestOptions(t, "get")
		addMemoryEndpoints(t, &options, server, paused)
		options.Rate = 100
		options.MaxOperations = 300
		options.Timeout = 3 * time.Second
		report := runWithoutWrongAnswers(t, options, server)

		assert.Positive(t, report.Total.Caught.Count)
		assert.Equal(t, blockedCount.Load(), report.Total.Caught.Count)
		assert.Less(t, report.Total.Caught.Count, int64(110), "without ejection, about 150 operations are caught")
		assert.EqualValues(t, 300, report.Total.All.Completed+report.Total.Caught.Completed)
		assert.Zero(t, report.Total.All.Retried)
	})
}

func TestOverloadedEndpointGetsNoRequestsUntilItRecovers(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var isOverloaded atomic.Bool
		options := newTestOptions(t, "get")
		addMemoryEndpoints(t, &options, http.NotFoundHandler(), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if isOverloaded.Load() {
				w.Header().Set(overloadedHeader, "true")
			}
		}))
		b, err := newBalancer(&options)
		require.NoError(t, err)
		defer b.close()
		random := rand.New(rand.NewPCG(1, 2))
		for _, expected := range []bool{false, true, false} {
			isOverloaded.Store(expected)
			time.Sleep(2 * loadCheckInterval)
			selected := map[*endpoint]bool{}
			for range 100 {
				selected[b.selectEndpoint(random, nil)] = true
			}
			require.Equal(t, expected, !selected[b.endpoints[1]])
			require.False(t, b.endpoints[1].isEjected(), "its requests must count in the percentiles")
		}
	})
}

func TestAttemptTimesOutOnUnresponsiveSocket(t *testing.T) {
	options := newTestOptions(t, "put", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	options.AttemptCount = 1
	options.Timeout = 50 * time.Millisecond
	r, err := newRunner(&options, io.Discard)
	require.NoError(t, err)
	defer r.balancer.close()

	var networkErr net.Error
	require.ErrorAs(t, putNewKey(r, r.createClient()), &networkErr)
	assert.True(t, networkErr.Timeout(), "error=%v", networkErr)
}
