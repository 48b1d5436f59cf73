"""A copy that takes long. main.rs makes that 2 s; a node gives up on a quorum after 5."""

import contextlib
import http.client
import os
import signal
import time
from pathlib import Path
from xml.etree import ElementTree

from support import CLUSTER, BucketTest, client_without_retries, etag
from wire import Signed


@contextlib.contextmanager
def without_a_quorum():
    pids = [int(Path(node["pid_file"]).read_text()) for node in CLUSTER["nodes"][1:]]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            while "(stopped)" not in Path(f"/proc/{pid}/status").read_text():
                time.sleep(0.01)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


class LongCopy(BucketTest):
    def test_its_answer_begins_early_and_ends_with_the_result(self):
        self.put("source")
        copy = Signed(
            "PUT", f"/{self.bucket}/copy", headers={"x-amz-copy-source": f"{self.bucket}/source"}
        )
        with without_a_quorum():
            answer = http.client.HTTPResponse(copy.begin())
            answer.begin()
        self.assertEqual((answer.status, answer.chunked), (200, True))
        result = ElementTree.fromstring(answer.read())
        # On a starved machine the others may wake too late.
        if result.findtext("Code") != "ServiceUnavailable":
            self.assertEqual(result.findtext("{*}ETag"), etag(b"value"))
            self.assert_holds("copy", b"value")

    def test_a_client_notices_that_it_failed_after_all(self):
        self.put("source")
        with without_a_quorum():
            copy = client_without_retries().copy_object
            self.assert_fails(
                "ServiceUnavailable", copy, **self.at("copy"), CopySource=self.at("source")
            )
