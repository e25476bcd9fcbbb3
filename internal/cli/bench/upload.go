package bench

import (
	"encoding/xml"
	"errors"
	"net/http"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"skerry/internal/api/sigv4"
)

type initiateUploadResult struct {
	XMLName  xml.Name `xml:"InitiateMultipartUploadResult"`
	UploadID string   `xml:"UploadId"`
}

type uploadedPart struct {
	PartNumber int
	ETag       string
}

type completeUploadRequest struct {
	XMLName xml.Name       `xml:"CompleteMultipartUpload"`
	Parts   []uploadedPart `xml:"Part"`
}

type completeUploadResult struct {
	XMLName xml.Name `xml:"CompleteMultipartUploadResult"`
}

type copyResult struct {
	XMLName xml.Name `xml:"CopyObjectResult"`
}

func (c *client) createBucket() error {
	err := c.sendWithRetries(&request{method: http.MethodPut}, func(response *http.Response, _ []byte) error {
		return checkStatus(response, http.StatusOK)
	})
	// A key that is restricted to an existing bucket may not create it.
	if statusErr, ok := errors.AsType[*statusError](err); ok && (statusErr.code == "BucketAlreadyOwnedByYou" || statusErr.code == "AccessDenied") {
		err = nil
	}
	if err != nil || !c.options.EnablesVersioning {
		return err
	}
	document := []byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	return c.sendWithRetries(&request{method: http.MethodPut, query: "versioning=", body: [][]byte{document}}, func(response *http.Response, _ []byte) error {
		return checkStatus(response, http.StatusOK)
	})
}

// putRange uploads the bytes of body in [offset, end) as an object or a part.
func (c *client) putRange(key, query string, body *content, offset, end int64) (etag string, err error) {
	put := &request{method: http.MethodPut, key: key, query: query, body: body.listSlices(offset, end)}
	err = c.sendWithRetries(put, func(response *http.Response, _ []byte) error {
		etag = response.Header.Get("Etag")
		return checkStatus(response, http.StatusOK)
	})
	c.outcome.byteCount += end - offset
	return etag, err
}

func (c *client) putObject(key string, body *content) error {
	_, err := c.putRange(key, "", body, 0, body.size)
	return err
}

// putParts uploads body with Options.PartConcurrency parts in flight.
func (c *client) putParts(key, query string, body *content) ([]uploadedPart, error) {
	partSize := int64(c.options.PartSize)
	parts := make([]uploadedPart, max(1, (body.size+partSize-1)/partSize))
	senders := make([]*client, min(max(1, c.options.PartConcurrency), len(parts)))
	var startedCount atomic.Int64
	var group errgroup.Group
	for senderIndex := range senders {
		sender := c.newClient(c.random.Uint64())
		senders[senderIndex] = sender
		group.Go(func() error {
			for number := int(startedCount.Add(1)); number <= len(parts); number = int(startedCount.Add(1)) {
				offset := int64(number-1) * partSize
				etag, err := sender.putRange(key, "partNumber="+strconv.Itoa(number)+"&"+query, body, offset, min(body.size, offset+partSize))
				if err != nil {
					startedCount.Store(int64(len(parts)))
					return err
				}
				parts[number-1] = uploadedPart{number, etag}
			}
			return nil
		})
	}
	err := group.Wait()
	for _, sender := range senders {
		c.outcome.byteCount += sender.outcome.byteCount
		c.outcome.isCaught = c.outcome.isCaught || sender.outcome.isCaught
		c.outcome.retriedErrors = append(c.outcome.retriedErrors, sender.outcome.retriedErrors...)
	}
	return parts, err
}

func (c *client) putMultipart(key string, body *content) error {
	upload, err := fetchDocumentWithRetries[initiateUploadResult](c, &request{method: http.MethodPost, key: key, query: "uploads="})
	if err != nil {
		return err
	}
	query := string(sigv4.AppendEscaped([]byte("uploadId="), upload.UploadID, false))
	var completion completeUploadRequest
	if completion.Parts, err = c.putParts(key, query, body); err != nil {
		return err
	}
	document, err := xml.Marshal(completion)
	if err != nil {
		return err
	}
	_, err = fetchDocumentWithRetries[completeUploadResult](c, &request{method: http.MethodPost, key: key, query: query, body: [][]byte{document}})
	return err
}

func (c *client) copyObject(key, sourceKey string) error {
	_, err := fetchDocumentWithRetries[copyResult](c, &request{
		method: http.MethodPut, key: key, headerName: "X-Amz-Copy-Source", headerValue: "/" + c.options.Bucket + "/" + sourceKey,
	})
	return err
}
