package healing

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

// subprocessVariable holds the name of the test that a subprocess runs.
const subprocessVariable = "SKERRY_TEST_SUBPROCESS"

func TestMain(m *testing.M) { cluster.Main(m) }

// runInSubprocess runs test in a new process of the test binary, in parallel
// with other tests. Virtual time limits a whole process to one processor.
func runInSubprocess(t *testing.T, test func()) {
	if os.Getenv(subprocessVariable) == t.Name() {
		test()
		return
	}
	t.Parallel()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	arguments := []string{"-test.v", "-test.run=" + pattern, "-test.gocoverdir=" + flag.Lookup("test.gocoverdir").Value.String()}
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		arguments = append(arguments, fmt.Sprint("-test.timeout=", time.Until(deadline)*9/10))
	}
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), subprocessVariable+"="+t.Name(), "GOGC=50")
	output, err := command.CombinedOutput()
	t.Logf("subprocess output:\n%s", output)
	require.NoError(t, err)
	require.Contains(t, string(output), "--- PASS: "+t.Name())
}
