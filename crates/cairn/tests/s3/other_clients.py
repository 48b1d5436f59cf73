"""rclone, restic, s3cmd, Delta Lake and two SDKs, told only where the cluster is and who we are."""

import json
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import CLUSTER, ENDPOINTS, MIB, BucketTest

IDENTITY = {
    "AWS_ACCESS_KEY_ID": CLUSTER["access_key"],
    "AWS_SECRET_ACCESS_KEY": CLUSTER["secret_key"],
    "AWS_REGION": CLUSTER["region"],
}


def contents(folder):
    return {str(p.relative_to(folder)): p.read_bytes() for p in folder.rglob("*") if p.is_file()}


class ProgramTest(BucketTest):
    def call(self, *command, status=0, **variables):
        """All that it wrote."""
        done = subprocess.run(
            list(map(str, command)),
            env=os.environ | IDENTITY | variables,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self.assertEqual(done.returncode, status, f"{command}: {done.stdout}")
        return done.stdout


class FolderTest(ProgramTest):
    """Has a folder of files to send, and the name of one to receive them."""

    def setUp(self):
        super().setUp()
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)
        self.up, self.down = self.folder / "up", self.folder / "down"
        self.write("empty", b"")
        self.write("a b/ü+&=%.jpg", os.urandom(5000))
        self.write("a b/c/large", os.urandom(20 * MIB))
        for number in range(20):
            self.write(f"many/{number}", os.urandom(number * 1000))

    def write(self, name, body):
        (self.up / name).parent.mkdir(parents=True, exist_ok=True)
        (self.up / name).write_bytes(body)

    def change_the_files(self):
        (self.up / "many/3").unlink()
        self.write("many/4", b"changed")

    def assert_came_back(self, folder):
        self.assertTrue(contents(folder) == contents(self.up), f"{folder} has other files")


class FromDebian(FolderTest):
    def rclone(self, *arguments, node=0, **options):
        said = self.call(
            "rclone",
            *arguments,
            RCLONE_CONFIG_CAIRN_TYPE="s3",
            RCLONE_CONFIG_CAIRN_PROVIDER="Other",
            RCLONE_CONFIG_CAIRN_ENV_AUTH="true",
            RCLONE_CONFIG_CAIRN_ENDPOINT=ENDPOINTS[node],
            **options,
        )
        if not options:
            self.assertNotIn("ERROR", said)
        return said

    def test_rclone_syncs_checks_moves_and_purges(self):
        remote = f"cairn:{self.bucket}"
        # Above this size it uploads in parts.
        self.write("in parts", os.urandom(MIB) * 201)
        self.rclone("sync", self.up, remote)
        self.change_the_files()
        self.assertIn("2 differences", self.rclone("check", self.up, remote, status=1))
        # It keeps a file's time in the metadata, and changes that by a copy onto itself.
        os.utime(self.up / "many/5", (10**9, 10**9))
        self.rclone("sync", self.up, remote)
        self.assertIn("0 differences", self.rclone("check", self.up, remote, node=1))

        self.rclone("move", f"{remote}/many", f"{remote}/moved")
        (self.up / "many").rename(self.up / "moved")
        self.rclone("sync", remote, self.down, node=2)
        self.assert_came_back(self.down)
        self.assertEqual((self.down / "moved/5").stat().st_mtime, 10**9)
        self.rclone("purge", remote)
        self.assert_fails("404", self.s3.head_bucket, Bucket=self.bucket)

    def test_restic_backs_up_prunes_checks_and_restores(self):
        def restic(*arguments, node=0):
            repository = f"s3:{ENDPOINTS[node]}/{self.bucket}-made-by-restic"
            return self.call("restic", "--repo", repository, *arguments, RESTIC_PASSWORD="secret")

        restic("init")
        restic("backup", self.up)
        self.change_the_files()
        restic("backup", self.up, node=1)
        restic("forget", "--keep-last", 1, "--prune")
        self.assertIn("no errors were found", restic("check", "--read-data", node=2))
        restic("restore", "latest", "--target", self.down, node=1)
        self.assert_came_back(self.down / self.up.relative_to("/"))


class S3cmd(FolderTest):
    def s3cmd(self, *arguments):
        host = ENDPOINTS[0].removeprefix("http://")
        said = self.call("s3cmd", "--no-ssl", "--host", host, "--host-bucket", host, *arguments)
        self.assertNotIn("ERROR", said)
        return said

    def test_a_folder_is_synced_both_ways_and_an_object_is_moved_and_described(self):
        url = f"s3://{self.bucket}-s3cmd"
        self.s3cmd("mb", url)
        self.s3cmd("sync", f"{self.up}/", url)
        self.change_the_files()
        self.s3cmd("sync", "--delete-removed", f"{self.up}/", url)
        self.s3cmd("mv", f"{url}/many/5", f"{url}/moved")
        (self.up / "many/5").rename(self.up / "moved")
        self.s3cmd("sync", url, f"{self.down}/")
        self.assert_came_back(self.down)

        self.assertIn(f"DIR  {url}/a b/", self.s3cmd("ls", url))
        self.assertIn("File size: 5000", self.s3cmd("info", f"{url}/moved"))
        self.s3cmd("rb", "--recursive", "--force", url)
        self.assertNotIn(url, self.s3cmd("ls"))


class DeltaLake(ProgramTest):
    def delta(self, node, *arguments):
        url, where = f"s3://{self.bucket}/table", {"AWS_ENDPOINT_URL": ENDPOINTS[node % 3]}
        command = ["python", "with_deltalake.py", url, *arguments]
        return self.call(*command, AWS_ALLOW_HTTP="true", **where)

    def test_every_append_is_in_the_table_once(self):
        writers, appends = range(6), 10
        self.delta(0, "create")
        with ThreadPoolExecutor(len(writers)) as pool:
            list(pool.map(lambda it: self.delta(it, "append", it * appends, appends), writers))
        rows = list(range(len(writers) * appends))
        self.assertEqual(json.loads(self.delta(1, "read")), {"version": len(rows), "rows": rows})


class JavaScript(ProgramTest):
    def test_its_own_tests_pass(self):
        self.call("node", "with_javascript.cjs", AWS_ENDPOINT_URL=ENDPOINTS[0], BUCKET=self.bucket)


class Conformance(ProgramTest):
    def test_every_case_passes(self):
        report = Path.home() / "report.json"
        said = self.call("s3s-e2e", "--json", report, AWS_ENDPOINT_URL=ENDPOINTS[0])
        suites = json.loads(report.read_text())["suites"]
        cases = [case for suite in suites for it in suite["fixtures"] for case in it["cases"]]
        failed = [case["name"] for case in cases if not case["passed"]]
        self.assertEqual((len(cases), failed), (18, []), said)
