package catchup

import (
	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
	"skerry/internal/kv/voter"
	"skerry/internal/storage/disk"
)

const catchUpStateName = "replica/progress"

// catchUpState says how far this disk has copied from its peers. It is stored in the
// disk's log behind the copies, so it rolls back together with them.
type catchUpState struct {
	cursors [diskset.MaxDiskCount]cursor
	// gaps are the peers whose cursor has skipped changes.
	gaps       diskset.Mask
	isBlank    bool
	comparison comparison
}

// encode ends with the spans, which a release without them ignores.
func (s *catchUpState) encode() (b []byte) {
	for _, c := range s.cursors {
		b = appendCursor(b, c.Cursor)
	}
	b = s.comparison.append(wire.AppendBool(s.gaps.Append(b), s.isBlank))
	for position, c := range s.cursors {
		if c.acknowledged != "" {
			b = wire.AppendString(wire.AppendInt(b, position), c.acknowledged)
		}
	}
	return b
}

func (s *catchUpState) decode(d *wire.Decoder) {
	for position := range s.cursors {
		s.cursors[position].Cursor = readCursor(d)
	}
	s.gaps = diskset.ReadMask(d)
	s.isBlank = d.Bool()
	s.comparison = readComparison(d)
	for d.Len() > 0 {
		position := d.Int(diskset.MaxDiskCount - 1)
		s.cursors[position].acknowledged = d.Text()
	}
}

// saveCatchUpState stores the repair queue first: it holds the unrepaired keys before the cursors.
func (f *Follower) saveCatchUpState() error {
	f.counters.isComparing.Store(f.comparison.isActive || f.gaps != 0 && !f.voter.IsVoting())
	if err := f.queue.Save(); err != nil || f.catchUpState == f.saved {
		return err
	}
	if err := voter.SaveState(f.store, catchUpStateName, f.encode()); err != nil {
		return err
	}
	f.saved = f.catchUpState
	return nil
}

func appendCursor(b []byte, c disk.Cursor) []byte {
	return wire.AppendUvarint(wire.AppendUint64(b, c.Run), c.Position)
}

func readCursor(d *wire.Decoder) disk.Cursor {
	return disk.Cursor{Run: d.Uint64(), Position: d.Uvarint()}
}
