package cluster

import (
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// binaryVariable names the environment variable with the path of the binary
// under test. Set it to test a prebuilt binary, such as one built with -race.
const binaryVariable = "SKERRY_TEST_BINARY"

// maxParallelTests bounds the memory and the processes of one package, which runs beside
// all others. The flag -parallel overrides it.
const maxParallelTests = 8

// Main builds the skerry binary once, runs the tests and exits. Call it from
// the TestMain of every package that uses this one.
func Main(m *testing.M) {
	exitCode, err := runWithBinary(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(exitCode)
}

// buildDirectory holds the binaries for as long as Main runs.
var buildDirectory string

func runWithBinary(m *testing.M) (exitCode int, err error) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallelTests))); err != nil {
		return 1, err
	}
	buildDirectory, err = os.MkdirTemp("", "skerry-binary-")
	if err != nil {
		return 1, err
	}
	defer func() { _ = os.RemoveAll(buildDirectory) }()
	if os.Getenv(binaryVariable) != "" {
		return m.Run(), nil
	}
	binary, err := buildBinary(buildDirectory)
	if err != nil {
		return 1, err
	}
	if err := os.Setenv(binaryVariable, binary); err != nil {
		return 1, err
	}
	return m.Run(), nil
}

func buildBinary(outputDirectory string, flags ...string) (path string, err error) {
	path = filepath.Join(outputDirectory, "skerry")
	arguments := slices.Concat([]string{"build", "-o", path}, flags, []string{"skerry/cmd/skerry"})
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build skerry: %w\n%s", err, output)
	}
	return path, nil
}

// BuildWithOverlay builds skerry as if the files at the absolute paths in sources had the given contents.
func BuildWithOverlay(t testing.TB, sources map[string]string) (binary string) {
	t.Helper()
	outputDirectory, err := os.MkdirTemp(buildDirectory, "overlay")
	require.NoError(t, err)
	replacements := map[string]string{}
	for path, source := range sources {
		replacement := filepath.Join(outputDirectory, fmt.Sprint(len(replacements), ".go"))
		require.NoError(t, os.WriteFile(replacement, []byte(source), 0o600))
		replacements[path] = replacement
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	binary, err = buildBinary(outputDirectory, "-overlay", overlayPath)
	require.NoError(t, err)
	return binary
}

// FindBinary returns the path of the binary that Main built.
func FindBinary(t testing.TB) string {
	t.Helper()
	binary := os.Getenv(binaryVariable)
	require.NotEmpty(t, binary, "%s is not set: call cluster.Main from TestMain", binaryVariable)
	registerSourceFiles(t)
	return binary
}

// registerSourceFiles reads the binary's source directories. The go command
// tracks the directories that a test reads, so a source change then invalidates
// the cached result of a test that imports none of the changed packages.
func registerSourceFiles(t testing.TB) {
	t.Helper()
	moduleDirectory := findModuleDirectory(t)
	for _, name := range []string{"cmd", "internal"} {
		require.NoError(t, filepath.WalkDir(filepath.Join(moduleDirectory, name),
			func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
}

func findModuleDirectory(t testing.TB) string {
	t.Helper()
	return filepath.Dir(readGoVariable(t, "GOMOD"))
}

func readGoVariable(t testing.TB, name string) string {
	t.Helper()
	output, err := exec.Command("go", "env", name).Output()
	require.NoError(t, err)
	return strings.TrimSpace(string(output))
}
