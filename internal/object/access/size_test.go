package access

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRevokedIDsDoNotTakeTheSpaceOfValidKeys(t *testing.T) {
	keys := table{"valid": {Description: strings.Repeat("x", maxValidKeyBytes-100)}}
	addRevokedIDs := func(count int) {
		for index := range count {
			keys[fmt.Sprintf("%0*d", idLength, index)] = nil
		}
	}
	addRevokedIDs(1000)
	require.NoError(t, keys.checkSize())
	keys["excess"] = &Key{Description: strings.Repeat("x", 100)}
	require.ErrorIs(t, keys.checkSize(), ErrInvalidKey)

	clear(keys)
	addRevokedIDs(100_000)
	require.ErrorIs(t, keys.checkSize(), errTooManyRevokedIDs)
}
