"""Scenarios that aim at the shortcuts which were taken for speed.

Two good copies hide a bad third, so most of these end with the disk in question as the only one.
"""

import contextlib
import os
import threading
import time

import load
from client import BUCKET
from history import body, now
from judge import served
from scenarios import (
    ADDED, DELETED, KEPT, REPLACED, WITNESSES, A, B, C,
    conclude, cut_the_power, delete_all, destroy, first_writes, in_parallel, insist, later_writes, probe, put_all, read_all,
    roll_back_once_reported, scenario, witnesses, written_keys,
)  # fmt: skip

BUSY = (load.hot, load.hot, *[load.once] * 4)


def leave_only(rig, survivor):
    rig.wait_whole()
    destroy(rig, *rig.others(survivor))
    rig.start(*rig.down)
    rig.wait_whole()


def lose_the_two_that_flushed(rig, before=lambda: None, after=lambda: None):
    """C is slow to flush. It may end up on record as behind, so errors are allowed."""
    with load.running(rig, BUSY):
        time.sleep(2)
        with rig.misbehaving(rig.disks(C)[0], {"slowdown": 1000}):
            time.sleep(3)
            before()
            destroy(rig, A, B)
            after()
        rig.block_bodies([])
        rig.start(*rig.down)
        time.sleep(rig.rebuild_after_s + 4)
    read_all(rig, written_keys(rig), rig.nodes, must=rig.admin(C, "/health/whole")[0] == 200)


@scenario()
def the_third_is_slow_when_the_others_are_wiped(rig, _client, _seconds):
    lose_the_two_that_flushed(rig)


@scenario()
def the_third_is_slow_and_loses_power_as_the_others_are_wiped(rig, _client, _seconds):
    lose_the_two_that_flushed(rig, after=lambda: rig.kill(C))


@scenario()
def the_third_stops_getting_bodies_just_before_the_others_are_wiped(rig, _client, _seconds):
    def starve():
        rig.block_bodies([(A, C), (B, C)])
        time.sleep(rig.random.uniform(0.1, 0.5))

    lose_the_two_that_flushed(rig, before=starve)


def ends_in_zeros(disk):
    """Whether a stretch of the file that is not a hole ends in far more zeros than any padding."""
    tail, at = 128 << 10, 0
    with disk.open("rb") as file, contextlib.suppress(OSError):
        while True:
            start = os.lseek(file.fileno(), at, os.SEEK_DATA)
            at = os.lseek(file.fileno(), start, os.SEEK_HOLE)
            if at - start > tail and os.pread(file.fileno(), tail, at - tail) == bytes(tail):
                return True
    return False


def commit_into_holes(rig, client):
    """Wiped disks are sparse again, and are rebuilt beside small commits. The last one is written round and round."""
    for survivor in rig.nodes:
        with load.running(rig, BUSY):
            for victims in (rig.nodes, [survivor]):
                time.sleep(rig.random.uniform(2, 4))
                rig.kill(*victims)
                if ends_in_zeros(rig.disks(survivor)[0]):
                    rig.recorder.event("killed-with-zeros-ahead")
                rig.start(*victims)
            if survivor == C:
                put_all(rig, A, witnesses("churn", 8) * 60, size=700_000)
                cut_the_power(rig, *rig.nodes)
            rig.wait_whole()
        leave_only(rig, survivor)
    conclude(rig, client)


@scenario(real_flushes=True)
def the_power_fails_with_zeros_ahead_of_the_log(rig, client, _seconds):
    commit_into_holes(rig, client)


@scenario(real_flushes=True, fault_layer=False)
def nodes_are_killed_with_zeros_ahead_of_the_log(rig, client, _seconds):
    commit_into_holes(rig, client)


@scenario()
def two_old_disks_hand_what_they_have_to_the_survivor(rig, client, _seconds):
    """C missed the later writes, which the old disks have. The last writes are on no disk at all."""
    long = witnesses("long", 8)
    first_writes(rig)
    rig.kill(C, cleanly=True)
    later_writes(rig)
    put_all(rig, A, long, size=3_500_000)
    handed = [client.get(A, key) for key in REPLACED + DELETED + ADDED + long]
    rig.snapshot(A)
    rig.snapshot(B)
    put_all(rig, A, KEPT[:8])
    roll_back_once_reported(rig, A, B)
    rig.start(A, B, C)
    for node in (C, A, C, B):
        probe(rig, client, WITNESSES, rig.nodes, rig.random.uniform(0.2, 1.5))
        cut_the_power(rig, node)
    put_all(rig, B, witnesses("fresh", 200))
    read_all(rig, WITNESSES + long, rig.nodes)
    for before in (read for read in handed if read["outcome"] != "failed"):
        key = before["key"]
        rig.wait_for("a possibly stale read is answered", lambda: served(client.get(A, key, stale=True)))
        after = client.get(A, key, stale=True)
        rig.expect("P1", served(after) and after.get("etag") == before.get("etag"), f"{key} is the newest that any of the three had")


@scenario(rebuild_after_s=600)
def a_node_misses_few_writes_or_many_among_thousands_of_keys(rig, client, _seconds):
    """More than a first listing holds; from sources that have restarted; and while it has writes that a source lacks."""
    keys = witnesses("many", 8000)
    put_all(rig, A, keys, size=100)
    for round_, (away, missed) in enumerate([(A, 30), (B, 1600), (C, 200)]):
        source, other = rig.others(away)
        rig.kill(away)
        put_all(rig, source, rig.random.sample(keys, missed) + witnesses(f"missed-{round_}", missed), size=100)
        delete_all(rig, source, rig.random.sample(keys, missed))
        if away == C:
            cut_the_power(rig, source, other)
        if away == A:
            rig.kill(other)
            rig.start(away)
            put_all(rig, source, rig.random.sample(keys, missed), size=100)
            rig.kill(away)
        with load.running(rig, (load.once,)):
            rig.start(*rig.down)
            rig.wait_whole()
        leave_only(rig, away)
        client.list(away, f"{BUCKET}/", must=True)
    read_all(rig, written_keys(rig), [A], must=True)


@scenario(rebuild_after_s=600)
def long_gets_are_read_from_a_nodes_own_disk_as_it_fails(rig, client, _seconds):
    """Objects that stay must arrive whole. Those that are overwritten under slow readers must not be mixed."""
    staying, changing, size = witnesses("staying", 4), witnesses("changing", 2), 10_000_000

    def race(c, step):
        key = c.random.choice(changing)
        return c.put(rig.others(node)[0], key, size) if step % 3 == 0 else c.get(node, key, dawdle_s=0.1)

    for node, faults in zip(rig.nodes, [{"read_flip": 0.2}, {"read_error": 0.2}, {"read_flip": 0.05, "read_error": 0.05}]):
        for n, key in enumerate(staying):
            insist(rig, lambda: client.put(A, key, size, offset=n * size + rig.random.randrange(1 << 20)))
        rig.wait_whole()
        rig.rot(node, [bytes(body(n * size + rig.random.randrange(size // 2, size), 12)) for n in range(len(staying))])
        read_all(rig, staying, [node], must=True)
        with rig.misbehaving(rig.disks(node)[0], {"faults": faults}):
            in_parallel(rig, race, range(24))
            read_all(rig, staying * 3, [node], must=True)
    conclude(rig, client)


@scenario(rebuild_after_s=600)
def the_power_fails_again_and_again_on_disks_that_are_85_percent_full(rig, client, _seconds):
    """Overwrites keep garbage collection at work on what little is free."""
    size, disk_bytes = 100_000, 256 << 20
    keys = witnesses("crammed", disk_bytes * 85 // 100 // size)
    puts = in_parallel(rig, lambda c, key: c.put(A, key, size), keys)
    keys = [put["key"] for put in puts if put["outcome"] == "acknowledged"]
    rig.recorder.event(f"filled-to-{100 * len(keys) * size / disk_bytes:.0f}-percent")

    def churn(c, _lane):
        while now() < deadline:
            node, key = c.random.choice(rig.nodes), c.random.choice(keys)
            if (c.put(node, key, size) if c.random.random() < 0.6 else c.get(node, key))["error"]:
                time.sleep(0.05)

    for victims in [rig.nodes, [A], rig.nodes, [B, C]] * 2:
        deadline = now() + 4
        cut = threading.Timer(rig.random.uniform(2, 3.5), rig.kill, victims)
        cut.start()
        in_parallel(rig, churn, range(16), width=16)
        cut.join()
        rig.start(*victims)
        rig.wait_whole()
    put_all(rig, A, keys[:300], size=size)
    leave_only(rig, A)
    conclude(rig, client)


@scenario(rebuild_after_s=600)
def the_power_fails_while_a_surge_of_overwrites_is_being_refused(rig, client, _seconds):
    """Some are too long for the door to discard. Each key must keep its old value or have the new one whole."""
    keys = witnesses("surged", 3000)
    put_all(rig, A, keys, size=2000)

    def overwrite(c, key):
        return c.put(A, key, 1_200_000 if c.random.random() < 0.02 else 10_000)

    def cut_once_it_refuses():
        while not rig.counts(A)["s3_shed_requests"] and now() < deadline:
            time.sleep(0.2)
        rig.kill(*rig.nodes)

    with contextlib.ExitStack() as slow:
        for node in rig.nodes:
            slow.enter_context(rig.misbehaving(rig.disks(node)[0], {"slowdown": 300}))
        deadline, cut = now() + 15, threading.Thread(target=cut_once_it_refuses)
        cut.start()
        puts = in_parallel(rig, overwrite, keys, width=600)
        cut.join()
    if any(put["error"] == "SlowDown" for put in puts):
        rig.recorder.event("power-cut-among-refusals")
    rig.start(*rig.nodes)
    conclude(rig, client)
