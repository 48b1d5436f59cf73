"""Shows that the judge can say no: on made-up histories, and on each real record once it is tampered with."""

import itertools
import math
import random

from judge import judge
from linearize import ABSENT, Step, Value, first_unexplained


def has_order(steps, value=Value()):
    """The definition of strict linearizability, tried every way."""
    due = [step for step in steps if not step.failed]
    return not due or any(
        has_order([other for other in steps if other is not step and not step.shuts_out(other)], step.after(value))
        for step in steps
        if step.fits(value) and all(other.end >= step.start for other in due)
    )


def made_up_history(chance):
    etags = [chance.choice([f"v{n}", f"v{n}", ABSENT]) for n in range(chance.randint(1, 5))]
    plain = chance.random() < 0.5

    def needs():
        seen = ("is", chance.choice([*etags, ABSENT]))
        return seen if plain else chance.choice([seen, seen, ("is-not", seen[1]), ("tagged", chance.choice(["t", None]))])

    def step(needs, gives=()):
        start, failed = chance.random(), bool(gives) and chance.random() < 0.4
        return Step(start, math.inf if failed and chance.random() < 0.3 else start + chance.random() * span, needs, gives, failed)

    span = chance.choice([0.1, 0.6])
    steps = [step(() if plain or chance.random() < 0.6 else needs(), ("value", etag, None)) for etag in etags]
    steps += [step(("is-not", ABSENT), ("tag", "t"))] * (not plain and chance.random() < 0.4)
    return steps + [step(needs()) for _ in range(chance.randint(1, 4))]


def compare_with_brute_force(seed, count=20_000):
    """Returns how many random histories were rejected, having checked that those are the right ones."""
    chance, rejected = random.Random(seed), 0
    for _ in range(count):
        steps = made_up_history(chance)
        expected = has_order(steps)
        assert expected == (not first_unexplained(steps)), f"the search is wrong about {steps}"
        rejected += not expected
    return rejected, count


def forgeries(entries):
    """Yields a name, the promise that must catch it, and a small part of the record with one lie in it."""
    by_key = {}
    for entry in entries:
        if entry["op"] in ("put", "delete", "get"):
            by_key.setdefault(entry["key"], []).append(entry)
    aborted = {entry["upload"] for entry in entries if entry["op"] == "abort"}
    end = entries[-1]["start"] + 1000
    late = {"start": end, "end": end + 1}
    for key, story in by_key.items():
        writes = [entry for entry in story if entry["op"] != "get"]
        found = [entry for entry in story if entry["outcome"] == "found" and not entry["stale"]]
        uploads = [write["upload"] for write in writes if "upload" in write]
        is_contested = len(set(uploads)) < len(uploads) or aborted.intersection(uploads)
        if not found or is_contested or any(write["outcome"] != "acknowledged" or write.get("condition") for write in writes):
            continue
        read, last = found[0], writes[-1]
        put = next(write for write in writes if write.get("etag") == read["etag"])
        # A write that named the same upload would be its completion, repeated.
        another = {field: value for field, value in put.items() if field != "upload"}
        listing = {"op": "list", "node": 0, "key": key, "outcome": "listed", "objects": [], "folders": [], **late}
        alone = {"op": "event", "what": "was-alone", "node": put["node"], "since": put["start"] - 1, "start": end}
        yield "a wrong byte", "P4", [*story, {**read, "crc": read["crc"] ^ 1}]
        yield "a wrong size", "P4", [*story, {**read, "size": read["size"] + 1}]
        yield "a refused put that is read", "P3", [{**put, "outcome": "refused"}, read]
        yield "a put acknowledged alone", "P5", [put, {**alone, "reaches_registry": True}]
        yield "a read without peer or registry", "P5", [*story, {**read, **late}, {**alone, "node": read["node"], "since": end - 1, "start": end + 2}]
        yield "a read before its put", "P2", [*story, {**read, "start": -2, "end": -1}]
        yield "an error where a value is due", "P1", [*story, {**read, "outcome": "failed", "must": True}]
        if len(writes) == 1 and "tag" in put:
            tagging = {"op": "set-tags", "node": 0, "key": key, "outcome": "acknowledged", "tag": "new", "answered": True, "start": end - 2, "end": end - 1}
            yield "tags that revert", "T", [put, tagging, {**tagging, "op": "get-tags", "outcome": "tagged", "tag": put["tag"], **late}]
        if len(writes) == 1:
            yield "a false 404", "P1", [*story, {**read, "outcome": "absent", **late}]
            yield "a listing that lacks a key", "L", [*story, listing]
            delete = {**another, "op": "delete", "etag": ABSENT, "tag": None, "start": end - 2, "end": end - 1}
            yield "a failed put that undoes a delete", "R3", [{**put, "outcome": "unknown"}, delete, {**read, **late}]
            yield "a second creation", "R4", [put, {**another, "etag": "other", "condition": ["is", ABSENT], **late}]
            refusal = {"outcome": "refused", "error": "PreconditionFailed", "condition": ["is", put["etag"]]}
            yield "a condition that fails though it holds", "R4", [put, {**delete, **refusal}]
            completion = {**put, "upload": "u", "told_etag": put["etag"]}
            yield "a repeated completion with another ETag", "R4", [completion, {**completion, "told_etag": "other", **late}]
            yield "an abort of a completed upload", "R4", [completion, {**delete, "op": "abort", "upload": "u"}]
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
