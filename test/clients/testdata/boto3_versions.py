"""Uses the versions of the bucket in the first argument, through the resources and paginators of boto3."""

import io
import sys

import boto3
from botocore.exceptions import ClientError

LARGE_BODY = bytes(range(256)) * (40 << 10)


def main() -> None:
    bucket = boto3.resource("s3").Bucket(sys.argv[1])
    client = bucket.meta.client
    bucket.put_object(Key="sample", Body=b"unversioned")
    bucket.Versioning().enable()
    assert bucket.Versioning().status == "Enabled"
    bucket.upload_fileobj(io.BytesIO(LARGE_BODY), "sample")
    large_version_id = bucket.Object("sample").version_id
    marker = bucket.Object("sample").delete()
    assert marker["DeleteMarker"]

    pages = client.get_paginator("list_object_versions").paginate(Bucket=bucket.name, PaginationConfig={"PageSize": 1}).build_full_result()
    assert [version["VersionId"] for version in pages["Versions"]] == [large_version_id, "null"], pages
    assert [(version["VersionId"], version["IsLatest"]) for version in pages["DeleteMarkers"]] == [(marker["VersionId"], True)], pages
    try:
        client.head_object(Bucket=bucket.name, Key="sample", VersionId=marker["VersionId"])
        raise AssertionError("HeadObject of a delete marker succeeded")
    except ClientError as error:
        assert error.response["ResponseMetadata"]["HTTPStatusCode"] == 405, error.response

    # The managed transfers name the version in every range and part.
    downloaded = io.BytesIO()
    bucket.download_fileobj("sample", downloaded, ExtraArgs={"VersionId": large_version_id})
    assert downloaded.getvalue() == LARGE_BODY
    bucket.copy({"Bucket": bucket.name, "Key": "sample", "VersionId": large_version_id}, "sample")
    assert bucket.Object("sample").get()["Body"].read() == LARGE_BODY
    assert bucket.Object("sample").Version("null").get()["Body"].read() == b"unversioned"

    bucket.object_versions.delete()
    bucket.delete()


main()
