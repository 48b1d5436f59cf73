"""One request that works for every S3 operation, and the least that its sender needs.

`intruders` and `fuzz` go through these, and fail if the node has an operation that is not here.
"""

import functools
import json
import re
import uuid

from botocore.exceptions import ClientError
from support import CLUSTER, ENDPOINTS, BucketTest
from wire import Answer, Form, Request

RIGHTS = READ, WRITE, OWNER = "read", "write", "owner"
ANY_KEY, CREATION = "any key", "creation"
# These stand for all of S3's operations on the settings that Cairn lacks.
SETTINGS = {
    "GetBucketSetting": "GetBucketLogging",
    "PutBucketSetting": "PutBucketLogging",
    "DeleteBucketSetting": "DeleteBucketWebsite",
}


TAGS = {"Tagging": {"TagSet": [{"Key": "a", "Value": "b"}]}}
DEFAULT_RETENTION = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}}
ENCRYPTION = {"ServerSideEncryptionConfiguration": {"Rules": [{"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "AES256"}}]}}
ATTRIBUTES = {"ObjectAttributes": ["ETag", "ObjectParts"], "MaxParts": 5}


def cors(origin):
    rule = {"AllowedOrigins": [origin], "AllowedMethods": ["GET"], "AllowedHeaders": ["*"]}
    return {"CORSConfiguration": {"CORSRules": [rule]}}


def lifecycle(days):
    rule = {"ID": "old", "Status": "Enabled", "Filter": {"Prefix": "old/"}, "Expiration": {"Days": days}}
    return {"LifecycleConfiguration": {"Rules": [rule]}}


def policy(bucket, name):
    statement = {"Effect": "Deny", "Principal": "*", "Action": "s3:PutObject", "Resource": f"arn:aws:s3:::{bucket}/{name}"}
    return {"Bucket": bucket, "Policy": json.dumps({"Statement": statement})}


def ownership(name):
    return {"OwnershipControls": {"Rules": [{"ObjectOwnership": name}]}}


def block(is_on):
    return {"PublicAccessBlockConfiguration": {"BlockPublicPolicy": is_on}}


def replication(bucket, prefix):
    """It is disabled, so nothing is sent."""
    rule = {"Status": "Disabled", "Prefix": prefix, "Destination": {"Bucket": f"arn:aws:s3:::{bucket}"}}
    return {"Bucket": bucket, "ReplicationConfiguration": {"Role": "", "Rules": [rule]}}


def add_second_site(bucket):
    """It has the bucket's name."""
    site = {"endpoints": [ENDPOINTS[0]], "access_key": "none", "secret_key": "none", "region": "none", "buckets": {bucket: "none"}}
    step = {"step": "add", "name": bucket, "address": {"s3": site}}
    headers = {"Authorization": f"Bearer {CLUSTER['admin_token']}", "Content-Type": "application/json"}
    answer = Request("PUT", CLUSTER["nodes"][0]["admin"] + "/v1/targets", json.dumps(step).encode(), headers).send()
    assert answer.status == 200, answer.body


class Scene:
    """A bucket with an object and an open upload, an empty bucket, one with a lock, and a name that is free."""

    def __init__(self, acl="private"):
        s3, self.acl = BucketTest.s3, acl
        self.names = full, empty, locked, free = [f"test-{uuid.uuid4()}" for _ in range(4)]
        self.bucket, self.empty, self.locked, self.free = ({"Bucket": name} for name in self.names)
        self.object = self.bucket | {"Key": "key"}
        self.source = {"CopySource": f"{full}/key"}
        for name in full, empty:
            s3.create_bucket(Bucket=name, ACL=acl)
        s3.create_bucket(**self.locked, ACL=acl, ObjectLockEnabledForBucket=True)
        self.retained = self.locked | {"Key": "key"}
        s3.put_object(**self.retained, ObjectLockMode="GOVERNANCE", ObjectLockRetainUntilDate="2200-01-01", ObjectLockLegalHoldStatus="OFF")
        s3.put_object(**self.object, Body=b"confidential", Tagging="from=put")
        s3.put_bucket_cors(**self.bucket, **cors("https://*.example"))
        s3.put_bucket_tagging(**self.bucket, Tagging={"TagSet": [{"Key": "of", "Value": "bucket"}]})
        s3.put_bucket_lifecycle_configuration(**self.bucket, **lifecycle(30))
        s3.put_bucket_encryption(**self.locked, **ENCRYPTION)
        s3.put_bucket_policy(**policy(full, "forbidden"))
        s3.put_public_access_block(**self.bucket, **block(True))
        s3.put_bucket_ownership_controls(**self.bucket, **ownership("ObjectWriter"))
        upload_id = s3.create_multipart_upload(**self.object)["UploadId"]
        self.upload = self.object | {"UploadId": upload_id}
        self.part = self.upload | {"PartNumber": 1}
        etag = s3.upload_part(**self.part, Body=b"part")["ETag"]
        self.parts = {"MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": etag}]}}

    @functools.cached_property
    def replicated(self):
        """The bucket with a lock, once it has a rule. That takes long, so few scenes get one."""
        add_second_site(self.names[2])
        BucketTest.s3.put_bucket_replication(**replication(self.names[2], "a"))
        return self.locked

    def state(self):
        """All that an operation could change."""
        s3 = BucketTest.s3
        answers = [
            s3.list_buckets(),
            s3.get_bucket_acl(**self.bucket),
            s3.get_bucket_cors(**self.bucket),
            s3.get_bucket_tagging(**self.bucket),
            s3.get_bucket_lifecycle_configuration(**self.bucket),
            s3.get_bucket_encryption(**self.locked),
            s3.get_bucket_policy(**self.bucket),
            s3.get_public_access_block(**self.bucket),
            s3.get_bucket_ownership_controls(**self.bucket),
            s3.get_bucket_versioning(**self.bucket),
            s3.get_object_lock_configuration(**self.locked),
            s3.head_object(**self.retained),
            s3.list_objects_v2(**self.bucket),
            s3.get_object_tagging(**self.object),
            s3.list_multipart_uploads(**self.bucket),
            s3.list_parts(**self.upload),
        ]
        return [answer | {"ResponseMetadata": None} for answer in answers]


# What each needs, and its arguments in a scene.
OPERATIONS = {
    "ListBuckets": (ANY_KEY, lambda it: {}),
    "CreateBucket": (CREATION, lambda it: it.free),
    "DeleteBucket": (OWNER, lambda it: it.empty),
    "GetBucketAcl": (OWNER, lambda it: it.bucket),
    "PutBucketAcl": (OWNER, lambda it: it.bucket | {"ACL": "public-read"}),
    "GetBucketCors": (OWNER, lambda it: it.bucket),
    "PutBucketCors": (OWNER, lambda it: it.bucket | cors("*")),
    "DeleteBucketCors": (OWNER, lambda it: it.bucket),
    "GetBucketTagging": (OWNER, lambda it: it.bucket),
    "PutBucketTagging": (OWNER, lambda it: it.bucket | TAGS),
    "DeleteBucketTagging": (OWNER, lambda it: it.bucket),
    "GetBucketLifecycleConfiguration": (OWNER, lambda it: it.bucket),
    "PutBucketLifecycleConfiguration": (OWNER, lambda it: it.bucket | lifecycle(7)),
    "DeleteBucketLifecycle": (OWNER, lambda it: it.bucket),
    "GetBucketPolicy": (OWNER, lambda it: it.bucket),
    "GetBucketPolicyStatus": (OWNER, lambda it: it.bucket),
    "PutBucketPolicy": (OWNER, lambda it: policy(it.names[0], "other")),
    "DeleteBucketPolicy": (OWNER, lambda it: it.bucket),
    "GetPublicAccessBlock": (OWNER, lambda it: it.bucket),
    "PutPublicAccessBlock": (OWNER, lambda it: it.bucket | block(False)),
    "DeletePublicAccessBlock": (OWNER, lambda it: it.bucket),
    "GetBucketOwnershipControls": (OWNER, lambda it: it.bucket),
    "PutBucketOwnershipControls": (OWNER, lambda it: it.bucket | ownership("BucketOwnerPreferred")),
    "DeleteBucketOwnershipControls": (OWNER, lambda it: it.bucket),
    "GetBucketEncryption": (OWNER, lambda it: it.locked),
    "PutBucketEncryption": (OWNER, lambda it: it.locked | ENCRYPTION),
    "DeleteBucketEncryption": (OWNER, lambda it: it.locked),
    "GetBucketNotificationConfiguration": (OWNER, lambda it: it.bucket),
    "PutBucketNotificationConfiguration": (OWNER, lambda it: it.bucket | {"NotificationConfiguration": {}}),
    "GetBucketReplication": (OWNER, lambda it: it.replicated),
    "PutBucketReplication": (OWNER, lambda it: replication(it.replicated["Bucket"], "b")),
    "DeleteBucketReplication": (OWNER, lambda it: it.replicated),
    "GetBucketSetting": (OWNER, lambda it: it.bucket),
    "PutBucketSetting": (OWNER, lambda it: it.bucket | {"BucketLoggingStatus": {}}),
    "DeleteBucketSetting": (OWNER, lambda it: it.bucket),
    "GetBucketVersioning": (READ, lambda it: it.bucket),
    "PutBucketVersioning": (OWNER, lambda it: it.bucket | {"VersioningConfiguration": {"Status": "Enabled"}}),
    "GetObjectLockConfiguration": (READ, lambda it: it.locked),
    "PutObjectLockConfiguration": (OWNER, lambda it: it.locked | {"ObjectLockConfiguration": DEFAULT_RETENTION}),
    "GetObjectRetention": (READ, lambda it: it.retained),
    "PutObjectRetention": (WRITE, lambda it: it.retained | {"Retention": {"Mode": "GOVERNANCE", "RetainUntilDate": "2300-01-01"}}),
    "GetObjectLegalHold": (READ, lambda it: it.retained),
    "PutObjectLegalHold": (WRITE, lambda it: it.retained | {"LegalHold": {"Status": "ON"}}),
    "HeadBucket": (READ, lambda it: it.bucket),
    "GetBucketLocation": (READ, lambda it: it.bucket),
    "ListObjects": (READ, lambda it: it.bucket | {"Delimiter": "/", "Marker": "a"}),
    "ListObjectsV2": (READ, lambda it: it.bucket | {"Prefix": "k", "MaxKeys": 5}),
    "ListObjectVersions": (READ, lambda it: it.bucket | {"KeyMarker": "a"}),
    "GetObject": (READ, lambda it: it.object | {"Range": "bytes=1-5"}),
    "HeadObject": (READ, lambda it: it.object | {"PartNumber": 1}),
    "GetObjectTagging": (READ, lambda it: it.object),
    "GetObjectAttributes": (READ, lambda it: it.object | ATTRIBUTES),
    "GetObjectAcl": (READ, lambda it: it.object),
    "PutObjectAcl": (WRITE, lambda it: it.object | {"ACL": it.acl}),
    "PutObjectTagging": (WRITE, lambda it: it.object | TAGS),
    "DeleteObjectTagging": (WRITE, lambda it: it.object),
    "PutObject": (WRITE, lambda it: it.object | {"Body": b"new", "Metadata": {"a": "b"}}),
    "PostObject": (WRITE, lambda it: it.object | {"Conditions": [["content-length-range", 1, 9]]}),
    "CopyObject": (WRITE, lambda it: it.bucket | it.source | {"Key": "copy"}),
    "DeleteObject": (WRITE, lambda it: it.object),
    "DeleteObjects": (WRITE, lambda it: it.bucket | {"Delete": {"Objects": [{"Key": "key"}]}}),
    "CreateMultipartUpload": (WRITE, lambda it: it.object | {"ChecksumAlgorithm": "CRC32"}),
    "UploadPart": (WRITE, lambda it: it.part | {"Body": b"other"}),
    "UploadPartCopy": (WRITE, lambda it: it.part | it.source | {"CopySourceRange": "bytes=0-5"}),
    "CompleteMultipartUpload": (WRITE, lambda it: it.upload | it.parts),
    "AbortMultipartUpload": (WRITE, lambda it: it.upload),
    "ListParts": (WRITE, lambda it: it.upload),
    "ListMultipartUploads": (WRITE, lambda it: it.bucket),
}


def form(s3, scene):
    return Form(s3.generate_presigned_post(**OPERATIONS["PostObject"][1](scene)))


def perform(name, s3, scene):
    if name == "PostObject":
        if (status := form(s3, scene).send().status) >= 400:
            raise ClientError({"ResponseMetadata": {"HTTPStatusCode": status}}, name)
        return None
    method = re.sub(r"(?<=.)(?=[A-Z])", "_", SETTINGS.get(name, name)).lower()
    return getattr(s3, method)(**OPERATIONS[name][1](scene))


def successes():
    """How many of each of its operations the first node has carried out."""
    with Request("GET", CLUSTER["nodes"][0]["admin"] + "/metrics").begin() as connection:
        text = Answer(connection, "GET").body.decode()
    series = re.findall(r'cairn_s3_requests_total{operation="(\w+)",status="2xx"} (\d+)', text)
    return {name: int(count) for name, count in series if name != "Unknown"}
