#!/usr/bin/env python3
"""Runs a cluster on this machine under load, takes a rack away, and counts etcd's calls and bytes.

Each node and each of three members of etcd is a process, in a network namespace that ends with the run. `cairn bench`
sends the load to the other racks and checks every answer. It exits with 1 if a request failed or an answer was wrong.
It needs root, `unshare`, `ip` and `etcd`. See docs/bench.md.
"""

import argparse
import json
import os
import resource
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from rigs import COLUMNS, Counts, Process, etcd_command, etcd_counts, fetch, process_counts, row, spawn, total

MEMBERS = [f"127.0.2.{number}" for number in (1, 2, 3)]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("cairn", type=os.path.abspath, help="the program")
    add("--nodes", type=int, default=12, help="how many nodes")
    add("--disks", type=int, default=2, help="how many disks each has")
    add("--racks", type=int, default=3, help="how many racks")
    add("--rate", type=int, default=1000, help="requests a second")
    add("--objects", type=int, default=10000, help="how many are stored")
    add("--before", type=int, default=10, help="seconds of load before the rack goes")
    add("--after", type=int, default=20, help="seconds of load after that; with 0 it stays")
    add("--every", type=int, default=5, help="seconds for each line of the table")
    add("--kill", action="store_true", help="close the rack's connections, where it would only go silent")
    add("--member", choices=["follower", "leader"], help="the member of etcd that goes with the rack")
    add("--election-ms", type=int, default=1000, help="etcd's election timeout, which is ten heartbeats")
    add("--never-restored", action="store_true", help="found the cluster with that promise")
    add("--memory-gib", type=float, default=16, help="give up if the nodes take more")
    add("--dir", default="/dev/shm", help="where the disks' files go")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting of each node, such as cluster.rebuild_after=20s")
    add("--inside", type=Path, help=argparse.SUPPRESS)
    return parser.parse_args()


def address(node: int) -> str:
    return f"127.1.{node // 250}.{node % 250 + 1}"


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.folder: Path = options.inside
        self.nodes: list[Process] = []
        self.members = {it: spawn(self.folder / f"{it}.log", etcd_command(it, MEMBERS, self.folder, options.election_ms)) for it in MEMBERS}
        self.wait_until("etcd serves", lambda: all(fetch(host, 2379, "/health") for host in MEMBERS))
        # Each member of etcd would otherwise get no more processor time than one node.
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[len(cores) // 3 :])
        self.start_nodes()
        os.sched_setaffinity(0, cores)
        self.wait_until("the cluster is whole", lambda: fetch(address(0), 9001, "/health/whole") is not None)

    def start_nodes(self) -> None:
        options, folder = self.options, self.folder
        (folder / "hosts").write_text("".join(f"{address(it)} rack{it % options.racks} n{it}\n" for it in range(options.nodes)))
        command = [options.cairn, "setup", f"{folder}/hosts", f"--out={folder}/cluster", f"--state-dir={folder}/{{name}}-state"]
        command += ["--etcd", ",".join(f"http://{host}:2379" for host in MEMBERS)]
        command += ["--disks", ",".join(f"{folder}/{{name}}-disk{disk}" for disk in range(options.disks))]
        command += [f"--set={it}" for it in ("storage.file_size=256MiB", "storage.cache_size=16MiB", "threads=2", *options.set)]
        command += ["--never-restored"] * options.never_restored
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        for it in range(options.nodes):
            command = [options.cairn, "node", f"--config={folder}/cluster/nodes/n{it}.toml", "--format"]
            self.nodes.append(spawn(folder / f"n{it}.log", command))

    def wait_until(self, what: str, condition: Callable[[], bool]) -> None:
        began = time.monotonic()
        while not condition():
            self.usage()
            if time.monotonic() - began > 600:
                sys.exit(f"gave up waiting until {what}")
            time.sleep(0.5)
        print(f"{what} after {time.monotonic() - began:.0f} s", flush=True)

    def usage(self) -> Counts:
        """What the nodes take together. Ends the run if one has ended, or they take too much memory."""
        for number, node in enumerate(self.nodes):
            if node.returncode is None and node.poll() is not None:
                sys.exit(f"n{number} has ended:\n" + (self.folder / f"n{number}.log").read_text()[-2000:])
        counts = process_counts([it.pid for it in self.nodes if it.returncode is None])
        if counts["gib"] > self.options.memory_gib:
            sys.exit(f"the nodes take {counts['gib']:.1f} GiB; raise --memory-gib if this machine has more")
        killed = resource.getrusage(resource.RUSAGE_CHILDREN)
        counts["node_seconds"] += killed.ru_utime + killed.ru_stime
        return counts

    def sample(self, pages: dict[str, str]) -> Counts:
        """The counts so far. `pages` keeps the last metrics of a member that has gone."""
        pages.update((host, page) for host in self.members if (page := fetch(host, 2379, "/metrics")))
        return {"at": time.time(), **etcd_counts("\n".join(pages.values())), **self.usage()}

    def lose_rack(self, pages: dict[str, str]) -> None:
        options = self.options
        lost = self.nodes[1 :: options.racks]
        if options.member:
            is_leader = options.member == "leader"
            lost.append(self.members.pop(next(it for it in MEMBERS if total(pages[it], "etcd_server_is_leader") == is_leader)))
        for process in lost:
            process.send_signal(signal.SIGKILL if options.kill else signal.SIGSTOP)
        for process in lost if options.kill else []:
            process.wait()


def run(options: argparse.Namespace) -> int:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(options)
    report, duration = cluster.folder / "report.json", options.before + options.after
    bench = [options.cairn, "bench", f"--cluster={cluster.folder}/cluster", f"--objects={options.objects}", "--size=4KiB", "--threads=4"]
    bench += [f"--rate={options.rate}", "--nodes", ",".join(f"n{it}" for it in range(options.nodes) if it % options.racks != 1)]
    bench += [f"--resume={cluster.folder}/objects", "--connections=16000"]
    subprocess.run([*bench, "--duration=1s"], stdout=subprocess.DEVNULL, check=True)
    start = int(time.time()) + 6
    load = subprocess.Popen([*bench, f"--duration={duration}s", f"--start-at={start}", f"--json={report}"], stdout=subprocess.DEVNULL)

    pages: dict[str, str] = {}
    marks = [*range(0, options.before, options.every), *range(options.before, duration, options.every), duration]
    samples = []
    for second in marks:
        time.sleep(max(0, start + second - time.time()))
        samples.append(cluster.sample(pages))
        if second == options.before < duration:
            cluster.lose_rack(pages)
    status = load.wait()
    if not report.exists():
        return status

    results = json.loads(report.read_text())
    seconds, summary = results["measurements"]["seconds"], results["summary"]
    print(f"Second 0 is when the rack goes. Latencies are in ms.\n{COLUMNS}")
    for at, first in enumerate(marks[:-1]):
        print(row(first - options.before, seconds[first : marks[at + 1]], samples[at], samples[at + 1]))
    print("The cluster is " + ("not " if fetch(address(0), 9001, "/health/whole") is None else "") + "whole.")
    stored = int(subprocess.run(["du", "-sm", cluster.folder], capture_output=True, check=False).stdout.split()[0])
    print(f"{summary['wrong_answers']} wrong answers; errors: {summary['errors'] or 'none'}; {stored} MiB of files")
    return int(bool(status or summary["errors"]))


def main() -> int:
    options = arguments()
    if options.inside:
        return run(options)
    with tempfile.TemporaryDirectory(prefix="cairn-rack-", dir=options.dir) as folder:
        namespaces = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
        return subprocess.run([*namespaces, sys.executable, *sys.argv, "--inside", folder], check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
