"""An S3 client that never retries, judges nothing, and records what it sent and got."""

import base64
import hashlib
import hmac
import http.client
import os
import random
import select
import socket
import threading
import time
import zlib
from dataclasses import dataclass, field
from urllib.parse import quote, urlsplit
from xml.etree import ElementTree

from history import POOL_BYTES, body, now

BUCKET = "audit"
PART_BYTES = 5 << 20
COPIED = "copied"
TIMEOUT_S = 12
# No fault of the audit keeps a node paused for half as long.
HANG_S = 60


@dataclass
class Upload:
    key: str
    id: str
    value: dict
    completion: bytes


@dataclass
class Answer:
    status: int = 0
    headers: dict = field(default_factory=dict)
    data: bytes = b""
    sent: bool = False
    complete: bool = False

    def xml(self):
        try:
            return ElementTree.fromstring(self.data)
        except ElementTree.ParseError:
            return ElementTree.Element("none")

    @property
    def error(self):
        """Why the request failed, or None."""
        if not self.status:
            return "NoAnswer" if self.sent else "NotSent"
        if self.status >= 300:
            return self.xml().findtext("{*}Code") or str(self.status)
        return None

    def outcome(self):
        """What docs/s3.md lets a client conclude about a write."""
        if self.status in (200, 204) and self.complete and b"<Error>" not in self.data:
            return "acknowledged"
        return "refused" if not self.sent or self.status // 100 == 4 or self.status == 501 else "unknown"


def conditional(condition):
    """The headers that ask for ("is", etag), for ("is", None), which is absence, or for ("is-not", None)."""
    if not condition:
        return {}
    relation, etag = condition
    return {"if-match": f'"{etag}"'} if etag else {"if-none-match" if relation == "is" else "if-match": "*"}


def wait_for_late_reads():
    for thread in threading.enumerate():
        if thread.name == "hold":
            thread.join()


def signed(cluster, host, method, path, query, headers):
    stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers = {**headers, "host": host, "x-amz-date": stamp, "x-amz-content-sha256": "UNSIGNED-PAYLOAD"}
    names = ";".join(sorted(headers))
    lines = "".join(f"{name}:{value}\n" for name, value in sorted(headers.items()))
    request = "\n".join([method, path, query, lines, names, "UNSIGNED-PAYLOAD"])
    scope = f"{stamp[:8]}/{cluster['region']}/s3/aws4_request"
    text = f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"
    key = f"AWS4{cluster['secret_key']}".encode()
    for step in [*scope.split("/"), text]:
        key = hmac.digest(key, step.encode(), "sha256")
    credential = f"Credential={cluster['access_key']}/{scope}"
    return {**headers, "authorization": f"AWS4-HMAC-SHA256 {credential}, SignedHeaders={names}, Signature={key.hex()}"}


class Client:
    """One thread's connections to all nodes. A key is written `bucket/name`.

    `must=True` marks a read that the documents promise will succeed.
    """

    def __init__(self, cluster, recorder, seed):
        self.cluster, self.recorder = cluster, recorder
        self.random = random.Random(seed)
        self.hosts = [urlsplit(node["s3"]).netloc for node in cluster["nodes"]]
        self.connections = {}

    def call(self, node, method, key, query=None, headers=None, data=b"", withhold=0, dawdle_s=0, midway=None):
        """`midway` is called when all of the body but its last byte has been sent."""
        path = "/" + quote(key)
        query = "&".join(f"{name}={quote(str(value), safe='')}" for name, value in sorted((query or {}).items()))
        headers = signed(self.cluster, self.hosts[node], method, path, query, headers or {})
        connection, used = self.connections.pop(node, (None, 0))
        if now() - used > 1:
            connection = http.client.HTTPConnection(self.hosts[node], timeout=TIMEOUT_S)
        answer, pieces = Answer(), []
        try:
            if connection.sock is None:
                connection.connect()
            answer.sent, line = not withhold, connection.sock
            headers["content-length"] = str(len(data))
            connection.request(method, f"{path}?{query}" if query else path, data[: len(data) - withhold - bool(midway)], headers)
            if midway:
                midway()
                connection.send(data[-1:])
            if withhold:
                connection.sock.shutdown(socket.SHUT_WR)
            response = connection.getresponse()
            answer.status = response.status
            answer.headers = {name.lower(): value for name, value in response.getheaders()}
            while piece := response.read1(1 << 20):
                pieces.append(piece)
                time.sleep(dawdle_s * len(piece) / (1 << 20))
            answer.complete = not response.length
            response.close()
        except (OSError, http.client.HTTPException) as error:
            # What is missing from the answer says how far the request got.
            if isinstance(error, TimeoutError) and answer.sent and method in ("GET", "HEAD"):
                threading.Thread(target=self.hold_the_line, args=(os.dup(line.fileno()), node, key), name="hold").start()
        answer.data = b"".join(pieces)
        if answer.complete and not answer.error and not withhold:
            self.connections[node] = connection, now()
        else:
            connection.close()
        return answer

    def hold_the_line(self, descriptor, node, key):
        """A read that has been given up is still listened to, to tell one that is late from one that hangs."""
        line = select.poll()
        line.register(descriptor, select.POLLIN)
        stirred = line.poll(1000 * (HANG_S - TIMEOUT_S))
        os.close(descriptor)
        self.recorder.event("late-read" if stirred else "hung-read", node=node, key=key)

    def record(self, op, node, key, start, answer, **details):
        if version := answer.headers.get("x-amz-version-id"):
            details.update(version=version, marker=answer.headers.get("x-amz-delete-marker") == "true")
        return self.recorder.add(op=op, node=node, key=key, start=start, end=now(), error=answer.error, answered=answer.complete, **details)

    def new_value(self, size, offset=None):
        offset = self.random.randrange(POOL_BYTES - size) if offset is None else offset
        return {"offset": offset, "size": size, "etag": hashlib.md5(body(offset, size)).hexdigest()}

    def put(self, node, key, size, spoil=None, offset=None, tagged=False, midway=None, condition=None):
        """`spoil` makes a put that must be refused: "short" withholds a byte, "digest" gives a wrong one."""
        value = self.new_value(size, offset)
        headers = {"x-amz-meta-offset": value["offset"], **conditional(condition)}
        if tagged:
            value["tag"] = value["etag"]
            headers["x-amz-tagging"] = f"mark={value['tag']}"
        if spoil == "digest":
            headers["content-md5"] = base64.b64encode(bytes(16)).decode()
        start = now()
        answer = self.call(node, "PUT", key, None, headers, body(value["offset"], size), withhold=int(spoil == "short"), midway=midway)
        outcome = "refused" if spoil else answer.outcome()
        return self.record("put", node, key, start, answer, outcome=outcome, spoil=spoil, condition=condition, **value)

    def copy(self, node, key, source, condition=None):
        """`source` is the record of the only put that its key will ever have."""
        start = now()
        answer = self.call(node, "PUT", key, headers={"x-amz-copy-source": quote(source["key"]), **conditional(condition)})
        value = {name: source[name] for name in ("offset", "size", "etag")}
        return self.record("put", node, key, start, answer, outcome=answer.outcome(), how="copy", condition=condition, **value)

    def copy_onto_itself(self, node, key):
        """Changes only the metadata, so the judge passes over it: whatever else it changes has no explanation."""
        headers = {"x-amz-copy-source": quote(key), "x-amz-metadata-directive": "REPLACE", "x-amz-meta-offset": COPIED}
        start = now()
        answer = self.call(node, "PUT", key, headers=headers)
        outcome = "absent" if answer.error == "NoSuchKey" else answer.outcome()
        return self.record("copy-onto-itself", node, key, start, answer, outcome=outcome)

    def upload(self, key, size, pick_node, abort_within_s=None, condition=None):
        """A multipart put, each step through another node. Only the completion may change the key."""
        if not (upload := self.send_parts(key, size, pick_node)):
            return None
        if abort_within_s:
            rival = Client(self.cluster, self.recorder, upload.id)
            abort = threading.Timer(self.random.random() * abort_within_s, rival.abort, (pick_node(), key, upload.id))
            abort.name = "hold"
            abort.start()
            time.sleep(self.random.random() * abort_within_s)
        entry = self.complete(pick_node(), upload, condition)
        self.abort(pick_node(), key, upload.id)  # If the object owns its parts by now, this must not harm it.
        return entry

    def send_parts(self, key, size, pick_node):
        value = self.new_value(size)
        begun = self.call(pick_node(), "POST", key, {"uploads": ""}, {"x-amz-meta-offset": value["offset"]})
        if not (upload := begun.xml().findtext("{*}UploadId")):
            return None
        whole, digests, parts = body(value["offset"], size), b"", ""
        for number, at in enumerate(range(0, size, PART_BYTES), 1):
            part, query = whole[at : at + PART_BYTES], {"partNumber": number, "uploadId": upload}
            if self.random.random() < 0.3:
                self.call(pick_node(), "PUT", key, query, data=b"a part that is then replaced")
            if self.call(pick_node(), "PUT", key, query, data=part).error:
                self.abort(pick_node(), key, upload)
                return None
            digests += hashlib.md5(part).digest()
            parts += f'<Part><PartNumber>{number}</PartNumber><ETag>"{digests[-16:].hex()}"</ETag></Part>'
        value["etag"] = f"{hashlib.md5(digests).hexdigest()}-{number}"
        return Upload(key, upload, value, f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode())

    def complete(self, node, upload, condition=None):
        start = now()
        answer = self.call(node, "POST", upload.key, {"uploadId": upload.id}, conditional(condition), upload.completion)
        details = {"how": "multipart", "upload": upload.id, "condition": condition, **upload.value}
        details["told_etag"] = answer.xml().findtext("{*}ETag", "").strip('"')
        return self.record("put", node, upload.key, start, answer, outcome=answer.outcome(), **details)

    def abort(self, node, key, upload):
        start = now()
        answer = self.call(node, "DELETE", key, {"uploadId": upload})
        return self.record("abort", node, key, start, answer, outcome=answer.outcome(), upload=upload)

    def delete(self, node, key, condition=None):
        start = now()
        answer = self.call(node, "DELETE", key, headers=conditional(condition))
        return self.record("delete", node, key, start, answer, outcome=answer.outcome(), condition=condition)

    def get(self, node, key, span=None, head=False, stale=False, dawdle_s=0, must=False, given_up=False, wanted=None):
        """`span` is the first and last byte wanted, and `dawdle_s` the pause after each MiB.

        `given_up` says that an operator has given up the key's latest write. `wanted` is the id of a version.
        """
        headers = {"range": "bytes=%d-%d" % span} if span else {}
        if stale:
            headers["x-cairn-read"] = "possibly-stale"
        start = now()
        answer = self.call(node, "HEAD" if head else "GET", key, wanted and {"versionId": wanted}, headers, dawdle_s=dawdle_s)
        details = {"outcome": "absent" if answer.status == 404 else "failed"}
        if answer.status in (200, 206):
            got = answer.headers
            details = {
                "outcome": "found",
                "etag": got.get("etag", "").strip('"'),
                "offset": None if got.get("x-amz-meta-offset") == COPIED else int(got.get("x-amz-meta-offset", -1)),
                "size": int(got.get("content-range", got["content-length"]).split("/")[-1]),
                "received": len(answer.data),
                "crc": zlib.crc32(answer.data),
                "complete": answer.complete,
            }
        if wanted:
            details.update(wanted=wanted, **({"outcome": "absent"} if answer.status == 405 else {}))
        op = "head" if head else "get"
        return self.record(op, node, key, start, answer, span=span, stale=stale or given_up, must=must, **details)

    def set_tags(self, node, key, clear=False):
        tag = None if clear else f"{self.random.getrandbits(64):x}"
        request = b"" if clear else f"<Tagging><TagSet><Tag><Key>mark</Key><Value>{tag}</Value></Tag></TagSet></Tagging>".encode()
        start = now()
        answer = self.call(node, "DELETE" if clear else "PUT", key, {"tagging": ""}, data=request)
        outcome = "absent" if answer.status == 404 else answer.outcome()
        return self.record("set-tags", node, key, start, answer, outcome=outcome, tag=tag)

    def get_tags(self, node, key):
        start = now()
        answer = self.call(node, "GET", key, {"tagging": ""})
        outcome = {200: "tagged", 404: "absent"}.get(answer.status, "failed") if answer.complete else "failed"
        return self.record("get-tags", node, key, start, answer, outcome=outcome, tag=answer.xml().findtext(".//{*}Value"))

    def list(self, node, prefix, delimited=False, page=1000, must=False):
        """All the pages of a listing, as one request."""
        bucket, inside = prefix.split("/", 1)
        query = {"list-type": 2, "prefix": inside, "max-keys": page, **({"delimiter": "/"} if delimited else {})}
        start, objects, folders = now(), [], []
        while True:
            answer = self.call(node, "GET", bucket, query)
            if answer.error or not answer.complete:
                return self.record("list", node, prefix, start, answer, outcome="failed", must=must)
            listing = answer.xml()
            for item in listing.iterfind("{*}Contents"):
                key, etag, size = (item.findtext("{*}" + name) for name in ("Key", "ETag", "Size"))
                objects.append([f"{bucket}/{key}", etag.strip('"'), int(size)])
            folders += [f"{bucket}/{item.text}" for item in listing.iterfind("{*}CommonPrefixes/{*}Prefix")]
            if listing.findtext("{*}IsTruncated") != "true":
                found = {"objects": objects, "folders": folders, "delimited": delimited}
                return self.record("list", node, prefix, start, answer, outcome="listed", must=must, **found)
            query["continuation-token"] = listing.findtext("{*}NextContinuationToken")

    def remove_bucket(self, node, bucket):
        """A removal that succeeds says that the bucket was empty, and is recorded as a listing that says so."""
        start = now()
        answer = self.call(node, "DELETE", bucket)
        outcome = "listed" if answer.outcome() == "acknowledged" else "failed"
        empty = {"objects": [], "folders": [], "delimited": False}
        return self.record("list", node, f"{bucket}/", start, answer, outcome=outcome, how="remove-bucket", **empty)
