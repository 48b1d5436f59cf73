"""On a cluster whose [s3] settings are not the defaults. main.rs has their values."""

import os
import select
import signal
import socket
import time

from botocore.config import Config
from intruders import Key
from operations import WRITE
from support import CLUSTER, MIB, BucketTest, client
from wire import TLS, Answer, Form, Request, Signed, connect, metric

MAX_CONNECTIONS = 20


class Settings(BucketTest):
    def begin_upload(self, key, size_bytes=4 * MIB, **identity):
        """Returns once the node has admitted it and asks for the body, which is not sent."""
        headers = {"Expect": "100-continue"}
        request = Signed("PUT", f"/{self.bucket}/{key}", bytes(size_bytes), headers, **identity)
        connection = request.begin(0)
        self.addCleanup(connection.close)
        self.assertEqual(connection.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n")
        return connection, request.body

    def test_the_host_may_name_the_bucket(self):
        host = {"Host": f"{self.bucket}.cairn.test:9000"}
        self.assertEqual(Signed("PUT", "/a/b%20c", b"value", host).send().status, 200)
        self.assert_holds("a/b c", b"value")
        self.assertIn(b"<Key>a/b c</Key>", Signed("GET", "/?prefix=a", headers=host).send().body)

    def test_a_page_may_run_scripts_only_at_its_buckets_own_host(self):
        self.put("page", b"<script></script>", ContentType="text/html")
        places = ("/page", f"{self.bucket}.cairn.test"), (f"/{self.bucket}/page", "cairn.test")
        answers = [Signed("GET", path, headers={"Host": host}).send() for path, host in places]
        self.assertEqual([(it.status, it.headers.get("Content-Security-Policy")) for it in answers], [(200, None), (200, "sandbox")])

    def test_a_location_names_the_bucket_as_its_request_did(self):
        host = f"{self.bucket}.cairn.test:9000"
        s3 = client(config=Config(signature_version="s3v4"))
        form = Form(s3.generate_presigned_post(self.bucket, "key"))
        form.target, form.headers["Host"] = "/", host
        self.assertEqual(form.send().headers["Location"], f"{'https' if TLS else 'http'}://{host}/key")

    def test_a_host_under_the_domain_never_leaves_the_bucket_to_the_path(self):
        other = f"{self.bucket}-other"
        self.s3.create_bucket(Bucket=other)
        self.s3.put_object(Bucket=other, Key="key", Body=b"value")
        delete = lambda host: Signed("DELETE", f"/{other}/key", headers={"Host": host}).send()
        plain = f"{self.bucket}.cairn.test"
        for host in plain.upper(), plain + ".", plain + ".:9000":
            self.put(f"{other}/key")
            self.assertEqual((delete(host).status, self.keys()), (204, []), host)
        self.assertEqual(delete("no_bucket.cairn.test").outcome, (400, "InvalidBucketName"))
        self.s3.head_object(Bucket=other, Key="key")

    def test_a_form_beyond_the_memory_is_told_to_slow_down(self):
        s3 = client(config=Config(signature_version="s3v4"))
        form = s3.generate_presigned_post(self.bucket, "key")
        # A form is held whole.
        self.assertEqual(Form(form, bytes(8 * MIB)).send().outcome, (503, "SlowDown"))
        self.assertEqual(self.keys(), [])
        self.assertEqual(Form(form, bytes(4 * MIB)).send().status, 204)

    def test_uploads_beyond_the_memory_are_told_to_slow_down(self):
        # However slow they are, they do not give way to a key that would hold more than theirs do.
        keys = [Key(WRITE, self.bucket) for _ in range(5)]
        uploads = [self.begin_upload(key.id, MIB, **key.identity) for key in keys]
        for connection, body in uploads:
            before = metric("s3_body_bytes")
            connection.sendall(body[:-1])
            self.wait_for("its charge", lambda: metric("s3_body_bytes") > before + MIB)
        put = Signed("PUT", f"/{self.bucket}/key", bytes(4 * MIB))
        self.assertEqual(put.send().outcome, (503, "SlowDown"))
        for connection, body in uploads:
            connection.sendall(body[-1:])
            self.assertEqual(Answer(connection, "PUT").status, 200)
        self.assertEqual(put.send().status, 200)

    def test_a_connection_beyond_the_limit_takes_the_place_of_the_idlest(self):
        self.s3.close()
        request, began = Signed("GET", "/"), time.monotonic()
        idle = [connect(request.address) for _ in range(MAX_CONNECTIONS)]
        self.assertEqual(request.send().status, 200)
        metrics = Request("GET", CLUSTER["nodes"][0]["admin"] + "/metrics").send().body
        self.assertRegex(metrics, rb'cairn_s3_evictions_total{resource="connections"} [1-9]')
        with idle[0] as idlest:
            self.assertEqual(idlest.recv(1), b"")
        # The others are closed when their time is up.
        for connection in idle[1:]:
            connection.sendall(request.head()[:20])
        # A second may have given way to the client's old connection, if that was still closing.
        select.select(idle[2:], [], [], 120)
        self.assertGreaterEqual(time.monotonic() - began, 5)
        for connection in idle[1:]:
            with connection:
                self.assertEqual(connection.recv(1), b"")

    def test_a_head_that_trickles_is_ended_on_both_ports(self):
        for port in "s3", "admin":
            address = Request("GET", CLUSTER["nodes"][0][port]).address
            with connect(address) as slow, self.assertRaises(ConnectionError):
                slow.sendall(b"GET / HTTP/1.1\r\nName: ")
                for _ in range(1200):
                    slow.sendall(b"v")
                    time.sleep(0.1)

    def test_requests_are_counted(self):
        self.put("key")
        metrics = Request("GET", CLUSTER["nodes"][0]["admin"] + "/metrics").begin()
        with metrics:
            text = Answer(metrics, "GET").body.decode()
        self.assertRegex(text, r'cairn_s3_requests_total{operation="PutObject",status="2xx"} [1-9]')
        self.assertRegex(text, r"cairn_s3_received_bytes_total [1-9]")

    def test_when_a_node_stops_a_running_upload_finishes(self):
        """It stops the node, so its name must sort last."""
        connection, body = self.begin_upload("key")
        address = connection.getpeername()
        with open(CLUSTER["nodes"][0]["pid_file"]) as pid:
            os.kill(int(pid.read()), signal.SIGTERM)

        def is_refused():
            with socket.socket() as probe:
                return probe.connect_ex(address) != 0

        self.wait_for("the listener to close", is_refused)
        connection.sendall(body)
        self.assertEqual(Answer(connection, "PUT").status, 200)
        self.assert_holds("key", body)
