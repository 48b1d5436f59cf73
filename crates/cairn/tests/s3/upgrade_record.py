"""Has an old build write a cluster, and packs its folder for a test of upgrades.

    python upgrade_record.py OLD_CAIRN MODULE stopped|killed PORT

This runs MODULE's `Before` and writes MODULE.stopped.tar.gz or MODULE.killed.tar.gz. It needs boto3.
One node's disk is rolled back between the two halves.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

# Long enough for two seals, so that floors and horizons rise and tombstones are dropped.
SETTLE_S = 20


def record(program, module, ending, port, folder):
    def start(*options):
        manifest = folder / "cluster.json"
        manifest.unlink(missing_ok=True)
        command = [program, "dev", "--dir", folder, "--port", port, "--set", "cluster.seal_every=2s", *options]
        dev = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        while not manifest.exists():
            assert dev.poll() is None, "`cairn dev` ended"
            time.sleep(0.1)
        subprocess.run([program, "admin", "--cluster", folder, "wait"], check=True)
        return dev

    def stop(dev):
        dev.terminate()
        assert dev.wait() == 0

    def run(step):
        command = [sys.executable, "-B", "-m", "unittest", f"{module}.Before.{step}"]
        subprocess.run(command, check=True, env=os.environ | {"CAIRN_CLUSTER": str(folder / "cluster.json")})

    disk, backup = folder / "n3/disk1", folder / "backup"
    stop(start("--disks", "1", "--disk-size", "128MiB"))
    shutil.copy(disk, backup)
    dev = start()
    try:
        run("first_half")
        stop(dev)
        backup.replace(disk)
        dev = start()
        run("second_half")
        time.sleep(SETTLE_S)
        run("last_moment")
        if ending == "killed":
            for node in json.loads((folder / "cluster.json").read_text())["nodes"]:
                os.kill(int(Path(node["pid_file"]).read_text()), signal.SIGKILL)
            dev.kill()
    finally:
        dev.terminate()
        dev.wait()

    left_out = [f"--exclude={name}" for name in ["cluster.json", "cairn.toml", "*log", "*pid", "lock"]]
    archive = Path(f"{module}.{ending}.tar.gz").resolve()
    pack = ["tar", "--sparse", "--owner=0", "--group=0", "--numeric-owner", "-I", "gzip -9", "-cf", archive]
    subprocess.run([*pack, *left_out, *sorted(os.listdir(folder))], cwd=folder, check=True)


if __name__ == "__main__":
    os.chdir(Path(__file__).parent)
    with tempfile.TemporaryDirectory(prefix="cairn-") as temporary:
        record(*sys.argv[1:], Path(temporary))
