package access

import (
	"time"

	"skerry/internal/base/wire"
)

// decodeVersion1Table decodes the table of format.Version1, which the next change of a key replaces.
func decodeVersion1Table(encoded []byte) (table, error) {
	d := wire.NewDecoder(encoded)
	t := table{}
	for range d.Count() {
		id := d.Text()
		if !d.Bool() {
			t[id] = nil
			continue
		}
		key := &Key{ID: id, Role: Role(d.Int(int(Admin))), Secret: Secret(d.Text()), Description: d.Text(), Created: time.Unix(int64(d.Uvarint()), 0)}
		for range d.Count() {
			key.Buckets = append(key.Buckets, d.Text())
		}
		t[id] = key
	}
	return t, d.Err()
}
