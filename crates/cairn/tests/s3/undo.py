"""`cairn restore`, and the commands of docs/versioning.md that bring back a folder that was deleted by mistake."""

import os
import shlex
import time
from datetime import UTC, datetime

from moving_in import DIFFERS, KEYS, REPOSITORY, TransferTest, whole
from support import ENDPOINTS, MIB


class Undo(TransferTest):
    def documented(self, word, when="", *more, **options):
        """Runs the page's command that has this word."""
        lines = (REPOSITORY / "docs/versioning.md").read_text().splitlines()
        [line] = [line for line in lines if line.startswith("    ") and word in line]
        places = {"aws": os.environ["CAIRN_AWS_CLI"], "cairn": os.environ["CAIRN"], "2027-01-08T09:30:00Z": when}
        places["cluster.json"] = os.environ["CAIRN_CLUSTER"]
        command = [places.get(it, it) for it in shlex.split(line.replace("photos", self.bucket), comments=True)]
        return self.call(*command, *more, AWS_ENDPOINT_URL=ENDPOINTS[0], **options)

    def contents(self):
        return {key: self.read(key) for key in self.keys()}

    def test_a_folder_comes_back_as_it_was(self):
        self.put("2024/from before", b"null version")
        self.assertIn("not enabled", self.documented("cairn restore", "2020-01-01T00:00:00Z", status=1))
        self.documented("put-bucket-versioning")
        for key in "2024/a b+é%2F", "2024/deep/er", "2024/overwritten", "2024/unwanted", "2024/put again", "2025/other":
            self.put(key, b"draft")
            self.put(key, key.encode(), Metadata={"by": "ann"})
        for number in range(600):
            self.put(f"2024/many/{number}", b"%d" % number)
        for key in "2024/unwanted", "2024/put again":
            self.s3.delete_object(**self.at(key))
        self.put("2024/put again", b"in the same second")
        before, when = self.contents(), datetime.now(UTC).isoformat()
        time.sleep(1.1)

        spoiled = self.put("2024/overwritten", b"spoiled")["VersionId"]
        self.put("2024/later", b"was not there")
        self.documented("s3 rm")
        self.assertIn("1 to copy, 604 to undelete", self.documented("cairn restore", when, "--dry-run", status=DIFFERS))
        self.assertEqual(self.keys(), ["2025/other"])
        self.assertIn("1 copied, 604 undeleted", self.documented("cairn restore", when))
        self.assertEqual(self.contents(), before)
        self.assertEqual(self.s3.head_object(**self.at("2024/overwritten"))["Metadata"], {"by": "ann"})
        self.assertEqual(self.read("2024/overwritten", VersionId=spoiled), b"spoiled")

    def test_a_second_run_copies_only_what_still_differs(self):
        self.documented("put-bucket-versioning")
        for key in "2024/plain", "2024/other metadata", "2024/other tags":
            self.put(key, b"wanted", Metadata={"by": "ann"}, Tagging="kind=photo")
        upload = self.at("2024/in parts") | {"UploadId": self.s3.create_multipart_upload(**self.at("2024/in parts"))["UploadId"]}
        etag = self.s3.upload_part(**upload, PartNumber=1, Body=b"wanted")["ETag"]
        self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
        time.sleep(1.1)
        before, when = self.contents(), datetime.now(UTC).isoformat()
        time.sleep(1.1)

        self.put("2024/plain", b"spoilt")
        self.put("2024/in parts", b"spoilt")
        self.put("2024/other metadata", b"wanted", Tagging="kind=photo")
        self.put("2024/other tags", b"wanted", Metadata={"by": "ann"})
        self.assertIn("4 copied", self.documented("cairn restore", when))
        self.documented("cairn restore", when)
        self.assertEqual(len(self.s3.list_object_versions(Bucket=self.bucket)["Versions"]), 12)
        self.assertEqual(self.contents(), before)

    def test_it_spares_a_racing_write_and_deletes_only_if_asked(self):
        def restore(when, *more, **options):
            return self.call(os.environ["CAIRN"], "restore", self.bucket, "--from", self.source, "--as-of", when, *more, **KEYS | options)

        def everything():
            return {key: whole(self.s3, **self.at(key))[:-1] for key in self.keys()}

        def race(request):
            if request.commits("raced") and self.read("raced") == b"spoiled":
                self.put("raced", b"newest")
            return request.forward()

        self.use_relays()
        self.use_versions()
        self.put("raced", ServerSideEncryption="AES256")
        self.put_in_parts("parts", [5 * MIB, 1], Tagging="a=1")
        time.sleep(1.1)
        before, when = everything(), datetime.now(UTC).isoformat()
        time.sleep(1.1)
        for key in "raced", "parts", "later":
            self.put(key, b"spoiled")
        self.at_source = race
        self.assertIn("1 copied, 1 changed, 1 extra", restore(when, status=DIFFERS))
        self.assertEqual((self.read("raced"), self.read("later")), (b"newest", b"spoiled"))
        self.assertIn("1 copied, 1 deleted, 1 unchanged", restore(when, "--delete"))
        self.assertEqual(everything(), before)
        self.assertIn("with its zone", restore("2027-01-08T09:30:00", status=2))
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Suspended"})
        self.assertIn("enable it first", restore(when, status=1))
