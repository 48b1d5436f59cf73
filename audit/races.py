"""Scenarios that aim at the moments around a flush."""

import contextlib
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import load
from client import Client
from scenarios import KEPT, REPLACED, A, B, C, conclude, in_parallel, insist, probe, put_all, read_all, scenario, witnesses, written_keys


def lose_the_last_writes(rig, client, roll_back_and_kill):
    """C is behind, and B is given up. Only A's note of its flushes, a moment old, says that its disk went back."""
    for round_ in range(3):
        keys = replaced, deleted, added = witnesses(f"last-{round_}", 3)
        put_all(rig, A, [replaced, deleted])
        with load.running(rig, kinds=(load.once,) * (round_ % 2)):
            rig.cut([C], [A, B])
            put_all(rig, B, witnesses(f"that-put-c-behind-{round_}", 600), size=100)
            rig.snapshot(A)
            put_all(rig, B, [replaced, added])
            insist(rig, lambda: client.delete(B, deleted))
            roll_back_and_kill(rig.disks(A)[0])
            rig.isolate(B)
            rig.start(A)
            probe(rig, client, keys, [A, C], rig.rebuild_after_s + 10)
        rig.heal()
        rig.wait_whole()
    conclude(rig, client)


@scenario()
def a_disk_loses_its_last_writes_just_after_a_kill(rig, client, _seconds):
    def kill_first(disk):
        rig.kill(A)
        rig.roll_back(A, [disk])

    lose_the_last_writes(rig, client, kill_first)


@scenario()
def a_disk_loses_its_last_writes_just_before_a_kill(rig, client, _seconds):
    """The node may flush more on top of the gap, and so leave a flush count that looks current."""

    def kill_last(disk):
        rig.roll_back_in_place(A, disk)
        if rig.random.random() < 0.7:
            put_all(rig, B, witnesses("on-top", 2))
        rig.kill(A)

    lose_the_last_writes(rig, client, kill_last)


def seeks(rig, node):
    return re.search(r"^cairn_disk_seeks\S* 1", rig.admin(node, "/metrics")[1], re.MULTILINE)


@scenario(rebuild_after_s=600, profile="hdd", cache="0B")
def reads_pass_unflushed_writes_on_hard_disks_that_then_lose_power(rig, client, _seconds):
    """One disk at a time has a long queue, so that reads go elsewhere. After the cut, another stays away."""
    put_all(rig, A, KEPT)
    with load.running(rig, kinds=(*[load.hot] * 3, load.once, load.tagged)):
        for slow, away in [(slow, away) for slow in rig.nodes for away in rig.others(slow)]:
            rig.wait_for("the disks are known to seek", lambda: read_all(rig, KEPT, [A]) or all(seeks(rig, node) for node in rig.nodes))
            with rig.misbehaving(rig.disks(slow)[0], {"slowdown": rig.random.choice([3, 10, 30])}):
                time.sleep(rig.random.uniform(3, 5))
                rig.kill(*rig.nodes)
            rig.start(*rig.others(away))
            time.sleep(4)
            rig.start(away)
            rig.wait_whole()
    conclude(rig, client)


@scenario(rebuild_after_s=600, profile="hdd")
def the_power_fails_while_puts_that_are_being_read_wait_for_hard_disks(rig, client, _seconds):
    """Every flush takes long, so that a value which is shown too early is then lost."""
    for _ in range(6):
        put_all(rig, A, REPLACED)
        with contextlib.ExitStack() as slow, ThreadPoolExecutor(len(REPLACED) + 1) as writers:
            for node in rig.nodes:
                slow.enter_context(rig.misbehaving(rig.disks(node)[0], {"slowdown": 1000}))
            time.sleep(0.2)
            writers.submit(Client(rig.cluster, rig.recorder, rig.random.random()).put, A, KEPT[0], 2000)
            time.sleep(0.2)  # So that the others queue behind this one, and have not even been written.
            for key in REPLACED:
                writers.submit(Client(rig.cluster, rig.recorder, rig.random.random()).put, A, key, 2000)
            threading.Timer(rig.random.uniform(0.5, 2.5), rig.kill, rig.nodes).start()
            while not rig.down:
                in_parallel(rig, lambda c, key: c.get(c.random.choice(rig.nodes), key, head=c.random.random() < 0.5), REPLACED)
        rig.start(*rig.nodes)
        conclude(rig, client)


@scenario(rebuild_after_s=600, settings={"upload_lifetime": "1s"})
def tags_race_puts_and_deletes(rig, client, _seconds):
    """And the sweep, which runs once in an upload's lifetime. At the end every pair of disks is asked for the tags."""
    with load.running(rig, kinds=(load.tagged,) * 2):
        for node in rig.nodes:
            with rig.misbehaving(rig.disks(node)[0], {"slowdown": 100}):
                time.sleep(6)
            rig.kill(rig.others(node)[0])
            time.sleep(3)
            rig.start(*rig.down)
            rig.wait_whole()
    for away in rig.nodes:
        rig.kill(away, cleanly=True)
        in_parallel(rig, lambda c, key: c.get_tags(rig.others(away)[0], key), written_keys(rig))
        rig.start(away)
        rig.wait_whole()
    conclude(rig, client)
