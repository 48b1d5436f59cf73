"""`cairn import`, from the store that CAIRN_OLD_CLUSTER describes. That may be any S3 store."""

import itertools
import json
import os
import random
import shlex
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path
from xml.etree import ElementTree

from botocore.exceptions import ClientError
from other_clients import ProgramTest
from relay import Request, error, relay
from support import CLUSTER, ENDPOINTS, MIB, client

REPOSITORY = Path(__file__).parents[4]
OLD = json.loads(Path(os.environ.get("CAIRN_OLD_CLUSTER", os.environ["CAIRN_CLUSTER"])).read_text())
OLD_ENDPOINT = OLD["nodes"][0]["s3"]
KEYS = {
    f"CAIRN_{side}_{name.upper()}": store[name] for side, store in (("FROM", OLD), ("TO", CLUSTER)) for name in ("access_key", "secret_key", "region")
}
ODD_KEYS = ["a b+c%2F?#é&<", "a//b", "../up", "/lead", "folder/", "line\nfeed\x01", " spaces ", "k" * 1024]
DATE = "x-amz-meta-original-last-modified"
DIFFERS = 3


def merge_in_order(http_response, parsed, **_):
    """boto3 lists versions and markers apart."""
    lists = {tag: iter(parsed.get(f"{tag}s", [])) for tag in ("Version", "DeleteMarker")}
    tags = (element.tag.rpartition("}")[2] for element in ElementTree.fromstring(http_response.content))
    parsed["Entries"] = [next(lists[tag]) for tag in tags if tag in lists]


def history(s3, bucket):
    """All versions and markers: by key, and newest first."""
    pages = s3.get_paginator("list_object_versions").paginate(Bucket=bucket)
    return [entry for page in pages for entry in page["Entries"]]


def whole(s3, **version):
    """All that a client can read of a version, but its id. The date is its original's, if it is a copy."""
    answer = s3.get_object(**version, ChecksumMode="ENABLED")
    stored = ("content-", "cache-control", "expires", "etag", "x-amz-meta-", "x-amz-checksum-sha", "x-amz-server-side-encryption")
    headers = {name: text for name, text in answer["ResponseMetadata"]["HTTPHeaders"].items() if name.startswith(stored)}
    date = datetime.fromisoformat(headers.pop(DATE)).replace(microsecond=0) if DATE in headers else answer["LastModified"]
    tags = {tag["Key"]: tag["Value"] for tag in s3.get_object_tagging(**version)["TagSet"]}
    lock = answer.get("ObjectLockMode"), answer.get("ObjectLockRetainUntilDate"), answer.get("ObjectLockLegalHoldStatus") == "ON"
    return hash(answer["Body"].read()), headers, tags, lock, date


def retention(mode, days):
    return {"Mode": mode, "RetainUntilDate": datetime.now(UTC).replace(microsecond=0) + timedelta(days)}


def locked(mode, days=1):
    return {f"ObjectLock{name}": value for name, value in retention(mode, days).items()}


class TransferTest(ProgramTest):
    """`s3` and `bucket` are the source, and `new` and `target` the destination."""

    maxDiff = None
    s3 = client(OLD_ENDPOINT, aws_access_key_id=OLD["access_key"], aws_secret_access_key=OLD["secret_key"], region_name=OLD["region"])
    new = client()
    for it in s3, new:
        it.meta.events.register("after-call.s3.ListObjectVersions", merge_in_order)

    def setUp(self):
        super().setUp()
        self.target = f"{self.bucket}-to"
        self.new.create_bucket(Bucket=self.target)
        self.state = Path(self.enterContext(tempfile.TemporaryDirectory())) / "state"
        self.source, self.destination = OLD_ENDPOINT, os.environ["CAIRN_CLUSTER"]

    def use_relays(self):
        self.at_source = self.at_destination = Request.forward
        self.source = self.enterContext(relay(OLD_ENDPOINT, lambda request: self.at_source(request)))
        self.destination = self.enterContext(relay(ENDPOINTS[0], lambda request: self.at_destination(request)))

    def use_versions(self):
        for s3, bucket in (self.s3, self.bucket), (self.new, self.target):
            s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})

    def use_locks(self):
        self.bucket, self.target = f"{self.bucket}-locks", f"{self.target}-locks"
        for s3, bucket in (self.s3, self.bucket), (self.new, self.target):
            s3.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=True)

    def to(self, key):
        return {"Bucket": self.target, "Key": key}

    def command(self, *more):
        places = ["--from", self.source, "--to", self.destination, "--to-bucket", self.target, "--state", self.state]
        return [os.environ["CAIRN"], "import", self.bucket, *places, *more]

    def copy(self, *more, **options):
        return self.call(*self.command(*more), **KEYS | options)

    def kill_after(self, is_last, *more):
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
        with subprocess.Popen(self.command(*more), env=KEYS, stdout=subprocess.DEVNULL) as run:
            started.set()
        self.assertEqual(run.returncode, -9)
        self.at_destination = Request.forward

    def put_in_parts(self, key, sizes, **options):
        upload = self.at(key) | {"UploadId": self.s3.create_multipart_upload(**self.at(key), **options)["UploadId"]}
        checksum = {name: value for name, value in options.items() if name == "ChecksumAlgorithm"}
        parts = []
        for number, size in enumerate(sizes, 1):
            answer = self.s3.upload_part(**upload, PartNumber=number, Body=os.urandom(size), **checksum)
            names = ["ETag", *(f"Checksum{name}" for name in checksum.values())]
            parts.append({"PartNumber": number} | {name: answer[name] for name in names})
        self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})

    def delete(self, key, **options):
        return self.s3.delete_object(**self.at(key), **options)

    def assert_copied(self):
        """The same versions and markers in the same order, each whole, and paired by the map."""

        def read(s3, bucket, entry):
            return entry["Key"], "ETag" in entry and whole(s3, Bucket=bucket, Key=entry["Key"], VersionId=entry["VersionId"])

        old, new = history(self.s3, self.bucket), history(self.new, self.target)
        with ThreadPoolExecutor(3) as pool:
            originals = list(pool.map(lambda entry: read(self.s3, self.bucket, entry), old))
            self.assertEqual(list(pool.map(lambda entry: read(self.new, self.target, entry), new)), originals)
        lines = map(json.loads, Path(f"{self.state}.jsonl").read_text().splitlines())
        mapped = [(it["key"], it["old_id"], it["new_id"], datetime.fromisoformat(it["last_modified"]), it["is_marker"]) for it in lines]
        pairs = [(a["Key"], a["VersionId"], b["VersionId"], a["LastModified"], "ETag" not in a) for a, b in zip(old, new)]
        self.assertEqual(sorted(mapped), sorted(pairs))

    def assert_no_uploads(self):
        self.assertNotIn("Uploads", self.new.list_multipart_uploads(Bucket=self.target))


class Live(TransferTest):
    def test_a_bucket_that_is_written_to_is_imported_through_kills_and_compares_equal(self):
        self.use_relays()
        self.use_locks()
        keys = [f"user {number % 5}/{number}.jpg" for number in range(40)]
        for number, key in enumerate(keys):
            for _ in range(1 + number % 3):
                lock = [{}, locked("GOVERNANCE"), locked("COMPLIANCE"), {"ObjectLockLegalHoldStatus": "ON"}, {}][number % 5]
                self.put(key, os.urandom(5000), ContentType="image/jpeg", Metadata={"camera": "x100"}, Tagging="album=a", **lock)
                if number % 4 == 0:
                    self.delete(key)
        self.put_in_parts("film", [5 * MIB + 1, 7], ContentType="video/mp4", ChecksumAlgorithm="SHA256", **locked("GOVERNANCE"))

        def write(dice):
            key = dice.choice(keys)
            entries = self.s3.list_object_versions(Bucket=self.bucket, Prefix=key)["Entries"]
            entry = dice.choice(entries) if entries else {}
            version = self.at(key) | {"VersionId": entry.get("VersionId")}
            match dice.randrange(7):
                case 0 if entry:
                    self.delete(key)
                case 1 if entry:
                    try:
                        self.s3.delete_object(**version, BypassGovernanceRetention=True)
                    except ClientError:
                        self.assertIn("ETag", entry, "only a locked object may stay")
                case 2 if "ETag" in entry:
                    self.s3.put_object_tagging(**version, Tagging={"TagSet": [{"Key": "turn", "Value": str(dice.random())}]})
                case 3 if "ETag" in entry:
                    self.s3.put_object_legal_hold(**version, LegalHold={"Status": dice.choice(["ON", "OFF"])})
                case _:
                    self.put(key, dice.randbytes(dice.randrange(9000)), ContentType="image/png", Tagging="album=b")

        requests, turns, has_stopped = itertools.count(), threading.Semaphore(0), threading.Event()

        def application():
            dice, count = random.Random(1), 0
            while turns.acquire() and not has_stopped.is_set():
                write(dice)
                count += 1
            return count

        # It writes once for every few requests of the import, so that the test's size is the same on any machine.
        def read_and_give_a_turn(request):
            if next(requests) % 6 == 0:
                turns.release()
            return request.forward()

        self.at_source = read_and_give_a_turn
        with ThreadPoolExecutor(1) as pool:
            writes = pool.submit(application)
            try:
                for last in 5, 15, 25:
                    sent = itertools.count(1)
                    self.kill_after(lambda it, sent=sent, last=last: it.command in ("PUT", "DELETE") and next(sent) == last, "--quick", "--jobs", "8")
                for _ in range(2):
                    run = subprocess.run(self.command("--quick", "--delete", "--jobs", "8"), env=KEYS, capture_output=True, text=True, check=False)
                    self.assertIn(run.returncode, (0, DIFFERS), run.stdout + run.stderr)
            finally:
                has_stopped.set()
                turns.release()
        self.assertGreater(writes.result(), 10)
        print(f"{writes.result()} writes meanwhile, and then:", self.copy("--delete", "--jobs", "8"))
        self.assert_copied()
        self.assertIn(f"{len(history(self.s3, self.bucket))} unchanged, 0 failed; sent 0 B", self.copy("--dry-run", "--jobs", "8"))


class Copying(TransferTest):
    def test_a_grouping_depth_is_suggested_only_while_it_can_be_chosen(self):
        self.put("ann/cat.jpg", b"cat")
        self.assertIn("--grouping-depth", self.copy())
        self.assertNotIn("--grouping-depth", self.copy())

    def test_odd_objects_arrive_with_their_headers_tags_and_etags(self):
        for key in ODD_KEYS:
            self.put(key, key.encode())
        dressed = {"ContentType": "image/png", "CacheControl": "max-age=1,  public", "ContentEncoding": "gzip", "Tagging": "a%20b=%2B%C3%A9&c="}
        self.put("empty", b"")
        self.put("dressed", os.urandom(MIB), Metadata={"by": "ann", "blank": ""}, ChecksumAlgorithm="SHA256", **dressed)
        self.put_in_parts("uneven", [6 * MIB + 1, 5 * MIB, 7], Metadata={"by": "bob"}, ChecksumAlgorithm="SHA1", **dressed)
        self.put_in_parts("one part", [9], ChecksumAlgorithm="CRC32")
        self.put_in_parts("one empty part", [0])
        self.assertIn("13 to copy", self.copy("--dry-run", status=DIFFERS))
        self.assertEqual(history(self.new, self.target), [])
        self.assertIn("1 copied", self.copy("--prefix", "a b+"))
        self.assertIn("12 copied, 1 unchanged", self.copy())
        self.assert_copied()

    def test_the_commands_of_the_guide_move_an_application_without_versions(self):
        places = {"cairn": os.environ["CAIRN"], "photos": self.bucket, "https://old.example.com": self.source}
        places |= {"cluster.json": self.destination, "photos.state": self.state}
        [line] = [line for line in (REPOSITORY / "docs/moving-in.md").read_text().splitlines() if line.startswith("    cairn import")]
        command = [*(places.get(word, word) for word in shlex.split(line)), "--to-bucket", self.target]
        for key in "retagged", "dropped", "overwritten", "renamed":
            self.put(key, Tagging="a=1")
        self.call(*command, **KEYS)
        self.s3.put_object_tagging(**self.at("retagged"), Tagging={"TagSet": [{"Key": "b", "Value": "2"}]})
        self.delete("dropped")
        self.put("overwritten", b"other")
        self.assertIn("1 copied, 2 unchanged, 1 extra", self.call(*command, "--quick", status=DIFFERS, **KEYS))
        self.put("renamed", Metadata={"name": "other"})
        self.assertIn("1 copied, 1 updated, 1 deleted, 1 unchanged", self.call(*command, "--delete", **KEYS))
        self.assert_copied()

    def test_histories_keep_their_order_across_pages_and_follow_the_source(self):
        self.put("a", b"from before versioning")
        self.use_versions()
        ids = [self.put("busy", b"%d" % number)["VersionId"] for number in range(7)]
        # These make a page end among the versions of "busy".
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(self.delete, (f"b/{number}" for number in range(992))))
        markers = [self.delete(key)["VersionId"] for key in ("a", "a", "only a marker", "busy")]
        self.put("a")
        self.assertIn("1005 copied", self.copy())
        self.assert_copied()
        self.delete("busy", VersionId=ids[2])
        self.delete("busy", VersionId=markers[3])
        self.delete("only a marker", VersionId=markers[2])
        self.put("a", b"newest")
        self.assertIn("1 copied, 1002 unchanged, 3 extra", self.copy(status=DIFFERS))
        self.assertEqual(len(history(self.new, self.target)), 1006)
        self.assertIn("3 deleted, 1003 unchanged", self.copy("--delete"))
        self.assert_copied()

    def test_a_version_that_a_listing_missed_is_put_in_its_place_and_never_deleted(self):
        self.use_relays()
        self.use_versions()
        ids = [self.put("key", b"%d" % number)["VersionId"] for number in range(3)]
        self.at_source = lambda request: request.forward_without(ids[1])
        self.assertIn("2 copied", self.copy())
        self.at_source = Request.forward
        self.assertIn("2 copied, 1 unchanged", self.copy())
        self.assert_copied()
        self.at_source = lambda request: request.forward_without(ids[1])
        self.assertIn("2 unchanged, 1 changed", self.copy("--delete", status=DIFFERS))
        self.assert_copied()

    def test_changes_of_locks_are_followed(self):
        self.use_locks()
        a, b, c = (self.at(key) | {"VersionId": self.put(key, **locked("GOVERNANCE", 2))["VersionId"]} for key in "abc")
        self.copy()
        self.s3.put_object_retention(**a, Retention=retention("COMPLIANCE", 3), BypassGovernanceRetention=True)
        self.s3.put_object_retention(**b, Retention={}, BypassGovernanceRetention=True)
        self.s3.put_object_legal_hold(**b, LegalHold={"Status": "ON"})
        self.s3.delete_object(**c, BypassGovernanceRetention=True)
        self.assertIn("2 to update, 1 to delete", self.copy("--delete", "--dry-run", status=DIFFERS))
        self.assertIn("2 updated, 1 deleted", self.copy("--delete"))
        self.assert_copied()

    def test_a_copy_is_locked_for_compliance_only_once_it_is_the_one_to_keep(self):
        self.use_relays()
        self.use_locks()
        self.put("key", **locked("COMPLIANCE"))
        self.kill_after(lambda request: request.commits("key"))
        [first] = history(self.new, self.target)
        # The first write shows only after its repetition, and beneath it.
        self.at_destination = lambda request: request.forward_without(first["VersionId"])
        self.assertIn("1 copied", self.copy("--quick"))
        self.at_destination = Request.forward
        self.copy("--quick")
        self.assert_copied()
        self.put("unanswered", **locked("COMPLIANCE"))
        self.kill_after(lambda request: request.commits("unanswered"))
        self.assertIn("1 updated, 1 unchanged", self.copy("--quick"))
        self.assert_copied()

    def test_encryption_is_kept_and_an_object_under_a_clients_key_is_named_as_left(self):
        self.use_versions()
        self.put("key", ServerSideEncryption="AES256")
        sealed = self.put("key", SSECustomerAlgorithm="AES256", SSECustomerKey="k" * 32)["VersionId"]
        self.put_in_parts("key", [5 * MIB, 1], ServerSideEncryption="AES256")
        for counts in "2 copied, 1 left", "2 unchanged, 1 left":
            self.assertRegex(self.copy(status=1), f'left "key", version {sealed}: .*SSE-C.*\n{counts}')
        self.delete("key", VersionId=sealed)
        self.assert_copied()

    def test_what_does_not_fit_is_left_out_only_if_that_is_asked(self):
        self.use_relays()
        self.put("full", Metadata={"a": "x" * 2030})
        self.assertIn("--without dates", self.copy(status=1))
        self.at_source = lambda it: error(501, "NotImplemented") if "tagging" in it.path else it.forward()
        self.assertIn("--without tags", self.copy("--without", "dates", status=1))
        self.assertIn("1 copied", self.copy("--without", "dates,tags"))
        self.at_source = Request.forward
        self.assertIn("1 unchanged", self.copy())

    def test_a_source_that_hides_its_parts_is_read_in_ranges(self):
        self.use_relays()
        self.at_source = lambda it: error(501, "NotImplemented") if "partNumber" in it.path else it.forward()
        self.put_in_parts("usual", [8 * MIB, 3])
        self.put_in_parts("uneven", [5 * MIB + 1, 6 * MIB, 3])
        self.copy()
        self.assertEqual(whole(self.new, **self.to("usual")), whole(self.s3, **self.at("usual")))
        self.assertEqual(whole(self.new, **self.to("uneven"))[0], whole(self.s3, **self.at("uneven"))[0])
        self.assertIn("2 unchanged", self.copy())

    def test_a_key_that_someone_else_wrote_or_deleted_is_left_alone(self):
        for key in "written", "deleted":
            self.put(key)
        self.copy()
        for is_versioned in False, True:
            for key in "written", "never copied":
                self.new.put_object(**self.to(key), Body=b"the application's")
            self.new.delete_object(**self.to("deleted"))
            self.new.put_object(**self.to("its own"), Body=b"")
            before = history(self.new, self.target)
            for key in "written", "deleted", "never copied":
                self.put(key, b"changed at the source")
            self.assertIn("\n3 kept, 0 failed", self.copy("--delete", status=DIFFERS))
            self.assertEqual(history(self.new, self.target), before, is_versioned)
            self.use_versions()

    def test_a_destination_that_would_drop_or_add_something_is_refused(self):
        plain = self.target
        self.use_locks()
        self.put("key")
        rule = {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 1}}
        self.new.put_object_lock_configuration(Bucket=self.target, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule})
        self.assertIn("set it after the import", self.copy(status=1))
        self.target = plain
        self.assertIn("enable its versioning", self.copy(status=1))
        self.use_versions()
        self.assertIn("the source has Object Lock", self.copy(status=1))


class Failing(TransferTest):
    def setUp(self):
        super().setUp()
        self.use_relays()
        self.use_versions()
        self.small = self.put("small")["VersionId"]
        self.marker = self.delete("small")["VersionId"]
        self.put("streamed", os.urandom(MIB))
        self.put_in_parts("parts", [5 * MIB, 1])

    def test_a_killed_run_knows_its_own_writes_and_aborts_its_uploads(self):
        self.kill_after(lambda request: "partNumber=1" in request.path, "--jobs", "1")
        self.assertIn("Uploads", self.new.list_multipart_uploads(Bucket=self.target))
        for key in "parts", "small", "small":
            self.kill_after(lambda request, key=key: request.commits(key), "--jobs", "1")
        self.assertEqual(len(history(self.new, self.target)), 3)
        self.delete("small", VersionId=self.marker)
        self.kill_after(lambda request: request.commits("small"), "--jobs", "1", "--delete")
        self.assertIn("1 copied, 2 unchanged", self.copy())
        self.assert_copied()
        self.assert_no_uploads()

    def test_a_write_that_takes_effect_after_its_repetition_is_removed(self):
        late = []

        def hold_back(request):
            if request.commits("small") and not late:
                return late.append(request)
            return request.forward()

        self.at_destination = hold_back
        self.copy()
        late[0].forward()
        self.assertEqual(len(history(self.new, self.target)), 5)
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
        self.assert_no_uploads()

    def test_bytes_that_were_damaged_on_the_way_are_never_stored(self):
        def damage(request):
            answer = request.forward()
            if any(map(request.reads, ["small", "streamed", "parts"])):
                answer.body = os.urandom(len(answer.body))
            return answer

        self.at_source = damage
        for more in [], ["--opaque-etags"]:
            self.assertIn("3 failed", self.copy(*more, status=1))
        self.assertEqual(history(self.new, self.target), [])
        self.at_source = Request.forward
        self.copy("--opaque-etags")
        self.assert_copied()

    def test_a_version_that_is_deleted_after_the_listing_is_named(self):
        def change(request):
            if request.reads("small"):
                self.delete("small", VersionId=self.small)
            return request.forward()

        self.at_source = change
        self.assertIn("3 copied, 1 changed", self.copy(status=DIFFERS))
        self.assert_copied()

    def test_a_source_that_dies_ends_the_run(self):
        def die(request):
            if request.names("small"):
                self.at_source = lambda _: None
                return None
            return request.forward()

        self.at_source = die
        said = self.copy("--jobs", "1", "--retry-for", "1s", status=1)
        self.assertIn("1 copied, 1 failed", said)
        self.assertIn("stopped early", said)
        self.at_source = Request.forward
        self.assertIn("3 copied, 1 unchanged", self.copy())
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
        self.copy("--prefix", "small")
        self.target += "-other"
        self.assertIn("NoSuchBucket", self.copy(status=1))
        self.new.create_bucket(Bucket=self.target)
        self.use_versions()
        self.assertIn("give another --state", self.copy(status=1))
        self.state.write_text("a letter")
        self.assertIn("as the state file", self.copy(status=1))
        self.assertEqual(self.state.read_text(), "a letter")
        self.source = self.source.replace("//", f"//key:{secret}@")
        self.assertNotIn(secret, said + self.copy(status=1))
