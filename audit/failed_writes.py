"""Scenarios in which a put fails after reaching one disk, and the key is then written again."""

import itertools
import time

import load
from client import BUCKET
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
