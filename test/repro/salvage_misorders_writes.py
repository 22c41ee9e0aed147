#!/usr/bin/python3
"""LaterUndelete: a salvage applies a lost delete although a client has undeleted the video since.
LostRollback: a lost upload has followed a lost rollback. A rollback after the salvage publishes the version that was rolled back.

CONTROL=1 omits the lost undelete, and makes the first rollback before the loss.
"""
from library.checks import check_condition
from library.salvage_cases import HAS_TRIGGER, SalvageCase, run_cases


class LaterUndelete(SalvageCase):
    def write_before_loss(self) -> None:
        self.upload_version()
        self.cluster.require_api("DELETE", self.path)

    def write_on_lost_nodes(self) -> None:
        if HAS_TRIGGER:
            self.cluster.require_api("POST", self.path + "/undelete")
            self.cluster.require_api("DELETE", self.path)

    def write_after_rebuild(self) -> None:
        self.cluster.require_api("POST", self.path + "/undelete")

    def check_result(self, run_index: int) -> None:
        status = self.cluster.call_api("GET", self.path).status
        check_condition(status == 200, f"{self.video_id}, salvage {run_index}: the lookup got {status}, expected 200")


class LostRollback(SalvageCase):
    def roll_back(self) -> None:
        assert self.cluster.run_client("rollback", self.video_id).returncode == 0

    def write_before_loss(self) -> None:
        self.expected_version = self.upload_version()
        self.upload_version()
        if not HAS_TRIGGER:
            self.roll_back()

    def write_on_lost_nodes(self) -> None:
        if HAS_TRIGGER:
            self.roll_back()
        self.upload_version()

    def write_after_rebuild(self) -> None:
        pass

    def check_result(self, run_index: int) -> None:
        if run_index == 1:
            self.roll_back()
            version = self.cluster.get_json(self.path)["version"]
            check_condition(version == self.expected_version, f"{self.video_id}: the rollback has published {version}, expected {self.expected_version}")


run_cases(LaterUndelete, LostRollback)
