#!/usr/bin/env python3
"""Makes each object under a prefix of a versioned bucket what it was at a given time.

It deletes no version of an object, and leaves alone the objects that did not exist at that time. It needs
`pip install boto3`, and takes its endpoint and key as the AWS CLI does. See docs/versioning.md.
"""

import argparse
import hashlib
import itertools
import sys
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from typing import Any
from xml.etree import ElementTree

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

Client = Any
Entry = dict[str, Any]
THREADS = 16
# What a copy takes from its source, beside the bytes and the tags.
HEADERS = ("CacheControl", "ContentDisposition", "ContentEncoding", "ContentLanguage", "ContentType", "Expires", "ExpiresString", "Metadata")


@dataclass
class Change:
    wanted: Entry
    newer: list[Entry]


def is_marker(entry: Entry) -> bool:
    return "ETag" not in entry


def merge_in_order(http_response: Any, parsed: Entry, **_: object) -> None:
    """boto3 lists versions and markers apart, and dates of whole seconds cannot put them in order again."""
    if http_response.status_code == 200:
        lists = {tag: iter(parsed.get(f"{tag}s", [])) for tag in ("Version", "DeleteMarker")}
        tags = (element.tag.rpartition("}")[2] for element in ElementTree.fromstring(http_response.content))
        parsed["Entries"] = [next(lists[tag]) for tag in tags if tag in lists]


def changes(s3: Client, bucket: str, prefix: str, time: datetime) -> Iterator[Change]:
    pages = s3.get_paginator("list_object_versions").paginate(Bucket=bucket, Prefix=prefix)
    for _, entries in itertools.groupby((entry for page in pages for entry in page["Entries"]), lambda entry: entry["Key"]):
        history = list(entries)
        newer = list(itertools.takewhile(lambda entry: entry["LastModified"] > time, history))
        if 0 < len(newer) < len(history) and not is_marker(history[len(newer)]):
            yield Change(history[len(newer)], newer)


def is_restored(s3: Client, bucket: str, change: Change) -> bool:
    """Whether the current version is like the wanted one, as the copy of an earlier run is."""
    wanted, top = change.wanted, change.newer[0]
    if is_marker(top) or top["Size"] != wanted["Size"]:
        return False

    def description(place: Entry) -> object:
        head, tags = s3.head_object(**place), s3.get_object_tagging(**place)["TagSet"]
        return [head.get(name) for name in HEADERS], {tag["Key"]: tag["Value"] for tag in tags}

    def digest(place: Entry) -> bytes:
        sha256 = hashlib.sha256()
        for chunk in s3.get_object(**place)["Body"].iter_chunks(1 << 20):
            sha256.update(chunk)
        return sha256.digest()

    old, new = ({"Bucket": bucket, "Key": entry["Key"], "VersionId": entry["VersionId"]} for entry in (wanted, top))
    if top["ETag"] == wanted["ETag"]:
        return description(old) == description(new)
    # A copy of an upload in parts has another ETag.
    return "-" in wanted["ETag"] and description(old) == description(new) and digest(old) == digest(new)


def restore(s3: Client, bucket: str, change: Change) -> None:
    """Removing markers moves no bytes. A version that was overwritten is copied to the top, unless that has changed again."""
    place, top = {"Bucket": bucket, "Key": change.wanted["Key"]}, change.newer[0]
    if all(map(is_marker, change.newer)):
        for marker in change.newer:
            s3.delete_object(**place, VersionId=marker["VersionId"])
    else:
        condition = {"IfNoneMatch": "*"} if is_marker(top) else {"IfMatch": top["ETag"]}
        s3.copy_object(**place, CopySource=place | {"VersionId": change.wanted["VersionId"]}, **condition)


def time_with_zone(text: str) -> datetime:
    if (time := datetime.fromisoformat(text)).tzinfo is None:
        raise argparse.ArgumentTypeError("give the time's zone too, as in 2027-01-08T09:30:00Z")
    return time


def main() -> int | str:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bucket")
    parser.add_argument("prefix", help="such as 2024/, or '' for the whole bucket")
    parser.add_argument("time", type=time_with_zone, help="such as 2027-01-08T09:30:00Z; writes in that second count as before it")
    parser.add_argument("--dry-run", action="store_true", help="only say what would be restored")
    arguments = parser.parse_args()
    s3 = boto3.client("s3", config=Config(max_pool_connections=THREADS))
    s3.meta.events.register("after-call.s3.ListObjectVersions", merge_in_order)

    def attempt(change: Change) -> tuple[str, str]:
        what = f"{change.wanted['Key']!r}, version {change.wanted['VersionId']}"
        try:
            if is_restored(s3, arguments.bucket, change):
                return "already there", what
            if arguments.dry_run:
                return "to restore", what
            restore(s3, arguments.bucket, change)
        except (BotoCoreError, ClientError) as error:
            return "failed", f"{what}: {error}"
        return "restored", what

    counts: Counter[str] = Counter()
    try:
        # In a suspended bucket a copy would replace the null version.
        if s3.get_bucket_versioning(Bucket=arguments.bucket).get("Status") != "Enabled":
            return f"Versioning is not enabled in {arguments.bucket}. If it is suspended, enable it first."
        todo = changes(s3, arguments.bucket, arguments.prefix, arguments.time)
        with ThreadPoolExecutor(THREADS) as threads:
            while batch := list(itertools.islice(todo, 1000)):
                for outcome, what in threads.map(attempt, batch):
                    counts[outcome] += 1
                    print(f"{outcome}: {what}")
    except (BotoCoreError, ClientError) as error:
        return f"Cannot list the versions in {arguments.bucket}: {error}"
    print(", ".join(f"{count} {outcome}" for outcome, count in counts.items()) or "Nothing to restore")
    return 1 if counts["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
