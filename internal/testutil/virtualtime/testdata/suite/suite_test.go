// Package suite is run by TestMainRunsEachTestInItsOwnProcess.
package suite

import (
	"flag"
	"os"
	"testing"

	"skerry/internal/testutil/virtualtime"
)

var failure = flag.String("failure", "", "how TestSecond fails: error, panic or exit")

func TestMain(m *testing.M) { virtualtime.Main(m) }

func TestFirst(t *testing.T) { t.Logf("pid=%d", os.Getpid()) }

func TestSecond(t *testing.T) {
	t.Logf("pid=%d", os.Getpid())
	switch *failure {
	case "error":
		t.Fail()
	case "panic":
		panic(*failure)
	case "exit":
		os.Exit(0)
	}
}
