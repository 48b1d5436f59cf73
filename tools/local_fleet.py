"""Many nodes and three members of etcd as processes of this machine, and what they cost. For lose_a_rack.py."""

import argparse
import http.client
import json
import os
import re
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

Process = subprocess.Popen[bytes]
Counts = dict[str, float]
MEMBERS = [f"127.0.2.{number}" for number in (1, 2, 3)]
S3_PORT, ADMIN_PORT = 9000, 9001
ETCD_METRICS = {
    "etcd_calls": "grpc_server_started_total",
    "etcd_writes": "etcd_server_proposals_committed_total",
    "etcd_bytes": "etcd_network_client_grpc_sent_bytes_total",
    "etcd_resident": "process_resident_memory_bytes",
}
# The workers of io_uring would take more threads than a machine allows.
SETTINGS = ["storage.file_size=256MiB", "storage.cache_size=8MiB", "storage.interface=threads", "threads=2"]
SETTINGS += ["cluster.memory_snapshots=false", "cluster.stop_notice=0s"]


def fetch(host: str, port: int, path: str) -> str | None:
    """The body of a 200."""
    connection = http.client.HTTPConnection(host, port, timeout=30)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.read().decode() if response.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def total(page: str, metric: str) -> float:
    return sum(map(float, re.findall(rf"^{metric}(?:{{.*}})? (\S+)$", page, re.MULTILINE)))


def tcp_counts() -> Counts:
    names, counts = (line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return dict(zip(names, map(float, counts), strict=True))


def spawn(log: Path, command: list[str]) -> Process:
    with log.open("a") as file:
        # Linux may share processors out by session, and each process stands for a machine.
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=file, stderr=file, start_new_session=True)


def etcd_command(host: str, members: list[str], folder: Path, election_ms: int = 1000) -> list[str]:
    command = ["etcd", f"--name={host}", f"--data-dir={folder / host}"]
    command += [f"--{name}-client-urls=http://{host}:2379" for name in ("listen", "advertise")]
    command += [f"--{name}-peer-urls=http://{host}:2380" for name in ("listen", "initial-advertise")]
    command += [f"--election-timeout={election_ms}", f"--heartbeat-interval={election_ms // 10}"]
    return [*command, "--initial-cluster=" + ",".join(f"{it}=http://{it}:2380" for it in members)]


def address(node: int) -> str:
    return f"127.1.{node // 250}.{node % 250 + 1}"


class Fleet:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.folder: Path = options.inside
        self.cluster = self.folder / "cluster"
        self.nodes: dict[int, Process] = {}
        self.members: dict[str, Process] = {}
        self.paused: set[Process] = set()
        self.peak_mib = 0.0
        # The last that was seen of each process, so that sums do not fall when one ends.
        self.last_seen: dict[tuple[str, Process], float] = {}
        self.start_members(MEMBERS)
        self.wait_until("etcd serves", lambda: all(fetch(host, 2379, "/health") for host in MEMBERS))
        self.set_up()

    def set_up(self) -> None:
        options, folder = self.options, self.folder
        (folder / "hosts").write_text("".join(f"{address(it)} rack{it % options.racks} n{it}\n" for it in range(options.nodes)))
        command = [options.cairn, "setup", f"{folder}/hosts", f"--out={self.cluster}", f"--state-dir={folder}/{{name}}-state"]
        command += ["--etcd", ",".join(f"http://{host}:2379" for host in MEMBERS)]
        command += ["--disks", ",".join(f"{folder}/{{name}}-disk{disk}" for disk in range(options.disks))]
        subprocess.run([*command, *(f"--set={it}" for it in (*SETTINGS, *options.set))], stdout=subprocess.DEVNULL, check=True)

    def rack(self, number: int) -> list[int]:
        return list(range(number, self.options.nodes, self.options.racks))

    def spawn(self, name: str, command: list[str], cores: list[int]) -> Process:
        return spawn(self.folder / f"{name}.log", ["taskset", "-c", ",".join(map(str, cores)), *command])

    def start_members(self, hosts: Iterable[str]) -> None:
        for host in hosts:
            command = etcd_command(host, MEMBERS, self.folder, self.options.election_ms)
            self.members[host] = self.spawn(host, command, sorted(os.sched_getaffinity(0)))

    def start_nodes(self, nodes: Iterable[int]) -> None:
        # Or a member of etcd, and the load, would each get no more than one node among a thousand.
        cores = sorted(os.sched_getaffinity(0))
        for it in nodes:
            command = [self.options.cairn, "node", f"--config={self.cluster}/nodes/n{it}.toml", "--format"]
            self.nodes[it] = self.spawn(f"n{it}", command, cores[len(cores) // 4 :])

    def member_that_is(self, role: str) -> str:
        leads = {host: total(fetch(host, 2379, "/metrics") or "", "etcd_server_is_leader") for host in MEMBERS}
        return next(host for host in MEMBERS if leads[host] == (role == "leader"))

    def pause(self, nodes: list[int], hosts: list[str]) -> None:
        for process in [*(self.nodes[it] for it in nodes), *(self.members[it] for it in hosts)]:
            self.paused.add(process)
            process.send_signal(signal.SIGSTOP)

    def end(self, nodes: list[int], hosts: list[str], how: signal.Signals) -> None:
        self.processor_seconds()
        ended = [*(self.nodes.pop(it) for it in nodes), *(self.members.pop(it) for it in hosts)]
        for process in ended:
            process.send_signal(how)
        for process in ended:
            process.wait()

    def admin(self, *command: str) -> bool:
        """Whether the command succeeds. What it says is kept in admin.log."""
        with (self.folder / "admin.log").open("a") as log:
            process = subprocess.Popen([self.options.cairn, "admin", f"--config={self.cluster}/nodes/n0.toml", *command], stdout=log, stderr=log)
        while True:
            try:
                return process.wait(0.5) == 0
            except subprocess.TimeoutExpired:
                self.check()

    def post(self, command: str, **fields: str) -> None:
        """Gives a command without starting a process for it, and ends the run if it fails."""
        token = json.loads((self.cluster / "cluster.json").read_text())["admin_token"]
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        with closing(http.client.HTTPConnection(address(0), ADMIN_PORT, timeout=self.options.patience)) as connection:
            connection.request("POST", "/v1/commands", json.dumps({"command": command, **fields}), headers)
            if (response := connection.getresponse()).status != 200:
                sys.exit(f"`{command}` failed: {response.read().decode()}")

    def insist(self, *command: str) -> None:
        self.wait_until(f"`{' '.join(command)}` succeeds", lambda: self.admin(*command))

    def wait_until_whole(self) -> None:
        self.wait_until("the cluster is whole", lambda: fetch(address(0), ADMIN_PORT, "/health/whole") is not None)

    def wait_until_ready(self, nodes: Iterable[int]) -> None:
        left = list(nodes)

        def are_ready() -> bool:
            while left and fetch(address(left[-1]), ADMIN_PORT, "/health/ready") is not None:
                left.pop()
            return not left

        self.wait_until("the nodes are ready", are_ready)

    def wait_until(self, what: str, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + self.options.patience
        while not condition():
            if time.monotonic() > deadline:
                self.admin("status")
                sys.exit(f"gave up waiting until {what}:\n" + self.log_end("admin", 200_000)[:4000])
            self.wait(0.5)

    def wait(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        while (left := end - time.monotonic()) > 0:
            time.sleep(min(left, 0.5))
            self.check()

    def log_end(self, name: str, length: int = 2000) -> str:
        return (self.folder / f"{name}.log").read_text()[-length:]

    def check(self) -> None:
        """Notes the nodes' memory. Ends the run if one has ended, or if they and their files take too much."""
        nodes = dict(self.nodes)
        for number, node in nodes.items():
            if node.poll() is not None:
                sys.exit(f"n{number} has ended:\n" + self.log_end(f"n{number}"))
        pages = [Path(f"/proc/{it.pid}/statm").read_text().split() for it in nodes.values()]
        mib = sum(int(it[1]) - int(it[2]) for it in pages) * os.sysconf("SC_PAGE_SIZE") / 2**20
        self.peak_mib = max(self.peak_mib, mib / max(len(nodes), 1))
        files_mib = sum(it.stat().st_blocks for it in os.scandir(self.folder)) / 2048
        if mib + files_mib > self.options.memory_gib * 1024:
            sys.exit(f"the nodes take {mib:.0f} MiB and their files {files_mib:.0f}; raise --memory-gib if this machine has more")

    def processor_seconds(self) -> float:
        """Of all nodes so far. /proc would count it in ticks, which an idle node mostly dodges."""
        for node in self.nodes.values():
            self.last_seen["seconds", node] = time.clock_gettime((~node.pid << 3) | 2)
        return sum(value for (name, _), value in self.last_seen.items() if name == "seconds")

    def counts(self) -> Counts:
        """The sums so far. Reading them costs the nodes processor time."""
        nodes = {number: it for number, it in self.nodes.items() if it not in self.paused}
        with ThreadPoolExecutor(8) as pool:
            pages = pool.map(lambda number: fetch(address(number), ADMIN_PORT, "/metrics"), nodes)
        for node, page in zip(nodes.values(), pages, strict=True):
            if page:
                self.last_seen["calls", node] = total(page, "cairn_peer_calls_total")
                self.last_seen["epoch", node] = total(page, "cairn_epoch")
        for host, member in self.members.items():
            if member not in self.paused and (page := fetch(host, 2379, "/metrics")):
                self.last_seen.update(((name, member), total(page, metric)) for name, metric in ETCD_METRICS.items())
        sums: Counts = defaultdict(float)
        for (name, _), value in self.last_seen.items():
            sums[name] = max(sums[name], value) if name in ("epoch", "etcd_writes", "etcd_resident") else sums[name] + value
        sums["packets"] = tcp_counts()["OutSegs"]
        return sums
