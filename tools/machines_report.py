#!/usr/bin/env python3
"""Prints what many_machines.py measured. It exits with 1 if a request failed, or a row misses the latency limits."""

import argparse
import gzip
import itertools
import json
import sys
from collections import Counter
from pathlib import Path
from statistics import mean, median
from typing import Any

from steady_load import Second, quantile_ms

LIMITS_MS = {"get": 50, "put": 100}
COLUMNS = (
    " seconds  a second  failed  p99: get   put  longest | cores: node  server  client  most stolen"
    " | packets/s  resent | round trip: server  client | most ms: late  flush | etcd calls/s"
)


def tails(sent: Second) -> dict[str, float]:
    return {kind: quantile_ms(sent.latencies[kind], 0.99) for kind in LIMITS_MS}


def misses(sent: Second) -> bool:
    return any(tail > LIMITS_MS[kind] for kind, tail in tails(sent).items())


class Run:
    def __init__(self, folder: Path) -> None:
        self.machines = [json.loads(it.read_text()) for it in folder.rglob("machine.json")]
        self.reports = [json.loads(gzip.decompress(it.read_bytes()))["measurements"] for it in folder.rglob("report.json.gz")]
        clients = sum(it["role"] == "clients" for it in self.machines)
        if not clients or len(self.reports) != clients:
            sys.exit(f"{folder} has the results of {len(self.reports)} loads, and of {clients} clients' machines")
        self.seconds = [Second() for _ in self.reports[0]["seconds"]]
        for report in self.reports:
            for second, measured in zip(self.seconds, report["seconds"], strict=True):
                second.note(measured)
        lines = [line.split(" ", 1) for it in folder.rglob("events") for line in it.read_text().splitlines()]
        self.events = sorted({(round(float(at)), event) for at, event in lines})

    def counts(self, name: str, first: int, end: int, role: str | None = None) -> list[list[float]]:
        """For each machine of that role, in each of those seconds."""
        return [[second.get(name, 0) for second in it["seconds"][first:end]] for it in self.machines if role in (None, it["role"])]

    def row(self, first: int, end: int, sent: Second) -> str:
        def means(name: str, role: str | None = None) -> list[float]:
            return [mean(it) for it in self.counts(name, first, end, role)]

        late, flush = (max(map(max, self.counts(name, first, end, role))) for name, role in (("late_ms", None), ("flush_ms", "servers")))
        get, put = tails(sent).values()
        return (
            f"{first:3} to {end:<3}{sent.requests / (end - first):8.0f} {sent.failures.total():7} {get:9.1f} {put:5.0f}"
            f" {max(quantile_ms(it, 1) for it in sent.latencies.values()):8.0f} | {mean(means('node', 'servers')):11.2f}"
            f" {mean(means('busy', 'servers')):7.2f} {mean(means('busy', 'clients')):7.2f} {max(means('stolen')):12.2f} |"
            f" {mean(means('packets', 'servers')):9.0f} {mean(means('resent', 'servers')):7.1f} |"
            f" {median(means('round_trip_ms', 'servers')):18.1f} {median(means('round_trip_ms', 'clients')):7.1f} |"
            f" {late:13.0f} {flush:6.0f} |"
            f" {sum(means('etcd_calls', 'members')):12.0f}"
        )

    def slowest_machine(self, at: int) -> str:
        def waited(machine: Any) -> float:
            return float(max(machine["seconds"][at][name] for name in ("late_ms", "flush_ms")))

        machine = max(self.machines, key=waited)
        return "{name} was {late_ms:.0f} ms late, and took {flush_ms:.0f} to flush".format(**machine, **machine["seconds"][at])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="holds each machine's --out, at any depth")
    parser.add_argument("marks", type=int, nargs="*", metavar="SECOND", help="where further rows begin")
    options = parser.parse_args()
    run = Run(options.folder)
    marks = sorted({0, len(run.seconds), *(it for it in options.marks if 0 < it < len(run.seconds))})
    rows = [(first, end, Second.sum_of(run.seconds[first:end])) for first, end in itertools.pairwise(marks)]
    print(COLUMNS, *(run.row(*it) for it in rows), sep="\n")
    print("; ".join(f"{at} s: {event}" for at, event in run.events))
    missed = [(at, it) for at, it in enumerate(run.seconds) if misses(it)]
    print(f"{len(missed)} of {len(run.seconds)} seconds missed the latency limits")
    for at, second in missed:
        print("  {}: {get:.0f}/{put:.0f} ms. {}".format(at, run.slowest_machine(at), **tails(second)))
    failures = sum((it.failures for it in run.seconds), Counter[str]())
    wrong = sum(it["wrong_answers"] for it in run.reports)
    print(f"{wrong} wrong answers. Failures: {dict(failures) or 'none'}")
    return int(bool(wrong or failures or any(misses(sent) for _, _, sent in rows)))


if __name__ == "__main__":
    sys.exit(main())
