package rawsocket

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type socketPair struct {
	sender, receiver *net.TCPConn
	writer           *Writer
	reader           *Reader
}

func newSocketPair(t *testing.T) socketPair {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { sender.Close() })
	receiver, err := listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { receiver.Close() })
	rawSender, err := sender.SyscallConn()
	require.NoError(t, err)
	rawReceiver, err := receiver.SyscallConn()
	require.NoError(t, err)
	return socketPair{sender: sender, receiver: receiver, writer: NewWriter(rawSender), reader: NewReader(rawReceiver)}
}

func TestBuffersArriveInOrderBeforeEOF(t *testing.T) {
	pair := newSocketPair(t)
	for _, data := range []string{"abcd", "e", "f"} {
		size, err := pair.writer.TryWrite([]byte(data))
		require.NoError(t, err)
		require.Equal(t, len(data), size)
	}
	require.NoError(t, pair.sender.Close())
	received, err := io.ReadAll(pair.reader)
	require.NoError(t, err)
	require.Equal(t, "abcdef", string(received))
}

func TestFullSocketReportsAcceptedBytes(t *testing.T) {
	pair := newSocketPair(t)
	data := make([]byte, 1<<20)
	var acceptedBytes int64
	for {
		size, err := pair.writer.TryWrite(data)
		if err != nil {
			require.ErrorIs(t, err, syscall.EAGAIN)
			break
		}
		acceptedBytes += int64(size)
	}
	require.NoError(t, pair.sender.Close())
	receivedBytes, err := io.Copy(io.Discard, pair.reader)
	require.NoError(t, err)
	require.Equal(t, acceptedBytes, receivedBytes)
}

func TestReadErrorsMatchThoseOfNetConn(t *testing.T) {
	pair := newSocketPair(t)
	requireReadError := func(expected error) {
		_, err := pair.reader.Read(make([]byte, 1))
		require.Equal(t, &net.OpError{Op: "read", Net: "tcp", Err: expected}, err)
	}
	require.NoError(t, pair.sender.SetLinger(0))
	require.NoError(t, pair.sender.Close())
	requireReadError(syscall.ECONNRESET)
	require.NoError(t, pair.receiver.SetReadDeadline(time.Unix(1, 0)))
	requireReadError(os.ErrDeadlineExceeded)
	require.NoError(t, pair.receiver.Close())
	requireReadError(net.ErrClosed)
}
