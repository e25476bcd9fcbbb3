package main

import (
	"bytes"
	"fmt"
	"go/format"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A refactoring that moves a rule must also move its mutation.
func TestEveryMutationApplies(t *testing.T) {
	for _, m := range listAllMutations() {
		t.Run(m.name, func(t *testing.T) {
			_, source, err := m.mutateSource("../../../..")
			require.NoError(t, err, "update the mutation in this directory")
			_, err = format.Source([]byte(source))
			require.NoError(t, err)
		})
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
