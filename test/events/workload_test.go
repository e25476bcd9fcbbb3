package events

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/sigv4"
	"skerry/internal/base/clock"
	"skerry/internal/object"
)

const (
	plainBucket, versionedBucket = "plain", "versioned"
	targetName                   = "pipeline"
	clientTimeout                = 5 * time.Second

	putEvent, copyEvent, completionEvent = "ObjectCreated:Put", "ObjectCreated:Copy", "ObjectCreated:CompleteMultipartUpload"
	deleteEvent, markerEvent             = "ObjectRemoved:Delete", "ObjectRemoved:DeleteMarkerCreated"
)

// client sends S3 requests.
type client struct {
	signer *sigv4.Signer
	// selectGateway returns the URL of a server and the way to it, for a random number.
	selectGateway func(number int) (endpoint string, transport http.RoundTripper)
}

type request struct {
	method, target string
	body           []byte
	header         map[string]string
	gateway        int
	timeout        time.Duration // 0 for clientTimeout
}

// response has status 0 if there was none.
type response struct {
	status int
	header http.Header
	body   []byte
}

func (c *client) sendRequest(r request) response {
	if r.timeout == 0 {
		r.timeout = clientTimeout
	}
	ctx, disconnect := context.WithCancel(context.Background())
	defer disconnect()
	defer time.AfterFunc(r.timeout, disconnect).Stop()
	endpoint, transport := c.selectGateway(r.gateway)
	sent, err := http.NewRequestWithContext(ctx, r.method, endpoint+r.target, bytes.NewReader(r.body))
	if err != nil {
		panic(err)
	}
	for name, value := range r.header {
		sent.Header.Set(name, value)
	}
	c.signer.Sign(sent, sigv4.HashPayload(r.body))
	received, err := transport.RoundTrip(sent)
	if err != nil {
		return response{}
	}
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	if err != nil || ctx.Err() != nil {
		return response{}
	}
	return response{status: received.StatusCode, header: received.Header, body: body}
}

func (c *client) requireSuccess(t *testing.T, method, target, body string) response {
	t.Helper()
	answer := c.sendRequest(request{method: method, target: target, body: []byte(body)})
	require.Equal(t, 2, answer.status/100, "%s %s: %s", method, target, answer.body)
	return answer
}

func formatRule(id, target, prefix, suffix string, events ...string) string {
	return fmt.Sprintf("<QueueConfiguration><Id>%s</Id><Queue>arn:aws:sqs:us-east-1:000000000000:%s</Queue><Event>%s</Event><Filter><S3Key>"+
		"<FilterRule><Name>prefix</Name><Value>%s</Value></FilterRule><FilterRule><Name>suffix</Name><Value>%s</Value></FilterRule>"+
		"</S3Key></Filter></QueueConfiguration>", id, target, strings.Join(events, "</Event><Event>"), prefix, suffix)
}

func formatRules(rules ...string) string {
	return "<NotificationConfiguration>" + strings.Join(rules, "") + "</NotificationConfiguration>"
}

// createBuckets makes every write in both buckets an event for targetName.
func (c *client) createBuckets(t *testing.T) {
	for _, bucket := range []string{plainBucket, versionedBucket} {
		c.requireSuccess(t, http.MethodPut, "/"+bucket, "")
		c.requireSuccess(t, http.MethodPut, "/"+bucket+"?notification",
			formatRules(formatRule("all", targetName, "", "", "s3:ObjectCreated:*", "s3:ObjectRemoved:*", "s3:LifecycleExpiration:*")))
	}
	c.requireSuccess(t, http.MethodPut, "/"+versionedBucket+"?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
}

// storedVersion is an object or a delete marker, which has no ETag.
type storedVersion struct {
	Key, ETag string
	VersionID string `xml:"VersionId"`
	IsLatest  bool
}

// listVersions returns the content of both buckets by path.
func (c *client) listVersions(t *testing.T) map[string][]storedVersion {
	byPath := map[string][]storedVersion{}
	for _, bucket := range []string{plainBucket, versionedBucket} {
		for query := ""; ; {
			var page struct {
				Version, DeleteMarker []storedVersion
				IsTruncated           bool
				NextKeyMarker         string
				NextVersionID         string `xml:"NextVersionIdMarker"`
			}
			require.NoError(t, xml.Unmarshal(c.requireSuccess(t, http.MethodGet, "/"+bucket+"?versions"+query, "").body, &page))
			for _, version := range slices.Concat(page.Version, page.DeleteMarker) {
				version.ETag = strings.Trim(version.ETag, `"`)
				byPath["/"+bucket+"/"+version.Key] = append(byPath["/"+bucket+"/"+version.Key], version)
			}
			if !page.IsTruncated {
				break
			}
			query = "&key-marker=" + url.QueryEscape(page.NextKeyMarker) + "&version-id-marker=" + page.NextVersionID
		}
	}
	return byPath
}

type outcome int

const (
	unknown outcome = iota
	acknowledged
	refused
)

// write is what a client knows about one attempt to change one key.
type write struct {
	eventName, path, etag string
	// hasDurableIntent marks the writes whose event must outlast any crash, even without an acknowledgment.
	hasDurableIntent bool

	outcome              outcome
	requestID, versionID string
	start, end           time.Time
}

// workload records the writes of concurrent clients.
type workload struct {
	*client
	seed        uint64
	clientCount int

	mutex  sync.Mutex
	writes []write
}

// startClients adds clients that sleep for a mean of thinkTime between two operations. stop waits for their requests.
func (w *workload) startClients(count int, thinkTime time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for range count {
		w.clientCount++
		id := w.clientCount
		clients.Go(func() {
			random := rand.New(rand.NewPCG(w.seed, uint64(id)))
			for number := 0; clock.Sleep(ctx, time.Duration(random.Int64N(int64(2*thinkTime)))); number++ {
				w.runOperation(random, fmt.Sprintf("%d-%d", id, number))
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func computeETag(body []byte) string {
	sum := md5.Sum(body)
	return hex.EncodeToString(sum[:])
}

// runOperation writes a body that contains id, so that an ETag identifies its write.
func (w *workload) runOperation(random *rand.Rand, id string) {
	const sharedKeyCount = 6
	bucket, deletion := plainBucket, deleteEvent
	if random.IntN(3) == 0 {
		bucket, deletion = versionedBucket, markerEvent
	}
	sharedPath, newPath := fmt.Sprintf("/%s/shared/%d", bucket, random.IntN(sharedKeyCount)), "/"+bucket+"/new/"+id
	path, body := []string{sharedPath, newPath}[random.IntN(2)], []byte(id)
	r := request{method: http.MethodPut, target: path, body: body, gateway: random.IntN(1 << 20)}
	if random.IntN(10) == 0 {
		r.timeout = time.Duration(1 + random.Int64N(int64(4*time.Millisecond))) // The client leaves during the write.
	}
	switch choice := random.IntN(100); {
	case choice < 50:
		w.sendWrite(r, write{eventName: putEvent, path: path, etag: computeETag(body)})
	case choice < 62:
		r.header = map[string]string{"If-None-Match": "*"}
		w.sendWrite(r, write{eventName: putEvent, path: path, etag: computeETag(body), hasDurableIntent: true})
	case choice < 64:
		r.body = append(make([]byte, object.MaxInlineBytes), id...)
		w.sendWrite(r, write{eventName: putEvent, path: path, etag: computeETag(r.body), hasDurableIntent: path == newPath})
	case choice < 68:
		w.uploadInParts(r, path)
	case choice < 74:
		if w.sendWrite(request{method: http.MethodPut, target: newPath, body: body}, write{eventName: putEvent, path: newPath, etag: computeETag(body)}) {
			r.target, r.body, r.header = sharedPath, nil, map[string]string{"X-Amz-Copy-Source": newPath}
			w.sendWrite(r, write{eventName: copyEvent, path: sharedPath, etag: computeETag(body)})
		}
	case choice < 94:
		r.method, r.target, r.body = http.MethodDelete, sharedPath, nil
		w.sendWrite(r, write{eventName: deletion, path: sharedPath})
	default:
		w.deleteObjects(r, random.Perm(sharedKeyCount)[:3])
	}
}

// uploadInParts repeats an unanswered completion, as clients do.
func (w *workload) uploadInParts(r request, path string) {
	var upload struct {
		ID string `xml:"UploadId"`
	}
	if xml.Unmarshal(w.sendRequest(request{method: http.MethodPost, target: path + "?uploads"}).body, &upload) != nil || upload.ID == "" {
		return
	}
	target := path + "?uploadId=" + upload.ID
	if w.sendRequest(request{method: http.MethodPut, target: target + "&partNumber=1", body: r.body}).status != http.StatusOK {
		return
	}
	partSum := md5.Sum(r.body)
	r.method, r.target = http.MethodPost, target
	r.body = fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", partSum)
	completion := write{eventName: completionEvent, path: path, etag: computeETag(partSum[:]) + "-1", hasDurableIntent: true}
	if !w.sendWrite(r, completion) && r.gateway%2 == 0 {
		r.gateway, r.timeout = r.gateway+1, 0
		w.sendWrite(r, completion)
	}
}

func (w *workload) deleteObjects(r request, numbers []int) {
	r.method, r.target, r.body = http.MethodPost, "/"+plainBucket+"?delete", []byte("<Delete>")
	for _, number := range numbers {
		r.body = fmt.Appendf(r.body, "<Object><Key>shared/%d</Key></Object>", number)
	}
	r.body = append(r.body, "</Delete>"...)
	start, answer := time.Now(), w.sendRequest(r)
	for _, number := range numbers {
		deletion := write{eventName: deleteEvent, path: fmt.Sprintf("/%s/shared/%d", plainBucket, number), start: start}
		if bytes.Contains(answer.body, fmt.Appendf(nil, "<Deleted><Key>shared/%d</Key>", number)) {
			deletion.outcome = acknowledged
		}
		w.recordWrite(deletion, answer)
	}
}

func (w *workload) sendWrite(r request, attempt write) (isAcknowledged bool) {
	attempt.start = time.Now()
	answer := w.sendRequest(r)
	switch {
	case answer.status/100 == 2 && !bytes.Contains(answer.body, []byte("<Error>")):
		attempt.outcome = acknowledged
	case answer.status == http.StatusPreconditionFailed:
		attempt.outcome = refused
	}
	w.recordWrite(attempt, answer)
	return attempt.outcome == acknowledged
}

func (w *workload) recordWrite(ended write, answer response) {
	ended.end, ended.requestID, ended.versionID = time.Now(), answer.header.Get("X-Amz-Request-Id"), answer.header.Get("X-Amz-Version-Id")
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writes = append(w.writes, ended)
}
