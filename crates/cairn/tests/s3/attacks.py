"""Attempts to use a node up. main.rs gives each a cluster of its own, and has its settings.

The attacker has the honest client's key, and its address too, as if both came through one balancer.
"""

import contextlib
import itertools
import os
import re
import resource
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import CLUSTER, KIB, MIB, BucketTest, client_without_retries, memory_growth
from wire import Answer, Form, Request, Signed

NODE = CLUSTER["nodes"][0]
LOG = Path(NODE["pid_file"]).with_name("log")
LOG_INTERVAL_S = 10
S3, ADMIN = (Request("GET", NODE[port]).address for port in ("s3", "admin"))
PEERS = (S3[0], int(re.search(r'nodes = ".*:(\d+)"', Path(NODE["command"][-1]).read_text())[1]))
SOURCES = ["127.0.0.1", "127.0.0.2"]

BUDGET_BYTES = 128 * MIB
# What the budget leaves out: the node's own disks, its peers' calls, and the allocator's spare pages.
OVERHEAD_BYTES = 96 * MIB
CONNECTION_BYTES = 24 * KIB

_, MOST_FILES = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (MOST_FILES, MOST_FILES))


def pid():
    return int(Path(NODE["pid_file"]).read_text())


def ask_admin(path, token=None):
    headers = {"Authorization": token and f"Bearer {token}"}
    return Request("GET", NODE["admin"] + path, headers=headers).send()


def metric(name):
    page = ask_admin("/metrics").body.decode()
    return int(re.search(rf"^cairn_{re.escape(name)} (\d+)$", page, re.MULTILINE)[1])


def evictions(port, resource):
    return metric(f'{port}_evictions_total{{resource="{resource}"}}')


def is_at_a_standstill():
    """Whether no body moves for longer than a client may pause without being slow."""
    state = lambda: [metric(name) for name in ("s3_body_bytes", "s3_sent_bytes_total")]
    before = state()
    time.sleep(1.5)
    return state() == before


class Attacks(BucketTest):
    def setUp(self):
        super().setUp()
        self.began, self.crowd = time.monotonic(), []
        self.addCleanup(lambda: [connection.close() for connection in self.crowd])

    def hold(self, address, count, sent=b""):
        """Opens connections that send this much, and then neither send nor read."""
        for source in itertools.islice(itertools.cycle(SOURCES), count):
            connection = socket.socket()
            self.crowd.append(connection)
            connection.settimeout(120)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * KIB)
            connection.bind((source, 0))
            with contextlib.suppress(ConnectionError):
                connection.connect(address)
                connection.sendall(sent)

    def assert_served(self, size_bytes=100 * KIB):
        """On new connections, and with no second attempt."""
        for number in range(10):
            s3, body = client_without_retries(), os.urandom(size_bytes)
            s3.put_object(**self.at(f"honest{number}"), Body=body)
            self.assertTrue(s3.get_object(**self.at(f"honest{number}"))["Body"].read() == body)
            s3.close()
        self.assertEqual(ask_admin("/v1/status", CLUSTER["admin_token"]).status, 200)

    @contextlib.contextmanager
    def within_budget(self, connections):
        with memory_growth() as growth:
            yield
        print(f"{self.id()}: the node grew by {growth[0] // MIB} MiB")
        self.assertLess(growth[0], BUDGET_BYTES + OVERHEAD_BYTES + connections * CONNECTION_BYTES)

    def assert_logged(self, words):
        """Neither these words nor any others are logged for each connection."""
        lines = [line for line in LOG.read_text().splitlines() if " WARN " in line]
        most = 1 + (time.monotonic() - self.began) // LOG_INTERVAL_S
        self.assertTrue(1 <= sum(words in line for line in lines) <= most, lines)
        self.assertLess(len(lines), 10 * most, lines)

    def test_one_header_is_signed_in_many_spellings(self):
        name = "abcdefghijkl"
        spellings = sorted(map("".join, itertools.product(*zip(name.upper(), name))))
        for count in [2400, 90] * 10:
            request = Signed("GET", f"/{self.bucket}/key", headers={name: "a " * 15_000 + "a"})
            forged = request.headers["Authorization"].replace(name, ";".join(spellings[:count]))
            request.headers["Authorization"] = forged
            # A signature that does not match would have been computed.
            self.assertEqual(request.send().outcome, (403, "AccessDenied"))
        self.assert_served()
        self.assertEqual(metric("s3_failed_authentications_total"), 20)
        self.assert_logged("had a wrong signature")

    def test_forms_declare_more_than_their_policy_allows(self):
        limit = [["content-length-range", 1, 1000]]
        form = Form(self.s3.generate_presigned_post(self.bucket, "key", None, limit), bytes(15 * MIB))
        with self.within_budget(70):
            self.hold(S3, 70, form.head() + form.body[: 22 * KIB])
            self.assert_served()
        self.assertEqual(Answer(self.crowd[-1], "POST").outcome, (400, "EntityTooLarge"))
        self.assert_logged("a form broke its policy")

    def test_uploads_declare_much_and_send_little(self):
        form = Form(self.s3.generate_presigned_post(self.bucket, "key"), bytes(15 * MIB))
        url = self.s3.generate_presigned_url("put_object", self.at("key"))
        put = Request("PUT", url, bytes(3 * MIB))
        with self.within_budget(670):
            self.hold(S3, 70, form.head() + form.body[: 22 * KIB])
            self.hold(S3, 600, put.head() + put.body[:KIB])
            self.wait_for("their charges", lambda: metric("s3_body_bytes") >= 670 * 128 * KIB)
            self.assert_served(3 * MIB)
        # They might be honest and far away, and have taken nobody's room.
        self.assertEqual(evictions("s3", "body_bytes"), 0)
        self.crowd[-1].sendall(put.body[KIB:])
        self.assertEqual(Answer(self.crowd[-1], "PUT").status, 200)

    def outlast(self, request):
        """Holds several times the budget with copies of `request`."""
        with self.within_budget(600):
            self.hold(S3, 600, request)
            self.wait_for("a full budget", lambda: metric("s3_body_bytes") > BUDGET_BYTES * 3 / 4)
            if request.startswith(b"GET"):
                for connection in self.crowd:
                    with contextlib.suppress(ConnectionError):
                        connection.recv(1, socket.MSG_PEEK)
            self.wait_for("the crowd to count as slow", is_at_a_standstill)
            self.assert_served(8 * MIB)
        self.assertGreater(evictions("s3", "body_bytes"), 0)
        self.assert_logged("short of memory for bodies, and closed")
        for connection in self.crowd:
            connection.close()
        self.wait_for("the memory to come back", lambda: metric("s3_body_bytes") == 0)

    def test_uploads_send_much_and_then_stop(self):
        url = self.s3.generate_presigned_url("put_object", self.at("key"))
        self.outlast(Request("PUT", url, bytes(MIB)).head() + bytes(MIB - KIB))

    def test_downloads_are_never_read(self):
        self.put("long", bytes(16 * MIB))
        url = self.s3.generate_presigned_url("get_object", self.at("long"))
        self.outlast(Request("GET", url).head())

    def test_heads_are_never_finished(self):
        with self.within_budget(0):
            head = b"GET / HTTP/1.1\r\nName: " + b"v" * 60 * KIB
            self.hold(S3, 4000, head)
            time.sleep(2)
            self.hold(S3, 4300, head)
            self.assert_served()
        self.assert_logged("s3 port is short of memory for heads, and closed")

    def test_connections_say_nothing(self):
        with self.within_budget(8300):
            self.hold(S3, 8300, b"GET / HTTP/1.1\r\n")
            self.assert_served()
        self.assertGreater(evictions("s3", "connections"), 0)
        self.assert_logged("s3 port is short of connections, and closed")

    def test_every_port_is_crowded_where_descriptors_are_few(self):
        os.kill(pid(), signal.SIGKILL)
        with LOG.open("a") as log:
            few = lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
            node = subprocess.Popen(NODE["command"], stdout=log, stderr=log, preexec_fn=few)
        self.addCleanup(lambda: (node.kill(), node.wait()))

        def listens():
            with socket.socket() as probe:
                return LOG.read_text().count(" started ") == 2 and not probe.connect_ex(S3)

        self.wait_for("the node", lambda: listens() and ask_admin("/health/whole").status == 200)
        for port in S3, ADMIN, PEERS:
            self.hold(port, 1500)
        self.assert_served()
        for port in "s3", "admin":
            self.assert_logged(f"{port} port is short of connections, and closed")
        self.assert_logged("short of room for handshakes")
        self.assertGreater(metric("peer_evicted_handshakes_total"), 0)
        self.assertNotIn("cannot accept", LOG.read_text())

    def test_admin_tokens_are_guessed(self):
        began = time.monotonic()
        with ThreadPoolExecutor(20) as pool:
            answers = pool.map(lambda guess: ask_admin("/v1/status", guess).status, range(1, 61))
            self.assertEqual(set(answers), {401})
        # A busy machine can only make this longer.
        self.assertGreaterEqual(time.monotonic() - began, 3)
        self.assertEqual(metric("admin_wrong_tokens_total"), 60)

        self.hold(ADMIN, 1000, Request("GET", NODE["admin"] + "/v1/status").head())
        self.assert_served()
        self.assert_logged("had a wrong token")
