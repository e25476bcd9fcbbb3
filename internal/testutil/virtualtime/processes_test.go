package virtualtime

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMainRunsEachTestInItsOwnProcess(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "suite.test")
	output, err := exec.Command("go", "test", "-c", "-o", binary, "./testdata/suite").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, test := range []struct {
		processorCount, flag, expectedResult string
		expectedProcessCount                 int
	}{
		{"4", "-test.count=1", "PASS", 2},
		{"2", "-test.count=1", "PASS", 1},
		{"4", "-test.run=Test", "PASS", 1},
		{"4", "-failure=error", "FAIL", 2},
		{"4", "-failure=panic", "FAIL", 2},
		{"4", "-failure=exit", "FAIL", 2},
	} {
		t.Run("processors="+test.processorCount+test.flag, func(t *testing.T) {
			t.Setenv("GOMAXPROCS", test.processorCount)
			content, err := exec.Command(binary, "-test.v", "-test.paniconexit0", test.flag).CombinedOutput()
			output := string(content)
			require.Equal(t, test.expectedResult == "PASS", err == nil, output)
			require.Equal(t, []string{test.expectedResult}, regexp.MustCompile(`(?m)^(PASS|FAIL)$`).FindAllString(output, -1), output)
			require.Equal(t, 1, strings.Count(output, "--- PASS: TestFirst"), output)
			require.Len(t, slices.Compact(regexp.MustCompile(`pid=\d+`).FindAllString(output, -1)), test.expectedProcessCount, output)
		})
	}
}
