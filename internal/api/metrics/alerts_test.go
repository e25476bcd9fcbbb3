package metrics_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/prerequisite"
)

func TestAlertRulesInPrometheus(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	prerequisite.RequireClient(t, "promtool", err)
	output, err := exec.CommandContext(t.Context(), promtool, "test", "rules", "testdata/alerts_test.yaml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
