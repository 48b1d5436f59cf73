"""Conditional puts, copies, completions and deletes, one at a time and in races."""

import os
from datetime import timedelta

from support import MIB, BucketTest, at_once, etag
from wire import Form, Signed

OLD, OTHER = etag(b"old"), etag(b"other")


class ConditionalWrite:
    """What holds for each way to write an object. `write` gives its ETag."""

    def assert_unmet(self, code, key, **condition):
        answer = self.assert_fails(code, self.write, key, b"never", **condition)
        status = {"PreconditionFailed": 412, "NoSuchKey": 404}[code]
        self.assertEqual(answer["ResponseMetadata"]["HTTPStatusCode"], status)

    def test_if_none_match_creates_and_never_replaces(self):
        self.write("key", b"first", IfNoneMatch="*")
        self.assert_unmet("PreconditionFailed", "key", IfNoneMatch="*")
        self.assert_holds("key", b"first")
        self.third.delete_object(**self.at("key"))
        self.write("key", b"second", IfNoneMatch="*")
        self.assert_holds("key", b"second")

    def test_if_none_match_spares_only_the_objects_that_it_names(self):
        self.write("key", b"first", IfNoneMatch=OLD)
        self.put("key", b"old")
        for named in OLD, f"W/{OLD}", OLD.strip('"'):
            self.assert_unmet("PreconditionFailed", "key", IfNoneMatch=named)
        for garbled in '"*"', "%2A", '""', ",", f"{OTHER} {OLD}", OLD.replace('"', "&quot;"):
            self.assert_fails("InvalidArgument", self.write, "key", b"never", IfNoneMatch=garbled)
        self.assert_holds("key", b"old")
        self.write("key", b"new", IfNoneMatch=OTHER)
        self.assert_holds("key", b"new")

    def test_if_match_replaces_only_the_object_that_it_names(self):
        self.put("key", b"old", Metadata={"kept": "yes"})
        before = self.third.head_object(**self.at("key"))
        for wrong in OTHER, f"W/{OLD}":
            self.assert_unmet("PreconditionFailed", "key", IfMatch=wrong)
        self.assert_unmet("PreconditionFailed", "key", IfMatch=OLD, IfNoneMatch="*")
        after = self.third.head_object(**self.at("key"))
        self.assert_has(after, {name: before[name] for name in ("ETag", "Metadata", "LastModified")})

        tag = self.write("key", b"new", IfMatch=OLD)
        self.assert_unmet("PreconditionFailed", "key", IfMatch=OLD)
        self.write("key", b"newer", IfMatch=tag.strip('"'))
        self.write("key", b"newest", IfMatch="*")
        self.assert_holds("key", b"newest")

    def test_if_match_brings_no_deleted_object_back(self):
        self.put("deleted", b"old")
        self.third.delete_object(**self.at("deleted"))
        for key in "deleted", "never put":
            for tag in OLD, "*":
                self.assert_unmet("NoSuchKey", key, IfMatch=tag)
            self.assert_fails("NoSuchKey", self.read, key)

    def test_a_large_body_is_written_or_refused_like_a_small_one(self):
        body = os.urandom(9 * MIB)
        self.put("key", b"old")
        self.assert_fails("PreconditionFailed", self.write, "key", body, IfMatch=OTHER)
        self.assert_holds("key", b"old")
        self.write("key", body, IfMatch=OLD)
        self.assert_holds("key", body)

    def test_of_those_who_race_exactly_one_wins(self):
        bodies = [bytes([number]) for number in range(6)]
        for key in map(str, range(10)):
            for condition in {"IfNoneMatch": "*"}, {"IfMatch": OLD}:
                racers = zip(bodies, [self.s3, self.second, self.third] * 2)
                codes = at_once(
                    lambda body=body, s3=s3: self.write(key, body, s3, **condition)
                    for body, s3 in racers
                )
                self.assertEqual(codes.count(None), 1, codes)
                self.assertLessEqual(
                    set(codes), {None, "PreconditionFailed", "ConditionalRequestConflict"}
                )
                self.assert_holds(key, bodies[codes.index(None)])
                self.put(key, b"old")


class Put(ConditionalWrite, BucketTest):
    def write(self, key, body, s3=BucketTest.s3, **condition):
        return s3.put_object(**self.at(key), Body=body, **condition)["ETag"]

    def test_a_condition_that_cannot_be_read_is_not_passed_over(self):
        self.put("key", b"old")
        for method, lines in [
            ("PUT", {"If-Match": ""}),
            ("PUT", {"If-Match": "é"}),
            ("PUT", {"If-None-Match": ""}),
            ("PUT", {"If-Match": OLD, "if-match": OTHER}),
            ("DELETE", {"If-Match": "é"}),
        ]:
            request = Signed(method, f"/{self.bucket}/key")
            request.headers |= lines
            self.assertEqual(request.send().outcome, (400, "InvalidArgument"), lines)
        self.assert_holds("key", b"old")

    def test_a_form_can_be_one_that_never_replaces(self):
        field = {"If-None-Match": "*"}
        form = self.s3.generate_presigned_post(self.bucket, "key", field, [field])
        self.assertEqual(Form(form, b"first").send().status, 204)
        self.assertEqual(Form(form, b"second").send().outcome, (412, "PreconditionFailed"))
        self.assert_holds("key", b"first")

    def test_tags_end_with_the_object_that_they_were_set_on(self):
        tag = self.write("key", b"first", IfNoneMatch="*")
        self.s3.put_object_tagging(**self.at("key"), Tagging={"TagSet": [{"Key": "a", "Value": ""}]})
        self.write("key", b"second", IfMatch=tag)
        self.assertEqual(self.third.get_object_tagging(**self.at("key"))["TagSet"], [])


class Copy(ConditionalWrite, BucketTest):
    def write(self, key, body, s3=BucketTest.s3, **condition):
        source = f"sources/{etag(body)[1:-1]}"
        self.put(source, body)
        answer = s3.copy_object(**self.at(key), CopySource=self.at(source), **condition)
        return answer["CopyObjectResult"]["ETag"]

    def test_one_onto_itself_takes_conditions_too(self):
        self.put("key", b"old")
        copy = self.at("key") | {"CopySource": self.at("key"), "MetadataDirective": "REPLACE"}
        for unmet in {"IfMatch": OTHER}, {"IfNoneMatch": "*"}:
            self.assert_fails("PreconditionFailed", self.s3.copy_object, **copy, **unmet)
        self.s3.copy_object(**copy, IfMatch=OLD, Metadata={"new": "yes"})
        self.assertEqual(self.third.head_object(**self.at("key"))["Metadata"], {"new": "yes"})


class Complete(ConditionalWrite, BucketTest):
    def write(self, key, body, s3=BucketTest.s3, **condition):
        upload, parts = self.upload_one_part(key, body)
        return s3.complete_multipart_upload(**upload, **parts, **condition)["ETag"]

    def test_the_upload_outlives_a_failed_condition(self):
        self.put("key", b"old")
        upload, parts = self.upload_one_part("key", b"new")
        complete = self.second.complete_multipart_upload
        self.assert_fails("PreconditionFailed", complete, **upload, **parts, IfNoneMatch="*")
        complete(**upload, **parts, IfMatch=OLD)
        self.assert_holds("key", b"new")

    def test_a_client_that_asks_again_is_not_turned_down_for_its_own_object(self):
        upload, parts = self.upload_one_part("key", b"new")
        for s3 in self.s3, self.second:
            s3.complete_multipart_upload(**upload, **parts, IfNoneMatch="*")


class Delete(BucketTest):
    def delete(self, key, **condition):
        self.s3.delete_object(**self.at(key), **condition)

    def test_it_takes_only_the_object_that_it_describes(self):
        second = timedelta(seconds=1)
        for name, right, wrong in [
            ("IfMatch", lambda _: OLD, lambda _: OTHER),
            ("IfMatchSize", lambda _: 3, lambda _: 4),
            ("IfMatchLastModifiedTime", lambda time: time, lambda time: time - second),
        ]:
            self.put("key", b"old")
            time = self.s3.head_object(**self.at("key"))["LastModified"]
            self.assert_fails("PreconditionFailed", self.delete, "key", **{name: wrong(time)})
            self.assert_holds("key", b"old")
            self.delete("key", **{name: right(time)})
            self.assertEqual(self.keys(), [])

    def test_only_an_etag_demands_that_there_is_an_object(self):
        self.put("key", b"old")
        self.assert_fails("PreconditionFailed", self.delete, "key", IfMatch="*", IfMatchSize=0)
        self.delete("key", IfMatch="*")
        for tag in OLD, "*":
            self.assert_fails("NoSuchKey", self.delete, "key", IfMatch=tag)
        self.delete("key", IfMatchSize=3)

    def test_each_key_of_a_batch_has_its_own_condition(self):
        for key in "abcdefg":
            self.put(key, b"old")
        time = self.s3.head_object(**self.at("c"))["LastModified"]
        objects = [
            {"Key": "a", "ETag": OLD},
            {"Key": "b", "ETag": "*"},
            {"Key": "c", "Size": 3, "LastModifiedTime": time},
            {"Key": "d", "ETag": OTHER},
            {"Key": "e", "ETag": ""},
            {"Key": "f", "ETag": OLD, "Size": 4},
            {"Key": "g", "LastModifiedTime": time - timedelta(days=1)},
            {"Key": "h", "ETag": OLD},
        ]
        answer = self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": objects})
        self.assertEqual([it["Key"] for it in answer["Deleted"]], list("abc"))
        errors = {it["Key"]: it["Code"] for it in answer["Errors"]}
        self.assertEqual(errors, dict.fromkeys("defg", "PreconditionFailed") | {"h": "NoSuchKey"})
        self.assertEqual(self.keys(), list("defg"))
