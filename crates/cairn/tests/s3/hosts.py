"""Hosts that are not under `s3.domain`."""

from intruders import Key, ask_admin, command
from support import ENDPOINTS, BucketTest
from wire import Request, Signed

REFUSED = (400, "InvalidRequest")


class AtAHost(BucketTest):  # type: ignore[misc]
    def setUp(self) -> None:
        super().setUp()
        self.put("key")
        self.path = f"/{self.bucket}/key"

    def status_at(self, host: str) -> int:
        return int(Signed("GET", self.path, headers={"Host": host}).send().status)


class Hosts(AtAHost):
    def test_a_request_for_an_unknown_host_acts_on_no_bucket(self) -> None:
        theirs = f"{self.bucket}-theirs"
        Key(creates=True).s3.create_bucket(Bucket=theirs)
        requests = [("PUT", self.path), ("DELETE", self.path), ("GET", self.path), ("GET", "/"), ("GET", "/a.jpg"), ("PUT", "/done.txt")]
        for host in f"{self.bucket}.example.test:9000", f"{self.bucket.upper()}.localhost.", "missing.example.test", f"{theirs}.example.test":
            for method, path in requests:
                self.assertEqual(Signed(method, path, headers={"Host": host}).send().outcome, REFUSED, (method, path))
        self.assert_holds("key", b"value")
        self.assert_fails("404", self.s3.head_bucket, Bucket="done.txt")

    def test_nor_does_one_that_is_not_signed(self) -> None:
        self.s3.put_bucket_acl(Bucket=self.bucket, ACL="public-read")
        answer = Request("GET", ENDPOINTS[0] + self.path, headers={"Host": "missing.example.test"}).send()
        self.assertEqual(answer.outcome, REFUSED)
        self.assertRegex(answer.body, b"s3.domain.*add-host")

    def test_an_address_or_a_name_with_no_dot_names_no_bucket(self) -> None:
        self.s3.create_bucket(Bucket="127")
        for host in "127.0.0.1", "[::1]:9000", "[::ffff:127.0.0.1]", "localhost", "cairn.:9000":
            self.assertEqual(self.status_at(host), 200, host)

    def test_a_listed_host_is_served_at_once_by_every_node_until_it_is_removed(self) -> None:
        self.s3.put_bucket_acl(Bucket=self.bucket, ACL="public-read")

        def statuses() -> set[int]:
            return {Request("GET", it + self.path, headers={"Host": "Cdn.example.test.:443"}).send().status for it in ENDPOINTS}

        self.assertIn("cdn.example.test", command("add-host", name="CDN.example.test")["message"])
        self.assertEqual((statuses(), self.status_at("docs.cdn.example.test")), ({200}, 400))
        command("remove-host", name="cdn.example.test")
        self.wait_for("every node to refuse it", lambda: statuses() == {400})

    def test_a_bucket_that_is_named_after_listed_hosts_stops_no_request(self) -> None:
        hosts, tenant = ("files.example.test", "files.inner.test"), Key(creates=True)
        for host in hosts:
            command("add-host", name=host)
        self.assertEqual(Signed("PUT", "/files", headers={"Host": hosts[0]}, **tenant.identity).send().status, 200)
        tenant.revoke()
        for host in hosts:
            self.assertEqual(Signed("PUT", self.path, host.encode(), {"Host": host}).send().status, 200)
            self.assertEqual(Signed("GET", self.path, headers={"Host": host}).send().body, host.encode())

    def test_only_a_name_can_be_listed(self) -> None:
        for name in "", "https://a.test", "a.test:9000", "*.a.test", "10.0.0.1":
            self.assertEqual(ask_admin("POST", "/v1/commands", body={"command": "add-host", "name": name}).status, 409, name)


class NamedAfterItsBucket(AtAHost):
    """The cluster is at `files.example.test`, and `s3.domain` says so."""

    def test_the_bucket_is_reached_by_path_and_by_host(self) -> None:
        host = {"Host": "files.example.test"}
        self.assertEqual(Signed("PUT", "/files", headers=host).send().status, 200)
        self.assertEqual(Signed("PUT", "/files/files/key", b"value", host).send().status, 200)
        self.assertEqual(Signed("GET", "/files/key", headers={"Host": "files.files.example.test"}).send().body, b"value")

    def test_a_host_under_the_domain_cannot_be_listed(self) -> None:
        answer = ask_admin("POST", "/v1/commands", body={"command": "add-host", "name": "node1.files.example.test"})
        self.assertIn(b"names a bucket", answer.body)


class BeforeTheRaise(AtAHost):
    def test_any_host_is_served(self) -> None:
        self.assertEqual([self.status_at(f"{it}.example.test") for it in ("balancer", "stray")], [200, 200])
        self.assertEqual(Request("GET", ENDPOINTS[0] + self.path, headers={"Host": "denied.example.test"}).send().status, 403)


class AfterTheRaise(AtAHost):
    def test_only_those_that_were_added_are_served(self) -> None:
        self.assertEqual([self.status_at(f"{it}.example.test") for it in ("balancer", "quiet", "stray")], [200, 200, 400])
