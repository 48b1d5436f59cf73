"""A copy onto itself leaves a long object's bytes in place where it can, and gives the same answers as any copy."""

import hashlib
import os
import zlib

import encryption
from encryption import MANAGED, customer, way_of
from support import MIB, b64, etag
from wire import metric

BODY = os.urandom(6 * MIB)
NEW = {"Metadata": {"state": "new"}, "ContentType": "text/new"}


class NewMetadata(encryption.EncryptionTest):
    def change(self, writes, key="k", **options):
        """Checks whether it `writes` the bytes again."""
        before = metric("s3_received_bytes_total")
        answer = self.s3.copy_object(**self.at(key), CopySource=self.at(key), MetadataDirective="REPLACE", **NEW, **options)
        self.assertEqual(metric("s3_received_bytes_total") - before, len(BODY) if writes else 0)
        return answer

    def set_versioning(self, status):
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": status})

    def test_the_bytes_their_digests_and_the_tags_stay(self):
        put = self.put("k", BODY, Tagging="a=1", ChecksumAlgorithm="SHA256", Metadata={"old": "1"})
        digests = {"ETag": etag(BODY), "ChecksumSHA256": put["ChecksumSHA256"]}
        self.assert_has(self.change(False)["CopyObjectResult"], digests)
        self.assert_has(self.head("k", ChecksumMode="ENABLED"), NEW | digests | {"ContentLength": len(BODY)})
        self.assertEqual(self.second.get_object_tagging(**self.at("k"))["TagSet"], [{"Key": "a", "Value": "1"}])
        self.assert_holds("k", BODY)

    def test_another_checksum_is_computed(self):
        self.put("k", BODY, ChecksumAlgorithm="CRC32")
        self.change(False, ChecksumAlgorithm="SHA1")
        self.assert_has(self.head("k", ChecksumMode="ENABLED"), {"ChecksumSHA1": b64(hashlib.sha1(BODY).digest()), "ChecksumCRC32": None})

    def test_an_object_in_parts_becomes_one_of_a_single_part(self):
        self.in_parts("k", {1: BODY[: 5 * MIB + 3], 2: BODY[5 * MIB + 3 :]})
        self.change(False, ChecksumAlgorithm="CRC32")
        whole = {"ETag": etag(BODY), "ChecksumCRC32": b64(zlib.crc32(BODY).to_bytes(4, "big")), "ContentLength": len(BODY)}
        self.assert_has(self.head("k", ChecksumMode="ENABLED", PartNumber=1), whole | NEW)
        self.assert_holds("k", BODY)
        self.assertEqual(self.read("k", Range=f"bytes={5 * MIB}-{5 * MIB + 9}"), BODY[5 * MIB :][:10])

    def test_conditions_are_judged(self):
        self.put("k", BODY)
        for condition in [{"CopySourceIfMatch": etag(b"other")}, {"IfMatch": etag(b"other")}, {"IfNoneMatch": "*"}]:
            self.assert_fails("PreconditionFailed", self.change, False, **condition)
        self.assertEqual(self.head("k")["Metadata"], {})

    def test_each_version_has_its_own_metadata_and_outlasts_the_others(self):
        self.put("k", BODY)
        self.set_versioning("Enabled")
        first, second = (self.change(False)["VersionId"] for _ in range(2))
        self.assertEqual([self.head("k", VersionId=it)["Metadata"] for it in ["null", first, second]], [{}, NEW["Metadata"], NEW["Metadata"]])
        self.set_versioning("Suspended")
        self.change(False)
        self.assert_has(self.head("k", VersionId="null"), NEW)
        for version in [second, first, "null"]:
            self.assertTrue(self.read("k", VersionId=version) == BODY)
            self.s3.delete_object(**self.at("k"), VersionId=version)
        self.assertNotIn("Versions", self.s3.list_object_versions(Bucket=self.bucket))

    def test_a_version_has_only_the_lock_that_it_was_given(self):
        self.set_versioning("Enabled")
        self.s3.put_object_lock_configuration(Bucket=self.bucket, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
        self.put("k", BODY)
        held, free = (self.change(False, **lock)["VersionId"] for lock in [{"ObjectLockLegalHoldStatus": "ON"}, {}])
        self.assert_fails("AccessDenied", self.s3.delete_object, **self.at("k"), VersionId=held)
        self.s3.delete_object(**self.at("k"), VersionId=free)
        self.assert_holds("k", BODY)

    def test_the_bytes_are_written_again_only_if_their_key_changes(self):
        self.put("k", BODY)
        steps = [
            (True, MANAGED, {}),
            (False, MANAGED, {}),
            (False, {}, {}),
            (True, customer("a"), customer("a")),
            (False, customer("a") | customer("a", "CopySource"), customer("a")),
            (False, customer("a") | customer("a", "CopySource") | {"ChecksumAlgorithm": "SHA1"}, customer("a")),
            (True, customer("b") | customer("a", "CopySource"), customer("b")),
        ]
        for writes, options, key in steps:
            before = self.s3.list_objects_v2(Bucket=self.bucket)["Contents"][0]["ETag"]
            answer = self.change(writes, **options)
            self.assertEqual(way_of(answer), "customer" if key else "AES256")
            self.assertEqual(answer["CopyObjectResult"]["ETag"] == before, not (writes and key))
            self.assertTrue(self.read("k", **key) == BODY)
        self.assert_fails("InvalidArgument", self.change, False, **customer("b"), **customer("a", "CopySource"))
        self.assertIsNone(way_of(self.change(True, **customer("b", "CopySource"))))
        self.by_default()
        self.assertEqual(way_of(self.change(True)), "AES256")
        self.assert_holds("k", BODY)

    def test_an_encrypted_object_in_parts_is_written_again_once(self):
        self.in_parts("k", {1: BODY[: 5 * MIB], 2: BODY[5 * MIB :]}, begin=MANAGED)
        for writes in [True, False]:
            self.assertEqual(self.change(writes)["CopyObjectResult"]["ETag"], etag(BODY))
            self.assert_holds("k", BODY)
