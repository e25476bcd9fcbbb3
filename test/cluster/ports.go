package cluster

import (
	"fmt"
	"net"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	firstBlockPort = 10240
	portBlockSize  = 200
	portBlockCount = (1<<16 - firstBlockPort) / portBlockSize
)

// ReservePorts returns the first of portCount consecutive free loopback ports.
// A listener on the preceding port excludes other test processes until t ends.
func ReservePorts(t testing.TB, portCount int) int {
	t.Helper()
	require.Less(t, portCount, portBlockSize, "portCount exceeds a port block")
	firstEphemeralPort, lastEphemeralPort := readEphemeralPortRange(t)
	for block := range portBlockCount {
		guardPort := firstBlockPort + block*portBlockSize
		// An outgoing connection could take an ephemeral port while its server is down.
		if guardPort+portBlockSize > firstEphemeralPort && guardPort <= lastEphemeralPort {
			continue
		}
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
	t.Fatalf("no block of portCount=%d free ports from port %d outside the ephemeral range", portCount, firstBlockPort)
	return 0
}

func readEphemeralPortRange(t testing.TB) (firstPort, lastPort int) {
	t.Helper()
	content, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	require.NoError(t, err)
	_, err = fmt.Sscan(string(content), &firstPort, &lastPort)
	require.NoError(t, err)
	return firstPort, lastPort
}

func arePortsFree(basePort, portCount int) bool {
	// A process that a parallel test forks would keep these listeners open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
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
