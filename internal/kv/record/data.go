package record

import "slices"

// The stored data of a record is the Data of its value, followed by that of each entry.

// GetStoredSize returns the size of the stored data.
func (v *Value) GetStoredSize() int {
	size := v.DataSize
	for index := range v.Head.GetEntries() {
		size += v.Head.Entries[index].DataSize
	}
	return size
}

// HasData reports whether the stored data is loaded.
func (v *Value) HasData() bool {
	return len(v.Data) == v.DataSize && !slices.ContainsFunc(v.Head.GetEntries(), func(entry Entry) bool { return len(entry.Data) != entry.DataSize })
}

// JoinData returns the stored data, which must be loaded.
func (v *Value) JoinData() []byte {
	size := v.GetStoredSize()
	if size == v.DataSize {
		return v.Data
	}
	stored := append(make([]byte, 0, size), v.Data...)
	for index := range v.Head.Entries {
		stored = append(stored, v.Head.Entries[index].Data...)
	}
	return stored
}

// SetStoredData divides stored, which may end with padding, among v and a copy of its entries.
func (v *Value) SetStoredData(stored []byte) {
	v.Data, stored = stored[:v.DataSize:v.DataSize], stored[v.DataSize:]
	if v.GetStoredSize() == v.DataSize {
		return
	}
	head := *v.Head
	head.Entries = slices.Clone(head.Entries)
	for index := range head.Entries {
		entry := &head.Entries[index]
		entry.Data, stored = stored[:entry.DataSize:entry.DataSize], stored[entry.DataSize:]
	}
	v.Head = &head
}
