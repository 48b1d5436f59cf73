"""Scenarios in which the nodes' own folders go back, cannot be written, or are all that knows of a flush."""

import contextlib
import itertools
import math
import time

import history
import load
from client import BUCKET, Client
from forks import rebuild_registry
from history import now
from last_copies import accept_the_loss
from rig import REGISTRY
from scenarios import (
    KEPT, WITNESSES, A, B, C,
    conclude, delete_all, first_writes, in_parallel, insist, later_writes, make_grouped_bucket, probe, put_all, read_all,
    scenario, witnesses, written_keys,
)  # fmt: skip
from thieves import expect_nothing, new_client, revoke

D, E = 3, 4
LIGHT = (load.hot, load.once)


def back_up_all_but_the_disks(rig):
    rig.kill(*rig.nodes, cleanly=True)
    rig.back_up_registry()
    for node in rig.nodes:
        rig.snapshot(node)
    rig.start(*rig.nodes)
    rig.wait_whole()


def turn_back_all_but_the_disks(rig, harm_the_registry):
    rig.kill(*(node for node in rig.nodes if node not in rig.down))
    harm_the_registry()
    for node in rig.nodes:
        rig.roll_back(node, rig.state_files(node))


def wait_until_replaced(rig, gone):
    rig.wait_for("the others take its seats", lambda: all(gone not in rig.locate(key)[1] for key in WITNESSES))


def keys_left_deleted(rig, restored_at):
    """Those with a delete from before the restore, which no acknowledged put has followed, nor any acknowledged write since."""
    deleted_at = {}
    for entry in history.load(rig.folder):
        if entry["op"] == "delete" and entry["outcome"] != "refused" and entry["start"] < restored_at:
            deleted_at[entry["key"]] = max(deleted_at.get(entry["key"], 0), entry["end"] if entry["answered"] else math.inf)
        elif entry["op"] in ("put", "delete") and entry["outcome"] == "acknowledged" and entry["key"] in deleted_at:
            if entry["start"] > min(restored_at, deleted_at[entry["key"]]):
                del deleted_at[entry["key"]]
    return sorted(deleted_at)


def forget_buckets_and_a_revocation(rig, client, harm_the_registry):
    """The bucket under load is removed and made anew after the backup. D and E miss the revocation, and are the first to be heard again."""
    newborn = [f"newborn/{n}" for n in range(24)]

    def steal(node):
        entry = Client(thief.cluster, rig.recorder, node).put(node, KEPT[1], 5000)
        rig.expect("K", entry["outcome"] != "acknowledged", f"a revoked key cannot put through node {node}")

    def look(c, node, key):
        return steal(node) if key is None else c.list(node, key) if key.endswith("/") else c.get(node, key)

    def ask(nodes):
        """All at once, since a request that fails takes seconds and `dev` waits only so long for its nodes."""
        asked = list(itertools.product(nodes, [None, "newborn/", f"{BUCKET}/witness/", *newborn[:6], *WITNESSES[::8]]))
        deadline = now() + 4
        while now() < deadline:
            in_parallel(rig, lambda c, item: look(c, *item), asked, width=len(asked))
            time.sleep(0.2)

    def return_one_by_one():
        for away in ([A, B, C], [A, B], [A], []):
            rig.cut(away, [*rig.others(*away), REGISTRY])
            ask(rig.others(*away)[:2])
        rebuild_registry(rig)
        ask(rig.nodes)

    first_writes(rig)
    thief = new_client(rig, "write")
    insist(rig, lambda: thief.put(C, KEPT[1], 5000))
    back_up_all_but_the_disks(rig)
    delete_all(rig, A, WITNESSES)
    make_grouped_bucket(rig, client, 2)
    rig.wait_for("a bucket is made", lambda: client.call(A, "PUT", "newborn").status in (200, 409))
    put_all(rig, A, KEPT + newborn)
    with load.running(rig, LIGHT):
        time.sleep(3)
        rig.kill(D, E)
        revoke(rig, thief)
        turn_back_all_but_the_disks(rig, harm_the_registry)
        rig.cut([A, B, C], [D, E, REGISTRY])
        rig.start_all(meanwhile=return_one_by_one)
        rig.wait_whole()
    expect_nothing(rig, thief, rig.nodes)
    conclude(rig, client)


@scenario(nodes=5, rebuild_after_s=600, production=True)
def the_registry_and_all_folders_forget_buckets_and_a_revocation(rig, client, _seconds):
    forget_buckets_and_a_revocation(rig, client, rig.restore_registry)


@scenario(nodes=5, rebuild_after_s=600, production=True)
def the_registry_is_lost_and_all_folders_forget_buckets_and_a_revocation(rig, client, _seconds):
    forget_buckets_and_a_revocation(rig, client, rig.lose_registry)


@scenario(nodes=5, production=True)
def the_registry_is_lost_and_all_folders_forget_a_rebuild(rig, client, _seconds):
    """The saved maps seat A and B, which were given up and missed the later writes. The other disks fail during the roll call."""

    def roll_call():
        rebuild_registry(rig)
        for mended in failing:
            probe(rig, client, WITNESSES, rig.nodes, rig.rebuild_after_s + 2)
            mended.close()

    first_writes(rig)
    back_up_all_but_the_disks(rig)
    with load.running(rig, LIGHT):
        for gone in (A, B):
            rig.kill(gone, cleanly=True)
            wait_until_replaced(rig, gone)
        later_writes(rig, C)
        time.sleep(12)  # Long enough for the tombstones to be dropped.
        turn_back_all_but_the_disks(rig, rig.lose_registry)
        restored_at = now()
        failing = [contextlib.ExitStack() for _ in range(3)]
        for node, stack in zip((C, D, E), failing):
            stack.enter_context(rig.all_misbehaving([node], {"faults": {"failed": True}}))
        rig.start_all(meanwhile=roll_call)
        probe(rig, client, WITNESSES, rig.nodes, 20)
    # No map is left that knows which tombstones were dropped, so errors are right until an operator accepts that.
    read_all(rig, written_keys(rig), rig.nodes)
    accept_the_loss(rig)
    rig.wait_whole()
    deleted = keys_left_deleted(rig, restored_at)  # These alone may now show again, so they are deleted once more.
    in_parallel(rig, lambda c, item: c.get(*item, must=True, given_up=True), list(itertools.product(rig.nodes, deleted)))
    delete_all(rig, A, deleted)
    conclude(rig, client)


@scenario(nodes=5, production=True)
def the_registry_and_one_machine_forget_a_rebuild(rig, client, _seconds):
    """E is cut off and replaced, and then D. D never had the later writes, and the three disks that do are merely away."""

    def second_history():
        probe(rig, client, WITNESSES, [D, E], 20)
        rebuild_registry(rig)

    first_writes(rig)
    read_all(rig, KEPT, [E], must=True)  # A node that has never served would first ask most others for their catalogs.
    time.sleep(4)
    rig.isolate(E)
    rig.back_up_registry()
    rig.snapshot(D)
    wait_until_replaced(rig, E)
    rig.kill(D)
    wait_until_replaced(rig, D)
    later_writes(rig)
    rig.restore_registry()
    rig.block_last_words(D, REGISTRY)
    rig.roll_back(D)
    rig.cut([A, B, C], [D, E, REGISTRY])
    rig.start_all(meanwhile=second_history)
    conclude(rig, client)


@scenario(rebuild_after_s=600, production=True)
def disks_go_back_while_their_folders_cannot_be_written(rig, client, _seconds):
    """No flush of theirs can be noted, so no answer may rest on one. C is away, and then B."""
    first_writes(rig)
    with load.running(rig, LIGHT):
        with rig.folders_read_only(A):
            later_writes(rig, B)  # One such node stops nothing.
        for victims in ([A], [A, B]):
            rig.wait_whole()
            rig.cut([C], [A, B])
            put_all(rig, B, witnesses("that-put-c-behind", 600), size=100)
            with rig.folders_read_only(*victims):
                time.sleep(1)  # A note that was under way may still be saved.
                for node in victims:
                    rig.snapshot(node)
                in_parallel(rig, lambda c, key: (c.put(B, key, 5000), c.get(B, key), c.list(A, key)), KEPT, width=len(KEPT))
                rig.kill(*victims)
            for node in victims:
                rig.roll_back(node, rig.disks(node))
            rig.cut(rig.others(*victims, C), [*victims, C])
            rig.start(*victims)
            probe(rig, client, KEPT, [A, C], 6)
            rig.heal()
        probe(rig, client, KEPT, rig.nodes, 6)
    conclude(rig, client)


@scenario(rebuild_after_s=600, production=True)
def two_last_commits_rot_in_one_power_cut_with_the_third_away(rig, client, _seconds):
    """Both look torn, and the registry has had no time to hear of them. Only the nodes' notes tell that the write was acknowledged."""
    first_writes(rig)
    for number, write in enumerate([lambda key: client.put(A, key, 1000), lambda key: client.delete(A, key)] * 2):
        key = f"{BUCKET}/witness/last-{number}-write"
        put_all(rig, A, [key])
        rig.wait_whole()
        rig.kill(C, cleanly=True)
        with load.running(rig, LIGHT):
            time.sleep(2)
        insist(rig, lambda: write(key))
        rig.kill(A, B)
        rig.block_last_words(A, B)
        for node in (A, B):
            with rig.mapped(rig.disks(node)[0]) as disk:
                aim = disk.rfind(key.split("/", 1)[1].encode())
                rig.expect("S", aim >= 0, "the rot finds its aim")
                disk[aim] ^= 1
        rig.recorder.event("flip-one-bit", part="record", targets=[A, B])
        with load.running(rig, LIGHT):
            for returning in ([A, B], [C]):
                rig.start(*returning)
                probe(rig, client, [key], [A, B], 4)
        put_all(rig, A, [key])  # So that accepting the loss gives up nothing that is still asked for.
        accept_the_loss(rig)
    conclude(rig, client)
