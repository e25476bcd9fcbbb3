package main

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const moduleDirectory = "../../../.."

// A refactoring that moves a rule, or renames what its mutation uses, must also update the mutation in this directory.
// The test type-checks the mutated packages against the compiled originals, which is much faster than a build.
func TestEveryMutationApplies(t *testing.T) {
	t.Chdir(moduleDirectory)
	sources, err := mutateSources(listAllMutations())
	require.NoError(t, err)
	var directories []string
	for path := range sources {
		directories = append(directories, "./"+filepath.Dir(path))
	}
	directories = slices.Compact(slices.Sorted(slices.Values(directories)))
	packages := listCompiledPackages(t, directories)

	fileSet := token.NewFileSet()
	config := types.Config{
		Importer: importer.ForCompiler(fileSet, "gc", func(path string) (io.ReadCloser, error) { return os.Open(packages[path].exportPath) }),
		Error:    func(err error) { t.Error(err) },
	}
	for _, directory := range directories {
		importPath := filepath.Join("skerry", directory)
		var files []*ast.File
		for _, name := range append(packages[importPath].fileNames, selectorFileName) {
			path := filepath.Join(directory, name)
			var source any
			if mutatedSource, isMutated := sources[path]; isMutated {
				source = mutatedSource
			}
			file, err := parser.ParseFile(fileSet, path, source, parser.SkipObjectResolution)
			require.NoError(t, err)
			files = append(files, file)
		}
		_, _ = config.Check(importPath, fileSet, files, nil) // config.Error reports every error.
	}
}

type compiledPackage struct {
	exportPath string
	fileNames  []string
}

// listCompiledPackages returns the packages in directories and their dependencies by import path.
func listCompiledPackages(t *testing.T, directories []string) map[string]compiledPackage {
	arguments := []string{"list", "-export", "-deps", "-f", `{{.ImportPath}};{{.Export}};{{join .GoFiles ";"}}`}
	command := exec.Command("go", append(arguments, directories...)...)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	packages := map[string]compiledPackage{}
	for line := range strings.Lines(string(output)) {
		fields := strings.Split(strings.TrimSpace(line), ";")
		packages[fields[0]] = compiledPackage{exportPath: fields[1], fileNames: fields[2:]}
	}
	return packages
}

func TestEveryMutationHasAUniqueNameAndADetector(t *testing.T) {
	t.Chdir(moduleDirectory)
	for _, m := range listAllMutations() {
		selected, err := selectMutations([]string{m.name})
		require.NoError(t, err)
		assert.Equal(t, []mutation{m}, selected)
		directory, testName, hasTest := strings.Cut(m.test, ":")
		assert.NotEqual(t, hasTest, m.violations != "", "mutation %s needs either a test or violations", m.name)
		if hasTest {
			_, err := findFunction(filepath.Join("internal", directory), testName)
			assert.NoError(t, err, "test of mutation %s", m.name)
		}
	}
}

func TestOnlyTheActiveMutationChangesAFunction(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll("internal/sum", 0o700))
	require.NoError(t, os.WriteFile("go.mod", []byte("module example\ngo 1.26\n"), 0o600))
	require.NoError(t, os.WriteFile("internal/sum/main.go", []byte(`package main

func addValues[T ~int](_ string, values ...T) (sum T) {
	defer func() { sum *= 10 }()
	sum, limit := 0, 2
loop:
	for index, value := range values {
		if index == limit {
			break loop
		}
		sum += value
	}
	return
}

func main() { print(addValues("", 1, 2, 4)) }
`), 0o600))
	sources, err := mutateSources([]mutation{
		{name: "limit", directory: "sum", function: "addValues", original: "index == limit", replacement: "index == limit+1"},
		{name: "body", directory: "sum", function: "addValues", replacement: "return 5"},
		{name: "output", directory: "sum", function: "main", original: "1, 2, 4", replacement: "9"},
	})
	require.NoError(t, err)
	for path, source := range sources {
		require.NoError(t, os.WriteFile(path, []byte(source), 0o600))
	}
	output, err := exec.Command("go", "build", "./internal/sum").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for name, expected := range map[string]string{"": "30", "limit": "70", "body": "5", "output": "90"} {
		t.Setenv("SKERRY_MUTATION", name)
		output, err := exec.Command("./sum").CombinedOutput()
		require.NoError(t, err)
		assert.Equal(t, expected, string(output), "mutation %q", name)
	}
}

func TestReadmeNamesEveryMoveMutationAndItsTest(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	for _, m := range moveMutations {
		detector := "Simulation"
		if _, testName, hasTest := strings.Cut(m.test, ":"); hasTest {
			detector = "`" + testName + "`"
		}
		row := fmt.Sprintf("| `%s` | %s", m.name, detector)
		require.True(t, bytes.Contains(readme, []byte(row)), "README.md lacks %q", row)
	}
}
