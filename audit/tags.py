"""Whether the history of a tagged key has an order that one object with one set of tags would give.

Such keys get few requests, so every order is tried. Writing tags needs an object, and a put replaces them.
"""

import functools
import math
from collections import defaultdict

ABSENT = None
IMPOSSIBLE = "impossible"


def stories(requests):
    """For each key that had to do with tags, the requests that did, or may have done, something."""
    keys = {entry["key"] for entry in requests if "tag" in entry}
    found = defaultdict(list)
    for entry in requests:
        if entry["key"] in keys and entry["outcome"] not in ("failed", "refused", "listed"):
            found[entry["key"]].append(entry)
    return found


def after(state, entry):
    """A state is the object's ETag and its tag, or ABSENT."""
    if entry["outcome"] == "absent":
        return state if state is ABSENT else IMPOSSIBLE
    if entry["op"] == "put":
        return entry["etag"], entry.get("tag")
    if entry["op"] == "delete":
        return ABSENT
    if state is ABSENT:
        return IMPOSSIBLE
    etag, tag = state
    if entry["op"] == "set-tags":
        return etag, entry["tag"]
    agrees = entry["tag"] == tag if entry["op"] == "get-tags" else entry["etag"] == etag
    return state if agrees else IMPOSSIBLE


def linearizable(story):
    ends = [math.inf if entry["outcome"] == "unknown" else entry["end"] for entry in story]

    @functools.cache
    def goes_on(state, left):
        horizon = min((ends[index] for index in left), default=math.inf)
        if horizon == math.inf:
            return True
        due = sorted((index for index in left if story[index]["start"] <= horizon), key=ends.__getitem__)
        steps = ((after(state, story[index]), index) for index in due)
        return any(goes_on(then, left - {index}) for then, index in steps if then is not IMPOSSIBLE)

    return goes_on(ABSENT, frozenset(range(len(story))))
