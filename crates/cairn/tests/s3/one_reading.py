"""Text that could be read in two ways is read as its sender meant it, or is refused."""

import itertools
import time
from unittest.mock import patch

from botocore.config import Config
from support import ENDPOINTS, BucketTest, client
from wire import Request, Signed

DENIED = 403, "AccessDenied"


class Version2(BucketTest):
    def link(self, operation="get_object", **more):
        return self.s3.generate_presigned_url(operation, self.at("key") | more)

    def test_a_chosen_file_name_adds_no_override(self):
        self.put("key")
        name = "attachment; filename=a"
        both = {"ResponseContentDisposition": name, "ResponseContentType": "image/png"}
        with patch("time.time", return_value=time.time()):
            url = self.link(ResponseContentDisposition=f"{name}&response-content-type=image/png")
            honest = self.link(**both)
        forged = url.replace("%26response-content-type%3D", "&response-content-type=")
        self.assertEqual(forged, honest, "a server could tell the two apart")
        answer = Request("GET", forged).send()
        self.assertEqual(answer.outcome, DENIED, "the holder chose the type")
        self.assertIn(b"Version 4", answer.body)

        version_4 = client(config=Config(signature_version="s3v4"))
        url = version_4.generate_presigned_url("get_object", self.at("key") | both)
        headers = Request("GET", url).send().headers
        self.assertEqual(headers["Content-Disposition"], name)
        self.assertEqual(headers["Content-Type"], "image/png")

    def test_a_chosen_file_name_is_not_cut_short_by_another_parameter(self):
        self.put("key")
        url = self.link(ResponseContentDisposition="attachment; filename=a.exe&versionId=null")
        forged = url.replace("%26versionId%3D", "&versionId=")
        self.assertEqual(Request("GET", forged).send().outcome, DENIED)

    def test_an_override_is_not_lost_by_making_its_value_part_of_its_name(self):
        self.put("key")
        url = self.link(ResponseContentDisposition="attachment")
        forged = url.replace("=attachment", "%3Dattachment")
        self.assertEqual(Request("GET", forged).send().status, 403)

    def test_chosen_metadata_adds_no_header(self):
        url = self.link("put_object", Metadata={"name": "a\nx-amz-meta-verified:yes"})
        forged = url.replace("%0Ax-amz-meta-verified%3A", "&x-amz-meta-verified=")
        self.assertEqual(Request("PUT", forged, b"new").send().outcome, DENIED)
        self.assertEqual(self.keys(), [])

    def test_a_write_cannot_carry_a_condition_which_its_holder_could_drop(self):
        tag = self.put("key", b"old")["ETag"]
        link = {it: self.s3.generate_presigned_url(f"{it.lower()}_object", self.at("key")) for it in ("GET", "PUT", "DELETE")}
        for method, condition in ("PUT", {"If-Match": tag}), ("PUT", {"If-None-Match": "*"}), ("DELETE", {"If-Match": tag}):
            self.assertEqual(Request(method, link[method], headers=condition).send().outcome, DENIED)
        self.assertEqual(Request("GET", link["GET"], headers={"If-None-Match": tag}).send().status, 304)
        self.assertEqual(Request("GET", link["GET"], headers={"If-Range": tag, "Range": "bytes=1-"}).send().body, b"ld")

    def test_a_link_cannot_be_about_a_lock(self):
        for method, what in itertools.product(["get", "put"], ["legal_hold", "retention"]):
            link = self.s3.generate_presigned_url(f"{method}_object_{what}", self.at("key"))
            self.assertEqual(Request(method.upper(), link).send().outcome, DENIED)

    def test_one_header_and_a_part_of_an_upload_can_be_signed(self):
        url = self.link("put_object", Metadata={"name": "a"}, ContentType="image/png")
        self.assertEqual(Request("PUT", url, b"new").send().status, 200)
        self.assertEqual(self.s3.head_object(**self.at("key"))["Metadata"], {"name": "a"})
        upload = self.s3.create_multipart_upload(**self.at("key"))["UploadId"]
        url = self.link("upload_part", UploadId=upload, PartNumber=1)
        self.assertEqual(Request("PUT", url, b"part").send().status, 200)


class Plus(BucketTest):
    def setUp(self):
        super().setUp()
        self.put("my cat", b"space")
        self.put("my+cat", b"plus")

    def test_in_the_source_of_a_copy_it_is_a_space(self):
        for written, body in ("my+cat", b"space"), ("my%2Bcat", b"plus"), ("my%20cat", b"space"):
            source = {"x-amz-copy-source": f"{self.bucket}/{written}"}
            path = f"/{self.bucket}/copy"
            self.assertEqual(Signed("PUT", path, headers=source).send().status, 200)
            self.assertEqual(self.read("copy"), body, written)

            upload = self.s3.create_multipart_upload(**self.at("copy"))["UploadId"]
            part = Signed("PUT", f"{path}?partNumber=1&uploadId={upload}", headers=source)
            self.assertEqual(part.send().status, 200)
            (listed,) = self.s3.list_parts(**self.at("copy"), UploadId=upload)["Parts"]
            self.assertEqual(listed["Size"], len(body), written)

    def test_a_copy_onto_itself_is_recognized_through_it(self):
        source = {"x-amz-copy-source": f"{self.bucket}/my+cat"}
        copy = Signed("PUT", f"/{self.bucket}/my%20cat", headers=source)
        self.assertEqual(copy.send().outcome, (400, "InvalidRequest"))

    def test_in_a_path_it_is_a_plus_so_that_existing_links_keep_their_object(self):
        self.s3.put_bucket_acl(Bucket=self.bucket, ACL="public-read")
        path = f"/{self.bucket}/my+cat"
        requests = Signed("GET", path), Request("GET", ENDPOINTS[0] + path)
        self.assertEqual([it.send().body for it in requests], [b"plus"] * 2)
        self.s3.delete_object(**self.at("my+cat"))
        self.assertEqual([it.send().status for it in requests], [404] * 2)

    def test_a_client_that_signs_it_as_a_space_in_a_path_reaches_no_other_object(self):
        request = Signed("DELETE", f"/{self.bucket}/my%20cat")
        request.target = request.target.replace("%20", "+")
        self.assertEqual(request.send().outcome, (403, "SignatureDoesNotMatch"))
        self.assertEqual(self.keys(), ["my cat", "my+cat"])
