"""Clients that try to use a port up. main.rs has the cluster's settings."""

import contextlib
import socket

from support import CLUSTER, KIB, BucketTest
from wire import Answer, Request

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
            dial = lambda source: socket.create_connection(request.address, 120, (source, 0))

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

    def test_a_head_is_bounded_in_length_and_in_headers(self):
        for url, status, _ in PORTS:
            for headers, expected in [
                ({"a": "v" * 60 * KIB}, (status,)),
                ({"a": "v" * 65 * KIB}, (431, None)),
                ({f"a{number}": "v" for number in range(200)}, (431, None)),
            ]:
                request = Request("GET", url, headers=headers)
                with socket.create_connection(request.address, 120) as connection:
                    self.assertIn(status_of(request, connection), expected)
