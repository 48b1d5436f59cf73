"""A `cairn dev` cluster, known only through cluster.json, and the ways to hurt it. Every fault is recorded."""

import contextlib
import json
import mmap
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections import Counter
from pathlib import Path
from urllib.parse import urlsplit

from history import Recorder, now

REGISTRY = "registry"
PATIENCE_S = 240
GUEST_LINK = "guest"
STATE_FILES = ("map", "vow", "flush-counts.0", "flush-counts.1")


class GaveUp(Exception):
    """The cluster did not do something that the rest of the run depends on."""


def thread_states(pid):
    states, stats = set(), []
    with contextlib.suppress(OSError):  # The process, or any of its threads, may be reaped at any moment.
        stats = [task / "stat" for task in Path(f"/proc/{pid}/task").iterdir()]
    for stat in stats:
        with contextlib.suppress(OSError):
            states.add(stat.read_text().rsplit(")", 1)[1].split()[0])
    return states - {"Z", "X"}


def copy_sparse(source, target):
    subprocess.run(["cp", "-aT", "--sparse=always", source, target], check=True)


def with_clock_ahead(seconds):
    """The environment of a process whose time of day is wrong. Its timers run as usual."""
    [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    return {**os.environ, "LD_PRELOAD": str(library), "FAKETIME": f"{seconds:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


class Rig:
    def __init__(self, binary, folder, seed, scenario):
        self.binary, self.folder, self.random = binary, folder, random.Random(seed)
        self.recorder = Recorder(folder, "faults")
        self.clock_ahead_s = {}  # By node, from its next start.
        self.processes = {}  # By node, if it was started here and not by `dev`.
        self.nodes, self.down, self.rebuild_after_s = list(range(scenario.nodes)), set(), scenario.rebuild_after_s
        if scenario.real_flushes:
            (folder / "data").symlink_to(tempfile.mkdtemp(prefix="audit-", dir="/var/tmp"))
        # Upkeep is hurried, so that tombstones are dropped and disks scrubbed and rebuilt many times in a run.
        settings = {"rebuild_after": f"{self.rebuild_after_s}s", "seal_every": "2s", "scrub_every": "20s", "scrub_rate": "32MiB", **scenario.settings}
        self.command = [binary, "dev", "--dir", folder / "data", "--nodes", str(scenario.nodes), "--disks", str(scenario.disks)]
        self.command += ["--faults"] * scenario.fault_layer
        self.command += ["--disk-size", "256MiB", "--cache-size", scenario.cache, "--disk-profile", scenario.profile]
        self.command += [word for name, value in settings.items() for word in ("--set", f"cluster.{name}={value}")]
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    def expect(self, promise, holds, that):
        self.recorder.event("expect", promise=promise, holds=bool(holds), that=that)
        return holds

    def wait_for(self, what, condition):
        deadline = now() + PATIENCE_S
        while not (result := condition()):
            if now() > deadline:
                raise GaveUp(f"{what}: not within {PATIENCE_S} s; {self.admin(self.nodes[0], '/health/whole')}")
            time.sleep(0.05)
        return result

    def spawn(self, command, log, environment=None):
        with (self.folder / log).open("a") as file:
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=file, stderr=file, env=environment)

    def start_all(self, meanwhile=lambda: None):
        description = self.folder / "data/cluster.json"
        description.unlink(missing_ok=True)
        self.processes.clear()
        dev = self.spawn(self.command, "dev.log")
        meanwhile()
        self.wait_for("dev starts", lambda: description.exists() or dev.poll() is not None)
        if not description.exists():
            raise GaveUp("dev ended: see dev.log")
        self.cluster = json.loads(description.read_text())
        self.down.clear()

    def stop_formatting_unasked(self):
        """`dev` founds a cluster by formatting whatever it finds. From here on its nodes are set as in production."""
        self.command += ["--set", "storage.format_unasked=false"]
        self.wait_whole()
        self.kill(*self.nodes, cleanly=True)
        for node in self.nodes:
            self.configure(self.home(node), "format_unasked = true", "format_unasked = false")
        self.start(*self.nodes)
        self.wait_whole()

    def configure(self, home, old, new):
        file = home / "cairn.toml"
        assert old in file.read_text(), f"{file} has no {old}"
        file.write_text(file.read_text().replace(old, new))

    def cairn(self, *words):
        return subprocess.run([self.binary, *words], stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)

    def operate(self, *words):
        """Runs `cairn admin`, as an operator would. Returns whether it succeeded."""
        done = self.cairn("admin", "--cluster", self.folder / "data", *words)
        self.recorder.event("refused-command" if done.returncode else words[0], words=words, answer=done.stdout + done.stderr)
        return not done.returncode

    def status(self, node):
        def ask():
            status, text = self.admin(node, "/v1/status")
            return status == 200 and json.loads(text)

        return self.wait_for("a node tells its status", ask)

    def disk_ids(self, via):
        """Of the disks that are up, by node and path. A disk that is formatted gets a new one."""
        nodes = self.status(via)["nodes"]
        return {(node["name"], disk["path"]): disk["id"] for node in nodes for disk in node["disks"] if disk["state"] == "up"}

    def expect_same_disks(self, ids, via, that):
        """On a busy machine a disk may be taken for silent for a moment. An id that is gone never returns."""
        deadline = now() + 30
        while not (same := self.disk_ids(via) == ids) and now() < deadline:
            time.sleep(0.5)
        self.expect("R1", same, that)

    def place(self, key):
        return json.loads(self.cairn("admin", "--cluster", self.folder / "data", "locate", *key.split("/", 1), "--json").stdout)

    def locate(self, key):
        """The key's partition, and the nodes of its disks."""
        place = self.place(key)
        return place["partition"], {node for node in self.nodes for replica in place["replicas"] if replica["node"] == self.name(node)}

    def name(self, node):
        return self.cluster["nodes"][node]["name"]

    def admin(self, node, path, command=None):
        token = {"Authorization": f"Bearer {self.cluster['admin_token']}", "Content-Type": "application/json"}
        request = urllib.request.Request(self.cluster["nodes"][node]["admin"] + path, command and json.dumps(command).encode(), token)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return 0, str(error)

    def counts(self, *nodes):
        """The sums of these nodes' counters."""
        counts = Counter()
        for node in nodes:
            for name, count in re.findall(r"^cairn_(\w+)_total\S* (\d+)", self.admin(node, "/metrics")[1], re.MULTILINE):
                counts[name] += int(count)
        return counts

    def epoch(self, node):
        status, text = self.admin(node, "/v1/status")
        return json.loads(text)["epoch"] if status == 200 else None

    def order(self, command, via=0, **details):
        """An operator's command. Returns whether it was accepted."""
        status, text = self.admin(via, "/v1/commands", {"command": command, **details})
        self.recorder.event(command if status == 200 else "refused-command", answer=text)
        return status == 200

    def wait_whole(self):
        def whole():
            for node in self.nodes:
                if not thread_states(self.pid(node)):
                    self.report_death(node)
                    self.start(node)
            time.sleep(0.2)
            return all(self.admin(node, "/health/whole")[0] == 200 for node in self.nodes)

        self.wait_for("the cluster becomes whole", whole)
        self.expect("P6", True, "the cluster becomes whole")

    # Processes

    def pid(self, who):
        file = self.cluster["other_pid_files"][0] if who == REGISTRY else self.cluster["nodes"][who]["pid_file"]
        return int(Path(file).read_text())

    def report_death(self, who):
        """A process that a signal ends leaves nothing in its log."""
        status = self.processes[who].poll() if who in self.processes else "unknown"
        self.expect("P6", False, f"node {who} ended by itself, with status {status}")

    def signal(self, number, targets, done):
        pids = [self.pid(who) for who in targets]
        for who, pid in zip(targets, pids):
            if not thread_states(pid):
                self.report_death(who)
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        self.wait_for(f"{number.name} takes effect", lambda: all(done(thread_states(pid)) for pid in pids))
        self.recorder.event(number.name, targets=targets)

    def kill(self, *targets, cleanly=False):
        self.signal(signal.SIGTERM if cleanly else signal.SIGKILL, targets, lambda states: not states)
        self.down.update(targets)

    def pause(self, *targets):
        self.signal(signal.SIGSTOP, targets, lambda states: states <= {"T"})

    def resume(self, *targets):
        self.signal(signal.SIGCONT, targets, lambda states: True)

    def start(self, *nodes):
        for node in nodes:
            description = self.cluster["nodes"][node]
            environment = with_clock_ahead(self.clock_ahead_s[node]) if node in self.clock_ahead_s else None
            self.processes[node] = self.spawn(description["command"], f"node-{node}.log", environment)
            Path(description["pid_file"]).write_text(str(self.processes[node].pid))
            self.down.discard(node)
        self.recorder.event("start", targets=nodes)

    @contextlib.contextmanager
    def alone(self, node, reaches_registry=True):
        """Vouches that `node` can reach no other for as long as the block runs."""
        since = now()
        yield
        self.recorder.event("was-alone", node=node, since=since, reaches_registry=reaches_registry)

    # The network

    def address(self, who):
        return "127.0.0.10" if who == REGISTRY else urlsplit(self.cluster["nodes"][who]["s3"]).hostname

    def others(self, *nodes):
        return [node for node in self.nodes if node not in nodes]

    def block(self, links, only="", layer="cuts"):
        """Replaces a layer's rules by ones that drop the packets of these (from, to) pairs."""
        rules = [f"ip saddr {self.address(a)} ip daddr {self.address(b)} {only} drop\n" for a, b in links]
        script = f"table ip {layer}\nflush table ip {layer}\n"
        for hook, where in (("input", ""), ("output", f'oifname "{GUEST_LINK}"')):
            script += f"add chain ip {layer} {hook} {{ type filter hook {hook} priority 0; }}\n"
            script += "".join(f"add rule ip {layer} {hook} {where} {rule}" for rule in rules)
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        self.recorder.event("partition" if links else "heal", links=links, only=only)

    def block_calls(self, links):
        """One-way for calls, not packets: the second of each pair can still call the first, and is answered."""
        self.block(links, only="tcp dport 9001-9099")

    def block_bodies(self, links):
        """Short calls pass, so a put gets its version and then fails to deliver its bytes."""
        self.block(links, only="tcp dport 9001-9099 meta length > 8000", layer="bodies")

    def block_last_words(self, *nodes):
        """The kernel goes on sending what a killed node had written. A machine without power would not."""
        sockets = "".join(subprocess.check_output(["ss", "-Htan", "src", self.address(node)], text=True) for node in nodes)
        ports = {" . ".join(pair) for pair in re.findall(r":(\d+) +\S+:(\d+)", sockets)}
        if ports:
            links = [(node, other) for node in nodes for other in (*self.others(node), REGISTRY)]
            self.block(links, only=f"tcp sport . tcp dport {{ {', '.join(ports)} }}", layer="dead")

    def cut(self, side, other_side):
        self.block([link for a in side for b in other_side for link in ((a, b), (b, a))])

    def isolate(self, node):
        self.cut([node], [*self.others(node), REGISTRY])

    def heal(self):
        self.block([])

    # Disks

    def disks(self, node):
        return [Path(path) for path in self.cluster["nodes"][node]["disks"]]

    def home(self, node):
        return self.disks(node)[0].parent

    def blank(self, *nodes):
        """Swaps their drives for new ones. A node takes a disk that is merely missing for one that may return."""
        for disk in (disk for node in nodes for disk in self.disks(node)):
            size = disk.stat().st_size
            os.truncate(disk, 0)
            os.truncate(disk, size)
        self.recorder.event("blank", targets=nodes)

    def intact_keys(self, *nodes):
        """The names, without their bucket, of the objects that can be read from these stopped nodes' disks."""
        names, export = set(), self.folder / "export"
        for disk in (disk for node in nodes for disk in self.disks(node)):
            self.cairn("check-disk", disk, "--export", export)
            if export.exists():
                names |= {json.loads(line)["key"] for line in (export / "objects.jsonl").open()}
                shutil.rmtree(export)
        return names

    def wipe(self, disks):
        for disk in disks:
            disk.unlink()
        self.recorder.event("wipe", disks=list(map(str, disks)))

    def snapshot(self, node):
        """Copies the folder that holds the node's disks, as a snapshot of its whole machine would."""
        copy = self.folder / f"snapshot-{node}"
        shutil.rmtree(copy, ignore_errors=True)
        running = node not in self.down
        if running:
            self.pause(node)
        copy_sparse(self.home(node), copy)
        if running:
            self.resume(node)

    def roll_back(self, node, disks=None):
        """Puts back these disks or other files or, with none named, all that the node keeps."""
        copy, home = self.folder / f"snapshot-{node}", self.home(node)
        for path in disks or [home / path.name for path in copy.iterdir() if path.name != "log"]:
            copy_sparse(copy / path.name, path)
        shutil.rmtree(copy)
        self.recorder.event("roll-back", node=node, disks=disks and list(map(str, disks)))

    def state_files(self, node):
        """What the node writes beside its disks."""
        return [self.home(node) / name for name in STATE_FILES]

    def roll_back_in_place(self, node, disk):
        """Into the very file that the running node has open."""
        old = self.folder / f"snapshot-{node}"
        self.pause(node)
        with (old / disk.name).open("rb") as source, disk.open("r+b") as target:
            shutil.copyfileobj(source, target)
        shutil.rmtree(old)
        self.recorder.event("roll-back", node=node, disks=[str(disk)])
        self.resume(node)

    def back_up_registry(self):
        self.pause(REGISTRY)
        copy_sparse(self.folder / "data/registry", self.folder / "backup")
        self.resume(REGISTRY)

    def restore_registry(self):
        """It is left down. The nodes go on running, and `start_all` adopts them."""
        self.kill(REGISTRY)
        copy_sparse(self.folder / "backup", self.folder / "data/registry")
        self.recorder.event("restore")

    def lose_registry(self):
        self.kill(REGISTRY)
        shutil.rmtree(self.folder / "data/registry")
        self.recorder.event("lose-registry")

    @contextlib.contextmanager
    def mapped(self, disk):
        with disk.open("r+b") as file, mmap.mmap(file.fileno(), 0) as contents:
            yield contents

    def written_sectors(self, disk, count):
        with disk.open("rb") as file:
            size = os.fstat(file.fileno()).st_size
            places = (self.random.randrange(size // 4096) * 4096 for _ in range(count * 50))
            return [at for at, _ in zip((at for at in places if any(os.pread(file.fileno(), 64, at))), range(count))]

    def flip_bits(self, node, count):
        for disk in self.disks(node):
            with self.mapped(disk) as contents:
                for sector in self.written_sectors(disk, count):
                    contents[sector + self.random.randrange(4096)] ^= 1 << self.random.randrange(8)
        self.recorder.event("flip-bits", node=node, count=count)

    def misplace_sectors(self, node, count):
        for disk in self.disks(node):
            sectors = self.written_sectors(disk, count)
            with self.mapped(disk) as contents:
                for source, target in zip(sectors, sectors[1:]):
                    contents[source : source + 4096] = contents[target : target + 4096]
        self.recorder.event("misplace-sectors", node=node, count=count)

    def rot(self, node, patterns):
        """Flips a bit wherever one of these byte strings lies on the node's disks. Returns how many."""
        hits = 0
        for disk in self.disks(node):
            with self.mapped(disk) as contents:
                for pattern in patterns:
                    at = -1
                    while (at := contents.find(pattern, at + 1)) >= 0:
                        contents[at] ^= 1
                        hits += 1
        self.recorder.event("aimed-rot", node=node, hits=hits)
        return hits

    def give_own_file_system(self, node):
        """The mount is seen only by this scenario, and ends with it."""
        self.kill(node, cleanly=True)
        self.snapshot(node)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={256 * len(self.disks(node)) + 16}m", "host", self.home(node)], check=True)
        self.roll_back(node)
        self.start(node)

    @contextlib.contextmanager
    def file_system_full(self, node):
        filler = self.home(node) / "filler"
        with filler.open("wb", buffering=0) as file, contextlib.suppress(OSError):
            while True:
                file.write(bytes(1 << 20))
        self.recorder.event("file-system-full", node=node)
        yield
        filler.unlink()

    @contextlib.contextmanager
    def folders_read_only(self, *nodes):
        """Each file is mounted on itself, so it can be neither written nor replaced. The disks beside them still work."""
        files = [path for node in nodes for path in self.state_files(node)]
        for file in files:
            subprocess.run(["mount", "--bind", "-o", "ro", file, file], check=True)
        self.recorder.event("read-only-folder", targets=nodes)
        yield
        subprocess.run(["umount", "--lazy", *files], check=True)

    @contextlib.contextmanager
    def all_misbehaving(self, nodes, control):
        with contextlib.ExitStack() as stack:
            for disk in (disk for node in nodes for disk in self.disks(node)):
                stack.enter_context(self.misbehaving(disk, control))
            yield

    @contextlib.contextmanager
    def misbehaving(self, disk, control):
        """See "Injected faults" in crates/cairn/tests/README.md."""
        file = Path(f"{disk}.faults")
        file.write_text(json.dumps(control))
        self.recorder.event("bad-disk", disk=str(disk), control=control)
        yield
        file.unlink()
