// Package fair shares a scarce resource among the owners of the work that needs it.
//
// All work has an Owner, a cost and a deadline, which is that of its context. A Queue orders waiting work so
// that owners get equal shares of the cost, and a Semaphore applies a Queue to a number of slots or bytes.
// See journal/fair-queue.md.
package fair

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"
)

// Owner identifies the access key or background task for which work is done. It has the same
// value on every server, and is part of the wire format. It affects only scheduling, never an answer.
type Owner uint32

// The owners that are not access keys. Their values are never reused.
const (
	// System owns all work that names no other owner.
	System Owner = iota
	// Anonymous owns the work for an S3 request before its authentication.
	Anonymous
	Repair
	CatchUp
	Sweep
	Purge
	Collection
	Expiry
	Move
	Compaction
	// Index owns the reads of a disk's index, whose callers are unknown.
	Index
	// TaskCount is above all of these.
	TaskCount

	accessKeyBit Owner = 1 << 31
	shortWorkBit Owner = 1 << 30
)

var taskNames = map[Owner]string{
	System: "system", Anonymous: "anonymous", Repair: "repair", CatchUp: "catch-up", Sweep: "sweep",
	Purge: "purge", Collection: "collection", Expiry: "expiry", Move: "move", Compaction: "compaction", Index: "index",
}

// HashAccessKey returns the owner of the requests of an access key. Two keys that collide have one share.
func HashAccessKey(accessKeyID string) Owner {
	return Owner(xxh3.HashString(accessKeyID)) | accessKeyBit
}

// IsAccessKey reports whether o is a result of HashAccessKey.
func (o Owner) IsAccessKey() bool { return o&accessKeyBit != 0 }

// ForShortWork returns a second owner, whose share keeps the short work of o from queuing behind its long work.
func (o Owner) ForShortWork() Owner { return o ^ shortWorkBit }

// String returns the name of a task, or else the number.
func (o Owner) String() string {
	if name, isTask := taskNames[o]; isTask {
		return name
	}
	return fmt.Sprintf("owner-%08x", uint32(o))
}

type ownerKey struct{}

// WithOwner returns a context whose work belongs to owner.
func WithOwner(ctx context.Context, owner Owner) context.Context {
	return context.WithValue(ctx, ownerKey{}, owner)
}

// GetOwner returns the owner of the work of ctx, which is System unless WithOwner has set one.
func GetOwner(ctx context.Context) Owner {
	owner, _ := ctx.Value(ownerKey{}).(Owner)
	return owner
}
