package event

import (
	"encoding/json"
	"net/url"
	"strings"
)

// Message is the JSON document that Amazon S3 sends.
type Message struct{ Records []Record }

// Record is one event in a Message.
type Record struct {
	EventVersion      string   `json:"eventVersion"`
	EventSource       string   `json:"eventSource"`
	Region            string   `json:"awsRegion"`
	EventTime         string   `json:"eventTime"`
	EventName         string   `json:"eventName"`
	UserIdentity      identity `json:"userIdentity"`
	RequestParameters struct {
		SourceIP string `json:"sourceIPAddress"`
	} `json:"requestParameters"`
	ResponseElements struct {
		RequestID string `json:"x-amz-request-id"`
		HostID    string `json:"x-amz-id-2"`
	} `json:"responseElements"`
	S3 struct {
		SchemaVersion string `json:"s3SchemaVersion"`
		RuleID        string `json:"configurationId"`
		Bucket        struct {
			Name  string   `json:"name"`
			Owner identity `json:"ownerIdentity"`
			ARN   string   `json:"arn"`
		} `json:"bucket"`
		Object struct {
			Key       string `json:"key"`
			Size      *int64 `json:"size,omitempty"`
			ETag      string `json:"eTag,omitempty"`
			VersionID string `json:"versionId,omitempty"`
			Sequencer string `json:"sequencer"`
		} `json:"object"`
	} `json:"s3"`
}

type identity struct {
	PrincipalID string `json:"principalId"`
}

// FormatMessage returns the Message of events.
func FormatMessage(region string, events []Event) ([]byte, error) {
	message := Message{Records: make([]Record, len(events))}
	for index := range events {
		e, r := &events[index], &message.Records[index]
		r.EventVersion, r.EventSource, r.Region = "2.1", "aws:s3", region
		r.EventTime, r.EventName = e.Time.UTC().Format("2006-01-02T15:04:05.000Z"), e.Type.String()
		r.UserIdentity.PrincipalID, r.RequestParameters.SourceIP, r.ResponseElements.RequestID = e.Principal, e.SourceIP, e.RequestID
		r.S3.SchemaVersion, r.S3.RuleID = "1.0", e.RuleID
		r.S3.Bucket.Name, r.S3.Bucket.Owner.PrincipalID, r.S3.Bucket.ARN = e.Bucket, "000000000000", "arn:aws:s3:::"+e.Bucket
		object := &r.S3.Object
		object.Key = strings.ReplaceAll(url.QueryEscape(e.Key), "%2F", "/")
		object.ETag, object.VersionID, object.Sequencer = e.ETag, e.VersionID, e.Sequencer.String()
		if e.Type.IsCreation() {
			object.Size = &e.Size
		}
	}
	return json.Marshal(message)
}
