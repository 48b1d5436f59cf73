"""Hosts that begin with a bucket's name, and are not under `s3.domain`."""

from botocore.config import Config
from intruders import Key
from operations import WRITE
from support import BucketTest, client
from wire import Request, Signed

REFUSED = (400, "InvalidRequest")


class Hosts(BucketTest):  # type: ignore[misc]
    def setUp(self) -> None:
        super().setUp()
        self.put("key")
        self.path, self.named = f"/{self.bucket}/key", f"docs.{self.bucket}"
        self.host = {"Host": f"{self.named}.example.test:9000"}

    def test_a_request_that_may_mean_the_hosts_bucket_acts_on_no_other(self) -> None:
        self.s3.create_bucket(Bucket=self.named)
        requests = [("PUT", self.path), ("DELETE", self.path), ("GET", self.path), ("GET", "/"), ("GET", "/a.jpg"), ("PUT", "/done.txt")]
        for host in self.host["Host"], f"{self.named.upper()}.localhost.":
            for method, path in requests:
                self.assertEqual(Signed(method, path, headers={"Host": host}).send().outcome, REFUSED, (method, path))
        self.assert_holds("key", b"value")
        self.assert_fails("404", self.s3.head_bucket, Bucket="done.txt")
        self.assertEqual(Signed("DELETE", f"/{self.named}", headers=self.host).send().outcome, REFUSED)
        self.s3.head_bucket(Bucket=self.named)

    def test_a_key_does_not_shut_itself_out_by_creating_a_bucket(self) -> None:
        self.assertEqual(Signed("PUT", f"/{self.named}", headers=self.host).send().outcome, REFUSED)
        self.assertEqual(Signed("GET", self.path, headers=self.host).send().body, b"value")

    def test_another_keys_bucket_shuts_nobody_out(self) -> None:
        self.assertEqual(Signed("PUT", f"/{self.named}", **Key(creates=True).identity).send().status, 200)
        identities: list[dict[str, str]] = [{}, Key(WRITE, self.bucket).identity]
        for identity in identities:
            self.assertEqual(Signed("GET", self.path, headers=self.host, **identity).send().body, b"value")

    def test_a_new_owner_lets_keys_for_all_buckets_read_again(self) -> None:
        tenant = Key(creates=True)
        self.assertEqual(Signed("PUT", f"/{self.named}", **tenant.identity).send().status, 200)
        tenant.revoke()
        Key("owner", self.named)
        self.assertEqual(Signed("GET", self.path, headers=self.host).send().body, b"value")

    def test_a_write_that_may_mean_another_keys_bucket_changes_no_other(self) -> None:
        self.assertEqual(Signed("PUT", f"/{self.named}", **Key(creates=True).identity).send().status, 200)
        for method, body in ("PUT", b"new"), ("DELETE", b""):
            self.assertEqual(Signed(method, self.path, body, self.host).send().outcome, REFUSED)
        self.assert_holds("key", b"value")
        stranger = Key(WRITE, self.bucket).identity
        self.assertEqual(Signed("PUT", self.path, b"new", self.host, **stranger).send().status, 200)

    def test_a_cluster_may_be_reached_by_any_name_that_is_no_buckets(self) -> None:
        # These are the bytes of the put in `MissingBucket`, from a client that means the path.
        self.assertEqual(Signed("PUT", self.path, b"new", {"Host": "missing.example.test"}).send().status, 200)
        self.assert_holds("key", b"new")

    def test_an_address_names_no_bucket(self) -> None:
        self.s3.create_bucket(Bucket="127")
        self.assertEqual(Signed("GET", self.path).send().body, b"value")

    def test_who_has_no_key_cannot_tell_whether_a_host_names_a_bucket(self) -> None:
        # Version 2 does not sign the host, so a link's holder can try any.
        link = client(config=Config(signature_version="s3")).generate_presigned_url("get_object", self.at("key"))
        self.s3.create_bucket(Bucket=self.named)
        self.assertEqual(Request("GET", link, headers=self.host).send().body, b"value")
        self.assertEqual(Request("GET", link.split("?")[0], headers=self.host).send().outcome, (403, "AccessDenied"))
        self.assertEqual(Signed("GET", self.path, headers=self.host, secret_key="wrong").send().outcome, (403, "SignatureDoesNotMatch"))


class SameNameTwice(BucketTest):  # type: ignore[misc]
    def test_a_key_may_begin_with_its_buckets_name(self) -> None:
        self.put("key")
        answer = Signed("PUT", f"/{self.bucket}/key", b"new", {"Host": f"{self.bucket}.example.test"}).send()
        self.assertEqual(self.read("key"), b"value", "another key was overwritten")
        self.assertEqual(answer.outcome, REFUSED)


class NamedAfterItsBucket(BucketTest):  # type: ignore[misc]
    """The cluster is at `files.example.test`, and `s3.domain` says so."""

    def test_the_bucket_is_reached_by_path_and_by_host(self) -> None:
        host = {"Host": "files.example.test"}
        self.assertEqual(Signed("PUT", "/files", headers=host).send().status, 200)
        self.assertEqual(Signed("PUT", "/files/files/key", b"value", host).send().status, 200)
        self.assertEqual(Signed("GET", "/files/key", headers={"Host": "files.files.example.test"}).send().body, b"value")


class MissingBucket(BucketTest):  # type: ignore[misc]
    def test_a_put_into_a_missing_bucket_changes_no_other(self) -> None:
        self.put("key")
        Signed("PUT", f"/{self.bucket}/key", b"new", {"Host": "missing.example.test"}).send()
        self.assertEqual(self.read("key"), b"value", "another key was overwritten")


class BucketWithNoOwner(BucketTest):  # type: ignore[misc]
    def test_a_key_for_all_buckets_reads_by_path(self) -> None:
        self.put("key")
        tenant = Key(creates=True)
        self.assertEqual(Signed("PUT", "/files", **tenant.identity).send().status, 200)
        tenant.revoke()
        answer = Signed("GET", f"/{self.bucket}/key", headers={"Host": "files.example.test"}).send()
        self.assertEqual(answer.status, 200, "a read by path is refused")


class SecondName(BucketTest):  # type: ignore[misc]
    """The cluster is at `files.example.test`, as `s3.domain` says, and at `files.inner.test`."""

    def test_a_bucket_is_read_by_path_at_either(self) -> None:
        self.put("key")
        self.s3.create_bucket(Bucket="files")
        answer = Signed("GET", f"/{self.bucket}/key", headers={"Host": "files.inner.test"}).send()
        self.assertEqual(answer.status, 200, "a read by path is refused")
