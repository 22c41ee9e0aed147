#!/usr/bin/env python3
"""A multipart upload begins on the nodes that are lost, and a commit of its prefix compacts the log. A salvage must restore it. CONTROL=1 omits the commit."""
import time

from library.checks import check_condition
from library.s3_cluster import call_s3
from library.s3_salvage_cases import S3SalvageCase
from library.salvage_cases import HAS_TRIGGER, run_cases


class CompactedUpload(S3SalvageCase):
    def write_before_loss(self) -> None:
        self.create_bucket()
        self.list_names()

    def write_on_lost_nodes(self) -> None:
        self.upload = {"Bucket": "media", "Key": self.prefix + "trailer.bin"}
        self.upload["UploadId"] = self.client.create_multipart_upload(**self.upload)["UploadId"]
        self.client.upload_part(**self.upload, PartNumber=1, Body=b"part")
        if HAS_TRIGGER:
            self.commit_package()
        time.sleep(8)

    def write_after_rebuild(self) -> None:
        pass

    def check_result(self, run_index: int) -> None:
        status, result = call_s3(self.client.list_parts, **self.upload)
        check_condition(status == 200 and len(result["Parts"]) == 1, f"salvage {run_index}: ListParts returns {status} {result.get('Parts') if status == 200 else result}, expected 1 part")


run_cases(CompactedUpload)
