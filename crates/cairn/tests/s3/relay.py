"""An endpoint on loopback that passes requests on to a store, and lets a test step in."""

import contextlib
import http.client
import re
import threading
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit


@dataclass
class Answer:
    status: int
    headers: dict
    body: bytes


def error(status, code, more=""):
    body = f"<Error><Code>{code}</Code>{more}</Error>".encode()
    return Answer(status, {"content-length": len(body)}, body)


class Request(BaseHTTPRequestHandler):
    def forward(self):
        with contextlib.closing(http.client.HTTPConnection(urlsplit(self.server.store).netloc)) as node:
            node.request(self.command, self.path, self.body, self.headers)
            answer = node.getresponse()
            headers = {name.lower(): text for name, text in answer.getheaders() if name.lower() != "transfer-encoding"}
            return Answer(answer.status, headers, answer.read())

    def forward_without(self, version_id):
        """As if a listing had missed this version."""
        answer = self.forward()
        if "?versions" in self.path or "&versions" in self.path:
            answer.body = re.sub(rb"<Version>.*?</Version>", lambda row: b"" if version_id.encode() in row[0] else row[0], answer.body)
            answer.headers["content-length"] = len(answer.body)
        return answer

    def names(self, key):
        return urlsplit(self.path).path.endswith(f"/{key}")

    def reads(self, key):
        return self.command == "GET" and self.names(key) and "tagging" not in self.path

    def commits(self, key):
        """Whether it is the request that changes what the key holds."""
        in_upload = "uploadId=" in self.path
        return self.names(key) and self.command in (["POST"] if in_upload else ["PUT", "DELETE"])

    def do_GET(self):
        length = int(self.headers.get("content-length", 0))
        self.body = self.rfile.read(length)
        if len(self.body) == length and (answer := self.server.hook(self)):
            self.send_response_only(answer.status)
            for name, text in answer.headers.items():
                self.send_header(name, text)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else answer.body)

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

    def handle(self):
        with contextlib.suppress(ConnectionError):
            super().handle()


class Server(ThreadingHTTPServer):
    request_queue_size = 1024


@contextlib.contextmanager
def relay(store, hook):
    """Gives its URL. `hook` takes a Request, and returns an Answer, or None to hang up."""
    with Server(("127.0.0.1", 0), Request) as server:
        server.store, server.hook = store, hook
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
