"""Scenarios in which old or joining disks hold the only copies, with production settings and with disks to spare.

Some writes are gone for good, so errors are right until an operator accepts that. Whatever any disk still had must then be there.
"""

import itertools
import time

import history
import load
from client import BUCKET
from judge import served
from scenarios import (
    ADDED, DELETED, KEPT, REPLACED, A, B, C,
    first_writes, in_parallel, later_writes, probe, put_all, read_all, roll_back_once_reported, scenario, witnesses,
)  # fmt: skip

EARLY = witnesses("early", 600)


def archive(client, node, name):
    """Keys that are put once and never changed, and deletes of other keys, so that tombstones are dropped meanwhile."""
    for number in itertools.count():
        yield client.put(node, f"{BUCKET}/archive/{name}/{number}", load.sized(client, 30_000))
        yield client.delete(node, f"{BUCKET}/never-put/{name}/{number}")
        time.sleep(0.02)


def leave_it_alone(rig, client, keys):
    """For long enough that every timer has run out."""
    probe(rig, client, keys, [node for node in rig.nodes if node not in rig.down], 2 * rig.rebuild_after_s + 8)


def wait_until_all_answer(rig):
    rig.wait_for("every node answers", lambda: all(node["answers"] for node in rig.status(C)["nodes"]))


def accept_the_loss(rig):
    """The documented steps. More partitions may come into doubt as disks are given up, so the command is repeated."""

    def accepted():
        rig.operate("accept-survivors")  # Only says what would be given up, for the record.
        rig.operate("accept-survivors", "--yes")
        time.sleep(1)
        return rig.admin(C, "/health/whole")[0] == 200

    rig.wait_for("the cluster is whole once the survivors are accepted", accepted)


def still_held(rig, nodes):
    """The acknowledged puts that the disks of these stopped nodes have."""
    held, entries = rig.intact_keys(*nodes), history.load(rig.folder)
    keys = [entry["key"] for entry in entries if entry["op"] == "put" and entry["outcome"] == "acknowledged"]
    return [key for key in keys if key.split("/", 1)[1] in held]


def expect_found(rig, keys, that, **how):
    def missing(client, key):
        reads = (client.get(node, key, **how) for node in rig.nodes if node not in rig.down)
        return not any(served(read) and read["outcome"] == "found" for read in reads)

    gone = [key for key, lost in zip(keys, in_parallel(rig, missing, keys)) if lost]
    rig.expect("R1", not gone, f"{that}: {len(gone)} of {len(keys)} are not, such as {gone[:3]}")


def expect_nothing_erased(rig, client, keys):
    """Of keys that were put once, before anything was lost."""
    leave_it_alone(rig, client, keys)
    expect_found(rig, keys, "what old disks hold can be read as possibly stale", stale=True)
    accept_the_loss(rig)
    expect_found(rig, keys, "what old disks hold is there once they are accepted")


def go_back_by_a_few_puts(rig, *nodes):
    for node in nodes:
        rig.snapshot(node)
    put_all(rig, A, witnesses("lost", 30), size=100)
    roll_back_once_reported(rig, *nodes)


@scenario(nodes=6, production=True, short=True)
def three_disks_of_six_go_back_by_a_few_puts(rig, client, _seconds):
    put_all(rig, A, EARLY, size=2000)
    ids = rig.disk_ids(A)
    with load.running(rig, (archive,)):
        go_back_by_a_few_puts(rig, A, B, C)
        rig.start(A, B, C)
        expect_nothing_erased(rig, client, EARLY)
    rig.expect_same_disks(ids, A, "old disks stay in service, and are not erased")


@scenario(nodes=6, production=True)
def two_disks_go_back_and_the_third_never_had_their_objects(rig, client, _seconds):
    """C is away for less than the rebuild timeout while the objects are put, and returns after the other two."""
    rig.kill(C)
    put_all(rig, A, EARLY[:200], size=2000)
    go_back_by_a_few_puts(rig, A, B)
    rig.start(A, B)
    time.sleep(8)
    rig.start(C)
    expect_nothing_erased(rig, client, EARLY[:200])


@scenario(nodes=5, rebuild_after_s=15, production=True)
def one_is_behind_one_is_dead_and_one_lacks_its_last_commit(rig, client, _seconds):
    rig.kill(C, cleanly=True)
    put_all(rig, A, EARLY, size=2000)
    go_back_by_a_few_puts(rig, A)
    rig.kill(B)
    rig.wipe(rig.disks(B))
    rig.start(A, B, C)
    leave_it_alone(rig, client, EARLY)
    rig.wait_for("the dead disk is declared lost", lambda: rig.operate("declare-lost", rig.name(B), "--yes"))
    accept_the_loss(rig)
    expect_found(rig, EARLY, "what the old disk held is there once it is accepted")


def restore_every_disk(rig, client, with_folders, meanwhile=lambda: None):
    """The backup is so old that the tombstones of later deletes have been dropped."""
    first_writes(rig)
    put_all(rig, A, EARLY, size=2000)
    rig.wait_whole()
    backup = {key: client.get(A, key, must=True).get("etag") for key in KEPT + REPLACED + DELETED}
    for node in rig.nodes:
        rig.snapshot(node)
    with load.running(rig, (load.hot, load.once)):
        later_writes(rig)
        meanwhile()
        time.sleep(15)
    rig.kill(*rig.nodes)
    for node in rig.nodes:
        rig.roll_back(node, None if with_folders else rig.disks(node))
    rig.start(*rig.nodes)
    leave_it_alone(rig, client, [*backup, *ADDED])
    accept_the_loss(rig)
    expect_found(rig, EARLY, "everything in the backup is there")
    changed = [key for key, etag in backup.items() if client.get(B, key, given_up=True).get("etag") != etag]
    rig.expect("R1", not changed, f"objects that were later replaced or deleted are as in the backup: {len(changed)} are not, such as {changed[:3]}")
    put_all(rig, C, KEPT + REPLACED + DELETED + ADDED)
    read_all(rig, KEPT + REPLACED + DELETED + ADDED, rig.nodes, must=True)


@scenario(production=True, short=True)
def all_three_disks_are_restored_from_an_old_backup(rig, client, _seconds):
    restore_every_disk(rig, client, with_folders=False)


@scenario(nodes=5, production=True)
def all_five_machines_are_restored_from_an_old_backup(rig, client, _seconds):
    restore_every_disk(rig, client, with_folders=True)


@scenario(nodes=4, production=True)
def disks_are_restored_from_backups_of_different_ages_and_accepted_at_once(rig, client, _seconds):
    """Tombstones are dropped between the backups, so that what the older ones lack could pass for deleted."""
    with load.running(rig, (archive,)):
        for node in rig.random.sample(rig.nodes, len(rig.nodes)):
            time.sleep(8)
            rig.snapshot(node)
        time.sleep(8)
    roll_back_once_reported(rig, *rig.nodes)
    keys = still_held(rig, rig.nodes)
    rig.start(*rig.nodes)
    wait_until_all_answer(rig)
    accept_the_loss(rig)
    expect_found(rig, keys, "what any backup held is there")


@scenario(nodes=6, production=True)
def all_disks_are_restored_from_before_their_partitions_moved(rig, client, _seconds):
    """Three nodes are drained after the backup, so some partitions are now on none of the disks that have them."""

    def drain():
        for node in (A, B, C):
            rig.wait_for("a node is drained", lambda: rig.operate("drain", rig.name(node), "--yes"))
        rig.wait_for("the drain ends", lambda: rig.operate("wait"))

    restore_every_disk(rig, client, with_folders=False, meanwhile=drain)


@scenario(nodes=6, production=True, short=True)
def a_joining_disk_has_the_last_copy(rig, client, _seconds):
    """Three disks are to take C's seats. They are sent every put, but cannot reach A and B to copy what came before."""
    spares = rig.others(A, B, C)
    for node in spares:
        rig.wait_for("a node is drained", lambda: rig.operate("drain", rig.name(node), "--yes"))
    rig.wait_for("the drain ends", lambda: rig.operate("wait"))
    put_all(rig, A, EARLY, size=2000)
    rig.wait_whole()
    rig.kill(C, cleanly=True)
    rig.block_calls([(node, source) for node in spares for source in (A, B)])
    for node in spares:
        rig.wait_for("a node is filled again", lambda: rig.operate("undrain", rig.name(node), "--yes"))
    rig.wait_for("partitions begin to move", lambda: rig.status(A)["moving"])
    time.sleep(rig.rebuild_after_s + 2)
    put_all(rig, A, witnesses("joined", 400), size=2000)
    rig.kill(A, B, *spares)
    keys = still_held(rig, [C, *spares])
    rig.expect("S", len(keys) > len(EARLY), "joining disks are sent puts")
    rig.blank(A, B)
    rig.heal()
    rig.start(*rig.nodes)
    leave_it_alone(rig, client, keys)
    accept_the_loss(rig)
    expect_found(rig, keys, "what joining disks held is there once the survivors are accepted")


@scenario(nodes=7, production=True)
def disasters_strike_in_the_middle_of_moves(rig, client, seconds):
    """Random: some nodes are away or draining, the power fails, and three disks are blank or old. The disks say what must survive."""
    deadline = history.now() + seconds
    while history.now() < deadline:
        harmed, (away, drained) = rig.random.sample(rig.nodes, 3), rig.random.sample(rig.nodes, 2)
        with load.running(rig, (archive,)):
            time.sleep(1)
            rig.operate("drain", rig.name(drained), "--yes")
            rig.isolate(away)
            for node in harmed:
                time.sleep(rig.random.choice([0, 0.3, 3, 8]))
                rig.snapshot(node)
            time.sleep(rig.random.choice([0.1, 1, rig.rebuild_after_s + 1]))
        time.sleep(3)  # Were the last flushes not reported, their loss would be within the first limit.
        rig.kill(*rig.nodes)
        blank = harmed[: rig.random.randrange(3)]
        for node in harmed:
            rig.roll_back(node, rig.disks(node))
        rig.blank(*blank)
        keys = still_held(rig, rig.nodes)
        rig.heal()
        for node in rig.random.sample(rig.nodes, len(rig.nodes)):
            rig.start(node)
            time.sleep(rig.random.choice([0, 0, 1, rig.rebuild_after_s + 1]))
        rig.wait_for("the drain is called off", lambda: drained in blank or rig.operate("undrain", rig.name(drained)))
        if rig.random.random() < 0.5:
            leave_it_alone(rig, client, keys)
        wait_until_all_answer(rig)
        accept_the_loss(rig)
        expect_found(rig, keys, "what any disk held is there once the survivors are accepted")
        for node in blank:
            rig.wait_for("a blank disk is formatted", lambda: rig.operate("replace", rig.name(node), str(rig.disks(node)[0]), "--yes"))
        rig.wait_whole()


def declare_the_holders_lost(rig, client, before_accepting):
    """The operator is wrong: A and B, which alone have the objects, come back intact."""
    rig.kill(C, cleanly=True)
    put_all(rig, A, EARLY, size=2000)
    rig.kill(A, B)
    rig.start(C)
    for node in (A, B):
        rig.wait_for("a node is declared lost", lambda: rig.operate("declare-lost", rig.name(node), "--yes"))
    rig.start(A, B)
    wait_until_all_answer(rig)
    before_accepting()
    accept_the_loss(rig)
    expect_found(rig, EARLY, "what lost disks within reach hold is there once the survivors are accepted")


@scenario(nodes=6, rebuild_after_s=15, production=True)
def disks_that_were_declared_lost_return(rig, client, _seconds):
    declare_the_holders_lost(rig, client, lambda: leave_it_alone(rig, client, EARLY))


@scenario(nodes=6, rebuild_after_s=15, production=True)
def disks_that_were_declared_lost_return_and_are_accepted_at_once(rig, client, _seconds):
    declare_the_holders_lost(rig, client, lambda: None)


@scenario(nodes=6, rebuild_after_s=15, production=True)
def an_operator_tries_to_format_the_last_copies(rig, client, _seconds):
    """The command may be refused, or wait until the objects are elsewhere."""

    def replace():
        for node in (A, B) * 3:
            rig.operate("replace", rig.name(node), str(rig.disks(node)[0]), "--yes")
            time.sleep(1)
        leave_it_alone(rig, client, EARLY)

    declare_the_holders_lost(rig, client, replace)
