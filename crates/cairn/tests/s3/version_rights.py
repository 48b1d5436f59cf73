"""Who may read and destroy a bucket's history."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from botocore.exceptions import ClientError
from intruders import ANONYMOUS, Key, Test
from support import ENDPOINTS
from versioning import VersionedTest, tags
from wire import Answer, Signed

ERASURE = b"<Delete><Object><Key>old</Key><VersionId>null</VersionId></Object></Delete>"


class Rights(VersionedTest, Test):
    def setUp(self):
        super().setUp()
        self.first = self.put("old", b"1", Tagging="mark=kept")["VersionId"]
        self.marker = self.delete("old")["VersionId"]
        [self.last] = self.add("old", b"2")
        self.history = [self.last, self.marker, self.first, "null"]
        self.writer = Key("write", self.bucket).s3

    def assert_history_is_whole(self):
        self.assertEqual(self.ids("old")[-4:], self.history)
        self.assertEqual([self.read("old", VersionId=it) for it in (self.last, self.first, "null")], [b"2", b"1", b"from before"])
        self.assert_has(self.s3.get_object_tagging(**self.at("old"), VersionId=self.first), tags("kept")["Tagging"])

    def batch_errors(self, *objects):
        answer = self.writer.delete_objects(Bucket=self.bucket, Delete={"Objects": list(objects)})
        return [error["Code"] for error in answer.get("Errors", [])]

    def writes(self):
        upload, parts = self.upload_one_part("old", b"part")
        self.put("source")
        return [
            partial(self.writer.put_object, **self.at("old")),
            partial(self.writer.put_object, **self.at("old"), IfMatch="*"),
            partial(self.copy, "old", "source", s3=self.writer),
            partial(self.copy, "old", "old", self.first, s3=self.writer),
            partial(self.copy, "old", "old", s3=self.writer, MetadataDirective="REPLACE"),
            partial(self.writer.complete_multipart_upload, **upload, **parts),
            partial(self.writer.delete_object, **self.at("old"), IfMatch="*"),
            partial(self.writer.delete_object, **self.at("old")),
        ]

    def hold_back(self, key, method, target, body, meanwhile):
        """The answer to a request that is admitted before `meanwhile`, and gets its body afterwards."""
        with Signed(method, f"/{self.bucket}{target}", body, {"Expect": "100-continue"}, **key.identity).begin(0) as held:
            self.assertEqual(held.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n")
            meanwhile()
            held.sendall(body)
            return Answer(held, method).body

    def test_a_body_that_is_held_back_does_not_outlast_the_right_to_destroy(self):
        self.set_status("Suspended")
        for request in ("POST", "?delete", ERASURE), ("PUT", "/old", b"late"):
            with self.subTest(request):
                key = Key("owner", self.bucket)
                self.assertIn(b"AccessDenied", self.hold_back(key, *request, partial(key.grant, "write", self.bucket)))
        self.assert_history_is_whole()

    def test_a_writer_that_names_the_null_version_as_versioning_begins_changes_no_other(self):
        def enable_and_cover():
            self.set_status("Enabled")
            self.put("old", b"new", Tagging="mark=kept")

        for request in ("POST", "?delete", ERASURE), ("PUT", "/old?tagging&versionId=null", b"<Tagging><TagSet/></Tagging>"):
            with self.subTest(request):
                Test.setUp(self)
                self.put("old")
                key = Key("write", self.bucket)
                self.assertIn(b"ServiceUnavailable", self.hold_back(key, *request, enable_and_cover))
                self.assertIn(b"AccessDenied", self.hold_back(key, *request, lambda: None))
                self.assertEqual((self.read("old"), self.ids()[1:]), (b"new", ["null"]))
                self.assert_has(self.s3.get_object_tagging(**self.at("old")), tags("kept")["Tagging"])

    def test_a_writer_only_adds_to_the_history(self):
        for version in self.history:
            at = self.at("old") | {"VersionId": version}
            self.assert_denied(self.writer.delete_object, **at)
            self.assert_denied(self.writer.delete_object, **at, IfMatch="*")
            self.assert_denied(self.writer.put_object_tagging, **at, **tags("changed"))
            self.assert_denied(self.writer.delete_object_tagging, **at)
            self.assertEqual(self.batch_errors({"Key": "old", "VersionId": version}, {"Key": "other"}), ["AccessDenied"])
        self.assert_denied(self.set_status, "Suspended", self.writer)
        self.assert_denied(self.writer.delete_bucket, Bucket=self.bucket)
        added = [write()["VersionId"] for write in [partial(self.copy, "old", "old", "null", s3=self.writer), *self.writes()]]
        self.assertEqual(self.ids("old")[:-4], added[::-1])
        self.assert_history_is_whole()

    def test_in_a_suspended_bucket_a_writer_replaces_no_null_version_that_is_history(self):
        self.set_status("Suspended")
        for write in self.writes():
            self.assert_denied(write)
        self.assert_fails("InvalidRequest", self.copy, "old", "old", "null", s3=self.writer, MetadataDirective="REPLACE")
        self.assertEqual(self.batch_errors({"Key": "old"}, {"Key": "old", "VersionId": "null"}), ["AccessDenied"] * 2)
        self.assert_history_is_whole()
        self.delete("old", VersionId="null")
        for body in b"3", b"4":
            self.writer.put_object(**self.at("old"), Body=body)
        self.assertEqual((self.read("old"), self.ids("old")), (b"4", ["null", *self.history[:-1]]))

    def test_writes_that_meet_the_suspension_replace_none_either(self):
        def attack(write):
            while not over.is_set():
                with contextlib.suppress(ClientError):
                    write(**self.at("old"))

        over, thief = threading.Event(), Key("write", self.bucket)
        with ThreadPoolExecutor(6) as threads:
            attacks = [threads.submit(attack, write) for s3 in map(thief.client, ENDPOINTS) for write in (s3.put_object, s3.delete_object)]
            try:
                for status in ["Suspended", "Enabled"] * 40:
                    self.set_status(status)
            finally:
                over.set()
        self.assertEqual([it.exception() for it in attacks], [None] * 6)
        self.assertEqual(self.read("old", VersionId="null"), b"from before")

    def test_a_writer_deletes_the_null_version_of_a_bucket_that_never_had_others(self):
        Test.setUp(self)
        self.put("key")
        Key("write", self.bucket).s3.delete_object(**self.at("key"), VersionId="null")
        self.assertEqual(self.ids(), [])

    def test_a_public_bucket_shows_strangers_only_what_is_current(self):
        self.s3.put_bucket_acl(Bucket=self.bucket, ACL="public-read")
        self.s3.create_bucket(Bucket=(theirs := f"{self.bucket}-2"))
        neighbour, reader = Key("owner", theirs).s3, Key("read", self.bucket).s3
        for stranger in ANONYMOUS, neighbour:
            for named in {}, {"VersionId": self.last}:
                self.assertEqual(stranger.get_object(**self.at("old"), **named)["Body"].read(), b"2")
            self.assert_denied(stranger.list_object_versions, Bucket=self.bucket)
            attributes = partial(stranger.get_object_attributes, ObjectAttributes=["ETag"])
            for version in self.first, "null":
                at = self.at("old") | {"VersionId": version}
                for read in stranger.get_object, stranger.head_object, stranger.get_object_tagging, attributes:
                    self.assert_denied(read, **at)
                self.assert_denied(neighbour.copy_object, Bucket=theirs, Key="copy", CopySource=at)
        self.assertEqual(reader.get_object(**self.at("old"), VersionId=self.first)["Body"].read(), b"1")
        self.assertEqual(len(reader.list_object_versions(Bucket=self.bucket)["Versions"]), 3)
