#!/usr/bin/env python3
"""A commit fails after it has logged its snapshot, the ID is then written through /v1/, and the catalog is lost. The uncommitted objects must remain.

The commits reach a gateway that has not yet polled the site's demotion, which is then cancelled. CONTROL=1 sends them after that poll."""
import concurrent.futures, time

from library.checks import IS_CONTROL, check_condition, log_message
from library.cluster import run_main
from library.packages import build_package
from library.s3_cluster import S3Cluster, list_keys, put_objects

VIDEO_IDS = [f"v{index}" for index in range(8)]


def run_schedule(cluster: S3Cluster) -> None:
    cluster.create_nodes(gateway_count=2)
    cluster.create_bucket()
    client, files = cluster.create_client(), build_package(("",), 2, 500)
    for video_id in VIDEO_IDS:
        put_objects(client, f"vod/{video_id}/", files)

    def commit_prefix(video_id: str) -> int:
        time.sleep(2 if IS_CONTROL else 0)
        return cluster.call_api("POST", "/v1/buckets/media/commit", {"prefix": f"vod/{video_id}/"}, gateway="g1").status

    assert cluster.call_api("POST", "/v1/site/demote", {"revision": cluster.get_json("/v1/site")["revision"]}).status == 200
    statuses = list(concurrent.futures.ThreadPoolExecutor(len(VIDEO_IDS)).map(commit_prefix, VIDEO_IDS))
    log_message("the commits returned", statuses)
    assert set(statuses) == {409} and cluster.run_client("site", "promote").returncode == 0
    time.sleep(2)
    for video_id in VIDEO_IDS:
        cluster.upload_random_video(video_id)
    time.sleep(10)
    expected_count = len(VIDEO_IDS) * len(files)
    assert len(list_keys(client)) == expected_count
    cluster.restore_backup(has_backup=False)
    cluster.start_other_nodes()
    time.sleep(3)
    key_count = len(list_keys(client))
    check_condition(key_count == expected_count, f"{key_count} objects are listed after the rebuild, expected {expected_count}")


run_main(run_schedule, S3Cluster)
