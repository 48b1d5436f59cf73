"""Other ways in which real clients write ordinary requests."""

from typing import Any
from unittest import mock

from intruders import Key
from narrow_rights import allow, assume, identity_of, using
from support import BucketTest
from wire import Signed, Signer, crc32


class Spellings(BucketTest):  # type: ignore[misc]
    def test_a_checksum_that_minio_calls_composite_is_verified(self) -> None:
        def put(body: bytes, checksum: str) -> Any:
            headers = {"x-amz-checksum-crc32": checksum, "x-amz-checksum-type": "COMPOSITE"}
            return Signed("PUT", f"/{self.bucket}/key", body, headers).send().outcome

        self.assertEqual(put(b"right", crc32(b"right")), (200, None))
        self.assertEqual(put(b"wrong", crc32(b"right")), (400, "BadDigest"))
        self.assertEqual(put(b"wrong", crc32(b"wrong") + "-1")[0], 400)
        self.assert_holds("key", b"right")

    def test_a_repeated_parameter_may_be_signed_in_the_order_sent(self) -> None:
        self.put("key")

        def get(path: str, signed: str) -> Any:
            with mock.patch.object(Signer, "canonical_query_string", return_value=signed):
                return Signed("GET", f"/{self.bucket}{path}").send().outcome

        self.assertEqual(get("/key?v=b&u=c&v=a", "u=c&v=b&v=a"), (200, None))
        self.assertEqual(get("/key?v=b&u=c&v=a", "u=c&v=b&v=b"), (403, "SignatureDoesNotMatch"))
        # `mc watch` must not be given a listing.
        for signed in "events=a&events=b", "events=b&events=a":
            self.assertEqual(get("?events=b&events=a", signed), (501, "NotImplemented"))

    def test_a_date_means_the_same_in_each_of_its_forms(self) -> None:
        self.put("key")
        source = {"x-amz-copy-source": f"{self.bucket}/key"}
        past = ["Sun, 6 Nov 1994 08:49:37 GMT", "Sunday, 06-Nov-94 08:49:37 GMT", "Sun Nov  6 08:49:37 1994"]
        future = ["Sun, 6 Nov 2061 08:49:37 GMT", "Sunday, 06-Nov-61 08:49:37 GMT", "Sun Nov  6 08:49:37 2061"]
        for dates, expected in (past, [200, 412, 200, 412]), (future, [304, 200, 412, 200]):
            for date in dates:
                names = ["if-modified-since", "if-unmodified-since"]
                gets = [Signed("GET", f"/{self.bucket}/key", headers={it: date}) for it in names]
                copies = [Signed("PUT", f"/{self.bucket}/copy", headers=source | {f"x-amz-copy-source-{it}": date}) for it in names]
                self.assertEqual([it.send().status for it in gets + copies], expected, date)

    def test_a_catalog_gets_credentials_for_no_more_than_it_asks(self) -> None:
        for key in "a$b/key", "ab/key":
            self.put(key)
        parent = identity_of(Key("read", self.bucket))
        kms = {"Effect": "Allow", "Action": ["kms:Decrypt"], "Resource": "arn:aws:kms:us-east-1:0:key/7"}
        s3 = using(assume(parent, allow("s3:GetObject", self.bucket + "/a${$}b/*"), kms, ExternalId="catalog"))
        s3.get_object(**self.at("a$b/key"))
        self.assert_fails("AccessDenied", s3.get_object, **self.at("ab/key"))
        self.assert_fails("AccessDenied", using(assume(parent, kms)).get_object, **self.at("a$b/key"))
        self.assert_fails("MalformedPolicyDocument", assume, parent, allow("s3:GetObject", self.bucket + "/${$}${*}"))
