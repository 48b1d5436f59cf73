"""Moves a node into a virtual machine, so that it can be turned back together with its memory."""

import os
import re
import shutil
import socket
import subprocess
from pathlib import Path

from rig import GUEST_LINK, copy_sparse

DRIVERS = "virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci virtio_blk failover net_failover virtio_net".split()

# The guest keeps the node's address, although that is a loopback address.
INIT = """#!/busybox sh
/busybox mkdir -p /bin /devices /proc /sys; /busybox --install -s /bin
mount -t devtmpfs dev /devices; mount -t proc proc /proc; mount -t sysfs sys /sys
for driver in /drivers/*; do insmod $driver; done
echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet
ip link set lo up; ip address flush dev lo
ip address add {address}/24 dev eth0 scope global; ip link set eth0 up
ln -s /devices/vda {disk}
exec /cairn node --config {home}/cairn.toml
"""


def run(*command, **options):
    return subprocess.run(command, check=True, capture_output=True, **options).stdout


class Guest:
    """To the rig, QEMU's process is then the node. Its folder is in the guest's memory."""

    def __init__(self, rig, node):
        self.rig, self.node, self.monitor = rig, node, rig.folder / "monitor"
        kernel, address, [disk] = Path(os.environ["GUEST_KERNEL"]), rig.address(node), rig.disks(node)
        rig.kill(node, cleanly=True)
        run("qemu-img", "convert", "-O", "qcow2", disk, rig.folder / "guest.qcow2")
        disk.unlink()
        run("ip", "tuntap", "add", GUEST_LINK, "mode", "tap")
        Path(f"/proc/sys/net/ipv4/conf/{GUEST_LINK}/route_localnet").write_text("1")
        run("ip", "link", "set", GUEST_LINK, "up")
        run("ip", "route", "add", "table", "local", f"{address}/32", "dev", GUEST_LINK, "src", "127.0.0.1")
        rig.cluster["nodes"][node]["command"] = [
            "qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-m", "768", "-smp", "2", "-nodefaults", "-display", "none",
            "-kernel", next(kernel.glob("boot/vmlinuz-*")), "-initrd", self.pack(kernel, disk), "-append", "console=ttyS0 quiet panic=1", "-no-reboot",
            "-drive", f"file={rig.folder}/guest.qcow2,if=virtio", "-serial", "stdio", "-monitor", f"unix:{self.monitor},server,nowait",
            "-nic", f"tap,ifname={GUEST_LINK},script=no,downscript=no,model=virtio-net-pci",
        ]  # fmt: skip
        rig.start(node)
        rig.wait_whole()

    def pack(self, kernel, disk):
        """The guest's file system: Cairn, its libraries, the node's folder and the secrets beside that."""
        root, home, archive = self.rig.folder / "root", disk.parent, self.rig.folder / "root.cpio"
        libraries = map(Path, re.findall(r"/\S+", run("ldd", self.rig.binary, text=True)))
        for path in [*libraries, home, home.parent / "cluster.secret", home.parent / "admin.token"]:
            inside = root / path.relative_to("/")
            inside.parent.mkdir(parents=True, exist_ok=True)
            copy_sparse(path.resolve(), inside)
        (root / "drivers").mkdir()
        for order, name in enumerate(DRIVERS):
            for driver in kernel.rglob(f"{name}.ko*"):
                shutil.copy(driver, root / "drivers" / f"{order}-{driver.name}")
        shutil.copy(shutil.which("busybox"), root)
        run("strip", "--strip-debug", "-o", root / "cairn", self.rig.binary)
        (root / "init").write_text(INIT.format(address=self.rig.address(self.node), disk=disk, home=home))
        (root / "init").chmod(0o755)
        archive.write_bytes(run("sh", "-c", "find . | busybox cpio -o -H newc", cwd=root))
        shutil.rmtree(root)
        return archive

    def order(self, command):
        """Returns when the monitor prompts again. It says nothing unless the command failed."""
        with socket.socket(socket.AF_UNIX) as line:
            line.connect(str(self.monitor))
            line.sendall(f"{command}\n".encode())
            said = b""
            while said.count(b"(qemu) ") < 2:
                said += (piece := line.recv(4096))
                assert piece and b"Error" not in said, said
        self.rig.recorder.event(command.split()[0], node=self.node)

    def take_snapshot(self):
        self.order("savevm before")

    def revert(self):
        self.order("loadvm before")
