// Package prerequisite skips tests that the machine cannot run, and reports them.
package prerequisite

import (
	"fmt"
	"os"
	"testing"
)

// requireClientsVariable names the environment variable that makes a missing client a failure.
const requireClientsVariable = "SKERRY_REQUIRE_CLIENTS"

// SkipTest is t.Skip that also prints reason on the controlling terminal, if there
// is one: without -v, `go test ./...` discards the output of a passing package.
func SkipTest(t testing.TB, reason string) {
	t.Helper()
	if terminal, err := os.OpenFile("/dev/tty", os.O_WRONLY, 0); err == nil {
		fmt.Fprintf(terminal, "skip\t%s: %s\n", t.Name(), reason)
		_ = terminal.Close()
	}
	t.Skip(reason)
}

// RequireClient skips t if probeErr is not nil, or fails it if SKERRY_REQUIRE_CLIENTS is also set.
func RequireClient(t testing.TB, probe string, probeErr error) {
	t.Helper()
	if probeErr == nil {
		return
	}
	reason := fmt.Sprintf("client not installed: %s: %v", probe, probeErr)
	if os.Getenv(requireClientsVariable) != "" {
		t.Fatal(reason)
	}
	SkipTest(t, reason)
}
