"""Plain requests that meet a known issue. Each test asserts the right behaviour, and so fails."""

from botocore.exceptions import ClientError
from intruders import command
from support import BucketTest
from wire import Request, Signed


class OpenBugs(BucketTest):
    def test_dropped_condition(self):
        self.put("key", b"old")
        url = self.s3.generate_presigned_url("put_object", self.at("key") | {"IfNoneMatch": "*"})
        Request("PUT", url, b"new").send()
        self.assertEqual(self.read("key"), b"old", "the holder dropped the condition")

    def test_upload_at_the_quota(self):
        self.put("key", bytes(2000))
        command("set-quota", bucket=self.bucket, size="1500B")
        # Its condition keeps this put from changing what is counted.
        put = Signed("PUT", f"/{self.bucket}/key", bytes(2000), headers={"If-None-Match": "*"})
        self.wait_for("the quota to act", lambda: put.send().outcome[1] == "QuotaExceeded")
        try:
            answer = self.s3.create_multipart_upload(**self.at("new"), Metadata={"a": "m" * 2000})
        except ClientError as error:
            answer = error.response
        status = answer["ResponseMetadata"]["HTTPStatusCode"]
        self.assertEqual(status, 403, "a bucket at its quota takes a new upload")

    def test_dropped_attributes(self):
        self.put("key", b"secret")
        url = self.s3.generate_presigned_url("get_object_attributes", self.at("key") | {"ObjectAttributes": ["ObjectSize"]})
        self.assertIn("?attributes&", url)
        answer = Request("GET", url.replace("?attributes&", "?")).send()
        self.assertNotEqual(answer.body, b"secret", "the holder read the object")

    def test_unsigned_length(self):
        url = self.s3.generate_presigned_url("put_object", self.at("key") | {"ContentLength": 10})
        self.assertEqual(Request("PUT", url, bytes(1000)).send().status, 403, "the holder chose the length")
