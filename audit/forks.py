"""Scenarios in which a restored registry is first reached by nodes that know no better."""

import time

import load
from rig import REGISTRY
from scenarios import WITNESSES, A, B, C, conclude, doubt_is_an_error, first_writes, later_writes, probe, scenario


def rebuild_registry(rig):
    rig.heal()
    rig.wait_for("the registry is rebuilt", lambda: rig.order("rebuild-registry"))


def trust_by_mistake(rig, node):
    """A node that went down with the registry would otherwise open no disk, and so put nothing else to the test."""
    rig.wait_for("the restored registry is trusted", lambda: rig.order("trust-registry", via=node))


def wait_for_a_second_history(rig, node, backed_up_at):
    rig.wait_for("the restored registry is written to", lambda: (rig.epoch(node) or 0) > backed_up_at)


def fork(rig, client, aware):
    """Each side has the registry to itself for long enough to give the other up. Then they meet without it."""
    unaware, long_enough_s = rig.others(*aware), rig.rebuild_after_s + 8

    def second_history():
        wait_for_a_second_history(rig, unaware[0], backed_up_at)
        probe(rig, client, WITNESSES, rig.nodes, long_enough_s)
        rig.cut(aware, [REGISTRY])
        probe(rig, client, WITNESSES, rig.nodes, 6)
        rebuild_registry(rig)

    rig.cut(unaware, [*aware, REGISTRY])
    rig.back_up_registry()
    backed_up_at = rig.epoch(unaware[0])
    time.sleep(long_enough_s)
    rig.restore_registry()
    rig.cut(aware, [*unaware, REGISTRY])
    rig.start_all(meanwhile=second_history)
    rig.wait_whole()


@scenario(nodes=5, disks=2)
def the_map_forks_under_load(rig, client, _seconds):
    """Those who know better are most of the nodes, and then the fewest that can take a write."""
    first_writes(rig)
    with load.running(rig, kinds=(load.hot, load.once, load.once, load.tagged)):
        for count in (3, 2):
            fork(rig, client, rig.random.sample(rig.nodes, count))
    conclude(rig, client)


@scenario()
def the_backup_takes_the_survivor_of_two_wiped_disks_for_current(rig, client, _seconds):
    """Just short of limit 6: only the folders of A and B tell that C has missed anything."""

    def second_history():
        trust_by_mistake(rig, C)
        with rig.alone(C):
            probe(rig, client, WITNESSES, rig.nodes, rig.rebuild_after_s + 8)
        rig.heal()
        probe(rig, client, WITNESSES, rig.nodes, 8)
        rebuild_registry(rig)

    first_writes(rig)
    rig.kill(C, cleanly=True)
    rig.back_up_registry()
    later_writes(rig)
    rig.kill(A, B)
    rig.wipe(rig.disks(A) + rig.disks(B))
    rig.restore_registry()
    rig.cut([A, B], [C, REGISTRY])
    rig.start_all(meanwhile=second_history)
    doubt_is_an_error(rig, client)
