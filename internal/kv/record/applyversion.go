package record

import (
	"errors"
	"fmt"
	"slices"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
)

// RowReader reads the version rows of one key. It is called after the head was read, and returns values without Data.
type RowReader interface {
	// ReadRows returns the zero Value for each of ids that has no live row.
	ReadRows(ids []VersionID) ([]Value, error)
	// FindNewestRow returns the newest live row below the ID limit that accept accepts, or the zero Value.
	FindNewestRow(limit VersionID, accept func(VersionID) bool) (Value, error)
	// LoadRow returns row with its Data.
	LoadRow(row Value) (Value, error)
}

// isVersioned reports whether the result of c is a head. A key stays unversioned for as long as only its null version is replaced.
func (c *Change) isVersioned(previous *State, history History) bool {
	if previous.Head != nil {
		// Once a head is a committed tombstone, its key has no rows, and may belong to a later bucket without versioning.
		isEnded := !previous.HasVersions() && history.Base != nil && history.Base.Revision == previous.Revision
		if !isEnded {
			return true
		}
	}
	return c.DependsOnVersioning() && c.Versioning.KeepsVersions() && (c.Delete || c.Versioning.Mode == protocol.VersioningEnabled)
}

// checkUnversionedTarget evaluates the versions that c names, for a key that has at most a null version.
func (c *Change) checkUnversionedTarget(previous *State) (result Result, err error) {
	if c.Condition.IfVersion != (VersionRef{}) {
		return result, ErrNotFound
	}
	isRemoved := false
	for _, removal := range c.Removals {
		outcome := NotRemoved
		if previous.Exists && !isRemoved && removal == (Removal{ID: NullVersionID}) {
			outcome, isRemoved = RemovedObject, true
		}
		result.Outcomes = append(result.Outcomes, outcome)
	}
	if len(c.Removals) > 0 && !isRemoved {
		return Result{}, ErrNotFound
	}
	return result, nil
}

// headEditor builds the successor of a head. It sees the versions in that head, then in the committed base, and then in the rows.
type headEditor struct {
	State
	base   *State
	rows   RowReader
	change *Change
}

func newHeadEditor(previous *State, history History, change *Change) *headEditor {
	e := &headEditor{State: State{Value: previous.Value, Exists: previous.Exists}, base: history.Base, rows: history.Rows, change: change}
	e.Revision = revisioned.Revision{}
	if previous.Head == nil {
		e.Head = &Head{}
		e.ETag = "" // of an absence
		if previous.Exists {
			// Its stamp keeps it an entry until a versioned head is committed. A row would outlast a failure of this commit.
			stamp := e.drawStamp()
			e.ETag, e.Version, e.Head.NullID = previous.ETag, Version{ID: stamp, Stamp: stamp, IsNull: true}, stamp
		}
		return e
	}
	e.Head = new(*previous.Head)
	e.Head.Entries = slices.Clone(e.Head.Entries)
	return e
}

func applyToVersions(previous *State, history History, change Change) (_ State, result Result, err error) {
	if change.DependsOnVersioning() && !change.Versioning.KeepsVersions() {
		return State{}, Result{}, ErrVersioningOutdated
	}
	if err := change.checkConditions(previous, history); err != nil {
		return State{}, Result{}, err
	}
	if history.IsUndecided {
		panic("write of a version after a revision that cannot be decoded")
	}
	e := newHeadEditor(previous, history, &change)
	target, err := e.findTarget()
	switch {
	case err != nil:
	case len(change.Removals) > 0:
		result.Outcomes, err = e.removeVersions()
	case change.ProtectionChange != nil:
		result.Version, err = e.changeProtection()
		e.StartTime = change.chooseStartTime(previous, history)
	case change.KeepModTime:
		result.Version, err = e.changeVersion(target)
		e.StartTime = change.chooseStartTime(previous, history)
	default:
		result.Version, err = e.addVersion(change.newValue(previous))
		e.StartTime = change.chooseStartTime(previous, history)
	}
	result.Version.Stamp, result.Version.DataIDs = revisioned.Revision{}, ""
	return e.State, result, err
}

func (e *headEditor) drawStamp() revisioned.Revision {
	stamp := e.change.DrawStamp()
	if stamp.Compare(e.Head.LastStamp) <= 0 {
		panic(fmt.Sprintf("stamp=%v follows lastStamp=%v", stamp, e.Head.LastStamp))
	}
	e.Head.LastStamp = stamp
	return stamp
}

// findTarget returns the version of Condition.IfVersion, or else the current one.
func (e *headEditor) findTarget() (Value, error) {
	required := e.change.Condition.IfVersion
	if required == (VersionRef{}) {
		return e.Value, nil
	}
	found, err := e.findVersions([]VersionID{required.ID})
	switch {
	case err != nil:
		return Value{}, err
	case found[0].Version.ID.IsZero():
		return Value{}, ErrNotFound
	case found[0].Version.Stamp != required.Stamp:
		return Value{}, ErrPreconditionFailed
	}
	return found[0], nil
}

// locateVersion is LocateVersion, and also sees the rows that commits in flight carry.
func (e *headEditor) locateVersion(id VersionID) (Value, VersionLocation) {
	value, location := e.LocateVersion(id)
	if location != VersionMayBeInRow || e.base == nil || e.base.Head == nil {
		return value, location
	}
	return e.base.LocateVersion(value.Version.ID)
}

// findVersions returns the zero Value for each of ids that does not exist.
func (e *headEditor) findVersions(ids []VersionID) ([]Value, error) {
	found := make([]Value, len(ids))
	var rowIDs []VersionID
	var rowIndexes []int
	for index, id := range ids {
		var location VersionLocation
		if found[index], location = e.locateVersion(id); location == VersionMayBeInRow {
			rowIDs, rowIndexes = append(rowIDs, found[index].Version.ID), append(rowIndexes, index)
		}
	}
	if len(rowIDs) == 0 {
		return found, nil
	}
	rows, err := e.rows.ReadRows(rowIDs)
	for index, row := range rows {
		found[rowIndexes[index]] = row
	}
	return found, err
}

// setEntry replaces the entry of the same version, unless that is newer.
func (h *Head) setEntry(entry Entry) {
	switch existing := h.FindEntry(entry.Version.ID); {
	case existing == nil:
		h.Entries = append(h.Entries, entry)
	case existing.Version.Stamp.Compare(entry.Version.Stamp) < 0:
		*existing = entry
	}
}

// replaceVersion adds the entry that follows the version former. It takes over the removals of data references from the entries that it supersedes.
func (e *headEditor) replaceVersion(former Version, entry Entry) {
	candidates := former.DataIDs
	for _, head := range [...]*Head{e.Head, e.getBaseHead()} {
		if superseded := head.FindEntry(former.ID); superseded != nil {
			candidates += superseded.FormerDataIDs
		}
	}
	for dataID := range SplitDataIDs(candidates) {
		if !ContainsDataID(entry.Version.DataIDs+entry.FormerDataIDs, dataID) {
			entry.FormerDataIDs += dataID
		}
	}
	e.Head.setEntry(entry)
}

func (e *headEditor) getBaseHead() *Head {
	if e.base == nil {
		return nil
	}
	return e.base.Head
}

// addRemoval also follows the current version, because a failed commit may have left a row of it.
func (e *headEditor) addRemoval(removed Version) {
	stamp := e.drawStamp()
	e.replaceVersion(removed, Entry{IsRemoval: true, Value: Value{Revision: stamp, ModTime: e.change.Now, Version: Version{ID: removed.ID, Stamp: stamp}}})
	if removed.ID == e.Head.NullID {
		e.Head.NullID = VersionID{}
	}
}

func (e *headEditor) setCurrent(value Value, isInRow bool) {
	value.Revision, value.Head, value.StartTime = revisioned.Revision{}, e.Head, e.StartTime
	e.Value, e.Exists = value, !value.Version.ID.IsZero() && !value.Version.IsDeleteMarker
	e.Head.IsCurrentInRow = isInRow
}

func (e *headEditor) addVersion(value Value) (Version, error) {
	protection, err := e.change.chooseProtection()
	if err != nil {
		return Version{}, err
	}
	isNull := e.change.Versioning.Mode == protocol.VersioningSuspended
	if isDisplaced := !e.Version.ID.IsZero() && (!isNull || !e.Version.IsNull); isDisplaced {
		e.replaceVersion(e.Version, newEntry(e.Value))
		e.Head.MayHaveOlderVersions = true
	}
	if isNull && !e.Head.NullID.IsZero() {
		e.addRemoval(Version{ID: e.Head.NullID})
	}
	stamp := e.drawStamp()
	value.Version = Version{ID: stamp, Stamp: stamp, IsNull: isNull, IsDeleteMarker: e.change.Delete, Protection: protection}
	if isNull {
		e.Head.NullID = stamp
	} else {
		value.Version.DataIDs = e.change.DataIDs
	}
	e.setCurrent(value, false)
	return value.Version, nil
}

// changeVersion replaces the content of target, which keeps its ID, its ModTime and its protection.
func (e *headEditor) changeVersion(target Value) (Version, error) {
	if target.Version.ID.IsZero() || target.Version.IsDeleteMarker {
		return Version{}, ErrNotFound
	}
	value := e.change.newValue(&State{Value: target, Exists: true})
	value.Version = Version{ID: target.Version.ID, IsNull: target.Version.IsNull, Protection: target.Version.Protection}
	if !value.Version.IsNull {
		value.Version.DataIDs = e.change.DataIDs
	}
	return e.storeChangedVersion(target, value), nil
}

// storeChangedVersion replaces target by value under a new stamp.
func (e *headEditor) storeChangedVersion(target, value Value) Version {
	value.Version.Stamp = e.drawStamp()
	isCurrent := target.Version.ID == e.Version.ID
	// The current version may have a row, which must not keep naming extents that are then collected.
	needsRow := !isCurrent || target.HasExtents || value.HasExtents
	if needsRow {
		e.replaceVersion(target.Version, newEntry(value))
	}
	if isCurrent {
		e.setCurrent(value, needsRow || e.Head.IsCurrentInRow)
	}
	return value.Version
}

func (e *headEditor) removeVersions() (outcomes []RemovalOutcome, err error) {
	removals := e.change.Removals
	ids := make([]VersionID, len(removals))
	for index, removal := range removals {
		ids[index] = removal.ID
	}
	found, err := e.findVersions(ids)
	if err != nil {
		return nil, err
	}
	outcomes = make([]RemovalOutcome, len(removals))
	removed := map[VersionID]bool{}
	for index, removal := range removals {
		version := found[index].Version
		hasChanged := !removal.IfStamp.IsZero() && removal.IfStamp != version.Stamp
		if version.ID.IsZero() || removed[version.ID] || hasChanged || removal.KeepsCurrent && version.ID == e.Version.ID {
			continue
		}
		if err := e.change.checkRemoval(version); errors.Is(err, ErrProtected) {
			outcomes[index] = RemovalRefused
			continue
		} else if err != nil {
			return nil, err
		}
		e.addRemoval(version)
		removed[version.ID] = true
		if outcomes[index] = RemovedObject; version.IsDeleteMarker {
			outcomes[index] = RemovedDeleteMarker
		}
	}
	switch {
	case slices.Contains(outcomes, RemovalRefused):
		return outcomes, ErrProtected
	case len(removed) == 0:
		return nil, ErrNotFound
	case removed[e.Version.ID]:
		return outcomes, e.promoteNextVersion()
	}
	return outcomes, nil
}

// promoteNextVersion replaces the current version, which has been removed. That counts as a write of now, so it admits no late one.
func (e *headEditor) promoteNextVersion() error {
	e.StartTime = ChooseModTime(e.GetStartTime(), e.change.Now)
	next, err := e.findNextVersion()
	if err == nil && !next.HasData() {
		next, err = e.rows.LoadRow(next)
	}
	hasNext := !next.Version.ID.IsZero()
	if !hasNext {
		next.ModTime = e.StartTime
	}
	e.Head.MayHaveOlderVersions = hasNext
	e.setCurrent(next, hasNext)
	return err
}

// findNextVersion returns the newest version below the current one, or the zero Value.
func (e *headEditor) findNextVersion() (next Value, err error) {
	if !e.Head.MayHaveOlderVersions {
		return Value{}, nil
	}
	next, err = e.rows.FindNewestRow(e.Version.ID, func(id VersionID) bool {
		_, location := e.locateVersion(id)
		return location == VersionMayBeInRow
	})
	candidates := e.ListVersions()
	if e.getBaseHead() != nil {
		candidates = append(candidates, e.base.ListVersions()...)
	}
	for _, candidate := range candidates {
		id := candidate.Version.ID
		if value, location := e.locateVersion(id); location == VersionIsInHead && id != e.Version.ID && id.Compare(next.Version.ID) > 0 {
			next = newEntry(value).Value
		}
	}
	return next, err
}

// AddCurrentEntry returns s with an entry for its current version under a new stamp. The row
// of that entry replaces one that a failed commit has left on too few disks to be decoded.
func (s *State) AddCurrentEntry(drawStamp func() revisioned.Revision) *State {
	if s.Head == nil || s.Version.ID.IsZero() || s.Head.FindEntry(s.Version.ID) != nil {
		return s
	}
	e := newHeadEditor(s, History{}, &Change{DrawStamp: drawStamp})
	e.Version.Stamp = e.drawStamp()
	e.Head.setEntry(newEntry(e.Value))
	e.Head.IsCurrentInRow = true
	next := *s
	next.Version, next.Head = e.Version, e.Head
	return &next
}
