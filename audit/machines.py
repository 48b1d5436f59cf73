"""Scenarios in which a whole machine is wrong: its clock, its identity, its memory, or what it says of its health."""

import shutil
import time

import load
from client import BUCKET, Client
from guest import Guest
from history import now
from rig import REGISTRY
from scenarios import (
    KEPT, VIRTUAL_MACHINES, WITNESSES, A, B, C,
    conclude, cut_the_power, first_writes, in_parallel, later_writes, probe, put_all, read_all, scenario, witnesses,
)  # fmt: skip

EIGHT_DAYS_S = 8 * 86_400
UPLOAD_LIFETIME_S = 30


@scenario(rebuild_after_s=600, production=True, settings={"upload_lifetime": f"{UPLOAD_LIFETIME_S}s"})
def one_clock_is_eight_days_ahead_of_open_uploads(rig, client, _seconds):
    """The sweep runs once in an upload's lifetime, so uploads are kept open across two of them."""

    def upload_slowly(c, number):
        time.sleep(number)
        begun = now()
        if upload := c.send_parts(f"{BUCKET}/slow/{number}", 5000, lambda: B):
            time.sleep(UPLOAD_LIFETIME_S / 3)
            completion = c.complete(C, upload)
            expired = completion["outcome"] == "refused" and completion["answered"] and now() - begun < UPLOAD_LIFETIME_S
            rig.expect("S", not expired, f"an upload is not expired early: {completion['error']}")

    rig.clock_ahead_s[A] = EIGHT_DAYS_S
    cut_the_power(rig, A)
    in_parallel(rig, upload_slowly, range(2 * UPLOAD_LIFETIME_S), width=2 * UPLOAD_LIFETIME_S)
    del rig.clock_ahead_s[A]
    cut_the_power(rig, A)
    conclude(rig, client)


def expect_honest_health(rig, client, trouble):
    """A load balancer goes by this. The node has half a minute to find out."""

    def lies():
        reads = in_parallel(rig, lambda c, key: c.get(A, key), KEPT[:8])
        return all(read["outcome"] == "failed" for read in reads) and rig.admin(A, "/health/ready")[0] == 200

    deadline = now() + 30
    while now() < deadline and (lies() or client.get(A, KEPT[0])["error"] == "NotSent"):
        time.sleep(0.5)
    rig.expect("H", not any(lies() for _ in range(3)), f"a node that {trouble} serves, or says that it is not ready")


def wait_until_ready(rig):
    rig.wait_for("every node is ready again", lambda: all(rig.admin(node, "/health/ready")[0] == 200 for node in rig.nodes))


@scenario(rebuild_after_s=600, production=True, cache="0B", short=True)
def a_node_that_cannot_serve_is_not_ready(rig, client, _seconds):
    first_writes(rig)
    for also in ([REGISTRY], []):
        rig.cut([A], [B, C, *also])
        expect_honest_health(rig, client, "is cut off" if also else "reaches only the registry")
        rig.heal()
        wait_until_ready(rig)
    with rig.all_misbehaving(rig.nodes, {"faults": {"failed": True}}):
        time.sleep(1)
        client.put(A, f"{BUCKET}/doomed", 5000)
        expect_honest_health(rig, client, "finds no working disk")
    rig.wait_whole()
    rig.clock_ahead_s[A] = EIGHT_DAYS_S
    cut_the_power(rig, A)
    time.sleep(3)
    expect_honest_health(rig, client, "has a wrong clock")
    del rig.clock_ahead_s[A]
    cut_the_power(rig, A)
    wait_until_ready(rig)
    conclude(rig, client)


@scenario(nodes=4, production=True, short=True)
def a_clone_of_a_node_starts_at_another_address(rig, client, _seconds):
    """Its disks are a little old. Whatever it answers is judged too."""
    first_writes(rig)
    ids, home, address = rig.disk_ids(B), rig.home(A).with_name("clone"), "127.0.0.99"
    with load.running(rig, (load.hot, load.once)):
        rig.snapshot(A)
        shutil.move(rig.folder / f"snapshot-{A}", home)
        rig.configure(home, rig.address(A), address)
        later_writes(rig)
        time.sleep(3)
        clone = rig.spawn([rig.binary, "node", "--config", home / "cairn.toml"], "clone.log")
        misled = Client({**rig.cluster, "nodes": [{"s3": f"http://{address}:9000"}]}, rig.recorder, "clone")
        deadline = now() + 2 * rig.rebuild_after_s + 4
        while now() < deadline:
            misled.get(0, rig.random.choice(WITNESSES))
            time.sleep(0.05)
        rig.expect_same_disks(ids, B, "the disks of a node that is running stay in service beside its clone")
        read_all(rig, WITNESSES, rig.nodes, must=True)
        clone.kill()
    conclude(rig, client)
    rig.expect_same_disks(ids, B, "the disks of a node outlast its clone")


def revert_a_running_machine(rig, client, before_the_snapshot, after_it):
    """C misses the later writes, A forgets them, and B is cut off. The snapshot is from well before A's last report."""
    guest = Guest(rig, A)
    first_writes(rig)
    with load.running(rig, (load.once,)):
        before_the_snapshot()
        guest.take_snapshot()
        after_it()
        later_writes(rig, B)
        time.sleep(10)
    # No request is open at this moment: one on a connection that the guest forgets would never get an answer.
    rig.isolate(B)
    guest.revert()
    probe(rig, client, WITNESSES, [A, C], 1)  # At once, before the node has had time to look at anything.
    with load.running(rig, (load.once,)):
        probe(rig, client, WITNESSES, [A, C], 2 * rig.rebuild_after_s + 20)
    rig.heal()
    conclude(rig, client)


def leave_c_behind(rig):
    rig.cut([C], [A, B])
    put_all(rig, B, witnesses("that-put-c-behind", 600), size=100)
    time.sleep(6)


@scenario(production=True, settings=VIRTUAL_MACHINES)
def a_virtual_machine_is_reverted_to_before_an_outage(rig, client, _seconds):
    revert_a_running_machine(rig, client, lambda: None, lambda: leave_c_behind(rig))


@scenario(rebuild_after_s=30, production=True, settings=VIRTUAL_MACHINES)
def a_virtual_machine_is_reverted_within_an_outage(rig, client, _seconds):
    """The map has not changed since the snapshot, so only A's flush counts can tell."""
    revert_a_running_machine(rig, client, lambda: leave_c_behind(rig), lambda: None)
