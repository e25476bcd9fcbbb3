package bench

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadOfOneSet(t *testing.T) {
	server := newMockServer(noDefect)
	options := newTestOptions(t, "get", server)
	options.LocateSet = func(_, key string) int { return int(key[len(key)-1] - '0') }
	options.OnlySet = new(7)
	_, err := Run(t.Context(), options, io.Discard)
	require.ErrorContains(t, err, "only-disk needs phase=load")

	options.Phase = PhaseLoad
	_, err = Run(t.Context(), options, io.Discard)
	require.NoError(t, err)
	require.Len(t, server.objects, 2)
	for key := range server.objects {
		require.Equal(t, 7, options.LocateSet(mockBucket, key))
	}
}
