"""The real `aws` command, with its default settings."""

import json
import os
import subprocess
import tempfile
import unittest
import uuid
from pathlib import Path

from support import CLUSTER, ENDPOINTS, MIB, etag
from wire import Request


def aws(*arguments, endpoint=ENDPOINTS[0], stdin=b"", fails_with=None):
    identity = {
        "AWS_ACCESS_KEY_ID": CLUSTER["access_key"],
        "AWS_SECRET_ACCESS_KEY": CLUSTER["secret_key"],
        "AWS_DEFAULT_REGION": CLUSTER["region"],
    }
    command = [os.environ["CAIRN_AWS_CLI"], "--endpoint-url", endpoint, *map(str, arguments)]
    done = subprocess.run(command, env=os.environ | identity, input=stdin, capture_output=True)
    went_as_expected = (
        f"({fails_with})".encode() in done.stderr if fails_with else done.returncode == 0
    )
    assert went_as_expected, f"{command} ended with {done.returncode}: {done.stderr.decode()}"
    return done.stdout


class AwsCli(unittest.TestCase):
    def setUp(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder, self.bucket = Path(folder.name), f"cli-{uuid.uuid4()}"
        self.url = f"s3://{self.bucket}"
        aws("s3", "mb", self.url)

    def api(self, operation, *arguments, **options):
        return json.loads(
            aws("s3api", operation, "--bucket", self.bucket, *arguments, **options) or "{}"
        )

    def file(self, name, body):
        path = self.folder / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(body)
        return path

    def test_a_folder_is_synced_up_and_down_and_removed(self):
        files = {"empty": b"", "a b/ü+&.jpg": os.urandom(5000), "a b/c/large": os.urandom(20 * MIB)}
        for name, body in files.items():
            self.file(f"up/{name}", body)
        stale = self.file("up/stale", b"stale")
        aws("s3", "sync", self.folder / "up", self.url)
        stale.unlink()
        self.assertIn(b"delete:", aws("s3", "sync", "--delete", self.folder / "up", self.url))

        down = self.folder / "down"
        aws("s3", "sync", self.url, down, endpoint=ENDPOINTS[1])
        self.assertTrue(
            {str(p.relative_to(down)): p.read_bytes() for p in down.rglob("*") if p.is_file()}
            == files
        )
        self.assertIn(b"PRE a b/", aws("s3", "ls", self.url))
        self.assertIn(self.bucket.encode(), aws("s3", "ls"))
        aws("s3", "rb", self.url, fails_with="BucketNotEmpty")
        aws("s3", "rb", "--force", self.url)
        self.api("head-bucket", fails_with="404")

    def test_a_stream_is_uploaded_moved_and_fetched_by_a_presigned_url(self):
        body = os.urandom(17 * MIB)
        aws("s3", "cp", "-", f"{self.url}/first", stdin=body)
        aws("s3", "mv", f"{self.url}/first", f"{self.url}/second")
        self.assertEqual(self.api("list-objects", "--query", "Contents[].Key"), ["second"])
        self.assertTrue(aws("s3", "cp", f"{self.url}/second", "-") == body)
        url = aws("s3", "presign", f"{self.url}/second").decode().strip()
        self.assertTrue(Request("GET", url).send().body == body)

    def test_single_operations_on_objects(self):
        self.assertEqual(self.api("get-bucket-location"), {"LocationConstraint": CLUSTER["region"]})
        put = ["put-object", "--key", "a/1", "--body", self.file("in", b"0123456789")]
        tag = self.api(*put, "--content-type", "a/b", "--metadata", "by=cli")["ETag"]
        self.assertEqual(tag, etag(b"0123456789"))
        self.api(*put, "--if-none-match", "*", fails_with="PreconditionFailed")
        self.api("copy-object", "--key", "b", "--copy-source", f"{self.bucket}/a/1")
        head = self.api("head-object", "--key", "b")
        self.assertEqual((head["ContentType"], head["Metadata"]), ("a/b", {"by": "cli"}))

        get = ["get-object", "--key", "b", self.folder / "out"]
        self.api(*get, "--range", "bytes=2-4", "--if-match", tag)
        self.assertEqual((self.folder / "out").read_bytes(), b"234")
        self.api(*get, "--if-none-match", tag, fails_with="304")

        listing = self.api("list-objects-v2", "--delimiter", "/", "--page-size", 1)
        self.assertEqual(
            (listing["CommonPrefixes"], len(listing["Contents"])), ([{"Prefix": "a/"}], 1)
        )
        self.api("delete-objects", "--delete", "Objects=[{Key=a/1},{Key=b}]")
        self.api(*get, fails_with="NoSuchKey")

    def test_an_upload_is_listed_and_aborted(self):
        upload_id = self.api("create-multipart-upload", "--key", "key")["UploadId"]
        upload = ["--key", "key", "--upload-id", upload_id]
        self.api("upload-part", *upload, "--part-number", 4, "--body", self.file("part", b"part"))
        self.assertEqual(
            self.api("list-parts", *upload, "--query", "Parts[].[PartNumber,Size]"), [[4, 4]]
        )
        self.assertEqual(
            self.api("list-multipart-uploads", "--query", "Uploads[].UploadId"), [upload_id]
        )
        self.api("abort-multipart-upload", *upload)
        self.api("list-parts", *upload, fails_with="NoSuchUpload")
