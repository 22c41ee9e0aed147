#!/usr/bin/python3
"""A client deletes the key of a video that the rebuilt catalog lacks, and gets 204. The salvage publishes that video if the
lost write was an undelete, or if the key has been written again without a commit. After a new upload, it retains the deleted version.

CONTROL=1 also sends DELETE /v1/videos/ID, which the catalog records.
"""
from library.checks import check_condition
from library.salvage_cases import HAS_TRIGGER, run_cases
from library.s3_salvage_cases import S3SalvageCase


class DeletedCase(S3SalvageCase):
    def write_before_loss(self) -> None:
        self.create_bucket()

    def delete_video(self, key: str) -> None:
        self.delete_key(key)
        if not HAS_TRIGGER:
            self.cluster.call_api("DELETE", self.path)

    def check_result(self, run_index: int) -> None:
        status = self.get_start_status()
        check_condition(status == 404, f"{self.video_id}, salvage {run_index}: a start got {status}, expected 404")


class LostUndelete(DeletedCase):
    def write_before_loss(self) -> None:
        self.create_bucket()
        self.put_file("first")
        self.delete_key(self.file_key)

    def write_on_lost_nodes(self) -> None:
        assert self.cluster.run_client("undelete", self.video_id).returncode == 0

    def write_after_rebuild(self) -> None:
        self.delete_video(self.file_key)


class RewrittenEntry(DeletedCase):
    write_on_lost_nodes = S3SalvageCase.commit_package

    def write_after_rebuild(self) -> None:
        self.delete_video(self.prefix + "master.m3u8")
        self.put_package()


class ReusedKey(DeletedCase):
    def write_on_lost_nodes(self) -> None:
        self.put_file("first")
        self.link_path = self.cluster.get_json(self.path + "/link?type=mp4")["path"]

    def write_after_rebuild(self) -> None:
        self.delete_video(self.file_key)
        self.put_file("second")

    def check_result(self, run_index: int) -> None:
        status = self.cluster.get_playback(self.link_path).status
        check_condition(status != 200, f"{self.video_id}, salvage {run_index}: the deleted video's MP4 link got {status}, expected a refusal")


run_cases(LostUndelete, RewrittenEntry, ReusedKey)
