"""Attempts to get round a prefix or a policy, with requests that no SDK would send."""

import base64
import contextlib
import hashlib
import hmac
import itertools
import json
import time
from urllib.parse import quote

from botocore.config import Config
from intruders import Key, Test, command
from narrow_rights import allow, assume, code_of, identity_of, on_prefix, until, using
from operations import OWNER, READ, WRITE
from wire import Answer, Form, Request, Signed

SECRET = b"not for them"
SPELLINGS = [
    *("mine/../other", "mine/%2E%2E/other", "mine%2F..%2Fother", "mine/..%5Cother", "mine/%252E%252E/other"),
    *("/other", "./other", "%6Fther", "other%00mine/", "mine/%00other", "mine/%FF", "other%3F/mine/", "other;mine/"),
]


def self_made(key, resources=("*",), name="any", life_s=3600):
    """Temporary credentials that allow every action on `resources`, and that no node was asked for."""
    number = lambda n: bytes([n]) if n < 128 else bytes([n & 127 | 128]) + number(n >> 7)
    text = lambda it: number(len(it)) + it.encode()
    texts = lambda them: number(len(them)) + b"".join(map(text, them))
    encode = lambda it: base64.urlsafe_b64encode(it).rstrip(b"=")
    policy = b"\1\1\0" + texts(["*"]) + texts(resources) + b"\0"
    token = encode(text(key.id) + text(name) + number(2 * int(time.time() + life_s)) + policy + b"\7")
    return {
        "aws_access_key_id": "CT" + hashlib.sha256(token).hexdigest()[:18].upper(),
        "aws_secret_access_key": encode(hmac.digest(f"session {key.secret}".encode(), token, "sha256")[:30]).decode(),
        "aws_session_token": token.decode(),
    }


class GettingRound(Test):
    def keep_versions(self):
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})

    def test_no_spelling_of_a_name_or_a_source_leads_out_of_a_prefix(self):
        self.put("other", SECRET)
        key = on_prefix(WRITE, self.bucket, "mine/")
        upload, _ = self.upload_one_part("mine/part", b"")
        targets = "mine/copy", f"mine/part?partNumber=2&uploadId={upload['UploadId']}"
        for name in SPELLINGS:
            for query in "", "?tagging", "?attributes", "?acl", "?prefix=mine%2F", "?versionId=null":
                self.assertGreaterEqual(Signed("GET", f"/{self.bucket}/{name}{query}", **key.identity).send().status, 400, name)
            for start, end, target in itertools.product(("", "/", "//"), ("", "?versionId=null", "?/mine/"), targets):
                headers = {"x-amz-copy-source": f"{start}{self.bucket}/{name}{end}"}
                copy = Signed("PUT", f"/{self.bucket}/{target}", headers=headers, **key.identity)
                self.assertGreaterEqual(copy.send().status, 400, headers)
        for method, name in itertools.product(("DELETE", "PUT"), SPELLINGS):
            Signed(method, f"/{self.bucket}/{name}", **key.identity).send()
        self.assertIn("mine/../other", self.keys())
        self.assertEqual([name for name in self.keys() if not name.startswith("mine/")], ["other"])
        self.assert_holds("other", SECRET)

    def test_the_id_of_a_version_or_an_upload_opens_nothing_under_another_name(self):
        self.keep_versions()
        version, _ = self.put("other", SECRET)["VersionId"], self.put("mine/a")
        upload, parts = self.upload_one_part("other", SECRET)
        s3, mine = on_prefix(WRITE, self.bucket, "mine/").s3, upload | self.at("mine/a")
        self.assert_fails("NoSuchVersion", s3.get_object, **self.at("mine/a"), VersionId=version)
        self.assert_fails("NoSuchUpload", s3.list_parts, **mine)
        self.assert_fails("NoSuchUpload", s3.upload_part, **mine, PartNumber=1)
        self.assert_fails("NoSuchUpload", s3.complete_multipart_upload, **mine, **parts)
        self.assert_fails("NoSuchUpload", s3.abort_multipart_upload, **mine)
        self.s3.complete_multipart_upload(**upload, **parts)
        self.assert_holds("other", SECRET)

    def test_no_marker_leads_a_listing_out_of_a_prefix(self):
        self.keep_versions()
        s3, names = on_prefix(WRITE, self.bucket, "mine/").s3, ["a", "mine", "mine/a", "mine0", "z/z"]
        versions = [(name, {"VersionIdMarker": self.put(name)["VersionId"]}) for name in names * 2]
        uploads = [(name, {"UploadIdMarker": self.upload_one_part(name, b"")[0]["UploadId"]}) for name in names * 2]
        for listing, markers in (s3.list_object_versions, versions), (s3.list_multipart_uploads, uploads):
            seen = set()
            for (name, marker), delimiter in itertools.product(markers, ("", "/", "m")):
                page = listing(Bucket=self.bucket, Prefix="mine/", KeyMarker=name, Delimiter=delimiter, **marker)
                seen |= {it["Key"] for it in page.get("Versions", []) + page.get("Uploads", [])}
                seen |= {it["Prefix"] for it in page.get("CommonPrefixes", [])}
            self.assertEqual(seen, {"mine/a"})

    def test_a_form_is_judged_by_the_name_that_its_file_gives_it(self):
        identity = assume(identity_of(Key(WRITE, self.bucket)), allow("s3:PutObject", f"{self.bucket}/mine/*.png"))
        for version in "s3", "s3v4":
            form = using(identity, Config(signature_version=version)).generate_presigned_post(**self.at("mine/${filename}"))
            self.assertEqual([Form(form, filename=name).send().status for name in ("a.html", "a.png")], [403, 204])
        self.assertEqual(self.keys(), ["mine/a.png"])

    def test_a_link_takes_no_token_but_its_own(self):
        self.put("other", SECRET)
        parent = identity_of(Key(READ, self.bucket))
        narrow, wide = assume(parent, allow("s3:*", f"{self.bucket}/mine/*")), assume(parent)["aws_session_token"]
        for version in "s3", "s3v4":
            link = using(narrow, Config(signature_version=version)).generate_presigned_url("get_object", self.at("other"))
            links = [link.replace(quote(narrow["aws_session_token"]), token) for token in (wide, "")]
            links += [link, f"{link}&X-AMZ-SECURITY-TOKEN={wide}", f"{link}&X-AMZ-SECURITY-TOKEN="]
            for url, token in itertools.product(links, (None, "", wide)):
                self.assertIn(Request("GET", url, headers={"x-amz-security-token": token}).send().status, (400, 403))

    def test_a_body_that_is_held_back_outlasts_neither_a_prefix_nor_a_session(self):
        key = on_prefix(WRITE, self.bucket, "mine/")
        brief = assume(identity_of(Key(WRITE, self.bucket)), DurationSeconds=3)
        signers = [using(it, Config(signature_version="s3v4")) for it in (identity_of(key), brief)]
        requests = [Request("PUT", it.generate_presigned_url("put_object", self.at("mine/a")), b"late") for it in signers]
        requests += [Form(it.generate_presigned_post(**self.at("mine/a"))) for it in signers]
        connections = [it.begin(len(it.body) - 1) for it in requests]
        time.sleep(0.5)
        command("grant", id=key.id, right=WRITE, bucket=self.bucket, prefix=["mine/b"])
        until(lambda: all(code_of(it.list_objects_v2, Bucket=self.bucket, Prefix="mine/") for it in signers))
        for request, connection in zip(requests, connections, strict=True):
            with connection:
                connection.sendall(request.body[-1:])
                self.assertIn(Answer(connection, request.method).outcome, [(403, "AccessDenied"), (400, "ExpiredToken")])
        self.assertEqual(self.keys(), [])

    def test_a_lock_is_set_only_with_leave_and_lifted_by_neither_a_prefix_nor_a_session(self):
        self.bucket += "-locked"
        self.s3.create_bucket(Bucket=self.bucket, ObjectLockEnabledForBucket=True)
        retention = {"ObjectLockMode": "GOVERNANCE", "ObjectLockRetainUntilDate": time.time() + 3600}
        hold, owner = {"ObjectLockLegalHoldStatus": "ON"}, identity_of(Key(OWNER, self.bucket))
        for s3 in on_prefix(WRITE, self.bucket, "mine/").s3, using(assume(owner)):
            version = self.at("mine/a") | {"VersionId": s3.put_object(**self.at("mine/a"), **retention)["VersionId"]}
            self.assert_denied(s3.delete_object, **version, BypassGovernanceRetention=True)
            self.assert_denied(s3.put_object_retention, **version, Retention={}, BypassGovernanceRetention=True)
            batch = {"Objects": [{"Key": "mine/a", "VersionId": version["VersionId"]}]}
            answer = s3.delete_objects(Bucket=self.bucket, Delete=batch, BypassGovernanceRetention=True)
            self.assertEqual(answer["Errors"][0]["Code"], "AccessDenied")
            s3.put_object_legal_hold(**version, LegalHold={"Status": "ON"})
            self.assert_denied(s3.put_object_legal_hold, **version, LegalHold={"Status": "OFF"})

        s3 = using(assume(owner, allow(["s3:GetObject", "s3:PutObject"], "*")), Config(signature_version="s3v4"))
        for lock in retention, hold:
            self.assert_denied(s3.put_object, **self.at("new"), **lock)
            self.assert_denied(s3.create_multipart_upload, **self.at("new"), **lock)
            self.assert_denied(s3.copy_object, **self.at("new"), CopySource=self.at("mine/a"), **lock)
        field = {"X-Amz-Object-Lock-Legal-Hold": "ON"}
        form = s3.generate_presigned_post(**self.at("new"), Fields=dict(field), Conditions=[field])
        self.assertEqual([Form(it).send().status for it in (form, s3.generate_presigned_post(**self.at("new")))], [403, 204])

    def test_a_policy_cannot_be_made_costly_to_match(self):
        parent = identity_of(Key(WRITE, self.bucket))
        costly = "*" + "a" * 500 + "b"
        for statement in allow("s3:*", costly), allow("s3:*", "*", Condition={"StringLike": {"s3:prefix": costly}}):
            self.assertEqual(code_of(assume, parent, statement), "MalformedPolicyDocument")

    def test_a_name_that_is_too_long_is_not_matched_with_a_policy(self):
        s3 = using(assume(identity_of(Key(WRITE, self.bucket)), allow("s3:*", "*a")))
        s3.put_object(**self.at("a" * 1024))
        self.assert_fails("KeyTooLongError", s3.list_objects_v2, Bucket=self.bucket, Prefix="b" * 1025)
        self.assert_fails("KeyTooLongError", s3.get_object, **self.at("b" * 1025))
        batch = s3.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": "b" * 1025}]})
        self.assertEqual(batch["Errors"][0]["Code"], "KeyTooLongError")

    def test_to_name_a_version_does_not_get_round_a_deny(self):
        self.put("key", SECRET)
        parent, everything = identity_of(Key(WRITE, self.bucket)), allow("s3:*", "*")
        denial = allow(["s3:GetObject", "s3:GetObjectTagging", "s3:DeleteObject", "s3:ListBucket"], "*", Effect="Deny")
        s3, version = using(assume(parent, everything, denial)), self.at("key") | {"VersionId": "null"}
        for call in s3.get_object, s3.get_object_tagging, s3.delete_object:
            self.assert_denied(call, **version)
        self.assert_denied(s3.copy_object, **self.at("copy"), CopySource=version)
        self.assert_denied(s3.list_object_versions, Bucket=self.bucket)
        self.assertEqual(using(assume(parent, everything)).get_object(**version)["Body"].read(), SECRET)

    def test_no_more_of_a_token_is_read_than_its_key_until_it_has_signed(self):
        parent = Key().id.encode()
        token = base64.urlsafe_b64encode(bytes([len(parent)]) + parent + b"\xff" * 12).rstrip(b"=")
        key_id = "CT" + hashlib.sha256(token).hexdigest()[:18].upper()
        request = Signed("GET", "/", headers={"x-amz-security-token": token.decode()}, access_key=key_id)
        self.assertEqual(request.send().outcome, (403, "SignatureDoesNotMatch"))

    def test_a_token_that_a_keys_holder_writes_passes_the_limits_of_assume_role(self):
        key = Key(READ, self.bucket)
        listing = lambda **token: code_of(using(self_made(key, **token)).list_objects_v2, Bucket=self.bucket)
        self.assertIsNone(listing())
        for beyond in [
            {"resources": ["*", "*" + "a" * 300 + "b"]},
            {"resources": ["*"] + [""] * 1000},
            {"resources": ["*"] + [""] * 40_000},
            {"name": "n" * 65},
            {"life_s": 86_400},
        ]:
            self.assertEqual(listing(**beyond), "InvalidToken", str(beyond)[:50])
        for resources in ["*"] * 496, ["*", "arn:aws:s3:::" + "a" * 1960]:
            longest = {"Statement": {"Effect": "Allow", "Action": "*", "Resource": resources}}
            identity = assume(identity_of(key), Policy=json.dumps(longest, separators=",:"), DurationSeconds=12 * 3600)
            using(identity).list_objects_v2(Bucket=self.bucket)

    def test_credentials_that_are_made_after_their_keys_revocation_are_useless(self):
        key = Key(READ, self.bucket)
        listing = lambda: code_of(using(self_made(key)).list_objects_v2, Bucket=self.bucket)
        self.assertIsNone(listing())
        key.revoke()
        self.assertIn(listing(), ("InvalidAccessKeyId", "InvalidToken"))

    def test_a_link_or_a_form_does_not_outlast_its_key_or_its_session(self):
        def statuses(identity):
            signers = [using(identity, Config(signature_version=version)) for version in ("s3", "s3v4")]
            links = [Request("PUT", it.generate_presigned_url("put_object", self.at("key"))) for it in signers]
            forms = [Form(it.generate_presigned_post(self.bucket, "key")) for it in signers]
            return {request.send().status for request in links + forms}

        key = Key(WRITE, self.bucket)
        for identity in identity_of(key), assume(identity_of(key)):
            self.assertEqual(statuses(identity), {200, 204})
        # On a busy machine a key may have ended before it gets its right.
        for life in "2s", "20s", "100s":
            made = command("create-key", name="guest", expires_in=life)["key"]
            brief_key = {"aws_access_key_id": made["id"], "aws_secret_access_key": made["secret"]}
            with contextlib.suppress(AssertionError):
                command("grant", id=made["id"], right=WRITE, bucket=self.bucket)
            if statuses(brief_key) == {200, 204}:
                break
        else:
            self.fail("the key never worked")
        for identity in brief_key, assume(identity_of(key), DurationSeconds=1):
            until(lambda identity=identity: code_of(using(identity).list_buckets) in ("InvalidAccessKeyId", "ExpiredToken"))
            self.assertLessEqual(statuses(identity), {400, 403})
        key.revoke()
        self.assertEqual(statuses(identity_of(key)), {403})

    def test_a_policy_that_repeats_a_field_is_refused(self):
        parent, like = identity_of(Key(READ, self.bucket)), '"StringLike":{"s3:prefix":"a"}'
        statement = lambda more: '{"Effect":"Deny","Action":"*","Resource":"*"' + more + "}"
        refusal = lambda statements: code_of(assume, parent, Policy='{"Statement": ' + statements + "}")
        self.assertIsNone(refusal(statement(',"Condition":{' + like + "}")))
        for more in [
            *(',"Effect":"Allow"', ',"Action":"s3:GetObject"', ',"Resource":[]', r',"\u0052esource":[]'),
            *(',"Condition":{},"Condition":{}', ',"Condition":{' + f"{like},{like}" + "}", ',"Condition":{"StringLike":null}'),
            ',"Condition":{"StringLike":{"s3:prefix":"a","s3:prefix":"b"}}',
        ]:
            for statements in statement(more), f"[{statement(more)}]":
                self.assertEqual(refusal(statements), "MalformedPolicyDocument", statements)
        self.assertEqual(refusal(statement("") + ',"Statement":[]'), "MalformedPolicyDocument")

    def denied_only(self, action):
        return using(assume(identity_of(Key(WRITE, self.bucket)), allow("s3:*", "*"), allow(action, "*", Effect="Deny")))

    def test_attributes_take_their_own_action(self):
        self.put("key")
        asked = self.at("key") | {"ObjectAttributes": ["ETag"]}
        self.denied_only("s3:GetObjectVersionAttributes").get_object_attributes(**asked)
        self.assert_denied(self.denied_only("s3:GetObjectAttributes").get_object_attributes, **asked)
        for action in "s3:GetObjectAttributes", "s3:GetObjectVersionAttributes", "s3:GetObject":
            self.assert_denied(self.denied_only(action).get_object_attributes, **asked, VersionId="null")

    def test_a_copy_carries_tags_only_with_leave_to_read_and_write_them(self):
        self.s3.put_object(**self.at("tagged"), Tagging="a=b")
        self.put("plain")
        for action in "s3:GetObjectTagging", "s3:PutObjectTagging":
            s3 = self.denied_only(action)
            self.assert_denied(s3.copy_object, **self.at("refused"), CopySource=self.at("tagged"))
            s3.copy_object(**self.at("copy"), CopySource=self.at("plain"))
            s3.copy_object(**self.at("copy"), CopySource=self.at("tagged"), TaggingDirective="REPLACE")
        self.assertNotIn("refused", self.keys())

    def test_a_get_shows_neither_a_lock_nor_tags_that_a_policy_hides(self):
        self.bucket += "-locked"
        self.s3.create_bucket(Bucket=self.bucket, ObjectLockEnabledForBucket=True)
        lock = {"ObjectLockMode": "GOVERNANCE", "ObjectLockRetainUntilDate": time.time() + 3600}
        self.s3.put_object(**self.at("key"), **lock, ObjectLockLegalHoldStatus="ON", Tagging="a=b")
        shown_by = {
            "s3:GetObjectRetention": {"x-amz-object-lock-mode", "x-amz-object-lock-retain-until-date"},
            "s3:GetObjectLegalHold": {"x-amz-object-lock-legal-hold"},
            "s3:GetObjectTagging": {"x-amz-tagging-count"},
        }
        every = set().union(*shown_by.values())
        for action, hidden in shown_by.items():
            headers = self.denied_only(action).head_object(**self.at("key"))["ResponseMetadata"]["HTTPHeaders"]
            self.assertEqual(every - set(headers), hidden)

    def test_a_condition_on_what_an_object_is_like_takes_leave_to_get_it(self):
        etag, s3 = self.put("key", SECRET)["ETag"], self.denied_only("s3:GetObject")
        upload, parts = self.upload_one_part("key", b"")
        self.assert_denied(s3.put_object, **self.at("key"), IfMatch=etag)
        self.assert_denied(s3.complete_multipart_upload, **upload, **parts, IfMatch=etag)
        self.assert_denied(s3.delete_object, **self.at("key"), IfMatchSize=len(SECRET))
        batch = s3.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": "key", "ETag": etag}]})
        self.assertEqual(batch["Errors"][0]["Code"], "AccessDenied")
        self.assert_holds("key", SECRET)
        s3.put_object(**self.at("new"), IfNoneMatch="*")
        s3.delete_object(**self.at("new"), IfMatch="*")
