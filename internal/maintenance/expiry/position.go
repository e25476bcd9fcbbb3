package expiry

import (
	"skerry/internal/base/wire"
	"skerry/internal/format"
)

// positionStatePrefix and a bucket name the state of a set's disk that holds a format version, a revision and a position.
// A pass over a large bucket can outlast the time between two restarts, and would otherwise never reach the last keys.
const positionStatePrefix = "heal/expiry/"

// loadPosition returns "" unless this server has an incomplete pass with the same revision of the rules.
func (s *Scheduler) loadPosition(key jobKey) string {
	store := s.options.FindStore(key.set)
	if store == nil {
		return ""
	}
	d := wire.NewDecoder(store.State(positionStatePrefix + key.bucket))
	version := format.Version(d.Byte())
	revision := d.Text()
	position := d.Text()
	if d.Err() != nil || version != format.Version4 || revision != key.revision {
		return ""
	}
	return position
}

// savePosition reports no failure: expiry may be what frees the space of a full disk.
func (s *Scheduler) savePosition(key jobKey, position string) {
	store := s.options.FindStore(key.set)
	if store == nil {
		return
	}
	value := wire.AppendString(wire.AppendString([]byte{byte(format.Version4)}, key.revision), position)
	if err := store.SetState(positionStatePrefix+key.bucket, value); err != nil {
		s.options.Logger.Debug("the position of a lifecycle pass was not stored", "bucket", key.bucket, "set", key.set, "cause", err)
	}
}
