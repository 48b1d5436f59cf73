"""`cairn restore`, and the commands of docs/versioning.md that bring back a folder that was deleted by mistake."""

import os
import shlex
import time
from datetime import UTC, datetime

from moving_in import DIFFERS, KEYS, REPOSITORY, TransferTest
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
        self.assertIn("1 to copy, 604 to undelete", self.documented("cairn restore", when, "--dry-run"))
        self.assertEqual(self.keys(), ["2025/other"])
        self.assertIn("1 copied, 604 undeleted", self.documented("cairn restore", when))
        self.assertEqual(self.contents(), before)
        self.assertEqual(self.s3.head_object(**self.at("2024/overwritten"))["Metadata"], {"by": "ann"})
        self.assertEqual(self.read("2024/overwritten", VersionId=spoiled), b"spoiled")
        self.assertIn("605 unchanged, 0 failed; sent 0 B", self.documented("cairn restore", when))

    def moment(self):
        """A time that no later write shares."""
        when = datetime.now(UTC).isoformat()
        time.sleep(1.1)
        return when

    def in_place(self, when, *more, **options):
        return self.call(os.environ["CAIRN"], "restore", self.bucket, "--from", self.destination, "--as-of", when, *more, **KEYS | options)

    def test_in_place_it_spares_a_racing_write_and_deletes_only_if_asked(self):
        self.use_relays()
        self.set_versioning(self.bucket, "Enabled")
        self.put("raced")
        self.put_in_parts("parts", [5 * MIB, 1], Tagging="a=1")
        before, when = self.everything(self.bucket), self.moment()
        for key in "raced", "parts", "later":
            self.put(key, b"spoiled")
        self.before_commit("raced", lambda: self.put("raced", b"newest"))
        self.assertIn("1 copied, 1 kept, 1 extra", self.in_place(when, status=DIFFERS))
        self.assertEqual((self.read("raced"), self.read("later")), (b"newest", b"spoiled"))
        self.assertIn("1 copied, 1 deleted, 1 unchanged", self.in_place(when, "--delete"))
        self.assertEqual(self.everything(self.bucket), before)
        self.assertIn("with its zone", self.in_place("2027-01-08T09:30:00", status=2))
        self.set_versioning(self.bucket, "Suspended")
        self.assertIn("enable it first", self.in_place(when, status=1))

    def test_another_bucket_gets_the_objects_of_any_time(self):
        self.set_versioning(self.bucket, "Enabled")
        for key in "busy", "dropped":
            self.put(key, Tagging="a=1")
        first = self.everything(self.bucket), self.moment()
        # More than a page of versions.
        for number in range(1010):
            self.put("busy", b"%d" % number)
        self.s3.delete_object(**self.at("dropped"))
        self.put_in_parts("parts", [5 * MIB, 1])
        second = self.everything(self.bucket), self.moment()
        self.put("parts", b"spoiled")
        for contents, when in first, second, first:
            self.copy("--as-of", when, "--delete", verb="restore")
            self.assertEqual(self.everything(self.target), contents)
        self.assertEqual(self.read("parts"), b"spoiled")
