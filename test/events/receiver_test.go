package events

import (
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
)

// delivery is one received event. Its fields are read by the names that Amazon documents, without the product's types.
type delivery struct {
	Name     string `json:"eventName"`
	Response struct {
		RequestID string `json:"x-amz-request-id"`
	} `json:"responseElements"`
	S3 struct {
		RuleID string `json:"configurationId"`
		Bucket struct {
			Name string `json:"name"`
		} `json:"bucket"`
		Object struct {
			Key       string `json:"key"`
			Size      int    `json:"size"`
			ETag      string `json:"eTag"`
			VersionID string `json:"versionId"`
			Sequencer string `json:"sequencer"`
		} `json:"object"`
	} `json:"s3"`
	receivedAt time.Time
}

func (d *delivery) getPath() string { return "/" + d.S3.Bucket.Name + "/" + d.S3.Object.Key }

// receiver is a webhook.
type receiver struct {
	// status, unless it is 0, is the answer to every request.
	status atomic.Int32
	// maxBytes, unless it is 0, is the largest body that is accepted.
	maxBytes atomic.Int64

	mutex      sync.Mutex
	deliveries []delivery
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var message struct{ Records []delivery }
	if status := r.status.Load(); status != 0 {
		w.WriteHeader(int(status))
		return
	}
	if limit := r.maxBytes.Load(); limit != 0 && request.ContentLength > limit {
		w.WriteHeader(http.StatusRequestEntityTooLarge)
		return
	}
	if json.UnmarshalRead(request.Body, &message) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, received := range message.Records {
		received.S3.Object.Key, _ = url.QueryUnescape(received.S3.Object.Key)
		received.receivedAt = time.Now()
		r.deliveries = append(r.deliveries, received)
	}
}

func (r *receiver) listDeliveries() []delivery {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.deliveries)
}

// takeSummaries returns "NAME KEY" for each delivery since the previous call, sorted.
func (r *receiver) takeSummaries() (summaries []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, received := range r.deliveries {
		summaries = append(summaries, received.Name+" "+received.S3.Object.Key)
	}
	r.deliveries = nil
	slices.Sort(summaries)
	return summaries
}
