"""Salvage cases that can share one cluster. A control run leaves out each case's trigger, and still retires the nodes."""
import json
from typing import NoReturn

from library import checks
from library.checks import check_condition, log_message
from library.cluster import run_main

HAS_TRIGGER, checks.IS_CONTROL = not checks.IS_CONTROL, False
from library.salvage_cluster import SalvageCluster


class SalvageCase:
    def __init__(self, cluster: SalvageCluster, video_id: str) -> None:
        self.cluster, self.video_id, self.path = cluster, video_id, "/v1/videos/" + video_id

    def upload_version(self) -> str:
        return self.cluster.upload_random_video(self.video_id, segment_count=1)["version"]

    def write_before_loss(self) -> None:
        self.upload_version()


class LostReplacement(SalvageCase):
    def write_on_lost_nodes(self) -> None:
        self.cluster.require_api("DELETE", self.path)
        self.lost_version = self.upload_version()

    def write_after_rebuild(self) -> None:
        if HAS_TRIGGER:
            self.cluster.require_api("PUT", self.path + "/availability", {"until": "2039-01-01T00:00:00Z"})

    def check_result(self, run_index: int) -> None:
        response, trash = self.cluster.call_api("GET", self.path), self.cluster.get_json("/v1/trash?id=" + self.video_id)["videos"]
        check_condition(json.loads(response.body).get("version") == self.lost_version, f"{self.video_id}, salvage {run_index}: lookup {response.status}, trash {[entry['version'] for entry in trash]}, expected current version {self.lost_version}")


class EndedWithdrawal(SalvageCase):
    def write_before_loss(self) -> None:
        self.upload_version()
        self.cluster.require_api("POST", self.path + "/withdraw")

    def write_on_lost_nodes(self) -> None:
        self.upload_version()

    def write_after_rebuild(self) -> None:
        self.cluster.require_api("POST", self.path + "/publish")
        if HAS_TRIGGER:
            self.upload_version()

    def check_result(self, run_index: int) -> None:
        status = self.cluster.get_playback(self.cluster.get_json(self.path)["playback_path"]).status
        check_condition(status == 200, f"{self.video_id}, salvage {run_index}: a start got {status}, expected 200")


class LostErasure(SalvageCase):
    def write_on_lost_nodes(self) -> None:
        self.upload_version()
        self.cluster.require_api("DELETE", self.path)
        self.cluster.require_api("DELETE", "/v1/trash/" + self.video_id)

    def write_after_rebuild(self) -> None:
        if HAS_TRIGGER:
            self.cluster.require_api("DELETE", self.path)

    def check_result(self, run_index: int) -> None:
        trash = self.cluster.get_json("/v1/trash?id=" + self.video_id)["videos"]
        check_condition(not trash, f"{self.video_id}, salvage {run_index}: the trash has {len(trash)} entries, expected 0")


class DeletedLostKey(SalvageCase):
    def write_before_loss(self) -> None:
        self.cluster.require_api("PUT", "/v1/buckets/media", {"rules": ["vod/{id}/"]})
        self.client = self.cluster.create_s3_client()
        self.client.put_object(Bucket="media", Key="vod/film/0.ts", Body=b"0")

    def write_on_lost_nodes(self) -> None:
        self.client.put_object(Bucket="media", Key="vod/film/1.ts", Body=b"1")

    def write_after_rebuild(self) -> None:
        if not HAS_TRIGGER:  # The key exists when it is deleted.
            self.client.put_object(Bucket="media", Key="vod/film/1.ts", Body=b"2")
        self.client.delete_object(Bucket="media", Key="vod/film/1.ts")

    def check_result(self, run_index: int) -> None:
        keys = [entry["Key"] for entry in self.client.list_objects_v2(Bucket="media").get("Contents", [])]
        check_condition(keys == ["vod/film/0.ts"], f"{self.video_id}, salvage {run_index}: the keys are {keys}, expected only 0.ts")


def run_cases(*case_types: type) -> NoReturn:
    def run_schedule(cluster: SalvageCluster) -> None:
        cluster.has_s3 = True
        cluster.create_first_site()
        cases = [case_type(cluster, case_type.__name__) for case_type in case_types]
        for case in cases:
            case.write_before_loss()
        cluster.lose_writes(lambda: [case.write_on_lost_nodes() for case in cases])
        for case in cases:
            case.write_after_rebuild()
        cluster.start_lost_nodes()
        for run_index in (1, 2):
            result = cluster.run_catalog_command("salvage", "--json", "--apply", "--all")
            log_message("applied:", [(write["id"], write["write"]) for write in map(json.loads, result.stdout.splitlines())], result.stderr)
            for case in cases:
                case.check_result(run_index)

    run_main(run_schedule, SalvageCluster)
