"""What Signature Version 2 cannot prevent. See the known issues in the README."""

import time
from unittest.mock import patch

from support import BucketTest
from wire import Request


class SplitUrl(BucketTest):
    def test_a_chosen_file_name_adds_no_override(self):
        self.put("key")
        link = lambda **overrides: self.s3.generate_presigned_url("get_object", self.at("key") | overrides)
        with patch("time.time", return_value=time.time()):
            url = link(ResponseContentDisposition="attachment; filename=a&response-content-type=image/png")
            honest = link(ResponseContentDisposition="attachment; filename=a", ResponseContentType="image/png")
        forged = url.replace("%26response-content-type%3D", "&response-content-type=")
        self.assertEqual(forged, honest, "a server could tell the two apart")
        answer = Request("GET", forged).send()
        self.assertNotEqual(answer.headers["Content-Type"], "image/png", "the holder chose the type")
