package repairqueue

import (
	"cmp"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/kv/repairqueue/queuepb"
	"skerry/internal/storage/disk"
)

// format.Version1 stores each Kind as its own positional value.
const (
	version1RecordStateName  = "replica/retries"
	version1ExtentsStateName = "heal/queue"
	// version1RecordCapacity is the length at which releases without a flag for it assumed an overflow.
	version1RecordCapacity = 10_000
)

func readVersion1(store *disk.Store) (*queuepb.Queue, error) {
	stored := &queuepb.Queue{}
	recordErr := decodeVersion1(store.State(version1RecordStateName), func(d *wire.Decoder) {
		for range d.Count() {
			stored.RecordKeys = append(stored.RecordKeys, d.Bytes())
		}
		hasFlag := d.Len() > 0 && d.Bool()
		stored.HasRecordOverflow = hasFlag || len(stored.RecordKeys) >= version1RecordCapacity
	})
	extentsErr := decodeVersion1(store.State(version1ExtentsStateName), func(d *wire.Decoder) {
		stored.HasExtentsOverflow = d.Bool()
		for range d.Int(Capacity) {
			entry := &queuepb.ExtentsEntry{Key: d.Bytes(), VerifiesAll: d.Bool()}
			for range d.Int(maxSelectedIDs) {
				entry.VerifiedIds = append(entry.VerifiedIds, d.Fixed(len(disk.ExtentID{})))
			}
			stored.ExtentsEntries = append(stored.ExtentsEntries, entry)
		}
	})
	return stored, cmp.Or(recordErr, extentsErr)
}

// decodeVersion1 calls decode unless value is absent.
func decodeVersion1(value []byte, decode func(*wire.Decoder)) error {
	if len(value) == 0 {
		return nil
	}
	d := wire.NewDecoder(value)
	if d.Byte() != byte(format.Version1) {
		d.Fail()
	}
	decode(d)
	return d.Err()
}
