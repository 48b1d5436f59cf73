"""What the tests share: the cluster that main.rs started, and a bucket for each test."""

import base64
import contextlib
import hashlib
import json
import os
import re
import threading
import time
import tomllib
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

KIB = 1 << 10
MIB = 1 << 20

with open(os.environ["CAIRN_CLUSTER"]) as manifest:
    CLUSTER = json.load(manifest)
ENDPOINTS = [node["s3"] for node in CLUSTER["nodes"]]
with open(CLUSTER["nodes"][0]["command"][-1], "rb") as configuration:
    # There boto3 presigns with Version 2, so that its tests need no other client.
    if tomllib.load(configuration).get("s3", {}).get("presigned_v2"):
        CLUSTER["region"] = "us-east-1"


def client(endpoint=ENDPOINTS[0], **settings):
    """boto3, told nothing but where the cluster is and who we are."""
    identity = {
        "aws_access_key_id": CLUSTER["access_key"],
        "aws_secret_access_key": CLUSTER["secret_key"],
        "region_name": CLUSTER["region"],
        "verify": CLUSTER.get("authority_file"),
    }
    return boto3.client("s3", endpoint_url=endpoint, **identity | settings)


def client_without_retries(endpoint=ENDPOINTS[0]):
    return client(endpoint, config=Config(retries={"total_max_attempts": 1}))


def at_once(calls):
    """Starts them together, and gives the code of each one's error, or None."""
    calls = list(calls)
    start = threading.Barrier(len(calls))

    def code_of(call):
        start.wait()
        try:
            call()
        except ClientError as error:
            return error.response["Error"]["Code"]
        return None

    with ThreadPoolExecutor(len(calls)) as pool:
        return list(pool.map(code_of, calls))


def b64(digest):
    return base64.b64encode(digest).decode()


def etag(body):
    return f'"{hashlib.md5(body).hexdigest()}"'


def memory_bytes(node, field):
    """VmRSS is what a node's process holds now, and VmHWM the most that it ever did."""
    with open(node["pid_file"]) as pid, open(f"/proc/{pid.read().strip()}/status") as status:
        return next(int(line.split()[1]) * KIB for line in status if line.startswith(field))


@contextlib.contextmanager
def memory_growth():
    """Gives a list, which afterwards holds how far each node's peak rose above its start."""
    before, growth = [memory_bytes(node, "VmRSS") for node in CLUSTER["nodes"]], []
    yield growth
    growth += [memory_bytes(node, "VmHWM") - start for node, start in zip(CLUSTER["nodes"], before)]


def damage(path, mark):
    """Changes every `mark` in a sparse file."""
    with open(path, "r+b", buffering=0) as disk:
        end = 0
        # Seeking fails after the last data.
        with contextlib.suppress(OSError):
            while True:
                start = disk.seek(end, os.SEEK_DATA)
                end = disk.seek(start, os.SEEK_HOLE)
                data = os.pread(disk.fileno(), end - start, start)
                for run in re.finditer(b"(?:%s)+" % re.escape(mark), data):
                    os.pwrite(disk.fileno(), bytes(len(run[0])), start + run.start())


class BucketTest(unittest.TestCase):
    """Writes go through the first node, and `read` and `keys` through the others."""

    s3, second, third = (client(endpoint) for endpoint in ENDPOINTS[:3])

    def setUp(self):
        self.bucket = f"test-{uuid.uuid4()}"
        self.s3.create_bucket(Bucket=self.bucket)

    def at(self, key):
        return {"Bucket": self.bucket, "Key": key}

    def put(self, key, body=b"value", **options):
        return self.s3.put_object(**self.at(key), Body=body, **options)

    def upload_one_part(self, key, body):
        """The arguments that name the upload, and those that list its part."""
        upload = self.at(key)
        upload["UploadId"] = self.s3.create_multipart_upload(**upload)["UploadId"]
        tag = self.s3.upload_part(**upload, PartNumber=1, Body=body)["ETag"]
        return upload, {"MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": tag}]}}

    def read(self, key, **options):
        return self.second.get_object(**self.at(key), **options)["Body"].read()

    def keys(self):
        pages = self.third.get_paginator("list_objects_v2").paginate(Bucket=self.bucket)
        return [entry["Key"] for page in pages for entry in page.get("Contents", [])]

    def wait_for(self, what, condition):
        deadline = time.monotonic() + 120
        while not condition():
            self.assertLess(time.monotonic(), deadline, f"gave up waiting for {what}")
            time.sleep(0.05)

    def assert_holds(self, key, body):
        self.assertTrue(self.read(key) == body, f"{key!r} has other bytes")

    def assert_has(self, answer, expected):
        self.assertEqual({name: answer.get(name) for name in expected}, expected)

    def assert_fails(self, code, call, *arguments, **options):
        with self.assertRaises(ClientError) as caught:
            call(*arguments, **options)
        self.assertEqual(caught.exception.response["Error"]["Code"], code, caught.exception)
        return caught.exception.response
