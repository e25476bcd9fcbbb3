package record

import (
	"skerry/internal/format/recordname"
)

// MayUseReserve reports whether w, a write of key, may use the reserve of a full disk.
func (w *Write) MayUseReserve(key Key) bool {
	if w.KeepModTime && w.HasExtents && len(w.Data) == 0 {
		return true // The compaction of a pack frees space by such replacements.
	}
	use := recordname.GetKind(key.Name).GetProperties().Reserve
	isPermitted := use == recordname.ReserveForAllWrites || use == recordname.ReserveForReplacements && w.Condition.IfMatch != ""
	if isDeletion := w.Delete || len(w.Removals) > 0; isDeletion || !isPermitted {
		return isDeletion
	}
	_, isValid := recordname.Parse(key.Name)
	return isValid
}
