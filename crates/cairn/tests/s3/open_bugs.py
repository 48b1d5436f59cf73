"""Plain requests that meet a known issue. Each test asserts the right behaviour, and so fails."""

from support import BucketTest
from wire import Request, Signed


class OpenBugs(BucketTest):
    def test_zero_byte(self):
        self.put("a\0b")
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})
        self.assertEqual(Signed("DELETE", f"/{self.bucket}/a%00b").send().status, 204, "the key can get no marker")

    def test_dropped_condition(self):
        self.put("key", b"old")
        url = self.s3.generate_presigned_url("put_object", self.at("key") | {"IfNoneMatch": "*"})
        Request("PUT", url, b"new").send()
        self.assertEqual(self.read("key"), b"old", "the holder dropped the condition")
