"""A copy that is still running when versioning is suspended. main.rs gives it slow disks."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from support import MIB, BucketTest
from wire import Signed


class CopyAcrossModes(BucketTest):
    def set_status(self, status):
        self.second.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": status})

    def test_a_copy_of_the_null_version_onto_its_key_undoes_no_put(self):
        self.put("k", os.urandom(64 * MIB))
        self.set_status("Enabled")
        self.s3.get_bucket_versioning(Bucket=self.bucket)
        headers = {"x-amz-copy-source": f"{self.bucket}/k?versionId=null", "x-amz-metadata-directive": "REPLACE"}
        with ThreadPoolExecutor() as pool:
            # It may fail or succeed, and come first or last.
            pool.submit(Signed("PUT", f"/{self.bucket}/k", headers=headers).send)
            time.sleep(0.1)
            self.set_status("Suspended")
            self.second.put_object(**self.at("k"), Body=b"new")
        self.assertEqual(self.second.head_object(**self.at("k"), VersionId="null")["ContentLength"], 3)
