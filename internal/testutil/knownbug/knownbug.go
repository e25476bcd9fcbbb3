// Package knownbug marks the tests of docs/known-issues.md as expected to fail.
package knownbug

import "testing"

// Expect passes while the bug with description is present, which violation reports. It fails
// t once violation is nil, so that a fix also replaces the call by an assertion.
func Expect(t testing.TB, description string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("known bug %q did not occur: assert the correct behaviour, and remove its row in docs/known-issues.md", description)
	}
	t.Logf("expected failure: %s: %v", description, violation)
}
