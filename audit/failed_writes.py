"""Scenarios in which a write fails after reaching one disk, and the key is then written again."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import load
from client import BUCKET, Client
from history import now
from scenarios import A, B, C, conclude, cut_the_power, delete_all, in_parallel, put_all, read_all, scenario, witnesses


def fail_and_then_write(rig, client, in_between=lambda: None):
    """A's puts reach only its own disk. B and C then take later writes without hearing of those."""
    for round_ in range(2):
        keys = witnesses(f"failed-{round_}", 32)
        put_all(rig, A, keys[::2])
        rig.wait_whole()
        rig.block_bodies([(A, B), (A, C)])
        puts = in_parallel(rig, lambda c, key: c.put(A, key, 20_000), keys, width=len(keys))
        rig.expect("S", any(put["outcome"] == "unknown" and put["answered"] for put in puts), "a put that reaches one disk gets an error")
        rig.cut([A], [B, C])
        in_between()
        put_all(rig, B, keys[:16])
        delete_all(rig, C, keys[16:])
        rig.block_bodies([])
        rig.heal()
        rig.wait_whole()
        for away in (B, C):
            rig.cut([away], rig.others(away))
            read_all(rig, keys, [A])
        rig.heal()
    conclude(rig, client)


@scenario(rebuild_after_s=600, production=True, short=True)
def failed_puts_are_followed_by_writes(rig, client, _seconds):
    fail_and_then_write(rig, client)


@scenario(rebuild_after_s=600, production=True)
def failed_puts_are_followed_by_a_power_cut_and_writes(rig, client, _seconds):
    """What B and C only remembered of the failed puts is gone."""
    fail_and_then_write(rig, client, lambda: cut_the_power(rig, B, C))


@scenario(rebuild_after_s=600, production=True)
def failed_puts_come_from_a_node_whose_clock_is_ahead(rig, client, _seconds):
    """By ten minutes, which signatures still allow."""
    rig.clock_ahead_s[A] = 600
    cut_the_power(rig, A)
    fail_and_then_write(rig, client)


@scenario(nodes=5, rebuild_after_s=600, production=True)
def puts_fail_on_full_disks_and_are_deleted(rig, client, _seconds):
    """No fault is needed: of a key's three disks, one still has room."""
    stored, failed, deadline = [], [], now() + 120

    def put_or_delete(c, lane):
        for number in itertools.count():
            if len(failed) >= 400 or now() > deadline:
                return
            key, node = f"{BUCKET}/full/{lane}-{number}", c.random.choice(rig.nodes)
            if c.put(node, key, 900_000)["outcome"] == "acknowledged":
                stored.append(key)
            elif c.delete(node, key)["outcome"] == "acknowledged":
                failed.append(key)

    in_parallel(rig, put_or_delete, range(4))
    rig.expect("S", failed, "puts fail on full disks")
    read_all(rig, stored[:50] + failed, rig.nodes, must=True)
    delete_all(rig, A, stored)
    with load.running(rig, (load.hot,)):
        rig.operate("scrub")
        time.sleep(20)
    conclude(rig, client)


def any_write(client, node, key, with_tags):
    """Gets one ready, so that calling the result sends a single request."""
    seen = client.get(node, key).get("etag")
    # A copy gives an object of parts a new ETag, which the judge could not follow. So no key gets both.
    copied = key[-1] in "012"
    upload = not copied and client.send_parts(key, 5000, lambda: node)
    writes = [
        lambda: client.put(node, key, 5000),
        lambda: client.delete(node, key),
        lambda: client.put(node, key, 5000, condition=("is", seen)),
        lambda: client.delete(node, key, ("is", seen) if seen else ("is-not", None)),
        *[lambda: client.copy_onto_itself(node, key)] * 2 * copied,
        *[lambda: client.complete(node, upload), lambda: client.complete(node, upload, ("is", seen))] * bool(upload),
        *[lambda: client.set_tags(node, key)] * 5 * with_tags,
    ]
    return client.random.choice(writes), upload


def fail_after_round_trips(rig, count, writes):
    """A and the others take turns to run, so all the writes go in step. After `count` answers, A is no longer heard."""
    others = rig.others(A)
    rig.pause(*others)
    with ThreadPoolExecutor(len(writes)) as threads:
        for write in writes:
            threads.submit(write)
        for answers in range(1, count + 1):
            time.sleep(0.15)
            rig.pause(A)
            rig.resume(*others)
            time.sleep(0.1)
            rig.pause(*others)
            if answers == count:
                rig.cut([A], others)
            rig.resume(A)
        rig.resume(*others)


def cut_writes_short(rig, client, away_s, with_tags=False):
    """Writes of every kind fail at each of their steps. Each key then gets one more, of any kind, through the others."""

    def write_again(c, key):
        if uploads[key] and c.random.random() < 0.3:
            c.abort(B, key, uploads[key].id)
        else:
            any_write(c, B, key, with_tags)[0]()

    def finish_what_is_pending(c, key):
        c.put(c.random.choice(rig.others(away)), key, 5000, condition=("is", "0" * 32))
        c.get_tags(A, key)

    for round_trips in range(1, 9):
        keys = witnesses(f"cut-short-{round_trips}", 64)
        put_all(rig, A, keys[:48], size=5000)
        ready = [any_write(Client(rig.cluster, rig.recorder, rig.random.random()), A, key, with_tags) for key in keys]
        uploads = {key: upload for key, (_, upload) in zip(keys, ready)}
        fail_after_round_trips(rig, round_trips, [write for write, _ in ready])
        time.sleep(rig.random.choice(away_s))
        in_parallel(rig, write_again, keys, width=32)
        time.sleep(rig.random.choice(away_s))
        rig.heal()
        rig.wait_whole()
        for away in (B, C):
            rig.cut([away], rig.others(away))
            in_parallel(rig, finish_what_is_pending, keys, width=32)
            read_all(rig, keys, [A])
        rig.heal()
        rig.wait_whole()
    conclude(rig, client)


@scenario(rebuild_after_s=600, production=True)
def writes_of_every_kind_are_cut_short(rig, client, _seconds):
    cut_writes_short(rig, client, away_s=[0])


@scenario(rebuild_after_s=600, production=True)
def writes_are_cut_short_and_tags_are_set(rig, client, _seconds):
    cut_writes_short(rig, client, away_s=[0], with_tags=True)


@scenario(nodes=4, production=True)
def writes_are_cut_short_while_partitions_move_and_tombstones_go(rig, client, _seconds):
    cut_writes_short(rig, client, away_s=[0, 0, 12])
