"""Odd keys, and requests that are within every stated limit."""

import http.client
import itertools
import string
from typing import Any
from unittest import mock
from urllib.parse import unquote
from xml.etree import ElementTree

from botocore.config import Config
from support import CLUSTER, BucketTest, client, client_without_retries
from wire import Answer, Form, Request, Signed

# XML 1.0 has no way to write these.
UNWRITABLE = ["a\0b", "a\1b", "a\uffffb"]


class Keys(BucketTest):  # type: ignore[misc]
    def enable_versioning(self) -> None:
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})

    def test_a_batch_refuses_the_empty_key_and_deletes_the_others(self) -> None:
        self.enable_versioning()
        lax = client(config=Config(parameter_validation=False))
        answer = lax.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": ""}, {"Key": "key"}]})
        self.assertEqual([(it["Key"], it["Code"]) for it in answer.get("Errors", [])], [("", "InvalidArgument")])
        self.assertEqual([it["Key"] for it in self.s3.list_object_versions(Bucket=self.bucket)["DeleteMarkers"]], ["key"])

    def test_the_console_is_held_to_the_same_names(self) -> None:
        self.enable_versioning()
        token = {"Authorization": f"Bearer {CLUSTER['admin_token']}"}
        for method, (key, status) in itertools.product(["PUT", "DELETE"], [("a", 200), ("", 400), ("a%00b", 200)]):
            url = f"{CLUSTER['nodes'][0]['admin']}/v1/object?bucket={self.bucket}&key={key}&replace=true"
            self.assertEqual(Request(method, url, headers=token).send().status, status, (method, key))

    def test_a_marker_works_whether_or_not_the_client_decodes_it(self) -> None:
        for key in "a ü+", "b ü+":
            self.put(key)
        with Signed("GET", f"/{self.bucket}?encoding-type=url&max-keys=1").begin() as connection:
            marker = ElementTree.fromstring(Answer(connection, "GET").body).findtext("{*}NextMarker", "")
        self.assertEqual(marker, unquote(marker))
        rest = self.s3.list_objects(Bucket=self.bucket, Marker=marker)["Contents"]
        self.assertEqual([it["Key"] for it in rest], ["b ü+"])
        self.assertEqual(self.s3.list_objects(Bucket=self.bucket, MaxKeys=1, Delimiter="/")["NextMarker"], "a ü+")

    def test_a_misspelt_marker_is_refused_and_does_not_give_the_first_page_again(self) -> None:
        with Signed("GET", f"/{self.bucket}?KeyMarker=a&uploads").begin() as connection:
            self.assertGreaterEqual(Answer(connection, "GET").status, 400)

    def test_uploads_with_zero_bytes_are_listed_in_order_from_any_marker(self) -> None:
        keys = ["a", "a\0\1", "a\0b", "a\1"]
        for key in "a", "a%00%01", "a%00b", "a%01":
            self.assertEqual(Signed("POST", f"/{self.bucket}/{key}?uploads").send().status, 200)
        for marker in "A", "a\0", "a\0\0", *keys:
            page = self.s3.list_multipart_uploads(Bucket=self.bucket, KeyMarker=marker, EncodingType="url")
            self.assertEqual([unquote(it["Key"]) for it in page.get("Uploads", [])], [it for it in keys if it > marker])

    def test_no_upload_begins_that_could_not_be_listed_or_completed(self) -> None:
        begin = client_without_retries().create_multipart_upload
        for key in "a\0", "a\0\0b":
            self.assert_fails("InvalidArgument", begin, **self.at(key))
        self.enable_versioning()
        upload, parts = self.upload_one_part("a\0b", b"part")
        self.s3.complete_multipart_upload(**upload, **parts)
        self.assert_holds("a\0b", b"part")

    def test_an_older_key_with_a_zero_byte_keeps_its_expiry_and_can_get_a_marker(self) -> None:
        rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}}
        self.s3.put_bucket_lifecycle_configuration(Bucket=self.bucket, LifecycleConfiguration={"Rules": [rule]})
        self.assertIn("Expiration", self.put("a\0b"))
        self.enable_versioning()
        self.assertIn("Expiration", self.s3.head_object(**self.at("a\0b")))
        self.assertEqual(Signed("DELETE", f"/{self.bucket}/a%00b").send().status, 204, "the key can get no marker")
        self.assert_fails("NoSuchKey", self.read, "a\0b")
        self.assertEqual(self.s3.get_object(**self.at("a\0b"), VersionId="null")["Body"].read(), b"value")

    def test_boto3_can_read_the_answer_to_a_batch_whatever_its_keys(self) -> None:
        for key in UNWRITABLE:
            self.put(key)
        objects = [{"Key": it} for it in [*UNWRITABLE, "plain"]] + [{"Key": "a\2b", "VersionId": "bad"}]
        answer = client_without_retries().delete_objects(Bucket=self.bucket, Delete={"Objects": objects})
        self.assertEqual((answer["Deleted"], self.keys()), ([{}, {}, {}, {"Key": "plain"}], []))
        self.assertIn("a%02b", answer["Errors"][0]["Message"])

    def test_boto3_can_upload_such_keys_in_parts(self) -> None:
        for key in UNWRITABLE:
            upload, parts = self.upload_one_part(key, b"part")
            self.assertEqual(len(self.s3.list_parts(**upload)["Parts"]), 1)
            self.s3.complete_multipart_upload(**upload, **parts)
            self.assert_holds(key, b"part")

    def test_the_answer_to_a_form_with_such_a_key_is_xml(self) -> None:
        fields = {"success_action_status": "201"}
        form = self.s3.generate_presigned_post(**self.at("a\uffffb"), Fields=dict(fields), Conditions=[fields])
        self.assertEqual(ElementTree.fromstring(Form(form).send().body).findtext("{*}Bucket"), self.bucket)


class AtLevel2(BucketTest):  # type: ignore[misc]
    def test_a_key_with_a_zero_byte_keeps_its_null_version_and_gets_no_other(self) -> None:
        rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}}
        self.s3.put_bucket_lifecycle_configuration(Bucket=self.bucket, LifecycleConfiguration={"Rules": [rule]})
        odd = self.at("old\0b")
        self.assertIn("Expiration", self.put(odd["Key"], b"odd"))
        upload, parts = self.upload_one_part(odd["Key"], b"part")
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})
        version = self.put("old", b"plain")["VersionId"]
        for write in self.s3.put_object, self.s3.delete_object, self.s3.create_multipart_upload:
            self.assert_fails("InvalidArgument", write, **odd)
        self.assert_fails("InvalidArgument", self.s3.complete_multipart_upload, **upload, **parts)
        token = {"Authorization": f"Bearer {CLUSTER['admin_token']}"}
        for method in "PUT", "DELETE":
            url = f"{CLUSTER['nodes'][0]['admin']}/v1/object?bucket={self.bucket}&key=old%00b&replace=true"
            self.assertEqual(Request(method, url, headers=token).send().status, 400)
        self.assertNotIn("Expiration", self.s3.head_object(**odd))
        self.assert_holds(odd["Key"], b"odd")
        listed = self.s3.list_object_versions(Bucket=self.bucket)["Versions"]
        self.assertEqual([(it["Key"], it["VersionId"]) for it in listed], [("old", version), (odd["Key"], "null")])
        self.s3.delete_object(**odd, VersionId="null")
        self.assertEqual(self.keys(), ["old"])


class WithinLimits(BucketTest):  # type: ignore[misc]
    def test_a_rule_from_terraform_reads_back_as_it_was_set(self) -> None:
        rules = {"Rules": [{"ID": "old", "Status": "Enabled", "Filter": {"Prefix": "a"}, "Expiration": {"Days": 30}}]}

        def put(size: str) -> Any:
            call = self.s3.put_bucket_lifecycle_configuration
            return call(Bucket=self.bucket, LifecycleConfiguration=rules, TransitionDefaultMinimumObjectSize=size)

        for answer in put("all_storage_classes_128K"), self.second.get_bucket_lifecycle_configuration(Bucket=self.bucket):
            self.assertEqual(answer["TransitionDefaultMinimumObjectSize"], "all_storage_classes_128K")
        self.assert_fails("NotImplemented", put, "varies_by_storage_class")

    def test_as_many_entries_of_metadata_as_fit_are_stored(self) -> None:
        self.enterContext(mock.patch.object(http.client, "_MAXHEADERS", 1000))
        letters = string.ascii_lowercase + string.digits
        names = [*letters, *map("".join, itertools.product(letters, repeat=2))]
        self.put("key", Metadata=dict.fromkeys(names[:632], ""))
        self.assertEqual(len(self.second.head_object(**self.at("key"))["Metadata"]), 632)
        self.assert_fails("MetadataTooLarge", self.put, "key", Metadata=dict.fromkeys(names[:633], ""))

    def test_metadata_that_is_not_ascii_can_be_put_back_as_it_was_read(self) -> None:
        put = Signed("PUT", f"/{self.bucket}/key", headers={"x-amz-meta-name": "é" * 1022})
        self.assertEqual(put.send().status, 200)
        metadata = self.s3.head_object(**self.at("key"))["Metadata"]
        self.put("copy", Metadata=metadata)
        self.assertEqual(self.second.head_object(**self.at("copy"))["Metadata"], metadata)
        self.assert_fails("MetadataTooLarge", self.put, "copy", Metadata=metadata | {"a": ""})
