"""A bucket's tags. `operations.py` has the rights that they need."""

from botocore.exceptions import ClientError
from support import BucketTest


class BucketTags(BucketTest):
    def tag(self, pairs):
        tag_set = [{"Key": key, "Value": value} for key, value in pairs]
        return self.s3.put_bucket_tagging(Bucket=self.bucket, Tagging={"TagSet": tag_set})

    def tags(self, through=None):
        try:
            found = (through or self.second).get_bucket_tagging(Bucket=self.bucket)["TagSet"]
        except ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            self.assertEqual((error.response["Error"]["Code"], status), ("NoSuchTagSet", 404))
            return None
        return {tag["Key"]: tag["Value"] for tag in found}

    def test_they_are_replaced_whole_and_every_node_shows_that_at_once(self):
        self.assertIsNone(self.tags())
        self.tag([("team", "photos"), ("a b", " <ü&> "), ("empty", "")])
        self.assertEqual(self.tags(), {"team": "photos", "a b": " <ü&> ", "empty": ""})
        for number in map(str, range(20)):
            self.tag([("number", number)])
            for node in (self.third, self.second, self.s3):
                self.assertEqual(self.tags(node), {"number": number})

    def test_they_go_with_a_delete_an_empty_set_or_their_bucket(self):
        self.tag([("a", "1")])
        for _ in range(2):
            answer = self.third.delete_bucket_tagging(Bucket=self.bucket)
            self.assertEqual(answer["ResponseMetadata"]["HTTPStatusCode"], 204)
            self.assertIsNone(self.tags())
        self.s3.head_bucket(Bucket=self.bucket)

        self.tag([("a", "2")])
        self.tag([])
        self.assertIsNone(self.tags())

        self.tag([("a", "3")])
        self.s3.delete_bucket(Bucket=self.bucket)
        self.assert_fails("NoSuchBucket", self.tag, [("a", "4")])
        self.assert_fails("NoSuchBucket", self.s3.get_bucket_tagging, Bucket=self.bucket)
        self.s3.create_bucket(Bucket=self.bucket)
        self.assertIsNone(self.tags())

    def test_they_leave_objects_and_other_settings_alone(self):
        rules = [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}]
        self.s3.put_bucket_cors(Bucket=self.bucket, CORSConfiguration={"CORSRules": rules})
        self.put("key")
        self.tag([("a", "1")])
        self.assertEqual(self.s3.get_object_tagging(**self.at("key"))["TagSet"], [])
        self.assertEqual(len(self.s3.get_bucket_cors(Bucket=self.bucket)["CORSRules"]), 1)
        self.s3.delete_bucket_cors(Bucket=self.bucket)
        self.assertEqual(self.tags(), {"a": "1"})

    def test_the_most_that_s3_allows_is_kept_and_more_changes_nothing(self):
        most = [(f"{number:02}" + "語" * 126, "語" * 256) for number in range(50)]
        self.tag(most)
        for refused in (
            [*most, ("one", "more")],
            [("k" * 129, "")],
            [("k", "v" * 257)],
            [("aws:k", "v")],
            [("k", "1"), ("k", "2")],
        ):
            self.assert_fails("InvalidTag", self.tag, refused)
        self.assertEqual(self.tags(), dict(most))
