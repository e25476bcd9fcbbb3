package codec_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

func TestBucketNames(t *testing.T) {
	for _, name := range []string{"abc", "1000-genomes.v2", strings.Repeat("a", 63)} {
		assert.NoError(t, codec.ValidateBucketName(name))
	}
	for _, name := range []string{"", "ab", "Upper", "-abc", "abc.", "a..b", "a/b", "a_b", "a\x00b", "192.0.2.1", strings.Repeat("a", 64)} {
		assert.ErrorIs(t, codec.ValidateBucketName(name), s3error.ErrInvalidBucketName, name)
	}
}
