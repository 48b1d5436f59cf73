"""Requests written byte by byte, for all that a well-behaved client would never send.

Their heads are signed by botocore, so that no mistake can be shared with the server.
"""

import contextlib
import hashlib
import http.client
import re
import socket
import ssl
import zlib
from urllib.parse import urlsplit

from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from support import CLUSTER, ENDPOINTS, b64

UNSIGNED_CHUNKS = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
SIGNED_CHUNKS = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
SIGNED_CHUNKS_AND_TRAILER = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"


def sha256(body):
    return hashlib.sha256(body).hexdigest()


def crc32(body):
    return b64(zlib.crc32(body).to_bytes(4, "big"))


@contextlib.contextmanager
def eof_as_reset():
    try:
        yield
    except (ssl.SSLEOFError, ssl.SSLZeroReturnError) as error:
        raise ConnectionResetError from error


class Secured(ssl.SSLSocket):
    """Acts like a plain socket, so that a test can run both ways. A peek gives encrypted bytes."""

    do_handshake = eof_as_reset()(ssl.SSLSocket.do_handshake)
    send = eof_as_reset()(ssl.SSLSocket.send)
    shutdown = socket.socket.shutdown

    def recv(self, size, flags=0):
        return socket.socket.recv(self, size, flags) if flags else super().recv(size)


TLS = None
if AUTHORITY := CLUSTER.get("authority_file"):
    TLS = ssl.create_default_context(cafile=AUTHORITY)
    # In 1.3 tickets follow the handshake, and would pass for the beginning of an answer.
    TLS.sslsocket_class, TLS.maximum_version = Secured, ssl.TLSVersion.TLSv1_2


def secure(connection, address):
    """Adds TLS if the cluster has it."""
    return TLS.wrap_socket(connection, server_hostname=address[0]) if TLS else connection


def connect(address, source=None):
    return secure(socket.create_connection(address, 120, source and (source, 0)), address)


class Answer:
    def __init__(self, connection, method):
        with http.client.HTTPResponse(connection, method=method) as response:
            response.begin()
            self.status, self.headers, self.body = (
                response.status,
                response.headers,
                response.read(),
            )
        code = re.search(rb"<Code>(\w+)</Code>", self.body) if self.status >= 400 else None
        self.outcome = (self.status, code and code[1].decode())


class Request:
    """A request to a URL that needs no more signing. Change any of it before sending."""

    def __init__(self, method, url, body=b"", headers=None):
        url = urlsplit(url)
        self.method, self.address, self.body = method, (url.hostname, url.port), body
        self.target = f"{url.path}?{url.query}".rstrip("?")
        self.headers = {"Host": url.netloc} | (headers or {})

    def head(self):
        """A header that is None is left out, and Content-Length is true unless it was set."""
        headers = {"Content-Length": len(self.body)} | self.headers
        lines = [f"{name}: {value}" for name, value in headers.items() if value is not None]
        return "\r\n".join([f"{self.method} {self.target} HTTP/1.1", *lines, "", ""]).encode()

    def begin(self, body_bytes=None):
        """Sends the head and that much of the body, and returns the connection."""
        connection = connect(self.address)
        connection.sendall(self.head())
        connection.sendall(self.body[:body_bytes])
        return connection

    def send(self, body_bytes=None):
        """With `body_bytes`, it says after so many that no more will come."""
        with self.begin(body_bytes) as connection:
            if body_bytes is not None:
                connection.shutdown(socket.SHUT_WR)
            return Answer(connection, self.method)


class Form(Request):
    """What a browser sends for the result of `generate_presigned_post`."""

    def __init__(self, presigned, file=b"file", filename="file", extra=None, after=None):
        def part(name, value, more=""):
            head = f'--edge\r\nContent-Disposition: form-data; name="{name}"{more}\r\n\r\n'
            return head.encode() + value + b"\r\n"

        def parts(fields):
            return b"".join(part(name, value.encode()) for name, value in fields.items())

        body = parts(presigned["fields"] | (extra or {})) + part(
            "file", file, f'; filename="{filename}"'
        )
        body += parts(after or {}) + b"--edge--\r\n"
        super().__init__(
            "POST", presigned["url"], body, {"Content-Type": "multipart/form-data; boundary=edge"}
        )


class Signer(SigV4Auth):
    def _normalize_url_path(self, path):
        return path


class Signed(Request):
    def __init__(self, method, path, body=b"", headers=None, service="s3", **wrong):
        headers = {"X-Amz-Content-SHA256": sha256(body)} | (headers or {})
        who = CLUSTER | wrong
        self.signer = Signer(
            Credentials(who["access_key"], who["secret_key"]), service, who["region"]
        )
        self.signed = AWSRequest(method, ENDPOINTS[0] + path, headers)
        self.signer.add_auth(self.signed)
        super().__init__(method, self.signed.url, body, dict(self.signed.headers))


class Chunked(Signed):
    """An aws-chunked put of `chunks`. `frames` has each of them framed, and then the ending."""

    def __init__(self, path, chunks, mode, declared_bytes=None, checksum=None):
        whole = b"".join(chunks)
        headers = {
            "X-Amz-Content-SHA256": mode,
            "Content-Encoding": "aws-chunked",
            "X-Amz-Decoded-Content-Length": str(declared_bytes or len(whole)),
        }
        if mode != SIGNED_CHUNKS:
            headers["X-Amz-Trailer"] = "x-amz-checksum-crc32"
        super().__init__("PUT", path, headers=headers)
        self.previous = self.headers["Authorization"].rpartition("=")[2]

        def size_line(chunk):
            signature = self.sign("PAYLOAD", sha256(b""), sha256(chunk))
            extension = "" if mode == UNSIGNED_CHUNKS else f";chunk-signature={signature}"
            return f"{len(chunk):x}{extension}\r\n".encode()

        self.frames = [size_line(chunk) + chunk + b"\r\n" for chunk in chunks]
        ending, trailer = (
            size_line(b""),
            f"x-amz-checksum-crc32:{checksum or crc32(whole)}".encode(),
        )
        if mode != SIGNED_CHUNKS:
            ending += trailer + b"\r\n"
        if mode == SIGNED_CHUNKS_AND_TRAILER:
            signature = self.sign("TRAILER", sha256(trailer + b"\n"))
            ending += f"x-amz-trailer-signature:{signature}\r\n".encode()
        self.frames.append(ending + b"\r\n")
        self.body = b"".join(self.frames)

    def sign(self, kind, *hashes):
        when, scope = self.signed.context["timestamp"], self.signer.credential_scope(self.signed)
        lines = [f"AWS4-HMAC-SHA256-{kind}", when, scope, self.previous, *hashes]
        self.previous = self.signer.signature("\n".join(lines), self.signed)
        return self.previous


def ask_admin(path, token=None):
    headers = {"Authorization": token and f"Bearer {token}"}
    return Request("GET", CLUSTER["nodes"][0]["admin"] + path, headers=headers).send()


def metric(name):
    page = ask_admin("/metrics").body.decode()
    return int(re.search(rf"^cairn_{re.escape(name)} (\d+)$", page, re.MULTILINE)[1])
