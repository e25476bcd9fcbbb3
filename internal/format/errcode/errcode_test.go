package errcode

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/assert"

	"skerry/internal/base/wire"
)

func TestClassifyUsesTheOutermostCode(t *testing.T) {
	assert.NoError(t, Classify(nil, DiskFailed).Err())
	assert.Equal(t, DiskFailed, Classify(io.EOF, DiskFailed))
	assert.Equal(t, Malformed, Classify(fmt.Errorf("decode: %w", wire.ErrMalformed), DiskFailed))
	assert.Equal(t, DiskOffline, Classify(fmt.Errorf("%w: %w", DiskOffline, DiskFull), DiskFailed))
}

func TestUnknownCodeIsAnError(t *testing.T) {
	assert.EqualError(t, Code(255).Err(), "unknown error code=255")
}
