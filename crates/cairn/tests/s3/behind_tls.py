"""boto3 and the AWS CLI send aws-chunked bodies only over HTTPS, so here a proxy ends TLS."""

import asyncio
import os
import ssl
import tempfile
import threading
from urllib.parse import urlsplit

from support import ENDPOINTS, MIB, BucketTest, client
from wire import UNSIGNED_CHUNKS, crc32
from with_aws_cli import aws

CERTIFICATE = os.environ["CAIRN_CERTIFICATE"]


class Proxy:
    """Counts the aws-chunked requests that it passes on."""

    def __init__(self):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(CERTIFICATE)
        loop = asyncio.new_event_loop()
        server = loop.run_until_complete(
            asyncio.start_server(self.relay, "127.0.0.1", 0, ssl=context)
        )
        self.endpoint = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        self.chunked = 0
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def relay(self, from_client, to_client):
        node = urlsplit(ENDPOINTS[0])
        from_node, to_node = await asyncio.open_connection(node.hostname, node.port)
        pipes = self.pipe(from_client, to_node), self.pipe(from_node, to_client)
        await asyncio.gather(*pipes, return_exceptions=True)

    async def pipe(self, reader, writer):
        while data := await reader.read(MIB):
            self.chunked += UNSIGNED_CHUNKS.encode() in data
            writer.write(data)
            await writer.drain()
        writer.close()


class BehindTls(BucketTest):
    def setUp(self):
        super().setUp()
        self.proxy = Proxy()

    def test_boto3(self):
        s3 = client(self.proxy.endpoint, verify=CERTIFICATE)
        for size in 0, 1, 3 * MIB + 1:
            body = os.urandom(size)
            s3.put_object(**self.at("key"), Body=body, ContentEncoding="gzip")
            self.assert_holds("key", body)
            head = s3.head_object(**self.at("key"), ChecksumMode="ENABLED")
            self.assert_has(head, {"ContentEncoding": "gzip", "ChecksumCRC32": crc32(body)})
        self.assertEqual(self.proxy.chunked, 3)

    def test_the_aws_cli(self):
        body = os.urandom(20 * MIB)
        with tempfile.NamedTemporaryFile() as file:
            file.write(body)
            file.flush()
            aws(
                "--ca-bundle",
                CERTIFICATE,
                "s3",
                "cp",
                file.name,
                f"s3://{self.bucket}/key",
                endpoint=self.proxy.endpoint,
            )
        self.assert_holds("key", body)
        self.assertNotIn("ContentEncoding", self.s3.head_object(**self.at("key")))
        self.assertEqual(self.proxy.chunked, 3)
