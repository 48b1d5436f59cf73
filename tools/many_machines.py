#!/usr/bin/env python3
"""Measures a cluster on separate machines, under load, through a rolling restart or a fault that you cause.

Run each step on all machines at once, with the same options but for --me. Each does its own part. The steps, in order:

  etcd     starts etcd.
  found    runs `cairn setup` on the first member of etcd. Then copy --cluster from there to all machines.
  start    starts the nodes on blank disks, and waits until the cluster is whole.
  fill     stores --ballast objects for each node, so that a rebuild has something to copy.
  measure  sends load from --at, and checks the histories. It exits with 1 on a wrong answer.
  stop     kills the nodes, and deletes their disks.

Then gather each machine's --out under one folder, and run `report` with that as --out. See docs/bench.md.
"""

import argparse
import contextlib
import gzip
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from rigs import COLUMNS, Counts, etcd_command, etcd_counts, fetch, process_counts, quantile_ms, row, spawn

BALANCER_PORT = 8080


def addresses(hosts: str) -> list[str]:
    return [socket.gethostbyname(it) for it in hosts.split(",")]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("step", choices=["etcd", "found", "start", "fill", "measure", "stop", "report"])
    add("--me", type=socket.gethostbyname, help="this machine")
    for name in ("members", "servers", "clients"):
        add(f"--{name}", type=addresses, default=[], metavar="HOST,...")
    add("--cluster", type=Path, default="cairn-cluster", help="the folder that `cairn setup` writes")
    add("--dir", type=Path, default="/var/tmp/cairn-rig", help="for disks, etcd's data, logs and histories")
    add("--out", type=Path, default="results", help="for one run's results")
    add("--disks", type=int, default=12, help="for each node (%(default)s)")
    add("--racks", type=int, default=10, help="servers are dealt out to so many (%(default)s)")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting of each node")
    add("--ballast", type=int, default=2000, help="objects of 32 to 512 KiB (%(default)s)")
    add("--rate", type=int, default=1707, help="requests a second for each node (%(default)s), or 0 for 128 clients in a closed loop")
    add("--objects", type=int, default=2000, help="of 4 KiB, for each node, that the load works on (%(default)s)")
    add("--at", type=int, help="the Unix time at which measuring begins. Leave time to store the objects")
    add("--seconds", type=int, default=20, help="how long it lasts (%(default)s)")
    add("--avoid-rack", type=int, action="append", default=[], help="give this rack's share of requests to the others")
    add("--restart", action="store_true", help="restart the racks in turn, as the runbook says, behind HAProxy on each client")
    add("--marks", default="0", metavar="SECOND,...", help="where the rows of the report begin")
    return parser.parse_args()


def wait_until(what: str, condition: Callable[[], bool], seconds: float = 120) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"gave up waiting until {what}")
        time.sleep(0.5)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def passes(host: str, check: str) -> bool:
    return fetch(host, 9001, f"/health/{check}", timeout=3) is not None


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.me: str = options.me
        self.folder: Path = options.dir
        self.folder.mkdir(parents=True, exist_ok=True)
        self.is_server = self.me in options.servers
        self.name = f"n{options.servers.index(self.me)}" if self.is_server else self.me
        self.pid_file = self.folder / f"{self.name}.pid"

    def etcd(self) -> None:
        if self.me in self.options.members:
            spawn(self.folder / f"{self.name}.log", etcd_command(self.me, self.options.members, self.folder, 1000))
            wait_until("etcd serves", lambda: fetch(self.me, 2379, "/health") is not None)

    def found(self) -> None:
        options, folder = self.options, self.folder
        if self.me == options.members[0]:
            (folder / "hosts").write_text("".join(f"{it} rack{at % options.racks} n{at}\n" for at, it in enumerate(options.servers)))
            command = ["cairn", "setup", f"{folder}/hosts", f"--out={options.cluster}", f"--state-dir={folder}/{{name}}/state"]
            command += ["--etcd", ",".join(f"http://{it}:2379" for it in options.members)]
            command += ["--disks", ",".join(f"{folder}/{{name}}/disk{it}" for it in range(options.disks))]
            command += [f"--set={it}" for it in ("storage.file_size=2GiB", f"registry.prefix=/{options.cluster.name}", *options.set)]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def start(self) -> None:
        if self.is_server:
            (self.folder / self.name).mkdir()
            self.start_node("--format")
        elif self.me in self.options.clients:
            wait_until("the cluster is whole", lambda: passes(self.options.servers[0], "whole"))

    def start_node(self, *flags: str) -> None:
        command = ["cairn", "node", f"--config={self.options.cluster}/nodes/{self.name}.toml", *flags]
        self.pid_file.write_text(str(spawn(self.folder / f"{self.name}.log", command).pid))
        wait_until("the node is ready", lambda: passes(self.me, "ready"))

    def stop(self) -> None:
        if self.is_server:
            self.stop_node(signal.SIGKILL)
            shutil.rmtree(self.folder / self.name)

    def stop_node(self, how: signal.Signals) -> None:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pid = int(self.pid_file.read_text())
            os.kill(pid, how)
            # Its parent may be gone, and nobody may reap it.
            wait_until("the node has ended", lambda: process_counts([pid])["threads"] == 1)
        self.pid_file.unlink(missing_ok=True)

    def my_nodes(self) -> list[int]:
        """A client's share of the servers. They lie in different racks."""
        servers, clients = len(self.options.servers), self.options.clients
        return [it for it in range(servers) if clients[it * len(clients) // servers] == self.me]

    def target(self) -> list[str]:
        nodes = [f"n{it}" for it in self.my_nodes() if it % self.options.racks not in self.options.avoid_rack]
        return [f"--cluster={self.options.cluster}", "--nodes=" + ",".join(nodes)]

    def fill(self) -> None:
        if self.me in self.options.clients:
            command = ["cairn", "bench", *self.target(), f"--objects={self.options.ballast * len(self.my_nodes())}", "--size=32KiB..512KiB"]
            subprocess.run([*command, "--keep", "--rate=1", "--warmup=0s", "--duration=1s"], stdout=subprocess.DEVNULL, check=True)

    def start_balancer(self, until: contextlib.ExitStack) -> list[str]:
        """Runs the example in deploy/ in front of this client's nodes, and returns the options that lead to it."""
        example = (Path(__file__).parents[1] / "deploy/haproxy.cfg").read_text().split("    server ")[0]
        servers = "".join(f"    server n{it} {self.options.servers[it]}:9000\n" for it in self.my_nodes())
        config, cluster = self.folder / f"{self.name}.cfg", self.folder / f"{self.name}.json"
        config.write_text(example.replace(f":{BALANCER_PORT}", f"{self.me}:{BALANCER_PORT}") + servers)
        until.callback(spawn(self.folder / f"{self.name}.log", ["haproxy", "-f", str(config)]).kill)
        nodes = [{"name": "balancer", "s3": f"http://{self.me}:{BALANCER_PORT}"}]
        cluster.write_text(json.dumps({**json.loads((self.options.cluster / "cluster.json").read_text()), "nodes": nodes}))
        time.sleep(1)
        return [f"--cluster={cluster}"]

    def load(self) -> None:
        options, report = self.options, self.folder / f"{self.name}.report"
        histories = [f"{self.folder}/{self.name}.{it}" for it in ("bench", "verify")]
        with contextlib.ExitStack() as stack:
            target = self.start_balancer(stack) if options.restart else self.target()
            common, nodes = [*target, f"--duration={options.seconds}s"], len(self.my_nodes())
            command = ["cairn", "bench", *common, "--size=4KiB", f"--objects={options.objects * nodes}", "--keep", "--connections=4096"]
            command += [f"--rate={options.rate * nodes}", f"--clients={32 * nodes}"] if options.rate else [f"--clients={128 * nodes}"]
            bench = subprocess.Popen([*command, f"--start-at={options.at}", f"--json={report}", f"--history={histories[0]}"])
            statuses = []
            # Only one client runs `verify`, since each of its listings asks every node.
            if self.me == options.clients[0] and options.rate:
                sleep_until(options.at)
                statuses.append(subprocess.call(["cairn", "verify", *common, "--rate=100", f"--history={histories[1]}"]))
                statuses.append(subprocess.call(["cairn", "bench", f"--check={histories[1]}"]))
            statuses.append(bench.wait())
        if report.exists():
            (options.out / "report.json.gz").write_bytes(gzip.compress(report.read_bytes(), 4))
            report.unlink()
        if any(statuses):
            sys.exit(1)

    def restart_in_turn(self) -> None:
        options = self.options
        rack = options.servers.index(self.me) % options.racks
        sleep_until(options.at + 10)
        if rack > 0:
            earlier = options.servers[rack - 1 :: options.racks]
            wait_until("the rack before stops", lambda: not passes(earlier[0], "ready"), options.seconds)
            wait_until("the rack before is back", lambda: all(passes(it, "ready") for it in earlier))

        def admin(*words: str) -> None:
            config = f"--config={options.cluster}/nodes/{self.name}.toml"
            subprocess.run(["cairn", "admin", *words, config], stdout=subprocess.DEVNULL, check=True)
            print(f"{time.time() - options.at:.0f} s: {words[0]}", flush=True)

        admin("maintenance", self.name, "--for=30m")
        admin("safe-to-stop", f"--zone=rack{rack}", "--wait=60s")
        self.stop_node(signal.SIGTERM)
        self.start_node()
        admin("end-maintenance", self.name)

    def counts(self) -> Counts:
        if self.me in self.options.members:
            return etcd_counts(fetch(self.me, 2379, "/metrics") or "")
        ticks = [int(it) / os.sysconf("SC_CLK_TCK") for it in Path("/proc/stat").read_text().split()[1:9]]
        machine = {"machine_seconds": sum(ticks[:3] + ticks[5:7]), "stolen_seconds": ticks[7]}
        with contextlib.suppress(OSError, ValueError):
            return machine | process_counts([int(self.pid_file.read_text())])
        return machine

    def watch(self) -> None:
        samples = []
        for second in range(self.options.seconds + 1):
            sleep_until(self.options.at + second)
            samples.append(self.counts())
        (self.options.out / "counts.json").write_text(json.dumps(samples))

    def measure(self) -> None:
        self.options.out.mkdir(parents=True)
        jobs = [self.load] * (self.me in self.options.clients) + [self.watch] * (self.is_server or self.me in self.options.members)
        jobs += [self.restart_in_turn] * (self.is_server and self.options.restart)
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda job: job(), jobs))


def report(options: argparse.Namespace) -> None:
    machines = [json.loads(it.read_text()) for it in options.out.rglob("counts.json")]
    clients = [json.loads(gzip.decompress(it.read_bytes()))["measurements"] for it in options.out.rglob("report.json.gz")]
    if not machines or not clients:
        sys.exit(f"{options.out} lacks the results of servers or of clients")
    samples = [dict.fromkeys({"at", *(name for it in machines for name in it[0])}, 0.0)]
    for second in range(1, len(machines[0])):
        pairs = [it[second - 1 : second + 1] for it in machines]
        # A counter begins again when its process does.
        sample = {name: count + sum(max(0, b.get(name, 0) - a.get(name, 0)) for a, b in pairs) for name, count in samples[-1].items()}
        samples.append(sample | {"at": second} | {name: sum(b.get(name, 0) for _, b in pairs) for name in ("gib", "threads")})

    def between(first: int, end: int) -> list[Any]:
        return [second for it in clients for second in it["seconds"][first:end]]

    duration = len(samples) - 1
    marks = [*map(int, options.marks.split(",")), duration]
    print(f"{len(clients)} clients, {len(machines)} other machines. Latencies are in ms.\n{COLUMNS} | µs a request: node  machine  stolen")
    for first, end in itertools.pairwise(marks):
        seconds = between(first, end)
        each = 1e6 / max(1, sum(it["operations"] for it in seconds))
        costs = [(samples[end][it] - samples[first][it]) * each for it in ("node_seconds", "machine_seconds", "stolen_seconds")]
        print(row(first, seconds, samples[first], samples[end]), "| {:18.0f} {:8.0f} {:7.0f}".format(*costs))
    tails = [[round(quantile_ms(between(at, at + 1), [it], 0.99)) for it in ("get_first_byte", "small_put")] for at in range(duration)]
    missed = [f"{at}: {get}/{put}" for at, (get, put) in enumerate(tails) if get > 50 or put > 100]
    print(f"{len(missed)} seconds missed the latency limits.", ", ".join(missed))
    errors = sum((Counter(it["errors"]) for it in between(0, duration)), Counter[str]())
    print(f"{sum(it['wrong_answers'] for it in clients)} wrong answers; errors: {dict(errors) or 'none'}")


if __name__ == "__main__":
    chosen = arguments()
    if chosen.step == "report":
        report(chosen)
    elif not (chosen.me and chosen.members and chosen.servers and chosen.clients and (chosen.at or chosen.step != "measure")):
        sys.exit("give --me, --members, --servers and --clients, and for `measure` also --at")
    else:
        getattr(Machine(chosen), chosen.step)()
