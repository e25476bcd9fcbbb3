package local

import (
	"context"

	"skerry/internal/base/wire"
)

// Traversal is the position of a task that visits a disk's names in order, one page at a time and
// pass after pass. It is paced, and resumes after a restart. It is not safe for concurrent use.
type Traversal struct {
	disk      *Disk
	stateName string
	nextName  string // empty between passes
}

// ResumeTraversal returns the Traversal that is stored under stateName, or one before its first page.
func (d *Disk) ResumeTraversal(stateName string) *Traversal {
	return &Traversal{disk: d, stateName: stateName, nextName: LoadState(d.Store, stateName, (*wire.Decoder).Text)}
}

// IsBetweenPasses reports whether the next page is the first.
func (t *Traversal) IsBetweenPasses() bool { return t.nextName == "" }

// GetNextName returns the start of the next page.
func (t *Traversal) GetNextName() string { return t.nextName }

// VisitPage calls visit for the next page. That returns the start of the following one, or "" after the
// last. An error repeats the page, so visit must skip an item that fails, and leave it to the next pass.
func (t *Traversal) VisitPage(ctx context.Context, visit func(startName string) (nextName string, err error)) error {
	step := t.disk.BeginStep(ctx)
	nextName, err := visit(t.nextName)
	step.Throttle()
	if err != nil || nextName == t.nextName {
		return err
	}
	t.nextName = nextName
	// The task may be what frees the space of a full disk, and an older position only repeats work.
	if err := t.disk.SaveState(t.stateName, wire.AppendString(nil, nextName)); err != nil {
		t.disk.Logger.Debug("the position of a traversal was not stored", "name", t.stateName, "cause", err)
	}
	return nil
}
