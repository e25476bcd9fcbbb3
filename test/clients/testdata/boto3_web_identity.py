"""Uploads and downloads the file "large" slowly, with the credentials of the environment. Argument: BUCKET."""

import filecmp
import sys
import urllib.request

import boto3
from boto3.s3.transfer import TransferConfig
from botocore.config import Config

bucket = sys.argv[1]
client = boto3.client("s3")
config = TransferConfig(max_concurrency=1, multipart_chunksize=5 << 20, max_bandwidth=3 << 20)
client.upload_file("large", bucket, "scratch/boto3", Config=config)
client.download_file(bucket, "scratch/boto3", "boto3-copy")
assert filecmp.cmp("large", "boto3-copy", shallow=False)

for signature_version in "s3", "s3v4":
    signer = boto3.client("s3", config=Config(signature_version=signature_version))
    with urllib.request.urlopen(signer.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "scratch/boto3"})) as response:
        assert len(response.read(1000)) == 1000
