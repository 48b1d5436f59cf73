"""Holds a record against each promise. It looks at nothing but the record.

It has one excuse: a read that is marked `stale`, because it asked for that or because an operator
has given up writes to its key, must bring some value of the key but need not bring the latest.
"""

import bisect
import math
import zlib
from collections import Counter, defaultdict

from history import body
from linearize import ABSENT, Step, first_unexplained

PROMISES = {
    "P1": "an acknowledged put stays readable",
    "P2": "each key is linearizable, and values are never mixed",
    "P3": "a delete never reverts, and a refused put never appears",
    "P4": "every byte returned is the byte that was put",
    "P5": "a node that has no peer acknowledges nothing, and without the registry answers nothing",
    "P6": "faults cost no right answer, and the cluster heals",
    "R1": "no disk is erased, and no key forgotten, that may be the last copy",
    "R3": "a write that failed never takes effect over a later one that was acknowledged",
    "R4": "what reads and then writes does so at one instant: conditions, copies, completions and aborts",
    "L": "listings show every acknowledged write and no acknowledged delete",
    "T": "tags are linearizable with their object, and change nothing else of it",
    "K": "a key that is revoked, or lacks the right, gets and changes nothing",
    "S": "what is promised to be served is served",
    "H": "a node that can serve nothing does not say that it is ready",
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
    requests = one_put_for_each_upload(verdicts, [entry for entry in entries if entry["op"] != "event"])
    writes = defaultdict(list)
    for entry in requests:
        if entry["op"] in ("put", "delete", "set-tags"):
            writes[entry["key"]].append(entry)
    puts = {(entry["key"], entry["etag"]): entry for entry in requests if entry["op"] == "put"}
    reads = observations(verdicts, requests, puts, sorted(writes))
    for key in writes.keys() | reads.keys():
        check_order(verdicts, writes[key], reads[key])
    check_service(verdicts, requests)
    check_lone_nodes(verdicts, requests, events)
    for event in events:
        if event["what"] == "expect":
            verdicts.check(event["promise"], event["holds"], event["that"], event)
        elif event["what"] in ("late-read", "hung-read"):
            verdicts.check("S", event["what"] == "late-read", "a read got neither bytes nor an error for a minute", event)
    return verdicts


def one_put_for_each_upload(verdicts, requests):
    """However often an upload is completed it takes effect once, with one ETag, and never if an abort of it succeeded."""
    others, completions = [], defaultdict(list)
    aborts = {entry["upload"]: entry for entry in requests if entry["op"] == "abort" and entry["outcome"] == "acknowledged"}
    for entry in requests:
        (completions[entry["upload"]] if entry["op"] == "put" and "upload" in entry else others).append(entry)
    for upload, attempts in completions.items():
        done = [entry for entry in attempts if entry["outcome"] == "acknowledged"]
        for entry in done:
            verdicts.check("R4", entry["told_etag"] == entry["etag"], "a completion gave the ETag of other parts", entry)
        open_ = [entry for entry in attempts if entry["outcome"] == "unknown"]
        last = min(done, key=lambda e: e["end"]) if done else max(open_ or attempts, key=lambda e: (not e["answered"], e["end"]))
        put = {**last, "start": attempts[0]["start"]}
        if upload in aborts and verdicts.check("R4", not done, "an upload was both completed and aborted", put, aborts[upload]):
            put.update(outcome="refused", aborted=True)
        others.append(put)
    return others


def observations(verdicts, requests, puts, keys):
    """Checks what each read brought, and returns for each key what was seen of it."""
    reads = defaultdict(list)

    def saw(key, needs, entry):
        if not entry.get("stale"):
            reads[key].append(Step(entry["start"], entry["end"], needs, entry=entry))

    for entry in requests:
        key, outcome = entry["key"], entry["outcome"]
        if outcome == "found" and check_bytes(verdicts, entry, puts.get((key, entry["etag"]))):
            saw(key, ("is", entry["etag"]), entry)
        elif outcome == "absent" or (entry.get("condition") and entry["error"] == "NoSuchKey"):
            saw(key, ("is", ABSENT), entry)
        elif outcome == "tagged":
            saw(key, ("tagged", entry["tag"]), entry)
        elif entry.get("condition") and entry["error"] == "PreconditionFailed":
            relation, etag = entry["condition"]
            saw(key, ("is-not" if relation == "is" else "is", etag), entry)
        elif outcome == "listed":
            for name, etag in check_listing(verdicts, entry, puts, keys):
                saw(name, ("is", etag), entry)
    return reads


def check_bytes(verdicts, read, put):
    if not verdicts.check("P4", put, "a value that nobody put under this key", read):
        return False
    first, last = read["span"] or (0, math.inf)
    wanted = 0 if read["op"] == "head" else min(last + 1, put["size"]) - first
    right = (
        (read["size"], read["offset"]) == (put["size"], None if read["offset"] is None else put["offset"])
        and (read["received"] == wanted if read["complete"] else read["received"] <= wanted)
        and read["crc"] == zlib.crc32(body(put["offset"] + first, read["received"]))
    )
    verdicts.check("P4", right, "wrong bytes, length or metadata", put, read)
    promise = "R4" if put.get("condition") or put.get("aborted") else "P3"
    return verdicts.check(promise, put["outcome"] != "refused", "a put that was refused or aborted was read", put, read)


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


def as_step(write):
    needs, gives = tuple(write.get("condition") or ()), ("value", write.get("etag"), write.get("tag"))
    if write["op"] == "set-tags":
        needs, gives = ("is-not", ABSENT), ("tag", write["tag"])
    return Step(write["start"], write["end"] if write["answered"] else math.inf, needs, gives, write["outcome"] == "unknown", write)


def check_order(verdicts, writes, reads):
    steps = [as_step(write) for write in writes if write["outcome"] in ("acknowledged", "unknown")] + reads
    kinds = Counter(step.entry["op"] for step in steps if not step.failed)
    verdicts.checked.update(P1=kinds["put"], P2=len(steps) - kinds["list"], P3=kinds["delete"], P6=kinds["get"] + kinds["head"])
    verdicts.checked.update(L=kinds["list"], T=kinds["set-tags"] + kinds["get-tags"])
    verdicts.checked.update(R3=sum(step.failed and step.end < math.inf for step in steps))
    verdicts.checked.update(R4=sum(bool(step.entry.get("condition")) for step in steps))
    if wrong := first_unexplained(steps):
        before = sorted((step for step in steps if step.gives and not step.failed and step.end < wrong.start), key=lambda s: s.end)
        nearby = sorted((s for s in steps if s.start <= wrong.end and s.entry is not wrong.entry), key=lambda s: s.start)[-8:]
        for promise in blame(steps, before):
            why = f"no order of {(writes or [wrong.entry])[0]['key']} explains the last of these"
            verdicts.check(promise, False, why, *(step.entry for step in [*before[-2:], *nearby, wrong]))


def blame(steps, earlier_writes):
    """Which promises a history with no order has broken: the one without which it would have an order, if there is one."""

    def unconditional(step):
        return step._replace(needs=()) if step.entry.get("condition") else step

    weaker = {
        "R3": [step._replace(end=math.inf) if step.failed else step for step in steps],
        "L": [step for step in steps if step.entry["op"] != "list"],
        "T": [step for step in steps if step.entry["op"] not in ("set-tags", "get-tags")],
        "R4": [unconditional(step) for step in steps],
    }
    for promise, history in weaker.items():
        if not first_unexplained(history):
            return [promise]
    return ["P2", "P6", *("P3" if write.entry["op"] == "delete" else "P1" for write in earlier_writes[-1:])]


def served(entry):
    return entry["outcome"] in ("acknowledged", "found", "absent", "listed") and entry.get("complete", True)


def check_service(verdicts, requests):
    for entry in requests:
        if entry.get("spoil"):
            verdicts.check("P3", entry["error"], "a put with a spoiled body was acknowledged", entry)
        if entry.get("must"):
            verdicts.check("P1" if entry["op"] == "get" else "S", served(entry), "had to succeed", entry)


def check_lone_nodes(verdicts, requests, events):
    """A key's three disks are on different nodes, so a node by itself has at most one.

    It may answer reads while it reaches the registry. Those are judged like all others.
    """
    for event in events:
        if event["what"] == "was-alone":
            reads = () if event.get("reaches_registry") else ("found", "absent", "listed", "tagged")
            for entry in requests:
                if entry["node"] == event["node"] and event["since"] < entry["start"] < event["start"]:
                    answered = entry["outcome"] in ("acknowledged", *reads)
                    verdicts.check("P5", not answered or entry["end"] > event["start"], "served alone", event, entry)
