package s3header

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func FuzzParseRange(f *testing.F) {
	for _, seed := range []string{"bytes=0-0", "bytes=5-2", "bytes=-7", "bytes=7-", "bytes=--1", "bytes=1x1-", "bytes=0-99999999999999999999"} {
		f.Add(seed)
	}
	syntax := regexp.MustCompile(`^bytes=(\d*)-(\d*)$`)
	f.Fuzz(func(t *testing.T, text string) {
		parsed := ParseRange(text)
		if parsed == nil {
			return
		}
		bounds := syntax.FindStringSubmatch(text)
		require.NotNil(t, bounds)
		assert.Equal(t, bounds[1] == "", parsed.First == -1)
		assert.Equal(t, bounds[2] == "", parsed.Last == -1)
		assert.True(t, parsed.Last == -1 || parsed.First < parsed.Last+1, "range=%v", parsed)
	})
}
