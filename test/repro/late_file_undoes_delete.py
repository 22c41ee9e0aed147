#!/usr/bin/env python3
"""ffmpeg writes a single file while one of 12 storage nodes is down, and exits with 0. A client then deletes it, which is acknowledged.
When the node returns, the waiting write publishes the video.

first:    the key has no earlier video, and the S3 delete follows ffmpeg's exit by 55 s.
existing: the key has a video, and `vodstore delete` follows ffmpeg's exit by 5 s.

CONTROL=1 lets the node return before the delete.
"""
import subprocess, time
from library.checks import IS_CONTROL, check_condition, wait_until
from library.cluster import run_main, send_request
from library.s3_cluster import S3Cluster, call_s3


def run_encoder(cluster: S3Cluster, video_id: str) -> None:
    subprocess.run(["ffmpeg", "-v", "error", "-i", cluster.directory + "/encoded.mp4", "-c", "copy", "-f", "mp4", "-movflags", "frag_keyframe+empty_moov", "-method", "PUT",
                    "-headers", f"Authorization: Bearer {cluster.token}\r\n", f"http://127.0.0.1:{cluster.get_s3_port()}/media/files/{video_id}.mp4"], check=True)


def run_schedule(cluster: S3Cluster) -> None:
    cluster.create_nodes()
    cluster.create_bucket()
    client = cluster.create_client()
    client.put_object(Bucket="media", Key="files/existing.mp4", Body=cluster.encode_video())
    cluster.stop_nodes(["s0"])
    run_encoder(cluster, "first")
    time.sleep(50)
    run_encoder(cluster, "existing")
    if IS_CONTROL:
        cluster.start_nodes(["s0"])
        time.sleep(10)
    time.sleep(5)
    status, _ = call_s3(client.delete_object, Bucket="media", Key="files/first.mp4")
    result = cluster.run_client("delete", "existing")
    assert status == 204 and result.returncode == 0, f"the deletes returned {status} and {result.returncode}, expected 204 and 0"
    time.sleep(2)
    if not IS_CONTROL:
        cluster.start_nodes(["s0"])
    for video_id in ("first", "existing"):
        wait_until(lambda: cluster.get_json("/v1/videos/" + video_id), 12)
        path = cluster.get_json("/v1/videos/" + video_id).get("playback_path")
        status = send_request(cluster.http_ports["g0"], "GET", path).status if path else 404
        check_condition(status == 404, f"{video_id}: a start after the delete got {status}, expected 404")


run_main(run_schedule, S3Cluster)
