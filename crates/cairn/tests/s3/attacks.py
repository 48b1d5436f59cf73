"""Attempts to use a node up. main.rs gives each a cluster of its own, and has its settings.

The attacker has the honest client's key, and its address too, as if both came through one balancer.
"""

import contextlib
import http.client
import itertools
import os
import re
import resource
import select
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

from intruders import Key
from operations import OWNER, cors
from support import CLUSTER, KIB, MIB, BucketTest, client_without_retries, damage, memory_growth
from wire import Answer, Form, Request, Signed, ask_admin, metric, secure

NODE = CLUSTER["nodes"][0]
LOG = Path(NODE["pid_file"]).with_name("log")
LOG_INTERVAL_S = 10
CONFIG = Path(NODE["command"][-1]).read_text()
S3, ADMIN = (Request("GET", NODE[port]).address for port in ("s3", "admin"))
PEERS = (S3[0], int(re.search(r'nodes = ".*:(\d+)"', CONFIG)[1]))
SOURCES = ["127.0.0.1", "127.0.0.2"]

BUDGET_BYTES = MIB * int(re.search(r"client_memory_mib = (\d+)", CONFIG)[1])
BODY_BYTES = BUDGET_BYTES * 10 // 16
# The buffers of the node's own disks and the allocator's spare regions take this much whatever the
# budget is. The default one must have room for them too, which a small one cannot.
IS_DEFAULT = BUDGET_BYTES == 1024 * MIB
OVERHEAD_BYTES = 0 if IS_DEFAULT else 96 * MIB
CROWD = 2000 if IS_DEFAULT else 600

_, MOST_FILES = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (MOST_FILES, MOST_FILES))


def pid():
    return int(Path(NODE["pid_file"]).read_text())


def evictions(port, resource):
    return metric(f'{port}_evictions_total{{resource="{resource}"}}')


def long_name(number):
    """The longest key. XML writes each of its quotation marks as six bytes."""
    return f"{number:04}" + '"' * 1020


def is_at_a_standstill():
    """Whether no body moves for longer than a client may pause without being slow."""
    state = lambda: [metric(name) for name in ("s3_body_bytes", "s3_sent_bytes_total")]
    before = state()
    time.sleep(1.5)
    return state() == before


@contextlib.contextmanager
def peers_paused():
    """So that whatever is asked of the node meanwhile is all under way together."""
    with contextlib.ExitStack() as pause:
        for node in CLUSTER["nodes"][1:]:
            other = int(Path(node["pid_file"]).read_text())
            os.kill(other, signal.SIGSTOP)
            pause.callback(os.kill, other, signal.SIGCONT)
        yield


def await_answers(connections):
    """Returns once each has been closed or has the beginning of an answer, which stays unread."""
    for connection in connections:
        with contextlib.suppress(ConnectionError):
            connection.recv(1, socket.MSG_PEEK)


class Attacks(BucketTest):
    def setUp(self):
        super().setUp()
        self.began, self.crowd = time.monotonic(), []
        self.addCleanup(lambda: [connection.close() for connection in self.crowd])

    def hold(self, address, count, sent=b"", sources=SOURCES):
        """Opens connections that send this much, and then neither send nor read."""
        for source in itertools.islice(itertools.cycle(sources), count):
            connection = socket.socket()
            self.crowd.append(connection)
            connection.settimeout(120)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * KIB)
            connection.bind((source, 0))
            with contextlib.suppress(ConnectionError):
                connection.connect(address)
                # One that says nothing does not begin a handshake either.
                if sent:
                    self.crowd[-1] = secure(connection, address)
                    self.crowd[-1].sendall(sent)

    def assert_served(self, size_bytes=100 * KIB):
        """On new connections, and with no second attempt."""
        for number in range(10):
            s3, body = client_without_retries(), os.urandom(size_bytes)
            s3.put_object(**self.at(f"honest{number}"), Body=body)
            self.assertTrue(s3.get_object(**self.at(f"honest{number}"))["Body"].read() == body)
            s3.close()
        self.assertEqual(ask_admin("/v1/status", CLUSTER["admin_token"]).status, 200)
        Key().revoke()

    @contextlib.contextmanager
    def within_budget(self):
        with memory_growth() as growth:
            yield
        print(f"{self.id()}: the node grew by {growth[0] // MIB} MiB")
        self.assertLess(growth[0], BUDGET_BYTES + OVERHEAD_BYTES)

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
        with self.within_budget():
            self.hold(S3, 70, form.head() + form.body[: 22 * KIB])
            self.assert_served()
        self.assertEqual(Answer(self.crowd[-1], "POST").outcome, (400, "EntityTooLarge"))
        self.assert_logged("a form broke its policy")

    def test_requests_for_credentials_come_a_byte_at_a_time(self):
        head = b"POST / HTTP/1.1\r\nHost: any\r\nAuthorization: none\r\nContent-Length: 8000\r\n\r\n"
        with self.within_budget():
            self.hold(S3, 32, head)
            for connection in self.crowd:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            for _ in range(4000):
                for connection in self.crowd:
                    with contextlib.suppress(ConnectionError):
                        connection.send(b"a")
                time.sleep(0.001)
            self.assert_served()

    def test_uploads_declare_much_and_send_little(self):
        form = Form(self.s3.generate_presigned_post(self.bucket, "key"), bytes(15 * MIB))
        url = self.s3.generate_presigned_url("put_object", self.at("key"))
        put = Request("PUT", url, bytes(3 * MIB))
        with self.within_budget():
            self.hold(S3, 70, form.head() + form.body[: 22 * KIB])
            self.hold(S3, 600, put.head() + put.body[:KIB])
            self.wait_for("their charges", lambda: metric("s3_body_bytes") >= 670 * 64 * KIB)
            self.assert_served(3 * MIB)
        # They might be honest and far away, and have taken nobody's room.
        self.assertEqual(evictions("s3", "body_bytes"), 0)
        self.crowd[-1].sendall(put.body[KIB:])
        self.assertEqual(Answer(self.crowd[-1], "PUT").status, 200)

    def outlast(self, request):
        """Holds several times the budget with copies of `request`."""
        with self.within_budget():
            self.hold(S3, CROWD, request)
            self.wait_for("a full budget", lambda: metric("s3_body_bytes") > BODY_BYTES * 4 / 5)
            if request.startswith(b"GET"):
                await_answers(self.crowd)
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

    def test_connections_idle_after_an_upload(self):
        url = self.s3.generate_presigned_url("put_object", self.at("key"))
        put = Request("PUT", url, bytes(MIB))
        with self.within_budget():
            for _ in range(500):
                self.hold(S3, 1, put.head() + put.body)
                await_answers(self.crowd[-1:])
            self.assert_served(4 * MIB)

    def test_an_upload_that_loses_its_memory_is_told_to_slow_down(self):
        put = Request("PUT", self.s3.generate_presigned_url("put_object", self.at("key")), bytes(2 * MIB))
        while not (evicted := select.select(self.crowd, [], [], 0.05)[0]):
            self.hold(S3, 1, put.head() + put.body[:MIB])
        # Like most clients, it reads no answer before it has sent all.
        evicted[0].sendall(put.body[MIB:])
        self.assertEqual(Answer(evicted[0], "PUT").outcome, (503, "SlowDown"))
        self.assertGreater(evictions("s3", "body_bytes"), 0)

    def test_no_idle_connection_is_left_to_be_evicted_for_the_buffers_of_its_upload(self):
        url = self.s3.generate_presigned_url("put_object", self.at("key"))
        put, kept = Request("PUT", url, bytes(2 * MIB)), 0
        for _ in range(300):
            self.hold(S3, 1, put.head() + put.body)
            answer = Answer(self.crowd[-1], "PUT")
            self.assertEqual(answer.status, 200)
            kept += answer.headers["Connection"] != "close"
        self.assertEqual(evictions("s3", "body_bytes"), 0)
        self.assertGreater(kept, 50)

    def long_get(self):
        self.put("long", bytes(16 * MIB))
        return Request("GET", self.s3.generate_presigned_url("get_object", self.at("long"))).head()

    def test_downloads_are_never_read(self):
        self.outlast(self.long_get())

    def test_a_download_is_charged_for_the_window_that_its_connection_keeps(self):
        """The last piece of a window keeps all of it, while the coordinator has gone on to the next."""
        self.hold(S3, 1, self.long_get())
        await_answers(self.crowd)
        self.wait_for("the download to stall", is_at_a_standstill)
        page = ask_admin("/metrics").body.decode()
        in_coordinator = float(re.search(r"^cairn_\w*transfer_bytes (\S+)$", page, re.MULTILINE)[1])
        self.assertGreater(in_coordinator, 0)
        self.assertGreaterEqual(metric("s3_body_bytes"), in_coordinator + MIB)

    def test_reads_that_first_find_out_their_size_give_all_their_bytes(self):
        self.read_while_held(12, BODY_BYTES / 2)

    def test_reads_that_first_ask_for_no_bytes_give_all_their_bytes(self):
        self.read_while_held(18, BODY_BYTES * 7 / 8, sizes=[0, 10, 64 * KIB, 64 * KIB + 1, 200 * KIB])

    def read_while_held(self, downloads, held_bytes, sizes=(0, 10, 64 * KIB, 64 * KIB + 1, 200 * KIB, 3 * MIB)):
        self.hold(S3, downloads, self.long_get())
        self.wait_for("the memory to be held", lambda: metric("s3_body_bytes") > held_bytes)
        read = lambda key, **options: self.s3.get_object(**self.at(key), **options)["Body"].read()
        for size in sizes:
            body = os.urandom(size)
            self.put("key", body)
            self.s3.copy_object(**self.at("copy"), CopySource=self.at("key"))
            self.assertTrue(read("key") == read("key", PartNumber=1) == read("copy") == body, size)
            spans = {"5-": body[5:], "5-70000": body[5:70001], "-7": body[-7:], "-70000": body[-70000:]}
            for span, wanted in spans.items() if size else []:
                self.assertTrue(read("key", Range=f"bytes={span}") == wanted, (size, span))
        self.assertGreater(metric("s3_body_bytes"), held_bytes)

    def open_while_peers_are_silent(self, request):
        """For a third of the keys, the node's own disk gives a window, which then waits for the peers' votes."""
        for key in range(12):
            self.put(str(key), bytes(16 * MIB))
        places = itertools.islice(itertools.cycle(itertools.product(range(15), range(12))), 1000)
        heads = [request(f"{self.bucket}/{key}", f"bytes={at * MIB}-{16 * MIB - 1}").head() for at, key in places]
        with self.within_budget():
            with peers_paused():
                for head in heads:
                    self.hold(S3, 1, head)
                    time.sleep(0.001)
            await_answers(self.crowd)
            self.wait_for("the crowd to count as slow", is_at_a_standstill)
            self.assert_served()

    def test_downloads_are_opened_while_peers_are_silent(self):
        self.open_while_peers_are_silent(lambda source, span: Signed("GET", f"/{source}", headers={"Range": span}))

    def test_copies_are_opened_while_peers_are_silent(self):
        upload = self.s3.create_multipart_upload(**self.at("copy"))["UploadId"]
        path = f"/{self.bucket}/copy?partNumber=1&uploadId={upload}"

        def copy(source, span):
            # The condition fails, which spares the disks.
            headers = {"x-amz-copy-source": source, "x-amz-copy-source-range": span, "x-amz-copy-source-if-match": '"other"'}
            return Signed("PUT", path, headers=headers)

        self.open_while_peers_are_silent(copy)

    def test_downloads_are_begun_afresh_just_before_each_honest_request(self):
        request, s3, body = self.long_get(), client_without_retries(), os.urandom(4 * MIB)
        put = lambda: s3.put_object(**self.at("honest"), Body=body)
        get = lambda: self.assertTrue(s3.get_object(**self.at("honest"))["Body"].read() == body)
        with self.within_budget():
            for honest in [put, get] * 5:
                self.hold(S3, 60, request, SOURCES[:1])
                await_answers(self.crowd[-60:])
                honest()
        self.assert_logged("short of memory for bodies, and closed")

    def test_transfers_are_begun_without_end_from_another_address(self):
        get, url = self.long_get(), self.s3.generate_presigned_url("put_object", self.at("key"))
        put, ended = Request("PUT", url, bytes(4 * MIB)).head() + bytes(MIB), threading.Event()

        def flood():
            while not ended.is_set():
                self.hold(S3, 50, put, SOURCES[1:])
                self.hold(S3, 50, get, SOURCES[1:])
                await_answers(self.crowd[-50:])

        with self.within_budget(), ThreadPoolExecutor(1) as pool:
            flooding = pool.submit(flood)
            try:
                self.wait_for("a shortage", lambda: metric("s3_body_bytes") > BODY_BYTES * 4 / 5)
                while len(self.crowd) < 1000 and not flooding.done():
                    self.assert_served(4 * MIB)
            finally:
                ended.set()
            flooding.result()
        self.assert_logged("short of memory for bodies, and closed")

    def leave_unread(self, request, count):
        with self.within_budget():
            self.hold(S3, count, request)
            await_answers(self.crowd)
            self.wait_for("the crowd to count as slow", is_at_a_standstill)
            self.assert_served()
            self.assertIn("honest0", self.keys_at_first_node("honest"))

    def keys_at_first_node(self, prefix):
        page = client_without_retries().list_objects_v2(Bucket=self.bucket, Prefix=prefix)
        return [entry["Key"] for entry in page["Contents"]]

    def test_long_listings_are_asked_for_and_never_read(self):
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda number: self.put(long_name(number), b""), range(1000)))
        self.leave_unread(Signed("GET", f"/{self.bucket}").head(), CROWD)
        self.assert_logged("short of memory for bodies, and closed")

    def test_many_ordinary_listings_cut_no_slow_download_off(self):
        body = os.urandom(32 * MIB)
        self.put("slow", body)
        with Signed("GET", f"/{self.bucket}/slow").begin() as download:
            self.wait_for("the download to count as slow", is_at_a_standstill)
            with peers_paused():
                self.hold(S3, 200, Signed("GET", f"/{self.bucket}?max-keys=100").head(), SOURCES[:1])
                time.sleep(0.5)
            await_answers(self.crowd)
            self.assertEqual(evictions("s3", "body_bytes"), 0)
            self.assertTrue(Answer(download, "GET").body == body)

    def test_uploads_with_long_heads_hang_and_keep_no_listing_waiting(self):
        upload = Signed("PUT", f"/{self.bucket}/key?x-id={'a' * 50 * KIB}", b"never sent")
        self.hold(S3, 300, upload.head())
        self.wait_for("the crowd to count as slow", is_at_a_standstill)
        self.assert_served()
        self.assertIn("honest0", self.keys_at_first_node("honest"))

    def test_the_answers_to_batches_of_deletes_are_never_read(self):
        # Each is refused for its version, which spares the disks. Its key is repeated all the same.
        entry = "<Object><Key>{}</Key><VersionId>1</VersionId></Object>"
        body = "".join(entry.format(long_name(number)) for number in range(1000))
        request = Signed("POST", f"/{self.bucket}?delete", f"<Delete>{body}</Delete>".encode())
        self.leave_unread(request.head() + request.body, 100)

    def test_a_damaged_object_is_asked_for_again_and_again(self):
        mark = os.urandom(32)
        self.put("early", mark * (3 * MIB // len(mark)))
        self.put("late", bytes(MIB) + mark * (2 * MIB // len(mark)))
        for node in CLUSTER["nodes"]:
            for path in node["disks"]:
                damage(path, mark)
        for _ in range(200):
            early, late = (Signed("GET", f"/{self.bucket}/{key}") for key in ("early", "late"))
            self.assertEqual(early.send().outcome, (500, "InternalError"))
            self.assertRaises((http.client.HTTPException, ConnectionError), late.send)
        self.assert_served()
        self.assert_logged("an S3 request failed")
        self.assert_logged("cut short")

    def test_small_requests_ask_for_much(self):
        refusal = Request("PUT", f"{NODE['s3']}/{self.bucket}/key?" + "'" * 60 * KIB).send()
        self.assertEqual(refusal.outcome, (501, "NotImplemented"))
        self.assertLess(len(ElementTree.tostring(ElementTree.fromstring(refusal.body))), 2 * KIB)
        grants = f"<AccessControlList>{'<Grant/>' * 500_000}</AccessControlList>"
        body = f"<AccessControlPolicy>{grants}</AccessControlPolicy>".encode()
        with self.within_budget():
            answer = Signed("PUT", f"/{self.bucket}?acl", body).send()
        self.assertEqual(answer.outcome, (400, "MalformedXML"))
        self.assertIn(b"too many elements", answer.body)
        rules = cors("*")
        rules["CORSConfiguration"]["CORSRules"][0]["ExposeHeaders"] = ["a"] * 30_000
        self.assert_fails("InvalidRequest", self.s3.put_bucket_cors, Bucket=self.bucket, **rules)

    def test_an_owner_changes_its_bucket_without_end(self):
        key, made, ended = Key(OWNER, self.bucket), [], threading.Event()
        rule = f"<AllowedOrigin>{'o' * 60 * KIB}</AllowedOrigin><AllowedMethod>GET</AllowedMethod>"
        body = f"<CORSConfiguration><CORSRule>{rule}</CORSRule></CORSConfiguration>".encode()
        request, began = Signed("PUT", f"/{self.bucket}?cors", body, **key.identity), time.monotonic()

        def flood(_):
            while not ended.is_set():
                made.append(request.send().outcome)

        with ThreadPoolExecutor(8) as pool:
            floods = pool.map(flood, range(8))
            try:
                self.wait_for("the flood", lambda: len(made) > 500)
                s3 = client_without_retries()
                s3.put_bucket_cors(Bucket=self.bucket, **cors("*"))
                s3.create_bucket(Bucket=f"{self.bucket}-2")
                self.assert_served()
                key.revoke()
            finally:
                ended.set()
            list(floods)
        allowed_bytes = MIB + 64 * KIB + 256 * KIB / 3 * (time.monotonic() - began + 2)
        self.assertLess(made.count((200, None)) * 60 * KIB, allowed_bytes)
        self.assertIn((503, "SlowDown"), made)
        self.assert_logged("changes buckets too fast")

    def test_heads_are_never_finished(self):
        with self.within_budget():
            head = b"GET / HTTP/1.1\r\nName: " + b"v" * 60 * KIB
            self.hold(S3, 4000, head)
            time.sleep(2)
            self.hold(S3, 4300, head)
            self.assert_served()
        self.assert_logged("s3 port is short of memory for heads, and closed")

    def test_short_heads_have_hundreds_of_headers(self):
        form = Form(self.s3.generate_presigned_post(self.bucket, "key"))
        form.headers |= {f"{number:x}": "" for number in range(700)}
        self.hold(S3, 300, form.head())
        self.wait_for("heads to be charged", lambda: metric("s3_head_bytes") > BUDGET_BYTES // 32)
        self.assert_served()

    def test_connections_say_nothing(self):
        with self.within_budget():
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
                return LOG.read_text().count("node: started ") == 2 and not probe.connect_ex(S3)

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
