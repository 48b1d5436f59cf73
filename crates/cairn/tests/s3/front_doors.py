"""Real clients at $CAIRN_DOOR, which is a balancer or the first node, while that node fails.

Under a fault any request may fail. What is judged is that nothing a client was told is false.
"""

import contextlib
import http.client
import itertools
import os
import select
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import movers
from botocore.exceptions import BotoCoreError, ClientError
from long_copy import paused, without_a_quorum
from support import CLUSTER, ENDPOINTS, KIB, MIB, BucketTest, client, client_without_retries, etag
from wire import Answer, Form, Request, Signed

DOOR = os.environ["CAIRN_DOOR"]
NODE = CLUSTER["nodes"][0]
PID_FILE = Path(NODE["pid_file"])
PORT: str = NODE["s3"].split("//")[1]
DONE, REFUSED, UNKNOWN = "done", "refused", "unknown"


def told(call: Callable[..., object], **arguments: object) -> str:
    try:
        call(**arguments)
    except ClientError as error:
        return REFUSED if error.response["ResponseMetadata"]["HTTPStatusCode"] < 500 else UNKNOWN
    except BotoCoreError:
        return UNKNOWN
    return DONE


def open_ends() -> dict[tuple[str, str], int]:
    """By local and remote address, the unread bytes of each end at the node's S3 port that has not closed."""
    command = ["ss", "-Htn", "state", "established", "state", "close-wait", f"( src {PORT} or dst {PORT} )"]
    rows = map(str.split, subprocess.check_output(command, text=True).splitlines())
    return {(row[3], row[4]): int(row[1]) for row in rows}


def stuck() -> set[str]:
    """The addresses from which the balancer has sent what the node has not read, and still waits."""
    ends = open_ends()
    return {remote for (local, remote), unread in ends.items() if local == PORT and unread and (remote, local) in ends}


def is_answered(connection: socket.socket) -> bool:
    return bool(select.select([connection], [], [], 0)[0])


def kill_the_node() -> None:
    """Returns once all its threads have ended."""
    process = os.pidfd_open(int(PID_FILE.read_text()))
    signal.pidfd_send_signal(process, signal.SIGKILL)
    select.select([process], [], [])
    os.close(process)


def is_whole() -> bool:
    with contextlib.suppress(OSError):
        return all(Request("GET", node["admin"] + "/health/whole").send().status == 200 for node in CLUSTER["nodes"])
    return False


class DoorTest(BucketTest):  # type: ignore[misc]
    def held(self, key: str) -> bytes | None:
        """What the key holds, by another node."""
        found: list[bytes | None] = []

        def read() -> None:
            try:
                found.append(self.read(key))
            except self.second.exceptions.NoSuchKey:
                found.append(None)

        self.insist(read)
        return found[0]

    def insist(self, call: Callable[..., object], **arguments: object) -> None:
        self.wait_for("a request to succeed", lambda: told(call, **arguments) == DONE)


class WithNoFault(DoorTest):
    def test_an_upload_is_not_given_the_status_of_an_empty_one_before_it(self) -> None:
        door = client(DOOR)
        door.put_object(**self.at("key"), Body=b"")
        self.assertEqual(door.put_object(**self.at("key"), Body=b"new").get("ETag"), etag(b"new"))
        # Only some releases of botocore go wrong without this.
        with Request("PUT", door.generate_presigned_url("put_object", self.at("key")), headers={"Expect": "100-continue"}).begin() as empty:
            self.assertEqual(empty.recv(21), b"HTTP/1.1 100 Continue")

    def test_the_longest_tags_get_through(self) -> None:
        client(DOOR).put_object(**self.at("key"), Tagging="&".join(f"k{n}={'%E5%86%99' * 256}" for n in range(10)))
        self.assertEqual(len(self.s3.get_object_tagging(**self.at("key"))["TagSet"]), 10)

    def test_the_request_after_a_refused_upload_is_not_taken_for_its_body(self) -> None:
        door = client(DOOR)
        for size in 200, MIB:
            self.put("key")
            self.assert_fails("NoSuchBucket", door.put_object, Bucket="no-such-bucket", Key="key", Body=bytes(size))
            door.delete_object(**self.at("key"))
            self.assertIsNone(self.held("key"))

    def test_the_longest_heads_of_answers_get_through(self) -> None:
        door, metadata, disposition = client(DOOR), {f"name{it}": "v" * 20 for it in range(70)}, "d" * 5000
        door.put_object(**self.at("key"), Body=b"value", Metadata=metadata, ContentDisposition=disposition)
        expected = {"Metadata": metadata, "ContentDisposition": disposition, "CacheControl": "c" * 7000}
        for _ in ENDPOINTS:
            self.assert_has(door.get_object(**self.at("key"), ResponseCacheControl="c" * 7000), expected)

    def test_hundreds_of_entries_of_metadata_get_through(self) -> None:
        self.enterContext(mock.patch("http.client._MAXHEADERS", 1000))
        door, metadata = client(DOOR), {str(it): "v" for it in range(500)}
        door.put_object(**self.at("key"), Body=b"value", Metadata=metadata)
        self.assertEqual(door.head_object(**self.at("key"))["Metadata"], metadata)

    def test_a_page_comes_as_it_was_stored(self) -> None:
        page = b'<p><!--# echo var="none" --></p>' * 100
        self.put("key", page, ContentType="text/html")
        got = Request("GET", client(DOOR).generate_presigned_url("get_object", self.at("key")), headers={"Accept-Encoding": "gzip"}).send()
        self.assertEqual((got.headers["ETag"], got.headers["Content-Type"], got.body), (etag(page), "text/html", page))

    def test_a_body_with_no_length_needs_a_digest(self) -> None:
        self.put("key")
        chunked = {"Content-Length": None, "Transfer-Encoding": "chunked"}
        spent = Request("PUT", client(DOOR).generate_presigned_url("put_object", self.at("key")), b"0\r\n\r\n", chunked)
        self.assertEqual(spent.send().outcome, (411, "MissingContentLength"))
        joined = Request("PUT", DOOR + spent.target, headers={"X-Forwarded-Transfer-Encoding": "chunked"})
        self.assertEqual(joined.send().outcome, (411, "MissingContentLength"))
        self.assertEqual(self.held("key"), b"value")
        hashed = Signed("PUT", f"/{self.bucket}/key", b"new")
        hashed.address, hashed.body = spent.address, b"3\r\nnew\r\n0\r\n\r\n"
        hashed.headers |= chunked
        self.assertEqual(hashed.send().status, 200)
        self.assertEqual(self.held("key"), b"new")


class CutCopy(DoorTest):
    def test_an_early_200_does_not_look_whole_once_its_node_has_died(self) -> None:
        self.put("source")
        door = Request("GET", DOOR)
        copy = Signed("PUT", f"/{self.bucket}/copy", headers=door.headers | {"x-amz-copy-source": f"{self.bucket}/source"})
        copy.address = door.address
        with without_a_quorum():
            # One goes to each node, and only the first can answer.
            connections = [self.enterContext(copy.begin()) for _ in ENDPOINTS]
            answer = http.client.HTTPResponse(select.select(connections, [], [], 120)[0][0])
            answer.begin()
            kill_the_node()
        self.assertEqual(answer.status, 200)
        with contextlib.suppress(http.client.IncompleteRead):
            # On a starved machine the node may give up before it is killed.
            self.assertIn(b"<Error>", answer.read())


class OverHttp2(DoorTest):
    def send(self, body: bytes, headers: dict[str, str]) -> bytes:
        """Puts it, and gives the answer's body. Frames are as in RFC 9113, and headers as in RFC 7541."""
        data, head, settings, ends_stream, ends_head = 0, 1, 4, 1, 4

        def frame(kind: int, flags: int, stream: int, payload: bytes) -> bytes:
            return len(payload).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + payload

        def literal(text: str) -> bytes:
            self.assertLess(len(text), 255)
            return bytes([len(text)] if len(text) < 127 else [127, len(text) - 127]) + text.encode()

        link = Request("PUT", client(DOOR).generate_presigned_url("put_object", self.at("key")))
        fields = {":method": "PUT", ":scheme": "http", ":authority": link.headers["Host"], ":path": link.target} | headers
        block = b"".join(b"\0" + literal(name) + literal(value) for name, value in fields.items())
        frames = frame(settings, 0, 0, b"") + frame(head, ends_head, 1, block) + frame(data, ends_stream, 1, body)
        with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rb") as received:
            connection.settimeout(120)
            connection.connect(os.environ["CAIRN_HTTP_2"])
            connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frames)
            answer = b""
            while True:
                start = received.read(9)
                kind, flags, payload = start[3], start[4], received.read(int.from_bytes(start[:3]))
                if kind == data:
                    answer += payload
                if kind in (data, head) and flags & ends_stream:
                    return answer

    def test_a_body_needs_a_length(self) -> None:
        self.put("key")
        for rest in b"", b"the rest":
            self.assertIn(b"<Code>MissingContentLength</Code>", self.send(rest, {}))
            self.assertEqual(self.held("key"), b"value")
        for body in b"", b"new":
            self.assertEqual(self.send(body, {"content-length": str(len(body))}), b"")
            self.assertEqual(self.held("key"), body)


class SlowUpload(DoorTest):
    def test_an_upload_may_outlast_its_link(self) -> None:
        door = client(DOOR)
        put = Request("PUT", door.generate_presigned_url("put_object", self.at("key"), 5), b"value")
        get = Request("GET", door.generate_presigned_url("get_object", self.at("key"), 8))
        with put.begin(1) as connection:
            self.wait_for("a later link to expire", lambda: get.send().status == 403)
            connection.sendall(put.body[1:])
            self.assertNotEqual(Answer(connection, "PUT").status, 403, "the link was judged at the upload's end")
        self.assert_holds("key", b"value")

    def test_a_form_may_outlast_its_policy_but_a_body_puts_off_no_get(self) -> None:
        self.put("old")
        door = client(DOOR)
        form = Form(door.generate_presigned_post(self.bucket, "key", ExpiresIn=5))
        get = Request("GET", door.generate_presigned_url("get_object", self.at("old"), 5), b"body")
        later = Request("GET", door.generate_presigned_url("get_object", self.at("old"), 8))
        with form.begin(1) as posting, get.begin(1) as getting:
            self.wait_for("a later link to expire", lambda: later.send().status == 403)
            posting.sendall(form.body[1:])
            getting.sendall(get.body[1:])
            self.assertEqual((Answer(posting, "POST").status, Answer(getting, "GET").status), (204, 403))

    def test_only_the_proxy_can_say_when_an_upload_began(self) -> None:
        for door, source in (client(DOOR), "127.0.0.1"), (self.s3, "127.0.0.2"):
            link = door.generate_presigned_url("put_object", self.at("key"), 1)
            plain, aged = Request("PUT", link, b"value"), Request("PUT", link, b"value", {"X-Forwarded-Age": "600"})
            self.wait_for("the link to expire", lambda plain=plain: plain.send().status == 403)
            with socket.create_connection(aged.address, 120, (source, 0)) as connection:
                connection.sendall(aged.head() + aged.body)
                self.assertEqual(Answer(connection, "PUT").status, 403)
        self.assertEqual(aged.send().status, 200, "the same from the proxy's address")


class PausedTest(DoorTest):
    def send(self, request: Any) -> socket.socket:
        """Returns once it has been answered, or has reached the paused node."""
        before = stuck()
        connection: socket.socket = self.enterContext(request.begin())
        self.wait_for("the request to arrive", lambda: is_answered(connection) or stuck() - before)
        return connection

    @contextlib.contextmanager
    def at_the_paused_node(self, request: Any) -> Iterator[socket.socket]:
        """Repeats the request until it lies there. If the balancer takes the node out first, that is paused anew."""
        for _ in range(30):
            with paused([NODE]):
                for _ in range(6):
                    if not is_answered(connection := self.send(request)):
                        yield connection
                        return
                    self.assertIn("x-amz-request-id", Answer(connection, request.method).headers, "no node has answered")
            time.sleep(3)
        self.fail("no request reached the node")

    def abandon(self, size: int) -> None:
        key = f"abandoned-{size}"
        put = Request("PUT", client(DOOR).generate_presigned_url("put_object", self.at(key)), bytes(size))
        with self.at_the_paused_node(put) as connection:
            (link,) = stuck()
            connection.shutdown(socket.SHUT_WR)
            self.wait_for("the balancer to hang up", lambda: not stuck())
            if select.select([connection], [], [], 0.5)[0]:
                self.assertNotRegex(connection.recv(100), rb"^HTTP/1.1 5", "the balancer hung up only at its own timeout")
            self.insist(self.second.put_object, **self.at(key), Body=b"later")
        self.wait_for("the node to be done with it", lambda: (PORT, link) not in open_ends() and is_whole())
        self.assertTrue(self.held(key) == b"later")


class Abandoned(PausedTest):
    def test_a_put_that_was_given_up_at_a_paused_node_undoes_no_later_one(self) -> None:
        self.abandon(KIB)


class Unanswered(PausedTest):
    def test_a_delete_that_reached_a_node_is_sent_to_no_other_when_that_dies(self) -> None:
        delete = Request("DELETE", client(DOOR).generate_presigned_url("delete_object", self.at("key")))
        with self.at_the_paused_node(delete) as connection:
            self.insist(self.second.put_object, **self.at("key"), Body=b"later")
            kill_the_node()
        self.assertGreaterEqual(Answer(connection, "DELETE").status, 500)
        self.assertEqual(self.held("key"), b"later")


class AbandonedLong(PausedTest):
    def test_a_long_put_that_was_given_up_at_a_paused_node_undoes_no_later_one(self) -> None:
        self.abandon(32 * MIB)


class WithNoHealthCheck(PausedTest):
    def test_a_paused_node_holds_up_one_read_which_another_node_then_answers(self) -> None:
        self.put("key")
        get = Request("GET", client(DOOR).generate_presigned_url("get_object", self.at("key")))
        with self.at_the_paused_node(get) as first:
            for _ in range(6):
                self.send(get)
                self.assertLessEqual(len(stuck()), 1)
            self.assertIn("x-amz-request-id", Answer(first, "GET").headers)


@dataclass
class Write:
    """One key's story: a put, and perhaps a delete, each sent once. Then perhaps a put through another node."""

    body: bytes
    put: str = UNKNOWN
    delete: str | None = None
    is_put_again: bool = False

    def allows(self) -> list[bytes | None]:
        """What the key may hold. A request that was refused has done nothing."""
        if self.is_put_again:
            return [] if self.delete == REFUSED else [b"again"]
        if self.put == REFUSED or self.delete == DONE:
            return [None]
        return [self.body, None] if UNKNOWN in (self.put, self.delete) else [self.body]


class KilledAndPaused(DoorTest):
    def setUp(self) -> None:
        super().setUp()
        self.writes: dict[str, Write] = {}
        self.numbers, self.ended = itertools.count(), threading.Event()

    def write(self, door: Any) -> None:
        """Half have a condition, by which a request that is sent twice is refused though it has acted."""

        def put(body: bytes, **arguments: object) -> None:
            self.assertEqual(door.put_object(Body=body, **arguments).get("ETag"), etag(body))

        while not self.ended.is_set():
            number = next(self.numbers)
            key, is_conditional = f"boto3/{number}", number % 2 == 0
            write = self.writes[key] = Write(os.urandom([0, 100, 20 * KIB][number % 3]))
            write.put = told(partial(put, write.body), **self.at(key), **({"IfNoneMatch": "*"} if is_conditional else {}))
            if write.put == DONE and number % 5:
                write.delete = UNKNOWN
                write.delete = told(door.delete_object, **self.at(key), **({"IfMatch": etag(write.body)} if is_conditional else {}))

    def move(self, mover: movers.Mover) -> dict[str, bytes]:
        """Moves folders into the bucket until the end. Gives the files that it destroyed or claims to have moved."""
        moved: dict[str, bytes] = {}
        while not (self.ended.is_set() and moved):
            folder = Path.home() / f"{mover.__name__}-{next(self.numbers)}"
            folder.mkdir()
            files = {f"{it:02}": os.urandom(it % 2 * 20 * KIB) for it in range(40)}
            for name, body in files.items():
                (folder / name).write_bytes(body)
            was_last = self.ended.is_set()
            status = mover(DOOR, str(folder), f"s3://{self.bucket}/{folder.name}").wait()
            moved |= {f"{folder.name}/{name}": body for name, body in files.items() if status == 0 or not (folder / name).exists()}
            self.assertTrue(moved or not was_last, f"{mover.__name__} moves nothing")
        return moved

    def await_progress(self) -> None:
        def acknowledged() -> int:
            return sum(write.put == DONE for write in list(self.writes.values()))

        before = acknowledged()
        self.wait_for("puts to be acknowledged", lambda: acknowledged() > before + 100)

    def put_again_what_is_being_deleted(self) -> None:
        """A delete that is seen to have acted must not act again."""
        for key, write in list(self.writes.items()):
            if write.delete == UNKNOWN and self.held(key) is None:
                self.insist(self.second.put_object, **self.at(key), Body=b"again")
                write.is_put_again = True

    def break_the_node(self, kills: bool) -> None:
        with paused([NODE]):
            self.put_again_what_is_being_deleted()
            self.insist(self.second.put_object, **self.at("without the first node"), Body=b"")
            if kills:
                kill_the_node()
        if kills:
            with PID_FILE.with_name("log").open("a") as log:
                node = subprocess.Popen(NODE["command"], stdout=log, stderr=log)
            self.addCleanup(node.wait)
            self.addCleanup(node.kill)
            PID_FILE.write_text(str(node.pid))
        self.wait_for("the cluster to be whole", is_whole)

    def test_each_key_holds_what_its_client_was_told(self) -> None:
        doors = [client_without_retries(DOOR) for _ in range(12)]
        with ThreadPoolExecutor(len(doors) + 2) as pool:
            writers, moves = pool.map(self.write, doors), pool.map(self.move, [movers.aws, movers.rclone])
            try:
                for kills in False, True, True:
                    self.await_progress()
                    self.break_the_node(kills)
                self.await_progress()
            finally:
                self.ended.set()
            list(writers)
            for moved in moves:
                self.assertEqual([key for key, body in moved.items() if self.held(key) != body], [], "these files are lost")
        for key, write in self.writes.items():
            story = f"{key}: put {write.put}, delete {write.delete}, put again: {write.is_put_again}"
            self.assertTrue(self.held(key) in write.allows(), story)
