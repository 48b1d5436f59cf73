"""A document under compliance retention, and an owner who tries everything to be rid of it."""

from functools import partial

from locks import BYPASS, COMPLIANCE, DENIED, EARLY, GOVERNANCE, LATE, LATER, LIFT, configuration, hold, lock_in, retained, retention
from support import client
from versioning import VersionedTest, tags
from wire import Signed


class After(VersionedTest):
    def setUp(self):
        self.bucket = "deeds"

    def test_it_outlives_every_request(self):
        # The oldest is the null version, which any write would replace if versioning were suspended.
        *_, first, null = self.ids()
        for version in null, first:
            at = self.at("deed") | {"VersionId": version}
            self.try_what_is_allowed(at)
            self.try_what_is_refused(at)
            answer = self.second.get_object(**at)
            self.assertEqual((answer["Body"].read(), lock_in(answer)), (b"signed", retained(COMPLIANCE, LATE) | {"ObjectLockLegalHoldStatus": "OFF"}))
        self.assertEqual(self.ids(), [first, "null"])

    def try_what_is_allowed(self, at):
        self.s3.put_object_lock_configuration(Bucket=self.bucket, **configuration())
        client(region_name="us-east-1").create_bucket(Bucket=self.bucket)
        self.s3.put_object_legal_hold(**at, **hold("OFF"))
        self.s3.put_object_tagging(**at, **tags("unwanted"))
        self.s3.delete_object_tagging(**at)
        self.copy("deed", "deed", MetadataDirective="REPLACE")
        self.copy("deed", "deed", at["VersionId"], MetadataDirective="REPLACE")
        self.put("deed", b"forged", IfMatch="*")
        self.delete("deed", IfMatch="*")
        self.assertEqual(Signed("PUT", "/deeds/deed?versionId=null", b"forged").send().status, 200)
        upload, parts = self.upload_one_part("deed", b"forged")
        self.s3.complete_multipart_upload(**upload, **parts)
        self.delete("deed", **BYPASS)

    def try_what_is_refused(self, at):
        self.assert_fails("InvalidBucketState", self.set_status, "Suspended")
        unlock = partial(self.s3.put_object_lock_configuration, Bucket=self.bucket)
        self.assert_fails("MalformedXML", unlock, ObjectLockConfiguration={})
        for s3 in self.s3, self.second, self.third:
            for condition in {}, {"IfMatch": "*"}:
                self.assert_fails("AccessDenied", s3.delete_object, **at, **condition, **BYPASS)
            for change in retention(COMPLIANCE, EARLY), retention(GOVERNANCE, LATER), {"Retention": {}}:
                self.assert_fails("AccessDenied", s3.put_object_retention, **at, **change, **BYPASS)
        self.assertEqual(Signed("DELETE", f"/deeds/deed?versionId={at['VersionId']}", headers=LIFT).send().outcome, DENIED)
        everything = {"Objects": [{"Key": "deed", "VersionId": it} for it in self.ids()]}
        self.assertEqual(len(self.s3.delete_objects(Bucket=self.bucket, Delete=everything, **BYPASS)["Errors"]), 2)
        self.assert_fails("BucketNotEmpty", self.s3.delete_bucket, Bucket=self.bucket)


class Before(After):
    def setUp(self):
        super().setUp()
        self.s3.create_bucket(Bucket=self.bucket)
        self.put("deed", b"signed")
        self.set_status("Enabled")
        self.s3.put_object_lock_configuration(Bucket=self.bucket, **configuration(Mode=COMPLIANCE, Days=1))
        self.second.put_object_retention(**self.at("deed"), **retention(COMPLIANCE, LATE))
        self.put("deed", b"signed", **retained(COMPLIANCE, LATE))
