"""Lifecycle rules, as boto3 sees them. The tests of expiry need a cluster whose lifecycle day lasts a second."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from email.utils import parsedate_to_datetime

from intruders import Key
from support import BucketTest
from versioning import VersionedTest, tags
from wire import Signed

DAY_S = 1
MIDNIGHT = datetime(2100, 1, 1, tzinfo=UTC)
TEMPORARY = {"Key": "mark", "Value": "temporary"}


def rule(name, **parts):
    return {"ID": name, "Status": "Enabled"} | ({} if "Prefix" in parts else {"Filter": {}}) | parts


def after(days, name="rule", **conditions):
    return rule(name, Filter=conditions, Expiration={"Days": days})


def midnight_after(moment, days):
    return (moment + timedelta(days + 1)).replace(hour=0, minute=0, second=0, microsecond=0)


class LifecycleTest(BucketTest):
    def set_rules(self, *rules, s3=None):
        (s3 or self.s3).put_bucket_lifecycle_configuration(Bucket=self.bucket, LifecycleConfiguration={"Rules": rules})

    def rules(self, s3=None):
        return (s3 or self.second).get_bucket_lifecycle_configuration(Bucket=self.bucket)["Rules"]


class Rules(LifecycleTest):
    def test_they_are_read_back_as_they_were_written_and_can_be_deleted(self):
        self.assert_fails("NoSuchLifecycleConfiguration", self.rules)
        everything = {"Prefix": "a/", "Tags": [TEMPORARY, {"Key": "z", "Value": ""}], "ObjectSizeGreaterThan": 0, "ObjectSizeLessThan": 9}
        rules = [
            rule("old syntax", Prefix="", Expiration={"Date": MIDNIGHT}),
            after(1, "<é&>", Prefix="é/ "),
            after(2, "one tag", Tag=TEMPORARY),
            after(3, "all", And=everything) | {"Status": "Disabled"},
            rule(
                "bin",
                Expiration={"ExpiredObjectDeleteMarker": True},
                NoncurrentVersionExpiration={"NoncurrentDays": 30, "NewerNoncurrentVersions": 100},
                AbortIncompleteMultipartUpload={"DaysAfterInitiation": 2},
            ),
        ]
        most = [after(1 + nth, f"{nth:036}", Prefix=f"customers/{nth:036}/") for nth in range(1000)]
        for written in rules, most:
            self.set_rules(*written)
            self.assertEqual(self.rules(), written)
        self.set_rules(after(1, ""), after(1, "rule-1"))
        self.assertEqual([it["ID"] for it in self.rules()], ["rule-2", "rule-1"])
        for _ in range(2):
            self.third.delete_bucket_lifecycle(Bucket=self.bucket)
            self.assert_fails("NoSuchLifecycleConfiguration", self.rules)

    def test_one_that_cannot_be_honoured_is_refused_and_the_old_ones_stay(self):
        self.set_rules(after(7))
        abort = {"AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}}
        for code, bad in [
            ("NotImplemented", after(9, "x") | {"Transitions": [{"Days": 1, "StorageClass": "GLACIER"}]}),
            ("NotImplemented", rule("x", NoncurrentVersionTransitions=[{"NoncurrentDays": 1, "StorageClass": "GLACIER"}])),
            ("InvalidArgument", after(0, "x")),
            ("InvalidArgument", after(-1, "x")),
            ("InvalidArgument", after(2**31 - 1, "x")),
            ("InvalidArgument", after(1, "rule")),
            ("InvalidArgument", after(1, "x" * 256)),
            ("InvalidArgument", after(1, "x", Prefix="x" * 1025)),
            ("InvalidArgument", after(1, "x", ObjectSizeGreaterThan=-1)),
            ("InvalidArgument", after(1, "x", And={"ObjectSizeGreaterThan": 5, "ObjectSizeLessThan": 5})),
            ("InvalidArgument", rule("x", Expiration={"Date": MIDNIGHT + timedelta(hours=1)})),
            ("InvalidArgument", rule("x", NoncurrentVersionExpiration={"NewerNoncurrentVersions": 1})),
            ("InvalidArgument", rule("x", NoncurrentVersionExpiration={"NoncurrentDays": 1, "NewerNoncurrentVersions": 101})),
            ("InvalidTag", after(1, "x", And={"Tags": [TEMPORARY, TEMPORARY]})),
            ("InvalidRequest", rule("x")),
            ("InvalidRequest", after(1, "x", Tag=TEMPORARY) | abort),
            ("InvalidRequest", rule("x", Filter={"Tag": TEMPORARY}, Expiration={"ExpiredObjectDeleteMarker": True})),
            ("MalformedXML", after(1, "x") | {"Status": "enabled"}),
            ("MalformedXML", after(1, "x", Prefix="a") | {"Prefix": "b"}),
            ("MalformedXML", after(1, "x", Prefix="a", And={"Prefix": "b"})),
            ("MalformedXML", rule("x", Expiration={"Days": 1, "Date": MIDNIGHT})),
            ("MalformedXML", rule("x", Expiration={})),
            ("MalformedXML", {"ID": "x", "Status": "Enabled", "Expiration": {"Days": 1}}),
            ("MalformedXML", after(1, "x", And={"Tags": []})),
        ]:
            with self.subTest(bad):
                self.assert_fails(code, self.set_rules, after(1), bad)
        self.assert_fails("InvalidRequest", self.set_rules, *(after(1, str(it)) for it in range(1001)))
        self.assert_fails("InvalidRequest", self.set_rules, *(after(1, str(it), Prefix="x" * 1000) for it in range(200)))
        good = "<Rule><Status>Enabled</Status><Filter><Prefix>a</Prefix></Filter><Expiration><Days>1000</Days></Expiration></Rule>"
        slips = [("1000", "1e3"), ("1000", "1,000"), ("1000", "4294967297"), ("Prefix", "prefix"), ("Filter", "Filters"), ("Rule", "Rules")]
        slips += [("<Prefix>a</Prefix>", "&#97;"), ("<Prefix>a", '<Prefix is="a">'), ("><Prefix>a</Prefix>", ' Prefix="a">')]
        for slip in slips + [("<Prefix>a</Prefix>", "a"), ("<Prefix>a</Prefix>", "<And>a</And>"), ("<Filter><Prefix>a</Prefix></Filter>", "a")]:
            with self.subTest(slip):
                xml = f"<LifecycleConfiguration>{good}{good.replace(*slip)}</LifecycleConfiguration>"
                self.assertIn(b"MalformedXML", Signed("PUT", f"/{self.bucket}?lifecycle", xml.encode()).send().body)
        self.assertEqual(self.rules(), [after(7)])

    def test_a_date_may_have_an_offset_unless_that_takes_it_past_the_year_9999(self):
        for day, status in (30, 200), (31, 400):
            expiration = f"<Expiration><Date>9999-12-{day}T23:00:00-01:00</Date></Expiration>"
            xml = f'<LifecycleConfiguration>&#13;<Rule xmlns=""><Status>Enabled</Status><Filter/>{expiration}</Rule></LifecycleConfiguration>'
            self.assertEqual(Signed("PUT", f"/{self.bucket}?lifecycle", xml.encode()).send().status, status)
            self.assertEqual(self.rules()[0]["Expiration"], {"Date": datetime(9999, 12, 31, tzinfo=UTC)})

    def test_only_an_owner_reads_or_changes_them(self):
        self.set_rules(after(7), s3=Key("owner", self.bucket).s3)
        writer = Key("write", self.bucket).s3
        self.assert_fails("AccessDenied", self.set_rules, after(1), s3=writer)
        self.assert_fails("AccessDenied", self.rules, writer)
        self.assert_fails("AccessDenied", writer.delete_bucket_lifecycle, Bucket=self.bucket)
        self.assertEqual(self.rules(), [after(7)])

    def assert_expires(self, key, answer, days, rule_id):
        head = self.s3.head_object(**self.at(key))
        for it in answer, head, self.s3.get_object(**self.at(key)):
            date, found_id = re.fullmatch('expiry-date="(.*)", rule-id="(.*)"', it["Expiration"]).groups()
            self.assertEqual((parsedate_to_datetime(date), found_id), (midnight_after(head["LastModified"], days), rule_id))

    def test_answers_say_when_an_object_expires_and_by_which_rule(self):
        off = after(1, "off") | {"Status": "Disabled"}
        self.set_rules(after(30, 'a "log"', Prefix="logs/"), after(2, "tagged", Tag=TEMPORARY), after(9, "large", ObjectSizeGreaterThan=5), off)
        self.assertNotIn("Expiration", self.put("kept"))
        self.assert_expires("logs/1", self.put("logs/1"), 30, "a%20%22log%22")
        self.assert_expires("logs/2", self.put("logs/2", b"123456"), 9, "large")
        self.assert_expires("3", self.put("3", Tagging="mark=temporary"), 2, "tagged")
        for key in "3", "4":
            self.assert_expires(key, self.s3.copy_object(**self.at(key), CopySource=self.at("3"), MetadataDirective="REPLACE"), 2, "tagged")
        upload, parts = self.upload_one_part("5", b"123456")
        self.assert_expires("5", self.s3.complete_multipart_upload(**upload, **parts), 9, "large")
        self.s3.delete_object_tagging(**self.at("3"))
        self.assertNotIn("Expiration", self.s3.head_object(**self.at("3")))

    def test_answers_say_when_an_upload_is_aborted(self):
        self.set_rules(rule("uploads", AbortIncompleteMultipartUpload={"DaysAfterInitiation": 3}))
        begun = self.s3.create_multipart_upload(**self.at("key"))
        [listed] = self.s3.list_multipart_uploads(Bucket=self.bucket)["Uploads"]
        for answer in begun, self.s3.list_parts(**self.at("key"), UploadId=begun["UploadId"]):
            self.assert_has(answer, {"AbortDate": midnight_after(listed["Initiated"], 3), "AbortRuleId": "uploads"})


class Expiry(LifecycleTest):
    def test_objects_expire_by_prefix_size_tag_and_date_and_no_others_do(self):
        kept = ["both/small", "both/untagged", "future/1", "log", "logs0", "off/1", "sized/3", "sized/5", "untagged"]
        for key in "future/1", "past/1", "log", "logs/", "logs/a/b", "logs0", "off/1", "both/untagged", "retagged":
            self.put(key)
        for size in 3, 4, 5:
            self.put(f"sized/{size}", b"x" * size)
        for key, body in ("both/small", b""), ("both/large", b"value"):
            self.put(key, body, Tagging="a=1&b=2&c=3")
        self.put("untagged", Tagging="mark=temporary")
        self.s3.put_object_tagging(**self.at("untagged"), **tags("kept"))
        self.s3.put_object_tagging(**self.at("retagged"), **tags("temporary"))
        ended, _ = self.upload_one_part("logs/upload", b"part")
        spared, _ = self.upload_one_part("upload", b"part")
        self.set_rules(
            after(1, "logs", Prefix="logs/") | {"AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}},
            after(1000, "later", Prefix="logs/a"),
            after(1, "off", Prefix="off/") | {"Status": "Disabled"},
            after(1, "sized", And={"Prefix": "sized/", "ObjectSizeGreaterThan": 3, "ObjectSizeLessThan": 5}),
            after(1, "tag", Tag=TEMPORARY),
            after(1, "both", And={"ObjectSizeGreaterThan": 0, "Tags": [{"Key": "a", "Value": "1"}, {"Key": "b", "Value": "2"}]}),
            rule("past", Prefix="past/", Expiration={"Date": MIDNIGHT.replace(year=2001)}),
            rule("future", Prefix="future/", Expiration={"Date": MIDNIGHT}),
        )
        self.wait_for("the objects to expire", lambda: set(self.keys()) <= set(kept))
        self.wait_for("the upload to end", lambda: len(self.s3.list_multipart_uploads(Bucket=self.bucket)["Uploads"]) == 1)
        time.sleep(3 * DAY_S)
        self.assertEqual(self.keys(), kept)
        self.assert_fails("NoSuchUpload", self.s3.list_parts, **ended)
        self.assertEqual(len(self.s3.list_parts(**spared)["Parts"]), 1)


class VersionedExpiry(LifecycleTest, VersionedTest):
    def test_a_30_day_trash_bin_empties_itself(self):
        self.set_rules(rule("bin", NoncurrentVersionExpiration={"NoncurrentDays": 30}, Expiration={"ExpiredObjectDeleteMarker": True}))
        with ThreadPoolExecutor(4) as pool:
            # More versions than one claim deletes.
            list(pool.map(self.put, ["busy"] * 300 + [f"photos/{it}" for it in range(100)]))
        [restored], [draft] = self.add("restored", b"wanted"), self.add("revised", b"draft")
        began = time.time()
        [final] = self.add("revised", b"final")
        marker = self.delete("restored")["VersionId"]
        self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": it} for it in self.keys() if it != "revised"]})
        self.delete("restored", VersionId=marker)
        self.wait_for("the first to expire", lambda: draft not in self.ids("revised") or len(self.ids("photos/")) < 200)
        self.assertGreaterEqual(time.time() - began, 30 * DAY_S)
        self.wait_for("the bin to be empty", lambda: self.ids() == [restored, final])
        self.assertEqual([self.read(it) for it in self.keys()], [b"wanted", b"final"])

    def test_the_newest_noncurrent_objects_are_kept_and_markers_do_not_count(self):
        ids = self.add("old", b"1", b"2", b"3")
        markers = [self.delete("old")["VersionId"] for _ in range(3)]
        self.set_rules(rule("few", NoncurrentVersionExpiration={"NoncurrentDays": 1, "NewerNoncurrentVersions": 2}))
        self.wait_for("the oldest to expire", lambda: len(self.ids()) <= 5)
        time.sleep(3 * DAY_S)
        self.assertEqual(self.ids()[::-1], ids[1:] + markers)

    def test_a_current_version_expires_by_a_marker_and_can_be_brought_back(self):
        self.set_rules(after(1))
        self.wait_for("the object to expire", lambda: self.keys() == [])
        time.sleep(3 * DAY_S)
        self.s3.delete_bucket_lifecycle(Bucket=self.bucket)
        [marker, _] = self.ids()
        self.delete("old", VersionId=marker)
        time.sleep(3 * DAY_S)
        self.assert_holds("old", b"from before")
