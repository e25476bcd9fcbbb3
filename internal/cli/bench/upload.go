package bench

import (
	"encoding/xml"
	"errors"
	"net/http"
	"strconv"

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
		return nil
	}
	return err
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

// putMultipart uploads the parts of body one after another.
func (c *client) putMultipart(key string, body *content) error {
	upload, err := fetchDocumentWithRetries[initiateUploadResult](c, &request{method: http.MethodPost, key: key, query: "uploads="})
	if err != nil {
		return err
	}
	query := string(sigv4.AppendEscaped([]byte("uploadId="), upload.UploadID, false))
	var completion completeUploadRequest
	partSize := int64(c.options.PartSize)
	for offset := int64(0); offset == 0 || offset < body.size; offset += partSize {
		partNumber := len(completion.Parts) + 1
		etag, err := c.putRange(key, "partNumber="+strconv.Itoa(partNumber)+"&"+query, body, offset, min(body.size, offset+partSize))
		if err != nil {
			return err
		}
		completion.Parts = append(completion.Parts, uploadedPart{partNumber, etag})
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
