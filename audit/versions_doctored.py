"""Shows that the judge of versions can say no, to a real record once it is tampered with."""

from collections.abc import Iterator

from versions_judge import NULL, Entry, judge, stories


def forgeries(story: list[Entry]) -> Iterator[tuple[str, list[Entry]]]:
    """Yields a name, and entries that are a lie after `story`, if that ends with two puts in a listing."""
    listings = [entry for entry in story if "versions" in entry]
    erased = {entry["wanted"] for entry in story if entry["op"] == "erase"}
    reads = {entry["wanted"]: entry for entry in story if "wanted" in entry and entry["outcome"] == "found" and entry["op"] == "get"}
    kept = reads.keys() - erased - {NULL}
    puts = [entry for entry in story if entry["op"] == "put" and entry.get("version") in kept and "upload" not in entry]
    last_write = max((entry["end"] for entry in story if entry["op"] in ("put", "delete", "erase")), default=0)
    if not listings or listings[-1]["start"] < last_write or len(puts) < 2 or puts[0]["end"] >= puts[-1]["start"]:
        return
    old, new, rows = puts[0]["version"], puts[-1]["version"], listings[-1]["versions"]
    end = max(entry["end"] for entry in story)

    def at(moment: int, entry: Entry, **changes: object) -> Entry:
        changed = {**entry, "start": end + 2 * moment, "end": end + 2 * moment + 1, **changes}
        return {name: value for name, value in changed.items() if value is not ...}

    def listing(shown: list[Entry]) -> Entry:
        return at(2, listings[-1], pages=1, versions=[{**row, "latest": place == 0} for place, row in enumerate(shown)])

    [old_row], others = [row for row in rows if row["id"] == old], [row for row in rows if row["id"] != old]
    erasure = at(1, puts[0], op="erase", wanted=old)
    failed = at(0, puts[0], start=-2, end=-1, outcome="unknown", etag="failed", version=...)
    yield "a lost version", [at(2, reads[old], outcome="absent", version=..., marker=...)]
    yield "a version that is not listed", [listing(others)]
    yield "a version that is listed twice", [listing([*rows, rows[-1]])]
    yield "versions out of order", [listing([old_row, *others])]
    yield "two latest versions", [{**listing(rows), "versions": [{**row, "latest": True} for row in rows]}]
    yield "a deleted version that is read", [erasure, at(2, reads[old])]
    yield "a deleted version that is listed", [erasure, listing(rows)]
    yield "another version's bytes", [at(2, reads[new], wanted=old, version=old)]
    yield "another version than was asked for", [at(2, reads[new], wanted=old)]
    yield "an old version that is current", [at(2, reads[old], wanted=...)]
    yield "a key with versions that has none", [at(2, reads[old], outcome="absent", wanted=..., version=..., marker=...)]
    yield "one id for two puts", [at(1, puts[0], etag="other")]
    yield "two ids for one put", [listing([*rows, {**old_row, "id": "forged"}])]
    yield "a failed put above a later one", [failed, listing([{**old_row, "id": "forged", "etag": "failed"}, *rows])]
    yield "markers that nobody made", [listing([*rows, *({"id": f"forged-{n}", "etag": None} for n in range(len(story)))])]


def try_forgeries(entries: list[Entry]) -> set[str]:
    """Returns the kinds of lie that were told. Each must be caught."""
    for story in stories(entries).values():
        if lies := dict(forgeries(story)):
            assert not any(judge(story).broken.values()), "the story is true before it is tampered with"
            for name, forged in lies.items():
                assert judge(story + forged).broken["V"], f"the judge passed {name}: {forged[-1]}"
            return set(lies)
    assert not any(entry["op"] == "list-versions" for entry in entries), "no key's record was fit to be tampered with"
    return set()
