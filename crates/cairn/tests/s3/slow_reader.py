"""A download that is slow and never stops. main.rs makes `stall_timeout_s` 2."""

import http.client
import time

from support import MIB, BucketTest
from wire import Signed


class SlowReader(BucketTest):
    def test_it_gets_the_whole_object(self):
        self.put("key", bytes(32 * MIB))
        with Signed("GET", f"/{self.bucket}/key").begin() as connection:
            answer = http.client.HTTPResponse(connection)
            answer.begin()
            self.assertEqual(answer.status, 200)
            try:
                for _ in range(100):
                    answer.read(100)
                    time.sleep(0.1)
                answer.read()
            except (ConnectionResetError, http.client.IncompleteRead):
                raise AssertionError("a steady reader was cut off") from None
