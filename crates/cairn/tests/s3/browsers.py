"""What a web page does: requests from another origin, and uploads from a form."""

import os
from urllib.parse import parse_qsl, urlsplit

from botocore.config import Config
from support import ENDPOINTS, MIB, BucketTest, b64, client, etag
from wire import Form, Request, crc32

RULES = [
    {
        "ID": "uploads",
        "AllowedOrigins": ["https://*.example.com"],
        "AllowedMethods": ["PUT", "GET"],
        "AllowedHeaders": ["Content-Type", "x-amz-meta-*"],
        "ExposeHeaders": ["ETag"],
        "MaxAgeSeconds": 600,
    },
    {"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]},
]
OURS, OTHER = "https://app.example.com", "https://example.org"


def granted(answer):
    prefix, headers = "access-control-", answer.headers.items()
    return {name.removeprefix(prefix): value for name, value in headers if name.startswith(prefix)}


class Cors(BucketTest):
    def configure(self, rules):
        self.s3.put_bucket_cors(Bucket=self.bucket, CORSConfiguration={"CORSRules": rules})

    def preflight(self, origin, method, names=None):
        headers = {
            "Origin": origin,
            "Access-Control-Request-Method": method,
            "Access-Control-Request-Headers": names,
        }
        return Request("OPTIONS", f"{ENDPOINTS[0]}/{self.bucket}/key", headers=headers).send()

    def test_rules_are_stored_and_deleted(self):
        self.configure(RULES)
        self.assertEqual(self.second.get_bucket_cors(Bucket=self.bucket)["CORSRules"], RULES)
        self.s3.delete_bucket_cors(Bucket=self.bucket)
        self.assert_fails("NoSuchCORSConfiguration", self.third.get_bucket_cors, Bucket=self.bucket)
        self.assertEqual(self.preflight(OURS, "GET").outcome, (403, "AccessForbidden"))

    def test_a_stranger_cannot_make_the_head_of_an_answer_long(self):
        self.configure(RULES)
        origin, name = "https://" + "a" * 280 + ".example.com", "x-amz-meta-" + "a" * 3061
        longest = self.preflight(origin, "PUT", name)
        self.assertEqual(longest.status, 200)
        self.assertLess(len(str(longest.headers)), 4000)
        self.assertEqual(self.preflight(origin, "PUT", name + "a").status, 403)
        self.assertEqual(self.preflight(origin.replace("//", "//a"), "PUT", name).status, 403)

    def test_bad_rules_are_refused(self):
        for bad in (
            {"AllowedMethods": ["PATCH"]},
            {"AllowedOrigins": ["*.*"]},
            {"ExposeHeaders": ["*"]},
        ):
            self.assert_fails("InvalidRequest", self.configure, [RULES[1] | bad])
        for count in 0, 101:
            self.assert_fails("MalformedXML", self.configure, [RULES[1]] * count)

    def test_a_preflight_gets_the_first_rule_that_allows_all_of_it(self):
        self.configure(RULES)
        expected = {
            "allow-origin": OURS,
            "allow-credentials": "true",
            "allow-methods": "PUT, GET",
            "allow-headers": "content-type, x-amz-meta-a",
            "expose-headers": "ETag",
            "max-age": "600",
        }
        self.assertEqual(
            granted(self.preflight(OURS, "PUT", "content-type,X-Amz-Meta-A")), expected
        )
        self.assertEqual(
            granted(self.preflight(OTHER, "GET")), {"allow-origin": "*", "allow-methods": "GET"}
        )
        for denied in (
            (OTHER, "PUT"),
            (f"{OURS}.org", "PUT"),
            (OURS, "DELETE"),
            (OURS, "PUT", "range"),
        ):
            answer = self.preflight(*denied)
            self.assertEqual((answer.outcome, granted(answer)), ((403, "AccessForbidden"), {}))
        self.assertEqual(self.preflight(None, "GET").outcome, (400, "BadRequest"))

    def test_answers_and_errors_are_shown_to_allowed_pages_and_still_need_a_signature(self):
        self.configure(RULES)
        url = self.s3.generate_presigned_url("put_object", self.at("key"))
        for target, origin, status, allowed in (
            (url, OURS, 200, OURS),
            (url, OTHER, 200, None),
            (url.partition("?")[0], OURS, 403, OURS),
        ):
            answer = Request("PUT", target, b"value", {"Origin": origin}).send()
            self.assertEqual(
                (answer.status, granted(answer).get("allow-origin")), (status, allowed)
            )
            self.assertIn("Origin", answer.headers["Vary"])


class Forms(BucketTest):
    version_4 = client(config=Config(signature_version="s3v4"))

    def presign(self, key="key", fields=None, conditions=(), signer=version_4, **options):
        limits = [{name: value} for name, value in (fields or {}).items()] + list(conditions)
        return signer.generate_presigned_post(self.bucket, key, fields, limits, **options)

    def assert_refused(self, form, status, code):
        self.assertEqual(form.send().outcome, (status, code))
        self.assertEqual(self.keys(), [])

    def test_a_file_of_any_size_is_stored_with_either_signature(self):
        for signer in self.s3, self.version_4:
            for size in 0, 5000, 16 * MIB - 100, 17 * MIB:
                body = os.urandom(size)
                answer = Form(self.presign("in/${filename}", signer=signer), body, "a ü.txt").send()
                self.assertEqual((answer.status, answer.headers["ETag"]), (204, etag(body)))
                self.assert_holds("in/a ü.txt", body)

    def test_fields_are_stored_as_the_headers_of_a_put_would_be(self):
        fields = {
            "Content-Type": "image/png",
            "x-amz-meta-by": "form",
            "acl": "private",
            "tagging": "<Tagging><TagSet><Tag><Key>a b</Key><Value>&amp;</Value></Tag></TagSet></Tagging>",
            "x-amz-checksum-crc32": crc32(b"file"),
        }
        self.assertEqual(
            Form(self.presign(fields=fields), extra={"x-ignore-me": ""}).send().status, 204
        )
        stored = {
            "ContentType": "image/png",
            "Metadata": {"by": "form"},
            "ChecksumCRC32": crc32(b"file"),
        }
        self.assert_has(self.s3.head_object(**self.at("key"), ChecksumMode="ENABLED"), stored)
        self.assertEqual(
            self.s3.get_object_tagging(**self.at("key"))["TagSet"], [{"Key": "a b", "Value": "&"}]
        )

    def test_the_form_chooses_its_answer(self):
        for asked, status in ("200", 200), ("404", 204), ("201", 201):
            answer = Form(self.presign("a&b", {"success_action_status": asked})).send()
            self.assertEqual(answer.status, status)
        self.assertIn(b"<Key>a&amp;b</Key>", answer.body)
        answer = Form(self.presign("a&b", {"success_action_redirect": f"{OURS}/done?n=1"})).send()
        told = {"n": "1", "bucket": self.bucket, "key": "a&b", "etag": etag(b"file")}
        self.assertEqual(
            (answer.status, dict(parse_qsl(urlsplit(answer.headers["Location"]).query))),
            (303, told),
        )

    def test_a_field_after_the_file_never_becomes_part_of_it(self):
        after = {"submit": "Upload", "key": "other"}
        self.assert_refused(
            Form(self.presign(), bytes(17 * MIB), after=after), 400, "MalformedPOSTRequest"
        )
        self.assertEqual(Form(self.presign(), after=after).send().status, 204)
        self.assert_holds("key", b"file")

    def test_nothing_outside_the_policy_gets_in(self):
        limits = [["starts-with", "$Content-Type", "image/"], ["content-length-range", 2, 4]]
        signed = self.presign("in/${filename}", conditions=limits)
        fine = {"Content-Type": "image/png"}
        for extra in (
            {},
            {"Content-Type": "text/html"},
            {"Content-Type": "image/png, text/html"},
            fine | {"key": "out/file"},
            fine | {"x-amz-meta-unmentioned": ""},
            fine | {"success_action_redirect": OTHER},
        ):
            self.assert_refused(Form(signed, extra=extra), 403, "AccessDenied")
        self.assert_refused(Form(signed, b"1", extra=fine), 400, "EntityTooSmall")
        for size in 5, 17 * MIB:
            self.assert_refused(Form(signed, bytes(size), extra=fine), 400, "EntityTooLarge")
        self.s3.create_bucket(Bucket=f"{self.bucket}-2")
        self.assert_refused(
            Form(signed | {"url": signed["url"] + "-2"}, extra=fine), 403, "AccessDenied"
        )
        self.assertEqual(Form(signed, extra=fine).send().status, 204)

    def test_a_policy_must_be_signed_and_in_date(self):
        for signer in self.s3, self.version_4:
            signed = self.presign(signer=signer)
            wider = {"policy": self.presign("${filename}", signer=signer)["fields"]["policy"]}
            self.assert_refused(Form(signed, extra=wider), 403, "SignatureDoesNotMatch")
            self.assert_refused(Form(signed | {"fields": {"key": "key"}}), 403, "AccessDenied")
            self.assert_refused(
                Form(self.presign(signer=signer, ExpiresIn=-5)), 403, "AccessDenied"
            )
            self.assert_refused(
                Form(self.presign(signer=signer, ExpiresIn=8 * 86400)), 400, "InvalidPolicyDocument"
            )

    def test_what_a_put_would_refuse_is_refused(self):
        for fields, status, code in (
            ({"x-amz-server-side-encryption": "aws:kms"}, 501, "NotImplemented"),
            ({"acl": "public-read"}, 501, "NotImplemented"),
            ({"Content-MD5": b64(bytes(16))}, 400, "BadDigest"),
            ({"x-amz-meta-long": "x" * 3000}, 400, "MetadataTooLarge"),
            ({"x-ignore-long": "x" * 21000}, 400, "MaxPostPreDataLengthExceededError"),
        ):
            self.assert_refused(Form(self.presign(fields=fields)), status, code)
        self.assert_refused(Form(self.presign("k" * 1025)), 400, "KeyTooLongError")
        for size in 5000, 17 * MIB:
            form = Form(self.presign(), bytes(size))
            self.assertEqual(form.send(len(form.body) - 1).outcome, (400, "IncompleteBody"))
        self.assertEqual(self.keys(), [])
