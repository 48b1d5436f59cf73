#!/usr/bin/env python3
"""Runs many nodes on this machine through the loss of a rack, and prints what each event costs.

The cluster starts, idles, and takes load with listings. A rack and a member of etcd are lost, the rack is given up, the
cluster becomes whole, and the rack returns. Each node and each member is a process, in namespaces that end with the run.
The load goes to the other racks, and every answer is checked. It exits with 1 if a request failed or took over a second.
It needs root, `unshare`, `ip`, `taskset`, `etcd` and boto3. See docs/bench.md.
"""

import argparse
import os
import resource
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from local_fleet import Counts, Fleet
from steady_load import Load, quantile_ms

LONGEST_MS = 1000
COSTS = f"{'event':26} seconds     calls   packets  deltas | etcd calls  writes  MB out   MiB | for a node: calls/s  cpu ms/s  peak MiB"
REQUESTS = f"{'event':26} requests  failed | p99 in ms: get    put   list | longest"


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("cairn", type=os.path.abspath, help="the program")
    add("--nodes", type=int, default=12, help="how many nodes")
    add("--disks", type=int, default=2, help="how many disks each has")
    add("--racks", type=int, default=4, help="how many racks")
    add("--rate", type=int, default=1000, help="requests a second; with 0 the run ends after the idle time")
    add("--listing-percent", type=float, default=2, help="the share of them that list a folder of 100 names")
    add("--bucket-options", default="", help="what `create-bucket` is given for the folders")
    add("--objects", type=int, default=10000, help="how many are stored")
    add("--idle", type=int, default=10, help="seconds with no load, once the nodes have had as long to calm down")
    add("--before", type=int, default=10, help="seconds of load before the rack goes")
    add("--buckets", type=int, default=0, help="make so many buckets first, and revoke a key a second for as long again")
    add("--after", type=int, default=20, help="seconds from then until it is given up; with 0 it stays")
    add("--restart-racks", type=int, default=0, help="last, restart so many racks in turn, by the runbook")
    add("--kill", action="store_true", help="close the rack's connections, where it would only go silent")
    add("--member", choices=["follower", "leader", "none"], default="follower", help="the member of etcd that goes with the rack")
    add("--election-ms", type=int, default=1000, help="etcd's election timeout, which is ten heartbeats")
    add("--patience", type=int, default=600, help="give up if an event takes more seconds")
    add("--memory-gib", type=float, default=16, help="give up if the nodes and their files take more")
    add("--dir", default="/dev/shm", help="where the disks' files go")
    add("--logs", type=os.path.abspath, help="keep the logs in this folder")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting of each node, such as cluster.memory_snapshots=true")
    add("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not 3 <= options.racks <= options.nodes or not 0 <= options.restart_racks < options.racks:
        parser.error("give three racks or more, a node for each, and fewer to restart than there are")
    return options


@dataclass
class Event:
    name: str
    began: float
    ended: float


class Ledger:
    """Prints the costs of each event as it ends. What lies between two counts for the second, but for processor time."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.events: list[Event] = []
        self.restart()

    def restart(self) -> None:
        self.since, self.counts = time.time(), self.fleet.counts()

    @contextmanager
    def event(self, name: str) -> Iterator[None]:
        fleet = self.fleet
        fleet.peak_mib, began, seconds_before = 0, time.time(), fleet.processor_seconds()
        yield
        fleet.check()
        seconds, ended = fleet.processor_seconds() - seconds_before, time.time()
        since, before = self.since, self.counts
        self.restart()
        self.events.append(Event(name, since, ended))
        made: Counts = defaultdict(float, {it: count - before[it] for it, count in self.counts.items()})
        nodes = sum(it not in fleet.paused for it in fleet.nodes.values())
        print(
            f"{name:26} {ended - began:7.1f} {made['calls']:9.0f} {made['packets']:9.0f} {made['epoch']:7.0f} |"
            f" {made['etcd_calls']:10.0f} {made['etcd_writes']:7.0f} {made['etcd_bytes'] / 1e6:7.2f}"
            f" {self.counts['etcd_resident'] / 2**20:5.0f} |"
            f" {made['calls'] / nodes / (ended - since):19.1f} {seconds * 1000 / nodes / (ended - began):9.2f} {fleet.peak_mib:9.0f}",
            flush=True,
        )


def lose_a_rack(fleet: Fleet, ledger: Ledger) -> None:
    options, rack = fleet.options, fleet.rack(1)
    members = [] if options.member == "none" else [fleet.member_that_is(options.member)]
    with ledger.event(f"a rack of {len(rack)} is lost"):
        if options.kill:
            fleet.end(rack, members, signal.SIGKILL)
        else:
            fleet.pause(rack, members)
        fleet.wait(options.after / 2)
    with ledger.event("it stays away"):
        fleet.wait(options.after / 2)
    with ledger.event("given up, until whole"):
        for node in rack:
            fleet.insist("give-up", f"n{node}")
        fleet.wait_until_whole()
    with ledger.event("it returns, until settled"):
        if not options.kill:
            fleet.end(rack, members, signal.SIGKILL)
        fleet.start_members(members)
        fleet.start_nodes(rack)
        fleet.wait_until_ready(rack)
        # The controller must first see that they are back.
        fleet.wait(5)
        fleet.insist("wait", f"--timeout={options.patience}s")


def make_tenants(fleet: Fleet) -> None:
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda it: fleet.post("create-bucket", name=f"tenant-{it}"), range(fleet.options.buckets)))
    for number in range(fleet.options.before):
        fleet.post("import-key", name=f"tenant-{number}", id=f"TENANTKEY{number:011}", secret=secrets.token_hex(20))


def revoke_keys(fleet: Fleet) -> None:
    began = time.time()
    for number in range(fleet.options.before):
        fleet.post("revoke-key", id=f"TENANTKEY{number:011}")
        fleet.wait(began + number + 1 - time.time())


def restart_rack(fleet: Fleet, number: int) -> None:
    zone, rack = f"--zone=rack{number}", fleet.rack(number)
    fleet.insist("maintenance", zone, "--for=1h")
    fleet.insist("safe-to-stop", zone, "--etcd-stays")
    fleet.end(rack, [], signal.SIGTERM)
    fleet.start_nodes(rack)
    fleet.wait_until_ready(rack)
    fleet.insist("end-maintenance", zone)


def report_requests(load: Load, events: list[Event]) -> bool:
    """Whether none failed or took too long."""
    print(f"\n{REQUESTS}")
    all_went_well = True
    for event in events:
        sent = load.between(event.began, event.ended + (event is events[-1]))
        get, put, listing = (quantile_ms(sent.latencies[kind], 0.99) for kind in ("get", "put", "list"))
        longest = max(quantile_ms(it, 1) for it in sent.latencies.values())
        failures = ", ".join(f"{count} {why}" for why, count in sent.failures.items())
        print(f"{event.name:26} {sent.requests:8} {sent.failures.total():7} | {get:14.0f} {put:6.0f} {listing:6.0f} | {longest:7.0f} {failures}")
        all_went_well &= not failures and longest <= LONGEST_MS
    return all_went_well


def run(options: argparse.Namespace) -> bool:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    fleet, everybody = Fleet(options), range(options.nodes)
    ledger = Ledger(fleet)
    print(COSTS, flush=True)
    with ledger.event("first start, until ready"):
        fleet.start_nodes(everybody)
        fleet.wait_until_whole()
        fleet.wait_until_ready(everybody)
    if options.buckets:
        with ledger.event(f"{options.buckets} buckets are made"):
            make_tenants(fleet)
    fleet.wait(options.idle)
    ledger.restart()
    with ledger.event("idle"):
        fleet.wait(options.idle)
    if not options.rate:
        return True

    load = Load(fleet, [it for it in everybody if not 1 <= it % options.racks <= max(1, options.restart_racks)])
    load.start()
    ledger.restart()
    ledger.events.clear()
    with ledger.event("steady load"):
        fleet.wait(options.before)
    if options.buckets:
        with ledger.event("a revocation a second"):
            revoke_keys(fleet)
    if options.after:
        lose_a_rack(fleet, ledger)
    if options.restart_racks:
        with ledger.event(f"{options.restart_racks} racks restart in turn"):
            for number in range(1, options.restart_racks + 1):
                restart_rack(fleet, number)
            fleet.wait_until_whole()
    load.stop()
    return report_requests(load, ledger.events)


def main() -> int:
    options = arguments()
    if options.inside:
        return int(not run(options))
    with tempfile.TemporaryDirectory(prefix="cairn-rack-", dir=options.dir) as folder:
        namespaces = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
        status = subprocess.run([*namespaces, sys.executable, "-B", *sys.argv, "--inside", folder], check=False).returncode
        if options.logs:
            os.makedirs(options.logs, exist_ok=True)
            for log in Path(folder).glob("*.log"):
                shutil.copy(log, options.logs)
        return status


if __name__ == "__main__":
    sys.exit(main())
