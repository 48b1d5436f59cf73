"""An export of encrypted objects has no plaintext, and is put back whole wherever its keys are."""

import os
from pathlib import Path

from encryption import BY_DEFAULT, FOLDER, MANAGED, customer, way_of
from put_back import ExportTest, cairn, old
from support import MIB


class Export(ExportTest):
    def test_each_object_waits_for_its_keys_and_plaintext_follows_the_default(self):
        secret, old_cluster = b"a secret of the user's", Path(os.environ["CAIRN_OLD_CLUSTER"])
        bodies = {"managed": secret * 9000, "users/7/key": secret, "own": secret * 2, "empty": b""}
        old.create_bucket(Bucket=self.bucket)
        self.assertEqual(cairn("admin", "--cluster", old_cluster, "set-key-depth", self.bucket, "2").returncode, 0)
        for key, body in bodies.items():
            old.put_object(**self.at(key), Body=body, Tagging="a=b", **customer() if key == "own" else MANAGED)
        for key, asked, parts in ("parts", MANAGED, [secret * 250_000, secret]), ("plain", {}, [os.urandom(5 * MIB), b"end"]):
            upload = self.at(key) | {"UploadId": old.create_multipart_upload(**self.at(key), **asked)["UploadId"]}
            listed = [{"PartNumber": n, "ETag": old.upload_part(**upload, PartNumber=n, Body=it)["ETag"]} for n, it in enumerate(parts, 1)]
            old.complete_multipart_upload(**upload, MultipartUpload={"Parts": listed})
            bodies[key] = b"".join(parts)
        old.put_bucket_encryption(Bucket=self.bucket, ServerSideEncryptionConfiguration=BY_DEFAULT)
        self.assertIn("5 files are encrypted", self.export())
        self.assertFalse(any(secret in it.read_bytes() for it in self.folder.rglob("*") if it.is_file()))

        self.assertNotIn(".folder-keys", self.put_back_at_home())
        self.assertEqual(old.get_object(Bucket=f"{self.bucket}-put-back", Key="users/7/key")["Body"].read(), secret)
        self.assertIn("lacks master key", self.put_back((2, 4)))
        with open(FOLDER / "master.key", "a") as keys:
            keys.write((old_cluster.parent / "master.key").read_text())
        self.assertEqual(cairn("admin", "rotate-master-key").returncode, 0)
        self.assertIn("restore-folder-keys", self.put_back((5, 1)))
        self.assertIn("Restored: 1.", cairn("admin", "--yes", "restore-folder-keys", self.folder / "folder-keys.jsonl").stdout)
        self.put_back((6, 0))
        copy = {"Bucket": f"{self.bucket}-put-back-3"}

        for key, body in bodies.items():
            asked = self.at(key) | (customer() if key == "own" else {})
            got = self.second.get_object(**asked | copy)
            self.assertEqual((way_of(got), got["ETag"]), ("customer" if key == "own" else "AES256", old.head_object(**asked)["ETag"]))
            self.assertTrue(got["Body"].read() == body, key)
        self.assertEqual(self.second.get_object(**copy, Key="plain", PartNumber=2)["Body"].read(), b"end")
        self.assertIn("and 1 keys", cairn("admin", "--yes", "erase-folder", copy["Bucket"], "users/7/").stdout)
