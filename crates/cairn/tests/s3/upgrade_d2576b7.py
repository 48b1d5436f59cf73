"""A cluster that commit d2576b7 wrote, and that was then stopped or killed, is served by this build.

It has all that `upgrade.py` has, and a second bucket with more. `upgrade_record.py` made the archives.
"""

import json
import os
import subprocess
from pathlib import Path

import upgrade
from botocore import UNSIGNED
from botocore.config import Config
from support import CLUSTER, ENDPOINTS, client, client_without_retries
from upgrade import CORS, FIRST_PART, LAST_PART, TAGS

FOLDER = Path(os.environ["CAIRN_CLUSTER"]).parent
# The old build's clients keep the region that it printed.
CLUSTER["region"] = "us-east-1"
# The access keys that the old build made, and what it said about each bucket, object and upload.
RECORDED = FOLDER / "recorded.json"
HEADERS = {
    "ContentType": "text/plain",
    "CacheControl": "max-age=60",
    "ContentDisposition": "attachment",
    "ContentLanguage": "nb",
    "Metadata": {"camera": "pinhole", "empty": ""},
}
ALGORITHMS = ["CRC32", "SHA1", "SHA256"]
BODIES = {
    **{algorithm: algorithm.encode() for algorithm in ALGORITHMS},
    "headers": b"text",
    "empty": b"",
    "bl\u00e5b\u00e6r/\U0001f347 +%": b"odd name",
    "swapped": b"third",
    "made again": b"second",
    "in parts": FIRST_PART + LAST_PART,
    "copied": FIRST_PART + LAST_PART,
}


def at(key):
    return {"Bucket": "more", "Key": key}


def admin(*arguments):
    command = [CLUSTER["nodes"][0]["command"][0], "admin", "--cluster", FOLDER, "--yes", "--json", *arguments]
    return json.loads(subprocess.run(command, check=True, capture_output=True).stdout)


def describe(s3):
    """All that a client can see but the bodies."""
    seen = {"buckets": s3.list_buckets()["Buckets"]}
    for bucket in ["photos", "more"]:
        seen[bucket] = s3.list_objects_v2(Bucket=bucket)["Contents"]
        for key in [entry["Key"] for entry in seen[bucket]]:
            head = s3.head_object(Bucket=bucket, Key=key, ChecksumMode="ENABLED")
            del head["ResponseMetadata"]
            seen[f"{bucket}/{key}"] = head | {"tags": s3.get_object_tagging(Bucket=bucket, Key=key)["TagSet"]}
        for upload in s3.list_multipart_uploads(Bucket=bucket)["Uploads"]:
            parts = s3.list_parts(Bucket=bucket, Key=upload["Key"], UploadId=upload["UploadId"])["Parts"]
            seen[f"upload {bucket}/{upload['Key']}"] = upload | {"parts": parts}
    return json.loads(json.dumps(seen, default=str))


def send_parts(s3, key):
    upload = at(key)
    begun = s3.create_multipart_upload(**upload, ChecksumAlgorithm="SHA256", Tagging="album=harbour", **HEADERS)
    upload["UploadId"] = begun["UploadId"]
    parts = []
    for number, body in enumerate([FIRST_PART, LAST_PART], 1):
        sent = s3.upload_part(**upload, PartNumber=number, Body=body, ChecksumAlgorithm="SHA256")
        parts.append({"PartNumber": number, "ETag": sent["ETag"], "ChecksumSHA256": sent["ChecksumSHA256"]})
    return upload, {"MultipartUpload": {"Parts": parts}}


class Before(upgrade.Before):
    """Not run as a test: it only records what is in the archives."""

    def second_half(self):
        super().second_half()
        s3 = client()
        s3.create_bucket(Bucket="more", ACL="public-read")
        s3.put_bucket_cors(Bucket="more", CORSConfiguration={"CORSRules": CORS})
        s3.delete_bucket_cors(Bucket="more")
        for algorithm in ALGORITHMS:
            s3.put_object(**at(algorithm), Body=BODIES[algorithm], ChecksumAlgorithm=algorithm)
        for key in list(BODIES)[3:6]:
            s3.put_object(**at(key), Body=BODIES[key], **HEADERS)
        tag = s3.put_object(**at("swapped"), Body=b"first", IfNoneMatch="*")["ETag"]
        for body in [b"second", b"third"]:
            tag = s3.put_object(**at("swapped"), Body=body, IfMatch=tag)["ETag"]
        for key in ["made again", "deleted on a condition"]:
            s3.delete_object(**at(key), IfMatch=s3.put_object(**at(key), Body=b"first")["ETag"])
        s3.put_object(**at("made again"), Body=b"second", IfNoneMatch="*")
        upload, parts = send_parts(s3, "in parts")
        s3.complete_multipart_upload(**upload, **parts, IfNoneMatch="*")
        s3.copy_object(**at("copied"), CopySource=at("in parts"))
        s3.abort_multipart_upload(**send_parts(s3, "aborted")[0])
        send_parts(s3, "open")

        keys = {name: admin("create-key", name)["key"] for name in ["reader", "writer", "withdrawn", "revoked"]}
        for name, key in keys.items():
            admin("grant", key["id"], "read" if name == "reader" else "write", "photos")
        admin("withdraw", keys["withdrawn"]["id"], "photos")
        admin("revoke-key", keys["revoked"]["id"])
        RECORDED.write_text(json.dumps({"keys": keys}))

    def last_moment(self):
        super().last_moment()
        RECORDED.write_text(json.dumps(json.loads(RECORDED.read_text()) | {"seen": describe(client())}))


class After(upgrade.After):
    """Its tests run in the order of their names, and the first changes nothing."""

    buckets = ("more", "photos")
    maxDiff = None

    def test_all_has_the_same_dates_checksums_and_metadata(self):
        for s3 in map(client_without_retries, ENDPOINTS):
            seen = describe(s3)
            for name, before in json.loads(RECORDED.read_text())["seen"].items():
                self.assert_includes(seen.pop(name), before, name)
            self.assertEqual(seen, {})
            for key, body in BODIES.items():
                self.assertTrue(s3.get_object(**at(key))["Body"].read() == body, key)
            self.assert_fails("NoSuchKey", s3.get_object, **at("deleted on a condition"))
            self.assert_fails("NoSuchCORSConfiguration", s3.get_bucket_cors, Bucket="more")
            self.assert_fails("NoSuchBucket", s3.list_objects_v2, Bucket="removed")
            self.assertEqual(s3.get_object(**at("in parts"), PartNumber=2)["Body"].read(), LAST_PART)

    def assert_includes(self, now, before, name):
        """This build may say more about a thing than the old one did."""
        now, before = (it if isinstance(it, list) else [it] for it in [now, before])
        self.assertEqual(len(now), len(before), name)
        for ours, theirs in zip(now, before):
            self.assertEqual({field: ours.get(field) for field in theirs}, theirs, name)

    def test_conditions_and_uploads_go_on(self):
        s3 = self.s3
        self.assert_fails("PreconditionFailed", s3.put_object, **at("made again"), IfNoneMatch="*")
        s3.put_object(**at("deleted on a condition"), Body=b"new", IfNoneMatch="*")
        s3.put_object(**at("swapped"), Body=b"fourth", IfMatch=s3.head_object(**at("swapped"))["ETag"])
        [listed] = s3.list_multipart_uploads(Bucket="more")["Uploads"]
        upload = at("open") | {"UploadId": listed["UploadId"]}
        fields = ["PartNumber", "ETag", "ChecksumSHA256"]
        parts = [{field: part[field] for field in fields} for part in s3.list_parts(**upload)["Parts"]]
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        s3.delete_object(**at("in parts"))
        self.bucket = "more"
        whole = FIRST_PART + LAST_PART
        for key, body in {"deleted on a condition": b"new", "swapped": b"fourth", "open": whole, "copied": whole}.items():
            self.assert_holds(key, body)
        self.assert_has(self.second.head_object(**at("open")), HEADERS)
        self.assertEqual(self.second.get_object_tagging(**at("open"))["TagSet"], TAGS)
        s3.create_bucket(Bucket="removed")
        self.assertEqual(s3.list_objects_v2(Bucket="removed")["KeyCount"], 0)

    def test_each_key_has_the_rights_that_it_had(self):
        keys = json.loads(RECORDED.read_text())["keys"]
        reader, writer, withdrawn, revoked = (
            client(aws_access_key_id=keys[name]["id"], aws_secret_access_key=keys[name]["secret"])
            for name in ["reader", "writer", "withdrawn", "revoked"]
        )
        anybody, private = client(config=Config(signature_version=UNSIGNED)), upgrade.at("conditional")
        self.assertEqual(anybody.get_object(**at("headers"))["Body"].read(), b"text")
        self.assertEqual(reader.get_object(**private)["Body"].read(), b"once")
        writer.put_object(**upgrade.at("by the writer"))
        self.assert_fails("AccessDenied", writer.put_object, **at("by the writer"))
        self.assert_fails("AccessDenied", reader.put_object, **private)
        self.assert_fails("AccessDenied", anybody.get_object, **private)
        self.assert_fails("AccessDenied", withdrawn.get_object, **private)
        self.assert_fails("InvalidAccessKeyId", revoked.get_object, **private)
