"""What S3's clients and the access log see of a version that the console has restored."""

import json
import os
from datetime import UTC, datetime, timedelta
from urllib.parse import urlencode

from encryption import BY_DEFAULT, MANAGED, customer
from intruders import TOKEN, ask_admin, command
from support import MIB
from traffic import WithALog

KEY = "a folder/.env é&+"


class Restore(WithALog):
    def setUp(self):
        super().setUp()
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})

    def ask(self, method, path, token=TOKEN, **query):
        return ask_admin(method, f"/v1/{path}?{urlencode({'bucket': self.bucket, 'key': KEY} | query)}", token)

    def restore(self, version, token=TOKEN):
        current = json.loads(self.ask("GET", "versions").body)["versions"][0]
        return self.ask("POST", "restore", token, version=version, over=current["order"])

    def whole(self, **more):
        """All that a client learns of the current version, but for its id and date."""
        got = self.s3.get_object(**self.at(KEY), ChecksumMode="ENABLED", **more)
        del got["ResponseMetadata"], got["VersionId"], got["LastModified"]
        parts = self.s3.get_object_attributes(**self.at(KEY), ObjectAttributes=["ObjectParts"], **more).get("ObjectParts")
        return got | {"Body": got["Body"].read(), "Parts": parts, "Tags": self.s3.get_object_tagging(**self.at(KEY))["TagSet"]}

    def assert_comes_back(self, version, **more):
        before = self.whole(**more)
        self.put(KEY, b"spoiled")
        self.s3.delete_object(**self.at(KEY))
        answer = self.restore(version)
        self.assertEqual(answer.status, 200, answer.body)
        # The copy must not need its source.
        self.s3.delete_object(**self.at(KEY), VersionId=version)
        self.assertEqual(self.whole(**more), before)

    def test_headers_tags_checksums_parts_and_encryption_come_back(self):
        headers = {"ContentType": "text/x-env", "CacheControl": "no-store", "Metadata": {"by": "ann"}, "Tagging": "old=1"}
        for encryption, secret in ({}, {}), (MANAGED, {}), (customer(), customer()):
            for body in b"", os.urandom(MIB + 1):
                version = self.put(KEY, body, ChecksumAlgorithm="SHA256", **headers, **encryption)["VersionId"]
                self.s3.put_object_tagging(**self.at(KEY), Tagging={"TagSet": [{"Key": "changed", "Value": "later"}]})
                self.assert_comes_back(version, **secret)
            upload = self.at(KEY) | {"UploadId": self.s3.create_multipart_upload(**self.at(KEY), **headers, **encryption)["UploadId"]}
            parts = [
                {"PartNumber": number, "ETag": self.s3.upload_part(**upload, PartNumber=number, Body=os.urandom(size), **secret)["ETag"]}
                for number, size in [(1, 5 * MIB), (2, 7)]
            ]
            self.assert_comes_back(self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts}, **secret)["VersionId"], **secret)

    def test_the_copy_follows_the_buckets_encryption_and_leaves_the_lock_behind(self):
        self.s3.put_object_lock_configuration(Bucket=self.bucket, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
        lock = {"ObjectLockMode": "GOVERNANCE", "ObjectLockRetainUntilDate": datetime.now(UTC) + timedelta(days=1)}
        version = self.put(KEY, b"plain", **lock)["VersionId"]
        self.s3.put_bucket_encryption(Bucket=self.bucket, ServerSideEncryptionConfiguration=BY_DEFAULT)
        self.assertEqual(self.restore(version).status, 200)
        copy = self.whole()
        self.assertEqual((copy["Body"], copy["ServerSideEncryption"], copy.get("ObjectLockMode")), (b"plain", "AES256", None))
        self.s3.delete_object(**self.at(KEY), VersionId=version, BypassGovernanceRetention=True)

    def test_a_marker_or_a_version_that_is_gone_is_refused(self):
        gone = self.put(KEY)["VersionId"]
        marker = self.s3.delete_object(**self.at(KEY))["VersionId"]
        self.s3.delete_object(**self.at(KEY), VersionId=gone)
        self.assertEqual([self.restore(it).status for it in (marker, gone, "nonsense")], [404, 404, 400])

    def test_the_log_says_whose_token_read_deleted_and_restored_which_version_and_gave_which_command(self):
        token = "Bearer " + command("create-token", name="bea")["token"]
        old = self.put(KEY)["VersionId"]
        link = json.loads(self.ask("GET", "objects", token, prefix=KEY).body)["objects"][0]["link"]
        self.assertEqual(ask_admin("GET", link, None).status, 200)
        self.assertEqual(ask_admin("GET", link.replace("by=bea", "by=bob"), None).status, 403)
        self.assertEqual(self.ask("DELETE", "object", token).status, 200)
        marker = self.s3.list_object_versions(Bucket=self.bucket)["DeleteMarkers"][0]["VersionId"]
        new = json.loads(self.restore(old, token).body)
        grant = {"command": "grant", "id": "NOBODY", "right": "read", "bucket": self.bucket}
        self.assertEqual(ask_admin("POST", "/v1/commands", token, grant).status, 409)
        fields = "operation object version_id source_version_id added_marker status"
        self.assertCountEqual(
            self.lines(5, fields, admin_token="bea", bucket=self.bucket),
            [
                ["Admin /v1/objects", KEY, None, None, None, 200],
                ["Admin /download", KEY, old, None, None, 200],
                ["Admin /v1/object", KEY, None, None, marker, 200],
                ["Admin /v1/restore", KEY, new, old, None, 200],
                ["Admin /v1/commands grant", "NOBODY", None, None, None, 409],
            ],
        )
