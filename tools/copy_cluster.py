#!/usr/bin/env python3
"""Copies every bucket and current object of one running Cairn cluster to another, and checks each copy.

It fails, and says so, if that leaves versions, locks or settings behind.
It only reads the old cluster. It needs `pip install 'boto3[crt]'`. See docs/upgrading.md.
"""

import argparse
import base64
import json
import re
import ssl
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, replace
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from shutil import copyfileobj
from typing import Any
from urllib.parse import quote, urlencode

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

Client = Any
ENCRYPTION = "x-amz-server-side-encryption"
STORED_HEADERS = ("content-type", "cache-control", "content-disposition", "content-encoding", "content-language", "expires", "x-amz-meta-", ENCRYPTION)
ALGORITHMS = ("CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256")
UNCOPIED_SETTINGS = {
    "versioning": ("get_bucket_versioning", "Status"),
    "lifecycle rules": ("get_bucket_lifecycle_configuration", "Rules"),
    "the bucket's tags": ("get_bucket_tagging", "TagSet"),
    "default encryption": ("get_bucket_encryption", "ServerSideEncryptionConfiguration"),
    "the bucket's policy": ("get_bucket_policy", "Policy"),
    "the public access block": ("get_public_access_block", "PublicAccessBlockConfiguration"),
    "ownership controls": ("get_bucket_ownership_controls", "OwnershipControls"),
}
MAX_METADATA_BYTES = 2048
# A longer body waits in a temporary file, so that its request can be sent again.
BYTES_IN_MEMORY = 16 << 20


class CopyError(Exception):
    """A copy that is not like its original, and is not to be made so."""


@dataclass
class Description:
    """All that S3 shows of an object but its date. The ETag stands for its bytes and its parts."""

    etag: str
    headers: dict[str, str]
    checksum: dict[str, str]
    tags: dict[str, str]


def load(manifest: Path) -> Any:
    return json.loads((manifest / "cluster.json" if manifest.is_dir() else manifest).read_text())


def ask_admin(cluster: Any, path: str) -> Any:
    """Gives nothing if the cluster's build has no such path."""
    scheme, _, host = cluster["nodes"][0]["admin"].partition("://")
    trust = ssl.create_default_context(cafile=cluster.get("authority_file"))
    with closing(HTTPSConnection(host, timeout=60, context=trust) if scheme == "https" else HTTPConnection(host, timeout=60)) as node:
        node.request("GET", path, headers={"authorization": f"Bearer {cluster['admin_token']}"})
        answer = node.getresponse()
        if answer.status not in (200, 404):
            raise HTTPException(f"{host}{path}: {answer.read().decode().strip()}")
        return json.load(answer) if answer.status == 200 else {}


def operators_settings(cluster: Any) -> set[tuple[str, str]]:
    """Those that S3 does not show, each with its bucket."""
    unlisted = {(name, "`set-public unlisted`") for name in ask_admin(cluster, "/v1/status").get("unlisted_buckets", [])}
    usage = ask_admin(cluster, "/v1/usage").get("buckets", [])
    return unlisted | {(it["name"], f"`set-quota {it['quota_bytes']}B`") for it in usage if it["quota_bytes"] is not None}


def connect(cluster: Any, threads: int) -> Client:
    s3 = boto3.client(
        "s3",
        endpoint_url=cluster["nodes"][0]["s3"],
        aws_access_key_id=cluster["access_key"],
        aws_secret_access_key=cluster["secret_key"],
        region_name=cluster["region"],
        verify=cluster.get("authority_file"),
        # An object that has no checksum must not gain boto3's choice.
        config=Config(max_pool_connections=threads, request_checksum_calculation="when_required", retries={"mode": "standard"}),
    )

    s3.unlisted = set(ask_admin(cluster, "/v1/status").get("unlisted_buckets", []))

    # boto3's own parameters would drop an `Expires` that is no date, so headers are passed as they are.
    def take_headers(params: dict[str, Any], context: dict[str, Any], **_: Any) -> None:
        context["headers"] = params.pop("Headers", {})

    def add_headers(params: dict[str, Any], context: dict[str, Any], **_: Any) -> None:
        params["headers"].update(context["headers"])

    s3.meta.events.register("provide-client-params.s3", take_headers)
    s3.meta.events.register("before-call.s3", add_headers)
    return s3


def unless_missing(call: Any, **arguments: str) -> Any:
    try:
        return call(**arguments)
    except ClientError as error:
        if error.response["ResponseMetadata"]["HTTPStatusCode"] == 404:
            return None
        raise


def describe(s3: Client, at: dict[str, str]) -> Description | None:
    head = unless_missing(s3.head_object, **at, ChecksumMode="ENABLED")
    if head is None:
        return None
    headers = head["ResponseMetadata"]["HTTPHeaders"]
    return Description(
        etag=head["ETag"],
        # Python reads headers as Latin-1, and boto3 writes them as UTF-8.
        headers={name: text.encode("latin-1").decode() for name, text in headers.items() if name.startswith(STORED_HEADERS)},
        checksum={name: value for name, value in head.items() if name.startswith("Checksum")},
        tags={tag["Key"]: tag["Value"] for tag in s3.get_object_tagging(**at)["TagSet"]},
    )


def is_copy_of(copy: Description | None, original: Description | None) -> bool:
    if copy and original and not original.checksum and "ChecksumCRC64NVME" in copy.checksum:
        # Cairn gives this checksum to a put that brings none.
        copy = replace(copy, checksum={})
    if copy and original and ENCRYPTION not in original.headers:
        # The new bucket may encrypt by default.
        copy = replace(copy, headers={name: text for name, text in copy.headers.items() if name != ENCRYPTION})
    return copy == original


def within_limit(headers: dict[str, str]) -> dict[str, str]:
    """Metadata that is not ASCII is read in Base64. It is sent back so, unless that makes it too long."""
    if sum(len(name) + len(text) for name, text in headers.items() if name.startswith("x-amz-meta-")) <= MAX_METADATA_BYTES:
        return headers
    encoded = {name: re.fullmatch(r"=\?UTF-8\?B\?(.*)\?=", text) for name, text in headers.items() if name.startswith("x-amz-meta-")}
    return headers | {name: base64.b64decode(match[1]).decode() for name, match in encoded.items() if match}


def transfer(old: Client, new: Client, at: dict[str, str], original: Description) -> None:
    name = next((name for name in ALGORITHMS if f"Checksum{name}" in original.checksum), None)
    algorithm = {"ChecksumAlgorithm": name} if name else {}
    tagging = {"Tagging": urlencode(original.tags, quote_via=quote)} if original.tags else {}
    attributes = {"Headers": within_limit(original.headers), **algorithm, **tagging}

    def send(write: Any, **part: int) -> Any:
        with tempfile.SpooledTemporaryFile(BYTES_IN_MEMORY) as body:
            copyfileobj(old.get_object(**at, **part, IfMatch=original.etag)["Body"], body)
            body.seek(0)
            return write(**at, **part, Body=body)

    _, _, count = original.etag.strip('"').partition("-")
    if not count:
        send(partial(new.put_object, **attributes))
        return
    # The same parts give the same ETag.
    kind = {"ChecksumType": original.checksum["ChecksumType"]} if algorithm else {}
    upload = {"UploadId": new.create_multipart_upload(**at, **attributes, **kind)["UploadId"]}
    try:
        parts = []
        for number in range(1, int(count) + 1):
            answer = send(partial(new.upload_part, **upload, **algorithm), PartNumber=number)
            parts.append({"PartNumber": number} | {name: answer[name] for name in answer if name.startswith(("ETag", "Checksum"))})
        new.complete_multipart_upload(**at, **upload, MultipartUpload={"Parts": parts})
    except BaseException:
        unless_missing(new.abort_multipart_upload, **at, **upload)
        raise


def copy_object(old: Client, new: Client, at: dict[str, str], mirror: bool) -> str:
    original, copy = describe(old, at), describe(new, at)
    if is_copy_of(copy, original):
        return "unchanged"
    if copy and not mirror:
        raise CopyError("the new cluster has another object of this name; --mirror would replace or delete it")
    if original is None:
        new.delete_object(**at)
        return "deleted"
    transfer(old, new, at, original)
    if not is_copy_of(copy := describe(new, at), original):
        raise CopyError(f"{original} was copied as {copy}")
    return "copied"


def is_public(s3: Client, bucket: str) -> bool:
    """The ACL of an unlisted bucket reads as public too, but to copy that would let anybody list it."""
    grants = s3.get_bucket_acl(Bucket=bucket)["Grants"]
    return bucket not in s3.unlisted and any(grant["Grantee"].get("URI", "").endswith("/AllUsers") for grant in grants)


def settings(s3: Client, bucket: str) -> tuple[bool, Any]:
    return is_public(s3, bucket), (unless_missing(s3.get_bucket_cors, Bucket=bucket) or {}).get("CORSRules")


def copy_settings(old: Client, new: Client, bucket: str, mirror: bool) -> None:
    if not unless_missing(new.head_bucket, Bucket=bucket):
        new.create_bucket(Bucket=bucket)
    elif settings(old, bucket) == settings(new, bucket):
        return
    elif not mirror:
        raise CopyError("the new cluster has this bucket with another ACL or other CORS rules; --mirror would replace them")
    public, rules = settings(old, bucket)
    new.put_bucket_acl(Bucket=bucket, ACL="public-read" if public else "private")
    if rules:
        new.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": rules})
    else:
        new.delete_bucket_cors(Bucket=bucket)


def left_behind(old: Client, new: Client, bucket: str) -> Iterator[str]:
    """What S3 shows of a bucket, this does not copy, and the new cluster lacks."""

    def read(s3: Client, call: str, field: str) -> Any:
        try:
            return (unless_missing(getattr(s3, call), Bucket=bucket) or {}).get(field)
        except ClientError as error:
            if error.response["Error"]["Code"] == "NotImplemented":
                return None
            raise

    for name, place in UNCOPIED_SETTINGS.items():
        if (value := read(old, *place)) and value != read(new, *place):
            yield name
    if read(old, "get_object_lock_configuration", "ObjectLockConfiguration"):
        yield "Object Lock, with every retention and legal hold"
    if read(old, *UNCOPIED_SETTINGS["versioning"]):
        pages = old.get_paginator("list_object_versions").paginate(Bucket=bucket)
        if any(not version["IsLatest"] for page in pages for version in page.get("Versions", [])):
            yield "the versions that are not current"


def pages_of_keys(s3: Client, bucket: str) -> Iterator[list[str]]:
    for page in s3.get_paginator("list_objects_v2").paginate(Bucket=bucket):
        yield [entry["Key"] for entry in page.get("Contents", [])]


def copy_bucket(old: Client, new: Client, bucket: str, mirror: bool, pool: ThreadPoolExecutor) -> Counter[str]:
    def attempt(key: str, only_if_extra: bool) -> str | None:
        at = {"Bucket": bucket, "Key": key}
        try:
            return None if only_if_extra and unless_missing(old.head_object, **at) else copy_object(old, new, at, mirror)
        except (BotoCoreError, ClientError, CopyError, OSError, ValueError) as error:
            print(f"{bucket}/{key!r}: {error}", file=sys.stderr)
            return "failed"

    copy_settings(old, new, bucket, mirror)
    outcomes: Counter[str] = Counter()
    for side in (new, old):
        for keys in pages_of_keys(side, bucket):
            outcomes.update(filter(None, pool.map(partial(attempt, only_if_extra=side is new), keys)))
    return outcomes


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the old cluster's cluster.json, or its folder")
    parser.add_argument("new", type=Path, help="the new cluster's")
    parser.add_argument("--mirror", action="store_true", help="replace and delete objects in the new cluster until it is like the old")
    parser.add_argument("--threads", type=int, default=16, help="objects that are copied at once (default: 16)")
    arguments = parser.parse_args()
    try:
        clusters = load(arguments.old), load(arguments.new)
        old, new = (connect(cluster, arguments.threads) for cluster in clusters)
        unset = operators_settings(clusters[0]) - operators_settings(clusters[1])
        buckets = [bucket["Name"] for bucket in old.list_buckets()["Buckets"]]
        extra = {bucket["Name"] for bucket in new.list_buckets()["Buckets"]} - set(buckets)
    except (OSError, KeyError, ValueError, BotoCoreError, ClientError, HTTPException) as error:
        sys.exit(f"cannot list both clusters; check that they run, and their cluster.json: {error}")

    total: Counter[str] = Counter()
    with ThreadPoolExecutor(arguments.threads) as pool:
        for bucket in buckets:
            try:
                total += copy_bucket(old, new, bucket, arguments.mirror, pool)
                if left := [*left_behind(old, new, bucket), *sorted(what for name, what in unset if name == bucket)]:
                    raise CopyError(f"not copied: {'; '.join(left)}")
            except (BotoCoreError, ClientError, CopyError) as error:
                print(f"{bucket}: {error}", file=sys.stderr)
                total["failed"] += 1
    for bucket in sorted(extra):
        print(f"{bucket}: only the new cluster has this bucket, and it is left as it is", file=sys.stderr)
    print(", ".join(f"{total[outcome]} {outcome}" for outcome in ("copied", "unchanged", "deleted", "failed")))
    return 1 if total["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
