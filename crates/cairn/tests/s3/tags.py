"""Object tags."""

import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import ClientError
from support import BucketTest


def tagging(pairs):
    return {"TagSet": [{"Key": key, "Value": value} for key, value in pairs]}


class Tags(BucketTest):
    def tag(self, key, **tags):
        self.third.put_object_tagging(**self.at(key), Tagging=tagging(tags.items()))

    def tags(self, key):
        found = self.second.get_object_tagging(**self.at(key))["TagSet"]
        return {tag["Key"]: tag["Value"] for tag in found}

    def test_they_come_with_a_put_are_replaced_whole_and_end_with_the_object(self):
        self.put("key", Tagging="a=1&b+c=%C3%BC%26&empty")
        self.assertEqual(self.tags("key"), {"a": "1", "b c": "ü&", "empty": ""})
        self.tag("key", other=" <2> ")
        self.assertEqual(self.tags("key"), {"other": " <2> "})
        self.s3.delete_object_tagging(**self.at("key"))
        self.assertEqual(self.tags("key"), {})

        self.tag("key", a="3")
        self.put("key")
        self.assertEqual(self.tags("key"), {})
        self.tag("key", a="4")
        self.s3.delete_object(**self.at("key"))
        self.assert_fails("NoSuchKey", self.tags, "key")
        self.assert_fails("NoSuchKey", self.tag, "key", a="5")
        self.assert_fails("NoSuchKey", self.s3.delete_object_tagging, **self.at("key"))
        self.assertEqual(self.keys(), [])
        self.s3.delete_bucket(Bucket=self.bucket)

    def test_changing_them_changes_nothing_else(self):
        self.put("key", ContentType="a/b")
        before = self.s3.head_object(**self.at("key"))
        time.sleep(1)
        self.tag("key", a="1")
        kept = {name: before[name] for name in ("ETag", "LastModified", "ContentType")}
        self.assert_has(self.s3.head_object(**self.at("key")), kept)

    def test_a_copy_takes_the_latest_or_those_that_it_is_given(self):
        self.put("source", Tagging="from=put")
        self.tag("source", set="later")
        copy = {"CopySource": self.at("source"), "Tagging": "given=yes"}
        self.s3.copy_object(**self.at("kept"), **copy)
        self.s3.copy_object(**self.at("replaced"), **copy, TaggingDirective="REPLACE")
        self.assertEqual(
            [self.tags("kept"), self.tags("replaced")], [{"set": "later"}, {"given": "yes"}]
        )
        self.assert_fails(
            "InvalidArgument",
            self.s3.copy_object,
            **self.at("no"),
            **copy,
            TaggingDirective="MERGE",
        )

    def test_an_upload_hands_them_to_its_object(self):
        begun = self.s3.create_multipart_upload(**self.at("key"), Tagging="a=1")
        upload = self.at("key") | {"UploadId": begun["UploadId"]}
        part = {
            "PartNumber": 1,
            "ETag": self.s3.upload_part(**upload, PartNumber=1, Body=b"1")["ETag"],
        }
        self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
        self.assertEqual(self.tags("key"), {"a": "1"})

    def test_the_limits_are_those_of_s3(self):
        most = {f"{number}" + "€" * 127: "€" * 256 for number in range(10)}
        self.put("k" * 1024)
        self.tag("k" * 1024, **most)
        for pairs in (
            [*most.items(), ("eleventh", "")],
            [("k" * 129, "")],
            [("k", "v" * 257)],
            [("twice", "1"), ("twice", "2")],
            [("aws:reserved", "")],
        ):
            self.assert_fails(
                "InvalidTag",
                self.s3.put_object_tagging,
                **self.at("k" * 1024),
                Tagging=tagging(pairs),
            )
        self.assert_fails("InvalidTag", self.put, "k" * 1024, Tagging="a=1&a=2")
        self.assertEqual(self.tags("k" * 1024), most)

    def test_tagging_all_the_while_undoes_no_put_or_delete(self):
        def keep_tagging():
            while not writer.done():
                try:
                    self.tag("key", a="1")
                except ClientError as error:
                    self.assertEqual(error.response["Error"]["Code"], "NoSuchKey")

        def write():
            for number in range(50):
                self.put("key", b"%d" % number)
                self.assert_holds("key", b"%d" % number)
                self.s3.delete_object(**self.at("key"))
                self.assert_fails("NoSuchKey", self.read, "key")

        with ThreadPoolExecutor() as pool:
            writer = pool.submit(write)
            for task in [writer] + [pool.submit(keep_tagging) for _ in range(3)]:
                task.result()
