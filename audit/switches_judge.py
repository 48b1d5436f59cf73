"""Holds a record against the promises about settings, rights and expiry.

A *switch* is a setting or a right that is changed once and never back. Its change is in force from the end of the first
request that acknowledged it (`flip`) or showed it (`look`). No `look` or `use` that begins later may go by the old state.
An object that a rule covers (`plant`) may be found gone (`visit`) only if it is due, and was so while the rule stood.

Errors are never held against Cairn here, and only the order of requests and the least age of an object count.
So a slow machine cannot break these promises.
"""

import math
from collections.abc import Iterator
from typing import Any

from judge import Verdicts

Entry = dict[str, Any]

PROMISES = {
    "B": "a setting or a lost right that was acknowledged or shown binds every later request, through any node",
    "E": "nothing expires early or under a rule that was removed, and what is due does",
}
OLD, NEW, THERE, GONE, FAILED = "old", "new", "there", "gone", "failed"
DAY_S, DAYS = 2, 2
# A date may be cut to its second.
LEAST_AGE_S = DAYS * DAY_S - 1


def first_proofs(entries: list[Entry]) -> dict[str, Entry]:
    """For each switch, the request from whose end on its change is in force."""
    proofs = [entry for entry in entries if entry["op"] in ("flip", "look") and entry["outcome"] == NEW]
    return {entry["key"]: entry for entry in sorted(proofs, key=lambda entry: -entry["end"])}


def check(verdicts: Verdicts, entries: list[Entry]) -> None:
    proofs = first_proofs(entries)
    plants = {entry["object"]: entry for entry in entries if entry["op"] == "plant"}
    for entry in (entry for entry in entries if entry["op"] in ("look", "use", "visit") and entry["outcome"] != FAILED):
        proof = proofs.get(entry["key"], {"end": math.inf})
        if entry["op"] == "visit":
            plant = plants[entry["object"]]
            may_be_gone = plant["start"] + LEAST_AGE_S <= min(entry["end"], proof["end"])
            verdicts.check("E", entry["outcome"] == THERE or may_be_gone, f"an object of {entry['key']} expired unduly", plant, proof, entry)
        elif proof["end"] < entry["start"]:
            verdicts.check("B", entry["outcome"] == NEW, f"a {entry['op']} of {entry['key']} went by its old state", proof, entry)


def forgeries(entries: list[Entry]) -> Iterator[tuple[str, str, list[Entry]]]:
    """Yields a name, the promise that must catch it, and entries that end with a lie."""

    def after(entry: Entry, **changes: object) -> Entry:
        return {**entry, "start": entry["end"] + 1, "end": entry["end"] + 2, **changes}

    for proof in list(first_proofs(entries).values())[:1]:
        yield "an old setting that is shown", "B", [{**proof, "op": "flip"}, after(proof, op="look", outcome=OLD)]
        yield "a setting that is shown and not obeyed", "B", [{**proof, "op": "look"}, after(proof, op="use", outcome=OLD)]
    for plant in [entry for entry in entries if entry["op"] == "plant"][:1]:
        gone = {**plant, "op": "visit", "outcome": GONE}
        yield "an early expiry", "E", [plant, {**gone, "end": plant["start"] + LEAST_AGE_S / 2}]
        removal = {**plant, "op": "flip", "outcome": NEW, "end": plant["start"]}
        yield "an expiry under a removed rule", "E", [plant, removal, {**gone, "end": plant["start"] + 2 * LEAST_AGE_S}]


def try_forgeries(entries: list[Entry]) -> set[str]:
    """Returns the kinds of lie that were told. Each must be caught."""
    told = set()
    for name, promise, forged in forgeries(entries):
        check(verdicts := Verdicts(), forged)
        assert verdicts.broken[promise], f"the judge passed {name}: {forged[-1]}"
        told.add(name)
    return told
