"""A copy that takes long. main.rs makes that 2 s; a node gives up on a quorum after 5."""

import contextlib
import http.client
import os
import signal
import socket
import time
from pathlib import Path
from xml.etree import ElementTree

from botocore.exceptions import ClientError
from support import CLUSTER, MIB, BucketTest, client_without_retries, etag
from wire import Answer, Signed


@contextlib.contextmanager
def paused(nodes):
    pids = [int(Path(node["pid_file"]).read_text()) for node in nodes]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            while "(stopped)" not in Path(f"/proc/{pid}/status").read_text():
                time.sleep(0.01)
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def without_a_quorum():
    return paused(CLUSTER["nodes"][1:])


class LongCopy(BucketTest):
    def test_its_answer_begins_early_and_ends_with_the_result(self):
        self.put("source")
        copy = Signed(
            "PUT", f"/{self.bucket}/copy", headers={"x-amz-copy-source": f"{self.bucket}/source"}
        )
        with without_a_quorum():
            answer = http.client.HTTPResponse(copy.begin())
            answer.begin()
        self.assertEqual((answer.status, answer.length), (200, 8192))
        result = ElementTree.fromstring(answer.read())
        if result.tag == "Error":
            # On a starved machine the others may wake too late.
            self.assertEqual(result.findtext("Code"), "ServiceUnavailable")
        else:
            self.assertEqual(result.findtext("{*}ETag"), etag(b"value"))
            self.assert_holds("copy", b"value")

    def test_a_client_notices_that_it_failed_after_all(self):
        self.put("source")
        with without_a_quorum():
            copy = client_without_retries().copy_object
            with self.assertRaises(ClientError) as failure:
                copy(**self.at("copy"), CopySource=self.at("source"))
        # That is what botocore makes of an error after a 200.
        self.assertEqual(failure.exception.response["ResponseMetadata"]["HTTPStatusCode"], 500)

    def test_a_batch_of_which_every_delete_fails_does_not_get_200(self):
        with without_a_quorum():
            delete, batch = client_without_retries().delete_objects, {"Objects": [{"Key": "a"}, {"Key": "b"}]}
            self.assert_fails("ServiceUnavailable", delete, Bucket=self.bucket, Delete=batch)

    def copy_request(self):
        self.put("source")
        source = {"x-amz-copy-source": f"{self.bucket}/source"}
        return Signed("PUT", f"/{self.bucket}/copy", headers=source)

    def test_a_late_error_has_every_sign_that_some_client_looks_for(self):
        copy = self.copy_request()
        upload = self.s3.create_multipart_upload(**self.at("copy"))["UploadId"]
        part = Signed("PUT", f"/{self.bucket}/copy?partNumber=1&uploadId={upload}", headers={"x-amz-copy-source": f"{self.bucket}/source"})
        with without_a_quorum(), copy.begin() as first, part.begin() as second:
            for connection in first, second:
                # This raises at a cut connection, at which AWS CLI 2 exits with 0.
                body = Answer(connection, "PUT").body
                self.assertRegex(body, b"<Error><Code>ServiceUnavailable</Code>.*InternalError")
                # s3fs and AWS's C client take XML that they cannot parse for no error.
                error = ElementTree.fromstring(body)
                self.assertEqual((error.tag, error.findtext("Code")), ("Error", "ServiceUnavailable"))
                # mc takes any element for a result, unless its date cannot be parsed.
                self.assertRegex(error.findtext("LastModified"), "^never")

    def test_a_completion_that_fails_late_has_its_own_status(self):
        upload, parts = self.upload_one_part("key", b"value")
        with without_a_quorum():
            refusal = self.assert_fails("ServiceUnavailable", client_without_retries().complete_multipart_upload, **upload, **parts)
        self.assertEqual(refusal["ResponseMetadata"]["HTTPStatusCode"], 503)

    def test_http_1_0_gets_no_early_answer(self):
        copy = self.copy_request()
        with without_a_quorum(), socket.create_connection(copy.address, timeout=120) as connection:
            connection.sendall(copy.head().replace(b"HTTP/1.1", b"HTTP/1.0"))
            self.assertEqual(Answer(connection, "PUT").outcome, (503, "ServiceUnavailable"))


class NoRoomForACopy(BucketTest):
    def test_a_failed_condition_is_found_before_the_lack_of_room(self):
        self.put("source", bytes(130 * MIB))
        self.put("taken")
        copy, source = client_without_retries().copy_object, {"CopySource": self.at("source")}
        self.assert_fails("PreconditionFailed", copy, **self.at("taken"), **source, IfNoneMatch="*")
        self.assert_fails("NoSuchKey", copy, **self.at("free"), **source, IfMatch="*")
        self.assert_fails("InsufficientStorage", copy, **self.at("free"), **source, IfNoneMatch="*")
