"""On nodes with one disk of 256 MiB, where space that did not come back would soon be missed."""

import os
import time

from botocore.exceptions import ClientError
from bad_input import UNSIGNED, WithEarlierValue
from support import MIB, client_without_retries
from wire import UNSIGNED_CHUNKS, Answer, Chunked, Signed, crc32, sha256

DISK_BYTES = 256 * MIB

# Two of these do not fit on a disk.
BODY = os.urandom(MIB) * 130


class Space(WithEarlierValue):
    def assert_space_comes_back(self):
        deadline = time.monotonic() + 120
        while (
            answer := Signed("PUT", f"/{self.bucket}/large", BODY, UNSIGNED).send()
        ).status != 200:
            self.assertEqual(answer.outcome, (507, "InsufficientStorage"))
            self.assertLess(time.monotonic(), deadline, "the space did not come back")
            time.sleep(0.2)
        self.s3.delete_object(**self.at("large"))
        self.assert_unchanged()

    def test_after_a_wrong_digest_or_checksum(self):
        wrong_hash = {"X-Amz-Content-SHA256": sha256(b"")}
        self.assert_refused(
            Signed("PUT", self.path, BODY, wrong_hash), 400, "XAmzContentSHA256Mismatch"
        )
        self.assert_space_comes_back()
        self.assert_refused(
            Chunked(self.path, [BODY], UNSIGNED_CHUNKS, checksum=crc32(b"")), 400, "BadDigest"
        )
        self.assert_space_comes_back()

    def test_after_a_client_disconnects(self):
        Signed("PUT", self.path, BODY, UNSIGNED).begin(len(BODY) - 1).close()
        self.assert_space_comes_back()

    def test_after_a_client_stalls(self):
        with Signed("PUT", self.path, BODY, UNSIGNED).begin(len(BODY) - 1) as connection:
            self.assertEqual(Answer(connection, "PUT").outcome, (400, "RequestTimeout"))
            self.assert_space_comes_back()

    def test_after_an_upload_is_aborted(self):
        upload = self.at("key") | {
            "UploadId": self.s3.create_multipart_upload(**self.at("key"))["UploadId"]
        }
        self.s3.upload_part(**upload, PartNumber=1, Body=BODY)
        self.s3.abort_multipart_upload(**upload)
        self.assert_space_comes_back()

    def test_an_object_too_big_for_a_disk(self):
        for size in DISK_BYTES + 1, 6 << 30:
            request = Signed("PUT", self.path, BODY[: 8 * MIB], UNSIGNED)
            request.headers["Content-Length"] = size
            self.assert_refused(request, 400, "EntityTooLarge")
        self.assert_fails("EntityTooLarge", self.put, "key", BODY * 2)
        self.assert_space_comes_back()

    def test_a_full_disk_refuses_puts_and_goes_on_with_gets_and_deletes(self):
        s3, body = client_without_retries(), BODY[: 4 * MIB]
        with self.assertRaises(ClientError) as caught:
            for number in range(DISK_BYTES // len(body) + 1):
                s3.put_object(**self.at(f"filler-{number}"), Body=body)
        self.assertEqual(caught.exception.response["Error"]["Code"], "InsufficientStorage")
        self.assert_holds("filler-0", body)
        for filler in range(number + 1):
            s3.delete_object(**self.at(f"filler-{filler}"))
        self.assert_space_comes_back()
