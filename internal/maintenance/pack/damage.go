package pack

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/worker"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
)

const (
	// maxNamedPackCount packs have more members than a status lists.
	maxNamedPackCount = 100
	// namingInterval is how soon a deleted object leaves that list.
	namingInterval = 10 * time.Second
)

// DamageReport names the objects in the packs that cannot be repaired, so that an operator can restore or delete them.
type DamageReport struct {
	packer *Packer
	// Wakeup belongs to the task that calls RunStep.
	Wakeup worker.Wakeup

	mutex sync.Mutex
	// members is indexed by the record name of a damaged pack. It is empty for one that has not been read.
	members map[string][]codec.PackMember
	readAt  time.Time
}

// NewDamageReport returns the DamageReport of the disk of p.
func NewDamageReport(p *Packer) *DamageReport {
	return &DamageReport{packer: p, Wakeup: worker.NewWakeup()}
}

// ReplacePacks replaces each pack in failures, which is indexed by record name, by its live members. It does no I/O,
// so a new pack stays until RunStep has read it.
func (r *DamageReport) ReplacePacks(failures map[string]error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	damaged := map[string][]codec.PackMember{}
	for _, name := range slices.Sorted(maps.Keys(failures)) {
		if recordname.GetKind(name) != recordname.KindPack || len(damaged) == maxNamedPackCount {
			continue
		}
		damaged[name] = r.members[name]
		parsed, _ := recordname.Parse(name)
		for _, member := range damaged[name] {
			failures[formatMemberName(member)] = fmt.Errorf("%v: %w", parsed, failures[name])
		}
		if len(damaged[name]) > 0 {
			delete(failures, name)
		}
	}
	if r.members = damaged; len(damaged) > 0 && time.Since(r.readAt) >= namingInterval {
		r.Wakeup.Send()
	}
}

func formatMemberName(member codec.PackMember) string {
	if member.VersionID == record.NullVersionID {
		return member.ObjectName
	}
	return recordname.FormatVersion(member.ObjectName, member.VersionID)
}

// RunStep reads the members of the packs that ReplacePacks has seen last.
func (r *DamageReport) RunStep(ctx context.Context) (time.Duration, error) {
	for _, name := range r.beginReading() {
		// A pack whose record is unreadable too is listed by its own name.
		if pack, err := r.packer.readPack(ctx, name); err == nil {
			r.setMembers(name, slices.DeleteFunc(slices.Clone(pack.Manifest), func(member codec.PackMember) bool { return !r.packer.seemsLive(pack, member) }))
		}
	}
	return maxPassInterval, nil
}

func (r *DamageReport) beginReading() (names []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.members) > 0 {
		r.readAt = time.Now()
	}
	return slices.Sorted(maps.Keys(r.members))
}

func (r *DamageReport) setMembers(name string, members []codec.PackMember) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.members[name] = members
}
