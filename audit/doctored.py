"""Shows that the judge can say no: on made-up histories, and on each real record once it is tampered with."""

import itertools
import math
import random

from judge import judge
from linearize import ABSENT, Step, linearizable


def has_order(steps, value=ABSENT):
    """The definition of linearizability, tried every way."""
    if all(step.end == math.inf for step in steps):
        return True
    return any(
        has_order(steps[:index] + steps[index + 1 :], step.value)
        for index, step in enumerate(steps)
        if (step.writes or step.value == value) and all(other.end >= step.start for other in steps)
    )


def compare_with_brute_force(seed, count=6000):
    """Returns how many random histories were rejected, having checked that those are the right ones."""
    chance, rejected = random.Random(seed), 0
    for _ in range(count):
        values = [chance.choice([f"v{n}", f"v{n}", ABSENT]) for n in range(chance.randint(1, 5))]
        steps = []
        for writes, value in [(True, v) for v in values] + [(False, chance.choice([*values, ABSENT])) for _ in range(4)]:
            start = chance.random()
            unknown = writes and chance.random() < 0.25
            steps.append(Step(writes, value, start, math.inf if unknown else start + chance.random() * 0.6))
        expected = has_order(steps)
        assert expected == linearizable(steps), f"the search is wrong about {steps}"
        rejected += not expected
    return rejected, count


def forgeries(entries):
    """Yields a name, the promise that must catch it, and a small part of the record with one lie in it."""
    by_key = {}
    for entry in entries:
        if entry["op"] in ("put", "delete", "get"):
            by_key.setdefault(entry["key"], []).append(entry)
    end = entries[-1]["start"] + 1000
    late = {"start": end, "end": end + 1}
    for key, story in by_key.items():
        writes = [entry for entry in story if entry["op"] != "get"]
        found = [entry for entry in story if entry["outcome"] == "found" and not entry["stale"]]
        if not found or any(write["outcome"] != "acknowledged" for write in writes):
            continue
        read, last = found[0], writes[-1]
        put = next(write for write in writes if write.get("etag") == read["etag"])
        listing = {"op": "list", "node": 0, "key": key, "outcome": "listed", "objects": [], "folders": [], **late}
        alone = {"op": "event", "what": "was-alone", "node": put["node"], "since": put["start"] - 1, "start": end}
        yield "a wrong byte", "P4", [*story, {**read, "crc": read["crc"] ^ 1}]
        yield "a wrong size", "P4", [*story, {**read, "size": read["size"] + 1}]
        yield "a refused put that is read", "P3", [{**put, "outcome": "refused"}, read]
        yield "a put acknowledged alone", "P5", [put, alone]
        yield "a read before its put", "P2", [*story, {**read, "start": -2, "end": -1}]
        yield "an error where a value is due", "P1", [*story, {**read, "outcome": "failed", "must": True}]
        if len(writes) == 1 and "tag" in put:
            tagging = {"op": "set-tags", "node": 0, "key": key, "outcome": "acknowledged", "tag": "new", "start": end - 2, "end": end - 1}
            yield "tags that revert", "T", [put, tagging, {**tagging, "op": "get-tags", "outcome": "tagged", "tag": put["tag"], **late}]
        if len(writes) == 1:
            yield "a false 404", "P1", [*story, {**read, "outcome": "absent", **late}]
            yield "a listing that lacks a key", "L", [*story, listing]
        elif put["end"] < last["start"] and last["op"] == "put":
            yield "an old value", "P6", [*story, {**read, **late}]
        elif all(write["end"] < last["start"] for write in writes[:-1]) and last["op"] == "delete":
            yield "a delete that reverts", "P3", [*story, {**read, **late}]
            yield "a deleted key in a listing", "L", [*story, {**listing, "objects": [[key, put["etag"], put["size"]]]}]


def try_forgeries(entries):
    """Returns the kinds of lie that were told. Each must be caught."""
    told = set()
    for name, promise, forged in itertools.islice(forgeries(entries), 200_000):
        if name not in told:
            assert judge(forged).broken[promise], f"the judge passed {name}: {forged[-1]}"
            told.add(name)
    return told
