"""An object whose latest tags have no good copy. `rotten_tags.rs` stops and starts the nodes between the steps."""

from support import CLUSTER, BucketTest, damage
from wire import Signed

MARK = "thisvaluerotsoneverydiskthathasit"
BODY = bytes(range(256)) * 1024


class Steps(BucketTest):
    def setUp(self):
        self.bucket = "rotten"

    def ask(self, method, query=""):
        return Signed(method, f"/{self.bucket}/key{query}").send()

    def counts(self):
        return {self.ask(method).headers["x-amz-tagging-count"] for method in ("GET", "HEAD")}

    def put_with_three_tags(self):
        self.s3.create_bucket(Bucket=self.bucket)
        self.put("key", BODY, Tagging="a=1&b=2&c=3")

    def leave_one_tag(self):
        self.s3.put_object_tagging(**self.at("key"), Tagging={"TagSet": [{"Key": "a", "Value": MARK}]})
        self.assertEqual(self.counts(), {"1"})

    def damage_it(self):
        for node in CLUSTER["nodes"]:
            damage(node["disks"][0], MARK.encode())

    def read_and_put_again(self):
        self.wait_for("the object to be served", lambda: self.ask("GET").status == 200)
        self.assert_holds("key", BODY)
        self.assertEqual(self.ask("GET", "?tagging").outcome, (500, "InternalError"))
        self.assertEqual(self.counts(), {None}, "the earlier tags were counted")
        self.put("key", BODY, Tagging="a=1&b=2")
        self.assertEqual(self.counts(), {"2"})
