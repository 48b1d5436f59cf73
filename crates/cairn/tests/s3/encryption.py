"""Encrypted objects behave as others do, and their content is in none of the cluster's files."""

import base64
import contextlib
import hashlib
import json
import os
import subprocess
import tempfile
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from botocore.config import Config
from botocore.exceptions import ClientError
from support import CLUSTER, ENDPOINTS, MIB, BucketTest, b64, client, client_without_retries, etag
from wire import Form, Request, Signed, ask_admin
from with_aws_cli import aws

FRAME = 65508
MANAGED = {"ServerSideEncryption": "AES256"}
FOLDER = Path(os.environ["CAIRN_CLUSTER"]).parent
BY_DEFAULT = {"Rules": [{"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "AES256"}, "BucketKeyEnabled": False}]}


def customer(letter="k", of=""):
    """boto3 encodes the key for only some operations, unless it is given the MD5."""
    key = letter.encode() * 32
    fields = {"Algorithm": "AES256", "Key": b64(key), "KeyMD5": b64(hashlib.md5(key).digest())}
    return {f"{of}SSECustomer{name}": value for name, value in fields.items()}


def way_of(answer):
    """boto3 has no field for the customer's algorithm in the answer to a completion."""
    algorithm = answer["ResponseMetadata"]["HTTPHeaders"].get("x-amz-server-side-encryption-customer-algorithm")
    return "customer" if algorithm == "AES256" else answer.get("ServerSideEncryption")


def files_with(mark):
    """Of the cluster's folder, which has its disks, caches and logs."""
    found = set()
    for path in filter(Path.is_file, FOLDER.rglob("*")):
        # Seeking fails after the last data.
        with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
            end = 0
            while True:
                start = file.seek(end, os.SEEK_DATA)
                end = file.seek(start, os.SEEK_HOLE)
                if mark in os.pread(file.fileno(), end - start, start):
                    found.add(path.name)
    return found


def admin(*words):
    return subprocess.run([os.environ["CAIRN"], "admin", "--yes", *map(str, words)], capture_output=True, text=True, check=False)


class EncryptionTest(BucketTest):
    def by_default(self):
        self.s3.put_bucket_encryption(Bucket=self.bucket, ServerSideEncryptionConfiguration=BY_DEFAULT)

    def head(self, key, **options):
        return self.third.head_object(**self.at(key), **options)

    def in_parts(self, key, parts, begin=None, send=None):
        """Takes their bodies by number, and gives the arguments of the completion that it has made."""
        upload = self.at(key) | {"UploadId": self.s3.create_multipart_upload(**self.at(key), **begin or {})["UploadId"]}
        sent = {number: self.second.upload_part(**upload, PartNumber=number, Body=body, **send or {}) for number, body in parts.items()}
        listed = self.third.list_parts(**upload)["Parts"]
        self.assertEqual([it["Size"] for it in listed], [len(it) for it in parts.values()])
        completion = upload | {"MultipartUpload": {"Parts": [{"PartNumber": number, "ETag": it["ETag"]} for number, it in sent.items()]}}
        done = self.s3.complete_multipart_upload(**completion)
        self.assertEqual({way_of(it) for it in sent.values()}, {way_of(done)})
        return completion

    def assert_ranges(self, key, body, edges, **options):
        near = sorted({at for edge in [0, *edges, len(body)] for at in (edge - 1, edge) if 0 <= at < len(body)})
        ranges = [(f"{first}-{last}", body[first : last + 1]) for apart in (0, 1, 3) for first, last in zip(near, near[apart:])]
        ranges += [(f"{near[-3]}-", body[near[-3] :]), (f"{near[-3]}-{1 << 62}", body[near[-3] :])]
        ranges += [(f"-{count}", body[-count:]) for count in (1, FRAME, FRAME + 1, len(body) + 1)]
        for asked, expected in ranges:
            got = self.second.get_object(**self.at(key), Range=f"bytes={asked}", **options)
            self.assertTrue(got["Body"].read() == expected, asked)
            self.assertTrue(got["ContentRange"].endswith(f"/{len(body)}"))
        self.assert_fails("InvalidRange", self.read, key, Range=f"bytes={len(body)}-", **options)


class Objects(EncryptionTest):
    def test_every_size_comes_back_and_is_listed_as_it_was_put(self):
        sizes = [0, 1, FRAME - 1, FRAME, FRAME + 1, 16 * FRAME, MIB, 3 * MIB + 5]
        for size in sizes:
            key, body = f"{size:08}", os.urandom(size)
            self.assert_has(self.put(key, body, **MANAGED), MANAGED | {"ETag": etag(body)})
            self.assert_holds(key, body)
            crc = b64(zlib.crc32(body).to_bytes(4))
            self.assert_has(self.head(key, ChecksumMode="ENABLED"), MANAGED | {"ContentLength": size, "ChecksumCRC32": crc})
            self.assertEqual(self.s3.get_object_attributes(**self.at(key), ObjectAttributes=["ObjectSize"])["ObjectSize"], size)
        self.assertEqual([it["Size"] for it in self.s3.list_objects_v2(Bucket=self.bucket)["Contents"]], sizes)
        self.assertEqual([it["Size"] for it in self.s3.list_object_versions(Bucket=self.bucket)["Versions"]], sizes)

    def test_ranges_are_right_whether_or_not_the_bucket_leads_one_to_expect_encryption(self):
        body = os.urandom(2 * MIB + 7)
        self.put("plain", body)
        self.put("sealed", body, **MANAGED)
        self.assert_ranges("sealed", body, [FRAME, 16 * FRAME, MIB])
        self.by_default()
        for key in "plain", "sealed":
            self.assert_ranges(key, body, [FRAME, 16 * FRAME, MIB])

    def test_uneven_parts_with_gaps_make_an_object_whose_ranges_and_parts_are_right(self):
        parts = {2: os.urandom(5 * MIB), 3: os.urandom(81 * FRAME), 700: os.urandom(5 * MIB + 1), 10_000: b""}
        body, ends = b"".join(parts.values()), [5 * MIB, 5 * MIB + FRAME, 5 * MIB + 81 * FRAME]
        for way, begin, send in [("AES256", MANAGED, {}), ("customer", customer(), customer())]:
            completion = self.in_parts(way, parts, begin, send)
            self.assertEqual(way_of(self.third.complete_multipart_upload(**completion, MpuObjectSize=len(body))), way)
            self.assertTrue(self.read(way, **send) == body)
            self.assert_ranges(way, body, ends, **send)
            for number, part in enumerate(parts.values(), 1):
                self.assertTrue(self.read(way, PartNumber=number, **send) == part)
            found = self.s3.get_object_attributes(**self.at(way), ObjectAttributes=["ObjectParts"], **send)
            self.assertEqual([it["Size"] for it in found["ObjectParts"]["Parts"]], [len(it) for it in parts.values()])

    def test_sizes_in_limits_and_conditions_are_those_of_the_content(self):
        self.assert_fails("EntityTooSmall", self.in_parts, "key", {1: bytes(5 * MIB - 1), 2: b"x"}, MANAGED)
        rule = {"ID": "small", "Status": "Enabled", "Filter": {"ObjectSizeLessThan": 6}, "Expiration": {"Days": 9}}
        self.s3.put_bucket_lifecycle_configuration(Bucket=self.bucket, LifecycleConfiguration={"Rules": [rule]})
        self.assertIn("small", self.put("key", b"12345", **MANAGED)["Expiration"])
        self.assert_fails("PreconditionFailed", self.put, "key", IfNoneMatch="*", **MANAGED)
        self.put("key", b"54321", IfMatch=etag(b"12345"), **MANAGED)
        self.assert_fails("BadDigest", self.put, "key", ContentMD5=b64(bytes(16)), **MANAGED)
        self.assert_holds("key", b"54321")
        self.s3.delete_object(**self.at("key"), IfMatchSize=5)
        self.assertEqual(self.keys(), [])

    def test_a_copy_goes_from_any_way_to_any_other(self):
        body = os.urandom(MIB + 9)
        sources = {"plain": ({}, {}), "managed": (MANAGED, {}), "customer": (customer("s"), customer("s", "CopySource"))}
        for source, (put, opening) in sources.items():
            self.put(source, body, **put)
            for way, asked, reading in [(None, {}, {}), ("AES256", MANAGED, {}), ("customer", customer(), customer())]:
                copy = {"CopySource": self.at(source)} | opening
                done = self.s3.copy_object(**self.at("copy"), **copy, **asked)
                self.assertEqual({way_of(done), way_of(self.head("copy", **reading))}, {way or put.get("ServerSideEncryption")})
                self.assertTrue(self.read("copy", **reading) == body)

                upload = self.at("part") | {"UploadId": self.s3.create_multipart_upload(**self.at("part"), **asked)["UploadId"]}
                part = self.s3.upload_part_copy(**upload, PartNumber=1, CopySourceRange=f"bytes=70000-{MIB + 8}", **copy, **reading)
                listed = [{"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}]
                self.assertEqual(way_of(self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": listed})), way)
                self.assertTrue(self.read("part", **reading) == body[70000:])

    def test_a_copy_onto_itself_changes_the_encryption_and_keeps_the_rest(self):
        for body in b"short", os.urandom(2 * MIB):
            self.put("key", body, Metadata={"by": "ann"}, Tagging="a=b")
            for way, asked, reading in [
                ("AES256", MANAGED, {}),
                ("AES256", MANAGED, {}),
                ("customer", customer("a"), customer("a")),
                ("customer", customer("b") | customer("a", "CopySource"), customer("b")),
                (None, customer("b", "CopySource") | {"MetadataDirective": "REPLACE", "Metadata": {"by": "ann"}}, {}),
            ]:
                self.s3.copy_object(**self.at("key"), CopySource=self.at("key"), **asked)
                got = self.second.get_object(**self.at("key"), **reading)
                self.assertEqual((way_of(got), got["Metadata"], got["TagCount"]), (way, {"by": "ann"}, 1))
                self.assertTrue(got["Body"].read() == body)

    def test_versions_stay_readable_through_changes_of_tags_and_locks(self):
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})
        self.s3.put_object_lock_configuration(Bucket=self.bucket, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
        ways = [({}, {}), (MANAGED, {}), (customer(), customer())]
        bodies = [os.urandom(MIB + number) for number in range(3)]
        ids = [self.put("key", body, **way)["VersionId"] for body, (way, _) in zip(bodies, ways)]
        for version, body, (_, reading) in zip(ids, bodies, ways):
            at = self.at("key") | {"VersionId": version}
            self.s3.put_object_tagging(**at, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
            self.s3.put_object_legal_hold(**at, LegalHold={"Status": "ON"})
            self.assertEqual(len(self.third.get_object_tagging(**at)["TagSet"]), 1)
            self.assertTrue(self.read("key", VersionId=version, **reading) == body)

    def test_a_customers_object_shows_nothing_without_its_key(self):
        done = self.put("key", **customer())
        self.assertNotEqual(done["ETag"], etag(b"value"))
        self.assert_has(self.head("key", **customer()), {"ETag": done["ETag"], "SSECustomerKeyMD5": customer()["SSECustomerKeyMD5"]})
        upload = self.at("key") | {"UploadId": self.s3.create_multipart_upload(**self.at("key"), **customer())["UploadId"]}
        for code, wrong, of_source in [("InvalidRequest", {}, {}), ("InvalidArgument", customer("x"), customer("x", "CopySource"))]:
            self.assert_fails(code, self.read, "key", **wrong)
            self.assert_fails(code, self.read, "key", IfNoneMatch=done["ETag"], **wrong)
            self.assert_fails("400", self.head, "key", **wrong)
            self.assert_fails(code, self.s3.get_object_attributes, **self.at("key"), ObjectAttributes=["Checksum"], **wrong)
            self.assert_fails(code, self.s3.copy_object, **self.at("copy"), CopySource=self.at("key"), **of_source)
            self.assert_fails(code, self.s3.upload_part, **upload, PartNumber=1, Body=b"part", **wrong)
        self.put("plain")
        self.assert_fails("InvalidRequest", self.read, "plain", **customer())
        self.assert_fails("InvalidRequest", self.in_parts, "plain", {1: b"part"}, {}, customer())

    def test_what_cannot_be_honoured_is_refused_and_stores_nothing(self):
        for code, asked in [
            ("NotImplemented", {"ServerSideEncryption": "aws:kms"}),
            ("NotImplemented", {"ServerSideEncryption": "aws:kms:dsse", "SSEKMSKeyId": "7"}),
            ("NotImplemented", MANAGED | {"SSEKMSEncryptionContext": "e30="}),
            ("InvalidArgument", {"ServerSideEncryption": "aes256"}),
            ("InvalidArgument", MANAGED | {"SSEKMSKeyId": "7"}),
            ("InvalidArgument", {"SSEKMSKeyId": "7"}),
            ("InvalidArgument", MANAGED | customer()),
            ("InvalidArgument", {"SSECustomerAlgorithm": "AES256"}),
            ("InvalidArgument", customer() | {"SSECustomerKeyMD5": b64(bytes(16))}),
            ("InvalidArgument", {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": "short"}),
            ("InvalidEncryptionAlgorithmError", customer() | {"SSECustomerAlgorithm": "AES128"}),
        ]:
            self.assert_fails(code, self.put, "key", **asked)
            self.assert_fails(code, self.s3.create_multipart_upload, **self.at("key"), **asked)
        self.assertEqual((self.keys(), self.s3.list_multipart_uploads(Bucket=self.bucket).get("Uploads")), ([], None))

    def test_a_default_is_kept_and_applies_through_every_node_at_once(self):
        bucket, missing = {"Bucket": self.bucket}, "ServerSideEncryptionConfigurationNotFoundError"
        rule = BY_DEFAULT["Rules"][0]
        for code, rules in [
            ("NotImplemented", [{"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "aws:kms"}}]),
            ("MalformedXML", [rule | {"BlockedEncryptionTypes": {"EncryptionType": ["SSE-C"]}}]),
            ("MalformedXML", [rule, rule]),
            ("MalformedXML", [{"BucketKeyEnabled": True}]),
        ]:
            self.assert_fails(code, self.s3.put_bucket_encryption, **bucket, ServerSideEncryptionConfiguration={"Rules": rules})
        for given in BY_DEFAULT, {"Rules": [rule | {"BucketKeyEnabled": True}]}:
            self.assert_fails(missing, self.second.get_bucket_encryption, **bucket)
            self.assertIsNone(way_of(self.put("plain")))
            self.s3.put_bucket_encryption(**bucket, ServerSideEncryptionConfiguration=given)
            self.assertEqual(way_of(self.third.put_object(**self.at("key"), Body=b"value")), "AES256")
            self.assertEqual(way_of(self.second.copy_object(**self.at("copy"), CopySource=self.at("plain"))), "AES256")
            self.assertEqual(way_of(self.put("own", **customer())), "customer")
            self.assertEqual(self.second.get_bucket_encryption(**bucket)["ServerSideEncryptionConfiguration"], given)
            self.s3.delete_bucket_encryption(**bucket)
            self.assert_holds("key", b"value")

    def test_a_put_of_plaintext_that_a_new_default_overtakes_is_refused(self):
        request = Signed("PUT", f"/{self.bucket}/key", b"value", {"Expect": "100-continue"})
        with request.begin(0) as connection:
            self.assertIn(b" 100 ", connection.recv(1000))
            self.by_default()
            connection.sendall(b"value")
            self.assertIn(b" 503 ", connection.recv(1000))
        self.assertEqual(self.keys(), [])

    def test_the_aws_command_copies_large_files_both_ways(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "file").write_bytes(body := os.urandom(17 * MIB))
        own = ["--sse-c", "AES256", "--sse-c-key", "k" * 32]
        aws("s3", "cp", folder / "file", f"s3://{self.bucket}/own", *own)
        source = ["--sse-c-copy-source", "AES256", "--sse-c-copy-source-key", "k" * 32]
        aws("s3", "cp", f"s3://{self.bucket}/own", f"s3://{self.bucket}/managed", "--sse", "AES256", *source)
        self.assertEqual(way_of(self.head("managed")), "AES256")
        for key, options in ("own", own), ("managed", []):
            aws("s3", "cp", f"s3://{self.bucket}/{key}", folder / key, *options, endpoint=ENDPOINTS[1])
            self.assertTrue((folder / key).read_bytes() == body)


class AtRest(EncryptionTest):
    def test_no_file_has_the_content_or_a_customers_key_however_it_came(self):
        secret, shown = b"a secret of the user's", b"this one is in the clear"
        self.put("control", shown * 1000)
        self.put("asked", secret * 1000, **MANAGED)
        self.put("own", secret * 1000, **customer())
        self.by_default()
        self.put("long", secret * 200_000)
        self.in_parts("parts", {1: secret * 250_000, 2: secret})
        self.upload_one_part("unfinished", secret * 1000)
        self.s3.copy_object(**self.at("copy"), CopySource=self.at("own"), **customer(of="CopySource"))
        signer = client(config=Config(signature_version="s3v4"))
        self.assertEqual(Form(signer.generate_presigned_post(self.bucket, "form"), secret * 1000).send().status, 204)
        self.assertEqual(Request("PUT", signer.generate_presigned_url("put_object", self.at("link")), secret * 1000).send().status, 200)
        console, token = CLUSTER["nodes"][0]["admin"], CLUSTER["admin_token"]
        upload = Request("PUT", f"{console}/v1/object?bucket={self.bucket}&key=console", secret * 1000, {"Authorization": f"Bearer {token}"})
        self.assertEqual(upload.send().status, 200)
        listed = json.loads(ask_admin(f"/v1/objects?bucket={self.bucket}&prefix=", token).body)["objects"]
        downloads = {it["key"]: (it["size_bytes"], ask_admin("/" + it["link"].lstrip("/"))) for it in listed}
        self.assertEqual(downloads.pop("own")[1].status, 403)
        for key, (size, answer) in downloads.items():
            self.assertTrue(answer.body == self.read(key) and len(answer.body) == size, key)

        def is_control_on_flash():
            for key in "asked", "copy", "form", "link", "console", "control":
                self.assertEqual(len(self.read(key)) % 1000, 0)
            return "flash-cache" in files_with(shown)

        self.wait_for("the flash cache to be written", is_control_on_flash)
        self.assertIn("disk1", files_with(shown))
        master = (FOLDER / "master.key").read_bytes().strip()
        self.assertEqual(files_with(master), {"master.key"})
        for mark in secret, b"k" * 32, base64.b64encode(b"k" * 32), bytes.fromhex(master.decode()):
            self.assertEqual(files_with(mark), set())


class Folders(EncryptionTest):
    def setUp(self):
        super().setUp()
        self.by_default()
        self.succeeds("set-key-depth", self.bucket, 2)

    def succeeds(self, *words):
        done = admin("--json", *words)
        self.assertEqual(done.returncode, 0, done.stderr)
        return json.loads(done.stdout)

    def assert_refused(self, why, *words):
        done = admin(*words)
        self.assertEqual(done.returncode, 1)
        self.assertIn(why, done.stderr)

    def test_a_folder_is_erased_whole_and_alone_unless_a_version_is_locked(self):
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})
        self.s3.put_object_lock_configuration(Bucket=self.bucket, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
        others = ["top", "users/7", "users/70/a"]
        for key in others + [f"users/7/{number % 20}" for number in range(40)]:
            self.put(key)
        self.s3.delete_object(**self.at("users/7/1"))
        self.upload_one_part("users/7/unfinished", b"part")
        self.put("users/7/held", ObjectLockLegalHoldStatus="ON")
        for folder in "", "users/", "users/7", "users/7/1/":
            self.assert_refused("a folder of 2 segments", "erase-folder", self.bucket, folder)
        self.assert_refused("has a key depth of 2", "set-key-depth", self.bucket, 1)
        self.assert_refused("is locked", "erase-folder", self.bucket, "users/7/")
        self.assertEqual(len(self.keys()), 23)
        self.s3.put_object_legal_hold(**self.at("users/7/held"), LegalHold={"Status": "OFF"})

        self.assertEqual(self.succeeds("erase-folder", self.bucket, "users/7/"), {"deleted": 43, "keys": 1, "unencrypted": 0})
        left = self.s3.list_object_versions(Bucket=self.bucket)
        self.assertEqual(([it["Key"] for it in left["Versions"]], left.get("DeleteMarkers")), (others, None))
        self.put("users/7/again")
        for key in [*others, "users/7/again"]:
            self.assert_holds(key, b"value")
        self.assertEqual(self.succeeds("erase-folder", self.bucket, "users/7/")["keys"], 1)

    def test_a_put_that_an_erasure_overtakes_is_refused(self):
        request = Signed("PUT", f"/{self.bucket}/users/7/key", b"value", {"Expect": "100-continue"})
        with request.begin(0) as connection:
            self.assertIn(b" 100 ", connection.recv(1000))
            self.assertEqual(self.succeeds("erase-folder", self.bucket, "users/7/")["keys"], 1)
            connection.sendall(b"value")
            self.assertIn(b" 410 ", connection.recv(1000))
        self.assertEqual(self.keys(), [])

    def test_no_client_sees_or_reaches_the_bucket_of_keys(self):
        self.put("users/7/key")
        home, token = ".folder-keys", CLUSTER["admin_token"]
        self.assertNotIn(home, [it["Name"] for it in self.s3.list_buckets()["Buckets"]] + self.succeeds("buckets"))
        for method, path in ("GET", home), ("DELETE", home), ("PUT", f"{home}/key"), ("GET", "%2Efolder-keys"):
            self.assertEqual(Signed(method, f"/{path}").send().outcome, (400, "InvalidBucketName"))
        self.assertEqual(Signed("PUT", f"/{self.bucket}/copy", headers={"x-amz-copy-source": f"{home}/key"}).send().status, 400)
        form = client(config=Config(signature_version="s3v4")).generate_presigned_post(home, "key")
        self.assertEqual(Form(form).send().outcome, (400, "InvalidBucketName"))
        self.assertEqual(ask_admin(f"/v1/objects?bucket={home}&prefix=", token).status, 404)
        self.assert_refused("no bucket is called", "set-public", home, "listed")

    def test_the_first_puts_into_folders_race_rotations_and_none_needs_an_old_master_key(self):
        file, is_over, acknowledged = FOLDER / "master.key", False, []

        def write(endpoint):
            s3, number = client_without_retries(endpoint), 0
            while not is_over or number < 100:
                key, number = f"users/{number}/{ENDPOINTS.index(endpoint)}", number + 1
                try:
                    s3.put_object(**self.at(key), Body=key.encode())
                    acknowledged.append(key)
                except ClientError as error:
                    self.assertEqual(error.response["ResponseMetadata"]["HTTPStatusCode"], 503)
                time.sleep(0.02)

        with ThreadPoolExecutor() as pool:
            writers = [pool.submit(write, it) for it in ENDPOINTS]
            try:
                for _ in range(3):
                    count = len(acknowledged)
                    self.wait_for("some puts", lambda count=count: len(acknowledged) > count + 20)
                    file.write_text(os.urandom(32).hex() + "\n" + file.read_text())
                    master = self.succeeds("rotate-master-key")["master_key"]
            finally:
                is_over = True
            [it.result() for it in writers]
        saved = Path(self.enterContext(tempfile.TemporaryDirectory())) / "keys"
        self.succeeds("save-folder-keys", saved)
        wrapped = [base64.b64decode(json.loads(line)["wrapped"]) for line in saved.read_text().splitlines()]
        # A put that was refused may have left a key under an earlier master, which no object uses.
        self.assertGreaterEqual(sum(it[1:9].hex() == master for it in wrapped), len({key.split("/")[1] for key in acknowledged}))
        file.write_text(file.read_text().split()[0])
        (FOLDER / "acknowledged").write_text(json.dumps([self.bucket, acknowledged]))


class AfterTheRaces(EncryptionTest):
    """Every node has restarted, with only the last master key."""

    def test_every_acknowledged_put_is_there(self):
        self.bucket, keys = json.loads((FOLDER / "acknowledged").read_text())
        for key in keys:
            self.assert_holds(key, key.encode())


class AtLevel3(EncryptionTest):
    def test_encryption_is_refused_and_nothing_is_stored_in_the_clear(self):
        for asked in MANAGED, customer():
            self.assertIn("raise-level", self.assert_fails("NotImplemented", self.put, "key", **asked)["Error"]["Message"])
            self.assert_fails("NotImplemented", self.s3.create_multipart_upload, **self.at("key"), **asked)
        self.assert_fails("NotImplemented", self.by_default)
        self.s3.delete_bucket_encryption(Bucket=self.bucket)
        self.assertEqual(self.keys(), [])
