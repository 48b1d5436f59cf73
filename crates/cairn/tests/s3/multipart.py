"""Multipart uploads, through boto3 with its default settings."""

import hashlib
import io
import os

from support import MIB, BucketTest, b64, etag
from wire import crc32

BODIES = [os.urandom(5 * MIB), os.urandom(5 * MIB + 1), os.urandom(77)]
WHOLE = b"".join(BODIES)


def of_digests(algorithm, bodies):
    return hashlib.new(
        algorithm, b"".join(hashlib.new(algorithm, body).digest() for body in bodies)
    )


class Multipart(BucketTest):
    def begin(self, key="key", **options):
        return self.at(key) | {
            "UploadId": self.s3.create_multipart_upload(**self.at(key), **options)["UploadId"]
        }

    def send(self, upload, bodies=BODIES, numbers=(1, 2, 3), **options):
        """Sends each part through another node, and returns the list to complete with."""
        parts = []
        for s3, number, body in zip((self.third, self.second, self.s3), numbers, bodies):
            answer = s3.upload_part(**upload, PartNumber=number, Body=body, **options)
            checksums = {f"Checksum{name}": answer[f"Checksum{name}"] for name in options.values()}
            parts.append({"PartNumber": number, "ETag": answer["ETag"]} | checksums)
        return parts

    def complete(self, upload, parts, **options):
        return self.s3.complete_multipart_upload(
            **upload, MultipartUpload={"Parts": parts}, **options
        )

    def test_the_object_appears_only_when_the_upload_is_completed(self):
        self.put("key", b"earlier")
        headers = {"ContentType": "multipart/form-data; boundary=x", "Metadata": {"a": "b"}}
        upload = self.begin(**headers)
        parts = self.send(upload, numbers=(2, 7, 10_000))
        self.assertEqual([part["ETag"] for part in parts], [etag(body) for body in BODIES])
        self.assert_holds("key", b"earlier")

        tag = f'"{of_digests("md5", BODIES).hexdigest()}-3"'
        self.assertEqual(self.complete(upload, parts)["ETag"], tag)
        self.assert_has(
            self.third.head_object(**self.at("key")),
            headers | {"ETag": tag, "ContentLength": len(WHOLE)},
        )
        self.assert_holds("key", WHOLE)
        self.assertEqual(self.read("key", Range=f"bytes={10 * MIB - 9}-"), WHOLE[10 * MIB - 9 :])
        self.assertEqual(self.keys(), ["key"])
        self.assertNotIn("Uploads", self.third.list_multipart_uploads(Bucket=self.bucket))

    def test_completing_again_succeeds_but_never_undoes_a_later_put(self):
        upload = self.begin()
        parts = self.send(upload, [b"only"])
        self.assertEqual(self.complete(upload, parts)["ETag"], self.complete(upload, parts)["ETag"])
        self.assert_fails("NoSuchUpload", self.s3.abort_multipart_upload, **upload)
        self.assert_holds("key", b"only")
        self.put("key", b"later")
        self.assert_fails("NoSuchUpload", self.complete, upload, parts)
        self.assert_holds("key", b"later")

    def test_a_part_can_be_replaced_or_left_out(self):
        upload = self.begin()
        first, _, old = self.send(upload)
        (new,) = self.send(upload, [b""], [3])
        self.assert_fails("InvalidPart", self.complete, upload, [first, old])
        self.complete(upload, [first, new])
        self.assert_holds("key", BODIES[0])

    def test_a_bad_list_of_parts_leaves_the_upload_open(self):
        upload = self.begin()
        one, two = self.send(upload, [b"small", b"last"])
        self.assert_fails("EntityTooSmall", self.complete, upload, [one, two])
        self.assert_fails("InvalidPartOrder", self.complete, upload, [two, one])
        self.assert_fails("InvalidPartOrder", self.complete, upload, [one, one])
        self.assert_fails("InvalidPart", self.complete, upload, [one | {"PartNumber": 3}])
        self.assert_fails(
            "InvalidPart",
            self.complete,
            upload,
            [one | {"PartNumber": 3, "ChecksumCRC32": crc32(b"")}],
        )
        self.assert_fails(
            "InvalidPart", self.complete, upload, [one | {"ChecksumCRC32": crc32(b"other")}]
        )
        self.assert_fails("InvalidRequest", self.complete, upload, [one], MpuObjectSize=6)
        self.assert_fails("MalformedXML", self.complete, upload, [])
        self.assert_fails("InvalidArgument", self.send, upload, [b""], [10_001])
        self.assert_fails("NoSuchUpload", self.complete, upload | {"Key": "other"}, [one])
        self.assertEqual(self.keys(), [])
        self.complete(upload, [one], MpuObjectSize=5)

    def test_an_aborted_upload_is_gone(self):
        upload = self.begin()
        parts = self.send(upload, [b"part"])
        self.second.abort_multipart_upload(**upload)
        for gone in upload, upload | {"UploadId": "never made"}:
            self.assert_fails("NoSuchUpload", self.send, gone)
            self.assert_fails("NoSuchUpload", self.s3.list_parts, **gone)
            self.assert_fails("NoSuchUpload", self.complete, gone, parts)
        self.assertEqual(self.keys(), [])
        self.s3.delete_bucket(Bucket=self.bucket)

    def test_an_aborted_upload_is_not_taken_for_another_that_had_the_same_bytes(self):
        aborted, completed = self.begin(), self.begin()
        parts = self.send(aborted, [b"same"])
        self.complete(completed, self.send(completed, [b"same"]))
        self.second.abort_multipart_upload(**aborted)
        self.assert_fails("NoSuchUpload", self.complete, aborted, parts)

    def test_parts_and_uploads_are_listed_in_pages(self):
        uploads = [
            self.begin(key, ChecksumAlgorithm="CRC32") for key in ("a", "a", "a", "b/1", "b/2", "c")
        ]
        expected = [(upload["Key"], upload["UploadId"]) for upload in uploads]

        def pages(operation, size, **options):
            return self.second.get_paginator(operation).paginate(
                PaginationConfig={"PageSize": size}, **options
            )

        def listed(size, **options):
            found = pages(
                "list_multipart_uploads", size, Bucket=self.bucket, **options
            ).build_full_result()
            prefixes = [entry["Prefix"] for entry in found.get("CommonPrefixes", [])]
            return [(entry["Key"], entry["UploadId"]) for entry in found["Uploads"]], prefixes

        for size in 1, 2, 1000:
            self.assertEqual(listed(size), (sorted(expected), []))
            self.assertEqual(listed(size, Prefix="b/"), (expected[3:5], []))
            self.assertEqual(
                listed(size, Delimiter="/"), (sorted(expected[:3] + expected[5:]), ["b/"])
            )

        self.send(uploads[0], [b"x", b"yy", b"zzz"], (300, 2, 10))
        parts = pages("list_parts", 2, **uploads[0]).build_full_result()["Parts"]
        found = [(part["PartNumber"], part["Size"], part["ChecksumCRC32"]) for part in parts]
        self.assertEqual(
            found, [(2, 2, crc32(b"yy")), (10, 3, crc32(b"zzz")), (300, 1, crc32(b"x"))]
        )

    def test_a_composite_checksum_covers_those_of_the_parts(self):
        upload = self.begin(ChecksumAlgorithm="SHA256")
        self.assert_fails("InvalidRequest", self.send, upload, ChecksumAlgorithm="SHA1")
        expected = {
            "ChecksumSHA256": b64(of_digests("sha256", BODIES).digest()) + "-3",
            "ChecksumType": "COMPOSITE",
        }
        self.assert_has(
            self.complete(upload, self.send(upload, ChecksumAlgorithm="SHA256")), expected
        )
        self.assert_has(self.s3.head_object(**self.at("key"), ChecksumMode="ENABLED"), expected)

    def test_a_full_object_checksum_covers_the_bytes(self):
        upload = self.begin(ChecksumAlgorithm="CRC32", ChecksumType="FULL_OBJECT")
        parts = self.send(upload)
        self.assert_fails("BadDigest", self.complete, upload, parts, ChecksumCRC32=crc32(b"other"))
        self.complete(upload, parts, ChecksumCRC32=crc32(WHOLE), ChecksumType="FULL_OBJECT")

        upload = self.begin(ChecksumAlgorithm="CRC64NVME")
        combined = self.complete(upload, self.send(upload, ChecksumAlgorithm="CRC64NVME"))
        self.assert_holds("key", WHOLE)
        whole = self.put("whole", WHOLE, ChecksumAlgorithm="CRC64NVME")
        self.assertEqual(combined["ChecksumCRC64NVME"], whole["ChecksumCRC64NVME"])

    def test_the_transfer_manager_uploads_copies_and_downloads_in_parts(self):
        body, downloaded = os.urandom(20 * MIB), io.BytesIO()
        self.s3.upload_fileobj(io.BytesIO(body), self.bucket, "key")
        self.second.copy(self.at("key"), self.bucket, "copy")
        self.third.download_fileobj(self.bucket, "copy", downloaded)
        self.assertTrue(downloaded.getvalue() == body)
        self.assertTrue(self.s3.head_object(**self.at("copy"))["ETag"].endswith('-3"'))

    def test_a_copied_part_must_lie_inside_its_source(self):
        self.put("source", b"0123456789")
        upload = self.begin()
        copy = lambda span: self.s3.upload_part_copy(
            **upload, PartNumber=1, CopySource=self.at("source"), CopySourceRange=span
        )
        self.assert_fails("InvalidRange", copy, "bytes=5-10")
        self.assertEqual(copy("bytes=5-9")["CopyPartResult"]["ETag"], etag(b"56789"))

    def test_each_part_can_be_read_by_its_place_in_the_object(self):
        upload = self.begin(ChecksumAlgorithm="CRC32")
        self.complete(upload, self.send(upload, numbers=(1, 2, 7), ChecksumAlgorithm="CRC32"))
        start = 0
        for number, body in enumerate(BODIES, 1):
            expected = {
                "PartsCount": 3,
                "ContentLength": len(body),
                "ContentRange": f"bytes {start}-{start + len(body) - 1}/{len(WHOLE)}",
                "ChecksumCRC32": crc32(body),
                "ChecksumType": "COMPOSITE",
            }
            part = {"PartNumber": number, "ChecksumMode": "ENABLED"}
            self.assert_has(self.third.head_object(**self.at("key"), **part), expected)
            self.assertTrue(self.read("key", **part) == body)
            start += len(body)
        self.assert_fails("InvalidPartNumber", self.read, "key", PartNumber=4)
        self.assert_fails("InvalidArgument", self.read, "key", PartNumber=0)
        self.assert_fails("InvalidRequest", self.read, "key", PartNumber=1, Range="bytes=0-1")

    def test_a_last_part_may_be_empty_and_a_plain_object_is_its_own_first(self):
        upload = self.begin(ChecksumAlgorithm="CRC32", ChecksumType="FULL_OBJECT")
        self.complete(upload, self.send(upload, [BODIES[0], b""], ChecksumAlgorithm="CRC32"))
        self.assertEqual(self.read("key", PartNumber=2), b"")
        for body in b"", b"value":
            self.put("key", body)
            self.assertEqual(self.read("key", PartNumber=1), body)
            self.assertNotIn("PartsCount", self.s3.head_object(**self.at("key"), PartNumber=1))
            self.assert_fails("InvalidPartNumber", self.read, "key", PartNumber=2)

    def test_the_attributes_that_are_asked_for_are_given(self):
        def attributes(*names, **options):
            answer = self.second.get_object_attributes(
                **self.at("key"), ObjectAttributes=names, **options
            )
            del answer["ResponseMetadata"], answer["LastModified"]
            return answer

        self.assert_fails("NoSuchKey", attributes, "ETag")
        self.put("key")
        plain = {"ETag": etag(b"value").strip('"'), "ObjectSize": 5, "StorageClass": "STANDARD"}
        self.assertEqual(attributes(*plain, "ObjectParts"), plain)
        self.assert_fails("InvalidArgument", attributes, "Colour")

        upload = self.begin(ChecksumAlgorithm="SHA256")
        self.complete(upload, self.send(upload, ChecksumAlgorithm="SHA256"))
        checksum = {
            "ChecksumSHA256": b64(of_digests("sha256", BODIES).digest()),
            "ChecksumType": "COMPOSITE",
        }
        second = {
            "PartNumber": 2,
            "Size": len(BODIES[1]),
            "ChecksumSHA256": b64(hashlib.sha256(BODIES[1]).digest()),
        }
        page = {
            "TotalPartsCount": 3,
            "PartNumberMarker": 1,
            "NextPartNumberMarker": 2,
            "MaxParts": 1,
            "IsTruncated": True,
            "Parts": [second],
        }
        self.assertEqual(
            attributes("Checksum", "ObjectParts", PartNumberMarker=1, MaxParts=1),
            {"Checksum": checksum, "ObjectParts": page},
        )
