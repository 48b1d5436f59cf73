"""Scenarios about requests that read and then write."""

import time

import episodes
import history
import load
from client import Client
from history import now
from scenarios import A, B, C, conclude, in_parallel, insist, scenario, witnesses

KILLS_AND_CUTS = [
    episodes.one_is_killed,
    episodes.one_is_killed_again_while_it_recovers,
    episodes.disks_are_slow_and_their_nodes_are_killed,
    episodes.one_is_paused,
    episodes.one_is_cut_off,
    episodes.links_come_and_go,
    episodes.the_cluster_splits,
    episodes.all_stutter,
    episodes.all_are_killed,
    episodes.all_are_killed_with_the_registry,
    episodes.outages_overlap,
    episodes.the_registry_is_paused_and_a_node_restarts,
]


@scenario(nodes=4, production=True, short=True)
def sixteen_clients_add_to_a_counter(rig, client, seconds):
    insist(rig, lambda: client.put(A, load.COUNTER, load.LEAST_BYTES))
    deadline = now() + seconds
    with load.running(rig, (*[load.counter] * 4, load.conditional)):
        while now() < deadline:
            rig.random.choice(KILLS_AND_CUTS)(rig)
            rig.wait_whole()
            time.sleep(1)
    conclude(rig, client)
    writes = [entry for entry in history.load(rig.folder) if entry.get("condition")]
    added = [entry["outcome"] for entry in writes if entry["key"] == load.COUNTER]
    count, acknowledged = client.get(A, load.COUNTER, must=True).get("size", 0) - load.LEAST_BYTES, added.count("acknowledged")
    rig.expect("R4", acknowledged <= count <= acknowledged + added.count("unknown"), f"{acknowledged} increments were acknowledged, and the counter is at {count}")
    for kind in ("put", "copy", "multipart", "delete"):
        rig.expect("S", any(e.get("how", e["op"]) == kind and e["outcome"] == "acknowledged" for e in writes), f"a conditional {kind} succeeds")


def race(rig, key, *steps):
    """Each step is given a client of its own, and begins after a random delay."""

    def run(client, step):
        time.sleep(client.random.choice([0, 0.002, 0.02]) * client.random.random())
        step(client, client.random.choice(rig.nodes), key)

    in_parallel(rig, run, steps)


def overwrite_or_delete(client, node, key):
    return client.put(node, key, 5000) if client.random.random() < 0.5 else client.delete(node, key)


@scenario(rebuild_after_s=600, production=True, short=True)
def copies_onto_themselves_race_puts_and_deletes(rig, client, _seconds):
    with load.running(rig, (load.hot,)):
        for key in witnesses("copied", 120):
            insist(rig, lambda: client.put(A, key, rig.random.choice([5000, 5000, 3 << 20])))
            race(rig, key, Client.copy_onto_itself, overwrite_or_delete)
            client.get(B, key)
            client.delete(C, key)
    conclude(rig, client)


@scenario(rebuild_after_s=600, production=True)
def copies_onto_themselves_race_tags(rig, client, _seconds):
    """A copy keeps the tags, so in either order the new ones stay."""
    for key in witnesses("copied", 120):
        insist(rig, lambda: client.put(A, key, rig.random.choice([5000, 3 << 20]), tagged=True))
        race(rig, key, Client.copy_onto_itself, Client.set_tags)
        client.get_tags(B, key)
        client.delete(C, key)


@scenario(rebuild_after_s=600, production=True)
def completions_are_repeated_around_later_writes(rig, client, _seconds):
    """A client that has timed out sends the completion again, perhaps while the first is still at work."""

    def complete(c, node, _key):
        c.complete(node, upload)

    def complete_and_write(c, node, key):
        if c.complete(node, upload)["outcome"] == "acknowledged":
            overwrite_or_delete(c, node, key)

    for slow in rig.nodes:
        with rig.all_misbehaving([slow], {"slowdown": 30}):
            for key in witnesses(f"repeated-{slow}", 100):
                if upload := client.send_parts(key, 20_000, lambda: rig.random.choice(rig.nodes)):
                    race(rig, key, complete_and_write, complete, complete, complete)
                    client.complete(B, upload)
                    client.get(C, key)
    conclude(rig, client)
