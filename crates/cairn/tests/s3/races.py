"""Operations that read and then write, with another write in between.

Every outcome that is asserted is the same in whichever order the two take effect.
"""

import os

from support import ENDPOINTS, MIB, BucketTest, at_once, client_without_retries

# A retry would hide a needless failure.
A, B, C = map(client_without_retries, ENDPOINTS[:3])


class CopyOntoItself(BucketTest):
    """The object is large, so that a small write begins and ends while it is copied."""

    LARGE = os.urandom(4 * MIB)

    def copy(self, s3=A):
        key = self.at("key")
        s3.copy_object(**key, CopySource=key, MetadataDirective="REPLACE", Metadata={"a": "b"})

    def races(self, write):
        """Gives the copy's error, if any, for each of several races."""
        for _ in range(15):
            self.put("key", self.LARGE)
            copied, written = at_once([self.copy, lambda: (self.keys(), write())])
            self.assertIsNone(written)
            yield copied

    def test_a_delete_stays(self):
        for error in self.races(lambda: B.delete_object(**self.at("key"))):
            self.assertIn(error, [None, "NoSuchKey"])
            self.assertEqual(self.keys(), [])

    def test_a_put_stays_and_the_copy_succeeds(self):
        for error in self.races(lambda: B.put_object(**self.at("key"), Body=b"new")):
            self.assertIsNone(error)
            self.assert_holds("key", b"new")

    def test_tags_stay(self):
        tags = {"TagSet": [{"Key": "set", "Value": "meanwhile"}]}
        for error in self.races(lambda: B.put_object_tagging(**self.at("key"), Tagging=tags)):
            self.assertIsNone(error)
            self.assert_has(C.get_object_tagging(**self.at("key")), tags)

    def test_several_at_once_all_succeed(self):
        self.put("key", self.LARGE)
        for _ in range(3):
            errors = at_once(lambda s3=s3: self.copy(s3) for s3 in [A, B, C] * 2)
            self.assertEqual(errors, [None] * 6)
        self.assert_holds("key", self.LARGE)


class EndingAnUpload(BucketTest):
    def test_of_a_completion_and_an_abort_exactly_one_succeeds(self):
        for key in map(str, range(100)):
            upload, parts = self.upload_one_part(key, b"part")
            completed, aborted = at_once(
                [
                    lambda: A.complete_multipart_upload(**upload, **parts),
                    lambda: B.abort_multipart_upload(**upload),
                ]
            )
            self.assertEqual({completed, aborted}, {None, "NoSuchUpload"})
            self.assertEqual(key in self.keys(), completed is None)

    def test_two_completions_both_succeed(self):
        for key in map(str, range(50)):
            upload, parts = self.upload_one_part(key, b"part")
            errors = at_once(
                lambda s3=s3: s3.complete_multipart_upload(**upload, **parts) for s3 in (A, B)
            )
            self.assertEqual(errors, [None, None])
            self.assert_holds(key, b"part")

    def test_a_repeated_completion_does_not_undo_a_delete(self):
        def complete_and_delete(s3):
            s3.complete_multipart_upload(**upload, **parts)
            s3.delete_object(**self.at(key))

        def complete(s3):
            s3.complete_multipart_upload(**upload, **parts)

        for key in map(str, range(100)):
            upload, parts = self.upload_one_part(key, b"part")
            repeats = [lambda s3=s3: complete(s3) for s3 in (B, C, B, C)]
            errors = at_once([lambda: complete_and_delete(A), *repeats])
            self.assertEqual((errors[0], self.keys()), (None, []))
            self.assertLessEqual(set(errors), {None, "NoSuchUpload"})
