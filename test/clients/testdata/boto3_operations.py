"""Exercise boto3 with its default settings. Arguments: BUCKET ENDPOINT..."""

import io
import random
import sys
import unittest
import urllib.error
import urllib.request

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

BUCKET, *ENDPOINTS = sys.argv[1:]
writer = boto3.client("s3", endpoint_url=ENDPOINTS[0])
reader = boto3.client("s3", endpoint_url=ENDPOINTS[1])


def read_object(key, **arguments):
    return reader.get_object(Bucket=BUCKET, Key=key, **arguments)["Body"].read()


class Boto3Test(unittest.TestCase):
    def test_managed_transfers(self):
        for size in (0, 0, 1000, 17 << 20):
            data = random.Random(size).randbytes(size)
            writer.upload_fileobj(io.BytesIO(data), BUCKET, "transfer")
            writer.copy({"Bucket": BUCKET, "Key": "transfer"}, BUCKET, "copy")
            downloaded = io.BytesIO()
            reader.download_fileobj(BUCKET, "copy", downloaded)
            self.assertTrue(downloaded.getvalue() == data, f"size={size}")
        self.assertEqual(read_object("transfer", Range="bytes=-5"), data[-5:])

    def test_metadata_tags_and_acl(self):
        target = {"Bucket": BUCKET, "Key": "described"}
        metadata = {"sample-id": "NA12878", "empty": ""}
        writer.put_object(**target, Body=b"data", Metadata=metadata, ContentEncoding="gzip", Tagging="stage=raw")
        head = reader.head_object(**target)
        self.assertEqual((head["Metadata"], head["ContentEncoding"]), (metadata, "gzip"))
        self.assertEqual(reader.get_object_tagging(**target)["TagSet"], [{"Key": "stage", "Value": "raw"}])
        acl = reader.get_object_acl(**target)
        self.assertEqual(acl["Grants"][0]["Grantee"]["Type"], "CanonicalUser")
        writer.put_object_acl(**target, AccessControlPolicy={"Owner": acl["Owner"], "Grants": acl["Grants"]})

    def test_conditional_writes(self):
        etag = writer.put_object(Bucket=BUCKET, Key="lock", Body=b"first", IfNoneMatch="*")["ETag"]
        writer.put_object(Bucket=BUCKET, Key="lock", Body=b"second", IfMatch=etag)
        for condition in ({"IfNoneMatch": "*"}, {"IfMatch": etag}):
            with self.assertRaisesRegex(ClientError, "PreconditionFailed"):
                writer.put_object(Bucket=BUCKET, Key="lock", Body=bytes(4 << 20), **condition)
        self.assertEqual(read_object("lock"), b"second")

    def test_paginated_listings(self):
        keys = sorted("list/" + name for name in ("a b", "a+b", "a//b", "a/../b", "p", "p/q", "é", "%2F", "\x01"))
        for key in keys:
            writer.put_object(Bucket=BUCKET, Key=key, Body=key.encode())
            self.assertEqual(read_object(key), key.encode())
        fields = {"list_objects": "Contents", "list_objects_v2": "Contents", "list_object_versions": "Versions"}
        for operation, field in fields.items():
            pages = reader.get_paginator(operation).paginate(Bucket=BUCKET, Prefix="list/", MaxKeys=2)
            self.assertEqual([entry["Key"] for page in pages for entry in page[field]], keys)

    def test_presigned_urls(self):
        version4 = boto3.client("s3", endpoint_url=ENDPOINTS[0], config=Config(signature_version="s3v4"))
        for client in (writer, version4):
            target = {"Bucket": BUCKET, "Key": "presigned/a b+é"}
            url = client.generate_presigned_url("put_object", {**target, "ContentType": "text/plain"})
            upload = urllib.request.Request(url, url.encode(), {"Content-Type": "text/plain"}, method="PUT")
            urllib.request.urlopen(upload).close()
            disposition = 'attachment; filename="a b"'
            url = client.generate_presigned_url("get_object", {**target, "ResponseContentDisposition": disposition})
            with urllib.request.urlopen(url) as response:
                self.assertEqual((response.read(), response.headers["Content-Disposition"]), (upload.data, disposition))
            with self.assertRaisesRegex(urllib.error.HTTPError, "403"):
                urllib.request.urlopen(url.replace("presigned/", "other/"))
            url = client.generate_presigned_url("list_objects", {"Bucket": BUCKET, "Prefix": "presigned/"})
            if client is version4:
                with urllib.request.urlopen(url) as response:
                    self.assertIn(b"<Key>presigned/", response.read())
            with self.assertRaisesRegex(urllib.error.HTTPError, "403" if client is version4 else "400"):
                urllib.request.urlopen(url.replace("prefix=presigned", "prefix=other"))
            target["UploadId"] = client.create_multipart_upload(**target)["UploadId"]
            url = client.generate_presigned_url("upload_part", {**target, "PartNumber": 1})
            urllib.request.urlopen(urllib.request.Request(url, b"part", {"Content-Type": ""}, method="PUT")).close()
            self.assertEqual(reader.list_parts(**target)["Parts"][0]["Size"], 4)


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
