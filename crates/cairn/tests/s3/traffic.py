"""The audit trail, admin tokens, limits, `top` and `trace`."""

import contextlib
import http.client
import json
import os
import re
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

from botocore.config import Config
from intruders import ADMIN_SOURCES, Key, ask_admin, command
from operations import READ, WRITE
from support import CLUSTER, ENDPOINTS, MIB, BucketTest, at_once
from wire import Request

FOLDER = Path(os.environ["CAIRN_CLUSTER"]).parent


class WithALog(BucketTest):  # type: ignore[misc]
    def lines(self, count, fields, **wanted):
        """Those fields of the lines with the wanted values, once there are so many."""

        def found():
            text = "".join(file.read_text().rpartition("\n")[0] + "\n" for file in FOLDER.glob("n*/access/*"))
            lines = sorted((json.loads(it) for it in text.split("\n") if it), key=lambda it: it["time"])
            return [[it.get(name) for name in fields.split()] for it in lines if wanted.items() <= it.items()]

        self.wait_for(f"{count} lines with {wanted}", lambda: len(found()) >= count)
        return found()


class AuditTrail(WithALog):
    def setUp(self):
        super().setUp()
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})

    def version(self, key):
        return self.s3.put_object(**self.at(key), Body=b"value")["VersionId"]

    def of(self, operation, count, fields):
        return self.lines(count, fields, bucket=self.bucket, operation=operation)

    def test_reads_and_copies_name_their_versions(self):
        old, new = self.version("a b"), self.version("a b")
        self.read("a b")
        self.read("a b", VersionId=old)
        self.assert_fails("NoSuchKey", self.s3.get_object, **self.at("none"))
        copy = self.s3.copy_object(**self.at("c"), CopySource=self.at("a b"))["VersionId"]
        self.assertCountEqual(self.of("PutObject", 2, "version_id"), [[old], [new]])
        self.assertCountEqual(self.of("GetObject", 3, "version_id error"), [[new, None], [old, None], [None, "NoSuchKey"]])
        self.assertEqual(self.of("CopyObject", 1, "source source_version_id version_id"), [[f"{self.bucket}/a b", new, copy]])

    def test_a_delete_says_whether_it_hid_or_destroyed_and_a_batch_names_each_entry(self):
        ids = {name: self.version(name) for name in "abcd"}
        marker = self.s3.delete_object(**self.at("a"))["VersionId"]
        self.s3.delete_object(**self.at("b"), VersionId=ids["b"])
        fields = "object version_id added_marker error"
        self.assertCountEqual(self.of("DeleteObject", 2, fields), [["a", None, marker, None], ["b", ids["b"], None, None]])
        entries = [{"Key": "c"}, {"Key": "d", "VersionId": ids["d"]}, {"Key": "a", "VersionId": "nonsense"}]
        self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": entries, "Quiet": True})
        (marker,) = (it["VersionId"] for it in self.s3.list_object_versions(Bucket=self.bucket, Prefix="c")["DeleteMarkers"])
        self.assertCountEqual(
            self.of("DeleteObjects.Entry", 3, fields),
            [["c", None, marker, None], ["d", ids["d"], None, None], ["a", "nonsense", None, "InvalidArgument"]],
        )

    def test_expiry_names_each_version(self):
        ids = [self.version("é"), self.version("é")]
        rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}
        self.s3.put_bucket_lifecycle_configuration(Bucket=self.bucket, LifecycleConfiguration={"Rules": [rule]})
        for id in ids:
            self.assertEqual(self.lines(1, "bucket object", operation="Expire", version_id=id)[0], [self.bucket, "é"])
        self.assertTrue(self.lines(1, "added_marker", operation="Expire", version_id=None)[0][0])

    def test_the_erasure_of_a_folder_names_each_version(self):
        ids = [self.version("ann/a"), self.version("ann/a"), self.s3.delete_object(**self.at("ann/a"))["VersionId"]]
        for words in ["set-key-depth", self.bucket, "1"], ["erase-folder", self.bucket, "ann/"]:
            subprocess.run([os.environ["CAIRN"], "admin", "--yes", *words], check=True, capture_output=True)
        self.assertEqual(self.of("Admin /v1/encryption set-key-depth", 1, "status"), [[200]])
        lines = self.lines(3, "version_id status", operation="Admin /v1/encryption erase-folder", bucket=self.bucket, object="ann/a")
        self.assertCountEqual(lines, [[it, 200] for it in ids])

    def test_a_form_names_its_key(self):
        key = Key(WRITE, self.bucket)
        form = key.client(config=Config(signature_version="s3v4")).generate_presigned_post(self.bucket, "from a form")
        parts = [f'name="{name}"\r\n\r\n{value}' for name, value in form["fields"].items()] + ['name="file"; filename="f"\r\n\r\nvalue']
        body = "".join(f"--edge\r\nContent-Disposition: form-data; {it}\r\n" for it in parts) + "--edge--\r\n"
        answer = Request("POST", form["url"], body.encode(), {"Content-Type": "multipart/form-data; boundary=edge"}).send()
        self.assertEqual(answer.status, 204)
        self.assertEqual(self.of("PostObject", 1, "object key"), [["from a form", key.id]])

    def test_only_a_listed_proxy_can_name_the_client(self):
        for source in "127.0.0.2", "127.0.0.3":
            connection = http.client.HTTPConnection(urlsplit(ENDPOINTS[0]).netloc, source_address=(source, 0))
            connection.request("GET", f"/{self.bucket}/{source}", headers={"X-Forwarded-For": "192.0.2.1, 192.0.2.7"})
            self.assertEqual(connection.getresponse().status, 403)
            connection.close()
        self.assertCountEqual(self.of("GetObject", 2, "object client"), [["127.0.0.2", "192.0.2.7"], ["127.0.0.3", "127.0.0.3"]])


class Tokens(WithALog):
    def token(self, name, read_only=False):
        return "Bearer " + command("create-token", name=name, read_only=read_only)["token"]

    def test_a_read_only_token_changes_nothing_and_reads_no_object_or_secret(self):
        token = self.token("monitor", read_only=True)
        self.put("key", b"private words")
        source = "".join(file.read_text() for file in ADMIN_SOURCES.glob("**/*.rs"))
        allowed = set()
        for path in set(re.findall(r'"(/v1/[^"]*)"', source)):
            for method in "GET", "PUT", "POST", "DELETE":
                answer = ask_admin(method, f"{path.replace('{name}', 'n1')}?bucket={self.bucket}&key=key&prefix=&node=n1", token)
                allowed |= {(method, path[4:])} if answer.status != 403 else set()
                for secret in b"private words", CLUSTER["secret_key"].encode(), b"signature=":
                    self.assertNotIn(secret, answer.body)
        views = "token", "status", "jobs", "usage", "keys", "locate", "safe-to-stop", "time", "vitals", "nodes/{name}/extents"
        self.assertEqual(allowed, {("GET", it) for it in views} | {("PUT", "watch")})
        self.assert_holds("key", b"private words")

    def test_a_read_only_token_lists_disputes_and_settles_none(self):
        token = self.token("watcher", read_only=True)
        (FOLDER / "watcher.json").touch(mode=0o600)
        (FOLDER / "watcher.json").write_text(json.dumps(CLUSTER | {"admin_token": token.removeprefix("Bearer ")}))

        def admin(*words):
            done = subprocess.run([os.environ["CAIRN"], "admin", "--cluster", FOLDER / "watcher.json", *words], capture_output=True, text=True, check=False)
            return done.stdout + done.stderr

        self.assertEqual(admin("disputes"), "Disputed: 0.\n")
        self.assertIn("is read-only", admin("settle-disputes", "delete", "--yes"))
        search = {"disk": 1, "start": [], "only": None, "verdict": "delete"}
        self.assertEqual(ask_admin("PUT", "/v1/disputes?look", token, search).status, 403)

    def test_a_full_token_is_logged_and_ends_on_every_node_when_it_is_revoked(self):
        token = self.token("ann@example.test")
        self.put("key")
        self.assertEqual(ask_admin("DELETE", f"/v1/object?bucket={self.bucket}&key=key", token).status // 100, 2)
        self.assertEqual(self.lines(1, "method object", admin_token="ann@example.test"), [["DELETE", "key"]])
        self.assertEqual(ask_admin("POST", "/v1/commands", body={"command": "create-token", "name": "ann@example.test"}).status, 409)
        for forged in token[:-1], token + "x", "Bearer ann@example.test:", token.replace("ann", "bob"):
            self.assertEqual(ask_admin("GET", "/v1/status", forged).status, 401)
        command("revoke-token", name="ann@example.test")
        for node in CLUSTER["nodes"]:
            self.assertEqual(Request("GET", node["admin"] + "/v1/settings", headers={"Authorization": token}).send().status, 401)
        self.token("ann@example.test")
        self.assertEqual(ask_admin("GET", "/v1/status", token).status, 401)


class OnCall(BucketTest):  # type: ignore[misc]
    def watch(self, words, work):
        """What `cairn admin` prints of `work`."""
        line = [os.environ["CAIRN"], "admin", *words, "--for", "8s"]
        with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as watcher:
            self.assertEqual(watcher.stderr.readline(), "Watching.\n")
            work()
            return watcher.communicate()[0]

    def test_top_adds_up_all_nodes_by_key_and_bucket(self):
        key = Key(WRITE, self.bucket)
        clients = [key.client(it) for it in ENDPOINTS]
        top = json.loads(self.watch(["--json", "top"], lambda: [it.put_object(**self.at("key"), Body=b"12345") for it in clients]))
        for tally in top["keys"][key.id], top["buckets"][self.bucket]:
            self.assertEqual((tally["requests"], tally["request_bytes"]), (3, 15))

    def test_trace_shows_the_chosen_requests_and_a_name_stays_on_its_line(self):
        self.put("key")

        def work():
            self.read("key")
            self.assert_fails("NoSuchKey", self.s3.get_object, **self.at("a\n\x1b[2J"))

        (line,) = self.watch(["trace", "--errors", "--bucket", self.bucket], work).splitlines()
        self.assertIn(f'GetObject "{self.bucket}/a\\n\\u{{1b}}[2J" 404 NoSuchKey in ', line)

    def test_a_limit_on_bytes_holds_one_key_until_it_is_lifted(self):
        self.put("key", bytes(MIB))
        key = Key(READ, self.bucket)
        command("set-limit", id=key.id, bytes="1KiB")
        key.s3.get_object(**self.at("key"))["Body"].read()
        self.assert_fails("SlowDown", key.s3.get_object, **self.at("key"))
        self.assert_fails("SlowDown", key.client().get_object, **self.at("key"))
        self.read("key")
        command("set-limit", id=key.id)
        key.s3.head_object(**self.at("key"))

    def test_puts_that_are_refused_do_not_add_to_a_keys_debt(self):
        key = Key(WRITE, self.bucket)
        command("set-limit", id=key.id, bytes="100KiB")
        url = key.client(config=Config(signature_version="s3v4")).generate_presigned_url("put_object", self.at("key"))
        statuses = []

        def put():
            with contextlib.suppress(OSError):
                statuses.append(Request("PUT", url, bytes(MIB)).send().status)

        put()
        at_once([put] * 200)
        self.wait_for("a put after the refusals", lambda: put() or (503 in statuses and statuses[-1] == 200))

    def test_a_limit_on_requests_refuses_a_crowd_and_a_forger_uses_up_none_of_it(self):
        key = Key(READ, self.bucket)
        command("set-limit", id=key.id, requests=1)
        forger = Key()
        forger.id = key.id
        forger = forger.client()
        for _ in range(10):
            self.assert_fails("SignatureDoesNotMatch", forger.list_objects_v2, Bucket=self.bucket)
        key.s3.list_objects_v2(Bucket=self.bucket)
        codes = at_once([lambda: key.s3.list_objects_v2(Bucket=self.bucket)] * 40)
        self.assertGreater(codes.count("SlowDown"), 0)

    def test_a_limit_of_nothing_or_of_no_key_is_refused(self):
        for wrong in {"id": "nobody", "requests": 1}, {"requests": 0}, {"bytes": "0"}, {"bytes": "5M"}:
            body = {"command": "set-limit", "id": CLUSTER["access_key"]} | wrong
            self.assertIn(ask_admin("POST", "/v1/commands", body=body).status, (409, 422), wrong)
