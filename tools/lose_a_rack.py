#!/usr/bin/env python3
"""Runs a cluster on this machine under load, takes a rack away, and counts etcd's calls and bytes.

Each node and each of three members of etcd is a process, in a network namespace that ends with the run. `cairn bench`
sends the load to the other racks and checks every answer. It exits with 1 if a request failed or an answer was wrong.
It needs root, `unshare`, `ip` and `etcd`. See docs/bench.md.
"""

import argparse
import http.client
import json
import os
import re
import resource
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Process = subprocess.Popen[bytes]
MEMBERS = [f"127.0.2.{number}" for number in (1, 2, 3)]
COLUMNS = "second  requests  failed  get p99  put p99  longest | etcd calls/s  KB/s in  KB/s out  cores | nodes' cores  GiB  threads"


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
    add("--memory-gib", type=float, default=16, help="give up if the nodes take more")
    add("--dir", default="/dev/shm", help="where the disks' files go")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting of each node, such as cluster.rebuild_after=20s")
    add("--inside", type=Path, help=argparse.SUPPRESS)
    return parser.parse_args()


def fetch(host: str, port: int, path: str) -> str | None:
    connection = http.client.HTTPConnection(host, port, timeout=30)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.read().decode() if response.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def total(pages: str, metric: str) -> float:
    return sum(map(float, re.findall(rf"^{metric}(?:{{.*}})? (\S+)$", pages, re.MULTILINE)))


def address(node: int) -> str:
    return f"127.1.{node // 250}.{node % 250 + 1}"


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.folder: Path = options.inside
        self.nodes: list[Process] = []
        self.members = {host: self.start_member(host) for host in MEMBERS}
        self.wait_until("etcd serves", lambda: all(fetch(host, 2379, "/health") for host in MEMBERS))
        self.start_nodes()
        self.wait_until("the cluster is whole", lambda: fetch(address(0), 9001, "/health/whole") is not None)

    def spawn(self, name: str, command: list[str]) -> Process:
        with (self.folder / f"{name}.log").open("a") as log:
            # Linux may share processors out by session, and each process stands for a machine.
            return subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def start_member(self, host: str) -> Process:
        command = ["etcd", f"--name={host}", f"--data-dir={self.folder / host}"]
        command += [f"--{name}-client-urls=http://{host}:2379" for name in ("listen", "advertise")]
        command += [f"--{name}-peer-urls=http://{host}:2380" for name in ("listen", "initial-advertise")]
        command += [f"--election-timeout={self.options.election_ms}", f"--heartbeat-interval={self.options.election_ms // 10}"]
        return self.spawn(host, [*command, "--initial-cluster=" + ",".join(f"{it}=http://{it}:2380" for it in MEMBERS)])

    def start_nodes(self) -> None:
        options, folder = self.options, self.folder
        (folder / "hosts").write_text("".join(f"{address(it)} rack{it % options.racks} n{it}\n" for it in range(options.nodes)))
        command = [options.cairn, "setup", f"{folder}/hosts", f"--out={folder}/cluster", f"--state-dir={folder}/{{name}}-state"]
        command += ["--etcd", ",".join(f"http://{host}:2379" for host in MEMBERS)]
        command += ["--disks", ",".join(f"{folder}/{{name}}-disk{disk}" for disk in range(options.disks))]
        command += [f"--set={it}" for it in ("storage.file_size=256MiB", "storage.cache_size=16MiB", "threads=2", *options.set)]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        for it in range(options.nodes):
            self.nodes.append(self.spawn(f"n{it}", [options.cairn, "node", f"--config={folder}/cluster/nodes/n{it}.toml", "--format"]))

    def wait_until(self, what: str, condition: Callable[[], bool]) -> None:
        began = time.monotonic()
        while not condition():
            self.usage()
            if time.monotonic() - began > 600:
                sys.exit(f"gave up waiting until {what}")
            time.sleep(0.5)
        print(f"{what} after {time.monotonic() - began:.0f} s", flush=True)

    def usage(self) -> dict[str, float]:
        """What the nodes take together. Ends the run if one has ended, or they take too much memory."""
        for number, node in enumerate(self.nodes):
            if node.returncode is None and node.poll() is not None:
                sys.exit(f"n{number} has ended:\n" + (self.folder / f"n{number}.log").read_text()[-2000:])
        stats = [Path(f"/proc/{it.pid}/stat").read_text().rsplit(")")[-1].split() for it in self.nodes if it.returncode is None]
        pages = [Path(f"/proc/{it.pid}/statm").read_text().split() for it in self.nodes if it.returncode is None]
        gib = sum(int(it[1]) - int(it[2]) for it in pages) * resource.getpagesize() / 2**30
        if gib > self.options.memory_gib:
            sys.exit(f"the nodes take {gib:.1f} GiB; raise --memory-gib if this machine has more")
        killed = resource.getrusage(resource.RUSAGE_CHILDREN)
        seconds = sum(int(it[11]) + int(it[12]) for it in stats) / os.sysconf("SC_CLK_TCK") + killed.ru_utime + killed.ru_stime
        return {"gib": gib, "node_seconds": seconds, "threads": sum(int(it[17]) for it in stats)}

    def sample(self, pages: dict[str, str]) -> dict[str, float]:
        """The counts so far. `pages` keeps the last metrics of a member that has gone."""
        pages.update((host, page) for host in self.members if (page := fetch(host, 2379, "/metrics")))
        names = {
            "calls": "grpc_server_started_total",
            "in": "etcd_network_client_grpc_received_bytes_total",
            "out": "etcd_network_client_grpc_sent_bytes_total",
            "etcd_seconds": "process_cpu_seconds_total",
        }
        counts = {name: total("\n".join(pages.values()), metric) for name, metric in names.items()}
        return {"at": time.time(), **counts, **self.usage()}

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


def quantile_ms(seconds: list[Any], timings: list[str], share: float) -> float:
    counts = sorted(pair for second in seconds for timing in timings for pair in second["latencies"].get(timing, []))
    left = share * sum(count for _, count in counts)
    return next((micros / 1000 for micros, count in counts if (left := left - count) <= 0), 0.0)


def row(first: int, seconds: list[Any], earlier: dict[str, float], later: dict[str, float]) -> str:
    rate = {name: (later[name] - earlier[name]) / (later["at"] - earlier["at"]) for name in later}
    return (
        f"{first:6} {sum(it['operations'] for it in seconds):9} {sum(sum(it['errors'].values()) for it in seconds):7}"
        f" {quantile_ms(seconds, ['get_first_byte'], 0.99):8.0f} {quantile_ms(seconds, ['small_put'], 0.99):8.0f}"
        f" {quantile_ms(seconds, ['get', 'small_put', 'delete'], 1):8.0f} |"
        f" {rate['calls']:12.0f} {rate['in'] / 1000:8.1f} {rate['out'] / 1000:9.1f} {rate['etcd_seconds']:6.2f} |"
        f" {rate['node_seconds']:12.1f} {later['gib']:4.1f} {later['threads']:8.0f}"
    )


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
