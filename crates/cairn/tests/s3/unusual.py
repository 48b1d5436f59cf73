"""Requests that few clients send. Each is honoured in full, or refused with nothing done."""

from urllib.parse import quote

from support import BucketTest, b64
from wire import Form, Request, Signed, crc32

MALFORMED = 400, "MalformedXML"
DISPOSITION = 'attachment; filename="été.jpg"'


class Xml(BucketTest):
    def delete(self, inside, encoding="UTF-8"):
        xml = f'<?xml version="1.0" encoding="{encoding}"?><Delete><Object>{inside}</Object></Delete>'
        return Signed("POST", f"/{self.bucket}?delete", xml.encode(encoding)).send().outcome

    def test_another_encoding_deletes_no_other_key(self):
        for key in "é", "Ã©", "plain":
            self.put(key)
        self.assertEqual(self.delete("<Key>Ã©</Key>", "ISO-8859-1"), (501, "NotImplemented"))
        self.assertEqual(self.delete("<Key>plain</Key>", "ISO-8859-1"), (200, None))
        self.assertEqual(self.delete("<Key>Ã©</Key>"), (200, None))
        self.assertEqual(self.keys(), ["é"])

    def test_a_second_declaration_is_refused(self):
        """Each would cost a pass over the whole body."""
        xml = b'<?xml version="1.0" encoding="ascii"?>' * 2 + b"<Delete><Object><Key>k</Key></Object></Delete>"
        self.assertEqual(Signed("POST", f"/{self.bucket}?delete", xml).send().outcome, MALFORMED)

    def test_nothing_under_the_root_is_skipped(self):
        self.put("key", Tagging="old=1")
        upload = self.s3.create_multipart_upload(**self.at("key"))["UploadId"]
        tag = self.s3.upload_part(**self.at("key"), UploadId=upload, PartNumber=1, Body=b"")["ETag"]
        part = f"<Part><PartNumber>1</PartNumber><ETag>{tag}</ETag></Part>"
        rule = "<CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule>"
        for method, path, root, inside in (
            ("POST", f"/key?uploadId={upload}", "CompleteMultipartUpload", f"{part}<part/>"),
            ("PUT", "/key?tagging", "Tagging", "<TagSet/><Tag/>"),
            ("POST", "?delete", "Delete", "<Object><Key>key</Key></Object><object/>"),
            ("PUT", "?cors", "CORSConfiguration", f"{rule}<CorsRule/>"),
            ("PUT", "?acl", "AccessControlPolicy", "<AccessControlList/><Grant/>"),
            ("PUT", "-new", "CreateBucketConfiguration", "<Tags/>"),
        ):
            request = Signed(method, f"/{self.bucket}{path}", f"<{root}>{inside}</{root}>".encode())
            self.assertEqual(request.send().outcome, MALFORMED, root)
        self.assertEqual(len(self.s3.get_object_tagging(**self.at("key"))["TagSet"]), 1)

    def test_a_number_is_read_to_its_end(self):
        self.put("key", b"12345")
        for size in "5e3", "5.9", "5&#46;9", "5<!-- -->.9":
            self.assertEqual(self.delete(f"<Key>key</Key><Size>{size}</Size>"), MALFORMED)
        self.assertEqual(self.keys(), ["key"])
        self.delete("<Key>key</Key><Size>5</Size>")
        self.assertEqual(self.keys(), [])

    def test_nothing_in_a_list_is_skipped(self):
        self.put("key", Tagging="old=1")
        for item in "<tag><Key>k</Key><Value>v</Value></tag>", "<tag/>", "k=v":
            xml = f"<Tagging><TagSet>{item}</TagSet></Tagging>".encode()
            request = Signed("PUT", f"/{self.bucket}/key?tagging", xml)
            self.assertEqual(request.send().outcome, MALFORMED)
        self.assertEqual(len(self.s3.get_object_tagging(**self.at("key"))["TagSet"]), 1)
        xml = b"<AccessControlPolicy><AccessControlList><grant/></AccessControlList></AccessControlPolicy>"
        self.assertEqual(Signed("PUT", f"/{self.bucket}?acl", xml).send().outcome, MALFORMED)


class Headers(BucketTest):
    def test_one_that_is_empty_or_would_be_misread_is_refused(self):
        self.put("source")
        path, source = f"/{self.bucket}/key", {"x-amz-copy-source": f"{self.bucket}/source"}
        upload, parts = self.upload_one_part("key", b"1")
        in_upload, tag = f"{path}?uploadId={upload['UploadId']}", parts["MultipartUpload"]["Parts"][0]["ETag"]
        listed = f"<Part><PartNumber>1</PartNumber><ETag>{tag}</ETag></Part>"
        listed = f"<CompleteMultipartUpload>{listed}</CompleteMultipartUpload>".encode()
        for status, request in [
            (400, Signed("PUT", f"{in_upload}&partNumber=2", b"", source | {"x-amz-copy-source-range": ""})),
            (400, Signed("PUT", path, b"", source | {"x-amz-metadata-directive": ""})),
            (501, Signed("PUT", path, b"", source | {"Range": "bytes=1-3"})),
            (501, Signed("PUT", path, b"new", {"Range": "bytes=1-3"})),
            (400, Signed("POST", in_upload, listed, {"x-amz-mp-object-size": "1e3"})),
            (400, Signed("POST", in_upload, listed, {"x-amz-mp-object-size": ""})),
        ]:
            with self.subTest(request.head()):
                self.assertEqual(request.send().status, status)
        self.assertEqual(self.keys(), ["source"])

    def test_one_in_a_query_may_have_capitals(self):
        self.assertEqual(Signed("PUT", f"/{self.bucket}/key?Content-Type=a%2Fb").send().status, 200)
        self.assertEqual(self.s3.head_object(**self.at("key"))["ContentType"], "a/b")


class Forms(BucketTest):
    def test_a_second_file_is_refused_unless_none_was_chosen(self):
        for filename, outcome, keys in ("two", (400, "InvalidArgument"), []), ("", (204, None), ["key"]):
            after = {f'file"; filename="{filename}': filename}
            form = Form(self.s3.generate_presigned_post(self.bucket, "key"), after=after)
            self.assertEqual((form.send().outcome, self.keys()), (outcome, keys))


class Text(BucketTest):
    def test_a_control_character_is_listed_as_a_reference(self):
        self.put("a\0\1\r\tb")
        self.assertIn(b"<Key>a&#0;&#1;&#13;\tb</Key>", Signed("GET", f"/{self.bucket}").send().body)

    def test_a_tag_that_is_not_utf_8_is_refused(self):
        self.assert_fails("InvalidTag", self.put, "key", Tagging="a=%E9t%E9")

    def test_a_tag_that_xml_cannot_carry_is_refused(self):
        for tag in "a=\uffff", "\ufffe=a":
            self.assert_fails("InvalidTag", self.put, "key", Tagging=quote(tag, safe="="))

    def assert_disposition(self, url):
        sent = Request("GET", url).send().headers["Content-Disposition"]
        self.assertEqual(sent, DISPOSITION.encode().decode("latin-1"))

    def link(self, **overrides):
        return self.s3.generate_presigned_url("get_object", self.at("key") | overrides)

    def test_an_override_need_not_be_ascii(self):
        self.put("key")
        self.assert_disposition(self.link(ResponseContentDisposition=DISPOSITION))
        self.assert_fails("InvalidArgument", self.read, "key", ResponseContentDisposition="a\r\nb: c")

    def test_a_field_of_a_form_need_not_be_ascii(self):
        field = {"Content-Disposition": DISPOSITION}
        form = self.s3.generate_presigned_post(self.bucket, "key", dict(field), [field])
        self.assertEqual(Form(form).send().outcome, (204, None))
        self.assert_disposition(self.link())

    def test_a_redirect_need_not_be_ascii(self):
        field = {"success_action_redirect": "https://example.org/été"}
        answer = Form(self.s3.generate_presigned_post(self.bucket, "key", dict(field), [field])).send()
        self.assertEqual(answer.status, 303)
        self.assertEqual(answer.headers["Location"].split("?")[0], "https://example.org/%C3%A9t%C3%A9")

    def test_a_header_in_a_query_need_not_be_ascii(self):
        request = Signed("PUT", f"/{self.bucket}/key?x-amz-meta-a={quote('ü')}")
        self.assertEqual(request.send().outcome, (200, None))
        self.assertEqual(self.s3.head_object(**self.at("key"))["Metadata"], {"a": "=?UTF-8?B?w7w=?="})


class Uploads(BucketTest):
    def test_a_repeated_completion_must_be_true_too(self):
        upload, right, wrong = self.at("key"), crc32(b"body"), b64(bytes(4))
        scheme = {"ChecksumAlgorithm": "CRC32", "ChecksumType": "FULL_OBJECT"}
        upload["UploadId"] = self.s3.create_multipart_upload(**upload, **scheme)["UploadId"]
        tag = self.s3.upload_part(**upload, PartNumber=1, Body=b"body")["ETag"]

        def complete(size=4, whole=right, part=right):
            parts = {"Parts": [{"PartNumber": 1, "ETag": tag, "ChecksumCRC32": part}]}
            claims = {"MpuObjectSize": size, "ChecksumCRC32": whole}
            return self.s3.complete_multipart_upload(**upload, MultipartUpload=parts, **claims)["ETag"]

        first = complete()
        for lie in {"size": 99}, {"whole": wrong}, {"part": wrong}:
            self.assert_fails("NoSuchUpload", complete, **lie)
        self.assertEqual(complete(), first)

    def repeatable(self, count, **scheme):
        """Completes an upload whose parts have checksums. Gives what repeats that, with one for its last part."""
        upload, parts = self.at("key"), []
        upload["UploadId"] = self.s3.create_multipart_upload(**upload, **scheme)["UploadId"]
        for number in range(1, count + 1):
            body = b"body" if number == count else bytes(5 << 20)
            tag = self.s3.upload_part(**upload, PartNumber=number, Body=body)["ETag"]
            parts.append({"PartNumber": number, "ETag": tag, "ChecksumCRC32": crc32(body)})

        def complete(last=crc32(b"body"), **claims):
            listed = {"Parts": [*parts[:-1], {**parts[-1], "ChecksumCRC32": last}]}
            return self.s3.complete_multipart_upload(**upload, MultipartUpload=listed, **claims)["ETag"]

        self.assertEqual(complete(), complete())
        return complete

    def test_a_repeated_completion_is_held_to_the_checksums_of_many_parts(self):
        self.assert_fails("NoSuchUpload", self.repeatable(17, ChecksumAlgorithm="CRC32"), b64(bytes(4)))

    def test_a_repeated_completion_is_held_to_checksums_that_the_upload_did_not_ask_for(self):
        self.assert_fails("NoSuchUpload", self.repeatable(1), b64(bytes(4)))

    def test_a_repeated_completion_is_held_to_its_type_of_checksum(self):
        complete = self.repeatable(1, ChecksumAlgorithm="CRC32", ChecksumType="FULL_OBJECT")
        complete(ChecksumType="FULL_OBJECT")
        self.assert_fails("NoSuchUpload", complete, ChecksumType="COMPOSITE")

    def test_a_repeated_completion_must_list_the_same_parts(self):
        """Their ETags do not show that, since different bytes can be made to share an MD5."""
        upload = self.at("key")
        upload["UploadId"] = self.s3.create_multipart_upload(**upload)["UploadId"]
        for number in 1, 2:
            tag = self.s3.upload_part(**upload, PartNumber=number, Body=b"body")["ETag"]

        def complete(number):
            parts = {"Parts": [{"PartNumber": number, "ETag": tag}]}
            return self.s3.complete_multipart_upload(**upload, MultipartUpload=parts)["ETag"]

        first = complete(2)
        for other in 1, 7:
            self.assert_fails("NoSuchUpload", complete, other)
        self.assertEqual(complete(2), first)

    def test_a_prefix_that_ends_in_a_zero_does_not_match_the_name_before_it(self):
        for key in "n", "n%00a":
            Signed("POST", f"/{self.bucket}/{key}?uploads").send()
        found = self.s3.list_multipart_uploads(Bucket=self.bucket, Prefix="n\0", EncodingType="url")
        self.assertEqual([upload["Key"] for upload in found["Uploads"]], ["n%00a"])


class Resuming(BucketTest):
    def test_only_the_etag_lets_a_range_stand(self):
        self.put("key", b"whole")
        head = Signed("HEAD", f"/{self.bucket}/key").send().headers
        tag, date, whole = head["ETag"], head["Last-Modified"], (200, b"whole")
        for validator, expected in (date, whole), ("*", whole), (f"W/{tag}", whole), (tag, (206, b"le")):
            headers = {"Range": "bytes=3-", "If-Range": validator}
            answer = Signed("GET", f"/{self.bucket}/key", headers=headers).send()
            self.assertEqual((answer.status, answer.body), expected, validator)
