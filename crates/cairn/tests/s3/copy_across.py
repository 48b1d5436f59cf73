"""The steps of docs/upgrading.md that copy a running cluster of commit 8f6f3dc to a new one."""

import json
import os
import random
import shlex
import subprocess
import sys
import unittest
from pathlib import Path

from awscrt.checksums import crc64nvme
from botocore.config import Config
from support import MIB, b64, client

REPOSITORY = Path(__file__).parents[4]
OLD = Path(os.environ["CAIRN_OLD_CLUSTER"])
ODD_KEYS = ["a b+c%2F?#é", "a//b", "../up", "/lead", "folder/", "line\nfeed", "k" * 1024]
CORS = [{"AllowedMethods": ["GET"], "AllowedOrigins": ["https://example.com"], "MaxAgeSeconds": 60}]


def old_client(**settings):
    cluster = json.loads(OLD.read_text())
    keys = {"aws_access_key_id": cluster["access_key"], "aws_secret_access_key": cluster["secret_key"]}
    return client(cluster["nodes"][0]["s3"], region_name=cluster["region"], **keys, **settings)


def documented_commands():
    """Those of the page, with the two clusters' places filled in."""
    places = {"OLD/cluster.json": str(OLD), "NEW/cluster.json": os.environ["CAIRN_CLUSTER"], "python3": sys.executable}
    lines = (REPOSITORY / "docs/upgrading.md").read_text().splitlines()
    return [[places.get(word, word) for word in shlex.split(line)] for line in lines if line.strip().startswith("python3 tools/copy")]


def contents(s3):
    """Everything that a client can read, but dates."""
    found = {}
    for bucket in (it["Name"] for it in s3.list_buckets()["Buckets"]):
        found[bucket] = sorted(grant["Permission"] for grant in s3.get_bucket_acl(Bucket=bucket)["Grants"])
        for page in s3.get_paginator("list_objects_v2").paginate(Bucket=bucket):
            for key in (it["Key"] for it in page.get("Contents", [])):
                answer = s3.get_object(Bucket=bucket, Key=key, ChecksumMode="ENABLED")
                headers = answer["ResponseMetadata"]["HTTPHeaders"]
                stored = ("content-", "cache-control", "expires", "etag", "x-amz-meta-", "x-amz-checksum-")
                body = answer["Body"].read()
                if "x-amz-checksum-type" not in headers and "-" not in answer["ETag"]:
                    # What a copy gains, as the old build gave no checksum unasked.
                    headers |= {"x-amz-checksum-type": "FULL_OBJECT", "x-amz-checksum-crc64nvme": b64(crc64nvme(body).to_bytes(8))}
                found[bucket, key] = (
                    hash(body),
                    {name: text for name, text in headers.items() if name.startswith(stored)},
                    sorted((tag["Key"], tag["Value"]) for tag in s3.get_object_tagging(Bucket=bucket, Key=key)["TagSet"]),
                )
    return found


class CopyAcross(unittest.TestCase):
    maxDiff = None
    old, new = old_client(), client()

    def put(self, key, body=b"value", **options):
        self.old.put_object(Bucket="photos", Key=key, Body=body, **options)

    def put_raw(self, key, headers):
        """With no checksum, and with headers that boto3 would not send."""
        s3 = old_client(config=Config(request_checksum_calculation="when_required"))
        s3.meta.events.register("before-call.s3.PutObject", lambda params, **_: params["headers"].update(headers))
        s3.put_object(Bucket="photos", Key=key, Body=b"raw")

    def put_in_parts(self, key, **checksum):
        at = {"Bucket": "photos", "Key": key}
        at["UploadId"] = self.old.create_multipart_upload(**at, **checksum, Metadata={"in": "parts"}, Tagging="a=b")["UploadId"]
        algorithm = {name: value for name, value in checksum.items() if name == "ChecksumAlgorithm"}
        parts = []
        for number, size in [(1, 5 * MIB + 1), (4, 17 * MIB), (9, 3)]:
            answer = self.old.upload_part(**at, **algorithm, PartNumber=number, Body=random.randbytes(size))
            names = ["ETag", *(f"Checksum{name}" for name in algorithm.values())]
            parts.append({"PartNumber": number} | {name: answer[name] for name in names})
        self.old.complete_multipart_upload(**at, MultipartUpload={"Parts": parts})

    def fill(self):
        self.old.create_bucket(Bucket="photos")
        self.old.create_bucket(Bucket="public", ACL="public-read")
        self.old.put_bucket_cors(Bucket="public", CORSConfiguration={"CORSRules": CORS})
        for key in [*ODD_KEYS, "changes", "goes", "retagged"]:
            self.put(key, key.encode())
        self.put("empty", b"")
        self.put("large", random.randbytes(3 * MIB))
        self.put("headers", ContentType="image/png", CacheControl="max-age=60", ContentEncoding="gzip", ContentLanguage="de")
        self.put("tagged", Tagging="a%20b=c%2Bd&empty=", Metadata={"a_b": "1"})
        self.put_raw("raw", {"expires": "0", "content-disposition": 'attachment; filename="é猫.jpg"', "x-amz-meta-name": "é猫"})
        self.put_raw("long metadata", {"x-amz-meta-name": "猫" * 600})
        for algorithm in ["CRC32C", "CRC64NVME", "SHA1", "SHA256"]:
            self.put(algorithm, ChecksumAlgorithm=algorithm)
        self.put_in_parts("parts")
        self.put_in_parts("composite", ChecksumAlgorithm="SHA256")
        self.put_in_parts("full", ChecksumAlgorithm="CRC32", ChecksumType="FULL_OBJECT")

    def assert_says(self, command, summary, code=0):
        done = subprocess.run(command, check=False, cwd=REPOSITORY, capture_output=True, text=True)
        self.assertEqual((done.stdout.strip(), done.returncode), (summary, code), done.stderr)

    def test_everything_arrives_and_a_second_pass_brings_what_has_changed(self):
        first, last = documented_commands()
        self.fill()
        self.assert_says(first, "23 copied, 0 unchanged, 0 deleted, 0 failed")
        copied = contents(self.new)
        self.assertEqual(copied, contents(self.old))
        self.assertEqual(self.new.get_bucket_cors(Bucket="public")["CORSRules"], CORS)

        self.put("changes", b"later")
        self.put("comes")
        self.old.delete_object(Bucket="photos", Key="goes")
        self.old.put_object_tagging(Bucket="photos", Key="retagged", Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
        self.old.put_bucket_acl(Bucket="public", ACL="private")
        # Nothing in the new cluster is replaced or deleted unasked.
        self.assert_says(first, "1 copied, 20 unchanged, 0 deleted, 4 failed", code=1)
        self.assertEqual({name: it for name, it in contents(self.new).items() if name != ("photos", "comes")}, copied)

        self.assert_says(last, "2 copied, 21 unchanged, 1 deleted, 0 failed")
        self.assertEqual(contents(self.new), contents(self.old))


class LeftBehind(unittest.TestCase):
    def test_versions_locks_and_settings_are_named(self):
        old, at = old_client(), {"Bucket": "deeds"}
        old.create_bucket(**at, ObjectLockEnabledForBucket=True)
        for body in b"original", b"amended":
            old.put_object(**at, Key="deed", Body=body)
        old.put_bucket_tagging(**at, Tagging={"TagSet": [{"Key": "team", "Value": "legal"}]})
        rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 30}}
        old.put_bucket_lifecycle_configuration(**at, LifecycleConfiguration={"Rules": [rule]})
        done = subprocess.run(documented_commands()[-1], check=False, cwd=REPOSITORY, capture_output=True, text=True)
        self.assertEqual((done.stdout.strip(), done.returncode), ("1 copied, 0 unchanged, 0 deleted, 2 failed", 1), done.stderr)
        self.assertRegex(done.stderr, "deeds: not copied: versioning; lifecycle rules; the bucket's tags; Object Lock.* not current")
        self.assertIn("limited: not copied: the bucket's policy; `set-public unlisted`; `set-quota 1024B`", done.stderr)
        self.assertNotIn("AllUsers", str(client().get_bucket_acl(Bucket="limited")))
