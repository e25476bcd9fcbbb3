package bench

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
)

// bulkDeleteSize is the maximum that S3 allows.
const bulkDeleteSize = 1000

type deleteResult struct {
	XMLName     xml.Name `xml:"DeleteResult"`
	DeletedKeys []string `xml:"Deleted>Key"`
	ErrorCodes  []string `xml:"Error>Code"`
}

// deleteObject deletes a key of this process, or an absent key if it has none.
func (s *objectSet) deleteObject(c *client) error {
	key := s.formatAbsentKey(c)
	sequences := s.ledger.beginDelete(c.random, 1)
	if len(sequences) > 0 {
		key = s.formatCreatedKey(sequences[0])
	}
	err := c.sendWithRetries(&request{method: http.MethodDelete, key: key}, func(response *http.Response, _ []byte) error {
		return checkStatus(response, http.StatusNoContent)
	})
	if err == nil {
		s.ledger.completeDelete(sequences)
	}
	return err
}

// deleteBatch deletes up to bulkDeleteSize keys of this process in one request.
func (s *objectSet) deleteBatch(c *client) error {
	sequences := s.ledger.beginDelete(c.random, bulkDeleteSize)
	if len(sequences) == 0 {
		return errExhausted
	}
	keys := make([]string, len(sequences))
	document := []byte("<Delete>")
	for index, sequence := range sequences {
		keys[index] = s.formatCreatedKey(sequence)
		document = appendStrings(document, "<Object><Key>", keys[index], "</Key></Object>")
	}
	document = append(document, "</Delete>"...)
	slices.Sort(keys)
	digest := md5.Sum(document)
	post := &request{
		method: http.MethodPost, query: "delete=", body: [][]byte{document},
		headerName: "Content-Md5", headerValue: base64.StdEncoding.EncodeToString(digest[:]),
	}
	return c.retry(func() error {
		result, err := fetchDocument[deleteResult](c, post)
		if err != nil {
			return err
		}
		if len(result.ErrorCodes) > 0 {
			return fmt.Errorf("bulk delete of a key failed with code=%q", result.ErrorCodes[0])
		}
		if slices.Sort(result.DeletedKeys); !slices.Equal(result.DeletedKeys, keys) {
			return newWrongAnswer("bulk delete reports %d keys that differ from the %d requested", len(result.DeletedKeys), len(keys))
		}
		s.ledger.completeDelete(sequences)
		return nil
	})
}
