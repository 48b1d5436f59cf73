"""Gets, puts, deletes and listings at a steady rate, for as long as it takes. For lose_a_rack.py."""

import json
import random
import re
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import count
from typing import Any
from urllib.parse import urlsplit

import boto3
from botocore.config import Config
from local_fleet import S3_PORT, Fleet, address, fetch

# `cairn bench` must be told how long to run. So several take turns, each with its own objects.
SLICE_SECONDS, BENCHES = 10, 3
BUCKET, FOLDERS, NAMES = "folders", 10, 100
LISTERS = 20
KINDS = {"get_first_byte": "get", "small_put": "put", "delete": "delete"}


@dataclass
class Second:
    """What became of the requests of one second."""

    requests: int = 0
    failures: Counter[str] = field(default_factory=Counter)
    # For each kind, how many took so many microseconds.
    latencies: dict[str, Counter[int]] = field(default_factory=lambda: {kind: Counter() for kind in (*KINDS.values(), "list")})

    def note(self, measured: Any) -> None:
        """Adds a second of a report of `cairn bench`."""
        self.requests += measured["operations"]
        self.failures.update(measured["errors"])
        for timing, kind in KINDS.items():
            self.latencies[kind].update(dict(measured["latencies"].get(timing, [])))

    @staticmethod
    def sum_of(seconds: Iterable["Second"]) -> "Second":
        both = Second()
        for second in seconds:
            both.requests += second.requests
            both.failures += second.failures
            for kind, latencies in second.latencies.items():
                both.latencies[kind] += latencies
        return both


def names_in(folder: int) -> list[str]:
    return [f"user{folder}/{name:03}.jpg" for name in range(NAMES)]


class Load:
    """Stores the objects at once, and sends requests to `nodes` from `start` to `stop`."""

    def __init__(self, fleet: Fleet, nodes: list[int]) -> None:
        self.fleet, self.options = fleet, fleet.options
        self.seconds: dict[int, Second] = {}
        self.lock = threading.Lock()
        self.began, self.end = 0, float("inf")
        self.threads: list[threading.Thread] = []
        self.bench = [self.options.cairn, "bench", f"--cluster={fleet.cluster}", "--nodes", ",".join(f"n{it}" for it in nodes)]
        self.bench += [f"--objects={self.options.objects // BENCHES}", "--size=4KiB", "--threads=2", "--warmup=0s", "--connections=8000"]
        for number in range(BENCHES):
            subprocess.run([*self.command(number), "--rate=1", "--duration=1s"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True)
        self.listings = self.fill_folders(nodes[:LISTERS]) if self.options.listing_percent else []

    def command(self, number: int) -> list[str]:
        return [*self.bench, f"--resume={self.fleet.folder}/objects{number}"]

    def fill_folders(self, nodes: list[int]) -> list[tuple[str, str, list[str]]]:
        """Gives the host and the signed path of some listings, each with its right answer."""
        self.fleet.insist("create-bucket", BUCKET, *self.options.bucket_options.split())
        cluster = json.loads((self.fleet.cluster / "cluster.json").read_text())
        session = boto3.Session(cluster["access_key"], cluster["secret_key"], region_name=cluster["region"])
        config = Config(signature_version="s3v4", proxies={})
        clients = {address(it): session.client("s3", endpoint_url=f"http://{address(it)}:{S3_PORT}", config=config) for it in nodes}
        names = [name for folder in range(FOLDERS) for name in names_in(folder)]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda name: clients[address(nodes[0])].put_object(Bucket=BUCKET, Key=name), names))

        def signed(client: Any, folder: int) -> str:
            query = {"Bucket": BUCKET, "Prefix": f"user{folder}/", "Delimiter": "/"}
            url = urlsplit(client.generate_presigned_url("list_objects_v2", query, ExpiresIn=86400))
            return f"{url.path}?{url.query}"

        return [(host, signed(client, folder), names_in(folder)) for host, client in clients.items() for folder in range(FOLDERS)]

    def start(self) -> None:
        self.began = int(time.time()) + 3 + self.options.nodes // 200
        self.threads = [threading.Thread(target=self.run_slices, args=(it,), daemon=True) for it in range(BENCHES)]
        self.threads += [threading.Thread(target=self.run_listings, daemon=True)] if self.listings else []
        for thread in self.threads:
            thread.start()
        self.fleet.wait(self.began - time.time())

    def stop(self) -> None:
        self.end = time.time()
        for thread in self.threads:
            thread.join()

    def run_slices(self, number: int) -> None:
        report = self.fleet.folder / f"report{number}.json"
        rate = round(self.options.rate * (1 - self.options.listing_percent / 100))
        for start in count(self.began + number * SLICE_SECONDS, BENCHES * SLICE_SECONDS):
            command = [*self.command(number), f"--rate={rate}", f"--duration={SLICE_SECONDS}s", f"--start-at={start}", f"--json={report}"]
            report.unlink(missing_ok=True)
            with (self.fleet.folder / f"bench{number}.log").open("w") as log:
                process = subprocess.Popen(command, stdout=log, stderr=log)
            while time.time() < start <= self.end:
                time.sleep(0.2)
            if start > self.end:
                process.kill()
                return
            if process.wait():
                print(self.fleet.log_end(f"bench{number}"), file=sys.stderr)
                with self.lock:
                    self.second(min(start, self.end)).failures["a wrong answer" if report.exists() else "the load did not run"] += 1
            if report.exists():
                self.note_slice(start, json.loads(report.read_text())["measurements"]["seconds"])

    def note_slice(self, start: int, seconds: list[Any]) -> None:
        with self.lock:
            for at, measured in enumerate(seconds, start):
                self.second(at).note(measured)

    def run_listings(self) -> None:
        due, rate = float(self.began), self.options.rate * self.options.listing_percent / 100
        with ThreadPoolExecutor(64) as pool:
            while (due := due + random.expovariate(rate)) < self.end:
                time.sleep(max(0, due - time.time()))
                pool.submit(self.list_a_folder, due)

    def list_a_folder(self, due: float) -> None:
        host, path, names = random.choice(self.listings)
        page = fetch(host, S3_PORT, path)
        with self.lock:
            second = self.second(due)
            second.requests += 1
            second.latencies["list"][round((time.time() - due) * 1e6)] += 1
            if page is None or re.findall("<Key>(.*?)<", page) != names:
                second.failures["a failed listing" if page is None else "a wrong listing"] += 1

    def second(self, at: float) -> Second:
        return self.seconds.setdefault(int(at), Second())

    def between(self, began: float, ended: float) -> Second:
        return Second.sum_of(it for at, it in self.seconds.items() if int(began) <= at < int(ended))


def quantile_ms(latencies: Counter[int], share: float) -> float:
    left = share * latencies.total()
    return next((micros / 1000 for micros, times in sorted(latencies.items()) if (left := left - times) <= 0), 0.0)
