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
	if write.IsMultipart {
		return r.CompleteUpload(server, r.StartUpload(server, write), write.Interruption)
	}
	body, etag := r.createContent(write.Size, false)
	op := r.beginOperation(Put, server, write.Key)
	op.ETag, op.Condition = etag, write.Condition
	return r.sendCommit(op, request{method: http.MethodPut, key: write.Key, body: body}, write.Interruption)
}

func (r *Recorder) sendCommit(op *Operation, commit request, interruption Interruption) *Operation {
	commit.server, commit.endpoint = op.Server, r.client.CommitEndpoint
	commit.header, commit.Interruption = op.formatHeader(), interruption
	return r.endOperation(op, r.sendRequest(commit))
}

// Upload is the result of StartUpload.
type Upload struct {
	write        Write
	etag         string
	creationTime time.Duration
	completion   request
	failure      *response // of the creation or of a part
}

// StartUpload creates a multipart upload of new, unique content through server, and sends its parts.
// CompleteUpload reports a failure of these requests.
func (r *Recorder) StartUpload(server int, write Write) *Upload {
	body, etag := r.createContent(write.Size, true)
	completion, failure := r.uploadParts(server, write.Key, body)
	if failure != nil {
		failure.outcome = Failed
	}
	return &Upload{write: write, etag: etag, creationTime: time.Since(r.StartTime), completion: completion, failure: failure}
}

// CompleteUpload makes one attempt to complete upload through server. The attempts for one upload must
// not overlap. Check allows them one effect together, which needs format version 4.
func (r *Recorder) CompleteUpload(server int, upload *Upload, interruption Interruption) *Operation {
	op := r.beginOperation(Multipart, server, upload.write.Key) // The object must not be visible before its completion.
	op.ETag, op.Condition, op.UploadCreation = upload.etag, upload.write.Condition, upload.creationTime
	if upload.failure != nil {
		upload.failure.endTime = time.Now()
		return r.endOperation(op, *upload.failure)
	}
	if len(r.listBucketDeletions()) > 0 {
		upload.completion.permittedCodes = []string{"NoSuchUpload", "NoSuchBucket"}
	}
	return r.sendCommit(op, upload.completion, interruption)
}

// DeleteBucket deletes the bucket through server. It must be empty, and CreateBucket must precede other requests.
func (r *Recorder) DeleteBucket(server int) *Operation {
	op := r.beginOperation(DeleteBucket, server, "")
	return r.endOperation(op, r.sendRequest(request{server: server, method: http.MethodDelete}))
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
