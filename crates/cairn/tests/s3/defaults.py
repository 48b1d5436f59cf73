"""On a cluster with no [s3] settings."""

from intruders import Key, command
from support import ENDPOINTS, BucketTest, client
from wire import Form, Request

OLD_REGION = client(region_name="us-east-1")
DENIED = 403, "AccessDenied"


class Links(BucketTest):
    def test_version_2_is_refused_with_the_remedy(self):
        self.put("key", b"old")
        get, put = (OLD_REGION.generate_presigned_url(it, self.at("key")) for it in ("get_object", "put_object"))
        for request in Request("GET", get), Request("PUT", put, b"new"), Form(OLD_REGION.generate_presigned_post(self.bucket, "key")):
            answer = request.send()
            self.assertEqual(answer.outcome, DENIED)
            self.assertRegex(answer.body, b"Version 4.*us-east-2.*s3v4.*presigned_v2")
        self.assert_holds("key", b"old")

    def test_default_links_and_forms_work(self):
        self.assertEqual(Request("PUT", self.s3.generate_presigned_url("put_object", self.at("key")), b"new").send().status, 200)
        self.assertEqual(Request("GET", self.s3.generate_presigned_url("get_object", self.at("key"))).send().body, b"new")
        self.assertEqual(Form(self.s3.generate_presigned_post(self.bucket, "key")).send().status, 204)

    def test_the_holder_of_a_default_link_can_drop_no_condition_and_choose_no_length(self):
        self.put("key", b"old")
        for bound in {"IfNoneMatch": "*"}, {"ContentLength": 10}:
            url = self.s3.generate_presigned_url("put_object", self.at("key") | bound)
            self.assertEqual(Request("PUT", url, b"new").send().status, 403)
        self.assert_holds("key", b"old")

    def test_a_default_link_for_attributes_does_not_give_the_object(self):
        self.put("key", b"secret")
        url = self.s3.generate_presigned_url("get_object_attributes", self.at("key") | {"ObjectAttributes": ["ObjectSize"]})
        self.assertIn("?attributes=&", url)
        plain = Request("GET", url.replace("?attributes=&", "?"), headers={"x-amz-object-attributes": "ObjectSize"})
        self.assertEqual(plain.send().outcome, (403, "SignatureDoesNotMatch"))

    def test_each_client_finds_the_bucket_in_its_own_region(self):
        for s3, region, location in (OLD_REGION, "us-east-1", None), (self.s3, "us-east-2", "us-east-2"):
            self.assertEqual(s3.head_bucket(Bucket=self.bucket)["BucketRegion"], region)
            self.assertEqual(s3.get_bucket_location(Bucket=self.bucket)["LocationConstraint"], location)
        OLD_REGION.create_bucket(Bucket=self.bucket)
        self.assert_fails("BucketAlreadyOwnedByYou", self.s3.create_bucket, Bucket=self.bucket)
        self.s3.create_bucket(Bucket=f"{self.bucket}-2", CreateBucketConfiguration={"LocationConstraint": "us-east-2"})


class BelowLevel4(BucketTest):
    def test_version_2_still_works(self):
        self.assertEqual(Form(OLD_REGION.generate_presigned_post(self.bucket, "key"), b"new").send().status, 204)
        url = OLD_REGION.generate_presigned_url("get_object", self.at("key"))
        self.assertIn("AWSAccessKeyId=", url)
        self.assertEqual(Request("GET", url).send().body, b"new")


class Pages(BucketTest):
    def sandbox(self, **overrides):
        answer = self.s3.get_object(**self.at("key"), **overrides)
        return answer["ResponseMetadata"]["HTTPHeaders"].get("content-security-policy")

    def test_only_what_can_run_a_script_is_sandboxed(self):
        active = ["text/html", "TEXT/HTML; charset=utf-8", "image/svg+xml", "application/xml", "image/png, text/html", "unknown/unknown"]
        for kind in [*active, "application/pdf", "image/jpeg", "video/mp4", "text/plain"]:
            self.put("key", ContentType=kind)
            self.assertEqual(self.sandbox(), "sandbox" if kind in active else None, kind)
        self.assertEqual(self.sandbox(ResponseContentType="text/html"), "sandbox")


class Rights(BucketTest):
    def test_an_unlisted_bucket_reads_as_public_and_writing_that_back_does_not_list_it(self):
        command("set-public", bucket=self.bucket, public="unlisted")
        acl = self.s3.get_bucket_acl(Bucket=self.bucket)
        self.assertIn("AllUsers", str(acl["Grants"]))
        self.s3.put_bucket_acl(Bucket=self.bucket, AccessControlPolicy={it: acl[it] for it in ("Grants", "Owner")})
        self.assertEqual(Request("GET", f"{ENDPOINTS[0]}/{self.bucket}").send().outcome, DENIED)

    def test_a_revocation_can_be_repeated_and_an_unknown_key_has_none(self):
        key = Key()
        key.revoke()
        key.revoke()
        self.assertRaises(AssertionError, command, "revoke-key", id="CKNEVERMADE")

    def test_a_withdrawal_from_all_buckets_names_those_that_the_key_still_owns(self):
        key = Key(creates=True)
        key.s3.create_bucket(Bucket=f"{self.bucket}-own")
        self.assertIn(f"{self.bucket}-own", command("withdraw", id=key.id, bucket="*")["message"])
