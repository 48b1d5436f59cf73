"""Every S3 and admin operation, tried by everybody who must not get in."""

import hmac
import json
import re
import time
from pathlib import Path

from botocore import UNSIGNED
from botocore.config import Config
from botocore.exceptions import ClientError
from operations import ANY_KEY, CREATION, OPERATIONS, OWNER, READ, RIGHTS, WRITE
from operations import Scene, perform, successes
from support import CLUSTER, ENDPOINTS, MIB, BucketTest, client, etag
from wire import Answer, Request, Signed

ADMIN_SOURCES = Path(__file__).parents[2] / "src/admin"
TOKEN = f"Bearer {CLUSTER['admin_token']}"
ONCE = Config(retries={"total_max_attempts": 1})


def ask_admin(method, path, authorization=TOKEN, body=None):
    headers = {"Authorization": authorization, "Content-Type": "application/json"}
    url = CLUSTER["nodes"][0]["admin"] + path
    return Request(method, url, json.dumps(body).encode() if body else b"", headers).send()


def command(which, **arguments):
    answer = ask_admin("POST", "/v1/commands", body={"command": which} | arguments)
    assert answer.status == 200, answer.body
    return json.loads(answer.body)


def forgeries(target):
    """Each has one character changed, to one that is valid in hexadecimal and in Base64."""
    other = lambda character: "8" if character == "9" else "9"
    return [target[:at] + other(target[at]) + target[at + 1 :] for at in range(1, len(target))]


class Key:
    def __init__(self, right=None, *buckets, creates=False):
        made = command("create-key", name="test", create_buckets=creates)["key"]
        self.id, self.secret = made["id"], made["secret"]
        self.identity = {"access_key": self.id, "secret_key": self.secret}
        self.s3 = self.client()
        self.grant(right, *buckets)

    def client(self, endpoint=ENDPOINTS[0], config=ONCE):
        identity = {"aws_access_key_id": self.id, "aws_secret_access_key": self.secret}
        return client(endpoint, config=config, **identity)

    def grant(self, right, *buckets):
        for bucket in buckets:
            command("grant", id=self.id, right=right, bucket=bucket)

    def revoke(self):
        command("revoke-key", id=self.id)


ANONYMOUS = client(config=ONCE.merge(Config(signature_version=UNSIGNED)))


class Test(BucketTest):
    def assert_denied(self, call, *arguments, **options):
        with self.assertRaises(ClientError) as caught:
            call(*arguments, **options)
        self.assertEqual(caught.exception.response["ResponseMetadata"]["HTTPStatusCode"], 403)


class EveryS3Operation(Test):
    def test_none_is_left_out(self):
        self.assertEqual(set(successes()), set(OPERATIONS))

    def test_only_a_key_with_the_right_gets_in(self):
        revoked = Key(OWNER, "*", creates=True)
        revoked.s3.list_buckets()
        revoked.revoke()
        impostors = {
            "a wrong secret": client(config=ONCE, aws_secret_access_key="wrong"),
            "an unknown key": client(config=ONCE, aws_access_key_id="CKUNKNOWN"),
            "the admin token": client(config=ONCE, aws_secret_access_key=CLUSTER["admin_token"]),
            "a revoked key": revoked.s3,
        }
        neighbour, creator, withdrawn = Key(OWNER, self.bucket), Key(creates=True), Key()
        holders = {right: Key() for right in RIGHTS}

        for acl in "private", "public-read":
            for name, (need, _) in OPERATIONS.items():
                scene = Scene(acl)
                for right, key in holders.items():
                    key.grant(right, *scene.names[:3])
                for bucket in scene.names[:3]:
                    withdrawn.grant(OWNER, bucket)
                    command("withdraw", id=withdrawn.id, bucket=bucket)

                keys = {"another bucket's key": neighbour, "a withdrawn key": withdrawn}
                keys |= {CREATION: creator} | holders
                senders = {"no key": ANONYMOUS} | {who: key.s3 for who, key in keys.items()}
                if (need, acl) == (READ, "public-read") and name not in ("GetObjectRetention", "GetObjectLegalHold"):
                    allowed = list(keys if name == "GetObjectAcl" else senders)
                elif need in RIGHTS:
                    allowed = RIGHTS[RIGHTS.index(need) :]
                else:
                    allowed = list(keys) if need == ANY_KEY else [CREATION]

                before = scene.state()
                for who, s3 in (impostors | senders).items():
                    if who not in allowed:
                        with self.subTest(operation=name, acl=acl, sender=who):
                            self.assert_denied(perform, name, s3, scene)
                self.assertEqual(scene.state(), before, name)

                # So the refusals were for want of the right, and of this very operation.
                with self.subTest(operation=name, acl=acl, sender=allowed[0]):
                    done = successes()[name]
                    perform(name, senders[allowed[0]], scene)
                    self.assertEqual(successes()[name], done + 1)


class Rights(Test):
    def test_a_copy_must_be_allowed_to_read_its_source(self):
        scene, key = Scene(), Key(WRITE, self.bucket)
        upload = self.at("key") | {"PartNumber": 1}
        upload["UploadId"] = key.s3.create_multipart_upload(**self.at("key"))["UploadId"]
        copies = (key.s3.copy_object, self.at("key")), (key.s3.upload_part_copy, upload)
        for copy, target in copies:
            self.assert_denied(copy, **target, **scene.source)
        secret = scene.names[0]
        for source in f"{secret}%2Fkey", f"/{secret}/key?versionId=null", f"{self.bucket}/../{secret}/key":
            headers = {"x-amz-copy-source": source}
            request = Signed("PUT", f"/{self.bucket}/key", headers=headers, **key.identity)
            self.assertIn(request.send().status, (403, 404), source)
        self.assertEqual(self.keys(), [])

        key.grant(READ, secret)
        for copy, target in copies:
            copy(**target, **scene.source)
        self.assert_holds("key", b"confidential")

    def test_an_upload_cannot_be_reached_through_another_bucket(self):
        scene, key = Scene(), Key(OWNER, self.bucket)
        upload = scene.upload | {"Bucket": self.bucket}
        self.assert_fails("NoSuchUpload", key.s3.list_parts, **upload)
        self.assert_fails("NoSuchUpload", key.s3.complete_multipart_upload, **upload, **scene.parts)

    def test_a_key_sees_only_its_own_buckets_and_owns_those_it_creates(self):
        scene, key = Scene("public-read"), Key(READ, self.bucket, creates=True)
        key.s3.create_bucket(**scene.free)
        key.client(ENDPOINTS[1]).put_object(**scene.free, Key="key")
        listed = {bucket["Name"] for bucket in key.s3.list_buckets()["Buckets"]}
        self.assertEqual(listed, {self.bucket, scene.free["Bucket"]})
        key.s3.create_bucket(**scene.free)
        self.assert_fails("BucketAlreadyExists", key.s3.create_bucket, **scene.bucket)

        command("may-create-buckets", id=key.id, allowed=False)
        self.assert_denied(key.s3.create_bucket, Bucket=f"{self.bucket}-2")
        self.assert_fails("BucketAlreadyOwnedByYou", key.s3.create_bucket, **scene.free)

    def test_a_new_bucket_inherits_nothing_from_an_old_one_of_its_name(self):
        key = Key(OWNER, self.bucket)
        key.s3.put_bucket_acl(Bucket=self.bucket, ACL="public-read")
        batch = b"<Delete><Object><Key>key</Key></Object></Delete>"
        headers = {"Expect": "100-continue"}
        with Signed("POST", f"/{self.bucket}?delete", batch, headers, **key.identity).begin(0) as held:
            self.assertEqual(held.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n")
            key.s3.delete_bucket(Bucket=self.bucket)
            self.s3.create_bucket(Bucket=self.bucket)
            self.put("key")
            held.sendall(batch)
            self.assertNotIn(b"<Deleted>", Answer(held, "POST").body)
        self.assert_holds("key", b"value")
        for s3 in key.s3, ANONYMOUS:
            self.assert_denied(s3.get_object, **self.at("key"))

    def test_a_bucket_is_public_for_as_long_as_its_acl_says(self):
        self.put("key")
        bucket, url = {"Bucket": self.bucket}, f"{ENDPOINTS[1]}/{self.bucket}/key"
        self.s3.put_bucket_acl(**bucket, ACL="public-read")
        self.assertEqual(Request("GET", url).send().body, b"value")
        self.assertEqual(Request("GET", url + "?response-content-type=text/html").send().status, 403)
        self.assertEqual(Request("GET", f"{ENDPOINTS[1]}/no-such-bucket/key").send().status, 403)
        written = self.third.get_bucket_acl(**bucket)
        self.assertEqual([grant["Permission"] for grant in written["Grants"]], ["FULL_CONTROL", "READ"])

        self.s3.put_bucket_acl(**bucket, ACL="private")
        self.wait_for("it to be private", lambda: Request("GET", url).send().status == 403)
        policy = {name: written[name] for name in ("Owner", "Grants")}
        self.s3.put_bucket_acl(**bucket, AccessControlPolicy=policy)
        self.assertEqual(Request("GET", url).send().status, 200)

        policy["Grants"][1]["Permission"] = "WRITE"
        for other in {"ACL": "public-read-write"}, {"AccessControlPolicy": policy}, {"GrantRead": "id=x"}:
            self.assert_fails("NotImplemented", self.s3.put_bucket_acl, **bucket, **other)

    def test_a_revoked_key_is_refused_on_open_connections_and_in_its_presigned_urls(self):
        self.put("key")
        key, waiting = Key(READ, self.bucket), []
        for endpoint in ENDPOINTS:
            for version in "s3", "s3v4":
                presigner = key.client(endpoint, Config(signature_version=version))
                get = Request("GET", presigner.generate_presigned_url("get_object", self.at("key")))
                connection = get.begin()
                self.addCleanup(connection.close)
                self.assertEqual(Answer(connection, "GET").status, 200)
                waiting.append((get, connection))
        key.revoke()
        for get, connection in waiting:
            again = lambda: connection.sendall(get.head()) or Answer(connection, "GET").outcome
            self.wait_for("a refusal", lambda: again() == (403, "InvalidAccessKeyId"))

    def test_a_body_that_is_held_back_does_not_outlast_its_right(self):
        self.put("key")
        batch = b"<Delete><Object><Key>key</Key></Object></Delete>"
        for method, target, body in ("PUT", "/key", bytes(MIB)), ("POST", "?delete", batch):
            for take_away in Key.revoke, lambda key: key.grant(READ, self.bucket):
                key, headers = Key(WRITE, self.bucket), {"Expect": "100-continue"}
                request = Signed(method, f"/{self.bucket}{target}", body, headers, **key.identity)
                with request.begin(0) as held:
                    self.assertEqual(held.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n")
                    take_away(key)
                    held.sendall(body)
                    self.assertEqual(Answer(held, method).status, 403)
        self.assert_holds("key", b"value")

    def test_a_list_of_parts_that_is_held_back_does_not_outlast_its_right(self):
        self.put("key")
        upload, _ = self.upload_one_part("key", b"new")
        part = f"<Part><PartNumber>1</PartNumber><ETag>{etag(b'new')}</ETag></Part>"
        body = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
        target = f"/{self.bucket}/key?uploadId={upload['UploadId']}"
        for take_away in Key.revoke, lambda key: key.grant(READ, self.bucket):
            key, headers = Key(WRITE, self.bucket), {"Expect": "100-continue"}
            with Signed("POST", target, body, headers, **key.identity).begin(0) as held:
                self.assertEqual(held.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n")
                take_away(key)
                held.sendall(body)
                self.assertEqual(Answer(held, "POST").status, 403)
        self.assert_holds("key", b"value")
        self.assertEqual(Signed("POST", target, body).send().status, 200)
        self.assert_holds("key", b"new")

    def test_a_presigned_url_has_no_more_rights_than_its_key_and_none_if_any_character_changes(self):
        self.put("key")
        self.put("kez", b"other")
        key = Key(READ, self.bucket)
        for version in "s3", "s3v4":
            presign = key.client(config=Config(signature_version=version)).generate_presigned_url
            self.assertEqual(Request("PUT", presign("put_object", self.at("key"))).send().status, 403)
            request = Request("GET", presign("get_object", self.at("key")))
            self.assertEqual(request.send().status, 200)
            for request.target in forgeries(request.target):
                self.assertIn(request.send().status, (400, 403), request.target)


class EveryAdminOperation(Test):
    def setUp(self):
        super().setUp()
        source = "".join(file.read_text() for file in ADMIN_SOURCES.glob("**/*.rs"))
        self.paths = {path.replace("{name}", "n1") for path in re.findall(r'"(/v1/[^"]*)"', source)}
        revoked, key = Key(OWNER, "*"), Key(OWNER, "*", creates=True)
        revoked.revoke()
        self.key = key
        self.credentials = [None, "", "Bearer", TOKEN[:-1], TOKEN + "x", TOKEN.swapcase()]
        for it in revoked, key, Key(READ, self.bucket):
            signed = Signed("GET", "/v1/status", **it.identity).headers["Authorization"]
            self.credentials += [signed, f"Bearer {it.secret}", f"Bearer {it.id}"]

    def test_every_path_needs_the_token(self):
        self.assertIn("/v1/commands", self.paths)
        self.put("key", b"value")
        for path in self.paths:
            target = f"{path}?bucket={self.bucket}&key=key&prefix=&node=n1"
            for method in "GET", "HEAD", "PUT", "POST", "DELETE", "OPTIONS":
                for authorization in self.credentials:
                    self.assertEqual(ask_admin(method, target, authorization).status, 401, path)
            self.assertIn(ask_admin("GET", target).status, (200, 405), path)
        self.assertEqual(self.keys(), ["key"])
        self.assert_holds("key", b"value")

    def test_to_ask_whether_no_node_is_safe_to_stop_is_the_askers_fault(self):
        for query in "", "node=n9", "zone=", "node=n1&zone=a":
            self.assertEqual(ask_admin("GET", f"/v1/safe-to-stop?{query}").status, 400, query)

    def test_every_command_needs_the_token(self):
        complaint = ask_admin("POST", "/v1/commands", body={"command": "?"}).body.decode()
        names = re.findall(r"`([a-z-]+)`", complaint)
        self.assertIn("revoke-key", names)
        arguments = {"node": "n1", "name": "intruder", "id": self.key.id, "allowed": False}
        arguments |= {"right": READ, "bucket": "*"}

        def state():
            status = json.loads(ask_admin("GET", "/v1/status").body)
            leaving = "draining", "drained", "given-up", "lost"
            return status["keys"], [it["state"] in leaving for it in status["nodes"][0]["disks"]]

        before = state()
        for name in names:
            for authorization in self.credentials:
                answer = ask_admin("POST", "/v1/commands", authorization, arguments | {"command": name})
                self.assertEqual(answer.status, 401, name)
        self.assertEqual(state(), before)

    def test_a_link_of_the_console_is_for_one_object_and_a_while(self):
        self.put("key")
        self.put("kez")
        listing = ask_admin("GET", f"/v1/objects?bucket={self.bucket}&prefix=")
        link = json.loads(listing.body)["objects"][0]["link"]
        self.assertEqual(ask_admin("GET", link, None).body, b"value")
        for forged in forgeries(link):
            self.assertIn(ask_admin("GET", forged, None).status, (400, 401, 403), forged)
        self.assertEqual(ask_admin("GET", link.replace("=key", "=kez"), None).status, 403)

        bucket_id = int(link.split("bucket_id=")[1].split("&")[0])
        for left_s, status in (600, 200), (-1, 403):
            expires = int(time.time()) + left_s
            signed = json.dumps(["download", self.bucket, bucket_id, "key", expires], separators=",:")
            signature = hmac.new(CLUSTER["admin_token"].encode(), signed.encode(), "sha256")
            link = f"/download?bucket={self.bucket}&bucket_id={bucket_id}&key=key&expires={expires}"
            answer = ask_admin("GET", f"{link}&signature={signature.hexdigest()}", None)
            self.assertEqual(answer.status, status)

    def test_a_link_of_the_console_does_not_outlast_its_bucket(self):
        self.put("key")
        listing = ask_admin("GET", f"/v1/objects?bucket={self.bucket}&prefix=")
        link = json.loads(listing.body)["objects"][0]["link"]
        self.s3.delete_object(**self.at("key"))
        self.s3.delete_bucket(Bucket=self.bucket)
        self.s3.create_bucket(Bucket=self.bucket)
        self.put("key", b"somebody else's")
        self.assertEqual(ask_admin("GET", link, None).status, 404)
