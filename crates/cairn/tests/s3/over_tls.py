"""On a cluster with --tls. Only there do boto3 and the AWS CLI send aws-chunked bodies."""

import os
import socket
import ssl
import tempfile
from urllib.parse import urlsplit

from botocore.config import Config
from botocore.exceptions import SSLError
from support import CLUSTER, MIB, BucketTest, client
from wire import UNSIGNED_CHUNKS, crc32
from with_aws_cli import aws

NODE = CLUSTER["nodes"][0]
PORTS = [(url.hostname, url.port) for url in map(urlsplit, (NODE["s3"], NODE["admin"]))]


class OverTls(BucketTest):
    def test_boto3(self):
        s3, modes = client(), []
        note = lambda request, **_: modes.append(request.headers["X-Amz-Content-SHA256"].decode())
        s3.meta.events.register("before-send.s3.PutObject", note)
        for size in 0, 1, 3 * MIB + 1:
            body = os.urandom(size)
            s3.put_object(**self.at("key"), Body=body, ContentEncoding="gzip")
            self.assert_holds("key", body)
            head = s3.head_object(**self.at("key"), ChecksumMode="ENABLED")
            self.assert_has(head, {"ContentEncoding": "gzip", "ChecksumCRC32": crc32(body)})
        self.assertEqual(set(modes), {UNSIGNED_CHUNKS})

    def test_a_location_says_so(self):
        upload, parts = self.upload_one_part("key", b"part")
        url = self.s3.complete_multipart_upload(**upload, **parts)["Location"]
        self.assertEqual(url, f"https://{urlsplit(NODE['s3']).netloc}/{self.bucket}/key")

    def test_the_aws_cli(self):
        body = os.urandom(20 * MIB)
        with tempfile.NamedTemporaryFile() as file:
            file.write(body)
            file.flush()
            trust = "--ca-bundle", CLUSTER["authority_file"]
            aws(*trust, "s3", "cp", file.name, f"s3://{self.bucket}/key")
        self.assert_holds("key", body)
        self.assertNotIn("ContentEncoding", self.s3.head_object(**self.at("key")))

    def test_a_client_that_does_not_trust_the_authority_stays_away(self):
        with self.assertRaises(SSLError):
            client(verify=True, config=Config(retries={"total_max_attempts": 1})).list_buckets()

    def test_both_ports_speak_tls_1_2_and_1_3_to_a_strict_client(self):
        for version in ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3:
            context = ssl.create_default_context(cafile=CLUSTER["authority_file"])
            context.verify_flags |= ssl.VERIFY_X509_STRICT
            context.minimum_version = context.maximum_version = version
            for port in PORTS:
                plain = socket.create_connection(port, 120)
                with context.wrap_socket(plain, server_hostname=port[0]) as connection:
                    connection.sendall(b"GET /v1/status HTTP/1.1\r\n\r\n")
                    self.assertRegex(connection.recv(12), rb"HTTP/1.1 40")

    def test_neither_port_answers_in_the_clear(self):
        for port in PORTS:
            with socket.create_connection(port, 120) as connection:
                connection.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
                self.assertNotIn(b"HTTP", connection.recv(100))

    def test_a_handshake_that_stalls_is_ended(self):
        for connection in [socket.create_connection(port, 120) for port in PORTS]:
            with connection:
                self.assertEqual(connection.recv(1), b"")
