"""Every disk writes every bucket's tags, even if it is full. main.rs restarts the cluster between the classes."""

import itertools
from functools import partial

from botocore.exceptions import ClientError
from support import KIB, MIB, BucketTest, at_once, client_without_retries

MOST = {"TagSet": [{"Key": f"{number:02}" + "語" * 126, "Value": "語" * 256} for number in range(50)]}
# Disks of 256 MiB have room for the tags of two.
BUCKETS = [f"tagged-{number}" for number in range(8)]


class Full(BucketTest):
    def setUp(self):
        self.bucket = "full"

    def tag(self, name):
        self.s3.put_bucket_tagging(Bucket=name, Tagging=MOST)


class Before(Full):
    def fill(self):
        s3, numbers = client_without_retries(), itertools.count()
        for size_bytes in MIB, 64 * KIB:
            with self.assertRaisesRegex(ClientError, "InsufficientStorage"):
                for number in numbers:
                    s3.put_object(**self.at(str(number)), Body=bytes(size_bytes))

    def test_all_buckets_together_may_have_only_so_many(self):
        for name in self.bucket, *BUCKETS:
            self.s3.create_bucket(Bucket=name)
        self.fill()
        codes = at_once(partial(self.tag, name) for name in BUCKETS)
        self.assertEqual((codes.count(None), codes.count("TooManyBuckets")), (2, 6))
        tagged = BUCKETS[codes.index(None)]
        self.tag(tagged)
        self.assert_fails("TooManyBuckets", self.tag, self.bucket)
        self.s3.delete_bucket_tagging(Bucket=tagged)
        self.tag(self.bucket)


class After(Full):
    def test_the_disks_serve_and_can_be_emptied(self):
        self.assert_holds("0", bytes(MIB))
        self.assertEqual(self.second.get_bucket_tagging(Bucket=self.bucket)["TagSet"], MOST["TagSet"])
        for key in self.keys():
            self.s3.delete_object(**self.at(key))
        self.put("new")
