package repair

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/teststore"
)

func TestTraversalResumesAndSeesWritesBehindItsScan(t *testing.T) {
	store := teststore.Open(t, vfs.NewMem(), format.Newest)
	var expected, actual []string
	putRecord := func(name string, flags revisioned.Flags) {
		_, err := store.Put(name, revisioned.Record{Revision: revisioned.Revision{Token: 1}, Flags: flags}, nil, nil)
		require.NoError(t, err)
		if flags == revisioned.HasExtents {
			expected = append(expected, name)
		}
	}
	for index := range 3 * traversalPageSize {
		putRecord(fmt.Sprintf("key%05d", index), revisioned.HasExtents*revisioned.Flags(index%2))
	}
	for page := (traversalPage{}); !page.isLast; {
		var err error
		page, err = decodeTraversal(wire.NewDecoder(page.next.encode())).readPage(t.Context(), store)
		require.NoError(t, err)
		actual = append(actual, page.names...)
		if page.next.nextName != "" {
			putRecord("behind-"+page.next.nextName, revisioned.HasExtents)
		}
	}
	assert.Equal(t, expected, actual)
}

func FuzzTraversal(f *testing.F) {
	f.Add(traversal{cursor: disk.Cursor{Run: 1, Position: 2}, isScanning: true, nextName: "key"}.encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		d := wire.NewDecoder(input)
		if decoded := decodeTraversal(d); d.Err() == nil {
			assert.Equal(t, decoded, decodeTraversal(wire.NewDecoder(decoded.encode())))
		}
	})
}
