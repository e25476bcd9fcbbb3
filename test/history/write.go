package history

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// Write describes an upload.
type Write struct {
	Key string
	// Size is raised to MinSize.
	Size        int
	IsMultipart bool
	Condition
	// Interruption applies to the PUT, or to the completion of a multipart upload.
	Interruption
}

// CreateBucket creates the bucket, and retries until ctx ends.
func (r *Recorder) CreateBucket(ctx context.Context) error {
	return r.retryOnServers(ctx, 0, func(server int) error {
		return r.sendRequest(request{server: server, method: http.MethodPut}).err
	})
}

// Put uploads new, unique content through server.
func (r *Recorder) Put(server int, write Write) *Operation {
	body, etag := r.createContent(write.Size, write.IsMultipart)
	op := r.beginOperation(Put, server, write.Key)
	op.ETag, op.Condition = etag, write.Condition
	commit := request{server: server, method: http.MethodPut, key: write.Key, body: body}
	if write.IsMultipart {
		op.Kind = Multipart
		var failure *response
		if commit, failure = r.uploadParts(server, write.Key, body); failure != nil {
			failure.outcome = Failed
			return r.endOperation(op, *failure)
		}
		op.Call = time.Since(r.StartTime) // The object must not be visible before its completion.
	}
	commit.header, commit.Interruption = write.formatHeader(), write.Interruption
	commit.endpoint = r.client.CommitEndpoint
	return r.endOperation(op, r.sendRequest(commit))
}

// uploadParts returns the request that completes the upload, or the response that ended it.
func (r *Recorder) uploadParts(server int, key string, body []byte) (completion request, failure *response) {
	answer := r.sendRequest(request{server: server, method: http.MethodPost, key: key, query: url.Values{"uploads": {""}}})
	upload, ok := decodeResponse[struct {
		ID string `xml:"UploadId"`
	}](&answer)
	if !ok {
		return request{}, &answer
	}
	partList := []byte("<CompleteMultipartUpload>")
	for index, part := range slices.Collect(slices.Chunk(body, PartSize)) {
		query := url.Values{"uploadId": {upload.ID}, "partNumber": {strconv.Itoa(index + 1)}}
		answer = r.sendRequest(request{server: server, method: http.MethodPut, key: key, query: query, body: part})
		if answer.err != nil {
			return request{}, &answer
		}
		partList = fmt.Appendf(partList, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, answer.header.Get("ETag"))
	}
	partList = append(partList, "</CompleteMultipartUpload>"...)
	return request{server: server, method: http.MethodPost, key: key, query: url.Values{"uploadId": {upload.ID}}, body: partList}, nil
}

// Delete deletes key through server. A positive responseTimeout is that of an Interruption.
func (r *Recorder) Delete(server int, key string, responseTimeout time.Duration) *Operation {
	op := r.beginOperation(Delete, server, key)
	return r.endOperation(op, r.sendRequest(request{
		server: server, endpoint: r.client.CommitEndpoint, method: http.MethodDelete, key: key,
		Interruption: Interruption{ResponseTimeout: responseTimeout},
	}))
}

func (c Condition) formatHeader() http.Header {
	header := http.Header{}
	if c.IfMatch != "" {
		header.Set("If-Match", quoteETag(c.IfMatch))
	}
	if c.IfAbsent {
		header.Set("If-None-Match", "*")
	}
	return header
}
