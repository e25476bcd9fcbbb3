package history

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"skerry/internal/api/sigv4"
	"skerry/test/history/versions"
)

const (
	versionIDHeader    = "X-Amz-Version-Id"
	deleteMarkerHeader = "X-Amz-Delete-Marker"
	maxPageSize        = 1000
	// A copy or a completion sends its headers after earlyHeaderDelay, before it has a version.
	earlyHeaderDelay = 25 * time.Second
)

// HasVersions reports whether SetVersioning has been called.
func (r *Recorder) HasVersions() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.modeChanges) > 0
}

// SetVersioning enables or suspends versioning on the bucket, and retries until ctx ends.
func (r *Recorder) SetVersioning(ctx context.Context, mode versions.Mode) error {
	status := map[versions.Mode]string{versions.Enabled: "Enabled", versions.Suspended: "Suspended"}[mode]
	body := fmt.Appendf(nil, "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", status)
	return r.retryOnServers(ctx, 0, func(server int) error {
		change := versions.ModeChange{Value: mode, Call: time.Since(r.StartTime)}
		answer := r.sendRequest(request{server: server, method: http.MethodPut, query: url.Values{"versioning": {""}}, body: body})
		change.Return, change.IsAcknowledged = answer.endTime.Sub(r.StartTime), answer.outcome == Succeeded
		if !change.IsAcknowledged {
			change.Return += ReorderingLimit
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if answer.outcome != Failed {
			r.modeChanges = append(r.modeChanges, change)
		}
		return answer.err
	})
}

// GetVersion downloads a version of key through server and verifies its content. A delete marker has no ETag.
func (r *Recorder) GetVersion(server int, key, versionID string) *Operation {
	return r.readObject(GetVersion, request{server: server, method: http.MethodGet, key: key, query: url.Values{"versionId": {versionID}}}, 0, -1)
}

// RemoveVersion deletes a version of key through server.
func (r *Recorder) RemoveVersion(server int, key, versionID string, interruption Interruption) *Operation {
	op := r.beginOperation(RemoveVersion, server, key)
	op.VersionID = versionID
	return r.sendCommit(op, request{method: http.MethodDelete, key: key, query: url.Values{"versionId": {versionID}}}, interruption)
}

// RemoveAllVersions lists the versions of key through server, and deletes each.
func (r *Recorder) RemoveAllVersions(server int, key string) error {
	listing := r.ListVersions(server, key, maxPageSize)
	for _, entry := range listing.Entries {
		if op := r.RemoveVersion(server, key, entry.ID, Interruption{}); !op.IsAnswered() {
			return op.Err
		}
	}
	return listing.Err
}

// CopyVersion makes a copy of source the current version of its key. Both then share their ETag and their extents.
func (r *Recorder) CopyVersion(server int, key string, source versions.Version, interruption Interruption) *Operation {
	op := r.beginOperation(CopyVersion, server, key)
	op.ETag = source.ETag
	path := r.options.Bucket + "/" + string(sigv4.AppendEscaped(nil, r.options.Prefix+key, true))
	answer := r.sendRequest(request{
		server: server, method: http.MethodPut, key: key, Interruption: interruption, header: http.Header{"X-Amz-Copy-Source": {path + "?versionId=" + source.ID}},
	})
	if answer.outcome == NotFound {
		answer.outcome = Failed
	}
	return r.endOperation(op, answer)
}

type versionPage struct {
	IsTruncated       bool
	NextKeyMarker     string
	NextVersionMarker string `xml:"NextVersionIdMarker"`
	// Elements keeps the order of versions and delete markers.
	Elements []struct {
		XMLName   xml.Name
		Key, ETag string
		VersionID string `xml:"VersionId"`
		IsLatest  bool
		Size      int
	} `xml:",any"`
}

// ListVersions lists all versions of key through server, in pages of pageSize.
func (r *Recorder) ListVersions(server int, key string, pageSize int) *Operation {
	op := r.beginOperation(ListVersions, server, key)
	query := url.Values{"versions": {""}, "prefix": {r.options.Prefix + key}, "max-keys": {strconv.Itoa(pageSize)}}
	for {
		answer := r.sendRequest(request{server: server, method: http.MethodGet, query: query})
		page, ok := decodeResponse[versionPage](&answer)
		if !ok {
			op.Entries = nil
			return r.endOperation(op, answer)
		}
		for _, element := range page.Elements {
			if element.Key != r.options.Prefix+key {
				continue
			}
			etag := unquoteETag(element.ETag)
			if (element.XMLName.Local == "DeleteMarker") != (etag == absent) || element.Size != r.findContent(etag).size {
				r.reportViolation("server=%d listed the wrong version=%+v", server, element)
			}
			op.Entries = append(op.Entries, versions.Entry{Version: versions.Version{ID: element.VersionID, ETag: etag}, IsLatest: element.IsLatest})
		}
		if !page.IsTruncated || page.NextKeyMarker != r.options.Prefix+key {
			return r.endOperation(op, answer)
		}
		query.Set("key-marker", page.NextKeyMarker)
		query.Set("version-id-marker", page.NextVersionMarker)
	}
}

// readVersionsBack ends with a listing, which the checker needs.
func (r *Recorder) readVersionsBack(server int, key string) error {
	listing := r.ListVersions(server, key, maxPageSize)
	for _, entry := range listing.Entries {
		if op := r.GetVersion(server, key, entry.ID); !op.IsAnswered() {
			return fmt.Errorf("read back: %v", op)
		}
	}
	return cmp.Or(listing.Err, r.ListVersions(server, key, maxPageSize).Err)
}

// drawVersion returns a version that one of the latest responses for key has named, or the null version.
func (c *client) drawVersion(key string) versions.Version {
	r := c.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	operations := r.operations[key]
	for index := len(operations) - c.chooseLogUniform(1, len(operations)+1); index >= 0 && index < len(operations); index-- {
		if op := operations[index]; op.VersionID != "" && op.Outcome == Succeeded && op.Kind != RemoveVersion {
			return versions.Version{ID: op.VersionID, ETag: op.ETag}
		}
	}
	return versions.Version{ID: versions.NullID}
}

func (c *client) accessVersion(key string) error {
	version, interruption := c.drawVersion(key), c.chooseInterruption()
	interruption.TruncatesBody = false
	switch percentile := c.random.IntN(100); {
	case percentile < 8:
		return c.recorder.ListVersions(c.server, key, c.chooseLogUniform(20, maxPageSize)).Err
	case percentile < 16 && version.ID != versions.NullID && version.ETag != absent:
		return c.recorder.CopyVersion(c.server, key, version, interruption).Err
	case percentile < 60:
		return c.recorder.RemoveVersion(c.server, key, version.ID, interruption).Err
	default:
		return c.recorder.GetVersion(c.server, key, version.ID).Err
	}
}

func (r *Recorder) checkVersions(key string) error {
	var converted []versions.Operation
	for _, op := range r.ListOperations(key) {
		if op.Outcome != Failed {
			converted = append(converted, op.convertToVersions())
		}
	}
	r.mutex.Lock()
	modeChanges := r.modeChanges
	r.mutex.Unlock()
	if err := versions.Check(converted, modeChanges); err != nil {
		return fmt.Errorf("key=%q: %w", key, err)
	}
	return nil
}

func (op *Operation) convertToVersions() versions.Operation {
	converted := versions.Operation{
		Kind: versions.Write, Version: versions.Version{ID: op.VersionID, ETag: op.ETag}, Entries: op.Entries, IfMatch: op.IfMatch, IfAbsent: op.IfAbsent,
		Call: op.Call, Return: op.Return, Deadline: op.Return + MaxWriteDelay, Finality: cmp.Or(op.Finality, versions.Never),
		Outcome: map[Outcome]versions.Outcome{
			Succeeded: versions.Succeeded, NotFound: versions.NotFound, PreconditionFailed: versions.PreconditionFailed, Unknown: versions.Unknown,
		}[op.Outcome],
	}
	if op.Delivery != 0 {
		converted.Deadline = min(converted.Deadline, op.Delivery+ReorderingLimit)
	}
	if (op.Kind == Multipart || op.Kind == CopyVersion) && op.Outcome == Succeeded && op.VersionID == "" && op.Return-op.Call >= earlyHeaderDelay {
		converted.Outcome, converted.Deadline = versions.Unknown, versions.Never
	}
	switch op.Kind {
	case Get, GetRange, Head:
		converted.Kind = versions.ReadCurrent
		if op.ETag != absent {
			converted.ID = cmp.Or(op.VersionID, versions.NullID)
		}
		converted.Outcome = versions.Succeeded
	case List:
		converted.Kind = versions.ReadETag
	case Multipart:
		converted.Upload = op.ETag
	case GetVersion:
		converted.Kind = versions.ReadVersion
	case RemoveVersion:
		converted.Kind = versions.Remove
	case ListVersions:
		converted.Kind = versions.List
	default:
	}
	return converted
}
