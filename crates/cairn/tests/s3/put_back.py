"""What `cairn check-disk --export` saves, `cairn admin put-back` brings back equal.

The disk is one of the cluster in CAIRN_OLD_CLUSTER, whose other two nodes go on serving the originals.
"""

import json
import mmap
import os
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

from support import CLUSTER, MIB, BucketTest, client
from wire import Request

OLD = json.loads(Path(os.environ["CAIRN_OLD_CLUSTER"]).read_text())
old = client(OLD["nodes"][1]["s3"], aws_access_key_id=OLD["access_key"], aws_secret_access_key=OLD["secret_key"])

NOT_CARRIED = {"date", "last-modified", "x-amz-request-id", "x-amz-id-2", "x-amz-version-id", "connection", "vary"}
FILE_NAMES = ["müller/Urkunde 100%.pdf", "写真/猫.jpg", "иван/" + "ж" * 120]
NO_FILE_NAMES = ["folder/", "x//y", "line\nbreak", "k" * 900]
DESCRIBED = {
    "CacheControl": "no-store",
    "ContentDisposition": "attachment",
    "ContentEncoding": "zstd",
    "ContentLanguage": "de",
    "ContentType": "application/x-deed",
    "Metadata": {"wrapped-key": "the only copy"},
    "Tagging": "case=4711&Stra%C3%9Fe=",
    "ChecksumAlgorithm": "SHA256",
}


def cairn(*words):
    return subprocess.run([os.environ["CAIRN"], *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)


def facts(s3, bucket):
    """For each key: how many markers it has, whether one is current, and all about its versions, newest first."""
    listing, found = s3.list_object_versions(Bucket=bucket), {}
    for marker in listing.get("DeleteMarkers", []):
        found.setdefault(marker["Key"], []).append(marker["IsLatest"])
    for version in listing.get("Versions", []):
        at = {"Bucket": bucket, "Key": version["Key"], "VersionId": version["VersionId"]}
        got = s3.get_object(**at, ChecksumMode="ENABLED")
        headers = {name: value for name, value in got["ResponseMetadata"]["HTTPHeaders"].items() if name not in NOT_CARRIED}
        # A get does not count tags that an earlier release wrote. The tags themselves are compared.
        headers.pop("x-amz-tagging-count", None)
        tags = s3.get_object_tagging(**at)["TagSet"]
        found.setdefault(version["Key"], []).append((version["IsLatest"], hash(got["Body"].read()), headers, tags))
    return found


class ExportTest(BucketTest):
    maxDiff = None

    def export(self):
        self.assertEqual(cairn("admin", "--cluster", os.environ["CAIRN_OLD_CLUSTER"], "wait").returncode, 0)
        node, self.folder = OLD["nodes"][0], Path(self.enterContext(tempfile.TemporaryDirectory())) / "export"
        pid = int(Path(node["pid_file"]).read_text())
        os.kill(pid, signal.SIGKILL)
        self.wait_for("the disk to be free", lambda: cairn("check-disk", *node["disks"]).returncode == 0)
        done = cairn("check-disk", *node["disks"], "--export", self.folder)
        self.assertEqual(done.returncode, 0, done.stdout)
        return done.stdout

    def put_back(self, counts, *options):
        done = cairn("admin", "put-back", self.folder, *options)
        self.assertIn("Keys put back: {}. Failures: {}.".format(*counts), done.stdout)
        self.assertEqual(done.returncode, min(counts[1], 1))
        return done.stdout

    def put_back_at_home(self, *options: str) -> str:
        done = cairn("admin", "--cluster", os.environ["CAIRN_OLD_CLUSTER"], "put-back", self.folder, *options)
        self.assertEqual(done.returncode, 0, done.stdout)
        return done.stdout

    def copies(self) -> dict[str, bytes]:
        """What the first run has written."""
        bucket = f"{self.bucket}-put-back"
        keys = [it["Key"] for it in self.s3.list_objects_v2(Bucket=bucket).get("Contents", [])]
        return {key: self.s3.get_object(Bucket=bucket, Key=key)["Body"].read() for key in keys}


class Whole(ExportTest):
    def test_names_bytes_headers_tags_locks_and_versions_come_back(self):
        old.create_bucket(Bucket=self.bucket)
        for key in FILE_NAMES + NO_FILE_NAMES:
            old.put_object(**self.at(key), Body=key.encode(), **DESCRIBED)
        old.put_object(**self.at("empty"))
        upload = self.at("in parts") | {"UploadId": old.create_multipart_upload(**self.at("in parts"), **DESCRIBED)["UploadId"]}
        parts = []
        for number, size in enumerate([5 * MIB, 6 * MIB, 77], 1):
            part = old.upload_part(**upload, PartNumber=number, Body=os.urandom(size), ChecksumAlgorithm="SHA256")
            parts.append({"PartNumber": number, "ETag": part["ETag"], "ChecksumSHA256": part["ChecksumSHA256"]})
        old.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        old.create_multipart_upload(**self.at("unfinished"))

        old.create_bucket(Bucket="deeds", ObjectLockEnabledForBucket=True)
        until = datetime.fromtimestamp(time.time() + 10**9, UTC)
        old.put_object(Bucket="deeds", Key="deed", Body=b"1", ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=until)
        old.delete_object(Bucket="deeds", Key="deed")
        old.put_object(Bucket="deeds", Key="deed", Body=b"2", **DESCRIBED)
        old.put_object_legal_hold(Bucket="deeds", Key="deed", LegalHold={"Status": "ON"})
        old.put_object_tagging(Bucket="deeds", Key="deed", Tagging={"TagSet": [{"Key": "set", "Value": "later"}]})
        old.put_object(Bucket="deeds", Key="deleted", Body=b"3")
        old.delete_object(Bucket="deeds", Key="deleted")
        old.delete_object(Bucket="deeds", Key="only a marker")

        said = self.export()
        self.assertIn(f"{len(NO_FILE_NAMES)} keys can be no file's name", said)
        self.assertIn("an open upload of unfinished", said)
        for key in FILE_NAMES:
            self.assertEqual([it.read_text() for it in self.folder.glob(f"bucket-*/{key}")], [key])

        self.assertIn("deeds: 3 keys are in the new bucket deeds-put-back\n", self.put_back((12, 0)))
        self.assertIn("deeds: 3 keys are in the new bucket deeds-put-back-2\n", self.put_back((12, 0)))
        self.put_back((3, 0), "--only", "deeds", "--into", "deeds")
        self.assertEqual(facts(self.second, "deeds"), facts(old, "deeds"))
        for bucket in self.bucket, "deeds":
            self.assertEqual(facts(self.second, f"{bucket}-put-back"), facts(old, bucket))
        self.assertEqual(list(self.keys()), [])
        question = {"Key": "in parts", "ObjectAttributes": ["ObjectParts"]}
        copy = self.second.get_object_attributes(Bucket=f"{self.bucket}-put-back", **question)
        self.assertEqual(copy["ObjectParts"], old.get_object_attributes(Bucket=self.bucket, **question)["ObjectParts"])


class Refusals(ExportTest):
    def test_what_would_be_wrong_or_would_destroy_is_left_and_named(self):
        old.create_bucket(Bucket=self.bucket)
        for key in "changed file", "missing file", "taken", "taken too":
            old.put_object(**self.at(key), Body=b"exported")
        self.export()
        [files] = self.folder.glob("bucket-*")
        (files / "changed file").write_bytes(b"exPorted")
        (files / "missing file").unlink()
        for key in "taken", "taken too":
            self.put(key, b"newer")
        said = self.put_back((2, 2))
        for reason in '"changed file".* has changed', '"missing file".* No such file':
            self.assertRegex(said, reason)
        self.assertEqual(self.copies(), {"taken": b"exported", "taken too": b"exported"})
        self.assertIn("writes only into a new one", self.put_back((0, 1), "--only", self.bucket, "--into", self.bucket))
        self.assertIn("S3 allows no bucket", self.put_back((0, 1), "--only", self.bucket, "--into", "No Name"))
        self.put_back((1, 0), "--only", f"{self.bucket}/taken t")
        self.assertEqual({key: self.read(key) for key in self.keys()}, {"taken": b"newer", "taken too": b"newer"})

        def assert_refused(words, *options):
            done = cairn("admin", "put-back", self.folder, *options)
            self.assertEqual((done.returncode, words in done.stdout), (1, True), done.stdout)

        assert_refused("nothing in the export matches", "--only", "nil")
        assert_refused("no object in the export matches", "--only", f"{self.bucket}/nil", "--into", "unmade")
        listed = self.folder / "objects.jsonl"
        listed.write_text(listed.read_text().splitlines()[0])
        assert_refused("has 1 lines, and was written with 4")
        listed.write_text("{")
        assert_refused("line 1 of")
        (self.folder / "export.json").unlink()
        assert_refused("unfinished")


class Versions(ExportTest):
    def test_the_current_version_changes_neither_unasked_nor_untold(self):
        def put(key, body, **more):
            return old.put_object(**self.at(key), Body=body, **more)["VersionId"]

        def delete(key, **version):
            return old.delete_object(**self.at(key), **version)["VersionId"]

        old.create_bucket(Bucket=self.bucket, ObjectLockEnabledForBucket=True)
        gone = [(key, put(key, b"old")) for key in ("rolled back", "uploaded again", "trimmed")]
        put("rolled back", b"bad")
        delete("uploaded again")
        put("trimmed", b"new", ObjectLockLegalHoldStatus="ON")
        put("deleted", b"old")
        gone += [("deleted", delete("deleted")), ("deleted", put("deleted", b"new"))]
        put("behind", b"old")
        gone += [("behind", put("behind", b"new"))]
        self.export()
        exported = facts(old, self.bucket)
        for key, version in gone:
            delete(key, VersionId=version)
        put("rolled back", b"old")
        put("uploaded again", b"old")
        delete("deleted")
        before = facts(old, self.bucket)
        said = self.put_back_at_home()
        self.assertEqual(facts(old, self.bucket), before)
        self.assertEqual(facts(old, f"{self.bucket}-put-back"), exported)
        missing = [f'{self.bucket}: deleted, replaced or lost on the cluster\'s side: "{key}", version {it}' for key, it in gone]
        self.assertCountEqual(said.splitlines()[1:-1], missing)

        # An old version is not made current if the newest cannot follow it.
        next(self.folder.glob("bucket-*/rolled back")).write_bytes(b"baD")
        self.assertRegex(self.put_back((4, 1)), 'FAILED: "rolled back".* has changed')
        self.assertEqual(self.copies(), {"behind": b"new", "deleted": b"new", "trimmed": b"new"})

        # If it is all the same, that is said.
        listed = self.folder / "objects.jsonl"
        lines = [json.loads(it) for it in listed.read_text().splitlines()]
        next(it for it in lines if it["key"] == "behind" and it["current"])["description"]["size_bytes"] += 1
        listed.write_text("".join(json.dumps(it) + "\n" for it in lines))
        self.assertIn('"behind": only 1 of its 2 versions', self.put_back((0, 1), "--only", f"{self.bucket}/behind"))

    def test_a_marker_that_is_written_during_the_run_is_not_covered(self) -> None:
        def ask(method: str, path: str, body: dict[str, object]) -> tuple[int, bytes]:
            headers = {"Authorization": f"Bearer {CLUSTER['admin_token']}", "Content-Type": "application/json"}
            answer = Request(method, CLUSTER["nodes"][0]["admin"] + path, headers=headers, body=f"{json.dumps(body)}\n".encode()).send()
            return answer.status, answer.body

        def write(key: str, over: str | None) -> tuple[int, bytes]:
            line = {"bucket": "raced", "bucket_id": bucket_id, "key": key, "over": over, "keep_versions": True, "object": None}
            return ask("PUT", "/v1/put-back", line)

        new = {"name": "raced", "grouping_depth": 0, "has_versions": True, "has_lock": False}
        bucket_id = json.loads(ask("POST", "/v1/put-back/bucket", new)[1])
        self.s3.delete_object(Bucket="raced", Key="over nothing")
        self.assertEqual(write("over nothing", None)[0], 412)
        seen = json.loads(write("over a marker", json.loads(write("over a marker", None)[1]))[1])
        self.s3.delete_object(Bucket="raced", Key="over a marker")
        self.assertEqual(write("over a marker", seen)[0], 412)
        self.assertEqual({key: len(it) for key, it in facts(self.s3, "raced").items()}, {"over nothing": 1, "over a marker": 3})


class Undeleted(ExportTest):
    def test_a_marker_that_was_removed_and_tags_that_were_changed_do_not_return(self) -> None:
        old.create_bucket(Bucket=self.bucket, ObjectLockEnabledForBucket=True)
        for key in "undeleted", "tagged":
            old.put_object(**self.at(key), Body=b"photo")
        marker = old.delete_object(**self.at("undeleted"))["VersionId"]
        self.export()
        old.delete_object(**self.at("undeleted"), VersionId=marker)
        old.put_object_tagging(**self.at("tagged"), Tagging={"TagSet": [{"Key": "set", "Value": "later"}]})
        before = facts(old, self.bucket)
        said = self.put_back_at_home()
        self.assertEqual(facts(old, self.bucket), before)
        missing = f'{self.bucket}: deleted, replaced or lost on the cluster\'s side: "undeleted", version {marker}'
        self.assertEqual(said.splitlines()[1:-1], [missing])


class Damaged(ExportTest):
    def test_an_older_version_does_not_take_the_place_of_a_damaged_one_in_silence(self) -> None:
        old.create_bucket(Bucket=self.bucket, ObjectLockEnabledForBucket=True)
        rotting = b"the newest, which rots"
        for body in b"older", rotting:
            old.put_object(**self.at("key"), Body=body)
        self.export()
        [disk] = OLD["nodes"][0]["disks"]
        with Path(disk).open("r+b") as file, mmap.mmap(file.fileno(), 0) as image:
            at = 0
            while (at := image.find(rotting, at)) >= 0:
                image[at] ^= 1
            image.flush()
        self.folder = self.folder.with_name("damaged")
        self.assertIn("Damaged: 1.", cairn("check-disk", disk, "--export", self.folder).stdout)
        self.assertRegex(self.put_back((0, 1)), 'FAILED: "key": its newest version was damaged.* an older one is current')
        self.assertEqual((list(self.keys()), self.copies()), ([], {"key": b"older"}))


class ManyKeys(ExportTest):
    def test_a_comparison_goes_through_every_page(self) -> None:
        old.create_bucket(Bucket=self.bucket)
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda nth: old.put_object(**self.at(f"{nth:04}")), range(1010)))
        self.export()
        old.delete_object(**self.at("1005"))
        missing = f'{self.bucket}: deleted, replaced or lost on the cluster\'s side: "1005", version null'
        self.assertEqual(self.put_back_at_home("--compare").splitlines(), [missing, "Keys put back: 0. Failures: 0."])
        self.assertEqual([it["Name"] for it in old.list_buckets()["Buckets"]], [self.bucket])


class EarlierRelease(ExportTest):
    def test_tags_that_were_kept_apart_come_back(self):
        self.export()
        expected = facts(old, "photos")
        self.assertEqual(expected["tagged later"][0][-1], [{"Key": "album", "Value": "harbour"}])
        self.put_back((len(expected), 0), "--only", "photos", "--into", "photos")
        self.assertEqual(facts(self.second, "photos"), expected)
