package history

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"skerry/test/history/versions"
)

// Get downloads key through server and verifies its content.
func (r *Recorder) Get(server int, key string) *Operation {
	return r.readObject(Get, request{server: server, method: http.MethodGet, key: key}, 0, -1)
}

// GetRange downloads at most length bytes of key, from offset, and verifies them.
func (r *Recorder) GetRange(server int, key string, offset, length int) *Operation {
	header := http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)}}
	return r.readObject(GetRange, request{server: server, method: http.MethodGet, key: key, header: header}, offset, offset+length)
}

// Head reads the ETag of key and verifies its size.
func (r *Recorder) Head(server int, key string) *Operation {
	return r.readObject(Head, request{server: server, method: http.MethodHead, key: key}, 0, -1)
}

// readObject verifies the bytes from start to end, where -1 is the end of the object.
// The received part of a truncated download must be correct too.
func (r *Recorder) readObject(kind Kind, q request, start, end int) *Operation {
	op := r.beginOperation(kind, q.server, q.key)
	op.VersionID = q.query.Get("versionId")
	answer := r.sendRequest(q)
	if returnedID := answer.header.Get(versionIDHeader); answer.outcome == Succeeded && op.VersionID != "" && cmp.Or(returnedID, versions.NullID) != op.VersionID {
		r.reportViolation("versionID=%q was returned for %q: %v", returnedID, op.VersionID, op)
	}
	if answer.outcome != Succeeded || answer.status == http.StatusMethodNotAllowed {
		return r.endOperation(op, answer)
	}
	op.ETag = unquoteETag(answer.header.Get("ETag"))
	r.endOperation(op, answer)
	written := r.findContent(op.ETag)
	if end < 0 || end > written.size {
		end = written.size
	}
	switch {
	case written.id == 0:
		r.reportViolation("no write has the returned ETag: %v", op)
	case answer.contentLength != end-start:
		r.reportViolation("Content-Length=%d, expected %d: %v", answer.contentLength, end-start, op)
	case !bytes.Equal(answer.body, written.generatePrefix(start + len(answer.body))[start:]):
		r.reportViolation("wrong content in %d bytes from offset=%d: %v", len(answer.body), start, op)
	}
	return op
}

type listEntry struct {
	Key, ETag string
	Size      int
}

type listPage struct {
	Contents              []listEntry
	NextContinuationToken string
}

// List lists prefix through server, and records one read for each of keys,
// which must include every key that can exist under prefix.
func (r *Recorder) List(server int, prefix string, keys []string) error {
	callTime := time.Since(r.StartTime)
	entries, answer := r.listPages(server, prefix)
	if answer.err != nil {
		return answer.err
	}
	etags := map[string]string{}
	for index, entry := range entries {
		key, etag := strings.TrimPrefix(entry.Key, r.options.Prefix), unquoteETag(entry.ETag)
		isOrdered := index == 0 || entries[index-1].Key < entry.Key
		if !isOrdered || !slices.Contains(keys, key) || entry.Size != r.findContent(etag).size {
			r.reportViolation("server=%d listed a wrong or misordered entry=%+v for prefix=%q", server, entry, prefix)
		}
		etags[key] = etag
	}
	for _, key := range keys {
		r.endOperation(&Operation{Kind: List, Server: server, Key: key, ETag: etags[key], Call: callTime}, answer)
	}
	return nil
}

func (r *Recorder) listPages(server int, prefix string) (entries []listEntry, last response) {
	query := url.Values{"list-type": {"2"}, "prefix": {r.options.Prefix + prefix}}
	for {
		last = r.sendRequest(request{server: server, method: http.MethodGet, query: query})
		page, ok := decodeResponse[listPage](&last)
		entries = append(entries, page.Contents...)
		if !ok || page.NextContinuationToken == "" {
			return entries, last
		}
		query.Set("continuation-token", page.NextContinuationToken)
	}
}
