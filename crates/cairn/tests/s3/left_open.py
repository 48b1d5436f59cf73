"""What docs/threat-model.md says that Cairn does not prevent. If one of these fails, that page is out of date."""

import base64
import socket
import subprocess
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest import mock

from bad_input import clock_moved_by
from botocore.config import Config
from intruders import Key, ask_admin, command
from long_copy import paused
from narrow_rights import allow, assume, identity_of, using
from operations import READ
from support import CLUSTER, MIB, BucketTest, client
from wire import Answer, Form, Request, Signed

NODE_FOLDER = Path(CLUSTER["nodes"][0]["pid_file"]).parent


class LeftOpen(BucketTest):  # type: ignore[misc]
    def test_a_presigned_put_that_began_in_time_ends_after_its_link(self) -> None:
        # On a busy machine a short link may be over before the node sees it.
        for seconds in 2, 10, 60:
            url = self.s3.generate_presigned_url("put_object", self.at("key"), seconds)
            with Request("PUT", url, b"slow", {"Expect": "100-continue"}).begin(0) as connection:
                if not connection.recv(1024).startswith(b"HTTP/1.1 100 "):
                    continue
                self.wait_for("the link to expire", lambda url=url: Request("PUT", url, b"quick").send().status == 403)
                self.put("key", b"newer")
                connection.sendall(b"slow")
                self.assertEqual(Answer(connection, "PUT").status, 200)
                break
        self.assert_holds("key", b"slow")

    def test_a_signed_request_can_be_repeated_and_with_another_body_if_that_is_unsigned(self) -> None:
        put = Signed("PUT", f"/{self.bucket}/key", headers={"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"})
        for body in b"first", b"second":
            put.body = body
            self.assertEqual((put.send().status, self.read("key")), (200, body))

    def test_it_can_be_repeated_for_15_minutes(self) -> None:
        for minutes, status in (10, 200), (16, 403):
            with clock_moved_by(minutes=-minutes):
                put = Signed("PUT", f"/{self.bucket}/key")
            self.assertEqual([put.send().status for _ in range(2)], [status] * 2)

    def test_a_version_2_link_for_a_condition_or_a_lock_has_the_signature_of_a_plain_one(self) -> None:
        asked = [("put_object", {}), ("put_object", {"IfNoneMatch": "*"}), ("put_object_legal_hold", {}), ("put_object_retention", {})]
        with mock.patch("time.time", return_value=time.time()):
            links = [self.s3.generate_presigned_url(call, self.at("key") | more) for call, more in asked]
        self.assertEqual({it.replace("legal-hold&", "").replace("retention&", "") for it in links}, {links[0]})

    def test_a_session_token_shows_its_policy_and_its_keys_id(self) -> None:
        identity = identity_of(Key())
        token = assume(identity, allow("s3:GetObject", "photos/ann/*"))["aws_session_token"]
        plain = base64.urlsafe_b64decode(token + "==")
        shown = [it.encode() in plain for it in ("photos/ann/*", identity["aws_access_key_id"], identity["aws_secret_access_key"])]
        self.assertEqual(shown, [True, True, False])

    def test_a_key_with_no_right_learns_which_names_are_taken(self) -> None:
        head = Key().s3.head_bucket
        self.assert_fails("403", head, Bucket=self.bucket)
        self.assert_fails("404", head, Bucket="not-taken")

    def test_a_nodes_files_have_the_secrets_of_keys_and_the_bytes_of_objects(self) -> None:
        self.put("key", b"in the clear")
        for text in CLUSTER["secret_key"], "in the clear":
            search = ["grep", "-rqsF", "-D", "skip", "-e", text, str(NODE_FOLDER)]
            self.wait_for("a file to have it", lambda search=search: subprocess.run(search, check=False).returncode == 0)

    def test_the_registry_and_the_admin_token_give_the_secrets_of_keys(self) -> None:
        secret = Key().secret
        self.assertIn(secret.encode(), ask_admin("GET", "/v1/settings").body)
        self.assertEqual(subprocess.run(["grep", "-rqsF", "-e", secret, str(NODE_FOLDER.parent / "registry")], check=False).returncode, 0)

    def test_by_default_objects_and_the_token_travel_in_the_clear(self) -> None:
        self.put("key", b"in the clear")
        status = Request("GET", CLUSTER["nodes"][0]["admin"] + "/v1/status", headers={"Authorization": f"Bearer {CLUSTER['admin_token']}"})
        for request, seen in (Signed("GET", f"/{self.bucket}/key"), b"in the clear"), (status, b"HTTP/1.1 200 "):
            request.headers["Connection"] = "close"
            with socket.create_connection(request.address, 120) as bare, bare.makefile("rb") as answer:
                bare.sendall(request.head())
                self.assertIn(seen, answer.read())

    def test_a_quota_acts_late_and_binds_no_new_bucket(self) -> None:
        key, (first, second) = Key(creates=True), (f"{self.bucket}-{it}" for it in "ab")
        key.s3.create_bucket(Bucket=first)
        command("set-quota", bucket=first, size="1500B")
        put = Signed("PUT", f"/{first}/key", bytes(10_000), **key.identity)
        self.assertEqual(put.send().status, 200)
        self.wait_for("the quota to act", lambda: put.send().outcome[1] == "QuotaExceeded")
        key.s3.create_bucket(Bucket=second)
        self.assertEqual(Signed("PUT", f"/{second}/key", bytes(10_000), **key.identity).send().status, 200)

    def test_wrong_tokens_lock_no_guesser_out(self) -> None:
        self.assertEqual({ask_admin("GET", "/v1/status", f"Bearer {guess}").status for guess in range(30)}, {401})
        self.assertEqual(ask_admin("GET", "/v1/status").status, 200)

    def test_a_preflight_is_compared_with_over_a_thousand_headers(self) -> None:
        rules = [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"], "AllowedHeaders": [f"{rule}{n:x}" for n in range(180)]} for rule in "ghijklmnop"]
        self.s3.put_bucket_cors(Bucket=self.bucket, CORSConfiguration={"CORSRules": rules})
        for header, status in ("pb3", 200), ("pb4", 403):
            asked = {"Origin": "https://example.test", "Access-Control-Request-Method": "GET", "Access-Control-Request-Headers": header}
            self.assertEqual(Request("OPTIONS", f"{CLUSTER['nodes'][0]['s3']}/{self.bucket}/key", headers=asked).send().status, status)

    def test_the_metrics_tell_anybody_of_the_disks_and_the_load(self) -> None:
        self.put("key")
        metrics = ask_admin("GET", "/metrics", None).body
        for series in b"cairn_disk_flushes_total{disk=", b"cairn_s3_requests_total{":
            self.assertIn(series, metrics)
        with paused(CLUSTER["nodes"][2:]):
            self.wait_for("the node to be named", lambda: b"n3" in ask_admin("GET", "/health/whole", None).body)
        self.wait_for("it to be back", lambda: ask_admin("GET", "/health/whole", None).status == 200)

    def test_a_download_outlasts_its_key(self) -> None:
        key, value = Key(READ, self.bucket), bytes(48 * MIB)
        self.put("key", value)
        download = key.s3.get_object(**self.at("key"))["Body"]
        command("revoke-key", id=key.id)
        self.assert_fails("InvalidAccessKeyId", key.s3.get_object, **self.at("key"))
        self.assertTrue(download.read() == value)

    def test_a_session_works_from_any_address_until_its_key_is_revoked(self) -> None:
        self.put("key")
        key = Key(READ, self.bucket)
        get = Request("GET", using(assume(identity_of(key))).generate_presigned_url("get_object", self.at("key")))

        def status_of_a_thief() -> int:
            with socket.create_connection(get.address, 120, ("127.0.0.2", 0)) as connection:
                connection.sendall(get.head())
                return int(Answer(connection, "GET").status)

        self.assertEqual(status_of_a_thief(), 200)
        command("revoke-key", id=key.id)
        self.assertEqual(status_of_a_thief(), 403)

    def test_by_default_commands_are_logged_and_requests_are_not(self) -> None:
        self.put("a-telling-name")
        command("create-key", name="a-logged-name", create_buckets=False)
        self.wait_for("the command to be logged", lambda: "a-logged-name" in (NODE_FOLDER / "log").read_text())
        self.assertNotIn("a-telling-name", (NODE_FOLDER / "log").read_text())


class FromAProxy(BucketTest):  # type: ignore[misc]
    """The tests' own address is in `s3.buffering_proxies`."""

    def test_an_uploads_link_form_or_signature_works_for_a_week_after_its_time(self) -> None:
        signer = client(config=Config(signature_version="s3v4"))
        for days, told_days, works in (6, 6, True), (6, 0, False), (8, 7, False), (8, 8, False):
            # Each of botocore's signers asks the clock there.
            with mock.patch("botocore.compat.datetime") as clock:
                clock.datetime.now.return_value = datetime.now(UTC) - timedelta(days=days)
                link = Request("PUT", signer.generate_presigned_url("put_object", self.at("key")))
                uploads = link, Form(signer.generate_presigned_post(self.bucket, "key")), Signed("PUT", f"/{self.bucket}/key")
            for upload in uploads:
                upload.headers["X-Forwarded-Age"] = str(told_days * 86400)
                answer = upload.send()
                self.assertIn(answer.status, (200, 204) if works else (403,), (days, told_days, answer.body))


class WithAccessLog(BucketTest):  # type: ignore[misc]
    def test_a_stranger_makes_it_grow(self) -> None:
        self.assertEqual(Request("GET", f"{CLUSTER['nodes'][0]['s3']}/{self.bucket}/a-strangers-words").send().status, 403)
        self.wait_for("the line", lambda: any("a-strangers-words" in it.read_text() for it in (NODE_FOLDER / "access").iterdir()))
