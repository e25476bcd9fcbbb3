package cluster

import (
	"net"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// Port blocks lie below the ephemeral range, so an outgoing connection cannot
// take the port of a server while that server is down.
const (
	firstBlockPort = 10240
	portBlockSize  = 200
	portBlockCount = 112
)

// ReservePorts returns the first of portCount consecutive free loopback ports.
// A listener on the preceding port excludes other test processes until t ends.
func ReservePorts(t testing.TB, portCount int) int {
	t.Helper()
	require.Less(t, portCount, portBlockSize, "portCount exceeds a port block")
	for block := range portBlockCount {
		guardPort := firstBlockPort + block*portBlockSize
		guard, err := net.Listen("tcp", formatAddress(guardPort))
		if err != nil {
			continue
		}
		if arePortsFree(guardPort+1, portCount) {
			t.Cleanup(func() { _ = guard.Close() })
			return guardPort + 1
		}
		_ = guard.Close()
	}
	t.Fatalf("no block of portCount=%d free ports from port %d", portCount, firstBlockPort)
	return 0
}

func arePortsFree(basePort, portCount int) bool {
	for offset := range portCount {
		listener, err := net.Listen("tcp", formatAddress(basePort+offset))
		if err != nil {
			return false
		}
		_ = listener.Close()
	}
	return true
}

func formatAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}
