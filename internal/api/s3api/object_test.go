package s3api_test

import (
	"bufio"
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/s3api"
	"skerry/internal/object"
	"skerry/internal/object/codec"
)

const (
	trailerEncoding = "x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	pastDate        = "Sat, 01 Jan 1994 00:00:00 GMT"
)

func TestObjectRoundTrip(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		for _, size := range []int{0, 1, 4096, 20000, object.MaxInlineBytes, object.MaxInlineBytes + 1, 3<<20 + 7} {
			data := generateData(size)
			etag := fmt.Sprintf(`"%x"`, md5.Sum([]byte(data)))
			for _, header := range []string{"Expect: 100-continue", "Transfer-Encoding: chunked", "x-amz-content-sha256: UNSIGNED-PAYLOAD"} {
				assert.Equal(t, etag, f.putObject("key", data, header))
				f.sendRequest("GET /bucket/key?x-id=GetObject", "").expectStatus("200").expectBody(data)
				f.sendRequest("HEAD /bucket/key", "").expectHeaders("ETag: "+etag, fmt.Sprint("Content-Length: ", size))
				f.sendRequest("DELETE /bucket/key?versionId=null", "").expectStatus("204")
			}
		}
		f.sendRequest("GET /bucket/key", "").expectStatus("404 NoSuchKey")
		f.sendRequest("HEAD /bucket/key", "").expectStatus("404")
		f.sendRequest("DELETE /bucket/key", "").expectStatus("204")
		f.sendRequest("DELETE /bucket/key?versionId=7", "").expectStatus("400 InvalidArgument")
		for _, method := range []string{"GET", "PUT", "DELETE"} {
			f.sendRequest(method+" /absent/key", "").expectStatus("404 NoSuchBucket")
		}
	})
}

func TestWireFormatOfEmptyUpload(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		encoded, err := io.ReadAll(f.sendPartially(f.buildRequest("PUT /bucket/key", "", "Expect: 100-continue", "Connection: close"), 0))
		require.NoError(t, err)
		assert.Regexp(t, "^HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\n", string(encoded))
		assert.Contains(t, string(encoded), "\r\nETag: ")
		assert.Regexp(t, "X-Amz-Request-Id: [0-9a-f]{16}\r\n", string(encoded))
	})
}

func TestKeysAreStoredLiterally(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		keys := []string{"../up", "/lead", "a/../b", "a//b", "directory/", "p", "p/q", "s%20%2B%25%3F%01", strings.Repeat("x", 1024), "%C3%A9"}
		for _, key := range keys {
			f.putObject(key, key)
		}
		for _, key := range keys {
			f.sendRequest("GET /bucket/"+key, "").expectBody(key)
		}
		f.sendRequest("GET /bucket?encoding-type=url", "").expectTexts("Key", keys...)
		f.sendRequest("PUT /bucket/"+strings.Repeat("x", 1025), "").expectStatus("400 KeyTooLongError")
		f.sendRequest("GET /bucket/%3Cb%3E", "").expectTexts("Key", "<b>")
	})
}

func TestMetadata(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		headers := []string{"Content-Type: text/csv", "Cache-Control: no-cache", "Content-Language: en", "Content-Disposition: inline", "Expires: " + pastDate, "x-amz-meta-sample: NA12878"}
		f.putObject("key", "data", append(headers, "Content-Encoding: aws-chunked,gzip", "x-amz-tagging: a=1&b=2")...)
		f.sendRequest("GET /bucket/key", "").expectHeaders(headers...).expectHeaders("Content-Encoding: gzip", "x-amz-tagging-count: 2")
		f.sendRequest("GET /bucket/key?response-content-type=a/b", "").expectHeaders("Content-Type: a/b")
		f.sendRequest("GET /bucket/key?response-expires=a%0D%0Ab", "").expectStatus("400 InvalidArgument").expectHeaders("Content-Encoding: ")
		f.putObject("key", "<html>", "x-amz-meta-a: "+strings.Repeat("v", 2047))
		f.sendRequest("GET /bucket/key", "").expectHeaders("Content-Type: binary/octet-stream")
		f.sendRequest("PUT /bucket/key", "", "x-amz-meta-a: "+strings.Repeat("v", 2048)).expectStatus("400 MetadataTooLarge")
	})
}

func TestRanges(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		for _, size := range []int{10, 1 << 20} {
			data := generateData(size)
			etag := f.putObject("key", data)
			getRange := func(bounds string, headers ...string) *response {
				return f.sendRequest("GET /bucket/key", "", append(headers, "Range: bytes="+bounds)...)
			}
			for bounds, span := range map[string][2]int{
				"0-0": {0, 1}, "2-5": {2, 6}, "3-": {3, size}, "-4": {size - 4, size}, "-99999999": {0, size}, "1-99999999999999999999": {1, size},
			} {
				getRange(bounds).expectStatus("206").expectBody(data[span[0]:span[1]]).
					expectHeaders(fmt.Sprintf("Content-Range: bytes %d-%d/%d", span[0], span[1]-1, size))
			}
			for _, ignored := range []string{"5-2", "0-1,3-4", "-", "a-b"} {
				getRange(ignored).expectStatus("200").expectBody(data)
			}
			getRange(fmt.Sprint(size, "-")).expectStatus("416 InvalidRange").expectHeaders(fmt.Sprint("Content-Range: bytes */", size))
			getRange("-0").expectStatus("416 InvalidRange")
			getRange("1-", "If-Range: "+etag).expectStatus("206")
			getRange("1-", `If-Range: "other"`).expectStatus("200").expectBody(data)
		}
	})
}

func TestConditionalReads(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		etag := f.putObject("key", "data")
		modified := f.sendRequest("HEAD /bucket/key", "").header.Get("Last-Modified")
		getObject := func(headers ...string) *response { return f.sendRequest("GET /bucket/key", "", headers...) }
		getObject(`If-Match: "other", `+etag, "If-Unmodified-Since: "+pastDate).expectStatus("200")
		getObject(`If-Match: "other"`).expectStatus("412 PreconditionFailed")
		getObject("If-Unmodified-Since: " + pastDate).expectStatus("412 PreconditionFailed")
		getObject("If-Unmodified-Since: " + modified).expectStatus("200")
		getObject("If-None-Match: " + etag).expectStatus("304").expectHeaders("ETag: " + etag)
		getObject("If-Modified-Since: " + modified).expectStatus("304")
		getObject("If-Modified-Since: " + pastDate).expectStatus("200")
	})
}

func TestPreconditionErrorNamesItsCondition(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "first")
		f.sendRequest("PUT /bucket/key", "", "If-None-Match: *").expectTexts("Condition", "If-None-Match")
		f.sendRequest("GET /bucket/key", "", `If-Match: "other"`).expectTexts("Condition", "If-Match").
			expectTexts("Message", "At least one of the pre-conditions you specified did not hold")
		f.sendRequest("GET /bucket/key", "", `If-Match: "other"`, `If-None-Match: "other"`).expectTexts("Condition")
	})
}

func TestConditionalWrites(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.sendRequest("PUT /bucket/key", "", `If-Match: "other"`).expectStatus("404 NoSuchKey")
		f.putObject("source", "copied")
		etag := f.putObject("key", "first", "If-None-Match: *")
		for _, failing := range []string{"If-None-Match: *", "If-None-Match: " + etag, `If-Match: "other"`} {
			f.sendRequest("PUT /bucket/key", "second", failing).expectStatus("412 PreconditionFailed")
			f.sendRequest("PUT /bucket/key", "", failing, "x-amz-copy-source: bucket/source").expectStatus("412 PreconditionFailed")
			f.sendRequest("DELETE /bucket/key", "", failing).expectStatus("412 PreconditionFailed")
			upload := f.createUpload("key")
			upload.completeParts(upload.uploadPart(1, "part"), failing).expectStatus("412 PreconditionFailed")
		}
		f.sendRequest("GET /bucket/key", "").expectBody("first")
		f.putObject("key", "second", "If-Match: "+etag)
		etag = f.putObject("key", "third", "If-Match: *")
		f.sendRequest("DELETE /bucket/key", "", "If-Match: "+etag).expectStatus("204")

		var mutex sync.Mutex
		var writers sync.WaitGroup
		statusCounts := map[int]int{}
		for i := range 16 {
			writers.Go(func() {
				status := f.sendRequest("PUT /bucket/key", fmt.Sprint(i), "If-None-Match: *").status
				mutex.Lock()
				defer mutex.Unlock()
				statusCounts[status]++
			})
		}
		writers.Wait()
		assert.Equal(t, map[int]int{http.StatusOK: 1, http.StatusPreconditionFailed: 15}, statusCounts)
	})
}

func TestChecksums(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		const data = "123456789"
		for algorithm, value := range map[string]string{
			"crc32": "y/Q5Jg==", "crc32c": "4waSgw==", "crc64nvme": "rosUhgp5mIg=",
			"sha1": "98O8HYCOBHMq32eZZczDTKeuNEE=", "sha256": "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU=",
		} {
			name := "x-amz-checksum-" + algorithm
			header := name + ": " + value
			encodeChunks := func(data string) string { return "9\r\n" + data + "\r\n0\r\n" + name + ":" + value + "\r\n\r\n" }
			f.putObject("header", data, header, "Content-MD5: JfnnlDI7RTiF9RgfG2JNCw==")
			f.putObject("trailer", encodeChunks(data), trailerEncoding, "x-amz-trailer: "+name, "Transfer-Encoding: chunked")
			for _, key := range []string{"header", "trailer"} {
				f.sendRequest("GET /bucket/"+key, "", "x-amz-checksum-mode: ENABLED").expectBody(data).expectHeaders(header, "x-amz-checksum-type: FULL_OBJECT")
			}
			f.sendRequest("GET /bucket/header", "", "x-amz-checksum-mode: ENABLED", "Range: bytes=1-2").expectHeaders(name + ": ")
			f.sendRequest("GET /bucket/header?attributes", "", "x-amz-object-attributes: Checksum,ObjectParts,ObjectSize").
				expectTexts("Checksum"+strings.ToUpper(algorithm), value).expectTexts("ObjectSize", "9").expectTexts("ObjectParts")
			f.sendRequest("PUT /bucket/refused", "other", header).expectStatus("400 BadDigest")
			f.sendRequest("PUT /bucket/refused", data, name+": ???").expectStatus("400 BadDigest")
			f.sendRequest("PUT /bucket/refused", encodeChunks("987654321"), trailerEncoding, "x-amz-trailer: "+name).expectStatus("400 BadDigest")
		}
		f.sendRequest("HEAD /bucket/refused", "").expectStatus("404")
	})
}

func TestInvalidBodiesAreNotStored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		for _, size := range []int{10, object.MaxInlineBytes + 10} {
			data := generateData(size)
			chunks := fmt.Sprintf("%x\r\n%s\r\n", size, data)
			putBody := func(body string, headers ...string) *response {
				return f.sendRequest("PUT /bucket/key", body, headers...)
			}
			putBody(data, "x-amz-content-sha256: "+strings.Repeat("0", 64)).expectStatus("400 XAmzContentSHA256Mismatch")
			putBody("", "x-amz-content-sha256: "+strings.Repeat("0", 64)).expectStatus("400 XAmzContentSHA256Mismatch")
			putBody(data, "Content-MD5: JfnnlDI7RTiF9RgfG2JNCw==").expectStatus("400 BadDigest")
			putBody(data, "Content-MD5: AAAA").expectStatus("400 InvalidDigest")
			putBody(data, "x-amz-checksum-crc32: AAAAAA==", "x-amz-checksum-crc32c: AAAAAA==").expectStatus("400 InvalidRequest")
			putBody(chunks, trailerEncoding).expectStatus("400 IncompleteBody")
			putBody(chunks+"0\r\n\r\n", trailerEncoding, "x-amz-trailer: x-amz-checksum-crc32").expectStatus("400 MalformedTrailerError")
			for _, declaredSize := range []int{size - 1, size + 1} {
				putBody(chunks+"0\r\n\r\n", trailerEncoding, fmt.Sprint("x-amz-decoded-content-length: ", declaredSize)).expectStatus("400 IncompleteBody")
			}
			putBody(chunks, trailerEncoding, fmt.Sprint("x-amz-decoded-content-length: ", codec.MaxPutBytes+1)).expectStatus("400 EntityTooLarge")
		}
		f.sendRequest("HEAD /bucket/key", "").expectStatus("404")
	})
}

func TestCopyObject(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		copyTo := func(key string, headers ...string) *response {
			return f.sendRequest("PUT /bucket/"+key, "", append(headers, "x-amz-copy-source: /bucket/a+b%2B?versionId=null")...)
		}
		for _, size := range []int{0, 100, 1 << 20} {
			data := generateData(size)
			etag := f.putObject("a%20b%2B", data, "x-amz-meta-name: source", "x-amz-tagging: a=1")
			copyTo("copy", "x-amz-copy-source-if-match: "+etag).expectTexts("CopyObjectResult/ETag", etag)
			f.sendRequest("GET /bucket/copy", "").expectBody(data).expectHeaders("x-amz-meta-name: source", "x-amz-tagging-count: 1")
			copyTo("copy", "x-amz-copy-source-if-none-match: "+etag).expectStatus("412 PreconditionFailed")
			copyTo("a%20b%2B").expectStatus("400 InvalidRequest")
			copyTo("a%20b%2B", "x-amz-metadata-directive: REPLACE", "x-amz-tagging-directive: REPLACE", "x-amz-meta-name: replaced").expectStatus("200")
			f.sendRequest("GET /bucket/a%20b%2B", "").expectBody(data).expectHeaders("x-amz-meta-name: replaced", "x-amz-tagging-count: ")
		}
		copyTo("copy", "x-amz-metadata-directive: MERGE").expectStatus("400 InvalidArgument")
		f.sendRequest("PUT /bucket/copy", "", "x-amz-copy-source: bucket").expectStatus("400 InvalidArgument")
		f.sendRequest("PUT /bucket/copy", "", "x-amz-copy-source: bucket/absent").expectStatus("404 NoSuchKey")
	})
}

func TestDeleteObjects(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		for _, key := range []string{"a%26", "b", "c", "d"} {
			f.putObject(key, "data")
		}
		deleteObjects := func(content string, headers ...string) *response {
			return f.sendRequest("POST /bucket/?delete", "<Delete>"+content+"</Delete>", headers...)
		}
		deleteObjects(`<Object><Key>a&amp;</Key><VersionId>null</VersionId></Object><Object><Key>absent</Key></Object>
		<Object><Key>b</Key><VersionId>7</VersionId></Object><Object><Key>c</Key><ETag>other</ETag></Object>`).
			expectTexts("Deleted/Key", "a&", "absent").expectTexts("Error/Key", "b", "c").expectTexts("Code", "InvalidArgument", "PreconditionFailed")
		deleteObjects("<Quiet>true</Quiet><Object><Key>d</Key></Object>").expectStatus("200").expectTexts("Key")
		const entry = "<Object><Key>b</Key></Object>"
		deleteObjects("").expectStatus("400 MalformedXML")
		deleteObjects(strings.Repeat(entry, 1001)).expectStatus("400 MalformedXML")
		deleteObjects(entry, "Content-MD5: JfnnlDI7RTiF9RgfG2JNCw==").expectStatus("400 BadDigest")
		deleteObjects(entry, "x-amz-content-sha256: "+strings.Repeat("0", 64)).expectStatus("400 XAmzContentSHA256Mismatch")
		deleteObjects(entry+strings.Repeat(" ", 8<<20), "Transfer-Encoding: chunked").expectStatus("400 MaxMessageLengthExceeded")
		f.sendRequest("GET /bucket", "").expectTexts("Key", "b", "c")
	})
}

func TestLostQuorumIsNotReportedAsAbsence(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "data")
		for server := 1; server < 4; server++ {
			f.cluster.Crash(server)
		}
		f.sendRequest("GET /bucket/key", "").expectStatus("503 ServiceUnavailable")
	})
}

func TestLargeUploadWithAFailedConditionGetsItsAnswer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const size = 40 << 20 // more than the socket buffers hold
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "first")
		body := generateData(size)
		unread := f.sendPartially(f.buildRequest("PUT /bucket/key", body, "If-None-Match: *"), 0)
		f.readResponse(http.ReadResponse(bufio.NewReader(unread), nil)).expectStatus("412 PreconditionFailed")
		unsent := f.sendPartially(f.buildRequest("PUT /bucket/key", body, "If-None-Match: *", "Expect: 100-continue"), size)
		f.readResponse(http.ReadResponse(bufio.NewReader(unsent), nil)).expectStatus("412 PreconditionFailed")
		require.Zero(t, f.cluster.Nodes[0].Extents.Stats().WrittenBytes)
	})
}
