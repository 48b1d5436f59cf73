"""Scenarios with a key that is taken away."""

import json

from client import BUCKET, Client
from forks import rebuild_registry, trust_by_mistake, wait_for_a_second_history
from rig import REGISTRY
from scenarios import KEPT, A, B, C, conclude, first_writes, insist, scenario


def new_client(rig, right):
    key = json.loads(rig.admin(A, "/v1/commands", {"command": "create-key", "name": right})[1])["key"]
    rig.wait_for("a right is granted", lambda: rig.order("grant", id=key["id"], right=right, bucket=BUCKET))
    return Client({**rig.cluster, "access_key": key["id"], "secret_key": key["secret"]}, rig.recorder, key["id"])


def revoke(rig, thief):
    rig.wait_for("a key is revoked", lambda: rig.order("revoke-key", id=thief.cluster["access_key"]))


def wait_until_denied(rig, thief, nodes):
    for node in nodes:
        rig.wait_for("a revoked key is denied", lambda: thief.call(node, "GET", KEPT[0]).status == 403)


def expect_no_writes(rig, thief, nodes):
    for node in nodes:
        for entry in (thief.put(node, KEPT[1], 5000), thief.delete(node, KEPT[2]), thief.set_tags(node, KEPT[3])):
            rig.expect("K", entry["outcome"] != "acknowledged", f"a key without the right cannot {entry['op']} through node {node}")


def expect_nothing(rig, thief, nodes):
    expect_no_writes(rig, thief, nodes)
    for node in nodes:
        for entry in (thief.get(node, KEPT[0]), thief.get_tags(node, KEPT[0]), thief.list(node, f"{BUCKET}/")):
            rig.expect("K", entry["outcome"] == "failed", f"a revoked key cannot {entry['op']} through node {node}")


@scenario(rebuild_after_s=600)
def keys_are_revoked_while_nodes_are_away(rig, client, _seconds):
    first_writes(rig)
    reader = new_client(rig, "read")
    for node in rig.nodes:
        rig.expect("K", reader.get(node, KEPT[0])["outcome"] == "found", "a new right holds at once on every node")
    expect_no_writes(rig, reader, rig.nodes)

    thief = new_client(rig, "write")
    slow = thief.put(B, KEPT[1], 3 << 20, midway=lambda: (revoke(rig, thief), wait_until_denied(rig, thief, [B])))
    rig.expect("K", slow["outcome"] == "refused", "a put does not outlive its key by sending slowly")

    for strike, lift in [(rig.pause, rig.resume), (rig.kill, rig.start), (rig.isolate, lambda _: None)]:
        thief = new_client(rig, "write")
        insist(rig, lambda: thief.put(C, KEPT[1], 5000))
        strike(C)
        revoke(rig, thief)
        rig.cut([C], [REGISTRY])
        lift(C)
        rig.wait_for("a node without the registry drops a key", lambda: thief.cluster["access_key"] not in rig.admin(C, "/v1/status")[1] and rig.epoch(C))
        expect_nothing(rig, thief, [C])
        rig.heal()
        wait_until_denied(rig, thief, rig.nodes)
        rig.kill(*rig.nodes)
        rig.start(*rig.nodes)
        for _ in range(20):
            expect_nothing(rig, thief, rig.nodes)
        rig.wait_whole()
    conclude(rig, client)


@scenario(rebuild_after_s=600)
def a_backup_brings_back_a_revoked_key(rig, client, _seconds):
    """C has missed the revocation, and follows the restored registry. A and B lose power just after it."""

    def second_history():
        trust_by_mistake(rig, C)
        wait_for_a_second_history(rig, C, backed_up_at)
        expect_nothing(rig, thief, [A, B])
        rebuild_registry(rig)

    first_writes(rig)
    thief = new_client(rig, "write")
    insist(rig, lambda: thief.put(C, KEPT[1], 5000))
    backed_up_at = rig.epoch(C)
    rig.kill(C, cleanly=True)  # Were it only cut off, the kernel might still deliver the news once the registry is dead.
    rig.back_up_registry()
    revoke(rig, thief)
    wait_until_denied(rig, thief, [A, B])
    rig.kill(A, B)
    rig.restore_registry()
    rig.cut([A, B], [C, REGISTRY])
    rig.start_all(meanwhile=second_history)
    rig.wait_whole()
    expect_nothing(rig, thief, rig.nodes)
    conclude(rig, client)
