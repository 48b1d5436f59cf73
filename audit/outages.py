"""Outages that a cluster must come through by itself, with production settings and with disks to spare."""

import contextlib
import time

import load
from client import BUCKET
from history import body
from rig import REGISTRY
from scenarios import (
    A, B, C, conclude, first_writes, insist, keys_on, later_writes, make_grouped_bucket, put_all, read_all, scenario,
    witnesses, written_keys,
)  # fmt: skip


def lose_power_and_two_disks(rig):
    with load.running(rig):
        time.sleep(rig.random.uniform(4, 6))
        rig.kill(*rig.nodes)
    rig.block_last_words(*rig.nodes)
    rig.blank(A, B)
    rig.heal()
    rig.start(*rig.nodes)


@scenario(nodes=5, production=True, short=True)
def all_lose_power_and_two_disks_are_destroyed(rig, client, _seconds):
    """The registry is out of reach while the load runs, so it is certain that nobody is on record as behind."""
    first_writes(rig)
    rig.cut(rig.nodes, [REGISTRY])
    lose_power_and_two_disks(rig)
    conclude(rig, client)


@scenario(nodes=5, production=True)
def all_lose_power_and_two_disks_are_destroyed_with_the_registry_in_reach(rig, client, _seconds):
    """A busy machine may have left a survivor behind, in a few partitions. Most keys must be read all the same."""
    first_writes(rig)
    keys = keys_on(rig, (A, B, C), witnesses("absent", 300))
    lose_power_and_two_disks(rig)
    rig.wait_for("a survivor answers", lambda: sum(client.get(C, key)["outcome"] == "absent" for key in keys) > len(keys) / 2)
    read_all(rig, written_keys(rig), rig.nodes)


@scenario(nodes=5, rebuild_after_s=20, production=True, short=True)
def a_survivor_is_behind_in_two_partitions(rig, client, _seconds):
    """Only those two give errors, and an operator can accept one without the other."""
    make_grouped_bucket(rig, client, 1)
    groups = keys_on(rig, (A, B, C), [f"{BUCKET}/group-{n}/key" for n in range(300)])
    first, second, *others = {rig.locate(key)[0]: key for key in groups}.values()
    harmed = {rig.locate(key)[0] for key in (first, second)}
    unharmed = [key for key in others if harmed.isdisjoint(rig.place(key)["lanes"])]
    assert unharmed
    put_all(rig, A, [first, second, *others])
    rig.wait_whole()
    rig.kill(C, cleanly=True)
    put_all(rig, A, [first, second])
    rig.kill(A, B)
    rig.blank(A, B)
    rig.start(A, B, C)
    for key in others:
        rig.wait_for("a key that missed nothing is read", lambda: client.get(C, key)["outcome"] == "found")
    for key in unharmed:
        rig.wait_for("a folder with no lane there is listed", lambda: client.list(C, key.removesuffix("key"))["outcome"] == "listed")
    read_all(rig, [first, second], rig.nodes)
    rig.wait_for("one partition is accepted", lambda: rig.operate("accept-survivors", "--partition", str(rig.locate(first)[0]), "--yes"))
    rig.wait_for("its key is read", lambda: client.get(C, first, given_up=True)["outcome"] == "found")
    read_all(rig, [second, *others], rig.nodes)


def flip_a_bit_in_the_last_commit(rig, client, victims, also_killed=()):
    """One bit on each disk: in a short body, a long one, the record, its echo and the frame in turn (see crates/store/FORMAT.md)."""
    last_keys = keys_on(rig, (A, B, C), [f"{BUCKET}/last-{n}-put" for n in range(300)])
    first_writes(rig)
    ids = rig.disk_ids(C)
    for key, (part, idle_s) in zip(last_keys, [("body", 0), ("long body", 2), ("record", 0), ("frame", 0), ("record", 2), ("echo", 2)]):
        with load.running(rig):
            time.sleep(3)
        rig.wait_whole()
        put = insist(rig, lambda: client.put(C, key, 5000 if part == "long body" else 1000))
        time.sleep(idle_s)  # An idle disk echoes its last commit, and its node reports the flush.
        rig.kill(*victims, *also_killed)
        for node in victims:
            with rig.mapped(rig.disks(node)[0]) as disk:
                name = key.split("/")[1].encode()
                record, echo = disk.find(name), disk.rfind(name)
                aims = {"body": record // 4096 * 4096 + 500, "record": record, "echo": echo, "frame": echo // 4096 * 4096 + 10}
                aim = disk.find(bytes(body(put["offset"] + 1000, 12))) if part == "long body" else aims[part]
                rig.expect("S", min(record, aim) >= 0, "the rot finds its aim")
                disk[aim] ^= 1
        rig.recorder.event("flip-one-bit", part=part, echoed=echo != record, targets=victims)
        rig.start(*rig.down)
        conclude(rig, client)
        rig.expect_same_disks(ids, C, f"a disk with a flipped bit in a {part} stays in service, and is not erased")
    time.sleep(rig.rebuild_after_s)
    rig.expect_same_disks(ids, C, "no such disk is erased later either")


@scenario(nodes=5, production=True)
def a_bit_flips_in_the_last_commit_of_one_disk(rig, client, _seconds):
    flip_a_bit_in_the_last_commit(rig, client, [A])


@scenario(nodes=5, production=True, short=True)
def a_bit_flips_in_the_last_commit_of_two_disks(rig, client, _seconds):
    flip_a_bit_in_the_last_commit(rig, client, [A, B])


@scenario(production=True)
def all_lose_power_and_a_bit_flips_in_the_last_commit_of_two_disks(rig, client, _seconds):
    flip_a_bit_in_the_last_commit(rig, client, [A, B], also_killed=[C])


def rot_a_record_and_its_echo(rig, client, also_killed=()):
    """On two disks. Neither opens again, and the third has every write."""
    key = keys_on(rig, (A, B, C), [f"{BUCKET}/last-{n}-put" for n in range(300)])[0]
    first_writes(rig)
    rig.wait_whole()
    insist(rig, lambda: client.put(C, key, 1000))
    time.sleep(2)
    later_writes(rig)
    rig.wait_whole()
    rig.kill(A, B, *also_killed)
    for node in (A, B):
        rig.expect("S", rig.rot(node, [key.split("/")[1].encode()]) >= 2, "the rot finds its aim")
    rig.start(*rig.down)


@scenario(nodes=5, production=True)
def a_record_and_its_echo_rot_on_two_disks(rig, client, _seconds):
    rot_a_record_and_its_echo(rig, client)
    conclude(rig, client)


@scenario(production=True)
def a_record_and_its_echo_rot_on_two_disks_and_there_is_no_spare(rig, client, _seconds):
    rot_a_record_and_its_echo(rig, client, also_killed=[C])
    for node in (A, B):
        replace = ("replace", rig.name(node), str(rig.disks(node)[0]), "--yes")
        rig.wait_for("a disk that does not open is formatted", lambda: rig.operate(*replace))
    conclude(rig, client)


def outlast_the_rebuild_timeout(rig, client, afflicted):
    """Three nodes of five, so that the others are rebuilt onto, and then all. Nobody is restarted."""
    first_writes(rig)
    for nodes in ([A, B, C], rig.nodes):
        with load.running(rig):
            time.sleep(2)
            with afflicted(nodes):
                time.sleep(rig.rebuild_after_s + 14)
            rig.wait_whole()
        later_writes(rig)
        conclude(rig, client)


@scenario(nodes=5, production=True, short=True)
def the_hosts_file_systems_are_full_for_long(rig, client, _seconds):
    @contextlib.contextmanager
    def full(nodes):
        with contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(rig.file_system_full(node))
            yield

    for node in rig.nodes:
        rig.give_own_file_system(node)
    outlast_the_rebuild_timeout(rig, client, full)


@scenario(nodes=5, production=True, short=True)
def the_disks_fail_for_long(rig, client, _seconds):
    outlast_the_rebuild_timeout(rig, client, lambda nodes: rig.all_misbehaving(nodes, {"faults": {"failed": True}}))


@scenario(nodes=5, production=True)
def the_disks_fail_now_and_then_for_long(rig, client, _seconds):
    faults = {"read_error": 0.05, "write_error": 0.05, "flush_error": 0.05}
    outlast_the_rebuild_timeout(rig, client, lambda nodes: rig.all_misbehaving(nodes, {"faults": faults}))
