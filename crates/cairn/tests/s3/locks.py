"""Object Lock, as boto3 sees it."""

import os
import time
import uuid
from collections import Counter
from datetime import UTC, datetime, timedelta
from functools import partial

from intruders import ANONYMOUS, Key
from narrow_rights import allow, assume, identity_of, on_prefix, using
from support import ENDPOINTS, MIB, at_once, client_without_retries
from versioning import VersionedTest, tags
from wire import Form, Request, Signed

EARLY, LATE, LATER = (datetime(year, 1, 1, tzinfo=UTC) for year in (2200, 2300, 2400))
GOVERNANCE, COMPLIANCE = "GOVERNANCE", "COMPLIANCE"
BYPASS = {"BypassGovernanceRetention": True}
HELD = {"ObjectLockLegalHoldStatus": "ON"}
LIFT = {"x-cairn-lift-legal-hold": "true"}
DENIED = (403, "AccessDenied")


def retained(mode, until):
    return {"ObjectLockMode": mode, "ObjectLockRetainUntilDate": until}


def retention(mode, until):
    return {"Retention": {"Mode": mode, "RetainUntilDate": until}}


def hold(status):
    return {"LegalHold": {"Status": status}}


def configuration(**default):
    rule = {"Rule": {"DefaultRetention": default}} if default else {}
    return {"ObjectLockConfiguration": {"ObjectLockEnabled": "Enabled"} | rule}


def lock_in(answer):
    return {name: value for name, value in answer.items() if name.startswith("ObjectLock")}


class Buckets(VersionedTest):
    def test_without_a_lock_nothing_can_be_locked_and_nothing_is_written(self):
        at = self.at("old")
        for lock in HELD, retained(GOVERNANCE, LATE):
            self.assert_fails("InvalidRequest", self.put, "old", **lock)
            self.assert_fails("InvalidRequest", self.copy, "new", "old", **lock)
            self.assert_fails("InvalidRequest", self.s3.create_multipart_upload, **at, **lock)
        self.assert_fails("InvalidRequest", self.s3.put_object_legal_hold, **at, **hold("ON"))
        self.assert_fails("InvalidRequest", self.s3.put_object_retention, **at, **retention(GOVERNANCE, LATE))
        self.assert_fails("InvalidRequest", self.s3.get_object_legal_hold, **at)
        self.assertEqual(self.ids(), ["null"])
        self.put("new", ObjectLockLegalHoldStatus="OFF")
        self.assertEqual(lock_in(self.s3.head_object(**self.at("new"))), {})

    def test_a_lock_needs_versioning_and_keeps_it(self):
        lock = partial(self.s3.put_object_lock_configuration, Bucket=self.bucket, **configuration())
        self.set_status("Suspended")
        self.assert_fails("InvalidBucketState", lock)
        self.set_status("Enabled")
        lock()
        self.assert_fails("InvalidBucketState", self.set_status, "Suspended")
        self.set_status("Enabled")

    def test_a_bucket_is_created_with_both_and_a_repeat_does_not_pretend_to_lock_one(self):
        create = partial(self.s3.create_bucket, ObjectLockEnabledForBucket=True)
        self.assert_fails("BucketAlreadyOwnedByYou", create, Bucket=self.bucket)
        bucket = {"Bucket": f"test-{uuid.uuid4()}"}
        create(**bucket)
        create(**bucket)
        self.assertEqual(self.second.get_bucket_versioning(**bucket)["Status"], "Enabled")
        self.assert_has(self.third.get_object_lock_configuration(**bucket), configuration())
        self.s3.delete_bucket(**bucket)
        self.s3.create_bucket(**bucket)
        self.assert_fails("ObjectLockConfigurationNotFoundError", self.third.get_object_lock_configuration, **bucket)


class Versions(VersionedTest):
    def setUp(self):
        super().setUp()
        self.configure()

    def configure(self, **default):
        self.third.put_object_lock_configuration(Bucket=self.bucket, **configuration(**default))

    def version(self, key, **lock):
        return self.at(key) | {"VersionId": self.put(key, **lock)["VersionId"]}

    def lock_of(self, at):
        return lock_in(self.second.head_object(**at))

    def write_in_every_way(self, lock, fields):
        """Gives the head of each new version."""
        self.put("put", **lock)
        self.put("streamed", os.urandom(3 * MIB), **lock)
        self.put("conditional", IfNoneMatch="*", **lock)
        self.copy("copy", "old", **lock)
        self.copy("old", "old", MetadataDirective="REPLACE", **lock)
        upload = self.at("parts") | {"UploadId": self.s3.create_multipart_upload(**self.at("parts"), **lock)["UploadId"]}
        part = {"PartNumber": 1, "ETag": self.s3.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]}
        self.second.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
        form = self.s3.generate_presigned_post(self.bucket, "form", dict(fields), [dict([it]) for it in fields.items()])
        self.assertEqual(Form(form).send().status, 204)
        heads = {key: self.second.head_object(**self.at(key)) for key in self.keys()}
        self.assertEqual(len(heads), 7)
        for key, head in heads.items():
            self.assert_fails("AccessDenied", self.delete, key, VersionId=head["VersionId"])
        return heads.values()

    def test_every_kind_of_write_takes_a_lock_in_place_of_the_default(self):
        self.configure(Mode=COMPLIANCE, Days=1)
        lock = retained(GOVERNANCE, LATE) | HELD
        fields = {"mode": GOVERNANCE, "retain-until-date": "2300-01-01T01:00:00+01:00", "legal-hold": "ON"}
        for head in self.write_in_every_way(lock, {f"x-amz-object-lock-{name}": it for name, it in fields.items()}):
            self.assertEqual(lock_in(head), lock)

    def test_every_kind_of_write_gets_the_default_but_for_a_marker(self):
        self.configure(Mode=COMPLIANCE, Days=3)
        for head in self.write_in_every_way({}, {}):
            self.assertEqual(head["ObjectLockMode"], COMPLIANCE)
            self.assertEqual(head["ObjectLockRetainUntilDate"].replace(microsecond=0), head["LastModified"] + timedelta(3))
        for condition in {}, {"IfMatch": "*"}:
            self.delete("put", VersionId=self.delete("put", **condition)["VersionId"])
        self.delete("old", VersionId="null")

    def test_a_change_of_the_default_holds_at_once_for_new_versions_alone(self):
        upload, parts = self.upload_one_part("parts", b"part")
        self.configure(Mode=GOVERNANCE, Years=100)
        self.assert_has(self.s3.get_object_lock_configuration(Bucket=self.bucket), configuration(Mode=GOVERNANCE, Years=100))
        self.s3.complete_multipart_upload(**upload, **parts)
        self.configure()
        head = self.s3.head_object(**self.at("parts"))
        self.assertEqual(head["ObjectLockRetainUntilDate"].year, head["LastModified"].year + 100)
        self.copy("copy", "parts")
        self.assertEqual(self.lock_of(self.at("copy")), {})

    def test_a_lock_and_tags_change_neither_each_other_nor_the_rest_of_a_version(self):
        body = os.urandom(2 * MIB)
        at = self.at("key") | {"VersionId": self.put("key", body, Metadata={"a": "b"}, Tagging="mark=first")["VersionId"]}
        before = self.s3.head_object(**at) | {"ResponseMetadata": None}
        self.put("key")
        for get in self.s3.get_object_retention, self.s3.get_object_legal_hold:
            self.assert_fails("NoSuchObjectLockConfiguration", get, **at)
        until = LATE + timedelta(milliseconds=123)
        self.s3.put_object_retention(**at, **retention(COMPLIANCE, until))
        self.s3.put_object_legal_hold(**at, **hold("ON"))
        self.assert_has(self.s3.get_object_tagging(**at), tags("first")["Tagging"])
        self.s3.put_object_tagging(**at, **tags("second"))
        self.assertEqual(self.second.head_object(**at) | {"ResponseMetadata": None}, before | retained(COMPLIANCE, until) | HELD)
        self.assert_has(self.third.get_object_retention(**at), retention(COMPLIANCE, until))
        self.assert_has(self.third.get_object_legal_hold(**at), hold("ON"))
        self.assertTrue(self.second.get_object(**at)["Body"].read() == body)
        self.assertEqual((len(self.ids("key")), self.lock_of(self.at("key"))), (2, {}))

    def test_governance_yields_only_to_an_owner_who_asks(self):
        at, writer = self.version("key", **retained(GOVERNANCE, EARLY)), Key("write", self.bucket).s3
        writer.put_object_retention(**at, **retention(GOVERNANCE, LATE))
        weaker = retention(GOVERNANCE, EARLY), retention(COMPLIANCE, LATER), {"Retention": {}}
        for s3, bypass in (writer, {}), (writer, BYPASS), (self.s3, {}), (self.s3, {"BypassGovernanceRetention": False}):
            self.assert_fails("AccessDenied", s3.delete_object, **at, **bypass)
            for change in weaker:
                self.assert_fails("AccessDenied", s3.put_object_retention, **at, **change, **bypass)
        self.assertEqual(self.lock_of(at), retained(GOVERNANCE, LATE))
        self.s3.put_object_retention(**at, **retention(GOVERNANCE, EARLY), **BYPASS)
        self.assertEqual(self.lock_of(at), retained(GOVERNANCE, EARLY))
        self.s3.put_object_retention(**at, Retention={}, **BYPASS)
        self.s3.delete_object(**at)
        self.s3.delete_object(**self.version("key", **retained(GOVERNANCE, EARLY)), **BYPASS)
        self.assertEqual(self.ids("key"), [])

    def test_a_writer_places_a_hold_and_only_an_owner_lifts_it(self):
        at, writer = self.version("key"), Key("write", self.bucket)
        writer.s3.put_object_legal_hold(**at, **hold("ON"))
        self.assert_fails("AccessDenied", writer.s3.put_object_legal_hold, **at, **hold("OFF"))
        self.assertIn("legal hold", self.assert_fails("AccessDenied", self.s3.delete_object, **at, **BYPASS)["Error"]["Message"])
        self.s3.put_object_legal_hold(**at, **hold("OFF"))
        self.assert_has(writer.s3.get_object_legal_hold(**at), hold("OFF"))
        self.s3.delete_object(**at)
        path = f"/{self.bucket}/key?versionId={self.version('key', **HELD)['VersionId']}"
        self.assertEqual(Signed("DELETE", path, headers=LIFT, **writer.identity).send().outcome, DENIED)
        self.assertEqual(Signed("DELETE", path, headers=LIFT).send().status, 204)
        self.assertEqual(self.ids("key"), [])

    def test_a_retention_ends_by_itself_and_a_hold_does_not(self):
        until = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=6)
        plain, held = (self.version("key", **retained(COMPLIANCE, until), **more) for more in ({}, HELD))
        self.wait_for("the retention to end", lambda: at_once([partial(self.s3.delete_object, **plain)]) == [None])
        self.assertGreaterEqual(datetime.now(UTC), until)
        self.assert_fails("AccessDenied", self.s3.delete_object, **held)
        self.s3.put_object_retention(**held, **retention(GOVERNANCE, EARLY))
        self.assertEqual(self.lock_of(held), retained(GOVERNANCE, EARLY) | HELD)

    def test_a_batch_deletes_what_it_may_and_names_the_rest(self):
        locks = retained(COMPLIANCE, LATE), HELD, retained(GOVERNANCE, LATE), {}
        ids = [self.version("key", **lock)["VersionId"] for lock in locks]
        for bypass, kept in ({}, ids[:3]), (BYPASS, ids[:2]):
            batch = {"Objects": [{"Key": "key", "VersionId": it} for it in ids]}
            errors = self.s3.delete_objects(Bucket=self.bucket, Delete=batch, **bypass)["Errors"]
            self.assertEqual([(it["VersionId"], it["Code"]) for it in errors], [(it, "AccessDenied") for it in kept])
            self.assertIn("until 2300-01-01 00:00:00 UTC", errors[0]["Message"])
            self.assertEqual(self.ids("key"), kept[::-1])

    def test_of_a_hold_and_a_delete_that_race_exactly_one_succeeds(self):
        holder, deleter = (client_without_retries(it) for it in ENDPOINTS[:2])
        outcomes = Counter()

        def after(delay_s, call, **arguments):
            time.sleep(max(0, delay_s))
            call(**arguments)

        for turn in range(60):
            at, lead_s = self.version(f"key/{turn}/"), (turn - 30) / 3000
            codes = at_once(
                [partial(after, lead_s, holder.put_object_legal_hold, **at, **hold("ON")), partial(after, -lead_s, deleter.delete_object, **at)]
            )
            outcomes[*codes, len(self.ids(at["Key"]))] += 1
        self.assertLessEqual(set(outcomes), {(None, "AccessDenied", 1), ("NoSuchVersion", None, 0)}, outcomes)

    def test_a_public_bucket_does_not_show_its_locks(self):
        self.s3.put_bucket_acl(Bucket=self.bucket, ACL="public-read")
        self.put("key", **HELD)
        self.assertEqual(lock_in(ANONYMOUS.get_object(**self.at("key"))), {})
        self.assertEqual(lock_in(Key("read", self.bucket).s3.get_object(**self.at("key"))), HELD)

    def test_narrower_rights_bind_locks_too_and_temporary_credentials_lift_none(self):
        lock, owner = retained(GOVERNANCE, LATE) | HELD, identity_of(Key("owner", self.bucket))
        at = self.version("key", **lock)
        for s3 in on_prefix("write", self.bucket, "other").s3, using(assume(owner, allow("s3:PutObject", "*"))):
            self.assert_fails("AccessDenied", s3.put_object, **self.at("key"), **HELD)
            self.assert_fails("AccessDenied", s3.put_object_retention, **at, **retention(GOVERNANCE, LATER))
            self.assert_fails("AccessDenied", s3.get_object_legal_hold, **at)
        s3 = using(assume(owner, allow("*", "*")))
        self.assert_fails("AccessDenied", s3.put_object_legal_hold, **at, **hold("OFF"))
        self.assert_fails("AccessDenied", s3.put_object_retention, **at, Retention={}, **BYPASS)
        self.assertEqual(self.lock_of(self.at("key")), lock)

    def test_an_owners_presigned_url_cannot_be_turned_against_a_lock(self):
        lock = retained(GOVERNANCE, LATE) | HELD
        at = self.version("key", **lock)
        headers = LIFT | {"x-amz-bypass-governance-retention": "true"}
        for presigner in self.s3, self.signer:
            put, delete = presigner.generate_presigned_url("put_object", self.at("key")), presigner.generate_presigned_url("delete_object", at)
            for request in [
                Request("PUT", f"{put}&legal-hold", b"<LegalHold><Status>OFF</Status></LegalHold>"),
                Request("DELETE", delete, headers=headers),
                Request("DELETE", delete + "".join(f"&{name}=true" for name in headers)),
            ]:
                self.assertIn(request.send().status, (400, 403))
        self.assertEqual(self.lock_of(at), lock)

    def test_bad_input_is_refused_and_changes_nothing(self):
        self.configure(Mode=GOVERNANCE, Days=1)
        at, past = self.version("key", **retained(GOVERNANCE, LATE), **HELD), datetime(2001, 1, 1, tzinfo=UTC)
        for lock in [
            {"ObjectLockMode": GOVERNANCE},
            {"ObjectLockRetainUntilDate": LATE},
            {"ObjectLockLegalHoldStatus": "on"},
            retained("governance", LATE),
            retained(COMPLIANCE, past),
        ]:
            self.assert_fails("InvalidArgument", self.put, "key", **lock)
        for date in "2300-01-01", "tomorrow", "", "1969-01-01T00:00:00Z", "9999-12-31T23:59:59-01:00":
            headers = {"x-amz-object-lock-mode": COMPLIANCE, "x-amz-object-lock-retain-until-date": date}
            self.assertEqual(Signed("PUT", f"/{self.bucket}/key", b"new", headers).send().outcome, (400, "InvalidArgument"), date)
        self.assert_fails("InvalidArgument", self.s3.put_object_retention, **at, **retention(GOVERNANCE, past), **BYPASS)
        for period in {"Days": 0}, {"Days": 36501}, {"Days": 65537}, {"Years": -1}, {"Years": 101}:
            self.assert_fails("InvalidRetentionPeriod", self.configure, Mode=COMPLIANCE, **period)
        lock = "<ObjectLockConfiguration><ObjectLockEnabled>{}</ObjectLockEnabled>{}</ObjectLockConfiguration>"
        default = lock.format("Enabled", "<Rule><DefaultRetention><Mode>COMPLIANCE</Mode>{}</DefaultRetention></Rule>")
        for target, xml in [
            *((target, "") for target in ("?object-lock", "/key?retention", "/key?legal-hold")),
            *(("?object-lock", lock.format(*it)) for it in (("Disabled", ""), ("Enabled", "<Rule/>"), ("Enabled", "<Rules/>"))),
            *(("?object-lock", default.format(it)) for it in ("", "<Days>5e3</Days>", "<Days>1</Days><Years>1</Years>", "<Days>1</Days><Year>1</Year>")),
            ("/key?retention", "<Retention><Mode>GOVERNANCE</Mode></Retention>"),
            ("/key?retention", "<Retention><mode>GOVERNANCE</mode></Retention>"),
            ("/key?legal-hold", "<LegalHold/>"),
            ("/key?legal-hold", "<LegalHold><Status>ON</Status><Status>OFF</Status></LegalHold>"),
        ]:
            request = Signed("PUT", f"/{self.bucket}{target}", xml.encode(), {"x-amz-bypass-governance-retention": "true"})
            self.assertEqual(request.send().outcome, (400, "MalformedXML"), (target, xml))
        for target in "?object-lock", "/key?retention", "/key?legal-hold":
            self.assertEqual(Signed("DELETE", f"/{self.bucket}{target}").send().status, 501)
        self.assertEqual((self.ids("key"), self.lock_of(at)), ([at["VersionId"]], retained(GOVERNANCE, LATE) | HELD))
        self.assert_has(self.s3.get_object_lock_configuration(Bucket=self.bucket), configuration(Mode=GOVERNANCE, Days=1))

    def test_only_an_object_can_be_locked(self):
        gone, marker = self.version("key"), self.at("key") | {"VersionId": self.delete("key")["VersionId"]}
        self.s3.delete_object(**gone)
        for code, at in ("NoSuchKey", self.at("never")), ("NoSuchKey", self.at("key")), ("NoSuchVersion", gone), ("MethodNotAllowed", marker):
            self.assert_fails(code, self.s3.put_object_legal_hold, **at, **hold("ON"))
            self.assert_fails(code, self.s3.get_object_retention, **at)
