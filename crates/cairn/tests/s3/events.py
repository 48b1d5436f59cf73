"""Events at a webhook on this machine, the rules for them, and the operator's targets."""

import base64
import json
import os
import subprocess
import tempfile
import threading
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote_plus

from intruders import Key, Test, ask_admin
from operations import OWNER
from support import CLUSTER
from wire import Request, Signed

CREATED, REMOVED = "s3:ObjectCreated:*", "s3:ObjectRemoved:*"


def admin(*arguments):
    command = [os.environ["CAIRN_PROGRAM"], "admin", "--cluster", os.environ["CAIRN_CLUSTER"], *arguments]
    return subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL, check=False)


def admin_json(*arguments):
    done = admin("--json", *arguments)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


class Webhook(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.status, self.location, self.requests, self.records = 200, "", [], []
        self.origin = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def told(self):
        return {(it["eventName"], unquote_plus(it["s3"]["object"]["key"])) for it in self.records}


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        body, status = self.rfile.read(int(self.headers.get("Content-Length", 0))), self.server.status
        self.server.requests.append((self.path, self.headers))
        if status == 200:
            self.server.records += json.loads(body)["Records"]
        self.send_response(status)
        self.send_header("Location", self.server.location)
        self.end_headers()

    def do_GET(self):
        self.do_POST()

    def log_message(self, *_):
        pass


class WithATarget(Test):
    def setUp(self):
        super().setUp()
        self.hook, self.name = self.webhook(), uuid.uuid4().hex
        self.arn = admin_json("add-target", self.name, "--webhook", self.hook.origin + "/s3cr3t")["arn"]

    def webhook(self):
        hook = Webhook()
        self.addCleanup(hook.server_close)
        self.addCleanup(hook.shutdown)
        return hook

    def rule(self, *events, **filters):
        rules = [{"Name": name, "Value": value} for name, value in filters.items()]
        return {"QueueArn": self.arn, "Events": list(events)} | ({"Filter": {"Key": {"FilterRules": rules}}} if rules else {})

    def configure(self, *rules, s3=None):
        all_rules = {"QueueConfigurations": list(rules)}
        (s3 or self.s3).put_bucket_notification_configuration(Bucket=self.bucket, NotificationConfiguration=all_rules)

    def shown(self):
        return self.second.get_bucket_notification_configuration(Bucket=self.bucket).get("QueueConfigurations", [])

    def await_event(self, name, key):
        self.wait_for(f"{name} of {key}", lambda: (name, key) in self.hook.told())
        return next(it for it in self.hook.records if (it["eventName"], unquote_plus(it["s3"]["object"]["key"])) == (name, key))

    def target(self):
        return next((it for it in admin_json("targets") if it["name"] == self.name), None)


class Delivery(WithATarget):
    def test_a_put_and_its_delete(self):
        self.put("earlier")
        self.configure(self.rule(CREATED, REMOVED) | {"Id": 'all "of" <it>'})
        key = "a b/ü+%\"&.jpg"
        put = self.put(key, b"12345", ServerSideEncryption="AES256")
        created = self.await_event("ObjectCreated:Put", key)
        self.assert_has(created, {"eventVersion": "2.1", "eventSource": "aws:s3"})
        self.assert_has(created["s3"]["bucket"], {"name": self.bucket, "arn": f"arn:aws:s3:::{self.bucket}"})
        self.assertEqual(created["s3"]["configurationId"], 'all "of" <it>')
        self.assertRegex(created["eventTime"], r"^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z$")
        expected = {"key": "a+b/%C3%BC%2B%25%22%26.jpg", "size": 5, "eTag": put["ETag"].strip('"'), "versionId": None}
        self.assert_has(created["s3"]["object"], expected)
        self.s3.delete_object(**self.at(key))
        removed = self.await_event("ObjectRemoved:Delete", key)
        self.assertGreater(removed["s3"]["object"]["sequencer"], created["s3"]["object"]["sequencer"])
        self.assertEqual({it[1] for it in self.hook.told()}, {key})
        self.assertEqual(self.hook.requests[0][1]["Content-Type"], "application/json")

    def test_versions_markers_uploads_and_copies(self):
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})
        self.configure(self.rule(CREATED, REMOVED))
        ids = [self.put("key")["VersionId"] for _ in range(3)]
        self.s3.copy_object(**self.at("copy"), CopySource=f"{self.bucket}/key")
        upload, parts = self.upload_one_part("parts", b"part")
        completed = self.s3.complete_multipart_upload(**upload, **parts)
        ids.append(self.s3.delete_object(**self.at("key"))["VersionId"])
        of_key = lambda: {it["s3"]["object"]["sequencer"]: it["s3"]["object"]["versionId"] for it in self.hook.records if it["s3"]["object"]["key"] == "key"}
        self.wait_for("every version", lambda: len(of_key()) == 4)
        self.assertEqual([it[1] for it in sorted(of_key().items())], ids)
        self.assertNotIn("size", self.await_event("ObjectRemoved:DeleteMarkerCreated", "key")["s3"]["object"])
        self.await_event("ObjectCreated:Put", "copy")
        event = self.await_event("ObjectCreated:CompleteMultipartUpload", "parts")
        self.assertEqual(event["s3"]["object"]["eTag"], completed["ETag"].strip('"'))
        self.s3.delete_object(**self.at("key"), VersionId=ids[0])
        self.assertEqual(self.await_event("ObjectRemoved:Delete", "key")["s3"]["object"]["versionId"], ids[0])

    def test_filters_and_tags(self):
        self.put("a/in/tagged.jpg")
        self.configure(self.rule(CREATED, prefix="a/in/", suffix=".jpg"))
        for key in "a/in/1.png", "a/out/1.jpg", "a/in/1.jpg":
            self.put(key)
        self.await_event("ObjectCreated:Put", "a/in/1.jpg")
        self.s3.put_object_tagging(**self.at("a/in/tagged.jpg"), Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
        self.s3.delete_object(**self.at("a/in/1.jpg"))
        self.put("a/in/last.jpg")
        self.await_event("ObjectCreated:Put", "a/in/last.jpg")
        # Events keep no order, so one that should not come gets some more time.
        time.sleep(1)
        self.assertEqual(self.hook.told(), {("ObjectCreated:Put", "a/in/1.jpg"), ("ObjectCreated:Put", "a/in/last.jpg")})

    def test_a_redirect_is_a_failure_and_is_not_followed(self):
        other = self.webhook()
        self.hook.status, self.hook.location = 307, other.origin
        self.configure(self.rule(CREATED))
        self.put("key")
        self.wait_for("a backlog", lambda: self.target()["backlog"] == 1)
        self.assertIn("no redirect is followed", self.target()["failure"])
        self.assertEqual(other.requests, [])


class Rules(WithATarget):
    def test_they_come_back_as_they_were_written(self):
        rules = [self.rule(CREATED, "s3:ObjectCreated:Copy", Prefix="a/", suffix="") | {"Id": "one"}, self.rule(REMOVED)]
        self.configure(*rules)
        first, second = self.shown()
        self.assertEqual([first, second], [rules[0], rules[1] | {"Id": second["Id"]}])
        self.s3.put_bucket_notification_configuration(Bucket=self.bucket, NotificationConfiguration={}, SkipDestinationValidation=True)
        self.assertEqual(self.shown(), [])

    def test_what_cannot_be_served_changes_nothing(self):
        good = self.rule(CREATED) | {"Id": "good"}
        self.configure(good)
        twice = {"Filter": {"Key": {"FilterRules": [{"Name": "prefix", "Value": it} for it in "ab"]}}}
        for code, rules in [
            ("InvalidArgument", [good | {"QueueArn": self.hook.origin}]),
            ("InvalidArgument", [good | {"QueueArn": self.arn + "x"}]),
            ("InvalidArgument", [good, good]),
            ("InvalidArgument", [good | twice]),
            ("InvalidArgument", [good | {"Id": "x" * 256}]),
            ("InvalidArgument", [self.rule(CREATED, regex=".*")]),
            ("InvalidArgument", [self.rule(CREATED, prefix="x" * 1025)]),
            ("InvalidArgument", [self.rule(CREATED)] * 101),
            ("NotImplemented", [self.rule(CREATED, "s3:ObjectAccessed:*")]),
            ("NotImplemented", [self.rule("s3:ObjectCreated:Copy")]),
            ("NotImplemented", [self.rule("s3:ObjectRemoved:Delete", "s3:LifecycleExpiration:*")]),
        ]:
            self.assert_fails(code, self.configure, *rules)
        for other in {"EventBridgeConfiguration": {}}, {"TopicConfigurations": [{"TopicArn": self.arn, "Events": [CREATED]}]}:
            self.assert_fails("NotImplemented", self.s3.put_bucket_notification_configuration, Bucket=self.bucket, NotificationConfiguration=other)
        queue = f"<Queue>{self.arn}</Queue><Event>{CREATED}</Event>"
        for inner in f"<Queues>{queue}</Queues>", *(f"<QueueConfiguration>{queue}{it}</QueueConfiguration>" for it in ("<Filter>a/</Filter>", "<Filter><Prefix>a/</Prefix></Filter>")):
            xml = f"<NotificationConfiguration>{inner}</NotificationConfiguration>".encode()
            self.assertIn(b"MalformedXML", Signed("PUT", f"/{self.bucket}?notification", xml).send().body)
        self.assertEqual(self.shown(), [good])

    def test_a_policy_can_forbid_them(self):
        owner = Key(OWNER, self.bucket)
        self.configure(self.rule(CREATED), s3=owner.s3)
        actions = ["s3:PutBucketNotification", "s3:GetBucketNotification"]
        deny = {"Effect": "Deny", "Principal": "*", "Action": actions, "Resource": f"arn:aws:s3:::{self.bucket}"}
        self.s3.put_bucket_policy(Bucket=self.bucket, Policy=json.dumps({"Statement": deny}))
        self.assert_denied(self.configure, s3=owner.s3)
        self.assert_denied(owner.s3.get_bucket_notification_configuration, Bucket=self.bucket)

    def test_no_client_reaches_the_spool(self):
        self.assertNotIn(".feed", [it["Name"] for it in self.s3.list_buckets()["Buckets"]] + admin_json("buckets"))
        for method, path in ("GET", "/.feed"), ("PUT", "/.feed/a"), ("DELETE", "/.feed"), ("PUT", "/.feed2"):
            self.assertEqual(Signed(method, path).send().status, 400)
        self.assertIn("no bucket is called", admin("set-quota", ".feed", "1GiB").stderr)


class Targets(WithATarget):
    def metric(self, name):
        pages = [Request("GET", it["admin"] + "/metrics").send().body.decode() for it in CLUSTER["nodes"]]
        series = f'cairn_feed_{name}{{target="{self.name}"}} '
        return sum(int(line.removeprefix(series)) for page in pages for line in page.splitlines() if line.startswith(series))

    def test_secrets_go_to_the_webhook_alone(self):
        self.configure(self.rule(CREATED))
        with tempfile.NamedTemporaryFile("w") as token:
            Path(token.name).write_text("s3cr3t-token\n")
            shown = admin("--json", "add-target", self.name, "--webhook", self.hook.origin + "/s3cr3t?a=s3cr3t", "--token-file", token.name).stdout
        self.put("key")
        self.await_event("ObjectCreated:Put", "key")
        path, headers = self.hook.requests[-1]
        self.assertEqual((path, headers["Authorization"]), ("/s3cr3t?a=s3cr3t", "Bearer s3cr3t-token"))

        admin_json("add-target", self.name, "--webhook", self.hook.origin.replace("//", "//me:s3cr3t@"))
        self.hook.status = 500
        self.put("other")
        self.wait_for("a backlog", lambda: self.target()["backlog"] == 1)
        self.assertEqual(self.hook.requests[-1][1]["Authorization"], "Basic " + base64.b64encode(b"me:s3cr3t").decode())
        for arguments in ["targets"], ["--json", "status"], ["status"], ["jobs", "--all"], ["add-target", "x", "--webhook", "s3cr3t"]:
            done = admin(*arguments)
            shown += done.stdout + done.stderr
        self.assertIn(self.hook.origin, shown)
        self.assertNotIn("s3cr3t", shown)

    def test_a_backlog_is_shown_and_follows_its_target_to_a_new_address(self):
        self.hook.status = 503
        self.configure(self.rule(CREATED))
        for nth in range(150):
            self.put(str(nth))
        self.wait_for("a backlog", lambda: self.target()["backlog"] == self.metric("backlog_events") == 150)
        self.wait_for("its age", lambda: self.target()["backlog_age_s"] > 0 and self.metric("backlog_age_seconds") > 0)
        self.assertIn(f"the target {self.name} has a backlog of 150 events", admin("status").stdout)
        self.assertEqual(Request("GET", CLUSTER["nodes"][0]["admin"] + "/health/whole").send().status, 200)
        self.hook = self.webhook()
        admin_json("add-target", self.name, "--webhook", self.hook.origin)
        self.wait_for("all of it", lambda: len(self.hook.told()) == 150 and self.target()["backlog"] == 0)
        self.assertGreaterEqual(self.metric("delivered_events_total"), 150)

    def test_one_is_removed_only_once_no_rule_names_it(self):
        self.hook.status = 503
        self.configure(self.rule(CREATED))
        self.put("key")
        self.wait_for("a backlog", lambda: self.target()["backlog"] == 1)
        self.assertIn(self.bucket, admin("--yes", "remove-target", self.name).stderr)
        self.configure()
        self.assertIn("drops the 1 events", admin("remove-target", self.name).stderr)
        admin_json("--yes", "remove-target", self.name)
        self.assertIsNone(self.target())
        self.assert_fails("InvalidArgument", self.configure, self.rule(CREATED))
        for command in "remove-target", "resync":
            self.assertIn("no such target", admin(command, self.name).stderr)
        for name in "", "a/b", 'a"', "x" * 64:
            self.assertIn("a target's name is", admin("add-target", name, "--webhook", self.hook.origin).stderr)

    def test_a_resync_tells_of_every_version_that_the_rules_cover(self):
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})
        ids = {self.put(f"in/{nth % 3}")["VersionId"] for nth in range(1010)}
        self.put("out")
        self.configure(self.rule(CREATED, prefix="in/"))
        self.assertEqual(admin_json("resync", self.name), {"events": 1010, "discarded_batches": 0})
        self.wait_for("them all", lambda: {it["s3"]["object"]["versionId"] for it in self.hook.records} == ids)


class BelowLevel4(Test):
    def test_there_are_no_targets_and_only_empty_rules(self):
        add = {"step": "add", "name": "hook", "address": {"webhook": {"url": "http://127.0.0.1:1"}}}
        self.assertIn(b"raise-level", ask_admin("PUT", "/v1/targets", body=add).body)
        put, rule = self.s3.put_bucket_notification_configuration, {"QueueArn": "arn:aws:sqs:::hook", "Events": [CREATED]}
        put(Bucket=self.bucket, NotificationConfiguration={})
        self.assert_fails("NotImplemented", put, Bucket=self.bucket, NotificationConfiguration={"QueueConfigurations": [rule]})
