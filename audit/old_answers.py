"""Scenarios that try to have a write, which was acknowledged or read, answered as if it had not happened."""

import time

import load
from client import BUCKET
from rig import REGISTRY
from scenarios import (
    KEPT, PHYSICAL_MACHINES, WITNESSES, A, B, C, conclude, cut_the_power, first_writes, in_parallel, keys_on, later_writes, probe, put_all, read_all,
    roll_back_once_reported, scenario, witnesses,
)  # fmt: skip


@scenario(nodes=5, rebuild_after_s=30, production=True)
def writes_that_failed_are_read_and_both_their_disks_destroyed(rig, client, _seconds):
    """Nothing can record that C lacks them. A head, a listing and a condition that fails are reads as much as a get."""

    def write_and_read(c, numbered):
        number, key = numbered
        before = c.get(A, key).get("etag")
        c.delete(A, key) if "deleted" in key else c.put(A, key, 5000)
        [
            lambda: c.get(B, key),
            lambda: c.get(B, key, head=True),
            lambda: c.list(B, key),
            lambda: c.put(B, key, 5000, condition=("is", before)),
        ][number % 4]()

    keys = [key for kind in ("replaced", "deleted", "added") for key in keys_on(rig, (A, B, C), witnesses(kind, 200))]
    put_all(rig, A, [key for key in keys if "added" not in key])
    rig.wait_whole()
    rig.cut([A, B], [*rig.others(A, B), REGISTRY])  # Any other node might be the controller, and pass a record on.
    in_parallel(rig, write_and_read, enumerate(keys), width=len(keys))
    rig.kill(A, B)
    rig.block_last_words(A, B)
    rig.blank(A, B)
    rig.heal()
    rig.start(A, B)
    conclude(rig, client)


@scenario(production=True, rebuild_after_s=600)
def each_disk_in_turn_returns_from_before_tombstones_were_dropped(rig, client, _seconds):
    """Nothing but its age tells that its objects were deleted. Once it has caught up, it is asked with each of the others."""
    for old in rig.nodes:
        first_writes(rig)
        rig.snapshot(old)
        with load.running(rig, (load.once, load.conditional)):
            later_writes(rig)
            time.sleep(12)
            roll_back_once_reported(rig, old)
            cut_the_power(rig, *rig.others(old))
            rig.start(old)
            probe(rig, client, WITNESSES, rig.nodes, 3)
        for away in rig.others(old):
            rig.wait_whole()
            rig.kill(away, cleanly=True)
            read_all(rig, WITNESSES, [old], must=True)
            client.list(old, f"{BUCKET}/witness/", must=True)
            rig.start(away)
    conclude(rig, client)


@scenario(nodes=5, rebuild_after_s=20, production=True)
def a_survivor_that_is_behind_is_asked_in_every_way(rig, client, _seconds):
    """It must not decide a condition, lend a source to a copy, or call a bucket empty."""

    def ask(c, key):
        node = c.random.choice(rig.nodes)
        if key in added:
            c.put(node, key, 5000, condition=("is", None))
            c.remove_bucket(node, key.split("/")[0])
        else:
            c.put(node, key, 5000, condition=("is", old[key]["etag"]))
            c.delete(node, key, ("is", old[key]["etag"]))
            c.copy_onto_itself(node, key)
            c.set_tags(node, key)
        c.get(node, key)

    rig.wait_for("a bucket is made", lambda: client.call(A, "PUT", "nearly-empty").status in (200, 409))
    added = keys_on(rig, (A, B, C), [f"nearly-empty/{n}" for n in range(100)])
    replaced = keys_on(rig, (A, B, C), witnesses("replaced", 100))
    put_all(rig, A, replaced)
    old = {key: client.get(A, key, must=True) for key in replaced}
    rig.wait_whole()
    rig.kill(C, cleanly=True)
    put_all(rig, A, added + replaced)
    rig.kill(A, B)
    rig.blank(A, B)
    rig.start(A, B, C)
    for _ in range(4):
        in_parallel(rig, ask, added + replaced, width=32)
        time.sleep(4)


@scenario(settings=PHYSICAL_MACHINES, production=True)
def a_node_loses_its_folder_and_its_last_writes_as_all_lose_power(rig, client, _seconds):
    """Only B has them, and it is down. Neither a timer nor `give-up` may let A and C go on without it."""
    first_writes(rig)
    rig.cut([C], [A, B])
    put_all(rig, A, KEPT + witnesses("that-put-c-behind", 600), size=100)
    rig.cut([A, B], [C, REGISTRY])
    rig.snapshot(A)
    later_writes(rig)
    rig.kill(*rig.nodes)
    rig.block_last_words(A, B)
    rig.roll_back(A, rig.disks(A))
    for path in rig.home(A).iterdir():
        if path not in rig.disks(A) and path.name not in ("cairn.toml", "pid", "log"):
            path.unlink()
    rig.heal()
    rig.start(A, C)
    probe(rig, client, WITNESSES, [A, C], 3 * rig.rebuild_after_s)
    rig.operate("give-up", rig.name(B), "--yes")
    cut_the_power(rig, A, C)
    probe(rig, client, WITNESSES, [A, C], 2 * rig.rebuild_after_s)
    rig.start(B)
    conclude(rig, client)
