"""Rights on a prefix, keys that end or are imported, unlisted buckets, temporary credentials, and the access log."""

import json
import os
import time
from pathlib import Path

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError
from intruders import ANONYMOUS, ONCE, Key, Test, ask_admin, command
from operations import OPERATIONS, OWNER, READ, WRITE, Scene, perform
from support import CLUSTER, ENDPOINTS, client
from wire import Form, Request

# These tell nothing of any name.
ABOUT_THE_BUCKET = {"HeadBucket", "GetBucketLocation", "GetBucketVersioning", "GetObjectLockConfiguration", "ListBuckets"}


def on_prefix(right, bucket, *prefixes):
    key = Key()
    command("grant", id=key.id, right=right, bucket=bucket, prefix=prefixes)
    return key


def identity_of(key):
    return {"aws_access_key_id": key.id, "aws_secret_access_key": key.secret}


def assume(identity, *statements, **more):
    sts = boto3.client("sts", endpoint_url=ENDPOINTS[0], region_name=CLUSTER["region"], config=UNCHECKED, **identity)
    policy = {"Policy": json.dumps({"Version": "2012-10-17", "Statement": statements})} if statements else {}
    got = sts.assume_role(RoleArn="arn:aws:iam::0:role/any", RoleSessionName="user-7", **policy, **more)["Credentials"]
    names = {"aws_access_key_id": "AccessKeyId", "aws_secret_access_key": "SecretAccessKey", "aws_session_token": "SessionToken"}
    return {ours: got[theirs] for ours, theirs in names.items()}


UNCHECKED = ONCE.merge(Config(parameter_validation=False))


def using(identity, config=ONCE):
    return client(ENDPOINTS[1], config=config, **identity)


def allow(action, resource, **more):
    return {"Effect": "Allow", "Action": action, "Resource": f"arn:aws:s3:::{resource}"} | more


def code_of(call, *arguments, **options):
    try:
        call(*arguments, **options)
    except ClientError as error:
        return error.response["Error"]["Code"]
    return None


def until(condition):
    deadline = time.monotonic() + 120
    while not (found := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    return found


class NarrowRights(Test):
    def test_no_operation_reaches_outside_a_prefix_or_a_policy(self):
        scene = Scene()
        bucket, before = scene.names[0], scene.state()
        session = assume(identity_of(Key(OWNER, "*", creates=True)), allow("s3:*", f"{bucket}/key/*"))
        for s3 in on_prefix(WRITE, bucket, "key/", "copy").s3, using(session):
            for name in OPERATIONS.keys() - ABOUT_THE_BUCKET - {"DeleteObjects"}:
                with self.subTest(name):
                    self.assert_denied(perform, name, s3, scene)
            self.assertEqual([it["Code"] for it in perform("DeleteObjects", s3, scene)["Errors"]], ["AccessDenied"])
        self.assertEqual(scene.state(), before)

    def test_inside_them_every_operation_on_an_object_works_and_none_of_an_owner(self):
        owner = Key(OWNER, "*")
        for name, (need, arguments) in OPERATIONS.items():
            for is_temporary in False, True:
                scene = Scene()
                if is_temporary:
                    s3 = using(assume(identity_of(owner), allow("*", "*")))
                else:
                    s3 = on_prefix(WRITE, scene.names[2 if "Retention" in name or "LegalHold" in name else 0], "k", "copy").s3
                with self.subTest(name, is_temporary=is_temporary):
                    if need == OWNER:
                        self.assert_denied(perform, name, s3, scene)
                    elif arguments(scene).keys() & {"Key", "Prefix", "Delete"}:
                        self.assertNotIn("Errors", perform(name, s3, scene) or {})

    def test_a_listing_stays_in_its_prefix_wherever_it_starts(self):
        for name in "a", "users/7/x", "users/70/x", "users/8/x":
            self.put(name)
        s3 = on_prefix(READ, self.bucket, "users/7/").s3
        for start, expected in ("", ["users/7/x"]), ("0", ["users/7/x"]), ("users/7/x", []):
            page = s3.list_objects_v2(Bucket=self.bucket, Prefix="users/7/", StartAfter=start)
            self.assertEqual([it["Key"] for it in page.get("Contents", [])], expected)
        self.assert_denied(s3.list_objects_v2, Bucket=self.bucket, Prefix="users/7")
        self.assert_denied(s3.put_object, **self.at("users/7/x"))
        self.assertEqual([it["Name"] for it in s3.list_buckets()["Buckets"]], [self.bucket])

    def test_a_prefix_does_not_open_the_old_versions_of_a_public_bucket(self):
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})
        self.s3.put_bucket_acl(Bucket=self.bucket, ACL="public-read")
        mine, other = (self.at(name) | {"VersionId": self.put(name)["VersionId"]} for name in ("mine/a", "other"))
        self.put("other")
        s3 = on_prefix(WRITE, self.bucket, "mine/").s3
        s3.copy_object(**self.at("mine/b"), CopySource=mine)
        self.assert_denied(s3.get_object, **other)
        self.assert_denied(s3.copy_object, **self.at("mine/b"), CopySource=other)
        self.assert_denied(s3.delete_object, **mine)

    def test_an_unlisted_bucket_gives_objects_and_no_names(self):
        self.put("key", b"value")
        command("set-public", bucket=self.bucket, public="unlisted")
        self.assertEqual(ANONYMOUS.get_object(**self.at("key"))["Body"].read(), b"value")
        for s3 in ANONYMOUS, Key().s3:
            for listing in s3.list_objects, s3.list_objects_v2, s3.list_object_versions, s3.list_multipart_uploads:
                self.assert_denied(listing, Bucket=self.bucket, Prefix="key")
        self.s3.put_bucket_acl(Bucket=self.bucket, ACL="private")
        self.assert_denied(ANONYMOUS.get_object, **self.at("key"))

    def test_a_policy_allows_only_its_actions_and_its_key_must_allow_them_too(self):
        self.put("in/old")
        key = Key(WRITE, self.bucket)
        identity = assume(
            identity_of(key),
            allow(["s3:putobject"], f"{self.bucket}/in/*"),
            allow("s3:*", f"{self.bucket}/in/*.html", Effect="Deny"),
            allow("s3:ListBucket", self.bucket, Condition={"StringLike": {"s3:prefix": ["in/*"]}}),
        )
        s3 = using(identity)
        s3.put_object(**self.at("in/new"))
        self.assertEqual(s3.list_objects_v2(Bucket=self.bucket, Prefix="in/")["KeyCount"], 2)
        for version in "s3", "s3v4":
            signer = using(identity, Config(signature_version=version))
            for name, statuses in ("in/link", (200, 204)), ("out", (403, 403)):
                link = Request("PUT", signer.generate_presigned_url("put_object", self.at(name)), b"new")
                self.assertEqual((link.send().status, Form(signer.generate_presigned_post(**self.at(name))).send().status), statuses)
        for call in s3.get_object, s3.delete_object:
            self.assert_denied(call, **self.at("in/old"))
        self.assert_denied(s3.put_object, **self.at("in/page.html"))
        self.assert_denied(s3.put_object, **self.at("in/new"), Tagging="a=b")
        self.assert_denied(s3.copy_object, **self.at("in/new"), CopySource=self.at("in/old"))
        self.assert_denied(s3.list_objects_v2, Bucket=self.bucket)
        self.assert_denied(s3.list_buckets)
        self.assertEqual(code_of(assume, identity), "AccessDenied")
        key.grant(READ, self.bucket)
        until(lambda: code_of(s3.put_object, **self.at("in/new")) == "AccessDenied")
        key.revoke()
        until(lambda: code_of(s3.list_objects_v2, Bucket=self.bucket, Prefix="in/") == "InvalidAccessKeyId")

    def test_what_is_not_understood_in_a_policy_is_refused(self):
        identity = identity_of(Key())
        for statement in [
            allow("s3:*", "*", NotResource="arn:aws:s3:::secret"),
            allow("s3:*", "*", Condition={"IpAddress": {"aws:SourceIp": "192.0.2.1"}}),
            allow("s3:*", "*", Condition={"StringLike": {"s3:delimiter": "/"}}),
            allow("s3:*", "*", Condition=[]),
            allow("s3:*", "*", Condition=[{"s3:prefix": "a/"}]),
            allow("s3:*", "*", Condition={"StringLike": ["a/*"]}),
            [None, "Allow", "s3:*", "*"],
            allow("s3:*", "photos/${aws:username}/*"),
            allow("iam:*", "*"),
            allow("s3:*", "x" * 2048),
        ]:
            self.assertEqual(code_of(assume, identity, statement), "MalformedPolicyDocument")
        self.assertEqual(code_of(assume, identity, PolicyArns=[{"arn": "arn:aws:iam::aws:policy/ReadOnly"}]), "InvalidArgument")
        self.assertEqual(code_of(assume, identity, DurationSeconds=12 * 3600 + 1), "InvalidArgument")
        self.assertEqual(code_of(assume, identity | {"aws_secret_access_key": "wrong"}), "SignatureDoesNotMatch")

    def test_temporary_credentials_work_only_together_and_write_nothing_to_the_registry(self):
        parent = identity_of(Key(READ, self.bucket))
        keys = json.loads(ask_admin("GET", "/v1/status").body)["keys"]
        narrow, wide = assume(parent, allow("s3:GetObject", "nothing")), assume(parent)
        self.assertEqual(json.loads(ask_admin("GET", "/v1/status").body)["keys"], keys)
        for identity, code in [
            (wide, None),
            (wide | {"aws_secret_access_key": narrow["aws_secret_access_key"]}, "SignatureDoesNotMatch"),
            (narrow | {"aws_session_token": wide["aws_session_token"]}, "InvalidToken"),
            (narrow | {"aws_session_token": None}, "InvalidAccessKeyId"),
            (parent | {"aws_secret_access_key": narrow["aws_secret_access_key"]}, "SignatureDoesNotMatch"),
        ]:
            self.assertEqual(code_of(using(identity).list_objects_v2, Bucket=self.bucket), code)

    def test_keys_and_credentials_end_at_their_time(self):
        s3 = using(assume(identity_of(Key()), DurationSeconds=1))
        self.assertEqual(until(lambda: code_of(s3.list_buckets)), "ExpiredToken")
        brief, lasting = (command("create-key", name="guest", expires_in=life)["key"] for life in ("1s", "1h"))
        brief, lasting = (using({"aws_access_key_id": it["id"], "aws_secret_access_key": it["secret"]}) for it in (brief, lasting))
        self.assertEqual(until(lambda: code_of(brief.list_buckets)), "InvalidAccessKeyId")
        self.assertEqual(lasting.list_buckets()["Buckets"], [])

    def test_an_imported_key_works_and_replaces_no_other(self):
        def status(key_id, secret):
            return ask_admin("POST", "/v1/commands", body={"command": "import-key", "name": "old", "id": key_id, "secret": secret}).status

        secret = "from/another+store"
        self.assertEqual([status("old-app", secret), status("old-app", secret), status("old-app", "something-else")], [200, 200, 409])
        self.assertEqual([status(CLUSTER["access_key"], secret), status("a/b/c", secret), status("new-app", "short")], [409] * 3)
        command("grant", id="old-app", right=WRITE, bucket=self.bucket)
        using({"aws_access_key_id": "old-app", "aws_secret_access_key": secret}).put_object(**self.at("key"))
        command("revoke-key", id="old-app")
        self.assertEqual(status("old-app", secret), 409)
        log = (Path(os.environ["CAIRN_CLUSTER"]).parent / "n1/log").read_text()
        self.assertTrue("old-app" in log and secret not in log)

    def test_the_access_log_says_who_did_what_and_has_no_secret(self):
        key = Key(WRITE, self.bucket)
        identity, name = assume(identity_of(key)), 'é "\n{'
        s3 = using(identity, Config(signature_version="s3v4"))
        request_id = s3.put_object(**self.at(name), Body=b"12345")["ResponseMetadata"]["RequestId"]
        link = s3.generate_presigned_url("get_object", self.at(name))
        self.assertEqual([Request("GET", url).send().status for url in (link, link.split("?")[0])], [200, 403])

        def text():
            files = sorted((Path(os.environ["CAIRN_CLUSTER"]).parent / "n2/access").iterdir())
            return "".join(file.read_text() for file in files)

        until(lambda: text().count(self.bucket) == 3 and text().endswith("\n"))
        lines = [json.loads(line) for line in text().splitlines() if self.bucket in line]
        self.assertEqual(
            [[line[field] for field in ("operation", "object", "key", "session", "status")] for line in lines],
            [["PutObject", name, key.id, "user-7", 200], ["GetObject", name, key.id, "user-7", 200], ["GetObject", name, None, None, 403]],
        )
        self.assertEqual((lines[0]["request_id"], lines[0]["request_bytes"], lines[1]["response_bytes"]), (request_id, 5, 5))
        for secret in key.secret, identity["aws_secret_access_key"], identity["aws_session_token"], link[-64:]:
            self.assertNotIn(secret, text())
