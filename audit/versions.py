"""Versioned buckets under random faults: the requests, the clients that make them, and the scenarios."""

import time
from collections.abc import Callable, Iterator
from functools import partial

import history
import load
from client import BUCKET, Client
from history import now
from rig import Rig
from scenarios import A, in_parallel, random_faults, scenario
from versions_judge import NULL, UNDONE, Entry

KEPT = "/kept/"
# Each key gets a few requests from each client, all at about the same time.
KEY_LIFE_S = 0.25
REQUESTS_A_KEY = 7
ORIGINALS = 100


def set_versioning(client: Client, node: int, status: str) -> Entry:
    start, request = now(), f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>"
    answer = client.call(node, "PUT", BUCKET, {"versioning": ""}, data=request.encode())
    return dict(client.record("set-versioning", node, BUCKET, start, answer, outcome=answer.outcome(), status=status))


def erase(client: Client, node: int, key: str, id_: str) -> Entry:
    start = now()
    answer = client.call(node, "DELETE", key, {"versionId": id_})
    return dict(client.record("erase", node, key, start, answer, outcome=answer.outcome(), wanted=id_))


def list_versions(client: Client, node: int, key: str, page: int = 1000, must: bool = False) -> Entry:
    """All the pages of the versions of a key that no other key begins with, as one request."""
    bucket, name = key.split("/", 1)
    start, pages, query = now(), 0, {"versions": "", "prefix": name, "max-keys": page}
    rows: list[Entry] = []
    while True:
        answer, pages = client.call(node, "GET", bucket, query), pages + 1
        if answer.error or not answer.complete:
            return dict(client.record("list-versions", node, key, start, answer, outcome="failed", must=must))
        listing = answer.xml()
        for item in (item for item in listing if item.tag.endswith(("}Version", "}DeleteMarker"))):
            id_, etag, latest = (item.findtext("{*}" + field) for field in ("VersionId", "ETag", "IsLatest"))
            rows.append({"id": id_, "etag": etag and etag.strip('"'), "latest": latest == "true"})
        if listing.findtext("{*}IsTruncated") != "true":
            return dict(client.record("list-versions", node, key, start, answer, outcome="listed", must=must, versions=rows, pages=pages))
        query |= {"key-marker": listing.findtext("{*}NextKeyMarker"), "version-id-marker": listing.findtext("{*}NextVersionIdMarker")}


def visit(client: Client, node: int, key: str, known: list[str]) -> Entry | None:
    """One request. `known` has the ids that this client has seen, and gains those that it sees now."""
    chance, size = client.random, load.sized(client, 4000)

    def upload_twice() -> Entry | None:
        upload = client.send_parts(key, size, lambda: node)
        return [client.complete(node, upload) for _ in range(2)][-1] if upload else None

    def write_if_unchanged() -> Entry | None:
        read = client.get(node, key, head=True)
        if read["outcome"] == "found" and chance.random() < 0.3:
            return dict(client.delete(node, key, ("is", read["etag"])))
        return dict(client.put(node, key, size, condition=("is", read.get("etag"))))

    def erase_one() -> Entry | None:
        """Outside the folder for that, it spares the current version: one that was there before a put is not."""
        ids = [row["id"] for row in list_versions(client, node, key).get("versions", []) if row["id"] != NULL]
        if UNDONE in key:
            ids += ids[:1] * len(ids)
        elif client.put(node, key, size)["outcome"] != "acknowledged":
            return None
        known.extend(ids := chance.sample(ids, min(1, len(ids))))
        return erase(client, node, key, ids[0]) if ids else client.get(node, key)

    requests: list[tuple[Callable[[], Entry | None], int]] = [
        (lambda: client.put(node, key, size), 22),
        (lambda: client.delete(node, key), 8),
        (upload_twice, 3),
        (write_if_unchanged, 0 if UNDONE in key else 8),
        (erase_one, 20 if UNDONE in key else 8),
        (lambda: client.get(node, key, head=chance.random() < 0.3), 25),
        (lambda: client.get(node, key, wanted=chance.choice(known)), 15 * bool(known)),
        (lambda: list_versions(client, node, key, chance.choice([2, 1000])), 8),
    ]
    entry: Entry | None = chance.choices(*zip(*requests, strict=True))[0]()
    if entry and entry.get("version", NULL) != NULL:
        known.append(entry["version"])
    return entry


def versions_in(folder: str) -> Callable[[Client, int, str], Iterator[Entry | None]]:
    def requests(client: Client, node: int, _name: str) -> Iterator[Entry | None]:
        keys: list[tuple[str, list[str]]] = []
        while True:
            time.sleep(KEY_LIFE_S - now() % KEY_LIFE_S)
            keys.append((f"{BUCKET}{folder}{int(now() / KEY_LIFE_S)}.", []))
            for key, known in [*keys[-1:] * REQUESTS_A_KEY, *client.random.choices(keys, k=2)]:
                yield visit(client, node, key, known)

    return requests


def switching(client: Client, node: int, _name: str) -> Iterator[Entry]:
    while True:
        time.sleep(client.random.uniform(0, 6))
        yield set_versioning(client, node, client.random.choice(["Enabled", "Enabled", "Suspended"]))


def insist(read: Callable[..., Entry]) -> Entry:
    """As elsewhere, a read may first get a 503: a busy machine looks like a fault."""
    entry = read(must=False)
    if entry["outcome"] == "failed":
        time.sleep(0.5)
        return read(must=True)
    return entry


def run(rig: Rig, client: Client, seconds: int, *kinds: object) -> None:
    """Afterwards every version of the keys that were fought over must be listed and served.

    So must objects from before versioning, which the judges no longer follow once they are covered.
    """

    def write(request: Callable[[], Entry]) -> Entry:
        return dict(rig.wait_for("a write is taken", lambda: (entry := request())["outcome"] == "acknowledged" and entry))

    def read_all_versions(reader: Client, key: str) -> None:
        node = reader.random.choice(rig.nodes)
        for row in insist(partial(list_versions, reader, node, key)).get("versions", []):
            insist(partial(reader.get, node, key, wanted=row["id"]))

    originals = [write(partial(client.put, A, f"{BUCKET}/originals/{n}.", 4000)) for n in range(ORIGINALS)]
    enabled_at = write(partial(set_versioning, client, A, "Enabled"))["end"]
    for n, original in enumerate(originals):
        write(partial(client.put, A, original["key"], 4000) if n % 2 else partial(client.delete, A, original["key"]))
    random_faults(rig, client, seconds, kinds)
    for original in originals:
        read = insist(partial(client.get, A, original["key"], wanted=NULL))
        rig.expect("V", read.get("etag") == original["etag"], "an object from before versioning stays as the null version")
    writes = [entry for entry in history.load(rig.folder) if entry["op"] in ("put", "delete") and entry["start"] > enabled_at]
    in_parallel(rig, read_all_versions, sorted({entry["key"] for entry in writes if KEPT in entry["key"] or UNDONE in entry["key"]}))
    ids = {entry.get("version", NULL) for entry in writes if entry["outcome"] == "acknowledged"}
    rig.expect("V", switching in kinds or NULL not in ids, "every write in an enabled bucket is given an id")


@scenario(nodes=5, disks=2, short=True)  # type: ignore[untyped-decorator]
def random_with_versions(rig: Rig, client: Client, seconds: int) -> None:
    run(rig, client, seconds, versions_in(KEPT), versions_in(UNDONE), versions_in(UNDONE), load.once, load.tagged)


@scenario(nodes=4, disks=2)  # type: ignore[untyped-decorator]
def random_with_versions_suspended_and_enabled(rig: Rig, client: Client, seconds: int) -> None:
    run(rig, client, seconds, versions_in(KEPT), versions_in(KEPT), switching, load.once, load.tagged)
