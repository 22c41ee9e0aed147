#!/usr/bin/env python3
"""While another gateway is paused, one delete of a video in the trash has two entries in the change log. A keyed retry, which adds none, is checked too.

CONTROL=1 pauses no gateway.
"""
import signal
from library.checks import IS_CONTROL, check_condition
from library.cluster import run_main, send_request
from library.s3_cluster import S3Cluster


def delete_video(cluster: S3Cluster, video_id: str, key: str, gateway: str) -> None:
    response = send_request(cluster.http_ports[gateway], "DELETE", "/v1/videos/" + video_id, None, {"Authorization": "Bearer " + cluster.token, "Idempotency-Key": key})
    assert response.status == 204, f"the delete of {video_id} returned {response.status}, expected 204: {response.body}"


def run_schedule(cluster: S3Cluster) -> None:
    cluster.create_nodes(gateway_count=2)
    cluster.create_bucket()
    for video_id in ("retried", "repeated"):
        cluster.upload_video(video_id, cluster.encode_video())
        delete_video(cluster, video_id, f"first-key-of-{video_id}", "g1")
    if not IS_CONTROL:
        cluster.signal_nodes(["g1"], signal.SIGSTOP)
    delete_video(cluster, "retried", "first-key-of-retried", "g0")
    delete_video(cluster, "repeated", "second-key-of-repeated", "g0")
    for video_id, expected_count in (("retried", 1), ("repeated", 2)):
        count = sum(change["operation"] == "delete" for change in cluster.get_json("/v1/changes?id=" + video_id)["changes"])
        check_condition(count == expected_count, f"{video_id}: the change log has {count} deletes, expected {expected_count}")


run_main(run_schedule, S3Cluster)
