package admin

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/httpserver"
	"skerry/internal/base/stall"
)

// limitSocketBuffer returns a Control function that sets option, which is SO_SNDBUF or SO_RCVBUF, to size.
func limitSocketBuffer(option, size int) func(string, string, syscall.RawConn) error {
	return func(_, _ string, socket syscall.RawConn) (optionErr error) {
		err := socket.Control(func(descriptor uintptr) {
			optionErr = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, option, size)
		})
		return errors.Join(err, optionErr)
	}
}

func TestDrainCountsAResponseUntilItIsSent(t *testing.T) {
	// The response fits into the server's socket buffer, but not into the client's.
	const responseSize, sendBufferSize, receiveBufferSize = 32 << 10, 200 << 10, 4 << 10
	for _, connectionHeader := range []string{"keep-alive", "close"} {
		t.Run(connectionHeader, func(t *testing.T) {
			service := &CommandServer{requests: requestTracker{running: map[uint64]struct{}{}}}
			handler := service.TrackRequests(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Length", strconv.Itoa(responseSize))
				_, err := w.Write(make([]byte, responseSize))
				assert.NoError(t, errors.Join(err, http.NewResponseController(w).Flush()))
				assert.Equal(t, 1, service.countTransfers(1), "a running request with unsent bytes counts once")
			}), func(*http.Request) bool { return false })
			handlerReturned := make(chan struct{})
			server, err := httpserver.New(httpserver.Options{Stalls: stall.NewMonitor(), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				defer close(handlerReturned)
				handler.ServeHTTP(w, r)
			})})
			require.NoError(t, err)
			service.SetUnsentResponseSource(server.ListUnsentResponses)
			listener, err := (&net.ListenConfig{Control: limitSocketBuffer(syscall.SO_SNDBUF, sendBufferSize)}).Listen(t.Context(), "tcp", "127.0.0.1:0")
			require.NoError(t, err)
			go func() { assert.NoError(t, server.Serve(listener)) }()
			defer server.Close()

			client, err := (&net.Dialer{Control: limitSocketBuffer(syscall.SO_RCVBUF, receiveBufferSize)}).Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			defer client.Close()
			_, err = io.WriteString(client, "GET / HTTP/1.1\r\nHost: server\r\nConnection: "+connectionHeader+"\r\n\r\n")
			require.NoError(t, err)
			<-handlerReturned
			assert.Equal(t, 1, service.countTransfers(1))
			assert.Zero(t, service.countTransfers(0), "a request that started during the drain step")

			reader := bufio.NewReader(client)
			response, err := http.ReadResponse(reader, nil)
			require.NoError(t, err)
			defer response.Body.Close()
			_, err = io.CopyN(io.Discard, response.Body, responseSize)
			require.NoError(t, err)
			if response.Close {
				_, err = reader.ReadByte() // The kernel counts an unsent FIN as one byte.
				require.ErrorIs(t, err, io.EOF)
			}
			assert.Zero(t, service.countTransfers(1))
		})
	}
}
