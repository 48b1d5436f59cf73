"""On a cluster that is not in us-east-1."""

from support import BucketTest


class Regions(BucketTest):
    def test_a_second_creation_is_refused_so_that_no_tool_takes_the_bucket_for_its_own(self):
        self.put("key")
        self.assert_fails("BucketAlreadyOwnedByYou", self.second.create_bucket, Bucket=self.bucket)
        self.assert_holds("key", b"value")
