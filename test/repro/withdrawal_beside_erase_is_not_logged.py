#!/usr/bin/env python3
"""A withdrawal of a video in the trash overlaps its erasure. If it gets 200, the change log must have it. CONTROL=1 lets the withdrawal end first."""
import random, time

from library.checks import IS_CONTROL, check_condition
from library.cluster import Cluster, run_main
from library.record_support import start_thread

VIDEO_COUNT = 300


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes()
    statuses: dict[str, int] = {}

    def withdraw_video(video_id: str) -> None:
        time.sleep(random.random() * 0.006)
        statuses[video_id] = cluster.call_api("POST", f"/v1/videos/{video_id}/withdraw").status

    for index in range(VIDEO_COUNT):
        video_id = f"v{index}"
        cluster.upload_random_video(video_id, segment_count=1)
        assert cluster.call_api("DELETE", f"/v1/videos/{video_id}").status == 204
        thread = start_thread(withdraw_video, video_id)
        if IS_CONTROL:
            thread.join()
        assert cluster.call_api("DELETE", f"/v1/trash/{video_id}").status == 200
        thread.join()
    logged_ids = {change["id"] for change in cluster.get_json("/v1/changes?operation=availability&limit=1000")["changes"] or []}
    acknowledged_ids = {video_id for video_id, status in statuses.items() if status == 200}
    check_condition(acknowledged_ids <= logged_ids, f"{len(acknowledged_ids - logged_ids)} of {len(acknowledged_ids)} acknowledged withdrawals have no entry, expected 0")


run_main(run_schedule)
