"""Real programs move an object, and their copy fails after its early 200. main.rs makes that come after 2 s."""

import contextlib
import select
import socket
import socketserver
import threading

import movers
from long_copy import without_a_quorum
from support import ENDPOINTS, BucketTest
from wire import Request, ask_admin


class Relay(socketserver.ThreadingTCPServer):
    """Leads to the first node. Its peers are paused during each copy, until one has failed late."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Relayed)
        self.has_failed_late = False


class Relayed(socketserver.BaseRequestHandler):
    server: Relay

    def handle(self) -> None:
        address, answer = Request("GET", ENDPOINTS[0]).address, b""
        with socket.create_connection(address) as node, contextlib.ExitStack() as pause, contextlib.suppress(ConnectionError):
            while True:
                side = select.select([self.request, node], [], [])[0][0]
                if not (piece := side.recv(65536)):
                    return
                if side is self.request:
                    answer = b""
                    if b"x-amz-copy-source:" in piece.lower() and not self.server.has_failed_late:
                        pause.enter_context(without_a_quorum())
                    node.sendall(piece)
                else:
                    answer += piece
                    if b"<Error>" in answer:
                        self.server.has_failed_late |= b"HTTP/1.1 200" in answer
                        pause.close()
                    self.request.sendall(piece)


class Moves(BucketTest):  # type: ignore[misc]
    def move(self, mover: movers.Mover) -> None:
        old, new = (f"{mover.__name__}/{it}/" for it in ("old", "new"))
        self.put(old + "key", b"precious")
        with Relay() as relay:
            threading.Thread(target=relay.serve_forever, daemon=True).start()
            status = mover(f"http://127.0.0.1:{relay.server_address[1]}", f"s3://{self.bucket}/{old}", f"s3://{self.bucket}/{new}").wait()
            relay.shutdown()
        self.assertTrue(relay.has_failed_late)
        self.wait_for("the cluster to be whole", lambda: ask_admin("/health/whole").status == 200)
        is_moved = status == 0 or old + "key" not in self.keys()
        self.assert_holds((new if is_moved else old) + "key", b"precious")

    def test_the_aws_cli(self) -> None:
        self.move(movers.aws)

    def test_rclone(self) -> None:
        self.move(movers.rclone)

    def test_s3cmd(self) -> None:
        self.move(movers.s3cmd)
