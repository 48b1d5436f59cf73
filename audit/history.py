"""The record of a run: one JSON object a line, in one file for each process that wrote any.

Times are seconds of the machine's monotonic clock, which all those processes share. A request's
`start` is taken before its first byte is sent and its `end` after its last is received.

A value is a slice of one pool of random bytes, so the judge can tell from the record alone what
each read should have brought.
"""

import functools
import json
import os
import random
import time

POOL_BYTES = 48 << 20

now = time.monotonic


@functools.cache
def pool():
    return memoryview(random.Random("pool").randbytes(POOL_BYTES))


def body(offset, size):
    return pool()[offset : offset + size]


class Recorder:
    """Appends whole lines, so that threads need no lock."""

    def __init__(self, folder, name):
        self.file = os.open(folder / f"{name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def add(self, **entry):
        os.write(self.file, json.dumps(entry).encode() + b"\n")
        return entry

    def event(self, what, **details):
        return self.add(op="event", what=what, start=now(), **details)


def load(folder):
    entries = [json.loads(line) for file in folder.glob("*.jsonl") for line in file.open()]
    return sorted(entries, key=lambda entry: entry["start"])
