"""Bad input gets S3's own error code, nothing of it becomes visible, and the earlier value stays."""

import datetime
import hashlib
import os
import random
import socket
import time
from unittest import mock
from urllib.parse import parse_qsl, quote, urlencode, urlsplit

from botocore.config import Config
from support import ENDPOINTS, KIB, MIB, BucketTest, b64, client
from wire import (
    SIGNED_CHUNKS,
    SIGNED_CHUNKS_AND_TRAILER,
    UNSIGNED_CHUNKS,
    Answer,
    Chunked,
    Request,
    Signed,
    crc32,
    sha256,
)

CHUNK_MODES = UNSIGNED_CHUNKS, SIGNED_CHUNKS, SIGNED_CHUNKS_AND_TRAILER
UNSIGNED = {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"}
WEEK_S = 7 * 24 * 3600

# One is sent to the replicas in a single call, and the other is streamed to them.
BODIES = os.urandom(3000), os.urandom(3 * MIB)


def thirds(body):
    size = len(body) // 3
    return [body[:size], body[size : 2 * size], body[2 * size :]]


def clock_moved_by(**amount):
    """For as long as this is entered, botocore signs with a wrong time."""
    then = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(**amount)
    return mock.patch("botocore.auth.get_current_datetime", return_value=then)


class WithEarlierValue(BucketTest):
    def setUp(self):
        super().setUp()
        self.path = f"/{self.bucket}/key"
        self.put("key", b"earlier")

    def assert_unchanged(self):
        self.assert_holds("key", b"earlier")
        self.assertEqual(self.keys(), ["key"])

    def assert_refused(self, request, status, code, body_bytes=None):
        self.assertEqual(request.send(body_bytes).outcome, (status, code))
        self.assert_unchanged()


class Signatures(WithEarlierValue):
    version_4 = client(config=Config(signature_version="s3v4"))

    def presigned(self, presigner, seconds=60):
        return Request(
            "PUT", presigner.generate_presigned_url("put_object", self.at("key"), seconds), b"new"
        )

    def test_a_wrong_key_scope_or_time(self):
        put = lambda **wrong: Signed("PUT", self.path, b"new", **wrong)
        self.assert_refused(put(secret_key="wrong"), 403, "SignatureDoesNotMatch")
        self.assert_refused(put(access_key="unknown"), 403, "InvalidAccessKeyId")
        self.assert_refused(put(region="eu-west-1"), 400, "AuthorizationHeaderMalformed")
        self.assert_refused(put(service="sts"), 400, "AuthorizationHeaderMalformed")
        for minutes in -20, 20:
            with clock_moved_by(minutes=minutes):
                request = put()
            self.assert_refused(request, 403, "RequestTimeTooSkewed")

    def test_no_signature_or_one_of_version_2_in_a_header(self):
        for authorization, status, code in (
            (None, 403, "AccessDenied"),
            ("AWS key:c2ln", 400, "InvalidRequest"),
        ):
            request = Signed("PUT", self.path, b"new")
            request.headers["Authorization"] = authorization
            self.assert_refused(request, status, code)

    def test_a_request_changed_after_it_was_signed(self):
        for change in [
            lambda request: setattr(request, "method", "DELETE"),
            lambda request: setattr(request, "target", self.path + "2"),
            lambda request: setattr(request, "target", self.path + "?x-id=PutObject"),
            lambda request: request.headers.update({"x-amz-meta-a": "c"}),
            lambda request: request.headers.update({"X-Amz-Meta-A": "twice"}),
            lambda request: request.headers.update({"Host": "elsewhere"}),
            lambda request: request.headers.update(
                {"Authorization": request.headers["Authorization"][:-2]}
            ),
        ]:
            request = Signed("PUT", self.path, headers={"x-amz-meta-a": "b"})
            change(request)
            self.assert_refused(request, 403, "SignatureDoesNotMatch")

    def test_a_header_that_is_signed_over_and_over(self):
        request = Signed("PUT", self.path, b"new", {"a": "v" * 30 * KIB})
        repeated = request.headers["Authorization"].replace("=a;", "=" + "a;" * 15_000)
        request.headers["Authorization"] = repeated
        self.assert_refused(request, 403, "AccessDenied")

    def test_an_unsigned_header_cannot_turn_a_put_into_a_copy(self):
        secret = f"{self.bucket}-secret"
        self.s3.create_bucket(Bucket=secret)
        self.s3.put_object(Bucket=secret, Key="key", Body=b"secret")
        for request, code in [
            (Signed("PUT", self.path), "AccessDenied"),
            (self.presigned(self.version_4), "AccessDenied"),
            (self.presigned(self.s3), "SignatureDoesNotMatch"),
        ]:
            request.body = b""
            request.headers["x-amz-copy-source"] = f"{secret}/key"
            self.assert_refused(request, 403, code)

    def test_a_presigned_url_cannot_be_changed(self):
        for presigner in self.s3, self.version_4:
            for old, new in (
                ("/key?", "/other?"),
                ("?", "?x-amz-meta-a=b&"),
                ("?", "?partNumber=1&uploadId=1&"),
            ):
                request = self.presigned(presigner)
                request.target = request.target.replace(old, new)
                self.assert_refused(request, 403, "SignatureDoesNotMatch")

    def download(self, presigner, **overrides):
        overrides = {f"Response{name}": value for name, value in overrides.items()}
        return presigner.generate_presigned_url("get_object", self.at("key") | overrides)

    def test_no_join_or_split_of_version_2_overrides_runs_an_object_or_drops_its_disposition(self):
        both = self.download(self.s3, ContentDisposition="attachment", ContentType="text/plain")
        forgeries = [both.replace("&response-content-type=", "%26response-content-type%3D")]
        for name, chosen in [
            ("ContentDisposition", "inline; filename=a&response-content-type=text/html"),
            ("ContentDisposition", "attachment; filename=a&response-content-type=image/svg+xml"),
            ("ContentDisposition", "inline; filename=a&response-content-type=&response-expires=0"),
            ("CacheControl", "private&response-content-disposition=inline"),
            ("CacheControl", "private&response-content-disposition=attachments"),
        ]:
            url = self.download(self.s3, **{name: chosen})
            forgeries.append(url.replace("%26", "&").replace("%3D", "="))
        for forged in forgeries:
            answer = Request("GET", forged).send()
            self.assertEqual(answer.outcome, (403, "AccessDenied"), forged)

    def test_ordinary_download_links_have_their_overrides(self):
        named = 'attachment; filename="Q&A"'
        for presigner, overrides in [
            (self.s3, {"ContentDisposition": named}),
            (self.s3, {"ContentType": "text/html"}),
            (self.version_4, {"ContentDisposition": "inline", "ContentType": "Application/PDF"}),
            (self.version_4, {"CacheControl": "private", "ContentDisposition": named, "ContentType": "text/csv"}),
            (self.version_4, {"ContentDisposition": named, "ContentType": "text/html"}),
        ]:
            answer = Request("GET", self.download(presigner, **overrides)).send()
            sent = {name.replace("-", ""): value for name, value in answer.headers.items()}
            self.assert_has(sent, {name.lower(): value for name, value in overrides.items()})

    def test_a_line_feed_in_chosen_text_does_not_turn_a_version_2_url_to_another_object(self):
        later = int(time.time()) + 3600
        chosen = {"ContentType": f"image/png\n{later}\n{self.path}?tagging="}
        url = self.s3.generate_presigned_url("put_object", self.at("mine") | chosen)
        query = dict(parse_qsl(urlsplit(url).query))
        rest = f"\n{query['Expires']}\n/{self.bucket}/mine"
        query |= {"content-type": "image/png", "Expires": later, "tagging": rest}
        tags = b"<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>"
        forged = Request("PUT", f"{ENDPOINTS[0]}{self.path}?{urlencode(query)}", tags)
        self.assert_refused(forged, 403, "AccessDenied")

    def test_a_line_feed_in_chosen_text_does_not_turn_a_version_2_put_into_a_copy(self):
        chosen = {"ACL": f"private\nx-amz-copy-source:{self.path}"}
        url = self.s3.generate_presigned_url("put_object", self.at("mine") | chosen)
        forged = url.replace("%0Ax-amz-copy-source%3A", "&x-amz-copy-source=")
        self.assert_refused(Request("PUT", forged), 403, "AccessDenied")

    def test_an_empty_content_type_leaves_no_browser_to_guess(self):
        for presigner in self.s3, self.version_4:
            request = self.presigned(presigner)
            request.headers["Content-Type"] = ""
            self.assertEqual(request.send().status, 200)
            self.assertEqual(self.s3.head_object(**self.at("key"))["ContentType"], "binary/octet-stream")

    def test_the_holder_of_a_presigned_put_cannot_choose_how_browsers_treat_the_object(self):
        pages = "text/html", "image/svg+xml", "image/png,text/html", "application/unknown", "png", "*/*"
        added = [(self.version_4, {"Content-Type": it}) for it in pages]
        for name in "Content-Disposition", "Content-Encoding", "Cache-Control", "Expires":
            added += [(presigner, {name: "chosen"}) for presigner in (self.s3, self.version_4)]
        for presigner, headers in added:
            request = self.presigned(presigner)
            request.headers |= headers
            self.assert_refused(request, 403, "AccessDenied")
        harmless = [({}, it) for it in ("image/jpeg", "image/*", "text/rtf")]
        for signed, sent in *harmless, ({"ContentType": "text/html"}, "text/html"):
            url = self.version_4.generate_presigned_url("put_object", self.at("key") | signed)
            self.assertEqual(Request("PUT", url, b"new", {"Content-Type": sent}).send().status, 200)
            self.assertEqual(self.s3.head_object(**self.at("key"))["ContentType"], sent)

    def test_a_presigned_url_expires_and_lasts_a_week_at_most(self):
        expiring = self.presigned(self.version_4, 1), self.presigned(self.s3, 1)
        time.sleep(2.1)
        for request in expiring:
            self.assert_refused(request, 403, "AccessDenied")
        for request in (
            self.presigned(self.version_4, WEEK_S + 1),
            self.presigned(self.s3, WEEK_S + 3600),
        ):
            self.assert_refused(request, 400, "AuthorizationQueryParametersError")
        for presigner in self.s3, self.version_4:
            self.assertEqual(self.presigned(presigner, WEEK_S).send().status, 200)


class Bodies(WithEarlierValue):
    def test_a_wrong_digest_or_checksum(self):
        for headers, code in [
            ({"X-Amz-Content-SHA256": sha256(b"other")}, "XAmzContentSHA256Mismatch"),
            ({"X-Amz-Content-SHA256": "nonsense"}, "InvalidArgument"),
            ({"Content-MD5": b64(hashlib.md5(b"other").digest())}, "BadDigest"),
            ({"Content-MD5": "c2hvcnQ="}, "InvalidDigest"),
            ({"x-amz-checksum-crc32": b64(b"x" * 4)}, "BadDigest"),
            ({"x-amz-checksum-crc32c": b64(b"x" * 4)}, "BadDigest"),
            ({"x-amz-checksum-crc64nvme": b64(b"x" * 8)}, "BadDigest"),
            ({"x-amz-checksum-sha1": b64(bytes(20))}, "BadDigest"),
            ({"x-amz-checksum-sha256": b64(bytes(32))}, "BadDigest"),
            ({"x-amz-checksum-sha256": b64(bytes(4))}, "BadDigest"),
            ({"x-amz-trailer": "x-amz-checksum-crc32"}, "MalformedTrailerError"),
        ]:
            for body in b"", *BODIES:
                with self.subTest(headers, size=len(body)):
                    self.assert_refused(Signed("PUT", self.path, body, headers), 400, code)

    def test_a_bad_part_leaves_the_earlier_part(self):
        upload = self.at("key") | {
            "UploadId": self.s3.create_multipart_upload(**self.at("key"))["UploadId"]
        }
        tag = self.s3.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]
        path = f"{self.path}?partNumber=1&uploadId={upload['UploadId']}"
        for body in BODIES:
            self.assert_refused(
                Signed("PUT", path, body, {"x-amz-checksum-crc32": crc32(b"")}), 400, "BadDigest"
            )
            self.assert_refused(
                Signed("PUT", path, body, UNSIGNED), 400, "IncompleteBody", len(body) - 1
            )
        self.assertEqual([part["ETag"] for part in self.s3.list_parts(**upload)["Parts"]], [tag])

    def test_a_body_cut_short(self):
        for body in BODIES:
            for sent in 0, len(body) // 2, len(body) - 1:
                self.assert_refused(
                    Signed("PUT", self.path, body, UNSIGNED), 400, "IncompleteBody", sent
                )
                Signed("PUT", self.path + "-new", body, UNSIGNED).begin(sent).close()
                self.assert_unchanged()

    def test_a_body_without_a_length(self):
        request = Signed("PUT", self.path, b"", UNSIGNED)
        request.headers["Content-Length"] = None
        self.assert_refused(request, 411, "MissingContentLength")

    def test_a_body_in_chunks_that_is_longer_than_its_signed_length(self):
        chunks = b"6\r\nlonger\r\n0\r\n\r\n"
        request = Signed("PUT", self.path, chunks, UNSIGNED | {"Content-Length": "4"})
        request.headers["Transfer-Encoding"] = "chunked"
        self.assertIn(request.send().status, (400, 403, 411))
        request.headers |= {"X-Forwarded-Transfer-Encoding": "chunked", "Content-MD5": b64(hashlib.md5(b"longer").digest())}
        self.assertIn(request.send().status, (400, 403, 411))
        self.assert_unchanged()

    def test_aws_chunked_bodies_that_are_right_are_stored_without_their_framing(self):
        for mode in CHUNK_MODES:
            for body in BODIES:
                self.put("key", b"earlier")
                self.assertEqual(Chunked(self.path, thirds(body), mode).send().status, 200)
                self.assert_holds("key", body)

    def test_an_aws_chunked_body_cut_short_inside_a_whole_http_body(self):
        for mode in CHUNK_MODES:
            for body in BODIES:
                request = Chunked(self.path, thirds(body), mode)
                for frames in range(len(request.frames)):
                    for more in b"", request.frames[frames][:2]:
                        request.body = b"".join(request.frames[:frames]) + more
                        self.assert_refused(request, 400, "IncompleteBody")

    def test_an_aws_chunked_body_of_another_length_than_declared(self):
        for mode in CHUNK_MODES:
            for body in BODIES:
                for declared in len(body) - 1, len(body) + 1:
                    self.assert_refused(
                        Chunked(self.path, thirds(body), mode, declared), 400, "IncompleteBody"
                    )

    def test_a_wrong_or_missing_trailing_checksum(self):
        for body in BODIES:
            for mode in UNSIGNED_CHUNKS, SIGNED_CHUNKS_AND_TRAILER:
                self.assert_refused(
                    Chunked(self.path, [body], mode, checksum=crc32(b"")), 400, "BadDigest"
                )
                request = Chunked(self.path, [body], mode)
                request.body = request.body.partition(b"x-amz-checksum-crc32:")[0] + b"\r\n"
                self.assert_refused(request, 400, "MalformedTrailerError")

    def test_signed_chunks_cannot_be_changed_or_reordered(self):
        for body in BODIES:
            request = Chunked(self.path, thirds(body), SIGNED_CHUNKS_AND_TRAILER)
            one, two, three, ending = request.frames
            flipped = two[:-3] + bytes([two[-3] ^ 1]) + two[-2:]
            unsigned = two.partition(b";")[0] + b"\r\n" + two.partition(b"\r\n")[2]
            other_trailer = ending.replace(crc32(body).encode(), crc32(b"").encode())
            for frames in (
                (one, flipped, three, ending),
                (two, one, three, ending),
                (one, unsigned, three, ending),
            ):
                request.body = b"".join(frames)
                self.assert_refused(request, 403, "SignatureDoesNotMatch")
            request.body = one + two + three + other_trailer
            self.assert_refused(request, 403, "SignatureDoesNotMatch")


class Requests(WithEarlierValue):
    def test_a_key_over_1024_bytes(self):
        for key in "k" * 1025, "%C3%A9" * 513:
            self.assert_refused(
                Signed("PUT", f"/{self.bucket}/{key}", b"new"), 400, "KeyTooLongError"
            )

    def test_a_key_that_is_not_utf8(self):
        self.assert_refused(Signed("PUT", f"/{self.bucket}/%FF", b"new"), 400, "InvalidURI")

    def test_metadata_that_is_not_ascii_comes_back_encoded(self):
        self.assertEqual(Signed("PUT", self.path, headers={"x-amz-meta-a": "ü"}).send().status, 200)
        self.assertEqual(
            self.s3.head_object(**self.at("key"))["Metadata"], {"a": "=?UTF-8?B?w7w=?="}
        )

    def test_too_much_metadata(self):
        request = Signed("PUT", self.path, b"new", {"x-amz-meta-a": "v" * 2 * KIB})
        self.assert_refused(request, 400, "MetadataTooLarge")

    def test_malformed_xml(self):
        upload = self.s3.create_multipart_upload(**self.at("key"))["UploadId"]
        delete = b"<Delete><Object><Key>key</Key></Object></Delete>"
        for xml in b"nonsense", b"\xff", delete[:-3], delete + b"<More/>", b"<a>" * 100_000:
            self.assert_refused(Signed("POST", f"/{self.bucket}?delete", xml), 400, "MalformedXML")
            self.assert_refused(
                Signed("POST", f"{self.path}?uploadId={upload}", xml), 400, "MalformedXML"
            )
            self.assert_refused(Signed("PUT", "/never-made", xml), 400, "MalformedXML")

    def test_a_batch_delete_that_is_not_what_was_meant(self):
        path, delete = f"/{self.bucket}?delete", b"<Delete><Object><Key>key</Key></Object></Delete>"
        self.assert_refused(
            Signed("POST", path, delete, {"Content-MD5": b64(bytes(16))}), 400, "BadDigest"
        )
        self.assert_refused(
            Signed("POST", path, delete, {"x-amz-checksum-crc32": crc32(b"")}), 400, "BadDigest"
        )
        self.assert_refused(
            Signed("POST", path, delete + bytes(5 * MIB)), 400, "MaxMessageLengthExceeded"
        )
        self.assert_refused(
            Signed("POST", path, delete.replace(b"key", b"key<![CDATA[2]]>")), 501, "NotImplemented"
        )

    def test_a_bad_range(self):
        for asked in "bytes=7-", "bytes=7-9", "bytes=-0":
            self.assert_refused(
                Signed("GET", self.path, headers={"Range": asked}), 416, "InvalidRange"
            )
        answer = Signed("GET", self.path, headers={"Range": "bytes=7-"}).send()
        self.assertEqual(answer.headers["Content-Range"], "bytes */7")

    def test_a_resumed_download_is_never_given_the_rest_of_another_object(self):
        tag = self.s3.head_object(**self.at("key"))["ETag"]
        resume = Signed("GET", self.path, headers={"Range": "bytes=3-", "If-Range": tag})
        self.assertEqual(resume.send().body, b"lier")
        self.put("key", b"another")
        answer = resume.send()
        self.assertEqual((answer.status, answer.body), (200, b"another"))

    def test_a_request_is_never_taken_for_a_simpler_one(self):
        for method, query in (
            ("DELETE", "acl"),
            ("PUT", "uploadId=1"),
            ("PUT", "partNumber=1"),
            ("PATCH", ""),
        ):
            self.assert_refused(Signed(method, f"{self.path}?{query}"), 501, "NotImplemented")
        self.assert_refused(Signed("DELETE", f"/{self.bucket}%2Fkey"), 400, "InvalidBucketName")
        form = {"Content-Type": "multipart/form-data; boundary=b"}
        self.assert_refused(
            Signed("POST", f"/{self.bucket}", b"--b--", form), 400, "InvalidArgument"
        )

    def test_no_part_of_a_request_is_passed_over(self):
        def unsigned(request, **headers):
            request.headers |= {name.replace("_", "-"): value for name, value in headers.items()}
            return request

        get = lambda query="", **headers: unsigned(Signed("GET", self.path + query), **headers)
        put = lambda headers, body=b"new": Signed("PUT", self.path, body, headers)
        source = {"x-amz-copy-source": self.path}
        copy = lambda name, value: Signed("PUT", self.path + "2", b"", source | {name: value})
        md5 = lambda body: b64(hashlib.md5(body).digest())
        twice = put({"x-amz-checksum-crc32": f"{crc32(b'new')},{crc32(b'other')}"})
        twice.headers["x-amz-checksum-crc32"] = crc32(b"new")
        since = "x-amz-copy-source-if-unmodified-since"
        upload, parts = self.upload_one_part("key", b"new")
        tag = parts["MultipartUpload"]["Parts"][0]["ETag"]
        listed = f"<Part><PartNumber>1</PartNumber><ETag>{tag}</ETag></Part>"
        listed = f"<CompleteMultipartUpload>{listed}</CompleteMultipartUpload>".encode()
        complete = lambda it: Signed("POST", f"{self.path}?uploadId={upload['UploadId']}", listed, it)
        for status, request in [
            (400, put({"Content-Encoding": "aws-chunked"}, b"2\r\nAB\r\n0\r\n\r\n")),
            (400, copy(since, "Wed, 31 Dec 1969 00:00:00 GMT")),
            (400, copy(since, "Tue, 01 Jan 2001 00:00:00 GMT")),
            (400, get(If_Unmodified_Since="yesterday")),
            (400, get(If_Match="“0123”")),
            (400, get(Range="bytes=5-", If_Range="“0123”")),
            (400, unsigned(put({}), Content_MD5=md5(b"new"), content_md5=md5(b"other"))),
            (400, unsigned(twice, X_Amz_Checksum_Crc32=crc32(b"other"))),
            (400, Signed("PUT", f"/{self.bucket}-2?x-cairn-grouping-depth=999")),
            (400, get("?x-cairn-read=nonsense")),
            (501, copy("x-amz-sdk-checksum-algorithm", "NONSENSE")),
            (501, complete({"x-amz-checksum-algorithm": "NONSENSE"})),
            (501, complete({"x-amz-checksum-type": "NONSENSE"})),
            (400, complete({"x-amz-checksum-algorithm": "SHA256"})),
        ]:
            with self.subTest(request.head()):
                self.assertEqual(request.send().status, status)
        self.assert_unchanged()

    def test_a_possibly_stale_read_of_a_healthy_cluster_is_fresh(self):
        self.assertEqual(
            Signed("GET", self.path, headers={"x-cairn-read": "possibly-stale"}).send().body,
            b"earlier",
        )
        self.assert_refused(
            Signed("GET", self.path, headers={"x-cairn-read": "typo"}), 400, "InvalidArgument"
        )

    def test_a_connection_is_closed_if_it_expected_100_continue_and_got_none(self):
        # botocore would take the status of this answer for that of the next, and hang.
        with Signed("PUT", "/no-such-bucket/key", b"new", {"Expect": "100-continue"}).begin(0) as connection:
            self.assertEqual(Answer(connection, "PUT").headers["Connection"], "close")

    def test_a_proxy_may_remove_a_signed_expect(self):
        for spelling in "100-continue", "100-Continue":
            put = Signed("PUT", self.path, b"new", {"Expect": spelling})
            del put.headers["Expect"]
            with put.begin() as connection:
                self.assertEqual(Answer(connection, "PUT").status, 200)

    def test_an_empty_body_gets_its_100_continue(self):
        # To close the connection is not enough, as a proxy keeps its client's open.
        for path, status in (self.path, 200), ("/no-such-bucket/key", 404):
            with Signed("PUT", path, b"", {"Expect": "100-continue"}).begin() as connection:
                self.assertEqual(connection.recv(25), b"HTTP/1.1 100 Continue\r\n\r\n")
                self.assertEqual(Answer(connection, "PUT").status, status)

    def test_garbage_closes_only_its_own_connection(self):
        get = Signed("GET", self.path)
        with get.begin() as bystander:
            Answer(bystander, "GET")
            for garbage in b"\x00" + os.urandom(1000), b"GET / HTTP/1.1\r\nHost: " + b"a" * MIB:
                with socket.create_connection(get.address, timeout=120) as connection:
                    try:
                        connection.sendall(garbage)
                        self.assertIn(Answer(connection, "GET").status, (400, 431))
                    except ConnectionError:
                        pass
            bystander.sendall(get.head())
            self.assertEqual(Answer(bystander, "GET").body, b"earlier")


class Nonsense(WithEarlierValue):
    PARAMETERS = """uploads uploadId partNumber delete location list-type prefix delimiter marker
        max-keys max-parts max-uploads max-buckets part-number-marker key-marker upload-id-marker
        continuation-token start-after encoding-type versionId tagging response-expires
        attributes cors versions versioning version-id-marker
        response-content-type x-id x-amz-copy-source x-amz-content-sha256 x-amz-meta-""".split()
    HEADERS = """range if-range if-match if-modified-since content-type content-md5 expires
        x-amz-copy-source x-amz-copy-source-range x-amz-metadata-directive x-amz-trailer
        x-amz-decoded-content-length x-amz-checksum-algorithm x-amz-checksum-type
        x-amz-checksum-crc32 x-amz-mp-object-size x-amz-meta-a x-cairn-grouping-depth
        x-amz-tagging x-amz-tagging-directive x-amz-object-attributes x-amz-max-parts origin""".split()

    def test_no_mixture_of_requests_makes_a_node_fail(self):
        upload_id = self.s3.create_multipart_upload(**self.at("key"))["UploadId"]
        values = [
            "",
            "0",
            "1",
            "2",
            "-1",
            "65536",
            "9" * 30,
            "é",
            "é" * 600,
            "/",
            "*",
            "url",
            "null",
        ]
        values += [
            "bytes=0-0",
            f"bytes=1-{2**63 - 1}",
            "CRC32",
            "AAAAAA==-1",
            "multipart/form-data",
        ]
        values += [self.path, UNSIGNED_CHUNKS, "x-amz-checksum-crc32", "FULL_OBJECT", "f" * 32]
        part = b"<Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part>" % (b"0" * 32)
        bodies = [
            b"",
            b"",
            b"0\r\n\r\n",
            b"<CompleteMultipartUpload>%s</CompleteMultipartUpload>" % part,
        ]
        in_upload = {"uploadId": upload_id}
        draw = random.Random(1)

        def some(names):
            return {name: draw.choice(values) for name in draw.sample(names, draw.randrange(3))}

        for _ in range(5000):
            method = draw.choice(["GET", "HEAD", "PUT", "POST", "DELETE"])
            path = draw.choice(["/", f"/{self.bucket}", f"/{self.bucket}//", self.path])
            query = draw.choice([{}, {}, in_upload, in_upload | {"partNumber": 1}]) | some(
                self.PARAMETERS
            )
            if method == "DELETE" and "key" in path:
                continue  # It would soon leave nothing to ask about.
            target = f"{path}?{urlencode(query, quote_via=quote)}"
            request = Signed(method, target, draw.choice(bodies), some(self.HEADERS))
            self.assertNotIn(request.send().status, (403, 500, 503), request.head())


class Stalls(WithEarlierValue):
    def test_clients_that_stall_are_dropped_while_others_are_served(self):
        large = os.urandom(32 * MIB)
        self.s3.put_object(Bucket=self.bucket, Key="large", Body=large)
        reader = Signed("GET", f"/{self.bucket}/large").begin()
        stalled = [Signed("PUT", self.path, body, UNSIGNED).begin(len(body) - 1) for body in BODIES]
        stalled.append(Signed("POST", f"/{self.bucket}?delete", b"<Delete>").begin(1))
        trickling = Signed("PUT", self.path, BODIES[1], UNSIGNED).begin(0)

        trickling.settimeout(1)
        for _ in range(120):
            self.assert_holds("key", b"earlier")
            try:
                trickling.recv(1, socket.MSG_PEEK)
                break
            except TimeoutError:
                trickling.sendall(b"x")
        for connection in [trickling, *stalled]:
            with connection:
                self.assertEqual(Answer(connection, "PUT").outcome, (400, "RequestTimeout"))
        self.assert_holds("key", b"earlier")

        # A client learns that it was dropped only when it sends something.
        with reader, self.assertRaises(ConnectionError):
            for _ in range(120):
                reader.sendall(b"\r\n")
                time.sleep(1)
