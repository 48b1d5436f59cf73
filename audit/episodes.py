"""The faults of the random runs. Each begins with the cluster whole, and lifts what it imposed.

An episode destroys data on one node at most, and rot keeps to node 0, so that a good copy of
everything always remains and every key must be readable at the end.
"""

import shutil
import time

from rig import REGISTRY, copy_sparse

ROTTEN = 0
EPISODES = []


def episode(function):
    EPISODES.append(function)
    return function


def linger(rig, longest_s=4):
    time.sleep(rig.random.uniform(0.3, longest_s))


def linger_perhaps_until_given_up(rig):
    time.sleep(rig.random.choice([0.5, 2, 5, rig.rebuild_after_s + 8]))


def some(rig, count):
    return rig.random.sample(rig.nodes, count)


@episode
def one_is_killed(rig):
    [node] = some(rig, 1)
    rig.kill(node, cleanly=rig.random.random() < 0.3)
    linger_perhaps_until_given_up(rig)
    rig.start(node)


@episode
def one_is_killed_again_while_it_recovers(rig):
    [node] = some(rig, 1)
    for _ in range(5):
        rig.kill(node)
        rig.start(node)
        time.sleep(rig.random.uniform(0.02, 1))


@episode
def one_is_paused(rig):
    [node] = some(rig, 1)
    rig.pause(node)
    linger_perhaps_until_given_up(rig)
    rig.resume(node)


@episode
def one_has_a_wrong_clock(rig):
    """By ten minutes, which signatures still allow."""
    [node] = some(rig, 1)
    for clocks in ({node: rig.random.choice([-600, 600])}, {}):
        rig.kill(node, cleanly=True)
        rig.clock_ahead_s = clocks
        rig.start(node)
        linger(rig)


@episode
def all_stutter(rig):
    for _ in range(25):
        who = rig.random.choice([*rig.nodes, REGISTRY])
        rig.pause(who)
        time.sleep(rig.random.uniform(0.01, 0.4))
        rig.resume(who)


@episode
def one_is_cut_off(rig):
    [node] = some(rig, 1)
    unreachable = rig.others(node) + rig.random.choice([[], [REGISTRY]])
    rig.cut([node], unreachable)
    with rig.alone(node, reaches_registry=REGISTRY not in unreachable):
        linger_perhaps_until_given_up(rig)
    rig.heal()


@episode
def links_come_and_go(rig):
    everyone = [*rig.nodes, REGISTRY]
    links = [(a, b) for a in everyone for b in everyone if a != b]
    for _ in range(5):
        rig.random.choice([rig.block, rig.block_calls])([link for link in links if rig.random.random() < 0.2])
        linger(rig, 3)
    rig.heal()


@episode
def puts_reach_one_disk_while_readers_change_sides(rig):
    [node] = some(rig, 1)
    rig.block_bodies([(node, other) for other in rig.others(node)])
    for _ in range(6):
        [away] = some(rig, 1)
        rig.cut([away], rig.others(away))
        linger(rig, 1.5)
    rig.heal()
    rig.block_bodies([])


@episode
def the_cluster_splits(rig):
    side = some(rig, len(rig.nodes) // 2)
    rig.cut([*side, REGISTRY], rig.others(*side))
    linger_perhaps_until_given_up(rig)
    rig.heal()


@episode
def all_are_killed(rig):
    rig.kill(*rig.nodes)
    for node in some(rig, len(rig.nodes)):
        rig.start(node)
        linger(rig, 1.5)


@episode
def all_are_killed_with_the_registry(rig):
    rig.kill(REGISTRY, *rig.nodes)
    rig.start_all()


@episode
def all_are_killed_and_one_returns_empty(rig):
    rig.kill(*rig.nodes)
    rig.wipe(rig.disks(*some(rig, 1)))
    rig.start(*rig.nodes)


@episode
def all_but_one_are_down(rig):
    node, *rest = some(rig, len(rig.nodes))
    strike, lift = rig.random.choice([(rig.kill, rig.start), (rig.pause, rig.resume)])
    strike(*rest)
    with rig.alone(node):
        linger_perhaps_until_given_up(rig)
    lift(*rest)


@episode
def outages_overlap(rig):
    away, *rest = some(rig, len(rig.nodes))
    rig.kill(away)
    for node in [*rest, away]:
        linger(rig, 2)
        rig.kill(node)
        rig.start(away)
        away = node
    rig.start(away)


@episode
def the_registry_is_paused_and_a_node_restarts(rig):
    [node] = some(rig, 1)
    rig.pause(REGISTRY)
    linger(rig)
    rig.kill(node)
    linger(rig, 2)
    rig.start(node)
    linger(rig, 2)
    rig.resume(REGISTRY)


@episode
def one_sleeps_through_the_restart_of_the_others(rig):
    sleeper, *rest = some(rig, len(rig.nodes))
    rig.pause(sleeper)
    linger(rig)
    rig.kill(*rest)
    rig.start(*rest)
    linger(rig, 5)
    rig.cut([sleeper], [REGISTRY])
    rig.resume(sleeper)
    linger(rig)
    rig.heal()


def return_without_the_latest_writes(rig, lose):
    """C is cut off, A and B take writes, A loses them, and then only A and C can talk."""
    a, b, c = some(rig, 3)
    if rig.random.random() < 0.5:
        rig.snapshot(a)
    else:
        rig.kill(a, cleanly=True)
        rig.snapshot(a)
        if rig.random.random() < 0.5:
            rig.wipe(rig.disks(a))  # So the snapshot is of disks that the cluster has since replaced.
        rig.start(a)
        rig.wait_whole()
    if rig.random.random() < 0.7:
        rig.isolate(c)
    time.sleep(5)
    rig.kill(a, cleanly=rig.random.random() < 0.3)
    lose(a)
    rig.isolate(b)
    rig.start(a)
    linger_perhaps_until_given_up(rig)
    rig.heal()
    shutil.rmtree(rig.folder / f"snapshot-{a}", ignore_errors=True)


@episode
def one_returns_empty(rig):
    return_without_the_latest_writes(rig, lambda node: rig.wipe(rig.disks(node)[rig.random.randrange(2) :]))


@episode
def one_returns_with_an_old_disk(rig):
    return_without_the_latest_writes(rig, lambda node: rig.roll_back(node, rig.disks(node)[rig.random.randrange(2) :]))


@episode
def one_returns_from_a_snapshot_of_its_machine(rig):
    return_without_the_latest_writes(rig, rig.roll_back)


@episode
def one_returns_with_its_disks_swapped(rig):
    [node] = some(rig, 1)
    first, second = rig.disks(node)
    rig.kill(node)
    spare = first.rename(first.with_name("spare"))
    second.rename(first)
    spare.rename(second)
    rig.start(node)


@episode
def one_returns_with_a_copy_of_anothers_disk(rig):
    node, other = some(rig, 2)
    rig.kill(node)
    copy_sparse(rig.disks(other)[0], rig.disks(node)[0])
    rig.start(node)
    linger(rig)
    rig.kill(node)  # A node rightly leaves another's disk alone, so it has to be taken out again.
    rig.wipe(rig.disks(node)[:1])
    rig.start(node)


@episode
def one_is_drained_while_others_crash(rig):
    name = rig.name(*some(rig, 1))
    for command in ("drain", "undrain"):
        rig.order(command, node=name)
        for node in some(rig, 2):
            linger(rig, 2)
            rig.kill(node)
            rig.start(node)
        rig.wait_whole()
    rig.order("undrain", node=name)


@episode
def one_is_declared_lost_while_it_sleeps(rig, commands=("declare-lost", "give-up")):
    node, other = some(rig, 2)
    rig.pause(node)
    time.sleep(6)
    command = rig.random.choice(commands)
    obeyed = rig.order(command, via=other, node=rig.name(node))
    linger(rig)
    rig.cut([node], [REGISTRY])
    rig.resume(node)
    linger(rig)
    rig.heal()
    if obeyed and command == "declare-lost":
        replace_lost_disks(rig, node, via=other)


def replace_lost_disks(rig, node, via):
    """They may never be used again, so an operator has to. With nodes to spare, the rebuild must not wait for that."""
    if len(rig.nodes) > 3:
        rig.wait_whole()
    name = rig.name(node)
    for disk in rig.disks(node):
        rig.wait_for("a lost disk is out of use, and is replaced", lambda: rig.order("replace", via=via, node=name, disk=str(disk)))


@episode
def sectors_rot(rig):
    rig.flip_bits(ROTTEN, 150)
    rig.misplace_sectors(ROTTEN, 20)
    linger(rig)
    rig.kill(ROTTEN)
    rig.flip_bits(ROTTEN, 150)
    rig.start(ROTTEN)


@episode
def a_disk_goes_back_in_time_under_a_running_node(rig):
    rig.snapshot(ROTTEN)
    linger(rig)
    rig.roll_back_in_place(ROTTEN, rig.random.choice(rig.disks(ROTTEN)))
    linger(rig)
    rig.kill(ROTTEN)
    rig.start(ROTTEN)


@episode
def a_disk_lies(rig):
    faults = {"read_error": 0.02, "read_flip": 0.05, "write_flip": 0.02, "misdirected_write": 0.01}
    with rig.misbehaving(rig.random.choice(rig.disks(ROTTEN)), {"faults": faults}):
        linger(rig, 6)


@episode
def disks_are_slow_and_their_nodes_are_killed(rig):
    a, b = some(rig, 2)
    with rig.misbehaving(rig.disks(a)[0], {"slowdown": 300}), rig.misbehaving(rig.disks(b)[0], {"slowdown": 100}):
        linger(rig, 6)
        rig.kill(a, b)
    rig.start(a, b)
