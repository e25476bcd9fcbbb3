package format_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
)

func TestGateRefusesAFeatureUntilItsVersionIsActive(t *testing.T) {
	gate := format.NewGate(format.OldestWritable)
	require.NoError(t, gate.Require(format.OldestWritable, "tagging"))
	err := gate.Require(format.Newest, "versioning")
	require.ErrorIs(t, err, format.ErrNotFinalized)
	assert.ErrorContains(t, err, "versioning needs format version")

	gate.Raise(format.Newest)
	gate.Raise(format.OldestWritable)
	require.NoError(t, gate.Require(format.Newest, "versioning"))
}
