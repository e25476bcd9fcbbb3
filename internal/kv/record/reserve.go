package record

import (
	"skerry/internal/format/recordname"
)

// MayUseReserve reports whether w, a write of key, may use the reserve of a full disk.
func (w *Write) MayUseReserve(key Key) bool {
	use := recordname.GetKind(key.Name).GetProperties().Reserve
	isPermitted := use == recordname.ReserveForAllWrites || use == recordname.ReserveForReplacements && w.Condition.IfMatch != ""
	if w.Delete || !isPermitted {
		return w.Delete
	}
	_, isValid := recordname.Parse(key.Name)
	return isValid
}
