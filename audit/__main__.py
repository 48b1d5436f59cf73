"""An audit of Cairn's promises from outside: see audit/README.md.

    python3 audit target/debug/cairn [--short]

Exits with 0 only if every scenario ran to its end and every promise held.
"""

import argparse
import importlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import doctored
import history
import switches_judge
import versions_doctored
import versions_judge
from client import BUCKET, Client, wait_for_late_reads
from rig import GaveUp, Rig
from scenarios import SCENARIOS
from versions_judge import PROMISES, judge

for module in ("conditions", "failed_writes", "folders", "forks", "last_copies", "machines", "old_answers", "outages", "races", "shortages", "shortcuts", "switches", "thieves", "versions"):
    importlib.import_module(module)  # It adds its scenarios.

# Counters that show which rare paths a run reached. They restart with their node, so they are too low.
REACHED = ["disk_moved_bytes", "repairs", "read_repairs", "resumed_streams", "fetched_parts", "epoch_restarts", "s3_shed_requests"]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda path: Path(path).resolve(strict=True))
    # Off by default, as it checks less. Turn it on when time is short. No saving of time is
    # recorded. See `journal/independent-check.md`.
    parser.add_argument("--short", action="store_true", help="run a few scenarios for each promise, as CI does")
    parser.add_argument("--seconds", type=int, help="of each run of random faults: 300, or 45 with --short")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", default="", help="run the scenarios whose names match this pattern")
    parser.add_argument("--jobs", type=int, default=max(2, len(os.sched_getaffinity(0)) // 4), help="clusters at a time")
    parser.add_argument("--dir", type=Path, help="for disks (about 9 GB) and, after a failure, the evidence")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    arguments.seconds = arguments.seconds or (45 if arguments.short else 300)
    return arguments


def try_forgeries(entries):
    plain = doctored.try_forgeries(versions_judge.of_registers(entries))
    return plain | versions_doctored.try_forgeries(entries) | switches_judge.try_forgeries(entries)


def play(arguments):
    """Runs one scenario, as the first process of its own namespaces, and writes down the verdicts."""
    folder = arguments.inside
    scenario = SCENARIOS[folder.name]
    seed = f"{arguments.seed}/{folder.name}"
    history.pool()
    rig = Rig(arguments.binary, folder, seed, scenario)
    reached = Counter()
    try:
        rig.start_all()
        if scenario.production:
            rig.stop_formatting_unasked()
        client = Client(rig.cluster, rig.recorder, seed)
        rig.wait_for("the bucket is made", lambda: client.call(0, "PUT", BUCKET).status in (200, 409))
        scenario.play(rig, client, arguments.seconds)
        reached.update({name: count for name, count in rig.counts(*rig.nodes).items() if name in REACHED})
    except GaveUp as error:
        rig.expect("P6", False, str(error))
    wait_for_late_reads()
    entries = history.load(folder)
    verdicts = judge(entries)
    switches_judge.check(verdicts, entries)
    summary = {
        "checked": verdicts.checked,
        "broken": {promise: cases for promise, cases in verdicts.broken.items() if cases},
        "requests": Counter(f"{e.get('how', e['op'])} {e['outcome']}" for e in entries if e["op"] != "event"),
        "faults": Counter(e["what"] for e in entries if e["op"] == "event" and e["what"] != "expect"),
        "reached": +reached,
        "forgeries": Counter(() if any(verdicts.broken.values()) else try_forgeries(entries)),
    }
    (folder / "summary.json").write_text(json.dumps(summary, indent=1))


def run_apart(arguments, folder):
    folder.mkdir()
    start = history.now()
    unshare = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    unshare += ["--map-root-user"] if os.geteuid() else []
    command = [sys.executable, "-B", Path(__file__).parent, arguments.binary, "--inside", folder]
    subprocess.run([*unshare, *command, f"--seconds={arguments.seconds}", f"--seed={arguments.seed}"], check=False)
    if not (folder / "summary.json").exists():
        print(f"NOT RUN  {folder.name}", flush=True)
        return None
    summary = json.loads((folder / "summary.json").read_text())
    verdict = "BROKEN" if summary["broken"] else "held"
    if SCENARIOS[folder.name].beyond_the_limits:
        verdict = "caught" if summary["broken"].get("P2") else "MISSED"
        summary.update(broken={}, checked={})
    print(f"{verdict:8} {folder.name}: {sum(summary['requests'].values())} requests in {history.now() - start:.0f} s", flush=True)
    for promise, cases in summary["broken"].items():
        print(f"  {promise}, {len(cases)} times: {cases[0]['why']}", flush=True)
    if verdict.islower():
        if (folder / "data").is_symlink():
            shutil.rmtree((folder / "data").resolve())
        shutil.rmtree(folder)
    return summary


def report(summaries):
    def total(name):
        return sum((Counter(summary[name]) for summary in summaries), Counter())

    for name in ("requests", "faults", "reached"):
        print(f"\n{name}: " + ", ".join(f"{count} {what}" for what, count in sorted(total(name).items())))
    print(f"\nforgeries caught: {', '.join(sorted(total('forgeries')))}\n")
    for promise, words in (PROMISES | switches_judge.PROMISES).items():
        broken = sum(len(summary["broken"].get(promise, [])) for summary in summaries)
        checked = total("checked")[promise]
        verdict = f"BROKEN {broken}x" if broken else "held" if checked else "untested"
        print(f"{promise:3}{verdict:12}{checked:>9} checks  {words}")


def main():
    arguments = parse_arguments()
    if arguments.inside:
        return play(arguments)
    print("The search agrees with brute force, rejecting %d of %d made-up histories." % doctored.compare_with_brute_force(arguments.seed))
    root = Path(tempfile.mkdtemp(prefix="audit-", dir=arguments.dir)).resolve()
    names = [name for name, scenario in SCENARIOS.items() if scenario.short or not arguments.short]
    folders = [root / name for name in names if re.search(arguments.only, name)]
    assert folders, f"no scenario is called {arguments.only}"
    with ThreadPoolExecutor(arguments.jobs) as threads:
        summaries = list(threads.map(lambda folder: run_apart(arguments, folder), folders))
    report([summary for summary in summaries if summary])
    if any(root.iterdir()):
        return f"\nFAILED. The records, logs and disks are in {root}; see summary.json in each folder."
    return root.rmdir()


sys.exit(main())
