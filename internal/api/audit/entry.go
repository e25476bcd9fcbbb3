// Package audit records who sent each request, and its result. docs/audit.md describes the format.
package audit

import (
	"net/http"
	"net/url"
	"slices"
	"time"
	"unicode/utf8"

	"skerry/internal/object/access"
)

const (
	// maxTextBytes holds any valid bucket and key, and bounds what a client can add to a line.
	maxTextBytes = 1100
	// maxUnverifiedKeyBytes holds a generated access key, but not a secret key.
	maxUnverifiedKeyBytes = 20
)

// Entry describes one request. Log.Record sets the first five fields.
type Entry struct {
	Time     time.Time     `json:"time"`
	Duration time.Duration `json:"duration_ns"`
	Server   string        `json:"server"`
	Client   string        `json:"client"`
	Proxy    string        `json:"proxy,omitempty"`

	RequestID string `json:"request_id,omitempty"`
	// AccessKey is only a claim unless IsAuthenticated.
	AccessKey       string `json:"access_key,omitempty"`
	IsAuthenticated bool   `json:"authenticated"`
	// KeyDescription identifies the owner of an authenticated key, also after its revocation.
	KeyDescription string `json:"key_description,omitempty"`
	IsPresigned    bool   `json:"presigned,omitempty"`
	// These describe the session of a temporary credential that the request has used or asked for.
	Role    string `json:"role,omitempty"`
	Session string `json:"session,omitempty"`
	Subject string `json:"subject,omitempty"`
	Issuer  string `json:"issuer,omitempty"`

	Operation string `json:"operation"`
	Bucket    string `json:"bucket,omitempty"`
	Key       string `json:"key,omitempty"`
	Prefix    string `json:"prefix,omitempty"`
	Source    string `json:"source,omitempty"`
	Range     string `json:"range,omitempty"`
	UploadID  string `json:"upload_id,omitempty"`
	Part      string `json:"part,omitempty"`
	// VersionID names the version that was read, written or removed, or the delete marker that was added.
	VersionID       string `json:"version_id,omitempty"`
	IsDeleteMarker  bool   `json:"delete_marker,omitempty"`
	SourceVersionID string `json:"source_version_id,omitempty"`
	// RemovedVersionIDs has the versions of Key that a DeleteObject request or a lifecycle rule has removed for good, or tried to.
	RemovedVersionIDs []string `json:"removed_version_ids,omitempty"`
	// These have the percent-encoded form of a Key, Prefix or Source that is not UTF-8.
	EncodedKey    string `json:"encoded_key,omitempty"`
	EncodedPrefix string `json:"encoded_prefix,omitempty"`
	EncodedSource string `json:"encoded_source,omitempty"`
	// Rule is the ID of the lifecycle rule that caused a deletion.
	Rule string `json:"rule,omitempty"`
	// Parameters is the body of an admin command, the query string of an admin query, the Status of PutBucketVersioning, or a requested object lock.
	Parameters string `json:"parameters,omitempty"`
	// BypassesGovernance means that the request has asked to bypass governance retention, and was permitted to for some key.
	BypassesGovernance bool `json:"bypass_governance,omitempty"`

	Status        int        `json:"status"`
	Error         string     `json:"error,omitempty"`
	BytesReceived int64      `json:"bytes_received,omitempty"`
	BytesSent     int64      `json:"bytes_sent,omitempty"`
	Deletions     []Deletion `json:"deletions,omitempty"`
	CreatedKey    string     `json:"created_access_key,omitempty"`

	isAdminAction, isMonitor bool
}

// Deletion is the result for one key of a DeleteObjects request.
type Deletion struct {
	Key string `json:"key"`
	// VersionID names the delete marker that was added.
	VersionID string `json:"version_id,omitempty"`
	// RemovedVersionID is the version that the request has named.
	RemovedVersionID string `json:"removed_version_id,omitempty"`
	IsDeleteMarker   bool   `json:"delete_marker,omitempty"`
	Error            string `json:"error,omitempty"`
}

// SetAuthenticatedKey records that the client has proved to hold key.
func (e *Entry) SetAuthenticatedKey(key *access.Key) {
	e.AccessKey = key.ID
	e.IsAuthenticated = true
	e.KeyDescription = key.Description
	e.isMonitor = key.Role == access.Monitor
}

// SetAuthenticatedCaller is SetAuthenticatedKey for a key that may be temporary.
func (e *Entry) SetAuthenticatedCaller(caller access.Caller) {
	if caller.Key != nil {
		e.SetAuthenticatedKey(caller.Key)
	}
	if session := caller.Session; session != nil {
		e.AccessKey, e.IsAuthenticated = session.AccessKeyID, true
		e.Role, e.Session, e.Subject, e.Issuer = session.Role.Name, session.Name, session.Subject, session.Issuer
	}
}

// RedactUnverifiedKey returns id, unless it is long enough to be a secret key that was typed in its place.
func RedactUnverifiedKey(id string) string {
	if len(id) > maxUnverifiedKeyBytes {
		return "[redacted]"
	}
	return id
}

// isFailedLogin excludes the requests whose key could not be looked up.
func (e *Entry) isFailedLogin() bool {
	return (e.AccessKey != "" || e.Role != "") && !e.IsAuthenticated && e.Status <= http.StatusForbidden
}

// isUnprivileged reports whether the request needed no access to any data. DeleteObjects reports denials with status 200.
func (e *Entry) isUnprivileged() bool {
	hasDeleted := slices.ContainsFunc(e.Deletions, func(deletion Deletion) bool { return deletion.Error == "" })
	return e.isMonitor || e.Status == http.StatusForbidden || e.Status == http.StatusOK && len(e.Deletions) > 0 && !hasDeleted
}

// limitClientText shortens the fields whose length the client controls.
func (e *Entry) limitClientText() {
	if !e.IsAuthenticated {
		e.AccessKey = RedactUnverifiedKey(e.AccessKey)
	}
	for _, field := range [...]*string{&e.Operation, &e.Bucket, &e.Key, &e.Prefix, &e.Source, &e.Range, &e.UploadID, &e.Part, &e.VersionID, &e.SourceVersionID} {
		*field = truncateText(*field)
	}
	for index, deletion := range e.Deletions {
		e.Deletions[index].Key = truncateText(deletion.Key)
		e.Deletions[index].RemovedVersionID = truncateText(deletion.RemovedVersionID)
	}
	if !e.isAdminAction {
		e.Parameters = truncateText(e.Parameters)
	}
}

// encodeInvalidNames preserves the bytes that JSON replaces by U+FFFD. The keys of Deletions come from XML, and so are UTF-8.
func (e *Entry) encodeInvalidNames() {
	encodeName := func(name string) string {
		if utf8.ValidString(name) {
			return ""
		}
		return url.PathEscape(name)
	}
	e.EncodedKey, e.EncodedPrefix, e.EncodedSource = encodeName(e.Key), encodeName(e.Prefix), encodeName(e.Source)
}

func truncateText(text string) string {
	if len(text) <= maxTextBytes {
		return text
	}
	return text[:maxTextBytes] + "[truncated]"
}
