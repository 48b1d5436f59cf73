"""What a machine does in each second, and how long it keeps a program waiting that is not Cairn. For many_machines.py."""

import contextlib
import os
import random
import socket
import threading
import time
from pathlib import Path
from statistics import median

from local_fleet import ADMIN_PORT, ETCD_METRICS, Counts, fetch, tcp_counts, total

NAP_SECONDS, PROBE_EVERY_SECONDS = 0.005, 0.05
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")


class Watch:
    def __init__(self, flushed: Path, pid_file: Path, member: str | None, servers: list[str]) -> None:
        self.pid_file, self.member = pid_file, member
        self.earlier: Counts | None = None
        self.longest_flush = 0.0
        threading.Thread(target=self.keep_flushing, args=(flushed,), daemon=True).start()
        self.round_trips: list[float] = []
        threading.Thread(target=self.keep_dialling, args=(servers,), daemon=True).start()

    def keep_dialling(self, servers: list[str]) -> None:
        """The other machine's kernel answers, however busy its node is."""
        while True:
            began = time.monotonic()
            with contextlib.suppress(OSError), socket.create_connection((random.choice(servers), ADMIN_PORT), timeout=1):
                self.round_trips.append(time.monotonic() - began)
            time.sleep(PROBE_EVERY_SECONDS)

    def keep_flushing(self, path: Path) -> None:
        file = os.open(path, os.O_CREAT | os.O_WRONLY)
        while True:
            began = time.monotonic()
            os.pwrite(file, bytes(4096), 0)
            os.fdatasync(file)
            self.longest_flush = max(time.monotonic() - began, self.longest_flush)
            time.sleep(PROBE_EVERY_SECONDS)

    def counts(self) -> Counts:
        ticks = [int(it) / TICKS_A_SECOND for it in Path("/proc/stat").read_text().split()[1:9]]
        tcp = tcp_counts()
        counts = {"busy": sum(ticks[:3] + ticks[5:7]), "stolen": ticks[7], "packets": tcp["OutSegs"], "resent": tcp["RetransSegs"]}
        with contextlib.suppress(OSError, ValueError):
            stat = Path(f"/proc/{int(self.pid_file.read_text())}/stat").read_text().rsplit(")")[-1].split()
            counts["node"] = (int(stat[11]) + int(stat[12])) / TICKS_A_SECOND
        if self.member and (page := fetch(self.member, 2379, "/metrics")):
            counts |= {name: total(page, ETCD_METRICS[name]) for name in ("etcd_calls", "etcd_bytes")}
        return counts

    def until(self, unix_time: float) -> Counts:
        """What is counted from now until then, with the median round trip, the longest flush, and the most by which a short sleep was too long."""
        if self.earlier is None:
            self.earlier, self.longest_flush, self.round_trips = self.counts(), 0, []
        late = 0.0
        while (began := time.time()) < unix_time:
            time.sleep(NAP_SECONDS)
            late = max(late, time.time() - began - NAP_SECONDS)
        earlier, self.earlier = self.earlier, self.counts()
        # A counter begins again when its process does.
        second = {name: max(0, count - earlier.get(name, count)) for name, count in self.earlier.items()}
        second |= {"late_ms": late * 1000, "flush_ms": self.longest_flush * 1000, "round_trip_ms": median(self.round_trips or [1]) * 1000}
        self.longest_flush, self.round_trips = 0, []
        return {name: round(count, 2) for name, count in second.items()}
