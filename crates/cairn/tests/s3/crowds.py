"""Clients that try to use a port up. main.rs has the cluster's settings."""

import contextlib

from long_copy import without_a_quorum
from support import CLUSTER, KIB, BucketTest
from wire import Answer, Request, Signed, connect

NODE = CLUSTER["nodes"][0]
# A request that needs no key, its status, and how many connections one address may have.
PORTS = [(NODE["s3"] + "/", 403, 10), (NODE["admin"] + "/health/ready", 200, 256)]


def status_of(request, connection):
    """None if the connection was closed without an answer."""
    with contextlib.suppress(ConnectionError):
        connection.sendall(request.head())
        return Answer(connection, "GET").status


class Crowds(BucketTest):
    def test_one_address_cannot_take_every_connection(self):
        for url, status, share in PORTS:
            request = Request("GET", url)
            dial = lambda source: connect(request.address, source)

            def try_from(source):
                with dial(source) as connection:
                    return status_of(request, connection)

            bystander = dial("127.0.0.3")
            crowd = [dial("127.0.0.2") for _ in range(share)]
            self.assertEqual(try_from("127.0.0.3"), status)
            self.assertEqual(try_from("127.0.0.2"), status)
            answers = []
            for connection in crowd:
                with connection:
                    answers.append(status_of(request, connection))
            # Its own oldest made way, and a few more so that the next ones find room at once.
            closed = 1 + (share - 1) // 64
            self.assertEqual(answers, [None] * closed + [status] * (share - closed))
            with bystander:
                self.assertEqual(status_of(request, bystander), status)

    def test_a_request_that_the_node_is_working_on_is_not_cut_off(self):
        put = Signed("PUT", f"/{self.bucket}/key", b"value", {"Expect": "100-continue"})
        other = Signed("GET", f"/{self.bucket}?max-keys=x")
        with contextlib.ExitStack() as open_ones:
            running, *idle = [open_ones.enter_context(connect(put.address, "127.0.0.4")) for _ in range(10)]
            # With the same key, so that only the time waited sets them apart.
            for connection in running, *idle:
                self.assertEqual(status_of(other, connection), 400)
            with without_a_quorum():
                running.sendall(put.head() + put.body)
                # This shows that the node has read it.
                self.assertEqual(running.recv(25), b"HTTP/1.1 100 Continue\r\n\r\n")
                for _ in range(100):
                    status_of(other, open_ones.enter_context(connect(put.address, "127.0.0.4")))
            self.assertIn(Answer(running, "PUT").status, (200, 503))

    def test_a_head_is_bounded_in_length_and_in_headers(self):
        for url, status, _ in PORTS:
            for headers, expected in [
                ({"a": "v" * 60 * KIB}, (status,)),
                ({"a": "v" * 65 * KIB}, (431, None)),
                ({f"a{number}": "v" for number in range(769)}, (431, None)),
            ]:
                request = Request("GET", url, headers=headers)
                with connect(request.address) as connection:
                    self.assertIn(status_of(request, connection), expected)
