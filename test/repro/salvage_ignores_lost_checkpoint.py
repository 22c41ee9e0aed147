#!/usr/bin/python3
"""Lost S3 writes are compacted before the loss, in a log that the catalog still has. The salvage ignores their checkpoint:
an overwritten video has no keys, and a deleted key returns.

CONTROL=1 makes all writes on the lost nodes, so that the catalog has no part of the log.
"""
import time

from library.checks import check_condition
from library.salvage_cases import HAS_TRIGGER, run_cases
from library.s3_salvage_cases import S3SalvageCase


class CompactedCase(S3SalvageCase):
    def write_before_loss(self) -> None:
        self.create_bucket()
        if HAS_TRIGGER:
            self.write_first()

    def write_on_lost_nodes(self) -> None:
        if not HAS_TRIGGER:
            self.write_first()
        self.write_second()

    def write_after_rebuild(self) -> None:
        pass


class OverwrittenFile(CompactedCase):
    def write_first(self) -> None:
        self.put_file("first")

    def write_second(self) -> None:
        self.put_file("second")

    def check_result(self, run_index: int) -> None:
        status = self.get_file_status()
        check_condition(status == 200, f"{self.video_id}, salvage {run_index}: GetObject got {status}, expected 200")


class SecondCommit(CompactedCase):
    write_first = write_second = S3SalvageCase.commit_package

    def check_result(self, run_index: int) -> None:
        names = self.list_names()
        check_condition(len(names) == 3, f"{self.video_id}, salvage {run_index}: the keys are {names}, expected 3")


class DeletedKey(CompactedCase):
    write_first = S3SalvageCase.put_package

    def write_second(self) -> None:
        self.delete_key(self.prefix + "0.ts")
        time.sleep(8)  # The compaction follows after 5 s.

    def check_result(self, run_index: int) -> None:
        names = self.list_names()
        check_condition(names == ["index.m3u8", "master.m3u8"], f"{self.video_id}, salvage {run_index}: the keys are {names}, expected no 0.ts")


run_cases(OverwrittenFile, SecondCommit, DeletedKey)
