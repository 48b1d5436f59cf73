"""What Signature Version 2 cannot prevent. See the known issues in the README."""

from support import BucketTest
from wire import Request


class SplitUrl(BucketTest):
    def test_a_chosen_file_name_adds_no_override(self):
        self.put("key")
        chosen = {"ResponseContentDisposition": "attachment; filename=a&response-content-type=image/png"}
        url = self.s3.generate_presigned_url("get_object", self.at("key") | chosen)
        answer = Request("GET", url.replace("%26", "&").replace("%3D", "=")).send()
        self.assertNotEqual(answer.headers["Content-Type"], "image/png", "the holder chose the type")
