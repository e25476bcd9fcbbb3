package httpserver

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/testbytes"
)

// recordingSocket records each write, or fails it with err.
type recordingSocket struct {
	net.Conn
	writes [][]byte
	err    error
}

func (s *recordingSocket) Write(p []byte) (int, error) {
	if s.err != nil {
		return 0, s.err
	}
	s.writes = append(s.writes, bytes.Clone(p))
	return len(p), nil
}

func newRecordingConnection(t *testing.T) (*Connection, *recordingSocket) {
	client, server := net.Pipe()
	t.Cleanup(func() { _ = client.Close() })
	socket := &recordingSocket{Conn: server}
	return &Connection{Conn: socket}, socket
}

func writePieces(conn *Connection, bodySize int, pieces ...[]byte) error {
	return conn.CoalesceWrites(bodySize, func() error {
		for _, piece := range pieces {
			if _, err := conn.Write(piece); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestSmallResponseTakesOneSocketWrite(t *testing.T) {
	const headerSize, firstSize = 300, 4 << 10
	for bodySize, expectedCount := range map[int]int{8 << 10: 1, maxCoalescedBodySize: 1, maxCoalescedBodySize + 1: 2} {
		conn, socket := newRecordingConnection(t)
		response := make([]byte, headerSize+bodySize)
		require.NoError(t, writePieces(conn, bodySize, response[:firstSize], response[firstSize:]))
		require.Len(t, socket.writes, expectedCount, "bodySize=%d", bodySize)
	}
}

// The written size may be below bodySize, as it is for HEAD.
func TestCoalescedWritesArriveCompleteAndInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	conn, socket := newRecordingConnection(t)
	data := testbytes.Generate(1<<17, 1<<17)
	for range 500 {
		expected := data[:random.IntN(1<<random.IntN(18))]
		var pieces [][]byte
		for remaining := expected; len(remaining) > 0; {
			size := 1 + random.IntN(len(remaining))
			pieces, remaining = append(pieces, remaining[:size]), remaining[size:]
		}
		socket.writes = nil
		require.NoError(t, writePieces(conn, random.IntN(2*len(expected)+1), pieces...))
		require.True(t, bytes.Equal(expected, bytes.Join(socket.writes, nil)), "size=%d", len(expected))
	}
}

func TestCoalescedWriteReportsTheSocketError(t *testing.T) {
	conn, socket := newRecordingConnection(t)
	socket.err = errors.New("connection reset")
	require.ErrorIs(t, writePieces(conn, 4, []byte("ab"), []byte("cd")), socket.err)
	require.ErrorIs(t, writePieces(conn, 4, []byte("ab")), socket.err)
}
