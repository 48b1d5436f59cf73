"""What is done to each cluster. Every scenario gets a fresh one, with the bucket made."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from threading import local
from typing import Callable

import history
import load
from client import BUCKET, PART_BYTES, Client
from episodes import EPISODES, one_is_declared_lost_while_it_sleeps
from history import body, now
from judge import served
from rig import REGISTRY

A, B, C = 0, 1, 2
SCENARIOS = {}
# Only so does a cluster take writes while a member and the registry are both out of reach, which no report then tells of.
PHYSICAL_MACHINES = {"memory_snapshots": "false"}
# `dev` says false. With true, a read hears all three disks or has two confirmed, and one answers nothing.
VIRTUAL_MACHINES = {"memory_snapshots": "true"}


@dataclass
class Scenario:
    play: Callable
    nodes: int = 3
    disks: int = 1
    rebuild_after_s: int = 6
    profile: str = "native"
    cache: str = "4MiB"
    settings: dict = field(default_factory=dict)  # More of the `[cluster]` table.
    production: bool = False  # Nothing is formatted unasked.
    fault_layer: bool = True  # Without it a kill is not a power cut, and the disks are driven as in service.
    real_flushes: bool = False  # The disks lie in /var/tmp, wherever the others do.
    beyond_the_limits: bool = False  # Wrong answers are expected, and the audit must find them.
    short: bool = False  # It is part of `--short`.


def scenario(**options):
    def register(play):
        SCENARIOS[play.__name__] = Scenario(play, **options)
        return play

    return register


def in_parallel(rig, work, items, width=8):
    mine = local()

    def call(item):
        if not hasattr(mine, "client"):
            mine.client = Client(rig.cluster, rig.recorder, rig.random.random())
        return work(mine.client, item)

    with ThreadPoolExecutor(width) as threads:
        return list(threads.map(call, items))


def insist(rig, write):
    """Each attempt is a request of its own in the record."""
    return rig.wait_for("a write is acknowledged", lambda: (entry := write())["outcome"] == "acknowledged" and entry)


def written_keys(rig):
    return sorted({entry["key"] for entry in history.load(rig.folder) if entry["op"] == "put"})


def read_all(rig, keys, nodes, must=False, stale=False):
    """A read that must succeed may first be refused with a 503: a busy machine looks like a fault."""

    def read(client, item):
        if not must or not served(client.get(*item, stale=stale)):
            time.sleep(must * 0.5)
            return client.get(*item, must=must, stale=stale)
        return None

    in_parallel(rig, read, [(node, key) for node in nodes for key in keys])


def conclude(rig, client):
    """With the faults lifted the cluster must become whole, and serve every key through every node."""
    rig.wait_whole()
    read_all(rig, written_keys(rig), rig.nodes, must=True)
    for node in rig.nodes:
        client.list(node, f"{BUCKET}/", must=True)


def probe(rig, client, keys, nodes, seconds):
    """Errors are allowed. Whatever else comes back is judged."""
    deadline = now() + seconds
    while now() < deadline:
        in_parallel(rig, lambda c, key: c.get(c.random.choice(nodes), key), rig.random.sample(keys, min(len(keys), 16)))
        in_parallel(rig, lambda c, node: c.list(node, f"{BUCKET}/witness/"), nodes)
        time.sleep(0.1)


def witnesses(kind, count=24):
    return [f"{BUCKET}/witness/{kind}-{n}" for n in range(count)]


KEPT, REPLACED, DELETED, ADDED = map(witnesses, ["kept", "replaced", "deleted", "added"])
WITNESSES = KEPT + REPLACED + DELETED + ADDED


def keys_on(rig, nodes, candidates):
    """Those whose three disks are on these nodes."""
    places = in_parallel(rig, lambda _, key: rig.locate(key), candidates)
    return [key for key, (_, members) in zip(candidates, places) if members == set(nodes)]


def put_all(rig, node, keys, size=20_000):
    in_parallel(rig, lambda client, key: insist(rig, lambda: client.put(node, key, size)), keys)


def delete_all(rig, node, keys):
    in_parallel(rig, lambda client, key: insist(rig, lambda: client.delete(node, key)), keys)


def first_writes(rig):
    put_all(rig, A, KEPT + REPLACED + DELETED)
    rig.wait_whole()


def later_writes(rig, node=A):
    put_all(rig, node, REPLACED + ADDED)
    delete_all(rig, node, DELETED)


def cut_the_power(rig, *nodes):
    rig.kill(*nodes)
    rig.start(*nodes)


def make_grouped_bucket(rig, client, depth):
    rig.wait_for("a bucket is removed", lambda: client.remove_bucket(A, BUCKET)["error"] in (None, "NoSuchBucket"))
    rig.wait_for("a bucket is made", lambda: client.call(A, "PUT", BUCKET, headers={"x-cairn-grouping-depth": depth}).status in (200, 409))


def destroy(rig, *nodes):
    rig.kill(*nodes)
    for node in nodes:
        rig.wipe(rig.disks(node))


def roll_back_once_reported(rig, *nodes):
    """To their snapshots, when the registry has had time to hear how far they had come. They are left down."""
    time.sleep(4)
    rig.kill(*nodes)
    for node in nodes:
        rig.roll_back(node)


def random_faults(rig, client, seconds, kinds=(*load.USUAL, load.tagged, load.conditional)):
    deck, deadline = [], now() + seconds
    with load.running(rig, kinds):
        put_all(rig, A, [f"{BUCKET}/ballast/{n}" for n in range(400)], size=300_000)
        while now() < deadline:
            deck = deck or rig.random.sample(EPISODES, len(EPISODES))
            episode = deck.pop()
            rig.recorder.event("episode", name=episode.__name__)
            episode(rig)
            rig.wait_whole()
            time.sleep(1)
    conclude(rig, client)


@scenario(nodes=3, disks=2, settings=VIRTUAL_MACHINES)
def random_on_three(rig, client, seconds):
    random_faults(rig, client, seconds)


@scenario(nodes=5, disks=2, short=True)
def random_on_five(rig, client, seconds):
    random_faults(rig, client, seconds)


@scenario(nodes=4, disks=2, profile="hdd")
def random_on_hard_disks_in_a_grouped_bucket(rig, client, seconds):
    """The stores put their requests in order, and listings of hot and of write-once folders ask only the disks of their lanes."""
    make_grouped_bucket(rig, client, 2)
    random_faults(rig, client, seconds)


@scenario(nodes=4, disks=2, cache="128MiB", settings=VIRTUAL_MACHINES)
def random_with_objects_cached_as_they_are_put(rig, client, seconds):
    """The cache is large enough to take objects of several windows."""
    random_faults(rig, client, seconds, kinds=(load.hot, load.fresh, load.fresh, load.big, load.tagged))


@scenario(rebuild_after_s=600)
def keys_that_every_node_has_cached_change_behind_its_back(rig, client, _seconds):
    """A coordinator keeps a copy only after 256 hits, which keys under the random load never live to see."""
    keys = REPLACED[:2] + DELETED[:2]
    for away in rig.nodes:
        put_all(rig, A, keys)
        read_all(rig, keys * 300, rig.nodes)
        rig.isolate(away)
        later_writes(rig, rig.others(away)[0])
        with rig.alone(away, reaches_registry=False):
            read_all(rig, keys, [away])
        rig.heal()
        read_all(rig, keys * 20, rig.nodes)
        rig.wait_whole()
    conclude(rig, client)


@scenario(rebuild_after_s=600)
def a_crowd_is_turned_away(rig, client, _seconds):
    """A client cannot tell a SlowDown at the door, which must do nothing, from one further in. So they are counted."""

    def put(c, key):
        return c.put(A, key, 20_000)

    keys = witnesses("crowded", 6000)
    with load.running(rig, kinds=(load.hot, load.once)), contextlib.ExitStack() as slow:
        for node in rig.nodes:
            slow.enter_context(rig.misbehaving(rig.disks(node)[0], {"slowdown": 100}))
        puts = in_parallel(rig, put, keys, width=600)
    turned_away = rig.counts(A)["s3_shed_requests"]
    slowed = sum(entry["node"] == A and entry["error"] == "SlowDown" for entry in history.load(rig.folder) if entry["op"] != "event")
    conclude(rig, client)
    landed = sum(client.get(B, put["key"])["outcome"] != "absent" for put in puts if put["error"] == "SlowDown")
    rig.expect("S", turned_away, "an overloaded node turns requests away")
    rig.expect("S", any(put["outcome"] == "acknowledged" for put in puts[-1000:]), "an overloaded node goes on serving")
    rig.expect("P3", landed <= max(0, slowed - turned_away), "a put that was turned away has no effect")


@scenario(nodes=4, disks=2)
def sleeping_nodes_are_declared_lost(rig, client, _seconds):
    """The random runs seldom draw this."""
    with load.running(rig):
        for _ in range(3):
            one_is_declared_lost_while_it_sleeps(rig, ["declare-lost"])
            rig.wait_whole()
    conclude(rig, client)


@scenario()
def the_power_fails_and_takes_the_only_fast_disk(rig, client, _seconds):
    """What was acknowledged must have been flushed by one of the slow ones."""
    slow = {"slowdown": 1000}
    with load.running(rig, kinds=(load.hot, *[load.once] * 4)):
        for fast in rig.nodes * 2:
            first, second = (rig.disks(node)[0] for node in rig.others(fast))
            with rig.misbehaving(first, slow), rig.misbehaving(second, slow):
                time.sleep(rig.random.uniform(2, 3))
                rig.kill(*rig.nodes)
            rig.wipe(rig.disks(fast))
            rig.start(*rig.nodes)
            rig.wait_whole()
    conclude(rig, client)


@scenario()
def a_node_is_left_alone(rig, client, _seconds):
    """Also after its peers have been given up, and with every value in its cache."""

    def ask(c, key):
        c.random.choice([c.get, c.delete, lambda *place: c.put(*place, c.random.choice([100, 2 << 20]))])(A, key)

    first_writes(rig)
    for strike, lift in [(rig.kill, rig.start), (rig.pause, rig.resume), (lambda *_: rig.cut([A], [B, C]), lambda *_: rig.heal())]:
        read_all(rig, WITNESSES, [A])
        strike(B, C)
        with rig.alone(A):
            in_parallel(rig, ask, WITNESSES, width=32)
        lift(B, C)
        rig.wait_whole()
    conclude(rig, client)


@scenario()
def two_are_wiped_and_the_third_is_synced(rig, client, _seconds):
    """Three times over, so that each disk is once the only copy."""
    first_writes(rig)
    insist(rig, lambda: client.upload(f"{BUCKET}/witness/parts", PART_BYTES + 100, lambda: A) or {"outcome": None})
    for survivor in rig.nodes:
        later_writes(rig, survivor)
        rig.wait_whole()
        destroy(rig, *rig.others(survivor))
        if survivor == B:
            rig.kill(B, cleanly=True)
        rig.start(*rig.down)
        conclude(rig, client)


@scenario()
def two_are_wiped_under_load(rig, client, _seconds):
    """The survivor is slow, so it has received much that it has not flushed. It may be marked, so errors are allowed."""
    with load.running(rig), rig.misbehaving(rig.disks(C)[0], {"slowdown": rig.random.choice([1, 30, 300])}):
        time.sleep(4)
        destroy(rig, A, B)
        with rig.alone(C):
            time.sleep(2)
        rig.start(A, B)
        time.sleep(10)
    read_all(rig, written_keys(rig), rig.nodes)


def accept_survivors(rig, keys_that_survived):
    rig.wait_for("the survivors are accepted", lambda: rig.order("accept-survivors"))
    rig.wait_whole()
    read_all(rig, keys_that_survived, rig.nodes, must=True)


def doubt_is_an_error(rig, client):
    """C alone is left, and lacks the later writes."""
    probe(rig, client, WITNESSES, rig.nodes, rig.rebuild_after_s + 6)
    fresh = witnesses("fresh")
    put_all(rig, B, fresh + REPLACED[:8])
    delete_all(rig, A, KEPT[:8])
    read_all(rig, fresh + REPLACED[:8], rig.nodes, must=True)
    probe(rig, client, WITNESSES, rig.nodes, 8)  # Long enough for the tombstones to be dropped.
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes)
    put_all(rig, C, fresh)
    read_all(rig, WITNESSES, rig.nodes)
    for key in KEPT[8:]:
        rig.wait_for("a possibly stale read is answered", lambda: client.get(A, key, stale=True)["outcome"] != "failed")
        rig.expect("P1", client.get(A, key, stale=True)["outcome"] == "found", "what the survivor has can be read as possibly stale")
    accept_survivors(rig, KEPT + REPLACED[:8] + fresh)


@scenario()
def two_are_wiped_and_the_third_was_cut_off(rig, client, _seconds):
    first_writes(rig)
    rig.isolate(C)
    later_writes(rig)
    destroy(rig, A, B)
    rig.heal()
    rig.start(A, B)
    doubt_is_an_error(rig, client)


def roll_two_back_while_the_third_is_stopped(rig):
    first_writes(rig)
    rig.snapshot(A)
    rig.snapshot(B)
    rig.kill(C, cleanly=True)
    later_writes(rig)
    roll_back_once_reported(rig, A, B)
    rig.start(A, B, C)


@scenario(nodes=5, rebuild_after_s=20)
def two_are_rolled_back_and_the_third_had_stopped(rig, client, _seconds):
    roll_two_back_while_the_third_is_stopped(rig)
    doubt_is_an_error(rig, client)


@scenario()
def two_are_rolled_back_with_no_node_to_spare(rig, client, _seconds):
    """The old disks themselves take the new writes."""
    ids = rig.disk_ids(C)
    roll_two_back_while_the_third_is_stopped(rig)
    doubt_is_an_error(rig, client)
    rig.expect_same_disks(ids, C, "old disks stay in service, and are not erased")


@scenario()
def two_are_wiped_after_writes_that_the_registry_never_heard_of(rig, client, _seconds):
    """C cannot be recorded as behind, so it will be promoted: nothing that it lacks may be acknowledged."""
    first_writes(rig)
    rig.block([link for a in (A, B) for b in (C, REGISTRY) for link in ((a, b), (b, a))])
    in_parallel(rig, lambda c, key: c.put(A, key, 20_000), REPLACED[:4] + ADDED[:4])
    in_parallel(rig, lambda c, key: c.delete(B, key), DELETED[:8])
    destroy(rig, A, B)
    rig.heal()
    rig.start(A, B)
    conclude(rig, client)


@scenario()
def all_three_are_rolled_back_or_wiped(rig, client, _seconds):
    """Everything is lost. That must be said, and not passed off as the past, or as an empty bucket."""
    first_writes(rig)
    rig.snapshot(A)
    rig.snapshot(B)
    later_writes(rig)
    time.sleep(4)
    rig.kill(A, B, C)
    rig.roll_back(A)
    rig.roll_back(B)
    rig.wipe(rig.disks(C))
    rig.start(A, B, C)
    probe(rig, client, WITNESSES, rig.nodes, rig.rebuild_after_s + 12)


@scenario()
def the_names_of_the_latest_writes_rot(rig, client, _seconds):
    """A's record of what C missed is made unreadable, and B is away for longer than the cluster waits."""
    first_writes(rig)
    rig.isolate(C)
    later_writes(rig)
    time.sleep(4)
    rig.kill(A)
    rig.expect("S", rig.rot(A, [b"witness/added", b"witness/deleted-1"]), "the rot finds its aim")
    rig.isolate(B)
    rig.start(A)
    probe(rig, client, WITNESSES, [A, C], rig.rebuild_after_s + 12)
    rig.heal()
    conclude(rig, client)


@scenario()
def objects_rot_on_two_disks_and_on_three(rig, client, _seconds):
    put_all(rig, A, REPLACED, size=100)
    # The values share no bytes, so that rot which is aimed at one hits no other.
    sizes = [20_000, 300_000, 1_900_000]
    puts = [client.put(A, key, sizes[n % 3], offset=n * max(sizes)) for n, key in enumerate(REPLACED)]
    rig.expect("S", all(put["outcome"] == "acknowledged" for put in puts), "a healthy cluster takes puts")
    rig.wait_whole()
    rig.kill(*rig.nodes, cleanly=True)  # Empties the caches.

    def marks(some):
        return [bytes(body(put["offset"] + put["size"] - 1000, 12)) for put in some]

    for node in rig.nodes:
        spared = [put for n, put in enumerate(puts[:12]) if n % 4 % 3 != node]
        rig.expect("S", rig.rot(node, marks(spared + puts[12:])), "the rot finds its aim")
    rig.start(*rig.nodes)
    rig.wait_for("the nodes serve", lambda: all(client.get(node, KEPT[0])["outcome"] == "absent" for node in rig.nodes))
    read_all(rig, REPLACED[:12], rig.nodes, must=True)
    read_all(rig, REPLACED[12:], rig.nodes)
    for key in REPLACED[12:]:
        client.copy(A, f"{key}-copy", puts[REPLACED.index(key)])
        client.get(B, f"{key}-copy")
    put_all(rig, B, REPLACED[:12])  # The wipe may take the only good copy of these.
    rig.kill(A)
    rig.wipe(rig.disks(A))
    rig.start(A)
    probe(rig, client, REPLACED, rig.nodes, 8)
    put_all(rig, B, REPLACED[12:])
    conclude(rig, client)


@scenario(rebuild_after_s=600)
def puts_reach_only_one_disk(rig, client, _seconds):
    """Some are then read, and must not be unread. The others rot, and must not cost the value before them."""
    first_writes(rig)
    rig.block_bodies([(A, B), (A, C)])
    strays = []
    for n, key in enumerate(REPLACED[:8]):
        rig.wait_for("A reaches its peers", lambda: client.get(A, KEPT[0])["outcome"] == "found")
        strays.append(client.put(A, key, 20_000, offset=n * 20_000))
        if n % 2:
            for away, reader in ((C, B), (A, C)):
                rig.cut([away], rig.others(away))
                rig.wait_for("two nodes serve", lambda: client.get(reader, key)["outcome"] == "found")
            rig.heal()
    rig.kill(A)
    rig.rot(A, [bytes(body(put["offset"] + 1000, 12)) for put in strays[::2]])
    rig.start(A)
    probe(rig, client, REPLACED[:8], rig.nodes, 8)
    rig.block_bodies([])
    conclude(rig, client)


@scenario(rebuild_after_s=600, short=True)
def completions_race_aborts(rig, client, _seconds):
    """At most one of the two succeeds. A completion that is refused must have left nothing, whichever two disks are asked."""

    def race(c, key):
        c.upload(key, 20_000, lambda: c.random.choice(rig.nodes), c.random.choice([0.002, 0.01, 0.05]))

    keys = witnesses("raced", 900)
    for slow in rig.nodes:
        with rig.misbehaving(rig.disks(slow)[0], {"slowdown": 10 ** (slow + 1)}):
            in_parallel(rig, race, keys[slow::3])
    for away in rig.nodes:
        rig.kill(away, cleanly=True)
        read_all(rig, keys, rig.others(away)[:1])
        rig.start(away)
        rig.wait_whole()
    conclude(rig, client)


@scenario()
def everything_rots(rig, client, _seconds):
    """Far more than the copies can make up for, so only wrong answers count."""
    first_writes(rig)
    with load.running(rig):
        for _ in range(3):
            time.sleep(4)
            for node in rig.nodes:
                rig.flip_bits(node, 1500)
                rig.misplace_sectors(node, 50)
    read_all(rig, written_keys(rig), [A])


@scenario()
def the_disks_fill_up(rig, client, _seconds):
    def fill(name):
        def until_full(c, lane):
            keys = []
            while len(keys) < 200 and c.put(lane % 3, key := f"{BUCKET}/{name}/{lane}-{len(keys)}", 700_000)["error"] != "InsufficientStorage":
                keys.append(key)
            return keys

        return sum(in_parallel(rig, until_full, range(8)), [])

    keys = fill("first")
    rig.expect("S", 200 < len(keys) < 1600, "full disks say so, and not before they are")
    with load.running(rig, kinds=(load.hot, load.once)):
        for round_ in range(3):
            rig.random.shuffle(keys)
            delete_all(rig, A, keys[:40])
            keys = keys[40:] + fill(f"again-{round_}")
            victims = rig.random.sample(rig.nodes, round_ + 1)
            rig.kill(*victims)
            rig.start(*victims)
    delete_all(rig, A, keys[:80])
    conclude(rig, client)


@scenario()
def buckets_are_removed_under_puts_and_behind_a_nodes_back(rig, client, _seconds):
    def create(node, bucket):
        rig.wait_for("a bucket is made", lambda: client.call(node, "PUT", bucket).status in (200, 409))

    def race(c, step):
        time.sleep(c.random.random() * 0.02)
        return c.put(B, f"{bucket}/key", 5000) if step else c.remove_bucket(C, bucket)

    for n in range(40):
        create(A, bucket := f"raced-{n}")
        in_parallel(rig, race, [0, 1])
        client.get(A, f"{bucket}/key")
    create(A, "reborn")
    put_all(rig, C, ["reborn/old"])
    rig.cut([C], [REGISTRY])
    insist(rig, lambda: client.delete(A, "reborn/old"))
    rig.wait_for("a bucket is removed", lambda: client.remove_bucket(A, "reborn")["error"] in (None, "NoSuchBucket"))
    for bucket in ("reborn", "newborn"):
        create(A, bucket)
        put_all(rig, A, [f"{bucket}/new"])
        client.get(C, f"{bucket}/new")
        client.list(C, f"{bucket}/")
        client.put(C, f"{bucket}/from-the-stale-node", 5000)
    rig.heal()
    conclude(rig, client)


@scenario(rebuild_after_s=600)
def service_goes_on(rig, client, _seconds):
    """With the registry down, with any one node down, and when all lose power and one never returns."""
    first_writes(rig)
    rig.pause(REGISTRY)
    for node in rig.nodes:
        later_writes(rig, node)
        read_all(rig, WITNESSES, rig.nodes, must=True)
    rig.resume(REGISTRY)
    for node in rig.nodes:
        rig.wait_whole()
        rig.isolate(node)
        later_writes(rig, rig.others(node)[0])
        read_all(rig, WITNESSES, rig.others(node), must=True)
        rig.heal()
    rig.wait_whole()
    rig.kill(A, B, C)
    rig.start(B, C)
    later_writes(rig, B)
    read_all(rig, WITNESSES, [B, C], must=True)
    rig.start(A)
    conclude(rig, client)


@scenario()
def the_registry_is_restored_from_a_backup(rig, client, _seconds):
    """The backup does not know that C is behind. B, which knows what C missed, is then cut off."""

    def rebuild():
        probe(rig, client, WITNESSES, rig.nodes, rig.rebuild_after_s + 6)
        rig.heal()
        rig.wait_for("the registry is rebuilt", lambda: rig.order("rebuild-registry"))
        rig.isolate(B)
        probe(rig, client, WITNESSES, [A, C], rig.rebuild_after_s + 6)
        rig.heal()

    first_writes(rig)
    rig.back_up_registry()
    rig.isolate(C)
    later_writes(rig)
    time.sleep(4)  # Until the nodes have saved their copies of the map.
    rig.kill(*rig.nodes)
    rig.restore_registry()
    rig.isolate(B)
    rig.start_all(meanwhile=rebuild)
    conclude(rig, client)


def roll_back_unnoticed(rig, client):
    """A loses writes that nobody heard it report, C had missed them, and B is cut off."""
    first_writes(rig)
    rig.isolate(C)
    put_all(rig, A, witnesses("that-put-c-behind", 600), size=100)
    rig.cut([C], [A, B])
    time.sleep(3)
    rig.cut([A, B], [C, REGISTRY])  # A paused registry would still find their reports in its sockets.
    rig.pause(REGISTRY)
    rig.snapshot(A)
    later_writes(rig)
    rig.kill(A)
    rig.block_last_words(A)
    rig.roll_back(A)
    rig.isolate(B)
    rig.resume(REGISTRY)
    rig.start(A)
    probe(rig, client, WITNESSES, [A, C], 30)


@scenario(rebuild_after_s=600, settings=PHYSICAL_MACHINES)
def a_roll_back_goes_unnoticed_and_the_other_holder_returns(rig, client, _seconds):
    roll_back_unnoticed(rig, client)
    rig.heal()
    conclude(rig, client)


@scenario(settings=PHYSICAL_MACHINES, short=True)
def a_roll_back_goes_unnoticed_and_the_other_holder_is_given_up(rig, client, _seconds):
    """B still has the writes, so A and C must not answer without it, however long it is away."""
    roll_back_unnoticed(rig, client)
    rig.heal()
    conclude(rig, client)


@scenario(rebuild_after_s=600, short=True)
def two_machines_and_the_registry_go_back_while_the_third_is_away(rig, client, _seconds):
    """Just short of the first limit. To B and C it looks like a power cut, and only A has the later writes."""

    def without_a():
        probe(rig, client, WITNESSES, [B, C], 8)
        rig.heal()
        rig.wait_for("the registry is rebuilt", lambda: rig.order("rebuild-registry"))

    def is_whole_once_accepted():
        """Only if the map that A last saved shows B and C to be old is a doubt right. A has every write, so none is excused."""
        status, troubles = rig.admin(A, "/health/whole")
        found_old = [node for node in rig.nodes if "lacks writes that it had flushed" in (rig.home(node) / "log").read_text()]
        if "accepts the survivors" in str(troubles) and found_old == [B, C]:
            rig.order("accept-survivors")
        return status == 200

    first_writes(rig)
    rig.kill(*rig.nodes, cleanly=True)
    rig.back_up_registry()
    for node in (B, C):
        rig.snapshot(node)
    rig.start(*rig.nodes)
    later_writes(rig)
    rig.kill(*rig.nodes)
    rig.restore_registry()
    for node in (B, C):
        rig.roll_back(node)
    rig.isolate(A)
    rig.start_all(meanwhile=without_a)
    rig.wait_for("the cluster is whole, or would be but for a doubt", is_whole_once_accepted)
    conclude(rig, client)


@scenario(beyond_the_limits=True, short=True)
def every_machine_and_the_registry_go_back_together(rig, client, _seconds):
    """The first limit: nothing is left that knows of the later writes. This shows that the audit can see them go."""
    first_writes(rig)
    rig.kill(*rig.nodes, cleanly=True)
    rig.back_up_registry()
    for node in rig.nodes:
        rig.snapshot(node)
    rig.start(*rig.nodes)
    later_writes(rig)
    rig.kill(*rig.nodes)
    rig.restore_registry()
    for node in rig.nodes:
        rig.roll_back(node)
    rig.start_all()
    conclude(rig, client)
