"""What lose_a_rack.py and many_machines.py share: starting etcd, reading its counters, and the table of a run."""

import http.client
import os
import re
import subprocess
from pathlib import Path
from typing import Any

Process = subprocess.Popen[bytes]
Counts = dict[str, float]
COLUMNS = "second  requests  failed  get p99  put p99  longest | etcd calls/s  KB/s in  KB/s out  cores | nodes' cores  GiB  threads"
ETCD_METRICS = {
    "calls": "grpc_server_started_total",
    "in": "etcd_network_client_grpc_received_bytes_total",
    "out": "etcd_network_client_grpc_sent_bytes_total",
    "etcd_seconds": "process_cpu_seconds_total",
}


def fetch(host: str, port: int, path: str, timeout: float = 30) -> str | None:
    connection = http.client.HTTPConnection(host, port, timeout=timeout)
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


def spawn(log: Path, command: list[str]) -> Process:
    with log.open("a") as file:
        # Linux may share processors out by session, and each process stands for a machine.
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=file, stderr=file, start_new_session=True)


def etcd_command(host: str, members: list[str], folder: Path, election_ms: int) -> list[str]:
    command = ["etcd", f"--name={host}", f"--data-dir={folder / host}"]
    command += [f"--{name}-client-urls=http://{host}:2379" for name in ("listen", "advertise")]
    command += [f"--{name}-peer-urls=http://{host}:2380" for name in ("listen", "initial-advertise")]
    command += [f"--election-timeout={election_ms}", f"--heartbeat-interval={election_ms // 10}"]
    return [*command, "--initial-cluster=" + ",".join(f"{it}=http://{it}:2380" for it in members)]


def etcd_counts(pages: str) -> Counts:
    return {name: total(pages, metric) for name, metric in ETCD_METRICS.items()}


def process_counts(pids: list[int]) -> Counts:
    """What these nodes take together. Their memory leaves out the program's own pages."""
    stats = [Path(f"/proc/{it}/stat").read_text().rsplit(")")[-1].split() for it in pids]
    pages = [Path(f"/proc/{it}/statm").read_text().split() for it in pids]
    return {
        "gib": sum(int(it[1]) - int(it[2]) for it in pages) * os.sysconf("SC_PAGE_SIZE") / 2**30,
        "node_seconds": sum(int(it[11]) + int(it[12]) for it in stats) / os.sysconf("SC_CLK_TCK"),
        "threads": sum(int(it[17]) for it in stats),
    }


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
