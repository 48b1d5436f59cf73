"""Replication from the cluster that CAIRN_OLD_CLUSTER describes, to the store that CAIRN_SECOND_SITE or else CAIRN_CLUSTER does."""

import contextlib
import json
import math
import os
import random
import re
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from moving_in import DIFFERS, ODD_KEYS, OLD, REPOSITORY, TransferTest, history, locked, merge_in_order, retention, whole
from relay import Answer, Request, error, relay
from support import CLUSTER, MIB, client

FIRST = os.environ["CAIRN_OLD_CLUSTER"]
SECOND = json.loads(Path(os.environ.get("CAIRN_SECOND_SITE", os.environ["CAIRN_CLUSTER"])).read_text())
IS_CAIRN = "admin_token" in SECOND
KEYS = {
    f"CAIRN_{side}_{name.upper()}": store[name] for side, store in (("FROM", OLD), ("TO", SECOND)) for name in ("access_key", "secret_key", "region")
}
ORIGIN = "x-amz-meta-original-version"
ONCE = Config(retries={"total_max_attempts": 1}, read_timeout=5)
SEALED = {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": "k" * 32}


def client_of(store, node=0, **settings):
    identity = {"aws_access_key_id": store["access_key"], "aws_secret_access_key": store["secret_key"], "region_name": store["region"]}
    s3 = client(store["nodes"][node]["s3"], **identity | settings)
    s3.meta.events.register("after-call.s3.ListObjectVersions", merge_in_order)
    return s3


def read(s3, bucket, entry):
    """All of a version but its id."""
    if "ETag" not in entry:
        return entry["Key"], "marker"
    body, headers, tags, (mode, until, is_held), date = whole(s3, Bucket=bucket, Key=entry["Key"], VersionId=entry["VersionId"])
    headers.pop(ORIGIN, None)
    return entry["Key"], body, headers, tags, mode, until and math.ceil(until.timestamp()), is_held, date.timestamp()


def contents(s3, bucket):
    with ThreadPoolExecutor(3) as pool:
        return list(pool.map(lambda entry: read(s3, bucket, entry), history(s3, bucket)))


def pid_of(path):
    return int(Path(path).read_text())


class SiteTest(TransferTest):
    """The target has the name of the bucket there."""

    maxDiff = 2000
    merges_markers = not IS_CAIRN
    new = client_of(SECOND)

    def setUp(self):
        super().setUp()
        self.use_versions()
        self.at_destination = Request.forward
        self.destination = self.enterContext(relay(SECOND["nodes"][0]["s3"], lambda request: self.at_destination(request)))
        self.addCleanup(self.remove_the_target)

    def admin(self, *words, **options):
        return self.call(os.environ["CAIRN"], "admin", "--cluster", FIRST, "--yes", *words, **KEYS | options)

    def add_target(self):
        added = self.admin("--json", "add-target", self.target, "--s3", self.destination, "--bucket", f"{self.bucket}={self.target}")
        return json.loads(added)["arn"]

    def remove_the_target(self):
        self.s3.delete_bucket_replication(Bucket=self.bucket)
        if self.target_status():
            self.admin("remove-target", self.target)

    def set_rules(self, *changes):
        rule = {"Status": "Enabled", "Filter": {}, "Destination": {"Bucket": f"arn:aws:s3:::{self.target}"}}
        rules = [{name: value for name, value in (rule | it).items() if value is not None} for it in changes]
        self.s3.put_bucket_replication(Bucket=self.bucket, ReplicationConfiguration={"Role": "", "Rules": rules})
        return rules

    def replicate(self, **rule):
        self.assertEqual(self.add_target(), f"arn:aws:s3:::{self.target}")
        self.set_rules(rule)

    def target_status(self):
        return next((it for it in json.loads(self.admin("--json", "targets")) if it["name"] == self.target), None)

    def compare(self, *more, **options):
        places = ["--from", FIRST, "--to", SECOND["nodes"][0]["s3"], "--to-bucket", self.target]
        return self.call(os.environ["CAIRN"], "compare", self.bucket, *places, *more, **KEYS | options)

    def status_of(self, key, **version):
        return self.s3.head_object(**self.at(key), **version).get("ReplicationStatus")

    def there(self, key):
        """The bodies of its versions, oldest first, with None for a marker."""
        entries = [it for it in history(self.new, self.target) if it["Key"] == key]
        return [self.new.get_object(**self.to(key), VersionId=it["VersionId"])["Body"].read() if "ETag" in it else None for it in entries[::-1]]

    def eventually(self, check):
        deadline = time.monotonic() + 180
        while True:
            try:
                return check()
            except (AssertionError, ClientError):
                if time.monotonic() > deadline:
                    print(self.admin("targets"))
                    raise
            time.sleep(0.3)

    def until_there(self, key, bodies):
        self.eventually(lambda: self.assertEqual(self.there(key), bodies))

    def until_equal(self):
        def check():
            expected = contents(self.s3, self.bucket)
            if self.merges_markers:
                expected = [it for it, beneath in zip(expected, [*expected[1:], ("",)]) if it[1] != "marker" or (beneath[0] == it[0] and beneath != it)]
            self.assertEqual(contents(self.new, self.target), expected)
            self.assertRegex(self.compare(), rf"(?m)^{len(expected)} equal, (\d+ idle, )?0 failed")

        self.eventually(check)

    def until_settled(self):
        """Until the floors have passed a new write, and so all before it in its partition."""
        self.put("settled")
        self.eventually(lambda: self.assertEqual(self.s3.get_object(**self.at("settled"))["ReplicationStatus"], "COMPLETED"))


class Sending(SiteTest):
    def test_odd_objects_arrive_whole_whether_they_are_older_than_the_rule_or_not(self):
        dressed = {"ContentType": "image/png", "CacheControl": "max-age=1, public", "ContentEncoding": "gzip", "Tagging": "a%20b=%2B&c="}
        self.bucket += "-plain"
        self.s3.create_bucket(Bucket=self.bucket)
        self.put("empty", b"the null version")
        self.s3.put_object_tagging(**self.at("empty"), Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
        self.use_versions()
        for is_older in True, False:
            for key in ODD_KEYS if IS_CAIRN else ODD_KEYS[:1]:
                self.put(key, key.encode())
            self.put("empty", b"")
            self.delete("empty")
            self.put("dressed", os.urandom(MIB), Metadata={"by": "ann"}, ChecksumAlgorithm="SHA256", **dressed)
            self.put_in_parts("uneven", [12 * MIB + 1, 5 * MIB, 7], Metadata={"by": "bob"}, ChecksumAlgorithm="CRC32", **dressed)
            self.put_in_parts("one part", [9])
            if IS_CAIRN:
                self.put("full", Metadata={"a": "x" * 2047})
                self.put("secret", os.urandom(100_000), ServerSideEncryption="AES256")
                self.put_in_parts("secret", [5 * MIB + 3, 1], ServerSideEncryption="AES256", ChecksumAlgorithm="SHA1")
            if is_older:
                self.replicate()
                self.until_equal()
        self.until_equal()
        self.assert_no_uploads()
        original, copy = self.s3.head_object(**self.at("dressed")), self.new.head_object(**self.to("dressed"))
        self.assertEqual(copy["Metadata"]["original-version"], original["VersionId"])
        self.assertEqual(copy.get("ReplicationStatus"), "REPLICA" if IS_CAIRN else None)

    def test_a_long_history_keeps_its_order(self):
        self.replicate()
        self.put("hotter")

        def write(number):
            return self.delete("hot") if number % 7 == 3 else self.put("hot", str(number).encode())

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(write, range(60)))
        self.until_equal()

    def test_tags_and_locks_follow_their_changes(self):
        self.use_locks()
        self.replicate()
        versions = [self.at("key") | {"VersionId": self.put("key", **it)["VersionId"]} for it in (locked("GOVERNANCE"), locked("COMPLIANCE"), {})]
        self.until_equal()
        self.s3.put_object_retention(**versions[0], Retention=retention("COMPLIANCE", 2), BypassGovernanceRetention=True)
        self.s3.put_object_tagging(**versions[1], Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
        self.s3.put_object_legal_hold(**versions[2], LegalHold={"Status": "ON"})
        self.until_equal()
        self.s3.delete_object_tagging(**versions[1])
        self.s3.put_object_legal_hold(**versions[2], LegalHold={"Status": "OFF"})
        self.until_equal()

    def test_the_removal_of_a_marker_travels_and_no_other_delete_by_id(self):
        self.replicate()
        ids = [self.put("key", body)["VersionId"] for body in (b"1", b"2")]
        marker = self.delete("key")["VersionId"]
        self.until_there("key", [b"1", b"2", None])
        self.delete("key", VersionId=marker)
        self.until_there("key", [b"1", b"2"])
        marker = self.delete("key")["VersionId"]
        self.until_there("key", [b"1", b"2", None])
        for version in *ids, marker:
            self.delete("key", VersionId=version)
        self.put("key", b"3")
        self.until_there("key", [b"1", b"2", None, b"3"])
        self.assertIn("1 equal, 3 outlived, 0 failed", self.compare())

    def test_a_marker_that_a_probe_has_left_is_no_difference(self):
        self.replicate()
        self.put("key", b"1")
        self.until_there("key", [b"1"])
        self.new.delete_object(**self.to(".cairn-probe-5f0c9b7e"))
        self.assertIn("1 equal, 0 failed", self.compare())

    def test_a_rule_can_leave_out_names_and_markers(self):
        self.replicate(Filter={"Prefix": "in/"}, DeleteMarkerReplication={"Status": "Disabled"})
        for key in "out", "in/key":
            self.put(key, b"1")
            self.delete(key)
            self.put(key, b"2")
        self.until_there("in/key", [b"1", b"2"])
        self.assertEqual((self.there("out"), self.status_of("out")), ([], None))
        self.assertIn("2 equal, 0 failed", self.compare("--prefix", "in/", "--without-markers"))
        self.set_rules({})
        self.until_equal()

    def test_a_store_that_makes_no_marker_which_hides_nothing_gets_all_else(self):
        def merge_markers(request):
            key = urlsplit(request.path).path.split("/", 2)[-1]
            if "x-exact-key=unknown" in request.path:
                return Answer(200, {}, b"<ListVersionsResult/>")
            if request.command == "DELETE" and "?" not in request.path and self.there(key)[-1:] in ([], [None]):
                return Answer(204, {}, b"")
            return request.forward()

        self.at_destination, self.merges_markers = merge_markers, True
        self.replicate()
        for body in None, b"1", None, None, b"2":
            self.put("key", body) if body else self.delete("key")
        self.until_equal()
        self.assertEqual(self.there("key"), [b"1", None, b"2"])

    def test_a_write_whose_answer_is_lost_leaves_one_copy(self):
        lost = set()

        def lose_each_first_answer(request):
            answer, write = request.forward(), (request.command, request.body)
            if request.commits("key") and "versionId" not in request.path and write not in lost:
                return lost.add(write)
            return answer

        self.replicate()
        self.at_destination = lose_each_first_answer
        self.put("key", b"1")
        self.delete("key")
        self.put("key", b"2")
        self.until_equal()
        self.assertEqual(len(lost), 3)

    def test_a_comparison_names_what_differs_and_a_resync_mends_it(self):
        keys = ["missing", "retagged", "hidden", "foreign"]
        for key in keys:
            self.put(key, b"1")
        self.replicate()
        self.until_equal()
        self.until_settled()
        self.new.delete_object(**self.to("missing"), VersionId=self.new.head_object(**self.to("missing"))["VersionId"])
        self.new.put_object_tagging(**self.to("retagged"), Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
        self.new.delete_object(**self.to("hidden"))
        foreign = self.new.put_object(**self.to("foreign"), Body=b"2")["VersionId"]
        report = self.compare(status=DIFFERS)
        for word, key in zip(["missing", "different", "misplaced", "foreign"], keys):
            self.assertIn(f'{word} "{key}"', report)
        self.admin("resync", self.target, "--bucket", self.bucket)
        self.eventually(lambda: self.assertIn("5 equal, 1 foreign, 0 failed", self.compare(status=DIFFERS)))
        self.new.delete_object(**self.to("foreign"), VersionId=foreign)
        self.until_equal()


class OverTls(SiteTest):
    def test_a_site_is_sent_nothing_unless_its_authority_is_trusted(self):
        self.destination = ",".join(node["s3"] for node in SECOND["nodes"])
        self.add_target()
        self.assertIn("certificate", self.assert_fails("InvalidRequest", self.set_rules, {})["Error"]["Message"])
        words = ["--s3", self.destination, "--bucket", f"{self.bucket}={self.target}", "--authority-file", SECOND["authority_file"]]
        self.admin("add-target", self.target, *words)
        self.set_rules({})
        self.put("key", b"1", ServerSideEncryption="AES256")
        self.until_there("key", [b"1"])


class Rules(SiteTest):
    def test_a_configuration_comes_back_in_its_own_words(self):
        self.add_target()
        on = {"Status": "Enabled"}
        rules = self.set_rules(
            {"ID": "a", "Filter": None, "Prefix": "a/"},
            {"ID": "b", "Filter": {"Prefix": "b/"}, "Priority": 2, "DeleteMarkerReplication": on, "ExistingObjectReplication": on},
            {"ID": "c", "Status": "Disabled"},
        )
        self.assertEqual(self.s3.get_bucket_replication(Bucket=self.bucket)["ReplicationConfiguration"]["Rules"], rules)
        self.assert_fails("InvalidBucketState", self.s3.put_bucket_versioning, Bucket=self.bucket, VersioningConfiguration={"Status": "Suspended"})
        self.assertIn("take the rule away first", self.admin("remove-target", self.target, status=1))
        self.s3.delete_bucket_replication(Bucket=self.bucket)
        self.assert_fails("ReplicationConfigurationNotFoundError", self.s3.get_bucket_replication, Bucket=self.bucket)

    def test_what_would_not_be_done_is_refused(self):
        arn = self.add_target()
        for code, *rules in [
            ("NotImplemented", {"Filter": {"Tag": {"Key": "a", "Value": "b"}}}),
            ("NotImplemented", {"Destination": {"Bucket": arn, "StorageClass": "GLACIER"}}),
            ("NotImplemented", {"ExistingObjectReplication": {"Status": "Disabled"}}),
            ("NotImplemented", {}, {"Filter": {"Prefix": "a"}}),
            ("MalformedXML", {"Status": "On"}),
            ("MalformedXML", {"Prefix": "a"}),
            ("InvalidArgument", {"ID": "a", "Status": "Disabled"}, {"ID": "a"}),
            ("InvalidArgument", {"Destination": {"Bucket": "arn:aws:s3:::unknown"}}),
            ("InvalidArgument", {"Destination": {"Bucket": self.destination}}),
        ]:
            with self.subTest(rules):
                self.assert_fails(code, self.set_rules, *rules)
        events = {"QueueConfigurations": [{"QueueArn": f"arn:aws:sqs:::{self.target}", "Events": ["s3:ObjectCreated:*"]}]}
        self.assert_fails("InvalidArgument", self.s3.put_bucket_notification_configuration, Bucket=self.bucket, NotificationConfiguration=events)
        self.assertIn("another kind", self.admin("add-target", self.target, "--webhook", self.destination, status=1))

    def test_only_a_bucket_that_the_operator_has_named_may_use_a_target(self):
        self.add_target()
        self.bucket += "-other"
        self.s3.create_bucket(Bucket=self.bucket)
        self.assertIn("needs versioning", self.assert_fails("InvalidRequest", self.set_rules, {})["Error"]["Message"])
        self.use_versions()
        self.assert_fails("InvalidArgument", self.set_rules, {})

    def test_a_bucket_there_that_is_unfit_is_refused_with_the_remedy(self):
        def refusal():
            self.add_target()
            return self.assert_fails("InvalidRequest", self.set_rules, {})["Error"]["Message"]

        self.target += "-2"
        self.assertIn("NoSuchBucket", refusal())
        self.new.create_bucket(Bucket=self.target)
        self.assertIn("enable its versioning", refusal())
        self.use_versions()
        lock = {"ObjectLockEnabled": "Enabled"}
        self.s3.put_object_lock_configuration(Bucket=self.bucket, ObjectLockConfiguration=lock)
        self.assertIn("enable its Object Lock", refusal())
        lock["Rule"] = {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}
        self.new.put_object_lock_configuration(Bucket=self.target, ObjectLockConfiguration=lock)
        self.assertIn("default retention", refusal())

    def test_a_bucket_that_is_its_own_second_site_sends_nothing(self):
        own = {f"CAIRN_TO_{name.upper()}": OLD[name] for name in ("access_key", "secret_key", "region")}
        self.admin("add-target", self.target, "--s3", self.source, "--bucket", self.bucket, **own)
        self.set_rules({})
        self.put("key")
        self.eventually(lambda: self.assertIn("a loop", self.target_status()["failure"] or ""))
        self.assertEqual(len(history(self.s3, self.bucket)), 1)

    def test_an_address_that_cannot_be_tried_is_refused_and_no_secret_is_shown(self):
        for words, advice in [
            (["--s3", "ftp://127.0.0.1", "--bucket", "abc"], "http(s)://HOST"),
            (["--s3", "http://me:s3cr3t@127.0.0.1", "--bucket", "abc"], "no key"),
            (["--s3", self.destination, "--bucket", "abc=same", "--bucket", "def=same"], "cannot both"),
            (["--s3", self.destination, "--bucket", "A/b"], "no bucket's name"),
        ]:
            refusal = self.admin("add-target", self.target, *words, status=1)
            self.assertTrue(advice in refusal and "s3cr3t" not in refusal, refusal)
        self.assertIn("CAIRN_TO_SECRET_KEY", self.admin("add-target", "a", "--s3", self.destination, "--bucket", "abc", status=1, CAIRN_TO_SECRET_KEY=""))
        self.replicate()
        self.assertNotIn(SECOND["secret_key"], self.admin("--json", "status"))


class Lacking(SiteTest):
    def lag_s(self):
        texts = [urllib.request.urlopen(f"{node['admin']}/metrics").read().decode() for node in OLD["nodes"]]
        return max(int(re.search(rf'cairn_replication_lag_seconds{{target="{self.target}"}} (\d+)', it)[1]) for it in texts)

    def test_while_the_site_is_down_writes_are_pending_and_none_expires(self):
        self.put("older", b"0")
        self.replicate()
        self.eventually(lambda: self.assertEqual(self.s3.get_object(**self.at("older"))["ReplicationStatus"], "COMPLETED"))
        self.at_destination = lambda _: error(503, "SlowDown")
        version = self.put("key", b"1")["VersionId"]
        self.delete("key")
        trash = {"NoncurrentVersionExpiration": {"NoncurrentDays": 1}, "Expiration": {"ExpiredObjectDeleteMarker": True}}
        self.s3.put_bucket_lifecycle_configuration(Bucket=self.bucket, LifecycleConfiguration={"Rules": [trash | {"Status": "Enabled", "Filter": {}}]})
        self.eventually(lambda: self.assertIn("its second site lacks some", self.admin("jobs")))
        self.eventually(lambda: self.assertGreater(self.lag_s(), 12))
        self.assertEqual(self.status_of("key", VersionId=version), "PENDING")
        self.assertRegex(self.admin("status"), rf"the second site {self.target} is \d.* behind, with a backlog of \d+ writes: .*503 SlowDown")

        self.at_destination = Request.forward
        self.eventually(lambda: self.assertEqual([it["Key"] for it in history(self.s3, self.bucket)], ["older"]))
        self.until_settled()
        self.assertEqual(self.there("key"), [b"1", None])
        self.eventually(lambda: self.assertEqual(self.lag_s(), 0))

    def test_an_object_that_cannot_be_sent_is_named_and_holds_up_no_other(self):
        sealed = self.put("sealed", **SEALED)["VersionId"]
        self.replicate()
        self.assert_fails("InvalidRequest", self.put, "sealed", **SEALED)
        self.assert_fails("InvalidRequest", self.s3.create_multipart_upload, **self.at("sealed"), **SEALED)
        self.assertEqual(self.status_of("sealed", **SEALED), "FAILED")
        self.put("sealed", b"newer")
        self.until_there("sealed", [b"newer"])
        self.eventually(lambda: self.assertRegex(self.target_status()["failure"] or "", '"sealed" in .*SSE-C'))
        self.assertIn('left "sealed"', self.compare(status=1))
        # No floor proves this while the backlog stays.
        self.eventually(lambda: self.assertEqual(self.status_of("sealed"), "COMPLETED"))
        self.delete("sealed", VersionId=sealed)
        self.eventually(lambda: self.assertEqual(self.target_status()["backlog"], 0))

    def test_an_encrypted_object_is_never_sent_to_be_stored_in_the_clear(self):
        self.replicate()
        self.at_destination = lambda it: error(501, "NotImplemented") if "x-amz-server-side-encryption" in it.headers else it.forward()
        self.put("secret", b"1", ServerSideEncryption="AES256")
        self.eventually(lambda: self.assertRegex(self.target_status()["failure"] or "", '"secret" in .*501'))
        self.assertEqual((self.there("secret"), self.status_of("secret")), ([], "PENDING"))
        self.at_destination = Request.forward
        self.until_equal()


class Failing(SiteTest):
    def keep_writing(self, node):
        s3, dice = client_of(OLD, node, config=ONCE), random.Random(node)
        while not self.is_over.wait(0.03):
            at = self.at(f"key {int(dice.paretovariate(0.4)) % 500}")
            with contextlib.suppress(BotoCoreError, ClientError):
                match dice.randrange(8):
                    case 0 | 1:
                        marker = s3.delete_object(**at)["VersionId"]
                        if dice.random() < 0.5:
                            time.sleep(dice.random() / 3)
                            s3.delete_object(**at, VersionId=marker)
                    case 2:
                        s3.put_object_tagging(**at, Tagging={"TagSet": [{"Key": "turn", "Value": str(dice.random())}]})
                    case _:
                        s3.put_object(**at, Body=dice.randbytes(dice.randrange(20_000)), ContentType="image/png")
                self.writes += 1

    def go_on(self):
        goal = self.writes + 40
        self.wait_for("more writes", lambda: self.writes >= goal)

    def signal(self, node, number):
        os.kill(pid_of(node["pid_file"]), number)

    def restart(self, node):
        process = subprocess.Popen(node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        Path(node["pid_file"]).write_text(str(process.pid))
        self.processes.append(process)

    def until_whole(self):
        def is_whole(node):
            with contextlib.suppress(OSError), urllib.request.urlopen(f"{node['admin']}/health/whole"):
                return True

        self.wait_for("a whole cluster", lambda: all(map(is_whole, OLD["nodes"])))

    def afflict(self):
        a, b, c = OLD["nodes"]
        self.go_on()
        self.signal(a, signal.SIGKILL)
        self.go_on()
        self.at_destination = lambda _: None
        self.restart(a)
        self.until_whole()
        self.signal(b, signal.SIGSTOP)
        self.go_on()
        self.at_destination = lambda it: it.forward() if random.random() < 0.97 else it.forward() and None
        self.go_on()
        self.signal(b, signal.SIGCONT)
        self.until_whole()
        self.signal(c, signal.SIGKILL)
        self.go_on()
        for disk in c["disks"]:
            os.remove(disk)
        self.restart(c)
        self.until_whole()
        self.at_destination = lambda _: error(503, "SlowDown")
        self.go_on()
        for node in a, b, c:
            self.signal(node, signal.SIGKILL)
        self.at_destination = Request.forward
        time.sleep(1)
        for node in a, b, c:
            self.restart(node)
        self.go_on()
        self.until_whole()

    def test_each_key_ends_with_the_same_history(self):
        self.writes, self.is_over, self.processes = 0, threading.Event(), []
        self.addClassCleanup(lambda: [(it.kill(), it.wait()) for it in self.processes])
        self.replicate()
        with ThreadPoolExecutor(3) as pool:
            writers = [pool.submit(self.keep_writing, node) for node in range(3)]
            try:
                self.afflict()
            finally:
                self.is_over.set()
        for writer in writers:
            writer.result()
        began = time.monotonic()
        self.eventually(lambda: self.assertEqual(self.target_status()["backlog"], 0))
        self.until_equal()
        print(f"{self.writes} writes left {len(history(self.s3, self.bucket))} versions, found equal {time.monotonic() - began:.0f} s later")


class LosingTheSite(TransferTest):
    """Runs the commands of docs/second-site.md. Only the addresses and the keys are filled in."""

    def follow(self, heading, store):
        page = (REPOSITORY / "docs/second-site.md").read_text()
        section = page.split(f"# {heading}\n")[1].split("\n#")[0]
        script = "\n".join(line for line in section.splitlines() if line.startswith("    "))
        for name, cluster in self.clusters.items():
            script = script.replace(f"https://s3.{name}.example", ",".join(it["s3"] for it in cluster["nodes"]))
        programs = [Path(os.environ[it]).parent for it in ("CAIRN", "CAIRN_AWS_CLI")]
        variables = {"PATH": ":".join([*map(str, programs), os.environ["PATH"]]), "AWS_ENDPOINT_URL": store["nodes"][0]["s3"]}
        variables |= {"AWS_ACCESS_KEY_ID": store["access_key"], "AWS_SECRET_ACCESS_KEY": store["secret_key"], "AWS_REGION": store["region"]}
        for line in re.split(r"\n(?=\s*(?:cairn|aws|export) )", script):
            if "export" in line:
                self.exported = dict(zip(re.findall(r"(\w+)=", line), re.findall(r"  \w+ key  (\S+)", self.created), strict=True))
                continue
            command = ["bash", "-euc", f"cd {self.folder}; {line}"]
            if "compare" in line:
                self.wait_for(line, lambda command=command: subprocess.run(command, env=variables | self.exported, capture_output=True, check=False).returncode == 0)
                continue
            said = self.call(*command, **variables | self.exported)
            self.created = said if "create-key" in line else self.created

    def settings(self, s3):
        names = "bucket_versioning", "bucket_cors", "bucket_tagging", "bucket_policy", "bucket_encryption", "bucket_acl"
        names += "bucket_lifecycle_configuration", "object_lock_configuration"
        return [getattr(s3, f"get_{name}")(Bucket="photos") | {"ResponseMetadata": None} for name in names]

    def furnish(self):
        """Gives the application's key."""
        self.bucket = "photos"
        at = {"Bucket": "photos"}
        self.s3.create_bucket(**at, ObjectLockEnabledForBucket=True)
        self.put("older", b"0")
        lock = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 1}}}
        self.s3.put_object_lock_configuration(**at, ObjectLockConfiguration=lock)
        self.s3.put_bucket_cors(**at, CORSConfiguration={"CORSRules": [{"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}]})
        self.s3.put_bucket_tagging(**at, Tagging={"TagSet": [{"Key": "team", "Value": "photos"}]})
        default = {"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "AES256"}}
        self.s3.put_bucket_encryption(**at, ServerSideEncryptionConfiguration={"Rules": [default]})
        trash = {"ID": "trash", "Status": "Enabled", "Filter": {}, "NoncurrentVersionExpiration": {"NoncurrentDays": 30}}
        self.s3.put_bucket_lifecycle_configuration(**at, LifecycleConfiguration={"Rules": [trash]})
        deny = {"Effect": "Deny", "Principal": "*", "Action": "s3:PutObject", "Resource": "arn:aws:s3:::photos/users/banned/*"}
        self.s3.put_bucket_policy(**at, Policy=json.dumps({"Statement": deny}))
        admin = [os.environ["CAIRN"], "admin", "--cluster", FIRST, "--json"]
        key = json.loads(self.call(*admin, "create-key", "application"))["key"]
        self.call(*admin, "grant", key["id"], "write", "photos", "--prefix", "users/")
        return {"aws_access_key_id": key["id"], "aws_secret_access_key": key["secret"]}

    def assert_serves(self, store, key, expected, settings):
        owner, application = client_of(store | {name: OLD[name] for name in ("access_key", "secret_key")}), client_of(store, **key)
        found = contents(owner, "photos")
        self.assertEqual([it for it in found if not it[0].startswith("users/late")], expected)
        self.assertEqual(self.settings(owner), settings)
        for name in "other", "users/banned/1":
            self.assert_fails("AccessDenied", application.put_object, **self.at(name))
        application.put_object(**self.at("users/written"), Body=b"after the loss")
        return [it for it in contents(owner, "photos") if not it[0].startswith("users/late")]

    def test_the_second_site_serves_and_fills_a_new_cluster(self):
        paths = {"first": FIRST, "second": os.environ["CAIRN_CLUSTER"], "new": os.environ["CAIRN_NEW_CLUSTER"]}
        self.clusters = {name: json.loads(Path(path).read_text()) for name, path in paths.items()}
        self.folder, self.exported, self.created = Path(self.enterContext(tempfile.TemporaryDirectory())), {}, ""
        for name, path in paths.items():
            (self.folder / name).symlink_to(Path(path).parent)
        key = self.furnish()
        self.follow("Setting it up", OLD)

        for number in range(30):
            self.put(f"users/{number % 12}", os.urandom(9000), Tagging=f"number={number}")
            if number % 5 == 0:
                self.delete(f"users/{number % 12}")
        self.put_in_parts("users/film", [5 * MIB, 7])
        self.follow("Watching it", OLD)
        versions = [{"Key": it["Key"], "VersionId": it["VersionId"]} for it in history(self.s3, "photos") if "ETag" in it]
        self.wait_for("all to be sent", lambda: all(self.s3.head_object(Bucket="photos", **it)["ReplicationStatus"] == "COMPLETED" for it in versions))
        expected, settings = contents(self.s3, "photos"), self.settings(self.s3)
        for number in range(10):
            self.put(f"users/late {number}")
        for path in [it["pid_file"] for it in OLD["nodes"]] + OLD["other_pid_files"]:
            os.kill(pid_of(path), signal.SIGKILL)
        for node in OLD["nodes"]:
            os.remove(node["disks"][0])
        (self.folder / "first").unlink()

        self.follow("Serve from the second site", CLUSTER)
        expected = self.assert_serves(CLUSTER, key, expected, settings)
        self.follow("Fill a new cluster", CLUSTER)
        self.follow("Move to the new cluster", CLUSTER)
        self.assert_serves(self.clusters["new"], key, expected, settings)
