// Package event defines the events of objects, the bucket rules that select them and their message format, without I/O.
// Package outbox stores and delivers them, and docs/events.md describes them.
package event

import (
	"context"
	"fmt"
	"math"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
)

// Type says what has happened to an object. The values are part of the stored format.
type Type byte

// The types of events. The zero value denotes none.
const (
	Put Type = iota + 1
	Copy
	CompleteUpload
	Delete
	DeleteMarker
	Expire
	ExpireMarker
)

var typeNames = [...]string{
	Put: "ObjectCreated:Put", Copy: "ObjectCreated:Copy", CompleteUpload: "ObjectCreated:CompleteMultipartUpload",
	Delete: "ObjectRemoved:Delete", DeleteMarker: "ObjectRemoved:DeleteMarkerCreated",
	Expire: "LifecycleExpiration:Delete", ExpireMarker: "LifecycleExpiration:DeleteMarkerCreated",
}

// String returns the eventName of a message.
func (t Type) String() string { return typeNames[t] }

// IsCreation reports whether an event of type t describes an object with content.
func (t Type) IsCreation() bool { return t == Put || t == Copy || t == CompleteUpload }

// IsMarker reports whether an event of type t describes a new delete marker.
func (t Type) IsMarker() bool { return t == DeleteMarker || t == ExpireMarker }

// Event is one change of one key, as one rule has selected it.
type Event struct {
	Type            Type
	Time            time.Time
	Bucket, Key     string
	Size            int64
	ETag, VersionID string
	Sequencer       Sequencer
	RuleID, Target  string
	Requester
}

// Sequencer orders the events of one key.
type Sequencer struct {
	// Revision is that of the write's commit, and Rank orders the writes of one commit.
	Revision revisioned.Revision
	Rank     uint64
}

// String has a fixed length, so that text order is the order of the writes.
func (s Sequencer) String() string {
	return fmt.Sprintf("%016X%016X%016X", s.Revision.Token, s.Revision.Sequence, s.Rank)
}

// Requester identifies the request that has caused an event. Its fields may be empty.
type Requester struct{ Principal, SourceIP, RequestID string }

// Append appends the stored encoding of e to b.
func (e *Event) Append(b []byte) []byte {
	b = append(b, byte(e.Type))
	for _, number := range [...]uint64{uint64(e.Time.UnixMilli()), uint64(e.Size), e.Sequencer.Revision.Token, e.Sequencer.Revision.Sequence, e.Sequencer.Rank} {
		b = wire.AppendUvarint(b, number)
	}
	for _, text := range e.listTexts() {
		b = wire.AppendString(b, *text)
	}
	return b
}

func (e *Event) listTexts() [9]*string {
	return [...]*string{&e.Bucket, &e.Key, &e.ETag, &e.VersionID, &e.RuleID, &e.Target, &e.Principal, &e.SourceIP, &e.RequestID}
}

// Decode is the inverse of Event.Append.
func Decode(encoded []byte) (e Event, err error) {
	d := wire.NewDecoder(encoded)
	e.Type, e.Time, e.Size = Type(d.Int(int(ExpireMarker))), time.UnixMilli(int64(d.Uvarint())), int64(d.Int(math.MaxInt))
	e.Sequencer = Sequencer{Revision: revisioned.Revision{Token: d.Uvarint(), Sequence: d.Uvarint()}, Rank: d.Uvarint()}
	for _, text := range e.listTexts() {
		*text = d.Text()
	}
	return e, d.Err()
}

// Origin is the request or the task on whose behalf objects are written.
type Origin interface {
	// GetEventType returns the type for the objects that it creates, or Expire for lifecycle rules.
	GetEventType() Type
	GetRequester() Requester
}

// Task is the Origin of the writes that a server makes for a lifecycle rule or an administrator's command.
type Task struct {
	Type      Type
	Principal string
}

// GetEventType implements Origin.
func (t Task) GetEventType() Type { return t.Type }

// GetRequester implements Origin.
func (t Task) GetRequester() Requester { return Requester{Principal: t.Principal} }

type originKey struct{}

// WithOrigin returns a context whose writes of objects cause events. Those of any other context, such as a move's, cause none.
func WithOrigin(ctx context.Context, origin Origin) context.Context {
	return context.WithValue(ctx, originKey{}, origin)
}

// FindOrigin returns the value of WithOrigin, or nil.
func FindOrigin(ctx context.Context) Origin {
	origin, _ := ctx.Value(originKey{}).(Origin)
	return origin
}
