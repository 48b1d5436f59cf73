"""Plain requests that meet a known issue. Each test asserts the right behaviour, and so fails."""

import contextlib

from botocore.config import Config
from botocore.exceptions import ClientError
from support import BucketTest, client, client_without_retries
from wire import Request, Signed


def status_of(call, **arguments):
    try:
        answer = call(**arguments)
    except ClientError as error:
        answer = error.response
    return answer["ResponseMetadata"]["HTTPStatusCode"]


class OpenBugs(BucketTest):
    def test_empty_key(self):
        versioning = {"Status": "Enabled"}
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration=versioning)
        self.put("key")
        lax = client(config=Config(parameter_validation=False))
        with contextlib.suppress(ClientError):
            lax.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": ""}]})
        markers = self.s3.list_object_versions(Bucket=self.bucket).get("DeleteMarkers")
        self.assertFalse(markers, "a marker has no name")

    def test_zero_byte(self):
        self.assertEqual(Signed("POST", f"/{self.bucket}/a%00b?uploads").send().status, 200)
        page = self.s3.list_multipart_uploads(Bucket=self.bucket, KeyMarker="a", EncodingType="url")
        self.assertEqual(len(page.get("Uploads", [])), 1, "the upload was skipped")

    def test_dropped_condition(self):
        self.put("key", b"old")
        url = self.s3.generate_presigned_url("put_object", self.at("key") | {"IfNoneMatch": "*"})
        Request("PUT", url, b"new").send()
        self.assertEqual(self.read("key"), b"old", "the holder dropped the condition")

    def test_rule_from_terraform(self):
        rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 30}}
        status = status_of(
            self.s3.put_bucket_lifecycle_configuration,
            Bucket=self.bucket,
            LifecycleConfiguration={"Rules": [rule]},
            TransitionDefaultMinimumObjectSize="all_storage_classes_128K",
        )
        self.assertEqual(status, 200, "the rule was refused")

    def test_many_metadata_entries(self):
        metadata = {f"k{n}": "v" for n in range(100)}
        status = status_of(self.s3.create_multipart_upload, **self.at("key"), Metadata=metadata)
        self.assertEqual(status, 200, "small metadata was refused")

    def test_metadata_put_back(self):
        put = Signed("PUT", f"/{self.bucket}/key", headers={"x-amz-meta-name": "é" * 950})
        self.assertEqual(put.send().status, 200)
        metadata = self.s3.head_object(**self.at("key"))["Metadata"]
        status = status_of(self.put, key="copy", body=b"", Metadata=metadata)
        self.assertEqual(status, 200, "what was read cannot be put")

    def test_control_character(self):
        self.put("a\1b")
        batch = {"Objects": [{"Key": "a\1b"}]}
        delete = client_without_retries().delete_objects
        status = status_of(delete, Bucket=self.bucket, Delete=batch)
        self.assertEqual(status, 200, "boto3 cannot read the answer")
