"""Holds a record against the promises about versions, and hands the rest of it to the judge of plain keys.

Each version is checked by itself, exactly: it is absent, then there with one write's bytes, then perhaps gone for good.
The versions of a key must also have one order that agrees with time, with every listing and with every read of the
current version. The null version, which is overwritten, is left to the other judge.
"""

import graphlib
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any

import judge as plain
from linearize import ABSENT, Step, first_unexplained

Entry = dict[str, Any]

PROMISES = plain.PROMISES | {"V": "a version stays, in its place, until it is deleted by its id, and then never returns"}
# In this folder current versions are deleted by id too, so its keys are not registers.
UNDONE = "/undone/"
NULL = "null"


@dataclass
class Version:
    write: Entry | None = None  # None for a marker whose delete was not acknowledged.
    erasures: list[Entry] = field(default_factory=list)
    sightings: list[tuple[Entry, bool]] = field(default_factory=list)  # Requests that found it, or missed it.

    def certain_time(self) -> tuple[float, float]:
        """From when it is known to be there, to when it may be gone."""
        proofs = [read["end"] for read, is_found in self.sightings if is_found]
        proofs += [self.write["end"]] if self.write and self.write["outcome"] == "acknowledged" else []
        return min(proofs, default=math.inf), min((erasure["start"] for erasure in self.erasures), default=math.inf)

    def steps(self) -> list[Step]:
        def change(entry: Entry, value: str | None) -> Step:
            return Step(entry["start"], over_at(entry), (), ("value", value, None), entry["outcome"] != "acknowledged", entry)

        steps = [change(self.write, "there") if self.write else Step(-math.inf, math.inf, (), ("value", "there", None), True, {})]
        steps += [change(erasure, ABSENT) for erasure in self.erasures]
        reads = (Step(read["start"], read["end"], ("is", "there" if is_found else ABSENT), entry=read) for read, is_found in self.sightings)
        return [*steps, *reads]


def over_at(write: Entry) -> float:
    return float(write["end"]) if write["answered"] else math.inf


def is_about_versions(entry: Entry) -> bool:
    return entry["op"] != "event" and (UNDONE in entry["key"] or "wanted" in entry or entry["op"] == "list-versions")


def of_registers(entries: list[Entry]) -> list[Entry]:
    """The record without the requests and the listed keys that the judge of plain keys cannot follow."""

    def trimmed(entry: Entry) -> Entry:
        return {**entry, "objects": [row for row in entry["objects"] if UNDONE not in row[0]]} if "objects" in entry else entry

    return [trimmed(entry) for entry in entries if not is_about_versions(entry)]


def stories(entries: list[Entry]) -> dict[str, list[Entry]]:
    """The requests about each key that has had a version id."""
    keys = {entry["key"] for entry in entries if "version" in entry or is_about_versions(entry)}
    by_key = defaultdict(list)
    for entry in entries:
        if entry["op"] != "event" and entry["key"] in keys:
            by_key[entry["key"]].append(entry)
    return by_key


def judge(entries: list[Entry]) -> plain.Verdicts:
    verdicts = plain.judge(of_registers(entries))
    requests = list(filter(is_about_versions, entries))
    plain.check_service(verdicts, requests)
    plain.check_lone_nodes(verdicts, requests, [entry for entry in entries if entry["op"] == "event"])
    for story in stories(entries).values():
        Key(verdicts, story).check()
    return verdicts


class Key:
    def __init__(self, verdicts: plain.Verdicts, story: list[Entry]) -> None:
        self.verdicts, self.story = verdicts, story
        self.puts = {entry["etag"]: entry for entry in plain.one_put_for_each_upload(verdicts, story) if entry["op"] == "put"}
        self.versions: dict[str, Version] = defaultdict(Version)
        self.contents: dict[str, str | None] = {}  # The ETag of each id, or None for a marker.
        self.ids: dict[str, str] = {}  # By ETag.

    def demand(self, holds: object, why: str, *entries: Entry) -> bool:
        return bool(self.verdicts.check("V", holds, why, *entries))

    def learn(self, id_: str, etag: str | None, entry: Entry) -> None:
        self.demand(self.contents.setdefault(id_, etag) == etag, f"{id_} names two different writes", entry)
        if etag:
            self.demand(self.ids.setdefault(etag, id_) == id_, "one put made two versions", entry)
            put = self.versions[id_].write = self.puts.get(etag)
            self.demand(put and put["outcome"] != "refused", f"{id_} was never put, or was refused", entry)

    def note(self, entry: Entry) -> None:
        op, outcome, id_ = entry["op"], entry["outcome"], entry.get("version", NULL)
        if op in ("put", "delete") and outcome == "acknowledged" and id_ != NULL:
            self.learn(id_, entry.get("etag"), entry)
            if op == "delete":
                self.demand(not self.versions[id_].write, f"{id_} was given to two deletes", entry)
                self.versions[id_].write = entry
        elif op == "erase" and outcome != "refused":
            self.versions[entry["wanted"]].erasures.append(entry)
        elif op in ("get", "head") and outcome != "failed":
            if outcome == "found" and is_about_versions(entry):
                plain.check_bytes(self.verdicts, entry, self.puts.get(entry["etag"]))
            if outcome == "found" or entry.get("marker"):
                if self.demand(entry.get("wanted", id_) == id_, "another version was served", entry) and id_ != NULL:
                    self.learn(id_, entry.get("etag"), entry)
                    self.versions[id_].sightings.append((entry, True))
            elif "wanted" in entry:
                self.versions[entry["wanted"]].sightings.append((entry, False))
        elif op == "list-versions" and outcome == "listed":
            rows = entry["versions"]
            self.demand(len({row["id"] for row in rows}) == len(rows), "a version is listed twice", entry)
            # Between two pages, any version may have become the latest.
            if entry["pages"] == 1:
                self.demand(all(row["latest"] == (row is rows[0]) for row in rows), "only the first is the latest", entry)
            for row in (row for row in rows if row["id"] != NULL):
                self.learn(row["id"], row["etag"], entry)

    def check(self) -> None:
        for entry in self.story:
            self.note(entry)
        failed_deletes = sum(entry["op"] == "delete" and entry["outcome"] == "unknown" for entry in self.story)
        stray = [id_ for id_, etag in self.contents.items() if not self.versions[id_].write and not etag]
        self.demand(len(stray) <= failed_deletes, f"no delete made the markers {stray}", self.story[0])

        listings = [(entry, [row["id"] for row in entry["versions"] if row["id"] != NULL]) for entry in self.story if "versions" in entry]
        for id_, version in self.versions.items():
            version.sightings += [(entry, id_ in ids) for entry, ids in listings]
            if wrong := first_unexplained(steps := version.steps()):
                earlier = sorted((step for step in steps if step.start < wrong.end and step is not wrong), key=lambda step: step.start)
                evidence = [step.entry for step in [*(step for step in earlier if step.gives), *earlier[-4:], wrong]]
                self.demand(False, f"{id_} is lost, early or back in the last of these", *evidence)
        self.check_order([ids for _, ids in listings])

    def check_order(self, listings: list[list[str]]) -> None:
        beneath: dict[str, set[str]] = defaultdict(set)
        writes = [(id_, version.write) for id_, version in self.versions.items() if version.write]
        for (old, first), (new, second) in itertools.permutations(writes, 2):
            if over_at(first) < second["start"] and "acknowledged" in (first["outcome"], second["outcome"]):
                beneath[new].add(old)
        for ids in listings:
            for new, old in itertools.pairwise(ids):
                beneath[new].add(old)
        times = {id_: version.certain_time() for id_, version in self.versions.items()}
        for read in self.story:
            if read["op"] in ("get", "head") and read["outcome"] != "failed" and "wanted" not in read:
                there = {id_ for id_, (since, until) in times.items() if since < read["start"] and read["end"] < until}
                if self.demand("version" in read or not there, "a key that has versions was read as having none", read):
                    # The null version has no fixed place, and is beneath nothing here.
                    beneath[read.get("version", NULL)] |= there - {read.get("version", NULL)}
        try:
            graphlib.TopologicalSorter(beneath).prepare()
        except graphlib.CycleError as error:
            cycle = error.args[1]
            self.demand(False, f"each of {cycle} is older than the next", *(write for id_, write in writes if id_ in cycle))
