"""The policies of buckets and keys, the public access block, and ownership."""

import json
import os
import ssl
import urllib.error
import urllib.request
from datetime import UTC, datetime, timedelta

from intruders import ANONYMOUS, Key, Test, ask_admin, command
from narrow_rights import assume, identity_of, using
from operations import OPERATIONS, READ, WRITE, Scene, perform
from support import CLUSTER, ENDPOINTS
from wire import Answer, Form, Request, Signed

BLOCKS = "BlockPublicAcls", "IgnorePublicAcls", "BlockPublicPolicy", "RestrictPublicBuckets"
ENFORCED = {"OwnershipControls": {"Rules": [{"ObjectOwnership": "BucketOwnerEnforced"}]}}
PLAIN = {"Bool": {"aws:SecureTransport": False}}


def document(statements):
    return json.dumps({"Version": "2012-10-17", "Statement": statements})


def statement(effect, action, resources, condition=None):
    written = {"Effect": effect, "Action": action, "Resource": [f"arn:aws:s3:::{it}" for it in resources]}
    return written | ({"Condition": condition} if condition else {})


def for_everybody(statements):
    return document([{"Principal": "*"} | it for it in statements])


def give(key, *statements):
    command("set-policy", id=key.id, policy=document(statements))


class WithObjects(Test):
    def setUp(self):
        super().setUp()
        for name in "public/a", "private/a":
            self.put(name)

    def on(self, effect, action, *rests, condition=None):
        return statement(effect, action, [self.bucket + it for it in rests], condition)

    def set_policy(self, *statements):
        self.s3.put_bucket_policy(Bucket=self.bucket, Policy=for_everybody(statements))

    def shown(self):
        return json.loads(self.second.get_bucket_policy(Bucket=self.bucket)["Policy"])["Statement"]

    def statuses(self, rest, headers=None):
        """What a request with no key gets from each node."""
        return {Request("GET", f"{it}/{self.bucket}{rest}", headers=dict(headers or {})).send().status for it in ENDPOINTS}


class OfBuckets(WithObjects):
    def test_one_prefix_is_made_public_as_mc_does_it_and_private_again(self):
        listing = self.on("Allow", ["s3:ListBucket"], "", condition={"StringEquals": {"s3:prefix": ["public/"]}})
        everybody = {"Principal": {"AWS": ["*"]}}
        self.set_policy(listing | everybody, self.on("Allow", ["s3:GetBucketLocation"], ""), self.on("Allow", ["s3:GetObject"], "/public/*"))
        for rest in "/public/a", "/public/a?versionId=null", "?prefix=public/", "?location":
            self.assertEqual(self.statuses(rest), {200}, rest)
        for rest in "/private/a", "", "?prefix=p", "?versions&prefix=public/", "/public/a?tagging", "?policy", "/public/" + "a" * 2000:
            self.assertEqual(self.statuses(rest), {403}, rest[:30])
        self.assert_denied(ANONYMOUS.delete_objects, Bucket=self.bucket, Delete={"Objects": [{"Key": "public/a"}]})
        self.assertTrue(self.s3.get_bucket_policy_status(Bucket=self.bucket)["PolicyStatus"]["IsPublic"])
        self.assertIn(self.bucket, json.loads(ask_admin("GET", "/v1/status").body)["public_buckets"])
        self.assertIn("allows more", command("set-public", bucket=self.bucket, public="no")["message"])
        self.s3.delete_bucket_policy(Bucket=self.bucket)
        self.assertEqual(self.statuses("/public/a"), {403})
        self.assert_fails("NoSuchBucketPolicy", self.shown)

    def test_an_old_version_is_never_public(self):
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})
        current = self.put("public/a", b"new")["VersionId"]
        self.set_policy(self.on("Allow", "s3:GetObject", "/*"))
        self.assertEqual([self.statuses(f"/public/a?versionId={it}") for it in (current, "null")], [{200}, {403}])

    def test_it_is_read_back_as_it_was_written(self):
        text = for_everybody([self.on("Deny", "s3:PutObject", "/<a>&é")]).replace(", ", ",\r\n\t").ljust(20 * 1024)
        self.s3.put_bucket_policy(Bucket=self.bucket, Policy=text)
        self.assertEqual(self.third.get_bucket_policy(Bucket=self.bucket)["Policy"], text)
        self.assert_fails("MalformedPolicy", self.s3.put_bucket_policy, Bucket=self.bucket, Policy=text + " ")

    def test_a_public_bucket_shows_a_policy_and_to_delete_that_makes_it_private(self):
        for public, actions in ("unlisted", {"s3:GetObject"}), ("listed", {"s3:GetObject", "s3:ListBucket", "s3:GetBucketLocation"}):
            command("set-public", bucket=self.bucket, public=public)
            self.assertEqual({action for it in self.shown() for action in it["Action"]}, actions)
            self.s3.delete_bucket_policy(Bucket=self.bucket)
            self.assertEqual(self.statuses("/public/a"), {403})

    def test_to_delete_a_policy_that_only_denies_leaves_the_acl(self):
        self.s3.put_bucket_acl(Bucket=self.bucket, ACL="public-read")
        self.set_policy(self.on("Deny", "s3:GetObject", "/private/*"))
        self.assertEqual([self.statuses(it) for it in ("/public/a", "/private/a", "/private/a?versionId=null")], [{200}, {403}, {403}])
        self.s3.delete_bucket_policy(Bucket=self.bucket)
        self.assertEqual(self.statuses("/private/a"), {200})

    def test_what_would_not_hold_is_refused(self):
        get, deny = self.on("Allow", "s3:GetObject", "/*"), self.on("Deny", "s3:*", "/*")
        for wrong in [
            *(self.on("Allow", it, "", "/*") for it in ("s3:PutObject", "s3:Get*", "*", "s3:GetObjectVersion")),
            *(self.on("Deny", it, "", "/*") for it in ("s3:DeleteObjects", "s3:PutBucketPolicy", "kms:Decrypt", [])),
            *(get | {"Principal": it} for it in ({"AWS": "arn:aws:iam::1:root"}, {"Service": "*"}, {}, None, "me")),
            *(deny | {it: "*"} for it in ("NotAction", "NotResource", "NotPrincipal")),
            *(deny | {"Resource": it} for it in ("*", "arn:aws:s3:::other/*", f"arn:aws:s3:::{self.bucket}*", [])),
            self.on("Deny", "s3:GetObject", ""),
            self.on("Deny", "s3:ListBucket", "/*"),
            self.on("Deny", "s3:*", "/${aws:username}/*"),
            self.on("Deny", "s3:*", "/*" + "a" * 1025),
            get | {"Condition": {"Null": {"s3:x-amz-server-side-encryption": True}}},
            *(
                deny | {"Condition": it}
                for it in (
                    {"IpAddress": {"aws:SourceIp": "10.0.0.0/8"}},
                    {"StringEquals": {"s3:ExistingObjectTag/a": "b"}},
                    {"BoolIfExists": {"aws:SecureTransport": "false"}},
                    {"Bool": {"aws:SecureTransport": "no"}},
                    {"Bool": {"aws:SecureTransport": []}},
                    {"Bool": {}},
                    {"NumericLessThan": {"s3:TlsVersion": "NaN"}},
                )
            ),
        ]:
            with self.subTest(wrong):
                self.assert_fails("MalformedPolicy", self.set_policy, wrong)
        for text in "{}", "<a/>", document([]), document([get]):
            self.assert_fails("MalformedPolicy", self.s3.put_bucket_policy, Bucket=self.bucket, Policy=text)
        self.assert_fails("NoSuchBucketPolicy", self.shown)

    def test_a_deny_is_refused_if_it_could_never_hold_for_one_of_its_actions(self):
        prefix = {"StringLike": {"s3:prefix": "private/*"}}
        days = {"NumericGreaterThan": {"s3:object-lock-remaining-retention-days": 0}}
        for wrong in [
            self.on("Deny", ["s3:ListBucket", "s3:GetObject"], ""),
            self.on("Deny", ["s3:ListBucket", "s3:GetObject"], "", "/*", condition=prefix),
            self.on("Deny", "s3:*", "/*", condition=prefix),
            self.on("Deny", "s3:DeleteObjectVersion", "/*", condition=days),
            self.on("Deny", "s3:DeleteObject", "/*", condition={"StringEquals": {"s3:x-amz-server-side-encryption": "AES256"}}),
        ]:
            with self.subTest(wrong):
                self.assert_fails("MalformedPolicy", self.set_policy, wrong)
        self.set_policy(self.on("Deny", "s3:List*", "", condition=prefix), self.on("Deny", "s3:PutObject", "/*", condition=days))
        self.assert_denied(self.s3.list_objects_v2, Bucket=self.bucket, Prefix="private/")

    def test_a_deny_of_everything_stops_every_operation_but_those_on_the_policy(self):
        scene = Scene("public-read")
        self.s3.get_bucket_replication(**scene.replicated)
        for name in scene.names[:3]:
            self.s3.put_bucket_policy(Bucket=name, Policy=for_everybody([statement("Deny", "s3:*", [name, f"{name}/*"], PLAIN)]))
        spared = {"ListBuckets", "CreateBucket", "GetBucketPolicy", "PutBucketPolicy", "DeleteBucketPolicy", "DeleteObjects"}
        for name in set(OPERATIONS) - spared:
            with self.subTest(name):
                self.assert_denied(perform, name, self.second, scene)
        self.assertEqual([it["Code"] for it in perform("DeleteObjects", self.second, scene)["Errors"]], ["AccessDenied"])
        self.assert_denied(self.s3.copy_object, **self.at("copy"), **scene.source)
        told = Signed("GET", f"/{scene.names[0]}/key", headers={"X-Forwarded-Proto": "https"})
        self.assertEqual(told.send().status, 403)
        self.assert_denied(Key(WRITE, scene.names[0]).s3.delete_bucket_policy, **scene.bucket)
        self.s3.delete_bucket_policy(**scene.bucket)
        self.third.head_object(**scene.object)

    def test_a_deny_is_judged_for_each_name_of_a_batch(self):
        self.set_policy(self.on("Deny", "s3:DeleteObject", "/private/*"))
        names = [{"Key": "public/a"}, {"Key": "private/a"}, {"Key": "private/a", "VersionId": "null"}]
        self.assertEqual(len(self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": names})["Errors"]), 2)
        self.assertEqual(self.keys(), ["private/a"])

    def test_a_deny_stops_requests_that_began_before_it(self):
        batch = b"<Delete><Object><Key>private/a</Key></Object></Delete>"
        waits = {"Expect": "100-continue"}
        requests = Signed("PUT", f"/{self.bucket}/private/a", b"late", dict(waits)), Signed("POST", f"/{self.bucket}?delete", batch, dict(waits))
        for request in requests:
            self.s3.delete_bucket_policy(Bucket=self.bucket)
            with request.begin(0) as connection:
                self.assertEqual(connection.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n")
                self.second.put_bucket_policy(Bucket=self.bucket, Policy=for_everybody([self.on("Deny", ["s3:PutObject", "s3:DeleteObject"], "/*")]))
                connection.sendall(request.body)
                self.assertIn(Answer(connection, request.method).status, (403, 503))
            self.assert_holds("private/a", b"value")

    def test_a_referer_can_be_demanded_and_a_missing_one_is_like_no_pattern(self):
        ours = {"aws:Referer": ["https://*.example.test/*"]}
        for statements in [
            [self.on("Allow", "s3:GetObject", "/*", condition={"StringLike": ours})],
            [self.on("Allow", "s3:GetObject", "/*"), self.on("Deny", "s3:GetObject", "/*", condition={"StringNotLike": ours})],
        ]:
            self.set_policy(*statements)
            senders = {"Referer": "https://www.example.test/a"}, {"Referer": "https://other.test/"}, {}
            self.assertEqual([self.statuses("/public/a", it) for it in senders], [{200}, {403}, {403}])

    def test_encryption_is_demanded_of_what_makes_an_object_and_not_of_parts(self):
        for condition in {"Null": {"s3:x-amz-server-side-encryption": "true"}}, {"StringNotEquals": {"s3:x-amz-server-side-encryption": "AES256"}}:
            self.s3.delete_bucket_policy(Bucket=self.bucket)
            upload, parts = self.upload_one_part("parts", b"part")
            self.set_policy(self.on("Deny", "s3:PutObject", "/*", condition=condition))
            self.assert_denied(self.put, "new")
            self.assert_denied(self.s3.create_multipart_upload, **self.at("new"))
            self.assert_denied(self.s3.copy_object, **self.at("new"), CopySource=f"{self.bucket}/public/a")
            self.assertEqual(Form(self.s3.generate_presigned_post(self.bucket, "new")).send().status, 403)
            self.s3.upload_part(**upload, PartNumber=2, Body=b"more")
            self.s3.complete_multipart_upload(**upload, **parts)
            self.put("new", ServerSideEncryption="AES256")
            self.s3.create_multipart_upload(**self.at("new"), ServerSideEncryption="AES256")

    def test_a_later_bucket_of_its_name_has_no_policy(self):
        at = {"Bucket": f"{self.bucket}-2"}
        self.s3.create_bucket(**at)
        self.s3.put_bucket_policy(**at, Policy=for_everybody([self.on("Allow", "s3:GetObject", "-2/*")]))
        self.s3.delete_bucket(**at)
        self.s3.create_bucket(**at)
        self.assert_fails("NoSuchBucketPolicy", self.s3.get_bucket_policy, **at)


class KeptPrivate(WithObjects):
    def block(self, *names):
        self.s3.put_public_access_block(Bucket=self.bucket, PublicAccessBlockConfiguration=dict.fromkeys(names, True))
        shown = self.second.get_public_access_block(Bucket=self.bucket)["PublicAccessBlockConfiguration"]
        self.assertEqual(shown, {it: it in names for it in BLOCKS})

    def test_a_block_refuses_what_would_make_it_public(self):
        self.block("BlockPublicAcls")
        self.assert_denied(self.s3.put_bucket_acl, Bucket=self.bucket, ACL="public-read")
        self.assert_denied(self.put, "new", ACL="public-read")
        self.assertRaises(AssertionError, command, "set-public", bucket=self.bucket, public="unlisted")
        self.block("BlockPublicPolicy")
        self.assert_denied(self.set_policy, self.on("Allow", "s3:GetObject", "/*"))
        self.set_policy(self.on("Deny", "s3:PutObject", "/a"))
        self.assertEqual(self.statuses("/public/a"), {403})

    def test_a_block_suspends_what_has_made_it_public(self):
        for name, make_public in [
            ("IgnorePublicAcls", lambda: self.s3.put_bucket_acl(Bucket=self.bucket, ACL="public-read")),
            ("RestrictPublicBuckets", lambda: command("set-public", bucket=self.bucket, public="unlisted")),
            ("RestrictPublicBuckets", lambda: self.set_policy(self.on("Allow", "s3:GetObject", "/*"))),
        ]:
            make_public()
            self.block()
            self.assertEqual(self.statuses("/public/a"), {200})
            self.block(name)
            self.assertEqual(self.statuses("/public/a"), {403})
            self.assertNotIn("AllUsers", str(self.s3.get_bucket_acl(Bucket=self.bucket)))
            self.s3.delete_public_access_block(Bucket=self.bucket)
            self.assertEqual(self.statuses("/public/a"), {200})
            self.s3.put_bucket_acl(Bucket=self.bucket, ACL="private")

    def test_to_delete_the_policy_also_ends_what_a_block_has_suspended(self):
        command("set-public", bucket=self.bucket, public="unlisted")
        self.block(*BLOCKS)
        self.s3.delete_bucket_policy(Bucket=self.bucket)
        self.s3.delete_public_access_block(Bucket=self.bucket)
        self.assertEqual(self.statuses("/public/a"), {403})

    def test_enforced_ownership_turns_acls_off(self):
        at = {"Bucket": self.bucket}
        self.s3.put_bucket_acl(**at, ACL="public-read")
        self.assert_fails("InvalidBucketAclWithObjectOwnership", self.s3.put_bucket_ownership_controls, **at, **ENFORCED)
        self.s3.put_bucket_acl(**at, ACL="private")
        self.s3.put_bucket_ownership_controls(**at, **ENFORCED)
        self.assert_has(self.second.get_bucket_ownership_controls(**at), ENFORCED)
        self.assert_fails("AccessControlListNotSupported", self.second.put_bucket_acl, **at, ACL="public-read")
        self.assert_fails("AccessControlListNotSupported", self.put, "new", ACL="public-read")
        self.put("new", ACL="bucket-owner-full-control")
        self.s3.delete_bucket_ownership_controls(**at)
        self.s3.put_bucket_acl(**at, ACL="public-read")

    def test_a_bucket_can_be_created_so(self):
        at, enforced = {"Bucket": f"{self.bucket}-2"}, {"ObjectOwnership": "BucketOwnerEnforced"}
        self.assert_fails("InvalidBucketAclWithObjectOwnership", self.s3.create_bucket, **at, **enforced, ACL="public-read")
        self.s3.create_bucket(**at, **enforced)
        self.assert_has(self.second.get_bucket_ownership_controls(**at), ENFORCED)


class OfKeys(WithObjects):
    def lock_bucket(self):
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})
        self.s3.put_object_lock_configuration(Bucket=self.bucket, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})

    @staticmethod
    def in_days(days):
        return datetime.now(UTC) + timedelta(days=days)

    def test_a_trash_is_emptied_with_no_owner_and_a_session_can_be_narrowed_to_one(self):
        self.lock_bucket()
        ids = {name: self.put(name)["VersionId"] for name in ("users/7/a", "users/7/b", "users/8/a", "other")}
        at = {name: self.at(name) | {"VersionId": it} for name, it in ids.items()}
        key = Key(WRITE, self.bucket)
        self.assert_denied(key.s3.delete_object, **at["users/7/a"])
        give(key, self.on("Allow", "s3:DeleteObjectVersion", "/users/*"))
        key.s3.delete_object(**at["users/7/a"])
        self.assert_denied(key.s3.put_object_tagging, **at["users/8/a"], Tagging={"TagSet": []})
        self.assert_denied(key.s3.delete_bucket_policy, Bucket=self.bucket)
        session = using(assume(identity_of(key), self.on("Allow", "s3:*", "/users/7/*", "/other")))
        batch = [{"Key": name, "VersionId": it} for name, it in ids.items()]
        errors = session.delete_objects(Bucket=self.bucket, Delete={"Objects": batch})["Errors"]
        self.assertEqual(([it["Key"] for it in errors], self.keys()), (["users/8/a", "other"], ["other", "private/a", "public/a", "users/8/a"]))
        command("remove-policy", id=key.id)
        self.assert_denied(key.client(ENDPOINTS[2]).delete_object, **at["users/8/a"])

    def test_to_pass_a_lock_takes_its_own_action(self):
        self.lock_bucket()
        lock = {"ObjectLockMode": "GOVERNANCE", "ObjectLockRetainUntilDate": self.in_days(1)}
        at = self.at("key") | {"VersionId": self.put("key", **lock)["VersionId"], "BypassGovernanceRetention": True}
        held = self.at("held") | {"VersionId": self.put("held", ObjectLockLegalHoldStatus="ON")["VersionId"]}
        key = Key(WRITE, self.bucket)
        give(key, self.on("Allow", ["s3:DeleteObjectVersion", "s3:PutObjectRetention"], "/*"))
        self.assert_denied(key.s3.delete_object, **at)
        self.assert_denied(key.s3.put_object_retention, **at, Retention={})
        self.assert_denied(key.s3.put_object_legal_hold, **held, LegalHold={"Status": "OFF"})
        lift = Signed("DELETE", f"/{self.bucket}/held?versionId={held['VersionId']}", headers={"x-cairn-lift-legal-hold": "true"}, **key.identity)
        self.assertEqual(lift.send().status, 403)
        self.set_policy(self.on("Deny", "s3:BypassGovernanceRetention", "/*"))
        self.assert_denied(self.s3.delete_object, **at)
        self.s3.delete_bucket_policy(Bucket=self.bucket)
        give(key, self.on("Allow", ["s3:DeleteObjectVersion", "s3:BypassGovernanceRetention"], "/*"))
        key.s3.delete_object(**at)

    def test_an_uploader_cannot_lock_for_a_century(self):
        self.lock_bucket()
        key = Key(WRITE, self.bucket)
        long = {"NumericGreaterThan": {"s3:object-lock-remaining-retention-days": 30}}
        give(key, self.on("Deny", "s3:PutObjectRetention", "/*", condition=long), self.on("Deny", "s3:PutObjectLegalHold", "/*"))
        for s3 in key.s3, using(assume(identity_of(key))):
            century = {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": self.in_days(36500)}
            s3.put_object(**self.at("key"), **century | {"ObjectLockRetainUntilDate": self.in_days(30)})
            for call, more in (s3.put_object, {}), (s3.create_multipart_upload, {}), (s3.copy_object, {"CopySource": f"{self.bucket}/public/a"}):
                self.assert_denied(call, **self.at("key"), **century, **more)
                self.assert_denied(call, **self.at("key"), ObjectLockLegalHoldStatus="ON", **more)
            self.assert_denied(s3.put_object_retention, **self.at("key"), Retention={"Mode": "COMPLIANCE", "RetainUntilDate": self.in_days(31)})
            s3.put_object_retention(**self.at("public/a"), Retention={"Mode": "COMPLIANCE", "RetainUntilDate": self.in_days(29)})

    def test_a_policy_alone_gives_just_what_it_says(self):
        key = Key()
        give(key, self.on("Allow", ["s3:GetObject", "s3:DeleteObject"], "/public/*"))
        self.assertEqual([it["Name"] for it in key.s3.list_buckets()["Buckets"]], [self.bucket])
        key.s3.get_object(**self.at("public/a"))
        self.assert_denied(key.s3.get_object, **self.at("private/a"))
        self.assert_denied(key.s3.put_object, **self.at("public/b"))
        self.assert_denied(key.s3.list_objects_v2, Bucket=self.bucket)
        key.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": it} for it in ("public/a", "private/a")]})
        self.assertEqual(self.keys(), ["private/a"])
        (shown,) = [it for it in json.loads(ask_admin("GET", "/v1/keys").body) if it["id"] == key.id]
        self.assertIn("s3:DeleteObject", shown["policy"])

    def test_a_policy_for_puts_destroys_no_old_null_version(self):
        for status in "Enabled", "Suspended":
            self.put("public/a", b"newer")
            self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": status})
        key = Key()
        give(key, self.on("Allow", "s3:PutObject", "/*"))
        self.assert_denied(key.s3.put_object, **self.at("public/a"))
        key.s3.put_object(**self.at("new"))

    def test_a_bucket_is_not_created_with_a_setting_that_is_denied(self):
        key, at = Key(creates=True), {"Bucket": f"{self.bucket}-2"}
        for action, asked in [
            ("s3:PutBucketAcl", {"ACL": "public-read"}),
            ("s3:PutBucketOwnershipControls", {"ObjectOwnership": "BucketOwnerEnforced"}),
            ("s3:PutBucketVersioning", {"ObjectLockEnabledForBucket": True}),
            ("s3:PutBucketObjectLockConfiguration", {"ObjectLockEnabledForBucket": True}),
        ]:
            give(key, statement("Deny", action, ["*"]))
            self.assert_denied(key.s3.create_bucket, **at, **asked)
        give(key, statement("Deny", "s3:PutBucket*", ["*"]))
        key.s3.create_bucket(**at, ACL="private", ObjectLockEnabledForBucket=False)

    def test_a_deny_outweighs_every_right_and_what_would_not_hold_is_refused(self):
        key = Key("owner", "*", creates=True)
        give(key, statement("Deny", ["s3:CreateBucket", "s3:DeleteBucket", "s3:PutBucketPolicy"], ["*"]))
        self.assert_denied(key.s3.create_bucket, Bucket=f"{self.bucket}-2")
        self.assert_denied(key.s3.delete_bucket, Bucket=self.bucket)
        self.assert_denied(key.s3.put_bucket_policy, Bucket=self.bucket, Policy="{}")
        get = self.on("Allow", "s3:GetObject", "/*")
        for wrong in get | {"Principal": "*"}, self.on("Allow", "s3:CreateBucket", ""), self.on("Deny", "s3:GetObjects", "/*"):
            self.assertRaisesRegex(AssertionError, "cannot be used", give, key, wrong)
        key = Key(READ, self.bucket)
        key.revoke()
        self.assertRaisesRegex(AssertionError, "no such access key", give, key, get)


class OverTls(WithObjects):
    def status_with(self, version):
        context = ssl.create_default_context(cafile=CLUSTER["authority_file"])
        context.minimum_version = context.maximum_version = version
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        try:
            with urllib.request.urlopen(f"{ENDPOINTS[0]}/{self.bucket}/public/a", context=context) as answer:
                return answer.status
        except urllib.error.HTTPError as error:
            return error.code

    def test_its_version_is_judged(self):
        for least, expected in (1.2, [200, 200]), ("1.3", [403, 200]):
            old = self.on("Deny", "s3:*", "/*", condition={"NumericLessThan": {"s3:TlsVersion": least}})
            self.set_policy(self.on("Allow", "s3:GetObject", "/*"), self.on("Deny", "s3:*", "/*", condition=PLAIN), old)
            self.assertEqual([self.status_with(it) for it in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3)], expected)


class BehindAProxy(WithObjects):
    """The tests' own address, which is the balancer's too, is in `s3.trusted_proxies`."""

    def test_only_the_proxys_own_word_counts(self):
        old = self.on("Deny", "s3:*", "/*", condition={"NumericLessThan": {"s3:TlsVersion": 1.2}})
        self.set_policy(self.on("Allow", "s3:GetObject", "/*"), self.on("Deny", "s3:*", "/*", condition=PLAIN), old)
        secure = {"X-Forwarded-Proto": "https", "X-Forwarded-Tls-Version": "TLSv1.3"}
        self.assertEqual(self.statuses("/public/a", secure), {200})
        for told in {}, {"X-Forwarded-Proto": "https"}, secure | {"X-Forwarded-Proto": "https, http"}, secure | {"X-Forwarded-Tls-Version": "TLSv1.1"}:
            self.assertEqual(self.statuses("/public/a", told), {403}, told)
        self.assertEqual(Request("GET", f"{os.environ['CAIRN_DOOR']}/{self.bucket}/public/a", headers=secure).send().status, 403)


class BelowLevel4(WithObjects):
    def test_none_can_be_set_and_a_public_bucket_can_still_be_made_private(self):
        self.assert_fails("NotImplemented", self.set_policy, self.on("Allow", "s3:GetObject", "/*"))
        self.assertRaisesRegex(AssertionError, "raise-level", give, Key(), self.on("Allow", "s3:GetObject", "/*"))
        self.s3.put_bucket_acl(Bucket=self.bucket, ACL="public-read")
        self.s3.delete_bucket_policy(Bucket=self.bucket)
        self.assertEqual(self.statuses("/public/a"), {403})
