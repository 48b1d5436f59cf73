"""A client or a proxy gives up on a paused node, and goes on through another."""

import contextlib
import re
import socket
import ssl
import struct

from long_copy import paused
from support import CLUSTER, BucketTest
from wire import Answer, Form, Signed


def deliver(request):
    """A connection that has its handshake behind it, and a function that sends the request."""
    connection = socket.create_connection(request.address, 120)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
    if authority := CLUSTER.get("authority_file"):
        context = ssl.create_default_context(cafile=authority)
        connection = context.wrap_socket(connection, server_hostname=request.address[0])
    return connection, lambda: connection.sendall(request.head() + request.body)


class HangUps(BucketTest):
    def hang_up(self, connection):
        # The same FIN as `close` sends, but the answer shows when the node has finished.
        socket.socket.shutdown(connection, socket.SHUT_WR)

    def test_every_kind_of_write(self):
        at = lambda key: f"/{self.bucket}/{key}"
        source = lambda key: {"x-amz-copy-source": at(key), "x-amz-metadata-directive": "REPLACE"}
        upload, parts = self.upload_one_part("complete", b"abandoned")
        listed = f"<PartNumber>1</PartNumber><ETag>{parts['MultipartUpload']['Parts'][0]['ETag']}</ETag>"
        listed = f"<CompleteMultipartUpload><Part>{listed}</Part></CompleteMultipartUpload>"
        batch = b"<Delete><Object><Key>batch</Key></Object></Delete>"
        writes = {
            "batch": Signed("POST", f"/{self.bucket}?delete", batch),
            "put": Signed("PUT", at("put"), b"abandoned"),
            "put-if": Signed("PUT", at("put-if"), b"abandoned", {"If-Match": "*"}),
            "delete": Signed("DELETE", at("delete")),
            "delete-if": Signed("DELETE", at("delete-if"), headers={"If-Match": "*"}),
            "copy": Signed("PUT", at("copy"), headers=source("source")),
            "itself": Signed("PUT", at("itself"), headers=source("itself")),
            "untag": Signed("DELETE", at("untag?tagging")),
            "form": Form(self.s3.generate_presigned_post(self.bucket, "form")),
            "complete": Signed(
                "POST", at(f"complete?uploadId={upload['UploadId']}"), listed.encode()
            ),
        }
        for key in [*writes, "source"]:
            self.put(key, b"earlier")
        public = Signed("PUT", f"/{self.bucket}?acl", headers={"x-amz-acl": "public-read"})
        lines = [deliver(request) for request in [*writes.values(), public]]
        with paused(CLUSTER["nodes"][:1]):
            for connection, send in lines:
                send()
                self.hang_up(connection)
            for key in writes:
                self.second.put_object(
                    **self.at(key), Body=b"later", Tagging="a=b", ContentType="text/later"
                )
        statuses = [Answer(connection, "PUT").status for connection, _ in lines]
        for key in writes:
            with self.subTest(key):
                self.assert_holds(key, b"later")
                self.assert_has(self.second.head_object(**self.at(key)), {"ContentType": "text/later"})
                self.assertTrue(self.second.get_object_tagging(**self.at(key))["TagSet"])
        self.assertEqual(len(self.second.get_bucket_acl(Bucket=self.bucket)["Grants"]), 1)
        self.assertEqual(statuses, [503] * len(lines))
        # A client that has timed out can still complete its upload.
        self.second.complete_multipart_upload(**upload, **parts)
        self.assert_holds("complete", b"abandoned")

    def test_tcp_acknowledges_a_write_ahead_of_its_answer(self):
        """After a lost segment, a FIN waits for that."""

        def bare_segments():
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)
            segs_in, data_segs_in = struct.unpack_from("=I8xI", info, 140)
            return segs_in - data_segs_in

        connection, send = deliver(Signed("DELETE", f"/{self.bucket}/key"))
        with connection:
            for _ in range(50):
                before = bare_segments()
                send()
                self.assertEqual(Answer(connection, "DELETE").status, 204)
                self.assertGreater(bare_segments(), before)


class CloseNotify(HangUps):
    """Ends only the TLS session, as Python's asyncio does until that is answered."""

    def hang_up(self, connection):
        connection.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            connection.unwrap()
        connection.settimeout(120)


class CloseNotifyBehindAnotherRequest(CloseNotify):
    def hang_up(self, connection):
        connection.sendall(b"GET / HTTP/1.1\r\nName: " + b"v" * 40_000)
        super().hang_up(connection)


class ShortLastRecord(BucketTest):
    """In TLS 1.3, a record with two bytes of data is as long as an alert."""

    def test_two_pipelined_puts_are_both_stored(self) -> None:
        value = bytes(range(251)) * 200
        connection, send = deliver(Signed("PUT", f"/{self.bucket}/first", b"first"))
        self.assertEqual(connection.version(), "TLSv1.3")
        second = Signed("PUT", f"/{self.bucket}/second", value, {"Connection": "close"})
        with connection, paused(CLUSTER["nodes"][:1]):
            send()
            connection.sendall(second.head() + value[:-2])
            connection.sendall(value[-2:])
            answers = connection.makefile("rb")
        with answers:
            self.assertEqual(re.findall(rb"HTTP/1.1 (\d+)", answers.read()), [b"200", b"200"])
        self.assert_holds("first", b"first")
        self.assert_holds("second", value)


class Unheard(BucketTest):
    def test_a_proxy_gives_up_and_its_fin_does_not_arrive(self):
        connection, send = deliver(Signed("DELETE", f"/{self.bucket}/key"))
        with paused(CLUSTER["nodes"][:1]):
            send()
            self.second.put_object(**self.at("key"), Body=b"later")
        Answer(connection, "DELETE")
        self.assertTrue(self.keys(), "the abandoned delete undid the put")
