"""A cluster that commit 13e223f wrote, as `upgrade.tar.gz` has it, is served by this build.

The archive is the folder of `cairn dev --disks 1 --disk-size 64MiB --set cluster.seal_every=2s`. That build ran `Before`,
with one node's disk rolled back between its two halves, and was then stopped with SIGTERM.
"""

import unittest

from support import ENDPOINTS, KIB, MIB, BucketTest, client, client_without_retries

SMALL = {f"small/{number}": f"value {number}".encode() * number for number in range(40)}
LARGE = bytes(range(251)) * (10 * KIB)
FIRST_PART, LAST_PART = b"first" * MIB, b"last"
TAGS = [{"Key": "album", "Value": "harbour"}]
CORS = [{"AllowedMethods": ["GET"], "AllowedOrigins": ["https://example.com"]}]


def at(key):
    return {"Bucket": "photos", "Key": key}


class Before(unittest.TestCase):
    """Not run as a test: it only records what is in the archive."""

    def first_half(self):
        s3 = client()
        s3.create_bucket(Bucket="photos")
        s3.create_bucket(Bucket="removed")
        s3.put_bucket_cors(Bucket="photos", CORSConfiguration={"CORSRules": CORS})
        for key in [*SMALL, "deleted long ago", "deleted just now"]:
            s3.put_object(**at(key), Body=b"overwritten")

    def second_half(self):
        s3 = client()
        s3.delete_bucket(Bucket="removed")
        s3.delete_object(**at("deleted long ago"))
        for key, body in SMALL.items():
            s3.put_object(**at(key), Body=body)
        s3.put_object(**at("large"), Body=LARGE, Metadata={"camera": "pinhole"})
        s3.put_object(**at("conditional"), Body=b"once", IfNoneMatch="*")
        s3.put_object(**at("tagged at once"), Body=b"value", Tagging="album=harbour")
        for key in ["tagged later", "tagged and copied", "untagged"]:
            s3.put_object(**at(key), Body=b"value", Tagging="album=none")
            s3.put_object_tagging(**at(key), Tagging={"TagSet": TAGS})
        s3.copy_object(**at("tagged and copied"), CopySource=at("tagged and copied"), MetadataDirective="REPLACE")
        s3.delete_object_tagging(**at("untagged"))
        upload = at("unfinished") | {"UploadId": s3.create_multipart_upload(**at("unfinished"))["UploadId"]}
        s3.upload_part(**upload, PartNumber=1, Body=FIRST_PART)

    def last_moment(self):
        client().delete_object(**at("deleted just now"))


class After(BucketTest):
    buckets = ("photos",)

    def setUp(self):
        self.bucket = "photos"

    def tags(self, key, s3):
        return s3.get_object_tagging(**at(key))["TagSet"]

    def test_all_is_there_and_can_be_changed(self):
        tagged = ["tagged at once", "tagged later", "tagged and copied"]
        self.assertEqual(self.keys(), sorted([*SMALL, *tagged, "untagged", "large", "conditional"]))
        for s3 in map(client_without_retries, ENDPOINTS):
            self.assertEqual([bucket["Name"] for bucket in s3.list_buckets()["Buckets"]], list(self.buckets))
            self.assertEqual(s3.get_bucket_cors(Bucket="photos")["CORSRules"], CORS)
            for key, body in (SMALL | {"large": LARGE, "conditional": b"once"}).items():
                self.assertTrue(s3.get_object(**at(key))["Body"].read() == body, key)
            self.assertEqual(s3.head_object(**at("large"))["Metadata"], {"camera": "pinhole"})
            for key in ["deleted long ago", "deleted just now"]:
                self.assert_fails("NoSuchKey", s3.get_object, **at(key))
            self.assertEqual([self.tags(key, s3) for key in [*tagged, "untagged"]], [TAGS] * 3 + [[]])

        self.assert_fails("PreconditionFailed", self.put, "conditional", IfNoneMatch="*")
        self.s3.copy_object(**at("tagged later"), CopySource=at("tagged later"), MetadataDirective="REPLACE")
        self.s3.delete_object_tagging(**at("tagged and copied"))
        self.put("tagged at once")
        self.assertEqual([self.tags(key, self.second) for key in tagged], [[], TAGS, []])

        [listed] = self.s3.list_multipart_uploads(Bucket="photos")["Uploads"]
        upload = at("unfinished") | {"UploadId": listed["UploadId"]}
        self.s3.upload_part(**upload, PartNumber=2, Body=LAST_PART)
        parts = [{name: part[name] for name in ["PartNumber", "ETag"]} for part in self.s3.list_parts(**upload)["Parts"]]
        self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        self.assert_holds("unfinished", FIRST_PART + LAST_PART)
