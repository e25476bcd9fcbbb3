package voter

import (
	"fmt"

	"skerry/internal/base/wire"
	"skerry/internal/storage/disk"
)

// stateFormatVersion is the first byte of each named value.
const stateFormatVersion = 1

// LoadState calls decode if the named value exists.
func LoadState(store *disk.Store, name string, decode func(*wire.Decoder)) (found bool, err error) {
	value := store.State(name)
	if len(value) == 0 {
		return false, nil
	}
	if value[0] != stateFormatVersion {
		return true, fmt.Errorf("state=%s has format version=%d, expected %d", name, value[0], stateFormatVersion)
	}
	d := wire.NewDecoder(value[1:])
	if decode(d); d.Err() != nil {
		return true, fmt.Errorf("state=%s: %w", name, d.Err())
	}
	return true, nil
}

// SaveState appends the named value to the log of store, without an fsync.
func SaveState(store *disk.Store, name string, value []byte) error {
	return store.SetState(name, append([]byte{stateFormatVersion}, value...))
}
