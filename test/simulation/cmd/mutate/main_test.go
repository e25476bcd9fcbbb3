package main

import (
	"go/format"
	"testing"

	"github.com/stretchr/testify/require"
)

// A refactoring that moves a rule must also move its mutation.
func TestEveryMutationApplies(t *testing.T) {
	for _, m := range listAllMutations() {
		t.Run(m.name, func(t *testing.T) {
			_, source, err := m.mutateSource("../../../..")
			require.NoError(t, err, "update mutations.go or moves.go")
			_, err = format.Source([]byte(source))
			require.NoError(t, err)
		})
	}
}
