package admin

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

func dropIncomingPackets(t *testing.T, conn net.Conn) (resume func()) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
	return func() {
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		}))
	}
}

func TestDrainCountsAResponseUntilItIsSent(t *testing.T) {
	// The response fits into the server's socket buffer, but not into the client's.
	const responseSize, sendBufferSize, receiveBufferSize = 32 << 10, 200 << 10, 4 << 10
	for _, name := range []string{"keep-alive", "close", "keep-alive/unacknowledged", "close/unacknowledged"} {
		t.Run(name, func(t *testing.T) {
			connectionHeader, _, dropsPackets := strings.Cut(name, "/")
			responseSize := responseSize
			if dropsPackets {
				responseSize = 100 // The server sends all of it at once.
			}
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
			resumeReception := func() {}
			if dropsPackets {
				resumeReception = dropIncomingPackets(t, client)
			}
			_, err = io.WriteString(client, "GET / HTTP/1.1\r\nHost: server\r\nConnection: "+connectionHeader+"\r\n\r\n")
			require.NoError(t, err)
			<-handlerReturned
			assert.Equal(t, 1, service.countTransfers(1))
			assert.Zero(t, service.countTransfers(0), "a request that started during the drain step")

			resumeReception()
			reader := bufio.NewReader(client)
			response, err := http.ReadResponse(reader, nil)
			require.NoError(t, err)
			defer response.Body.Close()
			_, err = io.CopyN(io.Discard, response.Body, int64(responseSize))
			require.NoError(t, err)
			if response.Close {
				_, err = reader.ReadByte() // The kernel counts an unsent FIN as one byte.
				require.ErrorIs(t, err, io.EOF)
			}
			// The client's kernel may delay its acknowledgment.
			assert.Eventually(t, func() bool { return service.countTransfers(1) == 0 }, time.Minute, time.Millisecond)
		})
	}
}
