"""A 2 GB object goes in and comes out identical, while the nodes' memory stays small."""

import io
import os
import random
import time

from support import MIB, BucketTest, memory_growth
from wire import SIGNED_CHUNKS, UNSIGNED_CHUNKS, Chunked

SIZE_BYTES = 2_000_000_000
ALLOWED_GROWTH_BYTES = 128 * MIB + int(os.environ["CAIRN_CACHE_MIB"]) * MIB


class Generated(io.RawIOBase):
    """A file that takes no room: pieces of noise, each of which starts with its own number."""

    PIECE_BYTES = 1_000_003
    noise = os.urandom(PIECE_BYTES - 8)
    position = 0

    @classmethod
    def between(cls, start, end):
        numbers = range(start // cls.PIECE_BYTES, end // cls.PIECE_BYTES + 1)
        pieces = b"".join(number.to_bytes(8, "big") + cls.noise for number in numbers)
        return pieces[start % cls.PIECE_BYTES :][: end - start]

    def readable(self):
        return True

    def seekable(self):
        return True

    def seek(self, offset, whence=io.SEEK_SET):
        self.position = offset + (0, self.position, SIZE_BYTES)[whence]
        return self.position

    def readinto(self, buffer):
        data = self.between(self.position, min(self.position + len(buffer), SIZE_BYTES))
        buffer[: len(data)] = data
        self.position += len(data)
        return len(data)


class LargeObject(BucketTest):
    def test_as_one_put(self):
        self.check(lambda file: self.put("key", file))

    def test_in_parts(self):
        self.check(lambda file: self.s3.upload_fileobj(file, self.bucket, "key"))

    def check(self, upload):
        with memory_growth() as growth:
            began = time.monotonic()
            upload(io.BufferedReader(Generated(), 8 * MIB))
            uploaded = time.monotonic()
            self.assert_streams(self.second.get_object(**self.at("key")), 0, SIZE_BYTES)
            downloaded = time.monotonic()

            draw = random.Random(1)
            spans = [
                (0, 1),
                (SIZE_BYTES - 1, SIZE_BYTES),
                (8 * MIB - 1, 8 * MIB + 1),
                (1 << 30, 1300 * MIB),
            ]
            for start in (draw.randrange(SIZE_BYTES) for _ in range(40)):
                spans.append((start, min(start + int(2 ** draw.uniform(0, 25)), SIZE_BYTES)))
            for start, end in spans:
                self.assert_streams(
                    self.third.get_object(**self.at("key"), Range=f"bytes={start}-{end - 1}"),
                    start,
                    end,
                )
        print(f"up in {uploaded - began:.1f} s, down in {downloaded - uploaded:.1f} s;", end=" ")
        print(f"the nodes grew by {[grown // MIB for grown in growth]} MiB, caches included")
        self.assertLessEqual(max(growth), ALLOWED_GROWTH_BYTES)

    def assert_streams(self, answer, start, end):
        while piece := answer["Body"].read(8 * MIB):
            self.assertTrue(
                piece == Generated.between(start, start + len(piece)), f"wrong bytes after {start}"
            )
            start += len(piece)
        self.assertEqual(start, end)


class HugeChunk(BucketTest):
    def test_signed_or_not(self):
        body = os.urandom(MIB) * 256
        for mode in UNSIGNED_CHUNKS, SIGNED_CHUNKS:
            with memory_growth() as growth:
                self.assertEqual(Chunked(f"/{self.bucket}/key", [body], mode).send().status, 200)
            self.assertLess(max(growth), len(body) // 2)
            self.assert_holds("key", body)
