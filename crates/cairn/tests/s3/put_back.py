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
from datetime import UTC, datetime
from pathlib import Path

from support import CLUSTER, MIB, BucketTest, client
from wire import Request, ask_admin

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
        self.assertIn("Keys put back: {}. Already there: {}. Left: {}.".format(*counts), done.stdout)
        self.assertEqual(done.returncode, min(counts[2], 1))
        return done.stdout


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

        self.assertRegex(self.put_back((9, 0, 3)), "deeds: there is no such bucket.* Object Lock")
        self.s3.create_bucket(Bucket="deeds")
        self.assertIn("enable the bucket's versioning", self.put_back((0, 9, 3)))
        self.s3.put_bucket_versioning(Bucket="deeds", VersioningConfiguration={"Status": "Enabled"})
        self.assertIn("has no Object Lock", self.put_back((2, 9, 1)))
        self.s3.put_object_lock_configuration(Bucket="deeds", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
        self.put_back((1, 11, 0))
        self.put_back((0, 12, 0))
        for bucket in self.bucket, "deeds":
            self.assertEqual(facts(self.second, bucket), facts(old, bucket))
        question = self.at("in parts") | {"ObjectAttributes": ["ObjectParts"]}
        self.assertEqual(*(s3.get_object_attributes(**question)["ObjectParts"] for s3 in (self.second, old)))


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
        said = self.put_back((0, 0, 4))
        for reason in '"changed file".* has changed', '"missing file".* No such file', '"taken".* --overwrite':
            self.assertRegex(said, reason)
        self.put_back((1, 0, 0), "--overwrite", "--only", f"{self.bucket}/taken t")
        self.assertEqual({key: self.read(key) for key in self.keys()}, {"taken": b"newer", "taken too": b"exported"})

        def assert_refused(words, *options):
            done = cairn("admin", "put-back", self.folder, *options)
            self.assertEqual((done.returncode, words in done.stdout), (1, True), done.stdout)

        assert_refused("nothing in the export matches", "--only", "nil")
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
        command = "admin", "--cluster", os.environ["CAIRN_OLD_CLUSTER"], "put-back", self.folder
        self.assertIn("Keys put back: 0. Already there: 0. Left: 5.", cairn(*command).stdout)
        self.assertEqual(facts(old, self.bucket), before)
        done = cairn(*command, "--disputed")
        self.assertIn("Keys put back: 1. Already there: 0. Left: 4.", done.stdout)
        self.assertEqual(facts(old, self.bucket) | {"behind": None}, before | {"behind": None})
        self.assertEqual(old.get_object(**self.at("behind"))["Body"].read(), b"new")

        # The other cluster's bucket is empty, and refuses a legal hold.
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})
        next(self.folder.glob("bucket-*/rolled back")).write_bytes(b"baD")
        done = cairn("admin", "put-back", self.folder)
        self.assertIn("Keys put back: 3. Already there: 0. Left: 1. Unfinished: 1.", done.stdout)
        self.assertRegex(done.stdout, 'unfinished: "trimmed".* wrote 1 of 2 versions, which made the old version .* current')
        self.assertEqual({key: self.read(key) for key in self.keys()}, {"behind": b"new", "deleted": b"new", "trimmed": b"old"})
        self.s3.put_object_lock_configuration(Bucket=self.bucket, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
        self.put_back((1, 0, 0), "--overwrite", "--only", f"{self.bucket}/trimmed")
        self.assertEqual(facts(self.s3, self.bucket)["trimmed"], exported["trimmed"])

    def test_a_marker_that_is_written_during_the_run_is_not_covered(self) -> None:
        def look() -> str | None:
            held = ask_admin(f"/v1/put-back?bucket={self.bucket}&key=k", CLUSTER["admin_token"])
            return json.loads(held.body).get("current")

        def write(over: str | None) -> tuple[int, bytes]:
            line = json.dumps({"bucket": self.bucket, "key": "k", "over": over, "keep_versions": True, "object": None})
            headers = {"Authorization": f"Bearer {CLUSTER['admin_token']}"}
            answer = Request("PUT", CLUSTER["nodes"][0]["admin"] + "/v1/put-back", headers=headers, body=f"{line}\n".encode()).send()
            return answer.status, answer.body

        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})
        for _ in "over nothing", "over a marker":
            seen = look()
            self.s3.delete_object(**self.at("k"))
            self.assertNotEqual(write(seen)[0], 200)
        status, written = write(look())
        self.assertEqual((status, write(json.loads(written))[0]), (200, 200))
        self.assertEqual(len(facts(self.s3, self.bucket)["k"]), 4)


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
        for options in [], ["--disputed"], ["--overwrite"]:
            done = cairn("admin", "--cluster", os.environ["CAIRN_OLD_CLUSTER"], "put-back", self.folder, *options)
            self.assertEqual(facts(old, self.bucket), before)
            self.assertIn("Keys put back: 0. Already there: 1. Left: 1.", done.stdout)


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
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})
        self.assertIn("its newest version was damaged", self.put_back((0, 0, 1)))
        self.assertEqual(list(self.keys()), [])
        done = cairn("admin", "put-back", self.folder, "--overwrite")
        self.assertRegex(done.stdout, 'unfinished: "key".* its newest version was damaged')
        self.assertEqual(self.read("key"), b"older")


class EarlierRelease(ExportTest):
    def test_tags_that_were_kept_apart_come_back(self):
        self.export()
        self.s3.create_bucket(Bucket="photos")
        expected = facts(old, "photos")
        self.assertEqual(expected["tagged later"][0][-1], [{"Key": "album", "Value": "harbour"}])
        self.put_back((len(expected), 0, 0), "--only", "photos")
        self.assertEqual(facts(self.second, "photos"), expected)
