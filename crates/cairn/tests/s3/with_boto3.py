"""Buckets, objects and listings, through boto3 with its default settings."""

import datetime
import hashlib
import os
import uuid
from concurrent.futures import ThreadPoolExecutor

from botocore.config import Config
from support import KIB, MIB, BucketTest, client, etag
from wire import Request, crc32

HOUR = datetime.timedelta(hours=1)
STORED_HEADERS = {
    "ContentType": "image/jpeg",
    "CacheControl": "max-age=60",
    "ContentDisposition": 'attachment; filename="a  b.jpg"',
    "ContentEncoding": "gzip",
    "ContentLanguage": "de",
    "Expires": datetime.datetime(2040, 1, 2, tzinfo=datetime.timezone.utc),
    "Metadata": {"camera": "pinhole, f/180", "empty": ""},
}


class Buckets(BucketTest):
    def names(self, **options):
        pages = self.third.get_paginator("list_buckets").paginate(**options)
        return [bucket["Name"] for page in pages for bucket in page["Buckets"]]

    def test_a_new_bucket_is_known_to_every_node(self):
        self.assertIn(self.bucket, self.names())
        self.assertEqual(self.second.head_bucket(Bucket=self.bucket)["BucketRegion"], "us-east-1")
        self.assertIsNone(self.s3.get_bucket_location(Bucket=self.bucket)["LocationConstraint"])
        again = {"Bucket": self.bucket, "ACL": "public-read"}
        self.assert_fails("BucketAlreadyOwnedByYou", self.second.create_bucket, **again)

    def test_buckets_are_listed_by_prefix_and_in_pages(self):
        names = [f"{self.bucket}-{letter}" for letter in "abc"]
        for name in names:
            self.s3.create_bucket(Bucket=name)
        found = self.names(Prefix=f"{self.bucket}-", PaginationConfig={"PageSize": 2})
        self.assertEqual(found, names)

    def test_a_bucket_can_be_created_with_a_grouping_depth(self):
        def create(depth):
            def add_header(request, **_):
                request.headers["x-cairn-grouping-depth"] = depth

            s3 = client()
            s3.meta.events.register("before-sign.s3.CreateBucket", add_header)
            s3.create_bucket(Bucket=self.bucket)

        self.bucket += "-grouped"
        self.assert_fails("InvalidArgument", create, "deep")
        create("1")
        keys = ["ann/2024/a", "ann/b", "anna/c", "bob/d", "loose"]
        for key in keys:
            self.put(key)
        self.assertEqual(self.keys(), keys)
        for prefix in ["ann", "ann/", "ann/2024/", "bob/"]:
            found = self.second.list_objects_v2(Bucket=self.bucket, Prefix=prefix)["Contents"]
            self.assertEqual([it["Key"] for it in found], [k for k in keys if k.startswith(prefix)])

    def test_only_an_empty_bucket_can_be_deleted(self):
        self.put("key")
        self.assert_fails("BucketNotEmpty", self.second.delete_bucket, Bucket=self.bucket)
        self.assert_holds("key", b"value")
        self.s3.delete_object(**self.at("key"))
        self.second.delete_bucket(Bucket=self.bucket)
        self.assertNotIn(self.bucket, self.names())
        self.assert_fails("404", self.s3.head_bucket, Bucket=self.bucket)
        self.assert_fails("NoSuchBucket", self.put, "key")
        self.assert_fails("NoSuchBucket", self.read, "key")
        self.assert_fails("NoSuchBucket", self.keys)
        self.assert_fails("NoSuchBucket", self.s3.delete_bucket, Bucket=self.bucket)

    def test_a_bucket_that_is_made_again_at_once_is_the_new_one_on_every_node(self):
        for _ in range(5):
            self.put("key")
            self.second.delete_object(**self.at("key"))
            self.third.delete_bucket(Bucket=self.bucket)
            self.third.create_bucket(Bucket=self.bucket)

    def test_a_bad_name_or_another_region_is_refused(self):
        self.assert_fails("InvalidBucketName", self.s3.create_bucket, Bucket="Not_Valid")
        elsewhere = {
            "Bucket": str(uuid.uuid4()),
            "CreateBucketConfiguration": {"LocationConstraint": "EU"},
        }
        self.assert_fails("InvalidLocationConstraint", self.s3.create_bucket, **elsewhere)

    def test_a_name_that_s3_reserves_or_that_no_host_can_have_is_refused(self):
        for name in (
            "ab",
            "a" * 64,
            "10.0.0.1",
            "a..b",
            "a.-b",
            "-ab",
            "xn--ab",
            "sthree-a",
            "a-s3alias",
        ):
            self.assert_fails("InvalidBucketName", self.s3.create_bucket, Bucket=name)

    def test_a_client_set_up_for_another_region_finds_the_right_one(self):
        self.put("key")
        self.assertEqual(
            client(region_name="eu-west-1").head_object(**self.at("key"))["ContentLength"], 5
        )
        self.assertEqual(
            client(region_name="eu-west-1").get_object(**self.at("key"))["Body"].read(), b"value"
        )


class Objects(BucketTest):
    def test_bodies_around_every_boundary_come_back_with_their_md5(self):
        boundaries = [1, 4 * KIB, 64 * KIB, 128 * KIB, 512 * KIB, MIB, 3 * MIB]
        for size in (boundary + step for boundary in boundaries for step in (-1, 0, 1)):
            with self.subTest(size=size):
                body = os.urandom(size)
                self.assertEqual(self.put("key", body)["ETag"], etag(body))
                self.assert_holds("key", body)
                head = self.third.head_object(**self.at("key"))
                self.assert_has(head, {"ContentLength": size, "ETag": etag(body)})

    def test_headers_are_stored_until_the_next_put(self):
        self.put("key", **STORED_HEADERS)
        self.assert_has(self.second.get_object(**self.at("key")), STORED_HEADERS)
        self.assert_has(self.third.head_object(**self.at("key")), STORED_HEADERS)
        self.put("key")
        plain = {"ContentType": "binary/octet-stream", "Metadata": {}, "CacheControl": None}
        self.assert_has(self.third.head_object(**self.at("key")), plain)

    def test_a_read_can_override_stored_headers(self):
        self.put("key", **STORED_HEADERS)
        for call in self.s3.get_object, self.s3.head_object:
            answer = call(**self.at("key"), ResponseContentType="a/b; c=d e")
            self.assert_has(answer, STORED_HEADERS | {"ContentType": "a/b; c=d e"})

    def test_every_checksum_is_stored_and_returned(self):
        # boto3 computes each one on the way in, and checks it again on the way out.
        body = os.urandom(300 * KIB)
        for algorithm in "CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256":
            with self.subTest(algorithm):
                field = f"Checksum{algorithm}"
                checksum = self.put("key", body, ChecksumAlgorithm=algorithm)[field]
                self.assert_holds("key", body)
                head = self.third.head_object(**self.at("key"), ChecksumMode="ENABLED")
                self.assert_has(head, {field: checksum, "ChecksumType": "FULL_OBJECT"})
        self.put("key", body)
        self.assertEqual(self.second.get_object(**self.at("key"))["ChecksumCRC32"], crc32(body))

    def test_ranges(self):
        body = os.urandom(2 * MIB + 100)
        size = len(body)
        self.put("key", body)
        for asked, start, end in [
            ("0-0", 0, 1),
            ("65535-65536", 65535, 65537),
            (f"5-{MIB + 5}", 5, MIB + 6),
            (f"{MIB}-", MIB, size),
            (f"{size - 1}-{10 * size}", size - 1, size),
            ("-150", size - 150, size),
            (f"-{10 * size}", 0, size),
        ]:
            with self.subTest(asked):
                expected = {
                    "ContentRange": f"bytes {start}-{end - 1}/{size}",
                    "ContentLength": end - start,
                }
                for call in self.s3.head_object, self.s3.get_object:
                    answer = call(**self.at("key"), Range=f"bytes={asked}")
                    self.assert_has(answer, expected)
                    self.assertEqual(answer["ResponseMetadata"]["HTTPStatusCode"], 206)
                self.assertTrue(answer["Body"].read() == body[start:end])

    def test_conditional_gets(self):
        tag, other = self.put("key")["ETag"], etag(b"other")
        time = self.s3.head_object(**self.at("key"))["LastModified"]
        for code, conditions in [
            (None, {"IfMatch": tag}),
            (None, {"IfMatch": "*"}),
            (None, {"IfMatch": f"{other}, {tag}"}),
            (None, {"IfNoneMatch": other}),
            (None, {"IfModifiedSince": time - HOUR}),
            (None, {"IfUnmodifiedSince": time}),
            (None, {"IfMatch": tag, "IfUnmodifiedSince": time - HOUR}),
            (None, {"IfNoneMatch": other, "IfModifiedSince": time}),
            ("304", {"IfNoneMatch": tag}),
            ("304", {"IfNoneMatch": f"W/{tag}"}),
            ("304", {"IfModifiedSince": time}),
            ("PreconditionFailed", {"IfMatch": other}),
            ("PreconditionFailed", {"IfMatch": f"W/{tag}"}),
            ("PreconditionFailed", {"IfUnmodifiedSince": time - HOUR}),
        ]:
            with self.subTest(conditions):
                if code:
                    self.assert_fails(code, self.read, "key", **conditions)
                else:
                    self.assertEqual(self.read("key", **conditions), b"value")
        self.assert_fails("304", self.s3.head_object, **self.at("key"), IfNoneMatch=tag)
        self.assert_fails("412", self.s3.head_object, **self.at("key"), IfMatch=other)

    def test_a_deleted_key_is_gone_and_can_be_deleted_again(self):
        self.put("key")
        for _ in range(2):
            self.s3.delete_object(**self.at("key"))
            self.assert_fails("NoSuchKey", self.read, "key")
            self.assert_fails("404", self.third.head_object, **self.at("key"))

    def test_a_batch_delete_reports_each_key(self):
        for key in "a", "b", "kept":
            self.put(key)
        objects = [
            {"Key": "a"},
            {"Key": "absent"},
            {"Key": "kept", "VersionId": "1"},
            {"Key": "k" * 1025},
        ]
        answer = self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": objects})
        self.assertEqual(answer["Deleted"], objects[:2])
        self.assertEqual(
            [error["Code"] for error in answer["Errors"]], ["InvalidArgument", "KeyTooLongError"]
        )
        quiet = self.s3.delete_objects(
            Bucket=self.bucket, Delete={"Objects": [{"Key": "b"}], "Quiet": True}
        )
        self.assertNotIn("Deleted", quiet)
        self.assertEqual(self.keys(), ["kept"])

    def test_a_copy_keeps_or_replaces_the_headers_and_outlives_its_source(self):
        body, source = os.urandom(3 * MIB), self.at("a source?+%")
        self.put(source["Key"], body, **STORED_HEADERS)
        result = self.s3.copy_object(**self.at("kept"), CopySource=source)["CopyObjectResult"]
        self.assert_has(result, {"ETag": etag(body), "ChecksumCRC32": crc32(body)})
        replaced = {"ContentType": "a/b", "Metadata": {"new": "1"}}
        self.s3.copy_object(**source, CopySource=source, MetadataDirective="REPLACE", **replaced)
        self.assert_has(
            self.s3.head_object(**source), replaced | {"CacheControl": None, "ETag": etag(body)}
        )
        self.s3.delete_object(**source)
        self.assert_has(self.s3.head_object(**self.at("kept")), STORED_HEADERS)
        self.assert_holds("kept", body)

    def test_a_copy_that_cannot_be_made_makes_nothing(self):
        tag, source = self.put("source")["ETag"], self.at("source")
        copy = lambda **options: self.s3.copy_object(
            **self.at("copy") | {"CopySource": source} | options
        )
        self.assert_fails("NoSuchKey", copy, CopySource=self.at("absent"))
        self.assert_fails("PreconditionFailed", copy, CopySourceIfMatch=etag(b"other"))
        self.assert_fails("PreconditionFailed", copy, CopySourceIfNoneMatch=tag)
        self.assert_fails("InvalidRequest", copy, Key="source")
        self.assertEqual(self.keys(), ["source"])

    def test_any_utf8_key_works(self):
        keys = [
            "..",
            "../up",
            "a/../b",
            "a//b",
            "//",
            "/",
            "./",
            " ",
            " a b ",
            "a+b",
            "%2F",
            "?x=y#z",
        ]
        keys += [
            "<&>\"'",
            "tab\tcr\rlf\n",
            "\\",
            "ü",
            "u\u0308",
            "写真/📷",
            "\U0010ffff",
            "é" * 512,
        ]
        unlistable_in_xml = ["\x00", "a\x00b", "\x01\x7f"]
        for key in keys + unlistable_in_xml:
            self.put(key, key.encode())
        for key in keys + unlistable_in_xml:
            self.assert_holds(key, key.encode())
        self.assertEqual(self.keys(), sorted(keys + unlistable_in_xml, key=str.encode))
        batch = {"Objects": [{"Key": key} for key in keys]}
        self.assertEqual(
            self.s3.delete_objects(Bucket=self.bucket, Delete=batch)["Deleted"], batch["Objects"]
        )
        self.assertEqual(self.keys(), sorted(unlistable_in_xml))

    def test_presigned_urls_of_both_versions(self):
        version_4 = client(config=Config(signature_version="s3v4"))
        for presigner, mark in (self.s3, "AWSAccessKeyId="), (version_4, "X-Amz-Signature="):
            with self.subTest(mark):
                url = lambda method, **more: presigner.generate_presigned_url(
                    method, self.at("a b+ü") | more
                )
                put = url("put_object", ContentType="a/b", Metadata={"by": "url"})
                self.assertIn(mark, put)
                headers = {"Content-Type": "a/b", "x-amz-meta-by": "url"}
                self.assertEqual(Request("PUT", put, b"value", headers).send().status, 200)
                got = Request("GET", url("get_object", ResponseContentLanguage="de, en")).send()
                self.assertEqual(got.body, b"value")
                self.assert_has(got.headers, headers | {"Content-Language": "de, en"})
                self.assertEqual(Request("DELETE", url("delete_object")).send().status, 204)
                self.assertEqual(self.keys(), [])

    def test_each_answer_has_an_id_of_its_own(self):
        answers = [
            self.put("key"),
            self.put("key"),
            self.assert_fails("NoSuchKey", self.read, "absent"),
        ]
        self.assertEqual(len({answer["ResponseMetadata"]["RequestId"] for answer in answers}), 3)


class Listings(BucketTest):
    def listed(self, version, page_size, **options):
        """Keys and common prefixes, in the order of the pages."""
        pages = self.second.get_paginator(version).paginate(
            Bucket=self.bucket, PaginationConfig={"PageSize": page_size}, **options
        )
        names = []
        for page in pages:
            found = [entry["Key"] for entry in page.get("Contents", page.get("Versions", []))]
            found += [entry["Prefix"] for entry in page.get("CommonPrefixes", [])]
            self.assertLessEqual(len(found), page_size)
            self.assertEqual(page.get("KeyCount", len(found)), len(found))
            names += sorted(found)
        return names

    def test_prefixes_delimiters_and_pages_agree_with_a_plain_list(self):
        keys = [
            "a",
            "a/",
            "a//b",
            "a/b",
            "a/b/c",
            "a/b+ c/d",
            "a0",
            "a--b--c",
            "b/x",
            "b/y",
            "é/1",
            "z",
        ]
        for key in keys + ["a/deleted", "deleted/too"]:
            self.put(key)
        for key in "a/deleted", "deleted/too":
            self.s3.delete_object(**self.at(key))

        def shown(key, prefix, delimiter):
            end = key.find(delimiter, len(prefix)) if delimiter else -1
            return key if end < 0 else key[: end + len(delimiter)]

        for version, start in (
            ("list_objects", "Marker"),
            ("list_objects_v2", "StartAfter"),
            ("list_object_versions", "KeyMarker"),
        ):
            for prefix in "", "a", "a/", "a/b", "none":
                for delimiter in "", "/", "--":
                    expected = sorted(
                        {shown(key, prefix, delimiter) for key in keys if key.startswith(prefix)}
                    )
                    for size in 1, 3, 1000:
                        with self.subTest(version, prefix=prefix, delimiter=delimiter, size=size):
                            self.assertEqual(
                                self.listed(version, size, Prefix=prefix, Delimiter=delimiter),
                                expected,
                            )
            self.assertEqual(self.listed(version, 2, **{start: "b/x"}), ["b/y", "z", "é/1"])

    def test_a_bucket_is_emptied_by_deleting_the_null_version_of_each_object(self):
        for key in "a", "b +", "c":
            self.put(key)
        listed = self.second.list_object_versions(Bucket=self.bucket)["Versions"]
        self.assert_has(
            listed[1], {"Key": "b +", "VersionId": "null", "IsLatest": True, "ETag": etag(b"value")}
        )
        first, *rest = [{"Key": it["Key"], "VersionId": it["VersionId"]} for it in listed]
        self.assertEqual(self.s3.delete_object(Bucket=self.bucket, **first)["VersionId"], "null")
        self.assertEqual(
            self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": rest})["Deleted"], rest
        )
        self.assertFalse(
            {"Versions", "DeleteMarkers"} & set(self.third.list_object_versions(Bucket=self.bucket))
        )
        self.assert_fails(
            "InvalidArgument",
            self.s3.list_object_versions,
            Bucket=self.bucket,
            VersionIdMarker="null",
        )

    def test_an_entry_says_what_a_head_says(self):
        self.put("key")
        head = self.s3.head_object(**self.at("key"))
        (entry,) = self.s3.list_objects_v2(Bucket=self.bucket)["Contents"]
        self.assert_has(
            entry, {"Size": 5, "ETag": head["ETag"], "LastModified": head["LastModified"]}
        )
        self.assert_has(
            self.s3.list_objects_v2(Bucket=self.bucket, MaxKeys=0),
            {"KeyCount": 0, "IsTruncated": False},
        )

    def test_a_page_ends_at_a_thousand_keys_and_a_batch_deletes_as_many(self):
        keys = sorted(hashlib.md5(bytes(number)).hexdigest() for number in range(1100))
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self.put, keys))
        first = self.s3.list_objects_v2(Bucket=self.bucket, MaxKeys=5000)
        self.assert_has(first, {"KeyCount": 1000, "IsTruncated": True})
        self.assertEqual(self.keys(), keys)
        delete = lambda keys: self.s3.delete_objects(
            Bucket=self.bucket, Delete={"Objects": [{"Key": k} for k in keys]}
        )
        self.assert_fails("MalformedXML", delete, keys[:1001])
        self.assertNotIn("Errors", delete(keys[:1000]))
        self.assertEqual(self.keys(), keys[1000:])

    def test_every_acknowledged_write_and_delete_shows_at_once(self):
        for number in range(30):
            self.put(str(number))
            self.assertEqual(self.keys(), [str(number)])
            self.second.delete_object(**self.at(str(number)))


class NotBuilt(BucketTest):
    def test_what_is_not_built_is_refused_and_changes_nothing(self):
        self.put("key")
        s3, bucket, key = self.s3, {"Bucket": self.bucket}, self.at("key")
        new = key | {"Body": b"new"}
        upload = key | {"UploadId": s3.create_multipart_upload(**key)["UploadId"]}
        copy = key | {"CopySource": key, "MetadataDirective": "REPLACE"}
        for call, options in [
            (s3.put_object, new | {"ServerSideEncryption": "aws:kms"}),
            (s3.put_object, new | {"ACL": "public-read"}),
            (s3.put_object, new | {"GrantRead": "id=somebody"}),
            (s3.put_object, new | {"StorageClass": "GLACIER"}),
            (s3.put_object, new | {"WriteOffsetBytes": 5}),
            (s3.put_object, new | {"WebsiteRedirectLocation": "/elsewhere"}),
            (s3.put_object, new | {"ExpectedBucketOwner": "123456789012"}),
            (s3.put_object, new | {"ChecksumAlgorithm": "SHA512"}),
            (s3.create_multipart_upload, key | {"ServerSideEncryption": "aws:kms"}),
            (s3.abort_multipart_upload, upload | {"IfMatchInitiatedTime": "2000-01-01"}),
            (s3.rename_object, key | {"RenameSource": "other"}),
            (s3.put_object_acl, key | {"ACL": "public-read"}),
            (s3.put_bucket_versioning, bucket | {"VersioningConfiguration": {"Status": "Enabled", "MFADelete": "Enabled"}}),
            (s3.put_bucket_website, bucket | {"WebsiteConfiguration": {}}),
            (s3.delete_bucket_metadata_configuration, bucket),
        ]:
            with self.subTest(call.__name__, options=options):
                self.assert_fails("NotImplemented", call, **options)
                self.assert_holds("key", b"value")

    def test_asking_for_what_always_holds_is_allowed(self):
        self.put("key", ACL="private", StorageClass="STANDARD")
        self.assertEqual(self.read("key", VersionId="null"), b"value")
        self.assertNotIn("Status", self.s3.get_bucket_versioning(Bucket=self.bucket))
