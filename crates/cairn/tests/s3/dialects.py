"""The ways in which ordinary clients ask, and the fields that they look for in an answer."""

import email.utils
import gzip
import re
from xml.etree import ElementTree

from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from intruders import command
from operations import cors
from support import CLUSTER, ENDPOINTS, MIB, BucketTest, etag
from wire import Form, Request, Signed

# The check value of CRC-64/NVME, which is its checksum of these nine digits.
DIGITS, DIGITS_CRC64 = b"123456789", "rosUhgp5mIg="


def list_of_one_part(body, root="CompleteMultipartUpload"):
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag(body)}</ETag></Part>"
    return f"<{root}>{part}</{root.split()[0]}>".encode()


def location_in(answer):
    return ElementTree.fromstring(answer.body).findtext("{*}Location")


class Test(BucketTest):
    def setUp(self):
        super().setUp()
        self.path = f"/{self.bucket}/key"

    def get(self, **headers):
        return Signed("GET", self.path, headers=headers).send()


class Fields(Test):
    def test_a_location_is_a_url_that_leads_to_the_object(self):
        self.s3.put_bucket_acl(Bucket=self.bucket, ACL="public-read")
        upload, parts = self.upload_one_part("a b+c/é", b"in parts")
        url = self.s3.complete_multipart_upload(**upload, **parts)["Location"]
        self.assertEqual(Request("GET", url).send().body, b"in parts")

        created = {"success_action_status": "201"}
        form = self.s3.generate_presigned_post(self.bucket, "a b+c/é", dict(created), [created])
        answer = Form(form).send()
        self.assertEqual((location_in(answer), answer.headers["Location"]), (url, url))

    def test_behind_a_proxy_a_location_has_the_host_and_scheme_that_the_client_used(self):
        upload, _ = self.upload_one_part("key", b"part")
        command("add-host", name="files.example")
        proxied = {"Host": "files.example", "X-Forwarded-Proto": "https"}
        target = f"{self.path}?uploadId={upload['UploadId']}"
        answer = Signed("POST", target, list_of_one_part(b"part"), proxied).send()
        self.assertEqual(location_in(answer), f"https://files.example{self.path}")

    def test_answers_vary_by_origin_as_soon_as_the_bucket_has_rules(self):
        tag = self.put("key")["ETag"]
        self.assertIsNone(self.get().headers["Vary"])
        self.s3.put_bucket_cors(Bucket=self.bucket, **cors("https://album.example"))
        missing = Signed("GET", self.path + "2").send()
        for answer in self.get(), self.get(**{"If-None-Match": tag}), missing:
            self.assertIn("Origin", answer.headers["Vary"], answer.status)

    def test_gets_and_heads_count_the_tags(self):
        def counts():
            answers = (Signed(method, self.path).send() for method in ("GET", "HEAD"))
            return {answer.headers["x-amz-tagging-count"] for answer in answers}

        self.put("key", Tagging="a=1&b=2&c=3")
        self.assertEqual(counts(), {"3"})
        one = {"TagSet": [{"Key": "a", "Value": ""}]}
        self.second.put_object_tagging(**self.at("key"), Tagging=one)
        self.assertEqual(counts(), {"1"})
        self.second.delete_object_tagging(**self.at("key"))
        self.assertEqual(counts(), {None})

    def test_an_object_that_brings_no_checksum_gets_a_crc64(self):
        name, enabled = "x-amz-checksum-crc64nvme", {"x-amz-checksum-mode": "ENABLED"}
        self.assertEqual(Signed("PUT", self.path, DIGITS).send().headers[name], DIGITS_CRC64)
        self.assertEqual(self.get(**enabled).headers[name], DIGITS_CRC64)
        upload, parts = self.upload_one_part("parts", DIGITS)
        self.s3.complete_multipart_upload(**upload, **parts)
        for key in "key", "parts":
            directive = {"CopySource": self.at("parts"), "MetadataDirective": "REPLACE"}
            result = self.s3.copy_object(**self.at(key), **directive)["CopyObjectResult"]
            self.assert_has(result, {"ChecksumCRC64NVME": DIGITS_CRC64, "ChecksumType": "FULL_OBJECT"})

    def test_a_listings_prefix_is_right_whether_or_not_its_reader_decodes_it(self):
        for prefix in "a b/é", "\n":
            self.assertEqual(self.s3.list_objects(Bucket=self.bucket, Prefix=prefix)["Prefix"], prefix)
        answer = Signed("GET", f"/{self.bucket}?encoding-type=url&prefix=a%2B%25").send()
        self.assertIn(b"<Prefix>a%2B%25</Prefix>", answer.body)

    def test_an_upload_that_never_was_is_the_first_thing_wrong_with_a_completion(self):
        parts = {"MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": "odd"}]}}
        complete = self.s3.complete_multipart_upload
        for upload in "none", "abc123":
            self.assert_fails("NoSuchUpload", complete, **self.at("key"), UploadId=upload, **parts)
        self.assert_fails("InvalidPart", complete, **self.upload_one_part("key", b"")[0], **parts)


class Ranges(Test):
    def test_several_or_a_malformed_one_get_the_whole_object(self):
        self.put("key")
        requests = [{"Range": it} for it in ("bytes=0-1,3-4", "bytes=3-2", "bytes=a-b", "lines=1-2")]
        for headers in *requests, {"Range": "bytes=0-1", "range": "bytes=3-4"}:
            url = self.s3.generate_presigned_url("get_object", self.at("key"))
            answer = Request("GET", url, headers=headers).send()
            whole = answer.status, answer.body, answer.headers["Content-Range"]
            self.assertEqual(whole, (200, b"value", None), headers)


class Signing(Test):
    def presign(self, query, headers=None):
        request = AWSRequest("PUT", f"{ENDPOINTS[0]}{self.path}?{query}", headers or {})
        credentials = Credentials(CLUSTER["access_key"], CLUSTER["secret_key"])
        S3SigV4QueryAuth(credentials, "s3", CLUSTER["region"], 60).add_auth(request)
        return request.url

    def test_a_stored_header_in_a_signed_query_is_stored_whatever_its_holder_sends(self):
        url = self.presign("Cache-Control=max-age%3D60&Content-Type=image%2Fsvg%2Bxml")
        for sent in {}, {"Cache-Control": "max-age=999", "Content-Type": "text/html"}:
            self.assertEqual(Request("PUT", url, b"new", sent).send().status, 200)
            expected = {"CacheControl": "max-age=60", "ContentType": "image/svg+xml"}
            self.assert_has(self.s3.head_object(**self.at("key")), expected)

    def test_version_2_cannot_sign_one_so_its_holder_cannot_add_one(self):
        url = self.s3.generate_presigned_url("put_object", self.at("key"))
        for added in "Cache-Control=max-age%3D60", "content-disposition=inline", "Content-Type=a/b":
            self.assertEqual(Request("PUT", f"{url}&{added}", b"new").send().status, 403, added)

    def test_a_signed_header_may_be_in_the_query_alone_but_not_missing(self):
        signed = {"x-amz-meta-place": "the  pier"}
        url = self.presign("X-Amz-Meta-Place=the%20%20pier", signed)
        self.assertEqual(Request("PUT", url, b"new").send().status, 200)
        self.assertEqual(self.s3.head_object(**self.at("key"))["Metadata"], {"place": "the  pier"})
        for forged in url.replace("pier", "dock"), self.presign("a=b", signed):
            self.assertEqual(Request("PUT", forged).send().outcome, (403, "SignatureDoesNotMatch"))

    def test_the_refusal_of_an_unsigned_type_says_how_to_sign_it(self):
        answer = Request("PUT", self.presign("a=b"), b"<svg/>", {"Content-Type": "image/svg+xml"}).send()
        self.assertEqual(answer.outcome, (403, "AccessDenied"))
        self.assertIn(b"signableHeaders", answer.body)

    def test_the_time_may_be_in_date(self):
        self.put("key")
        request = Signed("GET", self.path, headers={"Date": "replaced by the signer"})
        self.assertNotIn("X-Amz-Date", request.headers)
        self.assertEqual(request.send().body, b"value")
        request.headers["Date"] = email.utils.formatdate(0, usegmt=True)
        self.assertIn(request.send().status, (400, 403))

    def test_a_url_that_was_made_to_have_expired_has(self):
        url = re.sub("X-Amz-Expires=60", "X-Amz-Expires=-60", self.presign("a=b"))
        self.assertEqual(Request("PUT", url).send().outcome, (403, "AccessDenied"))


class Bodies(Test):
    def test_a_list_of_parts_may_have_its_other_name(self):
        for root in "CompletedMultipartUpload", 'CompletedMultipartUpload xmlns="urn:a"':
            upload, _ = self.upload_one_part("key", root.encode())
            target, xml = f"{self.path}?uploadId={upload['UploadId']}", list_of_one_part(root.encode(), root)
            misspelt = xml.replace(b"</Part>", b"</Part><part/>")
            self.assertEqual(Signed("POST", target, misspelt).send().outcome, (400, "MalformedXML"))
            self.assertEqual(Signed("POST", target, xml).send().status, 200)
            self.assert_holds("key", root.encode())

    def in_http_chunks(self, body, signed=None):
        request = Signed("PUT", self.path, body if signed is None else signed)
        request.headers |= {"Content-Length": None, "Transfer-Encoding": "chunked"}
        request.body = b"1\r\n%s\r\n%x\r\n%s\r\n0\r\n\r\n" % (body[:1], len(body) - 1, body[1:])
        return request

    def test_a_short_body_needs_no_length(self):
        for body in b"\1" * 16 * MIB, b"short":
            self.assertEqual(self.in_http_chunks(body).send().status, 200)
            self.assert_holds("key", body)
        forged, cut = self.in_http_chunks(b"other", signed=b"signed"), self.in_http_chunks(b"other")
        self.assertEqual(forged.send().outcome, (400, "XAmzContentSHA256Mismatch"))
        self.assertEqual(cut.send(len(cut.body) - 5).outcome, (400, "IncompleteBody"))
        self.assertEqual(self.in_http_chunks(bytes(16 * MIB + 1)).send().outcome, (411, "MissingContentLength"))
        self.assert_holds("key", b"short")

    def test_a_body_with_neither_length_nor_digest_may_be_the_rest_of_a_stream(self):
        self.put("key")
        for digest, status, held in ({}, 411, b"value"), ({"x-amz-checksum-crc64nvme": DIGITS_CRC64}, 200, DIGITS):
            request = Signed("PUT", self.path, DIGITS, {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"} | digest)
            request.headers |= {"Content-Length": None, "Transfer-Encoding": "chunked"}
            request.body = self.in_http_chunks(DIGITS).body
            self.assertEqual(request.send().status, status)
            self.assert_holds("key", held)

    def test_a_write_that_lacks_a_parameter_does_not_act_as_another(self):
        self.put("key")
        for method, meant in ("DELETE", "AbortMultipartUpload"), ("PUT", "CopyObject"), ("PUT", "UploadPart"):
            self.assertEqual(Signed(method, f"{self.path}?x-id={meant}").send().outcome, (400, "InvalidRequest"))
        self.assert_holds("key", b"value")
        copy = Signed("PUT", f"/{self.bucket}/copy?x-id=PutObject", headers={"x-amz-copy-source": self.path})
        self.assertEqual([copy.send().status, Signed("DELETE", f"{self.path}?x-id=DeleteObject").send().status], [200, 204])

    def test_no_other_coding_of_the_transfer_is_stored_as_the_object(self):
        self.put("key")
        request = self.in_http_chunks(gzip.compress(b"new"))
        request.headers["Transfer-Encoding"] = "gzip, chunked"
        self.assertEqual(request.send().outcome, (501, "NotImplemented"))
        self.assert_holds("key", b"value")

    def test_no_checksum_in_a_trailer_of_http_is_dropped(self):
        self.put("key")
        for trailer, status, held in (b"x-amz-checksum-crc32", 501, b"value"), (b"x-trace", 200, b"new"):
            request = self.in_http_chunks(b"new")
            request.body = request.body[:-2] + trailer + b": AQIDBA==\r\n\r\n"
            self.assertEqual(request.send().status, status)
            self.assert_holds("key", held)

    def test_a_body_may_be_called_aws_chunked_if_it_cannot_be_taken_for_chunks(self):
        called = {"Content-Encoding": "gzip, aws-chunked"}
        for body in b"", b"cafe", b"\x1f\x8b2\r\n":
            self.assertEqual(Signed("PUT", self.path, body, called).send().status, 200)
            answer = self.get()
            self.assertEqual((answer.body, answer.headers["Content-Encoding"]), (body, "gzip"))
        for body in b"0\r\n\r\n", b"2;chunk-signature=00\r\nAB\r\n", b"0" * MIB + b"\r\n\r\n":
            answer = Signed("PUT", self.path, body, called).send()
            self.assertEqual(answer.outcome, (400, "InvalidRequest"))
