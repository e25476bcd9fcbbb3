package s3api_test

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"
	"testing"

	"skerry/internal/api/s3api"
	"skerry/internal/object/codec"
)

type upload struct {
	*fixture
	id, target string
}

func (f *fixture) createUpload(key string, headers ...string) upload {
	id := f.sendRequest("POST /bucket/"+key+"?uploads", "", headers...).findText("UploadId")
	return upload{f, id, "/bucket/" + key + "?uploadId=" + id}
}

func (u upload) sendPart(number int, data string, headers ...string) *response {
	return u.sendRequest(fmt.Sprint("PUT ", u.target, "&partNumber=", number), data, headers...)
}

// uploadPart returns the part's element for completeParts.
func (u upload) uploadPart(number int, data string) string {
	return formatPart(number, strings.Trim(u.sendPart(number, data).expectStatus("200").header.Get("ETag"), `"`))
}

func formatPart(number int, etag string) string {
	return fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", number, etag)
}

func (u upload) completeParts(parts string, headers ...string) *response {
	return u.sendRequest("POST "+u.target, "<CompleteMultipartUpload>"+parts+"</CompleteMultipartUpload>", headers...)
}

func TestMultipartUpload(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		head, tail := generateData(codec.MinPartBytes), "tail"
		u := f.createUpload("key", "Content-Type: text/plain")
		first, second, third := u.uploadPart(1, head), u.uploadPart(2, tail), u.uploadPart(10000, "unused")
		u.sendPart(0, "").expectStatus("400 InvalidArgument")
		u.sendPart(10001, "").expectStatus("400 InvalidArgument")
		f.sendRequest("PUT /bucket/key?partNumber=1", "").expectStatus("400 InvalidArgument")
		f.sendRequest("GET "+u.target+"&part-number-marker=1&max-parts=1", "").
			expectTexts("Part/Size", "4").expectTexts("IsTruncated", "true").expectTexts("NextPartNumberMarker", "2")

		u.completeParts("").expectStatus("400 MalformedXML")
		u.completeParts(second + first).expectStatus("400 InvalidPartOrder")
		u.completeParts(second + third).expectStatus("400 EntityTooSmall")
		u.completeParts(formatPart(1, "other")).expectStatus("400 InvalidPart")
		u.completeParts(first+second, "x-amz-mp-object-size: 1").expectStatus("400 InvalidRequest")
		u.completeParts(first+second, `If-Match: "other"`).expectStatus("404 NoSuchKey")
		headDigest, tailDigest := md5.Sum([]byte(head)), md5.Sum([]byte(tail))
		for range 2 {
			u.completeParts(first+second).expectTexts("ETag", fmt.Sprintf(`"%x-2"`, md5.Sum(append(headDigest[:], tailDigest[:]...))))
		}

		f.sendRequest("GET /bucket/key", "").expectBody(head + tail).expectHeaders("Content-Type: text/plain")
		f.sendRequest("GET /bucket/key?partNumber=2", "").expectStatus("206").expectBody(tail).expectHeaders("x-amz-mp-parts-count: 2")
		f.sendRequest("GET /bucket/key?partNumber=3", "").expectStatus("400 InvalidPart")
		f.sendRequest("GET /bucket/key?attributes", "", "x-amz-object-attributes: ObjectParts", "x-amz-part-number-marker: 1").
			expectTexts("PartsCount", "2").expectTexts("Part/Size", "4")
		u.sendPart(3, "late").expectStatus("404 NoSuchUpload")
	})
}

func TestMultipartChecksumTypes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		head, tail := generateData(codec.MinPartBytes), "tail"
		computeCRC := func(data string) string {
			return string(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(data))))
		}
		encodeCRC := func(data string) string { return base64.StdEncoding.EncodeToString([]byte(computeCRC(data))) }
		for checksumType, expected := range map[string]string{
			"FULL_OBJECT": encodeCRC(head + tail),
			"COMPOSITE":   encodeCRC(computeCRC(head)+computeCRC(tail)) + "-2",
		} {
			typeHeader := "x-amz-checksum-type: " + checksumType
			u := f.createUpload("key", "x-amz-checksum-algorithm: CRC32", typeHeader)
			parts := u.uploadPart(1, head) + u.uploadPart(2, tail)
			u.completeParts(strings.ReplaceAll(parts, "</Part>", "<ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part>")).expectStatus("400 InvalidPart")
			u.completeParts(parts, "x-amz-checksum-crc32: AAAAAA==").expectStatus("400 BadDigest")
			u.completeParts(parts, "x-amz-checksum-crc32: "+expected, typeHeader).expectTexts("ChecksumCRC32", expected)
			f.sendRequest("HEAD /bucket/key", "", "x-amz-checksum-mode: ENABLED").expectHeaders("x-amz-checksum-crc32: "+expected, typeHeader)
		}
	})
}

func TestUploadPartCopy(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("source", "0123456789")
		u := f.createUpload("key")
		copyRange := func(bounds string) *response {
			return u.sendPart(1, "", "x-amz-copy-source: bucket/source", "x-amz-copy-source-range: bytes="+bounds)
		}
		copyRange("2-").expectStatus("400 InvalidArgument")
		copyRange("2-10").expectStatus("416 InvalidRange")
		u.completeParts(formatPart(1, copyRange("2-5").findText("CopyPartResult/ETag"))).expectStatus("200")
		f.sendRequest("GET /bucket/key", "").expectBody("2345")
	})
}

func TestListAndAbortUploads(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		first, second := f.createUpload("a%20b"), f.createUpload("c/d")
		f.sendRequest("GET /bucket?uploads&delimiter=/&encoding-type=url", "").expectTexts("Upload/Key", "a%20b").expectTexts("CommonPrefixes/Prefix", "c/")
		f.sendRequest("GET /bucket?uploads&max-uploads=1", "").expectTexts("NextKeyMarker", "a b").expectTexts("NextUploadIdMarker", first.id)
		f.sendRequest("GET /bucket?uploads&key-marker=a%20b&upload-id-marker="+first.id, "").expectTexts("UploadId", second.id)
		f.sendRequest("DELETE "+second.target, "").expectStatus("204")
		f.sendRequest("GET /bucket?uploads&prefix=c", "").expectStatus("200").expectTexts("UploadId")
		f.sendRequest("GET "+second.target, "").expectStatus("404 NoSuchUpload")
		f.sendRequest("DELETE /bucket/key?uploadId=unknown", "").expectStatus("404 NoSuchUpload")
	})
}

func TestListedPartNumbersSelectTheirParts(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		head, u := generateData(codec.MinPartBytes), f.createUpload("key")
		u.completeParts(u.uploadPart(2, head) + u.uploadPart(7, "tail")).expectStatus("200")
		f.sendRequest("GET /bucket/key?attributes", "", "x-amz-object-attributes: ObjectParts").expectTexts("Part/PartNumber", "1", "2")
		f.sendRequest("GET /bucket/key?partNumber=1", "").expectBody(head)
		f.sendRequest("GET /bucket/key?partNumber=2", "").expectBody("tail")
	})
}
