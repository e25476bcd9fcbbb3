// Package history sends S3 requests, records what the clients observe, and
// checks that record for wrong content and for linearizability. It uses only
// the public S3 interface. Every write has unique content, so an ETag
// identifies the write that a read returned.
package history

import (
	"fmt"
	"time"

	"skerry/test/history/versions"
)

// Kind is the type of an S3 request.
type Kind string

// The kinds of recorded requests. A listing is recorded as one read per key.
const (
	Put       Kind = "put"
	Multipart Kind = "multipart"
	Delete    Kind = "delete"
	Get       Kind = "get"
	GetRange  Kind = "range"
	Head      Kind = "head"
	List      Kind = "list"
	// DeleteBucket is part of the history of every key.
	DeleteBucket Kind = "delete-bucket"

	GetVersion    Kind = "get-version"
	RemoveVersion Kind = "remove-version"
	CopyVersion   Kind = "copy-version"
	ListVersions  Kind = "list-versions"
)

// Outcome is what a client may conclude from a response or from its absence.
type Outcome string

const (
	Succeeded          Outcome = "succeeded"
	NotFound           Outcome = "not-found"
	PreconditionFailed Outcome = "precondition-failed"
	// Failed requests observed nothing and must never take effect.
	Failed Outcome = "failed"
	// Unknown writes may take effect once, or never.
	Unknown Outcome = "unknown"
)

// absent is the ETag of a key that does not exist.
const absent = ""

// Condition restricts a write. IfMatch must be an ETag from an earlier response.
type Condition struct {
	IfMatch  string
	IfAbsent bool
}

func (c Condition) isMetBy(etag string) bool {
	return (c.IfMatch == "" || c.IfMatch == etag) && (!c.IfAbsent || etag == absent)
}

// Operation is one request for one key, and its result. It is sent again only after a definite refusal.
type Operation struct {
	Kind   Kind
	Key    string
	Server int
	// ETag is the version that was written or read, or "" for an absent key.
	ETag string
	// VersionID comes from the request if that names one, and otherwise from the response.
	VersionID string
	// Entries is the result of ListVersions.
	Entries []versions.Entry
	// Size is the size of the whole object that has ETag.
	Size int
	Condition
	Outcome Outcome
	// Status is the HTTP status, or 0 if there was no response.
	Status int
	// Err is the cause of the outcomes Failed and Unknown, or of a truncated download.
	Err error
	// Call and Return are offsets from the creation of the Recorder.
	Call, Return time.Duration
	// Delivery is when the last byte reached the server's socket, or would have without a link outage.
	// It is 0 if the client cannot know that.
	Delivery time.Duration
	// Finality is when an Unknown write has applied or never will. It is 0 if no such time is known.
	Finality time.Duration
	// UploadCreation is a time by which the upload of a Multipart write had been created.
	UploadCreation time.Duration
}

// IsWrite reports whether op can change its key.
func (op *Operation) IsWrite() bool {
	return op.Kind == Put || op.Kind == Multipart || op.Kind == Delete || op.Kind == RemoveVersion || op.Kind == CopyVersion
}

// IsAnswered reports whether op received a complete and definite answer.
func (op *Operation) IsAnswered() bool {
	return op.Err == nil
}

func (op *Operation) String() string {
	text := fmt.Sprintf("[%.6f, %.6f] server=%d %s key=%q etag=%.8q",
		op.Call.Seconds(), op.Return.Seconds(), op.Server, op.Kind, op.Key, op.ETag)
	if op.Condition != (Condition{}) {
		text += fmt.Sprintf(" ifMatch=%.8q ifAbsent=%t", op.IfMatch, op.IfAbsent)
	}
	text += ": " + string(op.Outcome)
	if op.Err != nil {
		text += fmt.Sprintf(" (%v)", op.Err)
	}
	return text
}
