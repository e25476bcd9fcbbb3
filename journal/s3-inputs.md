# Inputs that are honoured or refused, and what real clients send

Status: current.

## Problem

The server refused a list of known headers and ignored the rest. An empty `If-Match`, `partNumber` on DELETE, `Content-Range` on PUT and an
undeclared checksum trailer all changed data against the request. A longer list would miss the next header that S3 adds.

## Decision

Each operation lists its inputs in `s3api/operations.go`, and anything else in S3's namespace is refused. Refusing every unknown header was
rejected, because proxies and browsers add their own. The cost is that a harmless header can break a client, so the table was run against
the AWS CLI with both transfer clients, boto3, the Go and C++ SDKs, s5cmd, rclone, mc, samtools and deltalake.

| Finding | Result |
|---|---|
| `mc mirror -a` sends `x-amz-tagging-directive: ACCESS` on GET, and takes the tags from the response. The table refused it. | Implemented. Ignoring it would have hidden that tags need it. |
| The source of the AWS Common Runtime repeats `x-amz-sdk-checksum-algorithm` on an abort. | Accepted everywhere |
| MinIO stores `Content-Encoding: aws-chunked`, so a migration can send it with unframed data. | Refused only if the body starts like a chunk, or the decoded length differs |
| Whole seconds in listings, as in S3, made a second `mc mirror` copy fresh objects again. | `metadata=true` listings keep milliseconds. `mc diff` still reports a copy made within its source's second. |
| A 2 KiB metadata value exceeds the limit once it is in RFC 2047 form. | The server decodes exactly its own encoding, so a client can copy the value. |

The headers of the Java and JavaScript SDKs are accepted from prior knowledge. Those SDKs were not run.

## XML

Limits on depth and element count applied after `encoding/xml` had built a token, and one tag with 1.6 million attributes took about 30 times
its size. The input of each token is now limited to 16 KiB.

## Long copies

A copy that sends nothing for 60 s is abandoned by botocore, again on every retry. After 25 s the server now sends 200 and whitespace. A copy
throttled to 110 s then succeeded through the AWS CLI with a read timeout of 35 s, and through s5cmd, both without retries.

The wrong guess was that samtools needs the status of a failed completion. Against a mock, samtools 1.16 exits 0 after 200 with an error, 412, 500,
a truncated body and a dropped connection alike. No response can help it. A late failure still omits the final chunk, for clients that check only the status.

## Measuring uploads

`skerry uploads` listed each bucket and each upload. With 5,000 buckets and 35,000 uploads on four servers of a busy host, that took 14.6 s.
One scan of each kind of record takes 0.6 s.

## Headers of other operations

Refusing every unused header broke s3fs-fuse and s3cmd, which send `x-amz-metadata-directive` with PutObject and CreateMultipartUpload. Accepting that one name would have left
the next client to find the next. Ignoring everything, as S3 does, would drop conditions and encryption. `s3api/ignored.go` now lists the headers that promise nothing where they are unused,
and those that promise nothing on a read. They are removed before the authorization, so an ignored `x-amz-tagging` needs no permission. Unknown headers are still refused.

The first version also ignored a copy source on any PUT without a copy form. A copy to an empty key would then have succeeded as CreateBucket, and a move could have deleted its source.

`mc watch` got a signature error, although its key was valid. STS requests are signed for another service, and forms not in the header. These three are now refused before the authentication.

## Inputs without an effect

As in S3, only these are ignored:

- `x-*` parameters other than `x-amz-*`, which count as headers, and headers that proxies or SDKs add to describe themselves;
- headers of other operations that describe an object, a copy or a response: metadata, tags, ACLs, the storage class, directives, the governance bypass, the checksum's algorithm, type and mode, and a copy source outside a PUT;
- on a GET or HEAD that does not use them, also ranges, checksums, object lock, `If-None-Match` and `If-Modified-Since`;
- on GetObject and HeadObject, an invalid date, a `Range` that is not one valid range, and `If-Range` without `Range`;
- `Pragma`, and beside `Pragma: no-cache` a `Cache-Control: no-cache` that is not signed;
- metadata or tags in a copy whose directive is not `REPLACE`;
- options of features that are always off: request payment, object ownership, restore status and annotations.
