package bench

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/api/sigv4"
)

const (
	mockBucket    = "bucket"
	mockSecretKey = "secret"
)

// defect is a deliberate bug of mockServer.
type defect string

const (
	noDefect           defect = ""
	corruptsLastByte   defect = "corrupts the last byte"
	truncatesBody      defect = "truncates bodies"
	extendsBody        defect = "extends bodies"
	returnsOtherKey    defect = "returns another key"
	returnsPrevious    defect = "returns the previous version"
	returnsNotFound    defect = "returns a false 404"
	changesETag        defect = "changes ETags"
	ignoresRange       defect = "ignores Range"
	shiftsRange        defect = "shifts ranges"
	ignoresIfMatch     defect = "ignores If-Match"
	rejectsIfMatch     defect = "rejects a valid If-Match"
	appliesRejected    defect = "applies rejected writes"
	dropsWrites        defect = "drops acknowledged writes"
	dropsDeletes       defect = "drops acknowledged deletes"
	reversesParts      defect = "reverses parts"
	omitsFirstEntry    defect = "omits the first list entry"
	omitsCreatedKeys   defect = "omits new keys from lists"
	listsDeletedKeys   defect = "lists deleted keys"
	listsWrongSize     defect = "lists wrong sizes"
	reversesList       defect = "reverses lists"
	ignoresPrefix      defect = "ignores the list prefix"
	ignoresMaxKeys     defect = "ignores max-keys"
	omitsIsTruncated   defect = "omits IsTruncated"
	omitsDeletedResult defect = "omits keys from a bulk delete result"
)

// mockServer is a linearizable in-memory S3 bucket, unless it has a defect.
type mockServer struct {
	verifier sigv4.Verifier
	// isMeasuring enables defect, after the load and its checks.
	isMeasuring atomic.Bool
	defect      defect

	mutex    sync.Mutex
	objects  map[string][]byte
	previous map[string][]byte
	parts    map[string]map[int][]byte
}

func newMockServer(d defect) *mockServer {
	return &mockServer{defect: d, objects: map[string][]byte{}, previous: map[string][]byte{}, parts: map[string]map[int][]byte{}}
}

// Write receives the progress lines of Run.
func (m *mockServer) Write(line []byte) (int, error) {
	if bytes.HasPrefix(line, []byte("running ")) {
		m.isMeasuring.Store(true)
	}
	return len(line), nil
}

func (m *mockServer) hasDefect(d defect) bool {
	return m.defect == d && m.isMeasuring.Load()
}

func (m *mockServer) readAuthenticatedBody(r *http.Request) ([]byte, error) {
	authorization, err := m.verifier.Verify(r, "", func(string) (string, error) { return mockSecretKey, nil })
	if err != nil {
		return nil, err
	}
	payload, err := authorization.OpenPayload(r.Body, nil)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(payload)
}

func (m *mockServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := m.readAuthenticatedBody(r)
	if err != nil {
		http.Error(w, "<Error><Code>SignatureDoesNotMatch</Code></Error>", http.StatusForbidden)
		return
	}
	key := strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, "/"+mockBucket), "/")
	query := r.URL.Query()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case query.Has("list-type"):
		maxKeys, _ := strconv.Atoi(query.Get("max-keys"))
		writeXML(w, m.listObjects(query.Get("prefix"), query.Get("start-after"), query.Has("delimiter"), maxKeys))
	case query.Has("delete"):
		writeXML(w, m.deleteObjects(body))
	case key == "": // CreateBucket
	case query.Has("uploads"):
		m.parts[key] = map[int][]byte{}
		writeXML(w, initiateUploadResult{UploadID: "needs+escaping/="})
	case query.Has("partNumber"):
		partNumber, _ := strconv.Atoi(query.Get("partNumber"))
		if m.hasDefect(reversesParts) {
			partNumber = -partNumber
		}
		m.parts[key][partNumber] = body
	case query.Has("uploadId"):
		var joined []byte
		for _, partNumber := range sortKeys(m.parts[key]) {
			joined = append(joined, m.parts[key][partNumber]...)
		}
		m.storeObject(key, joined)
		writeXML(w, completeUploadResult{})
	case r.Header.Get("X-Amz-Copy-Source") != "":
		m.storeObject(key, m.objects[strings.TrimPrefix(r.Header.Get("X-Amz-Copy-Source"), "/"+mockBucket+"/")])
		writeXML(w, copyResult{})
	case r.Method == http.MethodPut:
		m.putObject(w, key, r.Header.Get("If-Match"), body)
	case r.Method == http.MethodDelete:
		m.deleteObject(key)
		w.WriteHeader(http.StatusNoContent)
	default:
		m.getObject(w, r, key)
	}
}

func writeXML[T any](w io.Writer, document T) {
	_ = xml.NewEncoder(w).Encode(document) // The client reports a broken document.
}

func computeETag(body []byte) string {
	return fmt.Sprintf(`"%x"`, md5.Sum(body))
}

func (m *mockServer) storeObject(key string, body []byte) {
	if m.hasDefect(dropsWrites) {
		return
	}
	m.previous[key], m.objects[key] = m.objects[key], body
}

func (m *mockServer) putObject(w http.ResponseWriter, key, ifMatch string, body []byte) {
	isMatch := ifMatch == computeETag(m.objects[key]) && !m.hasDefect(rejectsIfMatch)
	if ifMatch != "" && !isMatch && !m.hasDefect(ignoresIfMatch) {
		w.WriteHeader(http.StatusPreconditionFailed)
		if !m.hasDefect(appliesRejected) {
			return
		}
	}
	m.storeObject(key, body)
	w.Header().Set("ETag", computeETag(body))
}

func (m *mockServer) deleteObject(key string) {
	if !m.hasDefect(dropsDeletes) {
		delete(m.objects, key)
	}
}

func (m *mockServer) deleteObjects(body []byte) deleteResult {
	var document struct {
		Keys []string `xml:"Object>Key"`
	}
	if err := xml.Unmarshal(body, &document); err != nil {
		return deleteResult{ErrorCodes: []string{"MalformedXML"}}
	}
	for _, key := range document.Keys {
		m.deleteObject(key)
	}
	if m.hasDefect(omitsDeletedResult) {
		return deleteResult{DeletedKeys: document.Keys[1:]}
	}
	return deleteResult{DeletedKeys: document.Keys}
}

func (m *mockServer) getObject(w http.ResponseWriter, r *http.Request, key string) {
	body, exists := m.objects[key]
	if !exists || m.hasDefect(returnsNotFound) {
		http.NotFound(w, r)
		return
	}
	if m.hasDefect(returnsPrevious) && m.previous[key] != nil {
		body = m.previous[key]
	}
	w.Header().Set("ETag", computeETag(body))
	switch {
	case m.hasDefect(corruptsLastByte):
		body = slices.Concat(body[:len(body)-1], []byte{body[len(body)-1] ^ 1})
	case m.hasDefect(truncatesBody):
		body = body[:len(body)-1]
	case m.hasDefect(extendsBody):
		body = slices.Concat(body, []byte{0})
	case m.hasDefect(shiftsRange):
		body = slices.Concat(body[1:], body[:1])
	case m.hasDefect(returnsOtherKey):
		body = m.objects[sortKeys(m.objects)[0]]
	case m.hasDefect(changesETag):
		w.Header().Set("ETag", strconv.Quote(time.Now().String()))
	case m.hasDefect(ignoresRange):
		r.Header.Del("Range")
	}
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
}

func (m *mockServer) listObjects(prefix, startAfter string, hasDelimiter bool, maxKeys int) (page listResult) {
	keys := maps.Keys(m.objects)
	if m.hasDefect(listsDeletedKeys) {
		keys = maps.Keys(m.previous)
	}
	var names []string
	for key := range keys {
		isHidden := m.hasDefect(omitsCreatedKeys) && strings.Contains(key, ".")
		if isHidden || key <= startAfter || !strings.HasPrefix(key, prefix) && !m.hasDefect(ignoresPrefix) {
			continue
		}
		if hasDelimiter {
			key = key[:strings.LastIndex(key, "/")+1]
		}
		names = append(names, key)
	}
	slices.Sort(names)
	if names = slices.Compact(names); m.hasDefect(omitsFirstEntry) && len(names) > 0 {
		names = names[1:]
	}
	if len(names) > maxKeys && !m.hasDefect(ignoresMaxKeys) {
		names, page.IsTruncated = names[:maxKeys], !m.hasDefect(omitsIsTruncated)
	}
	if m.hasDefect(reversesList) {
		slices.Reverse(names)
	}
	if hasDelimiter {
		page.CommonPrefixes = names
		return page
	}
	for _, key := range names {
		body, exists := m.objects[key]
		if !exists { // A deleted key had the size of the loaded key from which its name derives.
			body = m.objects[key[:strings.Index(key, ".")]]
		}
		if m.hasDefect(listsWrongSize) {
			body = nil
		}
		page.Contents = append(page.Contents, listedObject{key, int64(len(body))})
	}
	return page
}
