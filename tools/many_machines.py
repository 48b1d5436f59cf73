#!/usr/bin/env python3
"""Measures a cluster on separate machines, under load, through a rolling restart or a fault that you cause.

Run each step on all machines at once, with the same options but for --me. Each does its own part. The steps, in order:

  etcd     starts etcd.
  found    runs `cairn setup` on the first member of etcd. Then copy --cluster from there to all machines.
  start    starts the nodes on blank disks, and waits until the cluster is whole.
  fill     stores --ballast objects for each node, so that a rebuild has something to copy.
  measure  sends load from --at, and checks the histories. It exits with 1 on a wrong answer.
  stop     kills the nodes, and deletes their disks.

Then gather each machine's --out under one folder, and give that to machines_report.py. See docs/bench.md.
"""

import argparse
import contextlib
import gzip
import json
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_fleet import ADMIN_PORT, S3_PORT, etcd_command, fetch, spawn
from machine_watch import Watch

BALANCER_PORT = 8080
# In a rolling restart, a server says how far it is by listening on these. Its node's readiness would not do: a starved node fails that too.
MAY_STOP_PORT, IS_BACK_PORT = 9003, 9004
STEPS = ["etcd", "found", "start", "fill", "measure", "stop"]


def addresses(hosts: str) -> list[str]:
    return [socket.gethostbyname(it) for it in hosts.split(",")]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("step", choices=STEPS)
    add("--me", type=socket.gethostbyname, required=True, help="this machine")
    for name in ("members", "servers", "clients"):
        add(f"--{name}", type=addresses, required=True, metavar="HOST,...")
    add("--cluster", type=Path, default="cairn-cluster", help="the folder that `cairn setup` writes")
    add("--dir", type=Path, default="/var/tmp/cairn-machines", help="for disks, etcd's data, logs and histories")
    add("--out", type=Path, default="results", help="for one run's results")
    add("--disks", type=int, default=12, help="for each node (%(default)s)")
    add("--racks", type=int, default=10, help="servers are dealt out to so many (%(default)s)")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting of each node")
    add("--ballast", type=int, default=2000, help="objects of 32 to 512 KiB (%(default)s)")
    add("--rate", type=int, default=1707, help="requests a second for each server (%(default)s)")
    add("--objects", type=int, default=2000, help="of 4 KiB, for each server, that the load works on (%(default)s)")
    add("--at", type=int, help="the Unix time at which measuring begins. Leave time to store the objects")
    add("--seconds", type=int, default=20, help="how long it lasts (%(default)s)")
    add("--lost-rack", type=int, help="the rack that you will cut off. The others get its share of the requests")
    add("--give-up-at", type=int, metavar="SECOND", help="when that rack is given up")
    add("--balance", action="store_true", help="send requests through HAProxy on each client, and not to each node in turn")
    add("--restart", action="store_true", help="restart the racks in turn, as the runbook says. It implies --balance")
    options = parser.parse_args()
    if options.step == "measure" and not options.at:
        parser.error("`measure` needs --at")
    if options.lost_rack not in (None, *range(1, options.racks)) or options.give_up_at is not None and not options.lost_rack:
        parser.error("--lost-rack is from 1 to one less than --racks, and --give-up-at needs it")
    return options


def wait_until(what: str, condition: Callable[[], bool], seconds: float = 120) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"gave up waiting until {what}")
        time.sleep(0.5)


def passes(host: str, check: str) -> bool:
    return fetch(host, ADMIN_PORT, f"/health/{check}") is not None


def listens(host: str, port: int) -> bool:
    with contextlib.suppress(OSError), socket.create_connection((host, port), timeout=5):
        return True
    return False


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.me: str = options.me
        self.folder: Path = options.dir
        self.folder.mkdir(parents=True, exist_ok=True)
        self.role = next((it for it in ("servers", "members", "clients") if self.me in getattr(options, it)), None)
        self.name = f"n{options.servers.index(self.me)}" if self.role == "servers" else self.me
        self.pid_file, self.log = (self.folder / f"{self.name}.{it}" for it in ("pid", "log"))
        self.signs: list[socket.socket] = []

    def etcd(self) -> None:
        if self.role == "members":
            spawn(self.log, etcd_command(self.me, self.options.members, self.folder))
            wait_until("etcd serves", lambda: fetch(self.me, 2379, "/health") is not None)

    def found(self) -> None:
        options, folder = self.options, self.folder
        if self.me == options.members[0]:
            (folder / "hosts").write_text("".join(f"{it} rack{at % options.racks} n{at}\n" for at, it in enumerate(options.servers)))
            command = ["cairn", "setup", f"{folder}/hosts", f"--out={options.cluster}", f"--state-dir={folder}/{{name}}/state"]
            command += ["--etcd", ",".join(f"http://{it}:2379" for it in options.members), "--plain-etcd", "--no-tls"]
            command += ["--disks", ",".join(f"{folder}/{{name}}/disk{it}" for it in range(options.disks)), "--memory-snapshots=false"]
            command += [f"--set={it}" for it in ("storage.file_size=1GiB", f"registry.prefix=/{options.cluster.name}", *options.set)]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def start(self) -> None:
        if self.role == "servers":
            (self.folder / self.name).mkdir()
            self.start_node("--format")
        elif self.role == "clients":
            wait_until("every node is ready", lambda: all(passes(it, "ready") for it in self.options.servers))
            wait_until("the cluster is whole", lambda: passes(self.options.servers[0], "whole"))

    def start_node(self, *flags: str) -> None:
        command = ["cairn", "node", f"--config={self.options.cluster}/nodes/{self.name}.toml", *flags]
        self.pid_file.write_text(str(spawn(self.log, command).pid))
        wait_until("the node is ready", lambda: passes(self.me, "ready"))

    def stop(self) -> None:
        if self.role == "servers":
            self.stop_node(signal.SIGKILL)
            shutil.rmtree(self.folder / self.name)

    def stop_node(self, how: signal.Signals) -> None:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pid = int(self.pid_file.read_text())
            os.kill(pid, how)
            # Its parent may be gone, and nobody may reap it.
            wait_until("the node has ended", lambda: len(os.listdir(f"/proc/{pid}/task")) == 1)
        self.pid_file.unlink(missing_ok=True)

    def loaded_servers(self) -> dict[str, str]:
        return {f"n{at}": it for at, it in enumerate(self.options.servers) if at % self.options.racks != self.options.lost_rack}

    def target(self) -> list[str]:
        return [f"--cluster={self.options.cluster}", "--nodes=" + ",".join(self.loaded_servers())]

    def my_share(self, for_each_server: int) -> int:
        return -(-for_each_server * len(self.options.servers) // len(self.options.clients))

    def fill(self) -> None:
        if self.role == "clients":
            command = ["cairn", "bench", *self.target(), f"--objects={self.my_share(self.options.ballast)}", "--size=32KiB..512KiB"]
            subprocess.run([*command, "--keep", "--rate=1", "--warmup=0s", "--duration=1s"], stdout=subprocess.DEVNULL, check=True)

    def start_balancer(self, until: contextlib.ExitStack) -> list[str]:
        """Runs the example in deploy/, and returns the options that lead to it."""
        example = (Path(__file__).parents[1] / "deploy/haproxy.cfg").read_text().split("    server ")[0]
        servers = "".join(f"    server {name} {host}:{S3_PORT}\n" for name, host in self.loaded_servers().items())
        config, cluster = self.folder / f"{self.name}.cfg", self.folder / f"{self.name}.json"
        config.write_text(example.replace(f":{BALANCER_PORT}", f"{self.me}:{BALANCER_PORT}") + servers)
        until.callback(spawn(self.log, ["haproxy", "-f", str(config)]).kill)
        nodes = [{"name": "balancer", "s3": f"http://{self.me}:{BALANCER_PORT}"}]
        cluster.write_text(json.dumps({**json.loads((self.options.cluster / "cluster.json").read_text()), "nodes": nodes}))
        time.sleep(1)
        return [f"--cluster={cluster}"]

    def load(self) -> None:
        options = self.options
        report, history, verified = (self.folder / f"{self.name}.{it}" for it in ("report", "bench", "verify"))
        with contextlib.ExitStack() as stack:
            common = [*(self.start_balancer(stack) if options.balance or options.restart else self.target()), f"--duration={options.seconds}s"]
            command = ["cairn", "bench", *common, "--size=4KiB", "--keep", f"--start-at={options.at}"]
            command += [f"--objects={self.my_share(options.objects)}", f"--rate={self.my_share(options.rate)}"]
            bench = subprocess.Popen([*command, f"--json={report}", f"--history={history}"])
            statuses = []
            # Only one client runs `verify`, since each of its listings asks every node.
            if self.me == options.clients[0]:
                self.sleep_until(0)
                statuses.append(subprocess.call(["cairn", "verify", *common, "--rate=100", f"--history={verified}"]))
                statuses.append(subprocess.call(["cairn", "bench", f"--check={verified}"]))
            statuses.append(bench.wait())
        if report.exists():
            (options.out / "report.json.gz").write_bytes(gzip.compress(report.read_bytes(), 4))
            report.unlink()
        if any(statuses):
            sys.exit(1)

    def sleep_until(self, second: float) -> None:
        time.sleep(max(0, self.options.at + second - time.time()))

    def note(self, event: str, file: str = "events") -> None:
        with (self.options.out / file).open("a") as events:
            events.write(f"{time.time() - self.options.at:.1f} {event}\n")

    def wait_under_load(self, what: str, condition: Callable[[], bool]) -> None:
        wait_until(what, condition, self.options.at + self.options.seconds - time.time())

    def admin(self, node: str, *words: str) -> None:
        """Repeats the command until it succeeds, and keeps what it says when it does not."""
        command = ["cairn", "admin", f"--config={self.options.cluster}/nodes/{node}.toml", *words]

        def succeeds() -> bool:
            ran = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
            if ran.returncode:
                self.note(f"`{words[0]}` exits with {ran.returncode}: {ran.stdout}", "refusals")
            return not ran.returncode

        self.wait_under_load(f"`{' '.join(words)}` succeeds", succeeds)

    def give_up(self) -> None:
        self.sleep_until(self.options.give_up_at)
        for number in range(self.options.lost_rack, len(self.options.servers), self.options.racks):
            self.admin("n0", "give-up", f"n{number}")
        self.note("the rack is given up")

    def follow_wholeness(self) -> None:
        self.sleep_until(0)
        was_whole = None
        while time.time() < self.options.at + self.options.seconds:
            if (is_whole := passes(self.options.servers[0], "whole")) != was_whole:
                self.note("whole" if is_whole else "not whole")
            was_whole = is_whole
            time.sleep(2)

    def say(self, port: int) -> None:
        self.signs.append(socket.create_server((self.me, port)))

    def restart_node(self) -> None:
        self.stop_node(signal.SIGTERM)
        self.start_node()

    def restart_in_turn(self) -> None:
        """The first server of each rack acts as the operator."""
        options = self.options
        rack = options.servers.index(self.me) % options.racks
        first, *others = options.servers[rack :: options.racks]
        zone = f"--zone=rack{rack}"
        self.sleep_until(10)
        if self.me == first:
            if rack > 0:
                self.wait_under_load("the rack before is back", lambda: listens(options.servers[rack - 1], IS_BACK_PORT))
            self.admin(self.name, "maintenance", zone, "--for=30m")
            self.admin(self.name, "safe-to-stop", zone, "--etcd-stays")
            self.note(f"rack {rack} stops")
            self.say(MAY_STOP_PORT)
            self.restart_node()
            self.wait_under_load("the rack is back", lambda: all(listens(it, IS_BACK_PORT) for it in others))
            self.admin(self.name, "end-maintenance", zone)
            self.note(f"rack {rack} is back")
        else:
            self.wait_under_load("the rack may stop", lambda: listens(first, MAY_STOP_PORT))
            self.restart_node()
        self.say(IS_BACK_PORT)

    def watch(self) -> None:
        options = self.options
        others = [it for it in self.loaded_servers().values() if it != self.me]
        watch = Watch(self.folder / f"{self.name}.flushed", self.pid_file, self.me if self.role == "members" else None, others)
        self.sleep_until(0)
        seconds = [watch.until(options.at + second + 1) for second in range(options.seconds)]
        (options.out / "machine.json").write_text(json.dumps({"name": self.name, "role": self.role, "seconds": seconds}))

    def measure(self) -> None:
        options = self.options
        options.out.mkdir(parents=True)
        leads = self.me == options.clients[0]
        jobs = {
            self.watch: self.role,
            self.load: self.role == "clients",
            self.restart_in_turn: self.role == "servers" and options.restart,
            self.follow_wholeness: leads,
            self.give_up: leads and options.give_up_at is not None,
        }
        with ThreadPoolExecutor(len(jobs)) as pool:
            list(pool.map(lambda job: job(), [job for job, is_mine in jobs.items() if is_mine]))


if __name__ == "__main__":
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    chosen = arguments()
    getattr(Machine(chosen), chosen.step)()
