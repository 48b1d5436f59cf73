"""Holds a record against each promise. It looks at nothing but the record."""

import bisect
import math
import zlib
from collections import Counter, defaultdict

import tags
from history import body
from linearize import ABSENT, Step, linearizable

PROMISES = {
    "P1": "an acknowledged put stays readable",
    "P2": "each key is linearizable, and values are never mixed",
    "P3": "a delete never reverts, and a refused put never appears",
    "P4": "every byte returned is the byte that was put",
    "P5": "a node that has no peer acknowledges nothing",
    "P6": "faults cost no right answer, and the cluster heals",
    "L": "listings show every acknowledged write and no acknowledged delete",
    "T": "tags are linearizable with their object, and change nothing else of it",
    "K": "a key that is revoked, or lacks the right, gets and changes nothing",
    "S": "what is promised to be served is served",
}
# Each case may quote long listings, and hundreds of them have come to gigabytes.
CASES_SHOWN = 10


class Verdicts:
    def __init__(self):
        self.checked = Counter()
        self.broken = defaultdict(list)

    def check(self, promise, holds, why, *entries):
        self.checked[promise] += 1
        if not holds:
            cases = self.broken[promise]
            cases.append({"why": why, "entries": entries if len(cases) < CASES_SHOWN else ()})
        return holds


def judge(entries):
    verdicts = Verdicts()
    events = [entry for entry in entries if entry["op"] == "event"]
    requests = [entry for entry in entries if entry["op"] != "event"]
    writes = defaultdict(list)
    for entry in requests:
        if entry["op"] in ("put", "delete"):
            writes[entry["key"]].append(entry)
    puts = {(entry["key"], entry["etag"]): entry for entry in requests if entry["op"] == "put"}
    reads = observations(verdicts, requests, puts, sorted(writes))
    for key in writes.keys() | reads.keys():
        check_order(verdicts, writes[key], excuse_vanished(events, writes[key], reads[key]))
    for key, story in tags.stories(requests).items():
        verdicts.checked.update(T=len(story) - 1)
        verdicts.check("T", tags.linearizable(story), f"no order explains the tags of {key}", *story)
    check_service(verdicts, requests)
    check_lone_nodes(verdicts, requests, events)
    for event in events:
        if event["what"] == "expect":
            verdicts.check(event["promise"], event["holds"], event["that"], event)
        elif event["what"] in ("late-read", "hung-read"):
            verdicts.check("S", event["what"] == "late-read", "a read got neither bytes nor an error for a minute", event)
    return verdicts


def observations(verdicts, requests, puts, keys):
    """Checks what each read brought, and returns for each key the values that were seen."""
    reads = defaultdict(list)

    def saw(key, value, entry):
        reads[key].append(Step(False, value, entry["start"], entry["end"], entry))

    for entry in requests:
        key, outcome = entry["key"], entry["outcome"]
        if outcome == "found" and check_bytes(verdicts, entry, puts.get((key, entry["etag"]))):
            if not entry["stale"]:
                saw(key, entry["etag"], entry)
        elif outcome == "absent" and not entry["stale"]:
            saw(key, ABSENT, entry)
        elif outcome == "listed":
            for name, value in check_listing(verdicts, entry, puts, keys):
                saw(name, value, entry)
    return reads


def check_bytes(verdicts, read, put):
    if not verdicts.check("P4", put, "a value that nobody put under this key", read):
        return False
    first, last = read["span"] or (0, math.inf)
    wanted = 0 if read["op"] == "head" else min(last + 1, put["size"]) - first
    right = (
        (read["size"], read["offset"]) == (put["size"], put["offset"])
        and (read["received"] == wanted if read["complete"] else read["received"] <= wanted)
        and read["crc"] == zlib.crc32(body(put["offset"] + first, read["received"]))
    )
    verdicts.check("P4", right, "wrong bytes, length or metadata", put, read)
    return verdicts.check("P3", put["outcome"] != "refused", "a refused put was read", put, read)


def check_listing(verdicts, listing, puts, keys):
    """Yields what the listing says of each key. Of those in a folder that it shows, it says nothing."""
    prefix, folders = listing["key"], listing["folders"]
    names = [name for name, _, _ in listing["objects"]]
    tidy = names == sorted(set(names)) and folders == sorted(set(folders))
    verdicts.check("L", tidy and all(name.startswith(prefix) for name in names), "out of order or of range", listing)
    for name, etag, size in listing["objects"]:
        put = puts.get((name, etag))
        if verdicts.check("L", put and put["size"] == size and put["outcome"] != "refused", f"{name} was not put so", listing):
            yield name, etag
    names = set(names)
    for key in keys[bisect.bisect_left(keys, prefix) : bisect.bisect_left(keys, prefix + "\U0010ffff")]:
        if key not in names and not key.startswith(tuple(folders)):
            yield key, ABSENT


def excuse_vanished(events, writes, reads):
    """The one stated limit that is allowed for: a write that was never acknowledged may be read, and
    then vanish when two disks are destroyed."""
    for lost_at in (event["start"] for event in events if event["what"] == "two-lost"):
        for write in writes:
            if write["outcome"] == "unknown" and write["start"] < lost_at:
                reads = [r for r in reads if not (r.value == write.get("etag") and write["start"] < r.end and r.start < lost_at)]
    return reads


def check_order(verdicts, writes, reads):
    steps = [
        Step(True, write.get("etag"), write["start"], write["end"] if write["outcome"] == "acknowledged" else math.inf, write)
        for write in writes
        if write["outcome"] != "refused"
    ]
    gets = [read for read in reads if read.entry["op"] != "list"]
    acknowledged = Counter(step.entry["op"] for step in steps if step.end < math.inf)
    verdicts.checked.update(P1=acknowledged["put"], P2=len(steps + gets), P3=acknowledged["delete"], P6=len(gets))
    verdicts.checked.update(L=len(reads) - len(gets))
    if linearizable(steps + reads):
        return
    promises, suspects = (["L"], reads) if linearizable(steps + gets) else (["P2", "P6"], gets)
    wrong = suspects[bisect.bisect(range(len(suspects)), False, key=lambda n: not linearizable(steps + suspects[: n + 1]))]
    before = [step for step in steps if step.end < wrong.start]
    if before and "P2" in promises:
        promises.append("P3" if max(before, key=lambda step: step.end).value is ABSENT else "P1")
    nearby = sorted((s for s in steps + reads if s.start <= wrong.end and s is not wrong), key=lambda s: s.start)[-8:]
    for promise in promises:
        why = f"no order of {(writes or [wrong.entry])[0]['key']} explains the last of these"
        verdicts.check(promise, False, why, *(step.entry for step in [*before[-2:], *nearby, wrong]))


def served(entry):
    return entry["outcome"] in ("acknowledged", "found", "absent", "listed") and entry.get("complete", True)


def check_service(verdicts, requests):
    for entry in requests:
        if entry.get("spoil"):
            verdicts.check("P3", entry["error"], "a put with a spoiled body was acknowledged", entry)
        if entry.get("must"):
            verdicts.check("P1" if entry["op"] == "get" else "S", served(entry), "had to succeed", entry)


def check_lone_nodes(verdicts, requests, events):
    """A key's three disks are on different nodes, so a node by itself has at most one."""
    for event in events:
        if event["what"] == "was-alone":
            for entry in requests:
                if entry["node"] == event["node"] and event["since"] < entry["start"] < event["start"]:
                    answered = entry["outcome"] in ("acknowledged", "found", "absent", "listed", "tagged")
                    verdicts.check("P5", not answered or entry["end"] > event["start"], "served alone", event, entry)
