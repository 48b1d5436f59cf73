"""`cairn import`, from one bucket of the cluster to another."""

import itertools
import os
import random
import shlex
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from other_clients import ProgramTest
from relay import Request, error, relay
from support import CLUSTER, ENDPOINTS, MIB

REPOSITORY = Path(__file__).parents[4]
KEYS = {f"CAIRN_{side}_{name.upper()}": CLUSTER[name] for side in ("FROM", "TO") for name in ("access_key", "secret_key", "region")}
ODD_KEYS = ["a b+c%2F?#é&<", "a//b", "../up", "/lead", "folder/", "line\nfeed\x01", " spaces ", "k" * 1024]
DIFFERS = 3


class TransferTest(ProgramTest):
    """`bucket` is the source, and `target` a versioned bucket to copy it to."""

    maxDiff = None

    def setUp(self):
        super().setUp()
        self.target = f"{self.bucket}-to"
        self.s3.create_bucket(Bucket=self.target)
        self.set_versioning(self.target, "Enabled")
        self.state = Path(self.enterContext(tempfile.TemporaryDirectory())) / "state"
        self.source, self.destination = ENDPOINTS[0], os.environ["CAIRN_CLUSTER"]

    def use_relays(self):
        self.at_source = self.at_destination = Request.forward
        self.source = self.enterContext(relay(lambda request: self.at_source(request)))
        self.destination = self.enterContext(relay(lambda request: self.at_destination(request)))

    def before_commit(self, key, action):
        """Runs `action` once, when the write of `key` has been sent and has not arrived."""
        actions = [action]

        def hook(request):
            if request.commits(key) and actions:
                actions.pop()()
            return request.forward()

        self.at_destination = hook

    def set_versioning(self, bucket, status):
        self.s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})

    def to(self, key):
        return {"Bucket": self.target, "Key": key}

    def command(self, *more, verb="import"):
        places = ["--from", self.source, "--to", self.destination, "--to-bucket", self.target, "--state", self.state]
        return [os.environ["CAIRN"], verb, self.bucket, *places, *more]

    def copy(self, *more, verb="import", **options):
        return self.call(*self.command(*more, verb=verb), **KEYS | options)

    def put_in_parts(self, key, sizes, **options):
        upload = self.at(key) | {"UploadId": self.s3.create_multipart_upload(**self.at(key), **options)["UploadId"]}
        parts = [
            {"PartNumber": number, "ETag": self.s3.upload_part(**upload, PartNumber=number, Body=os.urandom(size))["ETag"]}
            for number, size in enumerate(sizes, 1)
        ]
        self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})

    def put_many(self, count):
        keys = [f"many/{number:04}" for number in range(count)]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda key: self.put(key, key.encode()), keys))
        return keys

    def etags(self, bucket):
        pages = self.s3.get_paginator("list_objects_v2").paginate(Bucket=bucket)
        return {entry["Key"]: entry["ETag"] for page in pages for entry in page.get("Contents", [])}

    def everything(self, bucket):
        """All that a client can read, but dates and ids."""
        found = {}
        for key in self.etags(bucket):
            answer = self.s3.get_object(Bucket=bucket, Key=key, ChecksumMode="ENABLED")
            stored = ("content-", "cache-control", "expires", "etag", "x-amz-meta-", "x-amz-checksum-")
            headers = {name: text for name, text in answer["ResponseMetadata"]["HTTPHeaders"].items() if name.startswith(stored)}
            tags = {tag["Key"]: tag["Value"] for tag in self.s3.get_object_tagging(Bucket=bucket, Key=key)["TagSet"]}
            found[key] = hash(answer["Body"].read()), headers, tags
        return found

    def assert_copied(self):
        self.assertEqual(self.everything(self.target), self.everything(self.bucket))
        self.assertNotIn("Uploads", self.s3.list_multipart_uploads(Bucket=self.target))

    def copied(self, key):
        return self.s3.get_object(**self.to(key))["Body"].read()


class Copying(TransferTest):
    def test_odd_objects_arrive_with_their_headers_tags_and_etags(self):
        for key in ODD_KEYS:
            self.put(key, key.encode())
        dressed = {
            "ContentType": "image/png",
            "CacheControl": "max-age=1,  public",
            "ContentEncoding": "gzip",
            "Tagging": "a%20b=%2B%C3%A9&c=",
        }
        self.put("empty", b"")
        self.put("dressed", os.urandom(3 * MIB), Metadata={"by": "ann", "blank": ""}, ChecksumAlgorithm="SHA256", **dressed)
        self.put_in_parts("uneven", [6 * MIB + 1, 5 * MIB, 7], Metadata={"by": "bob"}, **dressed)
        self.put_in_parts("one part", [9])
        self.put_in_parts("one empty part", [0])
        self.assertIn("13 to copy", self.copy("--dry-run"))
        self.assertEqual(self.etags(self.target), {})
        self.assertIn("1 copied", self.copy("--prefix", "a b+"))
        self.assertIn("12 copied, 1 unchanged", self.copy())
        self.assert_copied()
        self.state.unlink()
        self.assertIn("13 unchanged, 0 failed; sent 0 B", self.copy())

    def test_a_later_run_catches_up_across_pages(self):
        keys = self.put_many(1100)
        self.copy()
        self.put(keys[1], b"changed")
        self.put("added")
        for key in keys[0], keys[1000], keys[-1]:
            self.s3.delete_object(**self.at(key))
        self.assertIn("2 copied, 1096 unchanged, 3 extra", self.copy(status=DIFFERS))
        self.assertEqual(len(self.etags(self.target)), 1101)
        self.assertIn("3 deleted, 1098 unchanged", self.copy("--delete"))
        self.put(keys[0], b"again")
        self.assertIn("1 copied", self.copy())
        self.assertEqual(self.etags(self.target), self.etags(self.bucket))

    def test_the_commands_of_the_guide_move_an_application(self):
        places = {"cairn": os.environ["CAIRN"], "photos": self.bucket, "https://old.example.com": self.source}
        places |= {"cluster.json": self.destination, "photos.state": self.state}
        [line] = [line for line in (REPOSITORY / "docs/moving-in.md").read_text().splitlines() if line.startswith("    cairn import")]
        command = [*(places.get(word, word) for word in shlex.split(line)), "--to-bucket", self.target]
        self.put("retagged", Tagging="a=1")
        self.put("dropped")
        self.call(*command, "--idle", **KEYS)
        self.s3.put_object_tagging(**self.at("retagged"), Tagging={"TagSet": [{"Key": "b", "Value": "2"}]})
        self.s3.delete_object(**self.at("dropped"))
        self.assertIn("1 deleted, 1 unchanged", self.call(*command, "--idle", "--delete", **KEYS))
        self.assertIn("1 copied", self.call(*command, "--recheck", "--delete", **KEYS))
        self.assert_copied()

    def test_a_source_that_hides_its_parts_is_read_in_ranges(self):
        def hide_parts(request):
            return error(501, "NotImplemented") if "partNumber" in request.path else request.forward()

        self.use_relays()
        self.at_source = hide_parts
        self.put_in_parts("usual", [8 * MIB, 3])
        self.put_in_parts("uneven", [5 * MIB + 1, 6 * MIB, 3])
        self.copy()
        self.assertEqual(self.etags(self.target)["usual"], self.etags(self.bucket)["usual"])
        self.assertTrue(self.copied("uneven") == self.read("uneven"))
        self.assertIn("2 unchanged", self.copy("--recheck"))


class Racing(TransferTest):
    def test_what_an_application_wrote_or_deleted_is_kept(self):
        for key in "written", "deleted", "retagged":
            self.put(f"{key} later")
        self.copy()
        for when in "first", "later":
            self.s3.put_object(**self.to(f"written {when}"), Body=b"the application's")
            self.s3.delete_object(**self.to(f"deleted {when}"))
        self.s3.put_object_tagging(**self.to("retagged later"), Tagging={"TagSet": [{"Key": "b", "Value": "2"}]})
        before = self.everything(self.target)
        for key in "written first", "deleted first", *self.keys():
            self.put(key, b"changed at the source")
        self.assertIn("\n5 kept, 0 failed", self.copy(status=DIFFERS))
        self.s3.delete_object(**self.at("written later"))
        self.assertIn("\n5 kept, 0 failed", self.copy("--delete", status=DIFFERS))
        self.assertEqual(self.everything(self.target), before)

    def test_a_delete_just_before_the_copy_commits_is_not_undone(self):
        self.use_relays()
        for key, put in ("small", self.put), ("parts", lambda key: self.put_in_parts(key, [5 * MIB, 1])):
            put(key)
            self.before_commit(key, lambda key=key: self.s3.delete_object(**self.to(key)))
            self.assertIn(f'kept "{key}"', self.copy(status=DIFFERS))
        self.assertNotIn("Versions", self.s3.list_object_versions(Bucket=self.target))
        self.assertNotIn("Uploads", self.s3.list_multipart_uploads(Bucket=self.target))

    def test_a_put_of_the_same_bytes_just_before_an_overwrite_or_a_delete_is_not_undone(self):
        self.use_relays()
        for key, change in ("a", lambda: self.put("a", b"changed")), ("b", lambda: self.s3.delete_object(**self.at("b"))):
            self.state = self.state.with_name(key)
            self.put(key, b"same")
            self.copy("--prefix", key)
            change()
            self.before_commit(key, lambda key=key: self.s3.put_object(**self.to(key), Body=b"same"))
            self.assertIn(f'kept "{key}"', self.copy("--delete", status=DIFFERS))
            self.assertEqual(self.copied(key), b"same")

    def test_an_application_that_works_throughout_loses_nothing(self):
        keys, expected = self.put_many(600), self.etags(self.bucket)
        with subprocess.Popen(self.command("--jobs", "8"), env=KEYS, stdout=subprocess.DEVNULL) as run:

            def work(key):
                if random.random() < 0.5:
                    expected[key] = self.s3.put_object(**self.to(key), Body=b"newer")["ETag"]
                else:
                    self.s3.delete_object(**self.to(key))
                    del expected[key]

            with ThreadPoolExecutor(4) as pool:
                list(pool.map(work, keys[::2]))
        self.assertIn(run.returncode, (0, DIFFERS))
        self.assertEqual(self.etags(self.target), expected)
        self.assertIn("300 unchanged, 300 kept", self.copy("--recheck", status=DIFFERS))

    def test_a_destination_that_could_revive_objects_is_refused_unless_it_is_idle(self):
        self.use_relays()
        self.put("key")
        self.at_destination = lambda it: error(412, "PreconditionFailed") if "x-cairn-if-version" in it.headers else it.forward()
        self.assertIn("does not know x-cairn-if-version", self.copy(status=1))
        rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"ExpiredObjectDeleteMarker": True}}
        self.s3.put_bucket_lifecycle_configuration(Bucket=self.target, LifecycleConfiguration={"Rules": [rule]})
        self.assertIn("removes delete markers", self.copy(status=1))
        self.set_versioning(self.target, "Suspended")
        self.assertIn("versioning is not enabled", self.copy(status=1))
        self.assertEqual(self.etags(self.target), {})
        self.target += "-plain"
        self.s3.create_bucket(Bucket=self.target)
        self.assertIn("versioning is not enabled", self.copy(status=1))
        for body in b"first", b"second":
            self.put("key", body)
            self.copy("--idle")
            self.assert_copied()


class Failing(TransferTest):
    def setUp(self):
        super().setUp()
        self.use_relays()
        self.put("small")
        self.put("streamed", os.urandom(MIB))
        self.put_in_parts("parts", [5 * MIB, 1])

    def kill_after(self, is_last):
        """Runs until a request that `is_last` has taken effect, and has not been answered."""
        started = threading.Event()

        def hook(request):
            answer = request.forward()
            if is_last(request):
                started.wait()
                run.kill()
                return None
            return answer

        self.at_destination = hook
        with subprocess.Popen(self.command("--jobs", "1"), env=KEYS) as run:
            started.set()
        self.assertEqual(run.returncode, -9)
        self.at_destination = Request.forward

    def test_a_killed_run_knows_its_own_writes_and_aborts_its_uploads(self):
        self.kill_after(lambda request: "partNumber=1" in request.path)
        self.assertIn("Uploads", self.s3.list_multipart_uploads(Bucket=self.target))
        for key in "parts", "small":
            self.kill_after(lambda request, key=key: request.commits(key))
            self.put(key, b"changed since the kill")
        self.copy()
        self.assert_copied()

    def test_slow_down_lost_answers_and_cut_bodies_only_cost_time(self):
        counts = {}

        def flaky(request):
            match next(counts.setdefault((request.command, request.path), itertools.count())):
                case 0:
                    return error(503, "SlowDown")
                case 1 if "uploads" not in request.path:
                    answer = request.forward()
                    answer.body = answer.body[: len(answer.body) // 2]
                    return answer if request.command == "GET" else None
            return request.forward()

        self.at_source = self.at_destination = flaky
        self.copy()
        self.assert_copied()
        self.assertEqual(len(self.s3.list_object_versions(Bucket=self.target)["Versions"]), 3)

    def test_bytes_that_were_damaged_on_the_way_are_never_stored(self):
        def damage(request):
            answer = request.forward()
            if any(map(request.reads, ["small", "streamed", "parts"])):
                answer.body = os.urandom(len(answer.body))
            return answer

        self.at_source = damage
        for more in [], ["--opaque-etags"]:
            self.assertIn("3 failed", self.copy(*more, status=1))
        self.assertEqual(self.etags(self.target), {})
        self.at_source = Request.forward
        self.copy("--opaque-etags")
        self.assert_copied()

    def test_a_source_that_changes_meanwhile_gives_no_mixture(self):
        changes = [lambda: self.put_in_parts("parts", [5 * MIB, 1])]

        def change(request):
            if request.reads("parts") and "partNumber=2" in request.path and changes:
                changes.pop()()
            elif request.reads("small"):
                self.s3.delete_object(**self.at("small"))
            return request.forward()

        self.at_source = change
        self.assertIn("2 copied, 1 vanished", self.copy("--jobs", "1", status=DIFFERS))
        self.assert_copied()

    def test_a_source_that_dies_ends_the_run(self):
        def die(request):
            if request.reads("small"):
                self.at_source = lambda _: None
            return request.forward()

        self.at_source = die
        said = self.copy("--jobs", "1", "--retry-for", "1s", status=1)
        self.assertIn("1 copied, 1 failed", said)
        self.assertIn("stopped early", said)
        self.at_source = Request.forward
        self.assertIn("2 copied, 1 unchanged", self.copy())
        self.assert_copied()

    def test_tags_that_cannot_be_read_are_not_dropped_unasked(self):
        self.at_source = lambda it: error(501, "NotImplemented") if "tagging" in it.path else it.forward()
        self.assertIn("--no-tags", self.copy(status=1))
        self.copy("--no-tags")
        self.assert_copied()

    def test_wrong_input_is_named_and_no_secret_is_shown(self):
        secret = "not-to-be-shown"
        said = self.copy(status=1, CAIRN_FROM_SECRET_KEY=secret)
        self.assertIn("the source answered 403 SignatureDoesNotMatch", said)
        self.assertIn("the destination answered 403 InvalidAccessKeyId", self.copy(status=1, CAIRN_TO_ACCESS_KEY="nobody"))
        # The AWS variables are set, and must not be used.
        self.assertIn("set CAIRN_FROM_ACCESS_KEY", self.copy(status=1, CAIRN_FROM_ACCESS_KEY=""))
        self.at_source = lambda it: error(400, "InvalidToken", f"<Message>{it.headers['x-amz-security-token']}</Message>")
        said += self.copy(status=1, CAIRN_FROM_SESSION_TOKEN=secret)
        self.assertIn("InvalidToken", said)
        self.at_source = Request.forward
        self.copy()
        self.target += "-other"
        self.assertIn("NoSuchBucket", self.copy(status=1))
        self.s3.create_bucket(Bucket=self.target)
        self.assertIn("give another --state", self.copy("--idle", status=1))
        self.state.write_text("a letter")
        self.assertIn("as the state file", self.copy("--idle", status=1))
        self.assertEqual(self.state.read_text(), "a letter")
        self.source = self.source.replace("//", f"//key:{secret}@")
        self.assertNotIn(secret, said + self.copy(status=1))
