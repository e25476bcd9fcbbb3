#!/usr/bin/env python3
"""Runs the steps of docs/backup.md and docs/migration.md. Needs Python 3.11 and boto3.

Keys are opaque strings, never paths. The exit code is 0 only if the step succeeded for every key.
"""

from __future__ import annotations

import argparse
import base64
import contextlib
import functools
import gzip
import hashlib
import heapq
import http.client
import io
import itertools
import json
import multiprocessing
import os
import re
import sqlite3
import sys
import tempfile
import threading
import time
import uuid
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from pathlib import Path
from typing import IO, TYPE_CHECKING, ParamSpec, Protocol, TypedDict, TypeVar, cast
from urllib.parse import parse_qsl, quote, unquote_plus, urlencode
from xml.etree import ElementTree

import boto3
import botocore.session
from botocore.auth import AUTH_TYPE_MAPS, S3SigV4QueryAuth
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from botocore.parsers import ResponseParserError
from botocore.utils import determine_content_length, parse_timestamp
from urllib3.exceptions import HTTPError

if TYPE_CHECKING:
    from ctypes import c_double

    from botocore.awsrequest import AWSRequest, AWSResponse
    from mypy_boto3_s3 import S3Client
    from mypy_boto3_s3.literals import BucketLocationConstraintType
    from mypy_boto3_s3.type_defs import GetObjectOutputTypeDef, HeadObjectOutputTypeDef

MIN_PART_BYTES = 16 << 20
MAX_PART_COUNT = 10_000
ATTEMPT_COUNT = 8
# Results are consumed in key order, so this many can wait behind the transfer of one large object.
MAX_PENDING_RESULTS = 50_000
# Between these limits, the interval between the checkpoints of a backup is a quarter of the run's age.
MIN_CHECKPOINT_SECONDS, MAX_CHECKPOINT_SECONDS = 0.5, 60
# A backup announces the new keys among this many entries of its plan in one checkpoint.
ANNOUNCEMENT_BATCH_SIZE = 10_000
# The store refuses a write that arrives this long after the last check of its run's lease.
SIGNATURE_SECONDS = 20
LEASE_CHECK_SECONDS = 5
# No write applies this long after that check: Skerry and MinIO wait 60 s for the rest of a body, and Skerry decides a write within 15 s.
FENCE_SECONDS = SIGNATURE_SECONDS + 60 + 15

BACKUP_PREFIX = ".skerry-backup/"
MANIFEST_KEY = BACKUP_PREFIX + "manifest.jsonl.gz"
# This object is written once, so it outlasts the expiry of old manifests.
FIRST_RUN_KEY = BACKUP_PREFIX + "first-run"
CHECKPOINT_PREFIX = BACKUP_PREFIX + "checkpoints/"
RENAMED_PREFIX = BACKUP_PREFIX + "objects/"
MIGRATION_MARKER_PREFIX = ".skerry-migration/"
LEASE_PREFIX = MIGRATION_MARKER_PREFIX + "run-"

METADATA_PREFIX = "x-amz-meta-"
STORED_HEADERS = {"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"}


class CopyError(Exception):
    """A failure that a retry does not resolve."""


class ConcurrentWriteError(CopyError):
    """The object was replaced between two requests."""


class LeaseRevokedError(Exception):
    """A later run has taken over the destination. This ends the run, so it is not among EXPECTED_ERRORS."""


EXPECTED_ERRORS = (CopyError, BotoCoreError, ClientError, HTTPError, OSError, EOFError)


# S3 access


class SerializedRequest(TypedDict):
    url: str
    headers: dict[str, str]


def extract_headers(params: dict[str, dict[str, str]], context: dict[str, dict[str, str]], **_: object) -> None:
    """Makes the parameter Metadata carry literal headers. boto3 would reformat Expires and refuse non-ASCII values."""
    context["literal_headers"] = params.pop("Metadata", {})


def insert_headers(params: SerializedRequest, context: dict[str, dict[str, str]], **_: object) -> None:
    params["headers"].update(context["literal_headers"])


def omit_expect_of_empty_body(request: AWSRequest, **_: object) -> None:
    """MinIO answers such a PUT without a status 100, after which older releases of botocore lose the headers of the connection's next response."""
    if not determine_content_length(request.data):
        del request.headers["Expect"]


def request_tags(params: SerializedRequest, **_: object) -> None:
    """Makes Skerry and MinIO return the tags with the version to which they belong."""
    params["headers"]["x-amz-tagging-directive"] = "ACCESS"


def extract_listing_option(params: dict[str, object], context: dict[str, object], **_: object) -> None:
    context["omits_metadata"] = params.pop("OmitsMetadata", False)


def request_listed_metadata(params: SerializedRequest, context: dict[str, object], **_: object) -> None:
    """Makes Skerry and MinIO list the metadata and tags, whose changes the ETag does not reveal."""
    if not context["omits_metadata"]:
        params["url"] += "&metadata=true"


def reject_malformed_listing(response_dict: dict[str, bytes] | None, parsed_response: dict[str, object], **_: object) -> None:
    """Raises ParseError for a page that is not well-formed, which newer releases of botocore would retry as a status 500."""
    if response_dict and "Error" in parsed_response and b"<UserMetadata>" in response_dict["body"]:
        ElementTree.fromstring(response_dict["body"])


def keep_listing_elements(http_response: AWSResponse, parsed: dict[str, list[dict[str, ElementTree.Element]]], **_: object) -> None:
    if "Contents" in parsed:
        elements = ElementTree.fromstring(http_response.content).findall("{*}Contents")
        for entry, element in zip(parsed["Contents"], elements, strict=True):
            entry["Element"] = element


def parse_timestamp_leniently(value: str) -> datetime | None:
    """Older releases of botocore fail a whole response whose Expires header is no date."""
    try:
        return parse_timestamp(value)
    except (ValueError, OverflowError, RuntimeError):
        return None


Parameters = ParamSpec("Parameters")
ReturnValue = TypeVar("ReturnValue")


def call_with_retries(function: Callable[Parameters, ReturnValue], *args: Parameters.args, **kwargs: Parameters.kwargs) -> ReturnValue:
    for attempt in range(1, ATTEMPT_COUNT):
        try:
            return function(*args, **kwargs)
        except EXPECTED_ERRORS as error:
            status = get_http_status(error) or 500
            has_expired = status == 403 and "has expired" in str(error)  # See ExpiringSigner.
            if type(error) is CopyError or (status < 500 and not has_failed_condition(error) and not has_expired):
                raise
            time.sleep(0.02 * 2**attempt)
    return function(*args, **kwargs)


def fetch_listing_page(list_page: Callable[..., ReturnValue], **arguments: object) -> ReturnValue:
    """Omits the metadata if it makes the page malformed: MinIO uses each metadata name, such as `gc%`, as an XML name."""
    try:
        return list_page(**arguments)
    except (ElementTree.ParseError, ResponseParserError):
        return list_page(**arguments, OmitsMetadata=True)


@functools.cache
def get_client(profile: str) -> S3Client:
    # Content-MD5 protects each upload. Not every store supports boto3's default checksums.
    os.environ["AWS_REQUEST_CHECKSUM_CALCULATION"] = os.environ["AWS_RESPONSE_CHECKSUM_VALIDATION"] = "when_required"
    # Each metadata entry is a header, and the default limit is 100.
    vars(http.client)["_MAXHEADERS"] = 4096
    session = botocore.session.Session(profile=profile)
    session.get_component("response_parser_factory").set_parser_defaults(timestamp_parser=parse_timestamp_leniently)
    # An explicit endpoint keeps AWS_ENDPOINT_URL from directing both profiles to one store.
    endpoint = session.get_scoped_config().get("endpoint_url")
    if not endpoint:
        raise CopyError(f"the AWS profile {profile!r} has no endpoint_url")
    config = Config(retries={"mode": "standard", "max_attempts": 5}, read_timeout=300)
    client: S3Client = boto3.Session(botocore_session=session).client("s3", endpoint_url=endpoint, config=config)
    for operation in "PutObject", "CreateMultipartUpload", "CompleteMultipartUpload", "DeleteObject":
        client.meta.events.register(f"provide-client-params.s3.{operation}", extract_headers)
        client.meta.events.register(f"before-call.s3.{operation}", insert_headers)
    client.meta.events.register("before-sign.s3.PutObject", omit_expect_of_empty_body)
    client.meta.events.register("before-call.s3.GetObject", request_tags)
    client.meta.events.register("provide-client-params.s3.ListObjectsV2", extract_listing_option)
    client.meta.events.register("before-call.s3.ListObjectsV2", request_listed_metadata)
    client.meta.events.register("response-received.s3.ListObjectsV2", reject_malformed_listing)
    client.meta.events.register("after-call.s3.ListObjectsV2", keep_listing_elements)
    page_methods: dict[str, Callable[..., object]] = {
        "list_objects_v2": functools.partial(fetch_listing_page, client.list_objects_v2),
        "list_object_versions": client.list_object_versions,
    }
    for name, method in page_methods.items():  # The paginators call these for each page.
        setattr(client, name, functools.partial(call_with_retries, method))
    return client


@dataclass(frozen=True)
class Bucket:
    profile: str
    name: str

    @property
    def client(self) -> S3Client:
        return get_client(self.profile)

    def __str__(self) -> str:
        return f"{self.profile}:{self.name}"


def get_http_status(error: Exception) -> int | None:
    return error.response["ResponseMetadata"]["HTTPStatusCode"] if isinstance(error, ClientError) else None


def has_failed_condition(error: Exception) -> bool:
    """An upload with If-Match gets NoSuchKey if the object has been deleted."""
    if not isinstance(error, ClientError):
        return False
    is_upload = error.operation_name in ("PutObject", "CompleteMultipartUpload")
    return get_http_status(error) == 412 or (is_upload and error.response["Error"]["Code"] == "NoSuchKey")


def create_bucket_if_absent(bucket: Bucket) -> None:
    try:
        bucket.client.head_bucket(Bucket=bucket.name)
    except ClientError as error:
        if get_http_status(error) != 404:
            raise
        region = bucket.client.meta.region_name
        if region in ("us-east-1", "aws-global"):
            bucket.client.create_bucket(Bucket=bucket.name)
        else:
            constraint = cast("BucketLocationConstraintType", region)
            bucket.client.create_bucket(Bucket=bucket.name, CreateBucketConfiguration={"LocationConstraint": constraint})


def hash_text(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:32]


# Listings


@dataclass(frozen=True)
class ListedObject:
    key: str
    size: int
    etag: str
    modified: datetime
    tags: dict[str, str]
    # Changes with the content, metadata or tags. It is empty if the listing has no metadata.
    fingerprint: str


def list_objects(bucket: Bucket, prefix: str = "", key_errors: list[str] | None = None) -> Iterator[ListedObject]:
    """Fails for a key that boto3 cannot address, unless key_errors collects the messages."""
    for page in bucket.client.get_paginator("list_objects_v2").paginate(Bucket=bucket.name, Prefix=prefix):
        for entry in page.get("Contents", []):
            element = cast("dict[str, ElementTree.Element]", entry)["Element"]
            # Earlier releases of Skerry accepted such keys. boto3 replaces their bytes, so the object would seem deleted.
            encoded_key = element.findtext("{*}Key", "")
            if "\ufffd" in entry["Key"] and unquote_plus(encoded_key, errors="surrogateescape") != entry["Key"]:
                message = f"the percent-encoded key {encoded_key!r} is not UTF-8; store its object under another key"
                if key_errors is None:
                    raise CopyError(message)
                key_errors.append(message)
                continue
            metadata = sorted((header.tag, header.text or "") for header in element.findall("{*}UserMetadata/*"))
            tags = sorted(parse_qsl(element.findtext("{*}UserTags", ""), keep_blank_values=True))
            state = json.dumps([entry["ETag"], entry["Size"], entry["LastModified"].timestamp(), metadata, tags])
            fingerprint = hash_text(state) if metadata else ""
            yield ListedObject(entry["Key"], entry["Size"], entry["ETag"], entry["LastModified"], dict(tags), fingerprint)


@dataclass(frozen=True)
class ListedVersion:
    key: str
    version_id: str | None  # None for a delete marker
    modified: datetime
    is_latest: bool


def list_versions(bucket: Bucket, prefix: str) -> Iterator[ListedVersion]:
    for page in bucket.client.get_paginator("list_object_versions").paginate(Bucket=bucket.name, Prefix=prefix):
        versions = [ListedVersion(entry["Key"], entry["VersionId"], entry["LastModified"], entry["IsLatest"]) for entry in page.get("Versions", [])]
        markers = [ListedVersion(entry["Key"], None, entry["LastModified"], entry["IsLatest"]) for entry in page.get("DeleteMarkers", [])]
        yield from heapq.merge(versions, markers, key=lambda version: version.key)


def list_current_versions(bucket: Bucket, prefix: str = "", at_time: datetime | None = None) -> Iterator[ListedVersion]:
    """Yields the version of each key that was current at at_time, by default now."""
    for _, versions in itertools.groupby(list_versions(bucket, prefix), key=lambda version: version.key):
        candidates = (version for version in versions if (version.modified <= at_time if at_time else version.is_latest))
        current = max(candidates, key=lambda version: (version.modified, version.is_latest), default=None)
        if current and current.version_id:
            yield current


class Keyed(Protocol):
    @property
    def key(self) -> str: ...


First = TypeVar("First", bound=Keyed)
Second = TypeVar("Second", bound=Keyed)
Third = TypeVar("Third", bound=Keyed)


def advance_past(key: str, head: First | None, entries: Iterator[First]) -> tuple[First | None, First | None]:
    """Returns the entry for key, if head is one, and the new head of entries."""
    if head is None or head.key != key:
        return None, head
    following = next(entries, None)
    # The order of code points equals that of UTF-8 bytes, in which S3 lists.
    if following is not None and following.key <= key:
        raise CopyError(f"a listing is not sorted: {following.key!r} follows {key!r}")
    return head, following


def join_by_key(first: Iterator[First], second: Iterator[Second], third: Iterator[Third]) -> Iterator[tuple[str, First | None, Second | None, Third | None]]:
    """Yields the full outer join of three sorted listings."""
    first_head, second_head, third_head = next(first, None), next(second, None), next(third, None)
    while keys := [head.key for head in (first_head, second_head, third_head) if head is not None]:
        key = min(keys)
        first_entry, first_head = advance_past(key, first_head, first)
        second_entry, second_head = advance_past(key, second_head, second)
        third_entry, third_head = advance_past(key, third_head, third)
        yield key, first_entry, second_entry, third_entry


# Transfers of one object


def decode_header(name: str, value: str) -> str:
    """Converts a value that http.client has decoded as Latin-1 to text that botocore sends as the same bytes."""
    encoded = value.encode("latin-1")
    try:
        return encoded.decode()
    except UnicodeDecodeError:
        if not name.startswith(METADATA_PREFIX):
            raise CopyError(f"the header {name} is not UTF-8: {encoded!r}") from None
        return f"=?ISO-8859-1?b?{base64.b64encode(encoded).decode()}?="


def decode_encoded_words(value: str) -> bytes:
    """Reverses the RFC 2047 encoding in which Skerry returns a metadata value that is not ASCII."""
    word = rb"=\?(?:UTF-8|ISO-8859-1)\?b\?((?:[A-Za-z0-9+/]{2}[A-Za-z0-9+/=]{2})*)\?=(?: (?==\?))?"
    return re.sub(word, lambda match: base64.b64decode(match[1] + b"=="), value.encode())


def compute_part_size(size: int) -> int:
    return max(MIN_PART_BYTES, -(-size // MAX_PART_COUNT))


class Download:
    """The headers, tags and body of one version of an object."""

    def __init__(self, bucket: Bucket, key: str, version_id: str | None) -> None:
        self.get_object = functools.partial(bucket.client.get_object, Bucket=bucket.name, Key=key)
        self.get_tagging = functools.partial(bucket.client.get_object_tagging, Bucket=bucket.name, Key=key)
        self.head_object = functools.partial(bucket.client.head_object, Bucket=bucket.name, Key=key)
        if version_id:
            for request in self.get_object, self.get_tagging, self.head_object:
                request.keywords["VersionId"] = version_id
        self.response = self.get_object()
        self.body = self.response["Body"]
        self.size = self.response["ContentLength"]
        self.headers = self.select_headers(self.response)

    @staticmethod
    def select_headers(response: GetObjectOutputTypeDef | HeadObjectOutputTypeDef) -> dict[str, str]:
        headers = dict(response["ResponseMetadata"]["HTTPHeaders"])
        if missing_count := headers.get("x-amz-missing-meta"):
            raise CopyError(f"the response omits {missing_count} metadata entries; use an endpoint without a proxy")
        # botocore removes an Expires header that is no date.
        if expires := response.get("ExpiresString"):
            headers["expires"] = str(expires)
        return {name: decode_header(name, value) for name, value in headers.items() if name in STORED_HEADERS or name.startswith(METADATA_PREFIX)}

    @functools.cached_property
    def tags(self) -> dict[str, str]:
        if encoded_tags := self.response["ResponseMetadata"]["HTTPHeaders"].get("x-amz-tagging"):
            return dict(parse_qsl(encoded_tags, keep_blank_values=True))
        try:
            tags = {tag["Key"]: tag["Value"] for tag in self.get_tagging()["TagSet"]}
            if not tags and not self.response.get("TagCount"):
                return tags
            current = self.head_object()
        except ClientError as error:
            if get_http_status(error) == 404:
                raise ConcurrentWriteError("the object was deleted while its tags were read") from error
            raise
        is_same_write = (current["ETag"], current["LastModified"]) == (self.response["ETag"], self.response["LastModified"])
        if not is_same_write or self.select_headers(current) != self.headers:
            raise ConcurrentWriteError("the object was replaced while its tags were read")
        return tags

    def get_fingerprint(self, listed: ListedObject | None) -> str:
        """Returns the fingerprint of listed if that describes this version, and otherwise the empty string."""
        actual = (self.response["ETag"], self.response["LastModified"], self.tags)
        return listed.fingerprint if listed and (listed.etag, listed.modified.replace(microsecond=0), listed.tags) == actual else ""

    def read_parts(self) -> Iterator[bytes]:
        part_size = compute_part_size(self.size)
        for offset in range(0, self.size, part_size):
            length = min(part_size, self.size - offset)
            try:
                part = self.read_exactly(length)
            except (BotoCoreError, HTTPError, OSError):
                self.body.close()
                # If-Match keeps the rest from being that of another version.
                self.body = self.get_object(Range=f"bytes={offset}-", IfMatch=self.response["ETag"])["Body"]
                part = self.read_exactly(length)
            yield part

    def read_exactly(self, length: int) -> bytes:
        part = self.body.read(length)
        while len(part) < length:
            if not (remainder := self.body.read(length - len(part))):
                raise ConnectionError(f"the download ended {length - len(part)} bytes before the end of a part")
            part += remainder
        return part


@contextlib.contextmanager
def open_object(bucket: Bucket, key: str, version_id: str | None = None) -> Iterator[Download | None]:
    """Yields None if the object does not exist."""
    try:
        download = Download(bucket, key, version_id)
    except ClientError as error:
        if error.response["Error"]["Code"] not in ("NoSuchKey", "NoSuchVersion"):
            raise
        download = None
    try:
        yield download
    finally:
        if download:
            download.body.close()


@dataclass(frozen=True)
class Upload:
    etag: str
    version_id: str  # empty if the response names none


def upload_object(
    bucket: Bucket, key: str, parts: Iterator[bytes], headers: dict[str, str], tags: dict[str, str], condition: dict[str, str] | None = None
) -> Upload:

    def compute_md5(part: bytes) -> str:
        return base64.b64encode(hashlib.md5(part, usedforsecurity=False).digest()).decode()

    def upload_part(number: int, part: bytes) -> str:
        return client.upload_part(Bucket=bucket.name, Key=key, UploadId=upload_id, PartNumber=number, Body=part, ContentMD5=compute_md5(part))["ETag"]

    client, condition = bucket.client, condition or {}
    if tags:
        headers = headers | {"x-amz-tagging": urlencode(tags, quote_via=quote)}
    first_part = next(parts, b"")
    if len(first_part) < MIN_PART_BYTES:
        response = client.put_object(Bucket=bucket.name, Key=key, Body=first_part, ContentMD5=compute_md5(first_part), Metadata=headers | condition)
        return Upload(response["ETag"], response.get("VersionId", ""))
    upload_id = client.create_multipart_upload(Bucket=bucket.name, Key=key, Metadata=headers)["UploadId"]
    try:
        etags = {number: upload_part(number, part) for number, part in enumerate(itertools.chain([first_part], parts), 1)}
        complete_upload: Callable[..., Mapping[str, object]] = client.complete_multipart_upload  # with the parameter of extract_headers
        completion = complete_upload(
            Bucket=bucket.name,
            Key=key,
            UploadId=upload_id,
            MultipartUpload={"Parts": [{"PartNumber": number, "ETag": etag} for number, etag in etags.items()]},
            Metadata=condition,
        )
        return Upload(str(completion["ETag"]), str(completion.get("VersionId", "")))
    except BaseException:
        with contextlib.suppress(*EXPECTED_ERRORS):
            client.abort_multipart_upload(Bucket=bucket.name, Key=key, UploadId=upload_id)
        raise


def normalize_header(name: str, value: str | None) -> bytes | None:
    """Removes the differences between stores: Skerry drops empty standard headers and the encoding aws-chunked."""
    if value is None:
        return None
    if name.startswith(METADATA_PREFIX):
        return decode_encoded_words(value)
    if name == "content-encoding":
        value = ",".join(encoding for encoding in map(str.strip, value.split(",")) if encoding.lower() not in ("", "aws-chunked"))
    return decode_encoded_words(value) or None


def find_metadata_difference(expected: Download, actual: Download) -> str | None:
    if expected.size != actual.size:
        return f"size={actual.size}, expected {expected.size}"
    for name in sorted(expected.headers.keys() | actual.headers.keys()):
        expected_value, actual_value = expected.headers.get(name), actual.headers.get(name)
        if normalize_header(name, expected_value) != normalize_header(name, actual_value):
            return f"{name}={actual_value!r}, expected {expected_value!r}"
    return None if expected.tags == actual.tags else f"tags={actual.tags}, expected {expected.tags}"


def compare_objects(expected: Download, actual: Download) -> bool:
    """Returns whether the metadata, tags and bytes are equal. It consumes both bodies."""
    if find_metadata_difference(expected, actual):
        return False
    return all(expected_part == actual_part for expected_part, actual_part in zip(expected.read_parts(), actual.read_parts(), strict=True))


def build_condition(etag: str | None) -> dict[str, str]:
    """Returns the header that restricts a write to the object with etag, or for None to an absent key."""
    return {"If-Match": etag} if etag else {"If-None-Match": "*"}


def fetch_condition(bucket: Bucket, key: str) -> dict[str, str]:
    try:
        return build_condition(bucket.client.head_object(Bucket=bucket.name, Key=key)["ETag"])
    except ClientError as error:
        if get_http_status(error) != 404:
            raise
        return build_condition(None)


def copy_and_read_back(original: Download, destination: Bucket, key: str, condition: dict[str, str]) -> None:
    expected_digests: list[bytes] = []

    def record_digest(part: bytes) -> bytes:
        expected_digests.append(hashlib.sha256(part).digest())
        return part

    upload_object(destination, key, map(record_digest, original.read_parts()), original.headers, original.tags, condition)
    with open_object(destination, key) as copy:
        if not copy:
            raise CopyError(f"{destination} lacks the object after its upload")
        if difference := find_metadata_difference(original, copy):
            raise CopyError(f"the copy has {difference}")
        if [hashlib.sha256(part).digest() for part in copy.read_parts()] != expected_digests:
            raise CopyError("the copy has other bytes than were uploaded")


def upload_text(bucket: Bucket, key: str, text: str) -> None:
    call_with_retries(lambda: upload_object(bucket, key, iter([text.encode()]), {}, {}))


def delete_object(bucket: Bucket, key: str) -> None:
    call_with_retries(bucket.client.delete_object, Bucket=bucket.name, Key=key)


def read_texts(bucket: Bucket, keys: Iterable[str]) -> dict[str, str]:
    texts: dict[str, str] = {}
    for key in keys:
        with open_object(bucket, key) as download:
            if download:
                texts[key] = b"".join(download.read_parts()).decode()
    return texts


# Leases
#
# No S3 condition keeps a delayed PUT from recreating a deleted key, and MinIO ignores the conditions of a DELETE. So each run that
# changes a live bucket has a lease there, and signs its writes with the store's time at which it last saw that lease.
# FENCE_SECONDS after another run has revoked the lease, none of those writes can apply, wherever the run or its requests are paused.
# Each write of an object also has a condition on the state that the run saw before it checked its lease. That needs no clock and no timeout.


@dataclass(frozen=True)
class LeaseRecord:
    step: str
    prefix: str
    is_revoked: bool = False  # The record stays for FENCE_SECONDS, in case its revoker is killed.


def is_overlapping(prefix: str, other_prefix: str) -> bool:
    return prefix.startswith(other_prefix) or other_prefix.startswith(prefix)


def is_lease(key: str) -> bool:
    return key.startswith(LEASE_PREFIX) and bool(re.fullmatch("[0-9a-f]{32}", key.removeprefix(LEASE_PREFIX)))


class ExpiringSigner(S3SigV4QueryAuth):
    """Signs in the query, the only form with a chosen lifetime. The base class would use the local clock, and move the body into the query."""

    def _modify_request_before_signing(self, request: AWSRequest) -> None:
        self._expires = SIGNATURE_SECONDS
        request.context["timestamp"] = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(request.context["lease_time"]))
        body, request.data = request.data, b""
        super()._modify_request_before_signing(request)  # type: ignore[misc]  # The stubs omit private methods.
        request.data = body


class LeasedBody(io.BytesIO):
    """Ends an upload whose lease is revoked. The store checks a signature's expiry only when the request starts."""

    def __init__(self, content: bytes, lease: Lease) -> None:
        super().__init__(content)
        self.lease = lease

    def read(self, size: int | None = -1) -> bytes:
        if block := super().read(size):
            self.lease.require_valid()
        return block


class Lease:
    """The right of one run to change the keys of bucket that start with record.prefix. Each worker process gets a copy."""

    def __init__(self, bucket: Bucket, record: LeaseRecord) -> None:
        self.bucket, self.record = bucket, record
        self.key = LEASE_PREFIX + uuid.uuid4().hex
        self.revoked_keys: list[str] = []
        # These are values of time.monotonic(). The workers share the last one.
        self.check_time = self.revocation_end_time = float("-inf")
        self.unknown_outcome_end_time: c_double = multiprocessing.get_context("spawn").RawValue("d", float("-inf"))
        self.store_time = 0.0  # at or before the last check
        self.modified_time: datetime | None = None

    def store_record(self, key: str, record: LeaseRecord) -> None:
        upload_text(self.bucket, key, json.dumps(vars(record)))

    def require_valid(self, max_age_seconds: float = LEASE_CHECK_SECONDS) -> None:
        if (start_time := time.monotonic()) - self.check_time >= max_age_seconds:
            with open_object(self.bucket, self.key) as stored:
                if stored:
                    # A delayed retry of the record's upload can undo a revocation, but changes Last-Modified.
                    self.modified_time = self.modified_time or stored.response["LastModified"]
                if not stored or stored.response["LastModified"] != self.modified_time or json.loads(stored.body.read()) != vars(self.record):
                    raise LeaseRevokedError(f"a later run has taken over {self.bucket}, so this `{self.record.step}` has stopped")
                date = parse_timestamp(stored.response["ResponseMetadata"]["HTTPHeaders"]["date"])
            # The store may have read the record as soon as the request was sent.
            self.store_time, self.check_time = date.timestamp() - (time.monotonic() - start_time), start_time

    def prepare_write(self, request: AWSRequest, **_: object) -> None:
        self.require_valid()
        request.context["lease_time"] = self.store_time

    def wrap_body(self, params: dict[str, object], **_: object) -> None:
        params["body"] = LeasedBody(cast("io.BytesIO", params["body"]).getvalue(), self)

    def record_outcome(self, response_dict: dict[str, int] | None, **_: object) -> None:
        if not response_dict or response_dict["status_code"] >= 500:
            self.unknown_outcome_end_time.value = time.monotonic() + FENCE_SECONDS
        elif response_dict["status_code"] == 403:  # The signature may have expired.
            self.check_time = float("-inf")

    def guard_writes(self) -> contextlib.ExitStack[bool | None]:
        """Makes this process's writes to self.bucket depend on the lease, until the result is closed. The parts of an upload change no object."""
        AUTH_TYPE_MAPS["s3v4-expiring"] = ExpiringSigner
        handlers: dict[str, Callable[..., None]] = {"before-call.s3.PutObject": self.wrap_body}
        for operation in "PutObject", "CompleteMultipartUpload", "DeleteObject":
            handlers[f"choose-signer.s3.{operation}"] = cast("Callable[..., None]", lambda **_: "s3v4-expiring")
            handlers[f"before-sign.s3.{operation}"] = self.prepare_write
            handlers[f"response-received.s3.{operation}"] = self.record_outcome
        registrations = contextlib.ExitStack()
        for event, handler in handlers.items():
            self.bucket.client.meta.events.register(event, handler)
            registrations.callback(self.bucket.client.meta.events.unregister, event, handler)
        return registrations

    def read_other_records(self) -> dict[str, LeaseRecord]:
        """Returns the records of the other runs that may change this run's keys."""
        keys = (listed.key for listed in list_objects(self.bucket, LEASE_PREFIX) if is_lease(listed.key) and listed.key != self.key)
        records = {key: LeaseRecord(**json.loads(text)) for key, text in read_texts(self.bucket, keys).items()}
        return {key: record for key, record in records.items() if is_overlapping(record.prefix, self.record.prefix)}

    def revoke_others(self, is_selected: Callable[[LeaseRecord], bool]) -> None:
        for key, record in self.read_other_records().items():
            if is_selected(record):
                print(f"Revoking the lease of an earlier `{record.step}` of prefix={record.prefix!r} that has not ended.", file=sys.stderr)
                self.store_record(key, replace(record, is_revoked=True))
                self.revoked_keys.append(key)
                self.revocation_end_time = time.monotonic() + FENCE_SECONDS

    def wait_for_pending_writes(self) -> None:
        """Returns when no write of a revoked run, and none of this run with an unknown outcome, can apply any more."""
        if (seconds := max(self.revocation_end_time, self.unknown_outcome_end_time.value) - time.monotonic()) > 0:
            print(f"Waiting {seconds:.0f} s until no earlier request can change {self.bucket}.", file=sys.stderr)
            time.sleep(seconds)
        while self.revoked_keys:
            delete_object(self.bucket, self.revoked_keys.pop())

    def release(self) -> None:
        """Keeps the record while a write may still apply, so that the next run waits for it."""
        if self.unknown_outcome_end_time.value < time.monotonic():
            delete_object(self.bucket, self.key)


@contextlib.contextmanager
def hold_lease(bucket: Bucket, step: str, prefix: str) -> Iterator[Lease]:
    """An unexpected exception, such as KeyboardInterrupt, may have interrupted a write, so it leaves the record."""
    lease = Lease(bucket, LeaseRecord(step, prefix))
    lease.store_record(lease.key, lease.record)
    try:
        call_with_retries(lease.require_valid)
        with lease.guard_writes():
            yield lease
    except (*EXPECTED_ERRORS, LeaseRevokedError):
        with contextlib.suppress(*EXPECTED_ERRORS):
            lease.release()
        raise
    lease.release()


# Parallel execution


@dataclass(frozen=True)
class Record:
    """One line of a backup's manifest, or of the file that `verify` writes for `switch`."""

    key: str
    source_fingerprint: str = ""
    destination_fingerprint: str = ""
    stored_key: str = ""  # empty if it equals key
    version_id: str = ""
    headers: dict[str, str] | None = None  # None if the stored version has the headers and tags
    tags: dict[str, str] = field(default_factory=dict)
    has_failed: bool = False  # The other fields are then those of an earlier run.


def read_records(file: IO[bytes]) -> Iterator[Record]:
    with gzip.open(file) as lines:
        for line in lines:
            yield Record(**json.loads(line))


def write_records(file: IO[bytes], records: Iterable[Record]) -> None:
    with gzip.open(file, "wt", compresslevel=1) as lines:
        for record in records:
            print(json.dumps({name: value for name, value in vars(record).items() if value}), file=lines)


@dataclass(frozen=True)
class Result:
    outcome: str
    record: Record | None = None
    error: str | None = None


@dataclass(frozen=True)
class Task:
    key: str
    execute: Callable[[], Result]
    failure_record: Record | None = None
    is_new_key: bool = False  # Neither the backup's manifest nor a checkpoint has key.


def run_task(task: Task) -> Result:
    try:
        return call_with_retries(task.execute)
    except LeaseRevokedError:
        raise
    except Exception as error:  # One object must not end the run.
        return Result("failed", task.failure_record, f"{task.key!r}: {error if isinstance(error, EXPECTED_ERRORS) else repr(error)}")


@dataclass
class Job:
    source: Bucket
    destination: Bucket
    prefix: str
    restore_time: datetime | None
    may_overwrite: bool
    worker_count: int
    inventory_paths: list[Path]
    lease: Lease | None = None
    outcome_counts: Counter[str] = field(default_factory=Counter)

    def stream_records(self, tasks: Iterable[Task | Result], on_completion: Callable[[Future[Result]], None] = lambda _: None) -> Iterator[Record]:
        """Runs tasks in worker processes, and yields their records in order. A Result stands for a task without requests.

        on_completion is called in another thread as soon as a Task has ended, in any order.
        """
        pending: deque[Future[Result] | Result] = deque()
        pool = ProcessPoolExecutor(self.worker_count, multiprocessing.get_context("spawn"), initialize_worker, (self.lease,))
        try:
            for task in tasks:
                pending.append(pool.submit(run_task, task) if isinstance(task, Task) else task)
                if isinstance(pending[-1], Future):
                    pending[-1].add_done_callback(on_completion)
                if len(pending) == MAX_PENDING_RESULTS:
                    yield from self.collect_result(pending.popleft())
            for result in pending:
                yield from self.collect_result(result)
        finally:
            pool.shutdown(cancel_futures=True)

    def collect_result(self, pending: Future[Result] | Result) -> Iterator[Record]:
        result = pending if isinstance(pending, Result) else pending.result()
        self.outcome_counts[result.outcome] += 1
        if result.error:
            print(result.error, file=sys.stderr)
        if result.record:
            yield result.record

    def run_tasks(self, tasks: Iterable[Task | Result]) -> None:
        deque(self.stream_records(tasks), maxlen=0)
        self.report_outcomes()

    def report_outcomes(self) -> None:
        print("Objects:", ", ".join(f"{count} {outcome}" for outcome, count in sorted(self.outcome_counts.items())) or "none")
        if failure_count := self.outcome_counts["failed"]:
            raise CopyError(f"the step is incomplete: failure_count={failure_count}")


def initialize_worker(lease: Lease | None) -> None:
    """Guards this worker's writes with lease, and ends it if the main process is killed."""

    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    if lease:
        lease.guard_writes()
    threading.Thread(target=exit_with_parent, daemon=True).start()


# Backup and restore


def get_stored_key(key: str) -> str:
    """Replaces a key that MinIO, which maps keys to paths, would refuse, merge with another, or store without versions."""
    is_portable = not key.startswith(BACKUP_PREFIX[:-1]) and not re.search(r"[\x00\\]|__XLDIR__|\[minio_cache:", key)
    if is_portable and all(name.strip() not in ("", ".", "..", "xl.meta") and len(name.encode()) <= 255 for name in key.split("/")):
        return key
    return f"{RENAMED_PREFIX}{hashlib.sha256(key.encode()).hexdigest()}"


def find_version_id(bucket: Bucket, key: str, at_time: datetime | None = None) -> str | None:
    return next((version.version_id for version in list_current_versions(bucket, key, at_time) if version.key == key), None)


def read_manifest(backup: Bucket, version_id: str | None = None) -> Iterator[Record]:
    with tempfile.TemporaryFile() as file:
        with open_object(backup, MANIFEST_KEY, version_id) as manifest:
            if manifest:
                file.writelines(manifest.read_parts())
            elif version_id:
                raise CopyError(f"{backup} no longer has version {version_id} of {MANIFEST_KEY}")
        file.seek(0)
        yield from read_records(file)


def is_stored(backup: Bucket, record: Record) -> bool:
    try:
        return backup.client.head_object(Bucket=backup.name, Key=record.stored_key or record.key).get("VersionId") == record.version_id
    except ClientError as error:
        if get_http_status(error) != 404:
            raise
        return False


def back_up_object(source: Bucket, backup: Bucket, key: str, listed: ListedObject | None, has_metadata: bool = True) -> Result:
    stored_key = get_stored_key(key)
    with open_object(source, key) as original:
        if not original:
            backup.client.delete_object(Bucket=backup.name, Key=stored_key)
            return Result("deleted")
        record = Record(key, original.get_fingerprint(listed), headers=original.headers, tags=original.tags)
        headers, tags = (original.headers, original.tags) if has_metadata else ({}, {})
        try:
            upload = upload_object(backup, stored_key, original.read_parts(), headers, tags)
        except ClientError as error:
            if not has_metadata or get_http_status(error) not in (400, 403, 501):
                raise
            # The store has narrower limits for metadata or tags than Skerry. The restore takes them from the manifest.
            original.body.close()
            return back_up_object(source, backup, key, listed, has_metadata=False)
    # Skerry sends the headers of a slow completion before its version exists.
    version_id = upload.version_id or backup.client.head_object(Bucket=backup.name, Key=stored_key, IfMatch=upload.etag).get("VersionId", "")
    if version_id in ("", "null"):
        raise CopyError(f"{backup} stored the object without a version")
    return Result("copied", replace(record, version_id=version_id, stored_key="" if stored_key == key else stored_key))


def back_up_unless_stored(source: Bucket, backup: Bucket, listed: ListedObject, record: Record) -> Result:
    return Result("unchanged", record) if is_stored(backup, record) else back_up_object(source, backup, listed.key, listed)


class Checkpoints:
    """The records of the objects that were announced or copied since the last manifest. No restore reads them.

    An outdated record is harmless: like one of the manifest, it is used only if it has the current fingerprint and the current version.
    """

    def __init__(self, backup: Bucket) -> None:
        self.backup = backup
        self.keys: list[str] = []
        self.unsaved_records: deque[Record] = deque()
        self.database = sqlite3.connect("")  # in a temporary file
        self.database.execute("CREATE TABLE records (key BLOB, fingerprint TEXT, fields TEXT, PRIMARY KEY (key, fingerprint))")
        for version in list_current_versions(backup, CHECKPOINT_PREFIX):
            self.keys.append(version.key)
            with open_object(backup, version.key) as checkpoint:
                records = read_records(io.BytesIO(b"".join(checkpoint.read_parts()) if checkpoint else b""))
                rows = ((record.key.encode(), record.source_fingerprint, json.dumps(vars(record))) for record in records)
                self.database.executemany("REPLACE INTO records VALUES (?, ?, ?)", rows)

    def find_record(self, listed: ListedObject) -> Record | None:
        row = self.database.execute("SELECT fields FROM records WHERE key = ? AND fingerprint = ?", (listed.key.encode(), listed.fingerprint)).fetchone()
        return Record(**json.loads(row[0])) if row else None

    def list_records(self) -> Iterator[Record]:
        """Yields one record, with only its key, for each key that an interrupted run may have copied."""
        return (Record(key.decode()) for (key,) in self.database.execute("SELECT DISTINCT key FROM records ORDER BY key"))

    def announce_keys(self, plan: Iterator[Task | Result]) -> Iterator[Task | Result]:
        """Yields plan, but stores each new key p/q before its task runs. Nothing else would lead to its copy after an interruption if MinIO omits it."""
        while batch := list(itertools.islice(plan, ANNOUNCEMENT_BATCH_SIZE)):
            if records := [Record(task.key) for task in batch if isinstance(task, Task) and task.is_new_key and "/" in task.key]:
                call_with_retries(self.upload_records, records)
            yield from batch

    def upload_records(self, records: list[Record]) -> None:
        content = io.BytesIO()
        write_records(content, records)
        key = f"{CHECKPOINT_PREFIX}{time.time_ns()}-{uuid.uuid4().hex}.jsonl.gz"
        self.keys.append(key)
        upload_object(self.backup, key, iter([content.getvalue()]), {}, {})

    def add_result(self, future: Future[Result]) -> None:
        if not future.cancelled() and not future.exception() and (result := future.result()).outcome == "copied" and result.record:
            self.unsaved_records.append(result.record)

    def save_records(self) -> None:
        """A failure only makes a later run copy these objects again."""
        if not (records := [self.unsaved_records.popleft() for _ in range(len(self.unsaved_records))]):
            return
        try:
            self.upload_records(records)
        except EXPECTED_ERRORS as error:
            print(f"{self.backup} did not store a checkpoint: {error}", file=sys.stderr)

    @contextlib.contextmanager
    def save_periodically(self) -> Iterator[None]:
        has_ended, start_time = threading.Event(), time.monotonic()

        def save_until_end() -> None:
            while not has_ended.wait(min(max((time.monotonic() - start_time) / 4, MIN_CHECKPOINT_SECONDS), MAX_CHECKPOINT_SECONDS)):
                self.save_records()

        thread = threading.Thread(target=save_until_end, daemon=True)
        thread.start()
        try:
            yield
        finally:
            has_ended.set()
            thread.join()

    def delete_objects(self) -> None:
        for key in self.keys:
            call_with_retries(self.backup.client.delete_object, Bucket=self.backup.name, Key=key)


def plan_backup(source: Bucket, backup: Bucket, checkpoints: Checkpoints) -> Iterator[Task | Result]:
    stored_versions = (version for version in list_current_versions(backup) if get_stored_key(version.key) == version.key)
    key_errors: list[str] = []
    known_records = (record or Record(key) for key, record, _, _ in join_by_key(read_manifest(backup), checkpoints.list_records(), iter(())))
    for key, listed, stored, record in join_by_key(list_objects(source, key_errors=key_errors), stored_versions, known_records):
        is_new_key = record is None
        if record == Record(key):  # Only a checkpoint has key.
            record = None
        failure_record = replace(record or Record(key, version_id=(stored.version_id or "") if stored else ""), has_failed=True)
        record = (listed and checkpoints.find_record(listed)) or record
        if not (listed and listed.fingerprint and record and not record.has_failed and record.source_fingerprint == listed.fingerprint):
            yield Task(key, functools.partial(back_up_object, source, backup, key, listed), failure_record, is_new_key)
        elif stored and stored.version_id == record.version_id:
            yield Result("unchanged", record)
        else:
            # The version is lost, has another stored_key, or is not listed: MinIO omits p/q if p exists.
            yield Task(key, functools.partial(back_up_unless_stored, source, backup, listed, record), failure_record)
    yield from (Result("failed", error=message) for message in key_errors)


def list_unreferenced_keys(backup: Bucket, manifest: Iterator[Record]) -> list[str]:
    """Returns the renamed objects that only an interrupted run has copied. No listing of the source or manifest has their keys."""
    stored_keys = (get_stored_key(record.key) for record in manifest)
    referenced_keys = {key for key in stored_keys if key.startswith(RENAMED_PREFIX)}
    return [version.key for version in list_current_versions(backup, RENAMED_PREFIX) if version.key not in referenced_keys]


def fetch_manifest_etag(backup: Bucket) -> str | None:
    return next((listed.etag for listed in list_objects(backup, MANIFEST_KEY) if listed.key == MANIFEST_KEY), None)


def replace_manifest(backup: Bucket, file: IO[bytes], initial_etag: str | None) -> None:
    """Keeps the manifest of a run that has ended meanwhile. A backup's other writes only add versions, so they need no condition."""
    conflict_error = CopyError(f"another backup to {backup} ended during this run, and its manifest remains current; run one backup at a time")

    def read_parts() -> Iterator[bytes]:
        part_size = compute_part_size(file.seek(0, os.SEEK_END))
        file.seek(0)
        # These checks are for the stores without conditional writes.
        if fetch_manifest_etag(backup) != initial_etag:
            raise conflict_error
        yield from iter(lambda: file.read(part_size), b"")
        if fetch_manifest_etag(backup) != initial_etag:  # before a multipart upload is completed
            raise conflict_error

    try:
        upload_object(backup, MANIFEST_KEY, read_parts(), {}, {}, build_condition(initial_etag))
    except ClientError as error:
        if get_http_status(error) in (409, 412):
            raise conflict_error from error
        if get_http_status(error) != 501:
            raise
        upload_object(backup, MANIFEST_KEY, read_parts(), {}, {})


def warn_of_object_lock(job: Job) -> None:
    # A store refuses the request if the bucket has no object lock, or the key may not know.
    with contextlib.suppress(ClientError):
        configuration = job.source.client.get_object_lock_configuration(Bucket=job.source.name).get("ObjectLockConfiguration", {})
        if configuration.get("ObjectLockEnabled") == "Enabled":
            print(
                f"{job.source} has object lock. Retentions and legal holds are not copied; the copies get the default retention of {job.destination}, if any.",
                file=sys.stderr,
            )


def run_backup(job: Job) -> None:
    """Copy the changes since the last run to a bucket with versioning, and write a manifest."""
    backup = job.destination
    job.source.client.head_bucket(Bucket=job.source.name)  # An unreadable source must fail before the backup changes.
    warn_of_object_lock(job)
    create_bucket_if_absent(backup)
    if backup.client.get_bucket_versioning(Bucket=backup.name).get("Status") != "Enabled":
        backup.client.put_bucket_versioning(Bucket=backup.name, VersioningConfiguration={"Status": "Enabled"})
    if not find_version_id(backup, FIRST_RUN_KEY):
        upload_object(backup, FIRST_RUN_KEY, iter([]), {}, {})
    initial_etag = fetch_manifest_etag(backup)
    checkpoints = Checkpoints(backup)
    with checkpoints.save_periodically(), tempfile.TemporaryFile() as file:
        write_records(file, job.stream_records(checkpoints.announce_keys(plan_backup(job.source, backup, checkpoints)), checkpoints.add_result))
        file.seek(0)
        # After the upload of the manifest, this listing could include the objects of the next run.
        unreferenced_keys = list_unreferenced_keys(backup, read_records(file))
        replace_manifest(backup, file, initial_etag)
    for key in unreferenced_keys:
        call_with_retries(backup.client.delete_object, Bucket=backup.name, Key=key)
    checkpoints.delete_objects()
    job.report_outcomes()


def restore_object(backup: Bucket, destination: Bucket, record: Record) -> Result:
    if not record.version_id:
        raise CopyError("the backup had failed to copy this object")
    with open_object(backup, record.stored_key or record.key, record.version_id) as stored:
        if not stored:
            raise CopyError(f"{backup} no longer has version {record.version_id}")
        if record.headers is not None:
            stored.headers, stored.tags = record.headers, record.tags
        copy_and_read_back(stored, destination, record.key, fetch_condition(destination, record.key))
    if record.has_failed:
        raise CopyError("the backup had failed to copy this object; the version of an earlier run was restored")
    return Result("restored")


def list_restorable_objects(job: Job) -> Iterator[Record]:
    if version_id := find_version_id(job.source, MANIFEST_KEY, job.restore_time):
        return (record for record in read_manifest(job.source, version_id) if record.key.startswith(job.prefix))
    if find_version_id(job.source, FIRST_RUN_KEY, job.restore_time):
        raise CopyError(f"{job.source} has no manifest for that time: it has expired, or the first run had not ended; choose another time")
    print(f"{job.source} had no manifest at that time, as in a backup by rclone. Restoring the versions that it lists.", file=sys.stderr)
    return (Record(version.key, version_id=version.version_id or "") for version in list_current_versions(job.source, job.prefix, job.restore_time))


def run_restore(job: Job) -> None:
    """Copy every object of a backup, and compare every byte."""
    records: Iterator[Record] = (record for record in list_restorable_objects(job) if not is_lease(record.key))
    if not (first_record := next(records, None)):
        raise CopyError(f"{job.source} has no object with prefix={job.prefix!r} at time={job.restore_time or 'latest'}")
    create_bucket_if_absent(job.destination)
    records = itertools.chain([first_record], records)
    with hold_lease(job.destination, "restore", job.prefix) as job.lease:
        job.lease.revoke_others(lambda record: record.step == "restore")
        job.lease.wait_for_pending_writes()
        job.run_tasks(Task(record.key, functools.partial(restore_object, job.source, job.destination, record)) for record in records)
        job.lease.wait_for_pending_writes()


# Migration


def list_migrated_objects(bucket: Bucket, prefix: str) -> Iterator[ListedObject]:
    return (listed for listed in list_objects(bucket, prefix) if not is_marker(listed.key) and not is_lease(listed.key))


def is_marker(key: str) -> bool:
    return key.startswith(MIGRATION_MARKER_PREFIX) and bool(re.fullmatch("[0-9a-f]{32}", key.removeprefix(MIGRATION_MARKER_PREFIX)))


def get_marker_key(prefix: str) -> str:
    """The marker exists from `copy` to the end of `switch`. Without it, the objects below prefix may be the applications' only copies."""
    return MIGRATION_MARKER_PREFIX + hash_text(prefix)


def read_markers(destination: Bucket) -> dict[str, str]:
    """Returns the prefix of each marker and each token by its key."""
    return read_texts(destination, filter(is_marker, (listed.key for listed in list_objects(destination, MIGRATION_MARKER_PREFIX))))


def has_marker(job: Job) -> bool:
    return get_marker_key(job.prefix) in read_markers(job.destination)


def read_overlapping_markers(job: Job) -> dict[str, str]:
    return {key: prefix for key, prefix in read_markers(job.destination).items() if is_overlapping(prefix, job.prefix)}


def delete_tokens(job: Job) -> None:
    for key, prefix in read_markers(job.destination).items():
        if prefix == job.prefix and key != get_marker_key(prefix):
            delete_object(job.destination, key)


def renew_token(job: Job) -> None:
    """A token has a random key, by which the switch recognizes every earlier inventory of the destination as stale. It permits no change."""
    delete_tokens(job)
    upload_text(job.destination, MIGRATION_MARKER_PREFIX + uuid.uuid4().hex, job.prefix)


def get_verification_path(job: Job) -> Path:
    return Path(f"{job.source.name}.{hash_text(f'{job.source} {job.destination} {job.prefix}')[:8]}.verified")


def is_minio(bucket: Bucket) -> bool:
    """Also checks the owner in a listing, because a proxy may replace the Server header."""
    page = bucket.client.list_objects_v2(Bucket=bucket.name, FetchOwner=True, MaxKeys=1)
    owners = [entry.get("Owner", {}).get("DisplayName") for entry in page.get("Contents", [])]
    return "minio" in owners or page["ResponseMetadata"]["HTTPHeaders"].get("server", "").startswith("MinIO")


def read_inventory(path: Path, bucket: Bucket) -> Iterator[str]:
    """Yields the keys of a file that has BUCKET/KEY and a zero byte for each object on one of MinIO's disks."""
    remainder = b""
    with path.open("rb") as file:
        while chunk := file.read(1 << 16):
            *entries, remainder = (remainder + chunk).split(b"\0")
            for entry in entries:
                bucket_name, _, key = entry.decode(errors="replace").partition("/")
                if bucket_name != bucket.name or not key:
                    raise CopyError(f"the inventory {path} has the entry {entry[:100]!r}, expected {bucket.name}/KEY")
                yield key
            if len(remainder) > len(chunk):  # No key is that long.
                break
    if remainder:
        raise CopyError(f"the inventory {path} is truncated or has another format: no zero byte follows {remainder[:100]!r}")


def require_tokens(job: Job, markers: dict[str, str]) -> set[str]:
    """Returns the keys of the tokens in markers. Fails if the last `copy` runs, or was killed."""
    token_keys = {key for key, prefix in markers.items() if key != get_marker_key(prefix)}
    if unfinished_prefixes := set(markers.values()) - {markers[key] for key in token_keys}:
        raise CopyError(f"a `copy` of prefix={min(unfinished_prefixes)!r} to {job.destination} has not ended; wait for it, or run it again to its end")
    return token_keys


def end_migration(job: Job, lease: Lease) -> None:
    """Each run stores its lease and then reads the marker. This deletes the marker and then reads the leases, so at least one notices the other."""
    lease.wait_for_pending_writes()
    markers = read_overlapping_markers(job)
    token_keys = require_tokens(job, markers)
    for key in markers.keys() - token_keys:
        delete_object(job.destination, key)
    has_other_run = bool(lease.read_other_records())
    lease.require_valid(max_age_seconds=0)
    if has_other_run:
        for key in markers.keys() - token_keys:
            upload_text(job.destination, key, markers[key])
        raise CopyError(f"another run started to change {job.destination} during the switch; wait for it, and repeat the step")
    for key in token_keys:
        delete_object(job.destination, key)


def require_current_inventory(job: Job, token_keys: set[str]) -> None:
    """Fails if the destination's inventory predates a step that has added keys. A listing does not reveal all of those."""
    missing_keys = set(token_keys)
    for path in job.inventory_paths:
        missing_keys.difference_update(read_inventory(path, job.destination))
    if missing_keys:
        raise CopyError(
            f"the inventory lacks the token {min(missing_keys)!r} of {job.destination}; "
            "make it again after the last `copy` or failed `switch`, for every erasure set"
        )


@dataclass(frozen=True)
class KeyEvidence:
    """What the switch knows about a key without a listing."""

    key: str
    verification: Record | None
    is_in_inventory: bool


def list_key_evidence(job: Job, inventory_bucket: Bucket, verifications: Iterator[Record]) -> Iterator[KeyEvidence]:
    keys = heapq.merge(*(read_inventory(path, inventory_bucket) for path in job.inventory_paths))
    inventory = (Record(key) for key, _ in itertools.groupby(keys) if key.startswith(job.prefix) and not is_marker(key) and not is_lease(key))
    for key, verification, inventory_entry, _ in join_by_key(verifications, inventory, iter(())):
        yield KeyEvidence(key, verification, inventory_entry is not None)


def join_buckets(job: Job, evidence: Iterable[KeyEvidence] = ()) -> Iterator[tuple[str, ListedObject | None, ListedObject | None, KeyEvidence | None]]:
    return join_by_key(list_migrated_objects(job.source, job.prefix), list_migrated_objects(job.destination, job.prefix), iter(evidence))


def copy_object(source: Bucket, destination: Bucket, key: str, listed_copy: ListedObject | None) -> Result:
    def copy_with_condition(condition: dict[str, str]) -> Result:
        with open_object(source, key) as original:
            if not original:
                return Result("deleted in the source")
            upload_object(destination, key, original.read_parts(), original.headers, original.tags, condition)
        return Result("copied")

    try:
        return copy_with_condition(build_condition(listed_copy.etag if listed_copy else None))
    except ClientError as error:
        if not has_failed_condition(error):
            raise
    # An earlier attempt has applied, or MinIO's listing omits the key.
    return copy_with_condition(fetch_condition(destination, key))


def run_copy(job: Job) -> None:
    """Start or continue a migration: copy the objects that are missing or newer."""
    next(list_objects(job.source, job.prefix), None)  # An unreadable source must fail before the destination changes.
    warn_of_object_lock(job)
    create_bucket_if_absent(job.destination)
    is_continuation = has_marker(job)
    with hold_lease(job.destination, "copy", job.prefix) as job.lease:
        if not has_marker(job):
            if is_continuation:
                raise CopyError(f"a switch has just ended the migration of prefix={job.prefix!r} to {job.destination}")
            if not job.may_overwrite and any(list_migrated_objects(job.destination, job.prefix)):
                raise CopyError(f"{job.destination} has objects with prefix={job.prefix!r}; pass --overwrite if the migration may replace or delete them")
            upload_text(job.destination, get_marker_key(job.prefix), job.prefix)
        job.lease.revoke_others(lambda record: (record.step, record.prefix) == ("copy", job.prefix))
        delete_tokens(job)  # No inventory is current while this run adds keys, or after it is killed.
        try:
            job.run_tasks(
                Task(key, functools.partial(copy_object, job.source, job.destination, key, copy))
                for key, original, copy, _ in join_buckets(job)
                if original and not (copy and copy.size == original.size and copy.modified > original.modified)
            )
            job.lease.wait_for_pending_writes()  # The switch would otherwise wait, while the applications are stopped.
        finally:
            if has_marker(job):
                renew_token(job)


def verify_object(source: Bucket, destination: Bucket, listed_original: ListedObject, listed_copy: ListedObject) -> Result:
    key = listed_original.key
    with open_object(source, key) as original, open_object(destination, key) as copy, contextlib.suppress(ConcurrentWriteError):
        if original and copy and compare_objects(original, copy):
            return Result("equal", Record(key, original.get_fingerprint(listed_original), copy.get_fingerprint(listed_copy)))
    return Result("left for the switch")


def run_verify(job: Job) -> None:
    """Compare every byte, and record the equal objects in the current directory."""
    tasks = (
        Task(key, functools.partial(verify_object, job.source, job.destination, original, copy)) if copy else Result("left for the switch")
        for key, original, copy, _ in join_buckets(job)
        if original
    )
    path = get_verification_path(job)
    temporary_path = path.with_suffix(".partial")
    with temporary_path.open("wb") as file:
        write_records(file, job.stream_records(tasks))
    temporary_path.replace(path)
    job.report_outcomes()


def switch_object(source: Bucket, destination: Bucket, key: str, is_listed: bool) -> Result:
    with open_object(source, key) as original, open_object(destination, key) as copy:
        if original and copy and compare_objects(original, copy):
            return Result("equal")
        condition = build_condition(copy.response["ETag"] if copy else None)
    with open_object(source, key) as original:
        if original:
            copy_and_read_back(original, destination, key, condition)
            return Result("copied")
    if is_listed:
        raise CopyError(f"{source} lists the object, but answers NoSuchKey")
    delete_conditionally: Callable[..., object] = destination.client.delete_object  # with the parameter of extract_headers
    delete_conditionally(Bucket=destination.name, Key=key, Metadata=condition)
    return Result("deleted")


def require_marker(job: Job) -> None:
    if not has_marker(job):
        raise CopyError(f"{job.destination} has no migration of prefix={job.prefix!r} in progress: it has ended, or `copy` has not started it")


def run_switch(job: Job) -> None:
    """End a migration: make the destination equal to the source, whose writers must be stopped."""
    require_marker(job)
    minio = next(filter(is_minio, (job.source, job.destination)), None)
    if minio and not job.inventory_paths:
        raise CopyError(f"{minio} is MinIO, whose listings omit p/q beside an object p; pass --inventory as described in docs/migration.md")
    require_tokens(job, read_overlapping_markers(job))  # A refused switch must not revoke the lease of a `copy`.
    with hold_lease(job.destination, "switch", job.prefix) as job.lease:
        job.lease.revoke_others(lambda _: True)
        has_revoked = bool(job.lease.revoked_keys)
        job.lease.wait_for_pending_writes()
        require_marker(job)
        token_keys = require_tokens(job, read_overlapping_markers(job))
        if minio is job.destination:
            if has_revoked:
                renew_token(job)
                raise CopyError(f"an earlier run may have added keys to {minio} after the inventory; make it again, and repeat the step")
            require_current_inventory(job, token_keys)
        equalize_buckets(job, minio or job.source)
        end_migration(job, job.lease)
    print("All objects are equal.")


def equalize_buckets(job: Job, inventory_bucket: Bucket) -> None:
    initial_digest, final_digest = hashlib.sha256(), hashlib.sha256()

    def plan_switch(records: Iterator[Record]) -> Iterator[Task | Result]:
        has_renewed_token = False
        for key, original, copy, evidence in join_buckets(job, list_key_evidence(job, inventory_bucket, records)):
            record = evidence and evidence.verification
            if job.inventory_paths and not (evidence and evidence.is_in_inventory):
                if original if inventory_bucket is job.source else copy:
                    raise CopyError(
                        f"the inventory lacks {key!r}, which {inventory_bucket} lists; make it after the writers have stopped, for every erasure set"
                    )
                if inventory_bucket is job.destination and not has_renewed_token:
                    require_tokens(job, read_overlapping_markers(job))
                    renew_token(job)  # The task may add key to the destination.
                    has_renewed_token = True
            if original:
                initial_digest.update(repr(original).encode())
            if original and copy and original.fingerprint and copy.fingerprint and record == Record(key, original.fingerprint, copy.fingerprint):
                yield Result("unchanged since the verification")
            else:
                yield Task(key, functools.partial(switch_object, job.source, job.destination, key, original is not None))

    path = get_verification_path(job)
    with open(path if path.exists() else os.devnull, "rb") as file:
        job.run_tasks(plan_switch(read_records(file)))
    for key, original, copy, _ in join_buckets(job):
        if original:
            final_digest.update(repr(original).encode())
            if not copy or copy.size != original.size:
                message = f"{job.destination} does not list {key!r} with size={original.size}: a writer runs, or it cannot store that key"
                if inventory_bucket is job.destination and "/" in key:
                    message += ". MinIO omits p/q while any version or delete marker of p exists; see 'Go back' in docs/migration.md"
                raise CopyError(message)
        else:
            # MinIO lists p/q only after the deletion of p.
            with open_object(job.source, key) as unlisted_original:
                if not unlisted_original:
                    raise CopyError(f"{job.destination} now lists {key!r}, which {job.source} lacks; repeat the step to delete it")
    if initial_digest.digest() != final_digest.digest():
        raise CopyError(f"{job.source} changed during the switch; stop its writers and repeat the step")


# Command line


def parse_bucket(text: str) -> Bucket:
    if not (match := re.fullmatch(r"([^:]+):([\w.-]+)", text)):
        raise argparse.ArgumentTypeError(f"expected PROFILE:BUCKET, found {text!r}")
    return Bucket(match[1], match[2])


def parse_time(text: str) -> datetime | None:
    if text == "latest":
        return None
    with contextlib.suppress(ValueError):
        if (parsed := datetime.fromisoformat(text)).tzinfo:
            return parsed.astimezone(UTC)
    raise argparse.ArgumentTypeError(f"expected latest, or a time with a zone such as 2027-01-31T06:00:00Z, found {text!r}")


def parse_worker_count(text: str) -> int:
    if not re.fullmatch("[1-9][0-9]{0,2}", text):
        raise argparse.ArgumentTypeError(f"expected 1 to 999, found {text!r}")
    return int(text)


def parse_prefix(text: str) -> str:
    if not text:
        raise argparse.ArgumentTypeError("the value is empty; omit the option to select the whole bucket")
    return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    for name, run in {"backup": run_backup, "restore": run_restore, "copy": run_copy, "verify": run_verify, "switch": run_switch}.items():
        command = commands.add_parser(name, help=run.__doc__, description=run.__doc__)
        command.add_argument("source", type=parse_bucket, help="PROFILE:BUCKET, with a profile of ~/.aws/config")
        command.add_argument("destination", type=parse_bucket, help="PROFILE:BUCKET")
        command.add_argument("--workers", type=parse_worker_count, default=8, help="objects to transfer at once, each in a process (default: 8)")
        if name != "backup":
            command.add_argument("--prefix", type=parse_prefix, help="select only the keys that start with PREFIX")
        if name == "restore":
            command.add_argument(
                "--time", type=parse_time, required=True, help="use the last backup that had ended at TIME, or `latest`, which may hold the damage"
            )
        if name == "copy":
            command.add_argument("--overwrite", action="store_true", help="let the migration replace or delete the destination's existing objects")
        if name == "switch":
            command.add_argument(
                "--inventory", type=Path, nargs="+", action="extend", metavar="FILE", help="the keys on MinIO's disks, if either store is MinIO"
            )
        command.set_defaults(run=run, prefix=None, time=None, overwrite=False, inventory=[])
    arguments = parser.parse_args()
    job = Job(arguments.source, arguments.destination, arguments.prefix or "", arguments.time, arguments.overwrite, arguments.workers, arguments.inventory)
    try:
        if (job.source.client.meta.endpoint_url, job.source.name) == (job.destination.client.meta.endpoint_url, job.destination.name):
            raise CopyError(f"{job.source} and {job.destination} are the same bucket")
        arguments.run(job)
    except (*EXPECTED_ERRORS, LeaseRevokedError) as error:
        sys.exit(f"{parser.prog}: {error}")


if __name__ == "__main__":
    main()
