#!/usr/bin/python3
"""A client deletes the entry of a package that the rebuilt catalog lacks, and gets 204. The salvage publishes the video if the
lost write was an undelete. After a new commit, it retains the deleted version instead of moving it to the trash.

CONTROL=1 also sends DELETE /v1/videos/ID, which the catalog records.
"""
from library.checks import check_condition
from library.s3_salvage_cases import S3SalvageCase
from library.salvage_cases import HAS_TRIGGER, run_cases


class DeletedPackage(S3SalvageCase):
    def delete_entry(self) -> None:
        self.delete_key(self.prefix + "master.m3u8")
        if not HAS_TRIGGER:
            self.cluster.call_api("DELETE", self.path)


class LostUndelete(DeletedPackage):
    def write_before_loss(self) -> None:
        self.create_bucket()
        self.commit_package()
        self.delete_key(self.prefix + "master.m3u8")

    def write_on_lost_nodes(self) -> None:
        assert self.cluster.run_client("undelete", self.video_id).returncode == 0

    write_after_rebuild = DeletedPackage.delete_entry

    def check_result(self, run_index: int) -> None:
        status = self.get_start_status()
        check_condition(status == 404, f"{self.video_id}, salvage {run_index}: a start got {status}, expected 404")


class ReusedPrefix(DeletedPackage):
    write_before_loss = S3SalvageCase.create_bucket
    write_on_lost_nodes = S3SalvageCase.commit_package

    def write_after_rebuild(self) -> None:
        self.delete_entry()
        self.commit_package()

    def check_result(self, run_index: int) -> None:
        version_count = len(self.cluster.get_json(self.path + "/versions")["versions"])
        check_condition(version_count == 1, f"{self.video_id}, salvage {run_index}: {version_count} versions, expected 1")


run_cases(LostUndelete, ReusedPrefix)
