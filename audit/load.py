"""The clients that run while faults happen: one process for each node, so that a stuck node stalls only its own."""

import contextlib
import itertools
import multiprocessing
import threading
import time

from client import BUCKET, PART_BYTES, Client
from history import Recorder, now

HOT_NAMES = ["a", "b", "folder/x", "folder/y"]
# Hot keys are replaced this often. A delete that got no answer can excuse one 404 for ever after, so
# keys that had collected many would prove little.
HOT_LIFE_S = 5
TAGGED_LIFE_S = 0.25
BIG_KEYS = 8
LEAST_BYTES = 64
COUNTER = f"{BUCKET}/counter"


def sized(client, most):
    return int(LEAST_BYTES * (most / LEAST_BYTES) ** client.random.random())


def hot(client, node, _name):
    """A few keys that every client fights over."""
    chance = client.random
    while True:
        folder = f"{BUCKET}/hot/{int(now() / HOT_LIFE_S)}/"
        key = folder + chance.choices(HOT_NAMES, [8, 2, 1, 1])[0]
        first = chance.randrange(LEAST_BYTES)
        yield chance.choices(*zip(
            (lambda: client.get(node, key), 40),
            (lambda: client.get(node, key, span=(first, first + sized(client, 100_000))), 8),
            (lambda: client.get(node, key, head=True), 12),
            (lambda: client.put(node, key, sized(client, 100_000)), 22),
            (lambda: client.put(node, key, sized(client, 100_000), spoil=chance.choice(["short", "digest"])), 1),
            (lambda: client.upload(key, sized(client, 100_000), lambda: node, chance.choice([None, 0.01])), 3),
            (lambda: client.delete(node, key), 7),
            (lambda: client.list(node, folder, chance.random() < 0.5, chance.choice([1, 1000, 1000])), 5),
        ))[0]()


def once(client, node, name):
    """Keys that are put once, and some then overwritten or deleted once, so that nothing hides a loss."""
    chance, puts, untouched = client.random, [], []
    while True:
        key = f"{BUCKET}/once/{name}/{len(puts) // 20}/{len(puts)}"
        put = client.put(node, key, sized(client, 60_000))
        if put["outcome"] != "refused":
            puts.append(put)
        yield put
        anywhere = chance.randrange(len(client.hosts))
        if put["outcome"] == "acknowledged":
            untouched.append(key)
            if chance.random() < 0.1:
                yield client.copy(node, f"{key}-copy", put)
                untouched.pop()
        if untouched and chance.random() < 0.5:
            old = untouched.pop(chance.randrange(len(untouched)))
            yield client.delete(node, old) if chance.random() < 0.7 else client.put(node, old, sized(client, 60_000))
        for old in chance.choices(puts, k=2) if puts else []:
            yield client.get(node, old["key"])
        if puts and chance.random() < 0.1:
            yield client.list(anywhere, chance.choice(puts)["key"].rsplit("/", 1)[0] + "/", page=7)
        time.sleep(0.05)


def big(client, node, _name):
    """Objects of many windows, which also keep garbage collection at work."""
    chance = client.random

    def any_node():
        return chance.choice([node, chance.randrange(len(client.hosts))])

    while True:
        key = f"{BUCKET}/big/{chance.randrange(BIG_KEYS)}"
        size, first = chance.randrange(1 << 20, 7 << 20), chance.randrange(1 << 20)
        yield chance.choices(*zip(
            (lambda: client.put(node, key, size), 35),
            (lambda: client.put(node, key, size, spoil=chance.choice(["short", "digest"])), 4),
            (lambda: client.upload(key, PART_BYTES + size, any_node, chance.choice([None, None, 0.02])), 12),
            (lambda: client.get(node, key), 20),
            (lambda: client.get(node, key, dawdle_s=0.4), 2),
            (lambda: client.get(node, key, span=(first, first + sized(client, 4 << 20))), 15),
            (lambda: client.delete(node, key), 4),
            (lambda: client.list(node, f"{BUCKET}/big/"), 3),
        ))[0]()
        time.sleep(0.05)


def tagged(client, node, _name):
    """Tags race puts and deletes. Each key gets a few requests from each client, and is read again later."""
    chance, keys = client.random, []
    while True:
        time.sleep(TAGGED_LIFE_S - now() % TAGGED_LIFE_S)
        keys.append(key := f"{BUCKET}/tagged/{int(now() / TAGGED_LIFE_S)}")
        for _ in range(4):
            yield chance.choices(*zip(
                (lambda: client.put(node, key, sized(client, 20_000), tagged=True), 25),
                (lambda: client.delete(node, key), 8),
                (lambda: client.set_tags(node, key), 25),
                (lambda: client.set_tags(node, key, clear=True), 4),
                (lambda: client.get_tags(node, key), 30),
                (lambda: client.get(node, key), 8),
            ))[0]()
        yield client.get_tags(node, chance.choice(keys))


def conditional(client, node, _name):
    """Every kind of conditional write races plain ones, each client naming the value that it saw last."""
    chance, keys = client.random, []
    while True:
        time.sleep(TAGGED_LIFE_S - now() % TAGGED_LIFE_S)
        keys.append(key := f"{BUCKET}/conditional/{int(now() / TAGGED_LIFE_S)}")
        yield (source := client.put(node, f"{key}-source-{chance.getrandbits(32):x}", sized(client, 20_000)))
        sources, seen = [source] * (source["outcome"] == "acknowledged"), None
        for _ in range(6):
            condition, size = ("is", seen), sized(client, 20_000)
            entry = chance.choices(*zip(
                (lambda: client.get(node, key), 25),
                (lambda: client.put(node, key, size, condition=condition), 30),
                (lambda: client.put(node, key, (1 << 20) + size, condition=condition), 1),
                (lambda: client.upload(key, size, lambda: node, chance.choice([None, 0.01]), condition), 6),
                (lambda: client.copy(node, key, sources.pop(), condition), 6 * len(sources)),
                (lambda: client.delete(node, key, condition if seen else ("is-not", None)), 10),
                (lambda: client.put(node, key, size), 8),
                (lambda: client.delete(node, key), 4),
            ))[0]()
            if entry and entry["outcome"] in ("found", "absent", "acknowledged"):
                seen = entry.get("etag")
            yield entry
        yield client.get(node, chance.choice(keys))


def counter(client, node, _name):
    """Adds one to the size of an object, if nobody else has meanwhile."""
    while True:
        yield (read := client.get(node, COUNTER))
        if read["outcome"] == "found":
            yield client.put(node, COUNTER, read["size"] + 1, condition=("is", read["etag"]))


def fresh(client, node, name):
    """Reads what was put a moment ago, through any node. The size stays, so only the bytes tell the values apart."""
    chance = client.random
    for number in itertools.count():
        key, size = f"{BUCKET}/fresh/{name}/{number % 12}", 1000 + 1000 * 2 ** (number % 12)
        yield chance.choices(*zip(
            (lambda: client.put(node, key, size), 70),
            (lambda: client.put(node, key, size, spoil=chance.choice(["short", "digest"])), 20),
            (lambda: client.delete(node, key), 10),
        ))[0]()
        first = chance.randrange(size)
        for span in chance.sample([None, (first, first + sized(client, size))], 2):
            yield client.get(chance.choice([node, chance.randrange(len(client.hosts))]), key, span=span)
        time.sleep(0.01)


USUAL = (hot, hot, once, once, big)


def run_clients(cluster, folder, node, name, seed, kinds, stop):
    def run(kind, name):
        for entry in kind(Client(cluster, recorder, f"{seed}/{name}"), node, name):
            if stop.is_set():
                return
            lost_a_race = entry and entry.get("condition") and entry["outcome"] == "refused" and entry["answered"]
            troubled = entry is None or entry["outcome"] in ("failed", "unknown", "refused")
            time.sleep(0.1 if troubled and not lost_a_race else 0.002)

    def failed(arguments):
        recorder.event("expect", promise="S", holds=False, that=f"a client understands its answer: {arguments.exc_value!r}")

    recorder = Recorder(folder, f"clients-{name}")
    threading.excepthook = failed
    threads = [threading.Thread(target=run, args=(kind, f"{name}-{n}")) for n, kind in enumerate(kinds)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


@contextlib.contextmanager
def running(rig, kinds=USUAL):
    stop, name = multiprocessing.Event(), f"{rig.random.getrandbits(24):06x}"
    processes = [
        multiprocessing.Process(target=run_clients, args=(rig.cluster, rig.folder, node, f"{name}-{node}", name, kinds, stop))
        for node in rig.nodes
    ]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        stop.set()
        for process in processes:
            process.join()
