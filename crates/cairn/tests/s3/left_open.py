"""What docs/threat-model.md says that Cairn does not prevent. If one of these fails, that page is out of date."""

import base64
import subprocess
import time
from pathlib import Path
from unittest import mock

from intruders import Key
from narrow_rights import allow, assume, identity_of
from support import CLUSTER, BucketTest
from wire import Answer, Request, Signed


class LeftOpen(BucketTest):  # type: ignore[misc]
    def test_a_presigned_put_that_began_in_time_ends_after_its_link(self) -> None:
        # On a busy machine a short link may be over before the node sees it.
        for seconds in 2, 10, 60:
            url = self.s3.generate_presigned_url("put_object", self.at("key"), seconds)
            with Request("PUT", url, b"slow", {"Expect": "100-continue"}).begin(0) as connection:
                if not connection.recv(1024).startswith(b"HTTP/1.1 100 "):
                    continue
                self.wait_for("the link to expire", lambda url=url: Request("PUT", url, b"quick").send().status == 403)
                connection.sendall(b"slow")
                self.assertEqual(Answer(connection, "PUT").status, 200)
                break
        self.assert_holds("key", b"slow")

    def test_a_signed_request_can_be_repeated_and_with_another_body_if_that_is_unsigned(self) -> None:
        put = Signed("PUT", f"/{self.bucket}/key", headers={"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"})
        for body in b"first", b"second":
            put.body = body
            self.assertEqual((put.send().status, self.read("key")), (200, body))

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
        folder = Path(CLUSTER["nodes"][0]["pid_file"]).parent
        for text in CLUSTER["secret_key"], "in the clear":
            search = ["grep", "-rqsF", "-D", "skip", "-e", text, str(folder)]
            self.wait_for("a file to have it", lambda search=search: subprocess.run(search, check=False).returncode == 0)
