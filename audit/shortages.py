"""Scenarios in which nodes fail while the registry, or memory, is not to be had."""

import time

import history
import load
from client import BUCKET
from rig import REGISTRY
from scenarios import WITNESSES, conclude, cut_the_power, first_writes, in_parallel, insist, later_writes, probe, scenario


@scenario(production=True)
def nodes_die_while_the_registry_is_paused(rig, client, _seconds):
    """Each time another node is behind, and may not know it. Reads can hear neither the third member nor the registry."""
    first_writes(rig)
    with load.running(rig, (load.hot, load.once, load.conditional, load.tagged)):
        for behind, dead, well in (rig.nodes[n:] + rig.nodes[:n] for n in range(3)):
            rig.isolate(behind)
            later_writes(rig, well)
            rig.pause(REGISTRY)
            rig.kill(dead)
            rig.heal()
            probe(rig, client, WITNESSES, [behind, well], 3)
            rig.start(dead)
            probe(rig, client, WITNESSES, rig.nodes, 3)
            rig.resume(REGISTRY)
            rig.wait_whole()
    conclude(rig, client)


@scenario(disks=3, rebuild_after_s=600)
def nodes_fail_while_requests_wait_for_memory(rig, client, _seconds):
    """Whatever is refused or cut short must give its memory back, so afterwards each node takes large puts again."""
    rig.kill(*rig.nodes, REGISTRY, cleanly=True)
    rig.command += ["--set", "s3.client_memory_mib=16", "--set", "s3.stall_timeout_s=3"]
    rig.start_all()
    with load.running(rig, (load.hot, load.once, load.conditional, *[load.big] * 16)):
        for node in rig.nodes:
            rig.pause(node)
            time.sleep(3)
            rig.resume(node)
            time.sleep(2)
            cut_the_power(rig, rig.others(node)[0])
            time.sleep(3)
    rig.expect("S", any(entry.get("error") == "SlowDown" for entry in history.load(rig.folder)), "memory runs short")
    rig.wait_whole()
    for node in rig.nodes:
        in_parallel(rig, lambda c, n: insist(rig, lambda: c.put(node, f"{BUCKET}/afterwards/{n}", 6 << 20)), range(4))
    conclude(rig, client)
