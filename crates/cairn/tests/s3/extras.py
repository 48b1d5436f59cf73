"""What a request carries beyond its operation is passed over, unless something hangs on it."""

from urllib.parse import quote

from botocore.config import Config
from support import ENDPOINTS, BucketTest, client
from wire import Form, Request, Signed

OK, REFUSED = (200, None), (501, "NotImplemented")
VERSION_4 = client(config=Config(signature_version="s3v4"))


class WithObject(BucketTest):
    def setUp(self):
        super().setUp()
        self.path = f"/{self.bucket}/key"
        self.put("key")

    def make_public(self):
        self.third.put_bucket_acl(Bucket=self.bucket, ACL="public-read")


class PassedOver(WithObject):
    def test_a_link_may_have_parameters_of_its_own(self):
        self.make_public()
        version_2 = self.s3.generate_presigned_url("get_object", self.at("key"))
        for query in "rev=3", "1234567", "t=1&t=2", "session=9&policy=a", "prefix=p", "é=%00":
            query = quote(query, safe="=&%")
            for request in [
                Request("GET", f"{ENDPOINTS[0]}{self.path}?{query}"),
                Request("GET", f"{version_2}&{query}"),
                Signed("GET", f"{self.path}?{query}"),
            ]:
                self.assertEqual(request.send().body, b"value", request.target)

    def test_a_link_cannot_name_a_subresource_or_say_two_things(self):
        for query in "torrent", "restore", "uploads", "If-Match=%22other%22":
            self.assertEqual(Signed("GET", f"{self.path}?{query}").send().outcome, REFUSED, query)
        for query in "partNumber=1&partNumber=2", "versionId=null&versionId=7", "versionId=7":
            self.assertEqual(Signed("GET", f"{self.path}?{query}").send().status, 400, query)

    def test_a_listing_passes_over_all_but_another_listings_cursor(self):
        for query in "metadata=true", "list-type=2&metadata=true&marker=", "versions&unordered":
            self.assertIn(b"<Key>key</Key>", Signed("GET", f"/{self.bucket}?{query}").send().body)
        for query in "list-type=2&marker=a", "start-after=a", "versions&marker=a", "list-type=3":
            self.assertEqual(Signed("GET", f"/{self.bucket}?{query}").send().outcome, REFUSED)

    def test_a_write_passes_over_a_parameter_unless_it_could_be_a_subresource(self):
        for method, target in [
            ("PUT", "/key?append&position=5"),
            ("DELETE", "/key?invented-next-year"),
            ("DELETE", "/key?policy=1"),
            ("DELETE", "?uploadId=1"),
            ("DELETE", "/key?UploadId=1"),
            ("DELETE", "/key?VersionId=1"),
            ("PUT", "/key?partnumber=1&uploadid=1"),
        ]:
            self.assertEqual(Signed(method, f"/{self.bucket}{target}").send().outcome, REFUSED)
        self.assert_holds("key", b"value")
        self.assertEqual(Signed("PUT", f"{self.path}?trace=7", b"new").send().outcome, OK)
        self.assert_holds("key", b"new")

    def test_the_headers_of_other_operations_and_of_nobody_do_nothing(self):
        others = {"x-amz-request-payer": "requester", "x-amz-bypass-governance-retention": "yes"}
        others |= {"x-amz-metadata-directive": "COPY", "x-amz-invented": ""}
        stored = {"x-amz-meta-a": "1", "x-amz-tagging": "a=1"}
        self.assertEqual(Signed("PUT", self.path, b"new", others | stored).send().outcome, OK)

        others |= {"x-amz-meta-a": "2", "x-amz-tagging": "b=2", "x-amz-acl": "public-read-write"}
        others |= {"x-amz-storage-class": "GLACIER"}
        upload = self.s3.create_multipart_upload(**self.at("key"))["UploadId"]
        part = Signed("PUT", f"{self.path}?partNumber=1&uploadId={upload}", b"part", others)
        self.assertEqual(part.send().outcome, OK)
        answer = Signed("GET", self.path, headers=others).send()
        self.assertEqual((answer.body, answer.headers["x-amz-meta-a"]), (b"new", "1"))
        batch = b"<Delete><Object><Key>key</Key></Object></Delete>"
        self.assertEqual(Signed("POST", f"/{self.bucket}?delete", batch, others).send().outcome, OK)
        self.assertEqual(self.keys(), [])

    def test_no_condition_checksum_lock_or_encryption_is_dropped_by_any_operation(self):
        upload = self.s3.create_multipart_upload(**self.at("key"))["UploadId"]
        targets = [("GET", "?list-type=2"), ("PUT", "?policy"), ("POST", "/key?uploads")]
        targets += [(method, "/key") for method in ("GET", "PUT", "DELETE")]
        targets += [("DELETE", f"/key?uploadId={upload}"), ("DELETE", "/key?tagging")]
        for name in [
            "if-invented",
            "x-amz-if-match-initiated-time",
            "x-amz-object-if-match",
            "x-amz-expected-bucket-owner",
            "x-amz-checksum-sha512",
            "x-amz-object-lock-mode",
            "x-amz-object-lock-legal-hold",
            "x-amz-server-side-encryption",
            "x-amz-server-side-encryption-customer-key",
            "x-amz-copy-source-range",
            "x-amz-rename-source",
            "x-amz-write-offset-bytes",
            "x-amz-security-token",
            "x-cairn-misspelt",
        ]:
            for method, target in targets:
                is_read = ("-lock-" in name or "-encryption" in name) and (method, target) in [("PUT", "/key"), ("POST", "/key?uploads")]
                is_read |= "-encryption" in name and (method, target) == ("GET", "/key")
                expected = (400, "InvalidArgument") if is_read else (400, "InvalidToken") if name.endswith("token") else REFUSED
                target = f"/{self.bucket}{target}"
                in_query = f"{target}{'&' if '?' in target else '?'}{name}=1"
                for request in Signed(method, target, headers={name: "1"}), Signed(method, in_query):
                    self.assertEqual(request.send().outcome, expected, request.head())
        self.assert_holds("key", b"value")

    def test_a_value_that_holds_does_not_hide_a_second_one(self):
        hold = "x-amz-object-lock-legal-hold"
        signed = {"ObjectLockLegalHoldStatus": "OFF,ON"}
        url = VERSION_4.generate_presigned_url("put_object", self.at("key") | signed)
        request = Request("PUT", url, b"new", {hold: "OFF", hold.title(): "ON"})
        self.assertEqual(request.send().outcome, (400, "InvalidArgument"))
        self.assert_holds("key", b"value")

    def test_only_cloudfronts_header_may_be_added_after_the_signing(self):
        for presigner in self.s3, VERSION_4:
            url = presigner.generate_presigned_url("get_object", self.at("key"))
            for name, status in ("X-Amz-Cf-Id", 200), ("X-Amz-Invented", 403):
                self.assertEqual(Request("GET", url, headers={name: "a"}).send().status, status)

    def test_a_form_is_not_described_beside_its_fields(self):
        for name, status in ("x-amz-meta-a", 501), ("x-amz-acl", 501), ("X-Amz-Cf-Id", 204):
            form = Form(self.s3.generate_presigned_post(self.bucket, "key"))
            form.headers[name] = "private"
            self.assertEqual(form.send().status, status, name)


class AlreadySo(WithObject):
    def test_a_header_may_ask_for_what_holds(self):
        holds = {"ObjectLockLegalHoldStatus": "OFF", "BucketKeyEnabled": False, "ACL": ""}
        self.put("key", b"new", ExpectedBucketOwner="cairn", **holds)
        self.assert_holds("key", b"new")

    def test_an_object_may_be_called_public_once_its_bucket_is(self):
        acl, source = {"ACL": "public-read"}, {"CopySource": self.at("key")}
        calls = [
            lambda: self.put("new", **acl),
            lambda: self.s3.copy_object(**self.at("copy"), **source, **acl),
            lambda: self.s3.create_multipart_upload(**self.at("parts"), **acl),
            lambda: self.s3.put_object_acl(**self.at("key"), **acl),
        ]
        field = {"acl": "public-read"}
        form = Form(self.s3.generate_presigned_post(self.bucket, "form", dict(field), [field]))
        for call in calls:
            self.assert_fails("NotImplemented", call)
        self.assertEqual((form.send().outcome, self.keys()), (REFUSED, ["key"]))
        self.make_public()
        for call in calls:
            call()
        self.assertEqual((form.send().status, self.keys()), (204, ["copy", "form", "key", "new"]))
        self.assert_fails("NotImplemented", self.put, "new", ACL="public-read-write")

    def test_an_objects_acl_is_that_of_its_bucket_and_can_be_written_back(self):
        def written():
            acl = self.s3.get_object_acl(**self.at("key"))
            policy = {name: acl[name] for name in ("Owner", "Grants")}
            self.s3.put_object_acl(**self.at("key"), AccessControlPolicy=policy)
            return [grant["Permission"] for grant in acl["Grants"]], policy

        permissions, private = written()
        self.assertEqual(permissions, ["FULL_CONTROL"])
        self.s3.put_object_acl(**self.at("key"), ACL="private")
        self.make_public()
        self.assertEqual(written()[0], ["FULL_CONTROL", "READ"])
        for hide in {"ACL": "private"}, {"AccessControlPolicy": private}:
            self.assert_fails("NotImplemented", self.s3.put_object_acl, **self.at("key"), **hide)
        self.assert_fails("NoSuchKey", self.s3.get_object_acl, **self.at("none"))
        self.assert_fails("NoSuchKey", self.s3.put_object_acl, **self.at("none"), ACL="public-read")
        self.assert_holds("key", b"value")

    def test_a_bucket_may_be_created_again_as_it_is(self):
        self.second.create_bucket(Bucket=self.bucket)
        for headers in {"x-amz-acl": "public-read"}, {"x-cairn-grouping-depth": "1"}:
            answer = Signed("PUT", f"/{self.bucket}", headers=headers).send()
            self.assertEqual(answer.outcome, (409, "BucketAlreadyOwnedByYou"))
        self.assertEqual(Request("GET", ENDPOINTS[0] + self.path).send().status, 403)
        self.make_public()
        self.assert_fails("BucketAlreadyOwnedByYou", self.s3.create_bucket, Bucket=self.bucket)
        self.assert_holds("key", b"value")


class Settings(WithObject):
    def call(self, operation, **more):
        answer = getattr(self.s3, operation)(Bucket=self.bucket, **more)
        return {name: value for name, value in answer.items() if name != "ResponseMetadata"}

    def test_one_that_was_never_made_reads_as_in_s3(self):
        for setting, code in {
            "bucket_policy": "NoSuchBucketPolicy",
            "bucket_lifecycle_configuration": "NoSuchLifecycleConfiguration",
            "bucket_encryption": "ServerSideEncryptionConfigurationNotFoundError",
            "bucket_website": "NoSuchWebsiteConfiguration",
            "bucket_replication": "ReplicationConfigurationNotFoundError",
            "bucket_ownership_controls": "OwnershipControlsNotFoundError",
            "object_lock_configuration": "ObjectLockConfigurationNotFoundError",
            "public_access_block": "NoSuchPublicAccessBlockConfiguration",
        }.items():
            error = self.assert_fails(code, self.call, f"get_{setting}")
            self.assertEqual(error["ResponseMetadata"]["HTTPStatusCode"], 404)
        for operation, expected in {
            "get_bucket_logging": {},
            "get_bucket_notification_configuration": {},
            "get_bucket_accelerate_configuration": {},
            "get_bucket_request_payment": {"Payer": "BucketOwner"},
            "list_bucket_inventory_configurations": {"IsTruncated": False},
        }.items():
            self.assertEqual(self.call(operation), expected)
        self.assert_fails("NoSuchConfiguration", self.call, "get_bucket_metrics_configuration", Id="a")
        self.assert_fails("InvalidRequest", self.call, "get_object_retention", Key="key")
        self.assert_fails("NoSuchBucket", self.s3.get_bucket_policy, Bucket="never-made")

    def test_it_may_be_deleted_or_set_to_its_default_and_the_bucket_stays(self):
        self.s3.delete_object(**self.at("key"))
        for setting in "policy", "lifecycle", "encryption", "website":
            self.call(f"delete_bucket_{setting}")
        self.call("put_bucket_logging", BucketLoggingStatus={})
        self.call("put_bucket_notification_configuration", NotificationConfiguration={})
        self.call("put_bucket_request_payment", RequestPaymentConfiguration={"Payer": "BucketOwner"})
        self.assertEqual(self.keys(), [])

    def test_to_make_one_is_refused_by_its_own_name(self):
        log = {"LoggingEnabled": {"TargetBucket": self.bucket, "TargetPrefix": ""}}
        for operation, arguments in {
            "put_bucket_website": {"WebsiteConfiguration": {}},
            "put_bucket_logging": {"BucketLoggingStatus": log},
            "put_bucket_request_payment": {"RequestPaymentConfiguration": {"Payer": "Requester"}},
            "restore_object": {"Key": "key"},
            "rename_object": {"Key": "key", "RenameSource": "other"},
        }.items():
            error = self.assert_fails("NotImplemented", self.call, operation, **arguments)
            name = operation.title().replace("_", "")
            self.assertEqual(error["Error"]["Message"].split()[0], name)
        self.assert_holds("key", b"value")
