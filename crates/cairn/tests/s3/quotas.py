"""What counts towards a bucket's usage, and what its quota refuses."""

import json

from intruders import ask_admin, command
from support import BucketTest
from wire import Form


class Quotas(BucketTest):
    def wait_for_usage(self, objects, size, reached=False):
        def is_so():
            report = json.loads(ask_admin("GET", "/v1/usage").body)
            (ours,) = (it for it in report["buckets"] if it["name"] == self.bucket)
            return (ours["objects"], ours["bytes"], ours["quota_reached"]) == (objects, size, reached)

        self.wait_for(f"{objects} objects of {size} bytes", is_so)

    def keep_versions(self):
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})

    def test_versions_parts_and_copies_count_and_markers_and_tags_do_not(self):
        self.put("key", bytes(500))
        self.put("key", bytes(100))
        self.s3.put_object_tagging(**self.at("key"), Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
        self.s3.copy_object(**self.at("copy"), CopySource=self.at("key"))
        self.put("empty", b"", IfNoneMatch="*")
        self.wait_for_usage(3, 200)
        completed, parts = self.upload_one_part("completed", bytes(1000))
        aborted, _ = self.upload_one_part("aborted", bytes(3000))
        self.wait_for_usage(3, 4200)
        self.s3.complete_multipart_upload(**completed, **parts)
        self.s3.abort_multipart_upload(**aborted)
        self.wait_for_usage(4, 1200)
        self.keep_versions()
        self.s3.delete_object(**self.at("key"))
        version = self.put("key", bytes(7))["VersionId"]
        self.wait_for_usage(5, 1207)
        self.s3.delete_object(**self.at("key"), VersionId=version)
        self.wait_for_usage(4, 1200)

    def test_only_new_data_is_refused(self):
        self.keep_versions()
        self.put("key", bytes(1000))
        upload, parts = self.upload_one_part("parts", bytes(1000))
        command("set-quota", bucket=self.bucket, size="1500B")
        self.wait_for_usage(1, 2000, reached=True)

        source = {"CopySource": self.at("key")}
        answer = self.assert_fails("QuotaExceeded", self.put, "new")
        self.assertEqual(answer["ResponseMetadata"]["HTTPStatusCode"], 403)
        self.assert_fails("QuotaExceeded", self.put, "large", bytes(20 << 20))
        self.assert_fails("QuotaExceeded", self.s3.copy_object, **self.at("new"), **source)
        self.assert_fails("QuotaExceeded", self.s3.create_multipart_upload, **self.at("new"))
        self.assert_fails("QuotaExceeded", self.s3.upload_part, **upload, PartNumber=2, Body=b"x")
        self.assert_fails("QuotaExceeded", self.s3.upload_part_copy, **upload, PartNumber=2, **source)
        form = Form(self.s3.generate_presigned_post(self.bucket, "new"))
        self.assertEqual(form.send().outcome, (403, "QuotaExceeded"))
        self.assertEqual(ask_admin("PUT", f"/v1/object?bucket={self.bucket}&key=new", body="x").status, 403)

        self.assert_holds("key", bytes(1000))
        self.s3.complete_multipart_upload(**upload, **parts)
        self.assertTrue(self.s3.delete_object(**self.at("key"))["DeleteMarker"])
        command("set-quota", bucket=self.bucket, size="1600B")
        self.assert_fails("QuotaExceeded", self.put, "new")
        command("set-quota", bucket=self.bucket, size="none")
        self.third.put_object(**self.at("new"), Body=b"x")

    def test_expiry_goes_on_and_lifts_the_quota(self):
        self.keep_versions()
        self.put("old/key", bytes(1000))
        command("set-quota", bucket=self.bucket, size="1000B")
        self.wait_for_usage(1, 1000, reached=True)
        rule = {"Status": "Enabled", "Filter": {"Prefix": "old/"}, "Expiration": {"Days": 1}}
        rule["NoncurrentVersionExpiration"] = {"NoncurrentDays": 1}
        self.s3.put_bucket_lifecycle_configuration(Bucket=self.bucket, LifecycleConfiguration={"Rules": [rule]})
        self.wait_for_usage(0, 0)
        self.put("new")
