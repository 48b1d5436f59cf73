"""Versions and delete markers, as boto3 sees them."""

import itertools
import os
import re
from functools import partial

from botocore.config import Config
from support import ENDPOINTS, MIB, BucketTest, at_once, client, etag
from wire import Form, Request, Signed


def tags(value):
    return {"Tagging": {"TagSet": [{"Key": "mark", "Value": value}]}}


def headers_of(answer):
    return answer["ResponseMetadata"]["HTTPHeaders"]


class VersionedTest(BucketTest):
    """The key `old` was put before versioning was enabled."""

    signer = client(ENDPOINTS[2], config=Config(signature_version="s3v4"))

    def setUp(self):
        super().setUp()
        self.assertNotIn("VersionId", self.put("old", b"from before"))
        self.set_status("Enabled")

    def set_status(self, status, s3=None, **more):
        (s3 or self.third).put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": status} | more)

    def add(self, key, *bodies):
        return [self.put(key, body)["VersionId"] for body in bodies]

    def delete(self, key, **options):
        return self.s3.delete_object(**self.at(key), **options)

    def copy(self, key, source, version=None, s3=None, **options):
        source = self.at(source) | ({"VersionId": version} if version else {})
        return (s3 or self.s3).copy_object(**self.at(key), CopySource=source, **options)

    def ids(self, prefix=""):
        """Of versions and markers, in the order of the answer, which boto3 does not keep."""
        url = self.signer.generate_presigned_url("list_object_versions", {"Bucket": self.bucket, "Prefix": prefix})
        answer = Request("GET", url).send()
        self.assertEqual(answer.status, 200, answer.body)
        return re.findall("<VersionId>(.*?)<", answer.body.decode())


class Versions(VersionedTest):
    def test_the_status_is_set_and_read_and_bad_ones_change_nothing(self):
        self.assert_fails("MalformedXML", self.set_status, "Disabled")
        self.assert_fails("MalformedXML", self.set_status, "Suspended", MFADelete="Perhaps")
        self.assert_fails("NotImplemented", self.set_status, "Suspended", MFADelete="Enabled")
        put = partial(self.s3.put_bucket_versioning, Bucket=self.bucket)
        self.assert_fails("NotImplemented", put, VersioningConfiguration={"Status": "Suspended"}, MFA="device 123456")
        self.assert_fails("IllegalVersioningConfigurationException", put, VersioningConfiguration={})
        self.assertEqual(self.second.get_bucket_versioning(Bucket=self.bucket)["Status"], "Enabled")
        self.set_status("Suspended", MFADelete="Disabled")
        self.assertEqual(self.second.get_bucket_versioning(Bucket=self.bucket)["Status"], "Suspended")

    def test_each_version_keeps_its_bytes_metadata_and_tags(self):
        first = self.put("old", b"first", Metadata={"n": "1"}, Tagging="mark=1")["VersionId"]
        [second] = self.add("old", b"the second")
        self.assertEqual(self.ids(), [second, first, "null"])
        for version, body in (first, b"first"), (second, b"the second"), ("null", b"from before"), (None, b"the second"):
            at = self.at("old") | ({"VersionId": version} if version else {})
            named = {"VersionId": version or second}
            self.assertEqual(self.second.get_object(**at)["Body"].read(), body)
            self.assertEqual(self.second.get_object(**at, Range="bytes=1-3")["Body"].read(), body[1:4])
            self.assert_has(self.second.head_object(**at), named | {"ETag": etag(body), "Metadata": {"n": "1"} if version == first else {}})
            self.assert_has(self.second.get_object_attributes(**at, ObjectAttributes=["ObjectSize"]), named | {"ObjectSize": len(body)})
            self.assert_has(self.second.get_object_tagging(**at), named | {"TagSet": tags("1")["Tagging"]["TagSet"] * (version == first)})
            for answer in self.second.get_object_acl(**at), self.s3.put_object_acl(**at, ACL="private"):
                self.assertEqual(headers_of(answer)["x-amz-version-id"], named["VersionId"])
            self.assert_fails("304", self.second.get_object, **at, IfNoneMatch=etag(body))

    def test_tags_change_in_one_version_and_make_no_other(self):
        first, second = self.add("old", b"1", b"2")
        self.assertEqual(self.s3.put_object_tagging(**self.at("old"), **tags(second))["VersionId"], second)
        for version in first, "null":
            self.assertEqual(self.s3.put_object_tagging(**self.at("old"), VersionId=version, **tags(version))["VersionId"], version)
        for version in first, second, "null":
            self.assert_has(self.second.get_object_tagging(**self.at("old"), VersionId=version), tags(version)["Tagging"])
        self.assertEqual(self.s3.delete_object_tagging(**self.at("old"), VersionId=first)["VersionId"], first)
        self.assertEqual(self.second.get_object_tagging(**self.at("old"), VersionId=first)["TagSet"], [])
        self.assertEqual(self.ids(), [second, first, "null"])
        self.assert_holds("old", b"2")

    def test_a_marker_hides_the_object_until_it_is_deleted(self):
        deleted = self.delete("old")
        marker = deleted["VersionId"]
        self.assertTrue(deleted["DeleteMarker"])
        self.assertEqual((self.keys(), self.ids()), ([], [marker, "null"]))
        told = {"x-amz-delete-marker": "true", "x-amz-version-id": marker}
        s3, attributes = self.second, partial(self.second.get_object_attributes, ObjectAttributes=["ETag"])
        for read in s3.get_object, s3.head_object, s3.get_object_acl, s3.get_object_tagging, attributes:
            missing, refused = ("404", "405") if read == s3.head_object else ("NoSuchKey", "MethodNotAllowed")
            self.assert_has(headers_of(self.assert_fails(missing, read, **self.at("old"))), told)
            by_id = headers_of(self.assert_fails(refused, read, **self.at("old"), VersionId=marker))
            self.assert_has(by_id, told | {"allow": "DELETE"})
            self.assertIn("last-modified", by_id)
        self.assert_fails("MethodNotAllowed", s3.put_object_tagging, **self.at("old"), VersionId=marker, **tags("x"))
        self.assert_fails("NoSuchKey", self.copy, "copy", "old")
        self.assert_fails("InvalidRequest", self.copy, "copy", "old", marker)
        self.assert_has(self.delete("old", VersionId=marker), {"DeleteMarker": True, "VersionId": marker})
        self.assert_holds("old", b"from before")

    def test_deleting_the_current_version_uncovers_the_one_before(self):
        first, second = self.add("old", b"1", b"2")
        for version, uncovered in (second, b"1"), (first, b"from before"):
            for _ in range(2):
                self.assert_has(self.delete("old", VersionId=version), {"DeleteMarker": None, "VersionId": version})
            self.assert_fails("NoSuchVersion", self.read, "old", VersionId=version)
            self.assert_fails("NoSuchVersion", self.copy, "copy", "old", version)
            self.assert_fails("NoSuchVersion", self.s3.put_object_tagging, **self.at("old"), VersionId=version, **tags("x"))
            self.assert_holds("old", uncovered)
        self.delete("old", VersionId="null")
        self.assertNotEqual(headers_of(self.assert_fails("NoSuchKey", self.read, "old")).get("x-amz-delete-marker"), "true")
        self.assertEqual(self.ids(), [])

    def test_an_id_that_is_malformed_or_misplaced_changes_nothing(self):
        [version], [other] = self.add("key", b"1"), self.add("other", b"2")
        for bad in "", "7", "NULL", version[:-1], version + "0", "+" + version[1:], "é" * (len(version) // 2), "0" * 5000:
            self.assert_fails("InvalidArgument", self.read, "key", VersionId=bad)
            self.assert_fails("InvalidArgument", self.delete, "key", VersionId=bad)
            batch = self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": "key", "VersionId": bad}]})
            self.assertEqual([error["Code"] for error in batch["Errors"]], ["InvalidArgument"])
        self.assert_fails("InvalidArgument", self.copy, "copy", "key", "7")
        self.assert_fails("NoSuchVersion", self.read, "key", VersionId=other)
        self.delete("key", VersionId=other)
        for method, query in ("PUT", "/key?"), ("POST", "/key?uploads&"), ("DELETE", "?"), ("POST", "?delete&"):
            self.assertEqual(Signed(method, f"/{self.bucket}{query}versionId={version}").send().status, 501)
        self.assertEqual(self.ids(), [version, "null", other])

    def test_a_suspended_bucket_overwrites_only_the_null_version(self):
        [first] = self.add("old", b"1")
        self.set_status("Suspended")
        self.assertEqual(self.second.head_object(**self.at("old"))["VersionId"], first)
        for body in b"2", b"3":
            self.assertNotIn("VersionId", self.put("old", body))
            self.assertEqual((self.read("old"), self.ids()), (body, ["null", first]))
        self.assert_has(self.delete("old"), {"DeleteMarker": True, "VersionId": "null"})
        self.assertEqual((self.keys(), self.ids()), ([], ["null", first]))
        self.set_status("Enabled")
        [last] = self.add("old", b"4")
        self.assertEqual(self.ids(), [last, "null", first])
        self.assertTrue(self.delete("old", VersionId="null")["DeleteMarker"])
        self.delete("old", VersionId=last)
        self.assert_holds("old", b"1")

    def test_while_suspended_a_copy_of_the_null_version_onto_its_key_is_answered_about_that_version(self):
        self.set_status("Suspended")
        self.delete("marker")
        for key in "covered", "current":
            self.put(key, b"null")
        self.set_status("Enabled")
        self.delete("old")
        for key in "covered", "no-null":
            self.add(key, b"newer")
        self.set_status("Suspended")
        refusals = dict.fromkeys(["old", "covered", "marker"], "InvalidRequest") | dict.fromkeys(["no-null", "none"], "NoSuchVersion")
        for key, code in refusals.items():
            self.assert_fails(code, self.copy, key, key, "null", MetadataDirective="REPLACE")
        self.assert_holds("covered", b"newer")
        self.copy("current", "current", "null", MetadataDirective="REPLACE", Metadata={"new": "yes"})
        self.assert_has(self.second.head_object(**self.at("current")), {"Metadata": {"new": "yes"}, "VersionId": "null"})

    def test_a_copy_reads_any_version_and_always_adds_one(self):
        first, second = self.add("old", b"1", b"2")
        self.assertEqual(self.copy("copy", "old")["CopySourceVersionId"], second)
        made = []
        for version, body in (first, b"1"), ("null", b"from before"):
            answer = self.copy("old", "old", version)
            self.assertEqual((answer["CopySourceVersionId"], self.read("old")), (version, body))
            made.insert(0, answer["VersionId"])
        self.assert_fails("InvalidRequest", self.copy, "old", "old")
        made.insert(0, self.copy("old", "old", MetadataDirective="REPLACE", Metadata={"a": "b"})["VersionId"])
        self.assertEqual(self.ids("old"), [*made, second, first, "null"])
        self.assertEqual([self.second.head_object(**self.at("old"), VersionId=it)["Metadata"] for it in made], [{"a": "b"}, {}, {}])

    def test_an_upload_makes_one_version_however_often_it_is_completed(self):
        large = os.urandom(6 * MIB)
        source, _ = self.add("source", large, b"replaced")
        upload = self.at("key") | {"UploadId": self.s3.create_multipart_upload(**self.at("key"))["UploadId"]}
        copied = self.s3.upload_part_copy(**upload, PartNumber=1, CopySource=self.at("source") | {"VersionId": source})
        self.assertEqual(copied["CopySourceVersionId"], source)
        sent = self.s3.upload_part(**upload, PartNumber=2, Body=b"end")
        self.assertNotIn("x-amz-version-id", headers_of(sent) | headers_of(copied))
        parts = [{"PartNumber": 1, "ETag": copied["CopyPartResult"]["ETag"]}, {"PartNumber": 2, "ETag": sent["ETag"]}]
        complete = partial(self.s3.complete_multipart_upload, **upload, MultipartUpload={"Parts": parts})
        version = complete()["VersionId"]
        self.assertEqual(complete()["VersionId"], version)
        later = [*self.add("key", b"later"), self.delete("key")["VersionId"]]
        self.assertEqual(complete()["VersionId"], version)
        self.assertEqual(self.ids("key"), [*reversed(later), version])
        self.assertTrue(self.read("key", VersionId=version) == large + b"end")
        self.assertEqual(self.read("key", VersionId=version, PartNumber=2), b"end")
        self.delete("key", VersionId=version)
        self.assert_fails("NoSuchUpload", complete)

    def test_conditions_are_about_the_current_version_or_the_one_that_is_named(self):
        first, second = self.add("key", b"1", b"2")
        self.assert_fails("PreconditionFailed", self.put, "key", IfNoneMatch="*")
        self.assert_fails("PreconditionFailed", self.put, "key", IfMatch=etag(b"1"))
        self.assert_fails("PreconditionFailed", self.delete, "key", IfMatch=etag(b"1"))
        self.assert_fails("PreconditionFailed", self.delete, "key", VersionId=first, IfMatch=etag(b"2"))
        self.assertEqual(self.ids("key"), [second, first])
        for _ in range(2):
            self.delete("key", VersionId=first, IfMatch=etag(b"1"))
        marker = self.delete("key", IfMatch=etag(b"2"))["VersionId"]
        self.assert_fails("NoSuchKey", self.put, "key", IfMatch="*")
        racers = [partial(s3.put_object, **self.at("key"), IfNoneMatch="*") for s3 in (self.s3, self.second, self.third) * 3]
        self.assertEqual(at_once(racers).count(None), 1)
        self.assertEqual(self.ids("key")[1:], [marker, second])

    def test_puts_that_race_each_keep_their_version(self):
        made = {}

        def put(s3, body):
            made[s3.put_object(**self.at("key"), Body=body)["VersionId"]] = body

        nodes = itertools.cycle([self.s3, self.second, self.third])
        self.assertEqual(set(at_once(partial(put, next(nodes), b"%d" % number) for number in range(24))), {None})
        self.assertEqual({version: self.read("key", VersionId=version) for version in self.ids("key")}, made)
        self.assertEqual((len(made), self.read("key")), (24, made[self.ids("key")[0]]))

    def test_a_batch_makes_markers_and_deletes_versions(self):
        versions, marker = self.add("key", *[b"x"] * 300), self.delete("key")["VersionId"]
        objects = [{"Key": "old"}, *({"Key": "key", "VersionId": it} for it in [marker, *versions])]
        answer = self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": objects})
        made, null = self.ids()
        expected = [it | {"DeleteMarker": True, "DeleteMarkerVersionId": id_} for it, id_ in zip(objects, [made, marker])] + objects[2:]
        self.assertEqual((answer.get("Errors"), answer["Deleted"], null), (None, expected, "null"))

    def test_a_form_is_told_its_version_and_a_link_is_for_only_one(self):
        first = Form(self.s3.generate_presigned_post(**self.at("key")), b"1").send().headers["x-amz-version-id"]
        [second] = self.add("key", b"2")
        for signature in "s3", "s3v4":
            sign = client(config=Config(signature_version=signature)).generate_presigned_url
            link = sign("get_object", self.at("key") | {"VersionId": first})
            self.assertEqual(Request("GET", link).send().body, b"1")
            self.assertEqual(Request("GET", link.replace(first, second)).send().status, 403)
            for method in "get", "delete":
                self.assertEqual(Request(method.upper(), f"{sign(f'{method}_object', self.at('key'))}&versionId={first}").send().status, 403)
        self.assertEqual(self.ids("key"), [second, first])

    def test_a_key_with_a_zero_byte_has_versions_of_its_own(self):
        self.set_status("Suspended")
        self.put("old\0", b"odd")
        self.set_status("Enabled")
        [version] = self.add("old", b"1")
        newer, marker = self.put("old\0", b"newer")["VersionId"], self.s3.delete_object(**self.at("old\0"))["VersionId"]
        self.assertEqual((self.read("old"), self.keys()), (b"1", ["old"]))
        self.delete("old\0", VersionId=marker)
        self.assertEqual((self.read("old\0"), self.ids()), (b"newer", [version, "null", newer, "null"]))
        self.delete("old\0", VersionId=newer)
        self.assertEqual((self.read("old\0"), self.ids()), (b"odd", [version, "null", "null"]))
        self.delete("old\0", VersionId="null")
        self.assertEqual(self.keys(), ["old"])

    def test_a_page_that_ends_with_the_null_version_is_not_listed_again_when_that_changes(self):
        self.add("key", b"beneath")
        self.set_status("Suspended")
        self.put("key")
        self.set_status("Enabled")
        self.add("key", b"above")
        [_, _, beneath] = self.ids("key")
        listing = partial(self.s3.list_object_versions, Bucket=self.bucket, Prefix="key")
        page = listing(MaxKeys=2)
        self.set_status("Suspended")
        for change in partial(self.put, "key"), partial(self.delete, "key", VersionId="null"):
            change()
            rest = listing(KeyMarker=page["NextKeyMarker"], VersionIdMarker=page["NextVersionIdMarker"])
            self.assertEqual([(it["VersionId"], it["IsLatest"]) for it in rest["Versions"]], [(beneath, False)])

    def test_a_version_or_a_marker_keeps_its_bucket(self):
        self.add("old", b"1")
        self.delete("old")
        for version in reversed(self.ids()):
            self.assert_fails("BucketNotEmpty", self.s3.delete_bucket, Bucket=self.bucket)
            self.delete("old", VersionId=version)
        self.s3.delete_bucket(Bucket=self.bucket)
        self.s3.create_bucket(Bucket=self.bucket)
        self.assertNotIn("Status", self.second.get_bucket_versioning(Bucket=self.bucket))


class Listings(VersionedTest):
    def setUp(self):
        """The null version of each key lies between others."""
        super().setUp()
        self.delete("old", VersionId="null")
        histories = {key: [] for key in ["a", "a\1", "a b+%é", "a/1", "a/2", "ab", "gone/1", "z"]}
        for status, writes in ("Enabled", [self.put, self.delete]), ("Suspended", [self.put]), ("Enabled", [self.put]):
            self.set_status(status)
            for (key, history), write in itertools.product(histories.items(), writes):
                history.insert(0, write(key).get("VersionId", "null"))
        histories["gone/1"].insert(0, self.delete("gone/1")["VersionId"])
        self.all = [(key, version, version == history[0]) for key, history in histories.items() for version in history]

    def pages(self, size, **query):
        paginator = self.second.get_paginator("list_object_versions")
        for page in paginator.paginate(Bucket=self.bucket, PaginationConfig={"PageSize": size}, **query):
            entries = [(it["Key"], it["VersionId"], it["IsLatest"]) for it in page.get("Versions", []) + page.get("DeleteMarkers", [])]
            yield {*entries, *(it["Prefix"] for it in page.get("CommonPrefixes", []))}

    def assert_lists(self, expected, **query):
        for size in 1, 2, 3, 7, 1000:
            pages = [set(expected[at : at + size]) for at in range(0, len(expected), size)]
            self.assertEqual([page for page in self.pages(size, **query) if page], pages, f"in pages of {size}")

    def test_every_page_size_gives_the_same_entries(self):
        self.assertEqual(self.ids(), [version for _, version, _ in self.all])
        self.assert_lists(self.all)
        for prefix in "a", "a\0", "a/", "a b+", "none":
            self.assert_lists([it for it in self.all if it[0].startswith(prefix)], Prefix=prefix)
        self.assert_lists([it for it in self.all if it[0] > "a"], KeyMarker="a")
        self.assert_has(self.second.list_object_versions(Bucket=self.bucket, MaxKeys=0), {"Versions": None, "IsTruncated": False})

    def test_a_folder_of_deleted_objects_shows_only_among_versions(self):
        self.assert_lists(list(dict.fromkeys(it[0][: it[0].find("/") + 1] or it for it in self.all)), Delimiter="/")
        self.assertEqual(self.second.list_objects_v2(Bucket=self.bucket, Delimiter="/")["CommonPrefixes"], [{"Prefix": "a/"}])
        self.assertEqual(self.keys(), [key for key, _, is_latest in self.all if is_latest and key != "gone/1"])

    def test_a_client_that_deletes_each_page_before_the_next_misses_nothing(self):
        for page in self.pages(1):
            for key, version, _ in page:
                self.delete(key, VersionId=version)
        self.assertEqual(self.ids(), [])

    def test_bad_parameters_are_refused(self):
        for query in {"VersionIdMarker": self.all[0][1]}, {"KeyMarker": "a", "VersionIdMarker": "7"}, {"MaxKeys": -1}:
            self.assert_fails("InvalidArgument", self.second.list_object_versions, Bucket=self.bucket, **query)
