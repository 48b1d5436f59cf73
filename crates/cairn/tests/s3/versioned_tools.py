"""`cairn bench`, `cairn verify`, `cairn check-disk` and the console's requests in a versioned bucket."""

import json
import os
import signal
import subprocess
import tempfile
from pathlib import Path

from intruders import ask_admin
from support import CLUSTER
from versioning import VersionedTest


class Tools(VersionedTest):
    def start(self, line):
        command = [os.environ["CAIRN"], *line.split(), "--cluster", os.environ["CAIRN_CLUSTER"]]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def assert_ends(self, tool, status, words):
        said = tool.communicate()[0]
        self.assertEqual((tool.returncode, words in said), (status, True), said)

    def test_they_make_a_versioned_bucket_and_leave_nothing_in_it(self):
        for line, words in ("bench --warmup 0s --objects 50 --clients 4", "versioned bucket"), ("verify --rate 500 --keys 5", " 0 violations"):
            self.assert_ends(self.start(f"{line} --duration 3s --versioned"), 0, words)
            self.assertEqual(self.s3.get_bucket_versioning(Bucket="bench-versioned")["Status"], "Enabled")
            self.s3.delete_bucket(Bucket="bench-versioned")

    def test_they_enable_versioning_in_no_bucket_that_exists(self):
        self.s3.create_bucket(Bucket="plain")
        self.assert_ends(self.start("verify --duration 1s --versioned --bucket plain"), 1, "does not have versioning")
        self.assertNotIn("Status", self.s3.get_bucket_versioning(Bucket="plain"))

    def test_verify_notices_that_an_old_version_is_gone(self):
        verify = self.start(f"verify --rate 200 --keys 5 --duration 2m --fail-fast --bucket {self.bucket}")
        while verify.poll() is None:
            for version in self.s3.list_object_versions(Bucket=self.bucket).get("Versions", []):
                if not version["IsLatest"]:
                    self.delete(version["Key"], VersionId=version["VersionId"])
        self.assert_ends(verify, 1, "is missing")

    def test_the_console_shows_what_is_current_and_its_uploads_add_versions(self):
        def shown():
            return json.loads(ask_admin("GET", f"/v1/objects?bucket={self.bucket}&prefix=").body)["objects"]

        self.assertLess(ask_admin("PUT", f"/v1/object?bucket={self.bucket}&key=old", body=12).status, 300)
        [current] = shown()
        self.assertEqual((ask_admin("GET", current["link"]).body, self.read("old", VersionId="null")), (b"12", b"from before"))
        self.delete("old")
        self.assertEqual((shown(), ask_admin("GET", current["link"]).status), ([], 404))


class Export(VersionedTest):
    def test_only_current_versions_are_in_the_buckets_folder(self):
        self.delete("old")
        first, _, erased = self.add("changed", b"1", b"2", b"erased")
        self.delete("changed", VersionId=erased)
        [beneath] = self.add("null on top", b"3")
        self.set_status("Suspended")
        self.put("null on top", b"4")
        self.delete("only a marker")
        self.wait_for("every disk has every write", lambda: ask_admin("GET", "/health/whole").status == 200)
        node, folder = CLUSTER["nodes"][0], Path(self.enterContext(tempfile.TemporaryDirectory())) / "export"
        os.kill(int(Path(node["pid_file"]).read_text()), signal.SIGKILL)
        subprocess.run([os.environ["CAIRN"], "check-disk", *node["disks"], "--export", folder], check=True, capture_output=True)

        lines = [json.loads(line) for line in (folder / "objects.jsonl").read_text().splitlines()]
        bucket = f"bucket-{lines[0]['bucket']}"
        files = {str(it.relative_to(folder)): it.read_bytes() for it in folder.glob("*/**/*") if it.is_file()}
        expected = {
            f"{bucket}/changed": b"2",
            f"{bucket}/null on top": b"4",
            f"noncurrent/{bucket}/changed/{first}": b"1",
            f"noncurrent/{bucket}/null on top/{beneath}": b"3",
            f"noncurrent/{bucket}/old/null": b"from before",
        }
        self.assertEqual((files, {line["file"] for line in lines}), (expected, {*expected, None}))
        self.assertEqual({(it["key"], it["current"]) for it in lines if not it["file"]}, {("old", True), ("only a marker", True)})
