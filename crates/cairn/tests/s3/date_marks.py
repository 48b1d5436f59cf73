"""Conditions on dates, after clocks that were ahead have been put right. `date_marks.rs` sets the clocks."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from support import BucketTest, etag

MORE_THAN_A_DISK_KEEPS = 2100
WRITES = ["put", "conditional put", "completion", "copy"]


class Dated(BucketTest):
    def setUp(self):
        self.bucket = "dated"

    def date(self, key):
        return self.second.head_object(**self.at(key))["LastModified"]


class WhileAhead(Dated):
    def test_objects_are_put_and_deleted(self):
        self.s3.create_bucket(Bucket=self.bucket)
        for key in WRITES:
            self.put(key, b"old")
            self.put(f"date of {key}", self.date(key).isoformat().encode())
            self.s3.delete_object(**self.at(key))
        time.sleep(1)

        def put_and_delete(number):
            self.put(f"later/{number}")
            self.s3.delete_object(**self.at(f"later/{number}"))

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(put_and_delete, range(MORE_THAN_A_DISK_KEEPS)))


class Afterwards(Dated):
    def write(self, key, how):
        if how == "completion":
            upload, parts = self.upload_one_part(key, b"new")
            self.s3.complete_multipart_upload(**upload, **parts)
        elif how == "copy":
            self.put("source", b"new")
            self.s3.copy_object(**self.at(key), CopySource=self.at("source"))
        else:
            self.put(key, b"new", **({"IfNoneMatch": "*"} if how == "conditional put" else {}))

    def assert_is_told_from(self, key, old):
        at, head = self.at(key), self.second.head_object(**self.at(key))
        own, tag = head["LastModified"], head["ETag"]
        self.assertLessEqual(own, datetime.now(UTC))
        self.assertEqual(self.read(key, IfModifiedSince=old), b"new")
        self.assertEqual(self.third.head_object(**at, IfModifiedSince=old)["ETag"], tag)
        refusal = self.assert_fails("AmbiguousDate", self.read, key, IfUnmodifiedSince=old)
        self.assertIn("If-Match", refusal["Error"]["Message"])
        self.assert_fails("409", self.s3.head_object, **at, IfUnmodifiedSince=old)
        upload = self.at("target")
        upload["UploadId"] = self.s3.create_multipart_upload(**upload)["UploadId"]
        for condition in [{"CopySourceIfModifiedSince": old}, {"CopySourceIfUnmodifiedSince": old}]:
            self.assert_fails("AmbiguousDate", self.s3.copy_object, **self.at("target"), CopySource=at, **condition)
            self.assert_fails("AmbiguousDate", self.s3.upload_part_copy, **upload, PartNumber=1, CopySource=at, **condition)
        self.assert_fails("AmbiguousDate", self.s3.delete_object, **at, IfMatchLastModifiedTime=own)
        batch = self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": key, "LastModifiedTime": own}]})
        self.assertEqual([error["Code"] for error in batch["Errors"]], ["AmbiguousDate"])

        # ETags, and the dates that no earlier object can have had, tell as they always do.
        self.assertEqual(self.read(key, IfMatch=tag, IfUnmodifiedSince=old), b"new")
        self.assert_fails("PreconditionFailed", self.read, key, IfMatch=etag(b"old"))
        self.assert_fails("304", self.read, key, IfNoneMatch=tag)
        self.assert_fails("304", self.read, key, IfModifiedSince=old + timedelta(hours=1))
        self.assert_fails("PreconditionFailed", self.read, key, IfUnmodifiedSince=own - timedelta(seconds=1))
        self.assert_fails("PreconditionFailed", self.s3.delete_object, **at, IfMatchLastModifiedTime=old)
        self.s3.copy_object(**self.at("target"), CopySource=at, CopySourceIfMatch=tag)

    def test_a_new_object_does_not_pass_for_the_deleted_one(self):
        for key in WRITES:
            old = datetime.fromisoformat(self.read(f"date of {key}").decode())
            self.assertGreater(old, datetime.now(UTC))
            self.write(key, how=key)
            self.assert_is_told_from(key, old)
            self.s3.put_object_tagging(**self.at(key), Tagging={"TagSet": [{"Key": "album", "Value": "harbour"}]})
            self.assert_is_told_from(key, old)
            self.s3.copy_object(**self.at(key), CopySource=self.at(key), MetadataDirective="REPLACE")
            self.assert_is_told_from(key, old)
            self.put(key, b"new")
            self.assert_is_told_from(key, old)
        self.s3.delete_object(**self.at("copy"), IfMatch=etag(b"new"), IfMatchLastModifiedTime=self.date("copy"))
        self.assert_fails("NoSuchKey", self.read, "copy")

    def test_a_download_is_not_resumed_by_a_date(self):
        self.put("resumed", b"whole")
        date = self.s3.head_object(**self.at("resumed"))["ResponseMetadata"]["HTTPHeaders"]["last-modified"]

        def add_condition(request, **_):
            request.headers["If-Range"] = date

        self.second.meta.events.register("before-sign.s3.GetObject", add_condition)
        self.addCleanup(self.second.meta.events.unregister, "before-sign.s3.GetObject", add_condition)
        self.assertEqual(self.read("resumed", Range="bytes=2-"), b"whole")


class OnceForgotten(Dated):
    def test_only_objects_that_were_marked_before_still_are(self):
        self.assert_fails("AmbiguousDate", self.read, "put", IfUnmodifiedSince=self.date("put"))
        self.s3.delete_object(**self.at("put"))
        for key in ["put", "later/2099", "another"]:
            self.put(key, b"new")
            self.assertLessEqual(self.date(key), datetime.now(UTC))
            self.assert_fails("304", self.read, key, IfModifiedSince=self.date(key))
            self.assertEqual(self.read(key, IfUnmodifiedSince=self.date(key)), b"new")


class InOneSecond(BucketTest):
    def test_new_bytes_get_no_304_and_other_conditions_on_their_date_hold(self):
        shared = 0
        for key in map(str, range(10)):
            self.put(key, b"old")
            old = self.s3.head_object(**self.at(key))["LastModified"]
            self.assert_fails("304", self.read, key, IfModifiedSince=old)
            self.put(key, b"new")
            self.assertEqual(self.read(key, IfModifiedSince=old), b"new")
            new = self.s3.head_object(**self.at(key))["LastModified"]
            self.assertEqual(self.read(key, IfUnmodifiedSince=new), b"new")
            self.assert_fails("304", self.read, key, IfModifiedSince=new + timedelta(seconds=1))
            shared += new == old
        self.assertGreater(shared, 0)
